# Keeping pushed-down expressions exact

## Problem

A columnar scan must return what the page path returns, to the digit, and fail only where it fails.
Parameter values and the time zone are known only at execution.

## Options

**A plan template with placeholders** (not built). It needs a second expression type, and values such
as a `LIKE` pattern, an array or a `date_trunc` unit decide whether a query is supported at all.

**Translate twice** (chosen). The plan stores PostgreSQL's own expressions. The planner translates
them with NULL for each run-time constant, only to check them. The executor translates them again with
the values, and takes the row path if a value is unsupported.

`avg` was first sent as a sum and a count and divided with `numeric_div`, so that its scale was
PostgreSQL's by construction. It later moved to the scan nodes (`pushdown-coverage.md`). Time zones are sent as transitions read from PostgreSQL's zone data, so scan nodes need
no zone database that could disagree with it.

## What testing found

The first 8,640 generated queries showed no difference. The next 43,200 showed 14, all of them errors
that only the columnar path raised. The ten shortest had three causes:

| Cause | Fix |
|---|---|
| `date < timestamp` was translated with a cast, which overflows after the year 294276. PostgreSQL's cross-type operator does not | Such dates map to a value between the finite timestamps and infinity |
| `$1 / $2` was evaluated before the scan, although no row reached it | Arithmetic on parameters is sent unevaluated |
| For `min` of a constant, PostgreSQL stops after one row and never reaches the failing one | None: SQL allows either. The test accepts the error only if the page plan has a Limit |

The core regression suite, run with both thresholds at 0 and compared without plans and row order,
found one bug. Just after `CLUSTER`, one scan node streamed an inheritance child's rows while another
refused the parent, too late for the row path. Scan nodes now check all their tables before the first
batch. For the same reason, they extend daylight saving rules by 400-year cycles instead of refusing a
timestamp such as 9999-12-31 in the middle of a scan.

A running scan node keeps the rows that it ingested from WAL, so flushing images alone does not make
a query read Parquet. The test also restarts the scan nodes, and asserts that at least a tenth of its
queries read image rows.

After these changes, 34,560 queries (240 rounds from seed 1000) showed no difference.
