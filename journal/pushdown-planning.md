# Where pushdown enters the planner

## Problem

Scan nodes must get the largest part of a query that they can evaluate exactly. The same cached plan
must also run on pages, because own writes, the isolation level and a table's rewrite differ between
executions. Point queries must not pay for any of it.

## Options

**Rewrite the finished plan** (not built, unmeasured). The row path would be exactly the stock plan.
But the rewriter would have to recognize every shape that the planner can choose for one logical
query: parameterized index scans, merge joins, partial and final aggregates around a Gather. It would
also have to restore sort orders that a parent relies on, without path keys to tell it which.

**Add paths, with the best row path as their child** (chosen). Order, limits and cost work as for any
other path. Three things were not obvious:

- A join's path cannot be added in `set_join_pathlist_hook`. The hook runs once for each pair of
  inputs, and a cheap columnar path from the first pair would make the planner reject the better row
  paths of later pairs. The hook only records the pairs, and `join_search_hook` adds the path when the
  relation is complete. [Later](pushdown-subqueries.md), join orders got a search of their own.
- `add_path` frees dominated paths, and later stages change paths in place. The child is a copy.
- The child of an aggregation is often PostgreSQL's aggregation over a smaller ColumnarScan. That was
  not planned, but it is useful: own writes to one table of a join leave the other tables columnar.

`require` needs no walk over the finished plan. A table that scan nodes cannot read gets a very
expensive path in place of its sequential scan, and that path raises the error if it is chosen.

## Wrong guess: cost alone picks the largest fragment

For `dealer_exposure.sql` on 300,000 loans the planner expected 13 rows. Aggregating them in PostgreSQL
cost 1225.57, within its 1% tolerance of the pushed-down aggregation, and it kept the sorted row path.
The larger fragment now wins such ties, since it suffers less when the estimate is too low.

## Cost of returning rows

One million loans, warm, `EXPLAIN (ANALYZE, TIMING OFF)`, median of 7 alternated runs. The machine had
32 cores and a load average above 40, so only large differences mean anything.

| Columns | Columnar, first version | Columnar, final | Sequential scan, range of three medians |
|---|---|---|---|
| 1 | 164 ms, 118 ms | 96 ms | 68 to 133 ms |
| 2 | 244 ms, 232 ms | 156 ms | 141 to 166 ms |
| 12 | 836 ms, 759 ms | 669 ms | 34 to 50 ms (it does not split the tuples) |

The first version made four guarded calls into PostgreSQL for each row and one `palloc` for each
by-reference value. The final one makes none for values that are already aligned. The first cost model
charged per row only, and so preferred scan nodes for `SELECT *`. It now charges per column too.

## Planning time

Mean of 1,500 plans, median of 7 alternated runs, on the same loaded machine, in microseconds:

| Query | `off` | `auto` |
|---|---|---|
| Point read by primary key | 6.4 | 6.5 |
| Point update | 8.5 | 8.2 |
| Point join of two tables | 16 | 18 |
| `aging_by_region.sql` | 87 | 210 |

A point query ends the hook after one comparison: its cheapest path costs less than starting a scan.
`off` still calls the hooks, so their fixed cost is not in this comparison.

## pgrx changes errors that pass through it

With the planner hook under `#[pg_guard]`, 64 of the 229 core regression tests failed although no
plan had changed. pgrx catches an error at each call into PostgreSQL and raises a new one, which loses
the cursor position, the context and the constraint name, and with `RUST_BACKTRACE=1` gains a
backtrace. Calls that run user code now go through unguarded declarations, from frames without
destructors (`unguarded.rs`). All 229 then passed.
