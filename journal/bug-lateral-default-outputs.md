# Two optimizations ignored a lateral aggregate's row for no input

**Found by** an independent tester (a model) of the planner and the engine.

**How it showed.** With default settings, `LEFT JOIN LATERAL (SELECT coalesce(total, 0) FROM (SELECT sum(...) ...) s) ON true` returned NULL for loans
without payments, so a total was 105 instead of 155 million. A join of a lateral `count(*)` to a grouped subquery lost the matches of 0: 6,000 instead of 120,000.

**Cause.** A lateral aggregate without keys runs as a left join that supplies *default outputs* for outer rows without a group. Placeholders took that join's
NULL key as proof of a missing row. Semi-join reduction evaluated the subquery without its join, and so without the default outputs.

**Fix.** Neither uses such a subquery. The other rewrites were read for the same mistake: the join search keeps the subquery directly below its join,
and translation refuses a partial aggregation of it.

**Cost.** PostgreSQL runs the outer join of the first query. The second can lose its reduction. Not measured.

**Test.** `test_expression_above_a_lateral_aggregate_has_a_value_without_input_rows` and `test_default_output_of_a_lateral_aggregate_matches_a_group`
in `tests/test_pushdown_operators.py`.
