# A columnar plan can raise an error that pages do not, or omit one (partly open)

**Found by** the long [differential run](differential-run.md), and listed again by an independent tester (a model) of the promises.

**How it showed.** `loans LEFT JOIN generate_series(0, 9) d ON d = dealer_id AND 100 / d > 1`, with a filter that no loan passes, failed
with a division by zero. So did a selective filter below a `LIMIT` that pages satisfy before the failing row. No value is wrong.

**Cause.** Which rows reach an expression depends on the plan, in PostgreSQL too. The row path decides about a scan node's error only
before the first row. And PostgreSQL itself computes local inputs, subqueries and user-defined functions for the scan.

**Fix.**

- A scan that can fail holds back the rows that its `LIMIT` needs, or else 100, so that the row path can still decide.
- Before PostgreSQL computes something fallible for one join input, scan nodes are asked for a row of the other. If there is none, the
  first is sent with NULL for its missing constants and with empty local inputs, which cannot change the join's result.

**Rejected.** Catching those errors would take [a subtransaction](bug-subtransaction-in-scan.md). Selecting the row path for an empty input
is not enough: by the source of the hash join, it builds its table first if its outer side has a columnar scan's start-up cost.

**The four seeds** were replayed with the generator of commit 812a59a, without any exemption for a missing error.

| Seed | Result |
|---|---|
| 101108 | Only columns fail, for a group that an incremental sort below `LIMIT` never reaches |
| 104203 | One query of each kind, both of which depend on the row plan's sorts |
| 110105 | Only pages fail, because they sort by the expression below a join |
| 111202 | No difference |

In each of these queries, pages give the columnar outcome with other `enable_` settings. That is now the only case in which the differential run accepts an
error on one side. It used to accept any extra error below a `Limit` and any missing error of a condition. 16,935 new queries had no difference.

**Second fix.** An input that can fail is no local input below a `LIMIT` that streams. And if the row path of a streaming scan has an index, and no small limit
applies, a request that only counts the rows comes first, so that the row path decides about any error.

**Its regression.** Another tester found that `SELECT INTO` and Execute with a row limit then waited for a count of a whole join, over 15 s instead of 0.4 s.
Testing only scans of one table brought the error back for `unnest`, `IN (VALUES ...)` and lookup joins, as a third tester showed. Now the test is omitted only if
both inputs of a join have over 10 rows for each key value, by the statistics before any filter, or over 100 rows in all. Distinct counts
alone let joins on expressions or skewed keys wait for a quadratic count, as a fourth tester showed. A small limit no longer omits the test if PostgreSQL
filters the scan's rows.

**Still open.** The plan-dependent cases above, and an error after the held rows of a join, a cursor or a `LIMIT`. PostgreSQL does not define which rows reach an
expression, and matching its choice needs the same plan on both paths. Testing all rows first would make each cursor wait for a whole scan.

**Cost.** One more request for each guarded join input and each such scan, and a later first row. Not measured.

**Tests** in `tests/test_pushdown_guards.py`: `test_an_empty_join_input_guards_the_other_one` and `test_a_limit_guards_the_rows_after_it`.
For the second fix, `test_a_limit_guards_the_later_rows_of_a_local_input` and `test_an_index_guards_the_rows_that_it_skips`.
For its regression, `test_the_first_row_of_a_join_does_not_wait_for_all_pairs`.
`test_a_cursor_guards_the_rows_that_it_does_not_fetch` is expected to fail.

**Fixed later.** See [deterministic scans, and errors as masks](scan-order-and-errors.md).
