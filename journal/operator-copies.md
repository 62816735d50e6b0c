# Fewer copies in joins, groupings and windows

**Problem.** The main job's scan p99 is the time of its heaviest templates. Their profiles were flat. Each stage decoded stored codes to 64 bits, appended
them to a builder, computed their bounds and encoded them again, and a merge did that twice more. The coordinating thread had 5 to 13% of the CPU time,
so serial phases were not the cause. Tie-breaks added one column and one pass to a window, and error masks nothing.

All figures are from a shared 32-vCPU machine at a load average of 60 to 240, with two scan nodes of 10 threads, 5 million loans and 20 million payments.
Equal runs differed by up to a factor of two.

## Result

User CPU milliseconds of the scan nodes, in three rounds that alternate with 5d07ab4. Periods are twelve months.

| Query | Before | After |
|---|---|---|
| `unreconciled_loans`, over 3.9 million payments | 288, 240, 192 | 140, 108, 125 |
| `latest_payment` | 150, 90, 112 | 60, 35, 58 |
| `running_collections` | 212, 118, 165 | 110, 72, 158 |
| `collections_by_dealer` | 120, 115, 120 | 52, 92, 85 |
| `payment_gaps` | 160, 98, 138 | 98, 75, 95 |
| `paying_loans` | 142, 115, 122 | 85, 88, 145 |
| `paying_dealers` | 110, 70, 95 | 42, 48, 88 |
| `rank_within_dealer` | 115, 98, 115 | 62, 82, 148 |
| `balance_percentiles` | 130, 78, 98 | 50, 52, 70 |
| `year_over_year` | 75, 55, 68 | 38, 50, 85 |
| `held_out_collections_by_region` | 72, 62, 65 | 55, 55, 68 |
| `held_out_non_paying_accounts` | 40, 30, 40 | 75, 38, 95; with 20 runs a round, 40 and 32 against 40 and 42 |
| 4.9 million integer groups of 20 million rows | 748, 695, 708 | 402, 200, 302 |
| 5 million unique text keys | 1705, 1490, 2152 | 318, 230, 320 |
| 3 million distinct uuids | 335, 478, 568 | 128, 100, 152 |
| 200,000 uuid groups of 3 million rows | 1132, 1125, 1058 | 358, 315, 335 |

## Changes

They were built in three groups, and not switched off singly. Each row has one run of the stage that the change affects.

| Change | Stage | Before | After |
|---|---|---|---|
| A filtered segment becomes a chunk as codes | 5 million build rows, all visible | 23 ms | 0.7 ms |
| The same for a bypassed grouping, and no sample before a local merge | 3.9 million partial results | 41 ms | 15 ms |
| Partitions are scattered and concatenated as codes | Their merge | 106 ms | 80 ms |
| Clustered keys set bytes instead of locked bits, and scatter the payload; a left join takes its validity from the matches | Their left join | 81 ms | 53 ms |
| Threads share rank thresholds | Rows that pass the filter | 590,000 | 152,000 |
| The rank filter stops after 8,192 rows with distinct keys | The scan of `latest_payment` | 40 ms | 15 ms |
| Bloom filters find unique keys | The merge of 5 million texts | 2,700 ms | 300 ms |

The floor of `collections_by_dealer` is one cache miss for each payment: 4.5 ns here, or 30 ms in all.

## Scale

Views that repeat the tables gave 20 million loans and 240 million payments. None of the 13 tuned join and window templates failed or was refused. Eleven took at most
3 s of CPU time. Grouping all payments by loan took 38 ns a row. `payment_gaps` took 13 s: its rows were overestimated, so each batch of 400 rows visited
1,024 builders. Rows are now staged first, and small partitions share a task. That run was not repeated.

## What failed

- **Passing on any dictionary.** A uuid column with 55,000 entries for 65,536 rows made each partition read its keys at random, for 430 ns a row. Partitioning now moves such entries.
- **Lists of offsets that grow to a power of two** seemed to slow distinct counts, probably because their ends share cache sets. They start at 28 entries.
- **Shared rank thresholds alone** were not built. Rows that arrive in reverse order would all take the lock.

## What remains

- `unreconciled_loans` first tries its row plan, which costs the backend 15 to 20 ms.
- Wide decimal formulas have flat profiles of 10 to 60 ns a row, and were not changed. Grouping by the operand of a quotient, and rounding a float without
  converting it, would each help a few.
