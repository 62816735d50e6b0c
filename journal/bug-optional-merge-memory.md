# An optional merge exceeded a query's memory

## Symptom

A top-N of 70,000 wide groups under a limit of 45 to 49 MB failed with `53000` in 3 of 10 runs. The first guess was the top-N or its sort.
A backtrace at the failed reservation showed the scan's partial aggregation instead.

## Cause

A node merges its threads' partial results if their hash table fits in the free memory. The threads keep running, and can take that memory
during the merge. A refused top-N now repeats the aggregation below PostgreSQL's operators, so one query meets that race several times.

## Fix

A merge without evidence of duplicates may use only a quarter of the free memory. If a serial merge or its sample still reaches the limit, the rows
go to the exchange unmerged. 60 of 60 runs then passed. A partitioned merge has already sent rows when it fails, so it cannot do that.

## Test

`test_a_top_n_of_groups_returns_its_rows_at_each_memory_limit` in `tests/test_pushdown_equivalence.py`.
