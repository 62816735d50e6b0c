# Which query pays for a cached state

## Problem

The [cache](aggregate-cache-changes.md) made a repeated aggregate 15 times cheaper, and the agent mix as a whole no cheaper at all.

All figures are CPU time on two scan nodes, with 8 million loans and 8 million payments, without the held-out templates. A run has 6,000 queries of the
agent mix (3,000 without the cache), of which the second half counts. Each query comes with 10.7 commits, the same share of the rows as 400 are of
300 million. The load average was 100 to 250 on 32 cores, so CPU times vary by about a third, and each figure is from one run.

| Mean ms of a query | Before, off | Before, on | After, off | After, on |
|---|---|---|---|---|
| All | 46.3 | 45.6 | 34.3 | 22.5 |
| Repeated aggregate | 37.0 | 15.3 | 30.0 | 10.4 |
| Repeated join | 46.0 | 62.6 | 35.0 | 8.9 |
| Repeated window | 134.8 | 196.5 | 77.3 | 79.6 |
| Aggregate with new parameters | 48.4 | 37.1 | 38.8 | 27.7 |
| Variation | 97.2 | 91.3 | 73.4 | 64.6 |

The later build also has faster joins and windows, so compare each "on" with its own "off". The last column omits background runs. In it, repeats take
30% of the CPU time, new parameters 40% and variations 30%.

## Causes and changes

| Cause | Change | Effect on the template |
|---|---|---|
| The size check of a state with lifted parameters used the groups of the query. `paying_dealers` computed and discarded millions of groups again and again | Use the predicted groups of the state, and remember an oversized one | 491 to 48 ms |
| The cost of such a state was 8 ns a row, whatever its groups. One with 750,000 groups took 370 ns, in the foreground: 3.0 s for a query of 50 ms, and 5.4 s for one of 160 ms | Add 4 µs a group, and compute it in the background | Slowest repeated window: 5,399 to 515 ms |
| Distinct counts, set operations and percentiles had no state, or one that was slower to read than the table. Most of them cover a past period | Store the result, and check that the net change of its input is empty | Repeats of `paying_loans`: 31 to 0.2 ms. Of `lapsed_payers`: 141 to 0.6 ms |
| A window's row estimates were part of its plan's identity, and PostgreSQL scales them with the table's size | Exclude them | Not measured; the table above precedes this change |

A stored result comes before any state that costs more than the query, because it is free. That costs a query whose input does change one more miss.

## Rows that are not in memory

One update of such a row used to remove a column from the change log, and with it every state of the table.

| Option | Assessment |
|---|---|
| Old values in the WAL | Not built. Every commit would pay for it |
| Read the segment when the change is captured | Rejected earlier: queries wait for captures, and it reads segments that no query needs |
| Keep a reference, and read the segment in the query that needs it | Chosen. A row is deleted once, so any range of changes is one bitmap for each segment, and never costs more than a scan |

This helps if updates are skewed. Uniform updates reach every segment within seconds, and then only old values in the WAL would help.

## Other measurements

These also omit background runs, and precede the change to windows.

| Case | Cache on | Off |
|---|---|---|
| 200 aggregates that never repeat, alternately; mean ms | 22.0 | 21.3 |
| 600 selective ones | 0.75 | 0.77 |
| 1,000 queries of the analyst mix, alternately; mean, p50 and p99 ms | 34, 12, 238 | 39, 26, 235 |
| The first query after an update of all of a million rows; ms in three runs | 81, 97, 6 | 10, 12, 11 |

The last row misses the goal of costing no more than a scan. The likely cause is that the query captures the last second's changes before it counts them.

After 10,667 commits, the median of the 15 aggregate templates gained 10 times, and four gained over 20. For 7 of the 14 other templates the gain was
at most 1.2. Several worst runs were scans. Capturing changes took 76 ms in 10 s on both nodes together, for all states.

With one of the two nodes killed, no query failed, and each of eight repeated queries was cached again by its fourth run.

## Not built

- **Variations** now take 30% of the CPU time. A state with the union of several queries' keys and measures would answer an estimated 40% of them.
  The others filter on a column with many values, or have an extreme.
- **Parameters inside an aggregate's argument** (`vintage_yield`, `expected_loss`) take 15%, and a top-N without an aggregation (`rank_within_dealer`) 6%.
- **A key index for joins.** It was not among the largest costs of the mix: those whose keys change took 4 to 15 ms there, which will grow with the table.

## The agent mix beside 40,000 commits a second

`bench.main_job --short --check none --agent-rate 100 --seconds 60 --agent-warm-up-seconds 40` ran at 56976f1 with 10 scan cores, alternating the two settings.

| | Cache off | Cache on |
|---|---|---|
| Worst steal time, % | 11.8; 1.0; 5.8 | 0.6; 4.2; 0.4 |
| p99 of all scans, ms | 250; 165; 237 | 177; 221; 192 |
| Of windows | 282; 190; 245 | 510; 469; 432 |
| Slowest query | 500; 302; 595 | 903; 1,848; 823 |
| CPU ms of a repeat | 56; 52; 55 | 22; 24; 22 |
| With new parameters | 45; 42; 44 | 45; 47; 43 |
| Of a variation | 67; 63; 67 | 63; 67; 63 |

**The cache saves 38% of the CPU time, but gives no clear gain in the p99, and doubles that of windows.** The cause is unknown.
[Later work](aggregate-cache-signed-changes.md) found likely ones.
