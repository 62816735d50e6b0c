# SQL that the planner's authors had not seen

**Problem.** The slowest queries of a real mix are the few that leave the columnar path, and queries by someone who knows the planner
avoid them. So a model wrote [three sets](../bench/lending/README.md) before it read the planner or its manual. Sets 1 and 2 were both
measured before any change, and then guided the changes. Set 3 was measured once, afterwards. The same model made the changes, so it
had seen the text of set 3, but no plan or time.

All figures are CPU times on 5.2 million rows, medians of two or three runs, on 32 cores at a load average of 100 to 350. The builds
were not alternated, and unchanged queries varied by up to 40%. Sets 1 and 2 first ran with 32 scan threads beside 4 of DuckDB, which
counts against the scan node. Later runs have 4 for both. "Pages" is this server's own row plan, not a stock server.

| Run | Columnar | Relative to DuckDB | Worst | Above 3 | Above twice the time on pages |
|---|---|---|---|---|---|
| Set 1, before | 32 of 34 | 1.10 | 7.4 | 7 | 0 |
| Set 2, before | 26 of 32 | 1.22 | 167 (timeout) | 5 | 1 |
| Set 3 | 29 of 32 | 1.09 | 28 | 5 | 0 |

Every answer equaled that from pages, except that one query timed out on both paths. Set 3's worst are `prior_day_rate` (27.9: a lookup
with an inequality and `LIMIT 1`, in PostgreSQL), `agent_productivity` (12.4: `percentile_cont` of intervals, in PostgreSQL),
`first_payment_default` (3.7), `range_checksums` (3.3) and `revenue_concentration` (3.1). At ten times the size, single runs of sets 1
and 2 took 4.4 times the CPU time in the geometric mean, and at most 14.9 times.

The target of 0.5 is missed. The mean is mostly not set by fallbacks: groupings, joins and distinct counts by UUID and text keys take one
to three times DuckDB's time, and so do functions of `jsonb` values that rarely repeat. Their profiles are flat, with 10% in dictionaries.

## Changes

Each row has one change, with 32 scan threads.

| Query | Change | Before, ms | After | DuckDB |
|---|---|---|---|---|
| `journal_lines` | Lateral `VALUES` as `unnest` of its indexes | 2,293 | 151 | 789 |
| `payload_value_counts` | `jsonb_each` as `unnest` of pairs | 5,586 | 1,412 | 441 |
| `lateness_bands` | A local input beside a policy with `EXISTS` | 1,091 | 306 | 275 |
| `portfolio_pivot` | Grouping sets count less against the limit of 64 relations | 245 | 76 | 62 |
| `kept_promises` | Semi-join reduction for a mark join | 1,177 | 425 | 324 |
| `surrogate_keys` | Kernels for `md5` and a chain of concatenations | 2,144 | 785 | 289 |
| `status_history` | The cast from text to an enum | 707 | 217 | 271 |
| `repeated_tickets` | A kernel for `substring` by a pattern | 336 | 178 | 76 |
| `staged_borrowers` | Kernels for `regexp_replace` and `concat_ws` | 1,507 | 978 | 269 |
| `discover_payload_keys` | A kernel for `jsonb_object_keys` | 1,012 | 658 | 317 |
| `borrower_mart` | `array_agg` of enums, and subscripts | 859 | 580 | 522 |
| `decline_reasons` | A set-returning call in a select list | 52 | 37 | 31 |
| `fixed_level_of_detail` | A hash key for `IS NOT DISTINCT FROM` | 518 | 515 | 168 |
| `statement_documents` | Enums in JSON constructors | 78 | 105 | 53 |
| `late_tradelines` | A subquery over an array, as a join on the primary key | 895 | 1,360 | 1,254 |

The last three saved no CPU time. They stay because the first is otherwise quadratic, which its 20 build rows hide, and the others move
work from one core of the writer to all cores of the scan nodes. An operator that tests an array's elements in place would save the join.

PostgreSQL prefers a pattern's longest match, and the `regex` crate its first. The kernels take only patterns with one greedy quantifier
of one character, for which both agree.

## Row policies

Queries under policies with subqueries took up to 6.4 times as long as through views with the same conditions. Two causes are in the
table. The third was that every condition followed the policy's join, so nothing skipped rows. PostgreSQL's `leakproof` mark is the wrong
test for moving one: it lacks enum comparisons, and it allows a TOAST read, which scan nodes can refuse. Now a copy of each comparison
that cannot fail runs first. Afterwards, 25 queries took 0.58 to 1.17 times as long as through views.

## A dbt run

With one transaction for each model, the writer used 1.62 times the CPU time of its inserts. Most of the rest is probably the select
list, which PostgreSQL computes. With all models in one transaction it used 6.68 times, since a join with a new table ran on pages. Such a
table's rows now travel with the plan. That took one model from 4,503 to 132 ms, and the run to 5.83 times.
A table above a million rows still needs scan nodes that apply uncommitted WAL.

## Wrong guesses

- The first runs of sets 1 and 2 applied the conditions twice for a role: the default `search_path` found the views in the
  schema with the role's name. That did show a cliff: `call_queue` timed out, because PostgreSQL had copied an outer reference into a
  view's semi join. With policies, those 17 queries took 1.33 times DuckDB's time before the changes, and 11 were columnar.
- `UPDATE ... WHERE NOT EXISTS` was not slow because of its order by address: another sort changed nothing. It built a `ctid` for each
  inner row of the anti join. Without that, it fell from 144 to 39 ms, beside 26 for its equivalent.
- Set 3 found a panic in a new path of the dense aggregation, for a text key that gains values during the scan. Its failed queries were
  measured after that fix.
