# An aggregate cache that applies changes

## Problem

The [first cache](aggregate-cache.md) recognized segments by address and compared their visibility bitmaps. Compaction discarded its
results, each use visited every segment, and it excluded joins, extremes, floats and quotients. Under writes it saved less than 10% of the CPU time.

## Where a state lives

| Option | Assessment |
|---|---|
| For each shard, on its follower | Not built. Every query would merge all shards' groups, and a join's changes cross shards |
| A dataflow that applies each commit to every state | Not built. 500 states would each pay for 80,000 changes a second, used or not |
| On the coordinator, advanced by the query that uses it | Chosen |

A state then refers only to an LSN. Advancing and reading it are ordinary plans with one new leaf, the changes of a table, so they use the
existing kernels, failover and memory limits, and no operator has a second, incremental implementation. The price is a fixed cost of about
0.5 ms for the four or more small stages.

## Exactness

- **Display scales.** A sum's scale is the largest of its inputs, which subtraction cannot undo. So the scale is a hidden group key, unless the
  column's type or the expression fixes it. The same key separates `1.0` from `1.00`, and `0` from `-0`.
- **Errors.** A delta has rows and pairs that no snapshot has. Any error in it is a miss, and the scan then decides.
- **Extremes.** The first scan gives each group its extreme, with the count 1 as a lower bound. Only a state that has lost one pays a second scan for eight values.
- **Joins.** No rule reads a table at the old LSN, which would keep dead versions in every scan. The old rows of the affected keys are the
  current ones with the changes undone. That one step serves outer, semi and anti joins, windows and large nested aggregations.
- **Updates** cancel by comparing values. Pairing the two versions in the WAL would miss an update that moves its row to another shard.

## Mistakes

The property tests found the first two in their first run.

- The check for a lost extreme counted groups with an aggregation, which returns one row for no keys and no input. So an ungrouped `min` became NULL.
- A hidden key was shared with an equal group key, which a coarser query then dropped.
- Normalization merged stacked filters into one. Once a false predicate masked the errors of the others, a user's condition could have masked that of a row policy.
- A state that failed to fit left intermediate rows charged to the query. Now the size of the last result decides first, and a query that runs out of memory after using the cache starts again without it.
- Tests of scan nodes repeat aggregations in order to scan, so the cache made them wait forever or check nothing. Their clusters, and half of the history check's reads, now turn it off.

## The change log

The WAL of a delete has no values, so they come from the segment: a cache miss for each row and column. The log pays that once for all states.
Holding back the table's floor instead would have kept minutes of dead versions in every scan. A first version read absent columns from their
images, which would have made queries wait through an outage of the object store. So a table whose updated rows are not in memory gets no reuse.

## Measurements

`python -m bench.analyst_mix repeats --loans 4000000 --payments 4000000 --commits 5300 --skip-held-out`, with one scan node. That many commits are
the same share of the rows as 10 s at 40,000 a second are of 300 million. The figures are milliseconds of the query's CPU time on the scan node, the median of three
alternating runs, at a load average of about 130 on 32 cores. They omit the copying of changes into the log. All answers equalled the uncached ones.

| Template | Uncached | Cached | Worst cached |
|---|---|---|---|
| `running_collections` (two joins) | 40.6 | 0.8 | 1.0 |
| `monthly_collections` | 28.7 | 0.7 | 1.1 |
| `weighted_apr_by_vintage` | 34.5 | 0.9 | 3.1 |
| `collections_by_dealer` (join) | 58.3 | 1.7 | 1.8 |
| `daily_interest` | 24.9 | 0.8 | 0.9 |
| `aging_by_region` (small join) | 33.1 | 1.0 | 1.8 |
| `portfolio_rollup` | 19.4 | 1.0 | 1.0 |
| `vintage_yield` | 99.0 | 6.7 | 18.5 |
| `loans_without_payment` (anti join) | 24.7 | 4.0 | 4.1 |
| `recoveries_by_region` (join on a changing filter) | 22.5 | 3.9 | 4.6 |
| `score_range_by_state` (extremes) | 17.7 | 3.5 | 4.8 |
| `delinquency_by_dealer` (5,000 groups) | 23.5 | 5.9 | 14.1 |
| `balance_histogram` | 14.4 | 4.6 | 7.8 |
| `unreconciled_loans` (only its subquery is cached) | 18.6 | 20.8 | 23.6 |
| `latest_payment` (window below the aggregation) | 37.3 | 38.3 | 51.8 |
| `lapsed_payers` (large state) | 23.5 | 32.2 | 32.3 |

Five of the 15 aggregate templates reach a twentieth, and their median gain is 15 times. The periods of the join templates lie in the past, so new payments fail their
filters. A join that includes them scans the key column of `loans`.

Not measured: 30 and 300 million rows, the agent mix's rate and latencies, the recovery after the loss of a node, and the cost without repeats.
The admission constants (8 ns a row for lifted parameters, 50 ns a change) are estimates.
