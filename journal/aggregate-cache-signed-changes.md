# Omitting updates of other columns

## Problem

With the cache on, the [agent mix](aggregate-cache-admission.md#the-agent-mix-beside-40000-commits-a-second) had twice the p99 for windows. Reading the code and a trace of
each query's outcome showed work on a query's path that could exceed its scan:

- A join on `loans.dealer_id` read every update of `balance`, and cancelled the pairs on one core. The limit was the CPU time of a scan, which uses all cores.
- The check of a stored result derived the delta of joins and windows. So it ran the window of `latest_payment`, found a change, and then scanned.
- Each grouping of a `ROLLUP` stored its result from its own scan: 55 to 65 ms, for a query of 18.
- The engine's own aggregations for a percentile got states, which made `balance_percentiles` take 58 instead of 43 ms.
- The changes of a shared state could take as long as computing it, which is many times a query's scan.

## Options

| Option | Assessment |
|---|---|
| Pair versions in the log, and keep one scan for each sign | Wrong, so not built. A failover or a repeated capture between the two scans changes which pairs are omitted |
| A checksum of the omitted rows in the statistics | Not built. Retries and passes read a scan any number of times |
| One scan with a sign column | Chosen. It also halves the stages, and an inner join's delta has three plans instead of eight |

Any pairing within a commit is correct, because values decide whether a pair is omitted. A property test found one bug before it landed: concatenated
blocks kept only one block's union of masks.

## Measurements

`python -m bench.analyst_mix repeats --loans 4000000 --payments 12000000 --partitioned --commits 20000 --skip-held-out`. The figures are milliseconds of CPU time,
the median of three or five runs, at a load average of 20 to 80 on 32 cores.

| Template | Uncached | Before | After | Cause |
|---|---|---|---|---|
| `collections_by_dealer` | 121 | 3.5 | 1.9 | Omitted pairs |
| `running_collections` | 85 | 2.3 | 0.7 | Omitted pairs |
| `year_over_year` | 57 | 2.4 | 0.7 | Omitted pairs |
| `score_range_by_state` | 19 | 3.4 | 1.1 | Omitted pairs |
| `latest_payment` | 51 | 35 | 3.4 | The key filter runs below the window |
| `recoveries_by_region` | 21 | 5.6 | 5.8 | None: over half is the scan of the key column |
| `loans_without_payment` | 39 | 14 | 17 | Likewise |
| `delinquency_by_dealer` | 26 | 9.4 | 12 | It runs first, so it probably pays for the last capture, which now also pairs rows |

With 342,000 changes, one costs 13 to 19 ns for a simple aggregate, 34 ns with 5,000 groups, and 350 ns for `vintage_yield`. Changes are in no order, which probably
defeats the memoization of its `date_trunc`. Dense tables now get fewer slots a row if they have over two arguments; that gain was not measured by itself.

A query no longer captures a bulk update before it refuses it. The first query after an update of a million rows (`bulk-updates`) took 7.6, 8.4, 7.0, 9.5 and 8.2 ms, against
6.5, 6.0, 6.0, 7.0 and 8.3 without the cache. It was [up to 97](aggregate-cache-admission.md#other-measurements).

## No key index

A segment's `ValueIndex` costs a lookup for each key and segment, because `payments.loan_id` is in no order. At an estimated 60 ns a lookup and 2 ns a scanned row, it wins
below 2,000 keys, and 10 s of peak load change about 20,000. An index over a whole period would take more than `scan.aggregate_cache_mib`. Neither was built.
