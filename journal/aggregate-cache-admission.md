# Which query pays for a cached state

## Problem

The [cache](aggregate-cache-changes.md) made a repeated aggregate 15 times cheaper, and the agent mix as a whole no cheaper at all.

All figures are CPU time on two scan nodes, with 8 million loans and 8 million payments, without the held-out templates. A run has 6,000 queries of the
agent mix (3,000 without the cache), of which the second half counts. Each query comes with 10.7 commits, the same share of the rows as 400 are of
300 million. The load average was 100 to 250 on 32 cores, so CPU times vary by about a third, and each figure is from one run.

| Mean ms of a query | Cache off | Before | After |
|---|---|---|---|
| All | 46.3 | 45.6 | 22.5 |
| Repeated aggregate | 37.0 | 15.3 | 10.4 |
| Repeated join | 46.0 | 62.6 | 8.9 |
| Repeated window | 134.8 | 196.5 | 79.6 |
| Aggregate with new parameters | 48.4 | 37.1 | 27.7 |
| Variation | 97.2 | 91.3 | 64.6 |

The last column omits background runs. Variations got no more reuse, so their row shows the noise.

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

## Not built

- **Variations** now take 30% of the CPU time. A state with the union of several queries' keys and measures would answer an estimated 40% of them.
  The others filter on a column with many values, or have an extreme.
- **Parameters inside an aggregate's argument** (`vintage_yield`, `expected_loss`) take 15%, and a top-N without an aggregation (`rank_within_dealer`) 6%.
- **A key index for joins.** No template of the mix needed it: those whose keys change took 4 to 15 ms.
