# States that different queries share

## Problem

In the agent mix, variations took 28% of the CPU time and reused nothing. Partition pruning gave each range of months its own plan. A limit such as `apr >= 7.3`
has too many values to become a key. And an exact repeat scanned twice before its first hit.

## Changes

All figures are milliseconds of CPU time on two scan nodes, on a machine with a load average of 20 to 130.

| Change | Its own effect |
|---|---|
| A merged state for recurring aggregates | 64 of 349 variations reused one in a run of 70 s with 4 million loans, at 12 ms. The others took 55. Those have an extreme, a range of partitions, or `dealer_id` with other keys, or came before their state |
| Rounded keys for numeric limits | `aging_by_region` with new parameters: 32 to 11. `monthly_collections`: 41 to 5 |
| A state for each partition | A new range of 12 months over 15 million payments: `daily_collections` 38 to 0.8, `servicing_fees` 38 to 0.4, `running_collections` 83 to 1.5. The query that stores them takes up to a quarter longer |
| A state at the first execution of a template with repeats | Saves one scan for each repeated query. The mix's noise hid it |
| A repeat goes to the node with its state | Not measured |

## Options for partitions

| Option | Assessment |
|---|---|
| One state over all partitions that queries have named | Not built. Each new partition would repeat the whole scan, a join with changing keys would scan other queries' partitions, and no lock protects those |
| Trust the partition bounds, and drop the range | Not built. The plan does not have them, and `UNION ALL` looks the same |
| A state for each partition, with the period as a key | Chosen |

The first version made a 12-month `collections_by_dealer` take 266 to 332 ms instead of about 130, because each thread outputs 5,000 groups for each partition. That cost does not
grow with the table, so a query now stores such states only if it is at most half a scan. The slowest run then took 188.

If the planner aggregates `payments` by `loan_id` below the join, the partitions get no states.

## The agent mix

3 million loans, 15 million payments in monthly partitions, 8,000 commits and 50 queries a second, for 75 s from an empty cache, without the held-out templates. Cells are the mean and
the p99 of a query's CPU time. They omit background runs, which added 0.9 ms a query with only the signed changes, and 1.3 to 1.7 with shared states, in similar runs. Each run added payments, and only the last has the limit on added groups.

| | Before | After, first run | Cache off | After, second run | After, third run |
|---|---|---|---|---|---|
| All | 16.2 / 133 | 14.9 / 133 | 29.4 / 139 | 15.2 / 130 | 16.2 / 140 |
| Repeats | 9.5 / 102 | 8.4 / 99 | 29.0 / 128 | 8.4 / 98 | 9.2 / 111 |
| Variations | 43.7 / 204 | 42.5 / 199 | 46.9 / 223 | 42.1 / 196 | 45.1 / 230 |
| Joins | 17.2 / 99 | 18.3 / 139 | 47.1 / 115 | 19.6 / 116 | 20.9 / 142 |
| Windows | 33.9 / 125 | 30.3 / 109 | 51.0 / 115 | 32.2 / 108 | 32.0 / 124 |

**The mix as a whole gained no more than the noise.** In so short a run, first executions take most of the time and set every p99, also that of repeats. Latencies were not usable on this machine,
and this size did not reproduce the doubled p99 of windows.

With the same share of changed rows as 10 s of peak load have of 300 million (`repeats --commits 4000`), the median of the 15 aggregate templates gained 26 times, and eight gained over 20.
That omits the background capture. `no-repeats` gave overheads of 0.4, -0.1, -0.5, 1.7 and 0.2%.
