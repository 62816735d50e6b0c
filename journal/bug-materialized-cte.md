# A materialized CTE was evaluated twice, with different rows

**Found by** an independent tester (a model) of the planner.

**How it showed.** A self-join of `WITH sample AS MATERIALIZED (... ORDER BY status LIMIT 20000)` on its key had 2 rows instead of 20,000.

**Cause.** A CTE with `cterefcount = 1` in the outermost query counted as read once, and could choose among ties. The parser sets that
count before other CTEs are inlined, and it does not cover the rescans of a nested loop. The test for equal evaluations was also
incomplete. It missed which of `1.0` and `1.00` represents a group or is its maximum, `any_value`, ties in an aggregate's `ORDER BY`,
and local inputs with a subquery. The first fix still missed `TABLESAMPLE` in a local input, which a tester (a model) of queries found.
It also missed stable functions and `current_setting`, which each scan evaluates anew. A tester (a model) of the fix found those.

**Fix.** A scan contains a materialized CTE's query only if every evaluation returns identical rows, however often it is read.
Otherwise PostgreSQL stores the rows. The CTE's own query still runs on scan nodes, and a small result returns to them as a local input.

**Cost.** The rows of such a CTE pass through PostgreSQL. Not measured.

**Test.** `test_a_cte_that_chooses_among_ties_is_evaluated_once` in `tests/test_pushdown_equivalence.py`. It checks the plan, since the
wrong rows come from a race.
