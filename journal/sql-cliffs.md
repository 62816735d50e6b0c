# Further cliffs, and UUID keys

**Problem.** Two queries of the [third lending set](unseen-sql.md) ran in PostgreSQL, and UUID keys and `jsonb` fields set the mean of all
three. A model wrote a fourth set after reading the SQL manual, but before the planner. It then made the changes below without running
that set, so it knew the text, but no plan or time. Sets 1 to 3 and 35 further probe queries guided the changes.

All figures are CPU milliseconds of the scan node and the backend on 5.2 million rows, the least of one to three runs, at a load average of
80 to 140 on 32 cores. The builds were not alternated, and unchanged queries varied by up to 30%. Every answer of the sets equaled that from pages.

| Relative to DuckDB: geometric mean, and worst | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| Before | 0.62, 4.4 | 0.58, 3.4 | 0.79, 25 |
| After, first run | 0.53, 2.9 | 0.50, 2.8 | 0.56, 2.0 |
| After, second run | 0.51, 3.0 | 0.51, 3.3 | 0.52, 1.8 |

## Constructs that left the columnar path

| Construct | Change | Before | After |
|---|---|---|---|
| A lookup with an inequality and `LIMIT 1` | The join with the distinct outer values, which only aggregates had | 3,051 | 37 |
| A correlated `LIMIT 1` without `ORDER BY` | A window without sort keys | 4,597 | 93 |
| A correlated aggregate inside `EXISTS`, under a policy | A subquery of a join condition joins the input on which it depends | over 8 s elapsed | 511 |
| `percentile_cont` of intervals | Interpolation with the operations of `interval_mul` | 1,211 | 508 |
| | Then equal values are merged before a sort, and compared as bytes | | 152 |
| `GROUP BY` a `jsonb` | A canonical key, with `any_value` for the output | 2,550 | 166 |
| `count(DISTINCT jsonb)` | The same key | 3,581 | 446 |
| A `LATERAL` aggregate over `jsonb_array_elements` | The join on the primary key, which only subqueries of expressions had | 987 | 579 |

The unordered limit reads only tables. Over a function, a sorted subquery or `UNION ALL`, queries rely on the order of the rows.

## Kernels

| Query | Change | Before | After |
|---|---|---|---|
| `loan_to_value_histogram` | No allocation for a `jsonb` field or a number's text | 557 | 210 |
| | Then no memo for cheap functions of distinct values | | 144 |
| `optional_filters` | The same memo rule | 238 | 118 |
| `profile_payments` | `min` and `max` skip repeated dictionary entries; with the UUID changes | 822 | 375 |
| `kept_promises` | UUID probes and the cast to `timestamptz` in vector passes | 453 | 258 |
| A sum by 200,000 UUIDs | The hash table also prefetches the stored key | 546 | 294 |

## Pruning

A held-out template of the main job, `CAST(paid_at AS date) = ...`, read all 318 million rows, so it guided this change and is no longer unseen.
Derived conditions in the plan were the alternative, but would have changed what the aggregate cache matches. Instead, pruning passes a column's
bounds through the conversions. One day of the lending payments now reads 2 of 19 stripes, and one month 3. `extract(year ...)` still reads all.

## Partial aggregation

For one month of 15 million payments by dealer, it took 68 ms against 40 without it, since the loans of a month rarely repeat. The group
count is now the larger distinct count of the join's two keys. That query was not measured again.

## Wrong guesses

- Keeping up to 262,144 UUID groups in a thread's table, instead of bypassing it, first gained nothing: 38% of the time went to cache misses on
  the stored keys. It pays only with the prefetch.
- The first memo rule took any short list of datums as unshared. That bypassed the memo for the results of another memo, and
  `search_everywhere` rose from 324 to 586. The rule now tests the reference count.

## Remaining cliffs

| Construct | ms |
|---|---|
| A window with `EXCLUDE` over 3 million rows; a self-join on `a = b OR c = d`, which tests all pairs on scan nodes | over 8 s elapsed |
| A correlated `ARRAY(SELECT ...)` | 4,471 |
| `WITH TIES` in the outermost query | 3,218 |
| `UNION ALL` inside a `LATERAL` aggregate | 1,498 |
