# Choosing between pages and scan nodes

All figures are from a shared 32-core machine at a load average of 70 to 370, from single runs that did not alternate.
Only large differences mean anything.

## Problem

A row plan's cost has no useful bound when an estimate is wrong. The mix's reconciliation with `LIMIT 5` took 5.2 s on 4.5 million
payments, by index scans. `python -m bench.plan_choice` generates such queries, with skewed keys and stale statistics. A *violation* is a query
that takes over twice the better of `off` and `prefer`, plus 50 ms, or that times out in all modes.

## Options

| Option | Result |
|---|---|
| Price pages higher | Built. It cannot repair an estimate of one row |
| Always use scan nodes unless a unique index bounds the row plan | Not built. The writer's "payments of one loan" would scan a table |
| Keep both plans below a switching node | Not built. The planner discards the loser at each level, and every point join would pay for two plans |
| Make the scans return end-of-data when time is up | Not built. The nodes above would evaluate expressions on incomplete rows, such as `1 / count(*)` |
| Jump out of the executor between two rows, plan again and restart the `QueryDesc` | Chosen |

The first plan carries a copy of its query, and the second plan is made only after 10 ms and 512 rows. Planning a point read took
10 µs with and without the hooks, the payment 22 and 24 µs, and a point read with a subquery 18 and 23 µs.

## What each change gains

`--queries 140 --runs 2 --timeout-seconds 2`, on a reader. A query counts for at most 2 s.

| Build | Violations | Seconds in `auto` |
|---|---|---|
| f88bc2b | 18 | 37.5 |
| Switch, costs, extremes and local inputs | 8 | 10.7 |
| Also streaming plans first below a small `LIMIT`, and set operations on scan nodes | 1 | 7.2 |
| The same with `plan_switch_delay = -1` | 14 | 26.9 |

Seeds 1 and 2 guided the fixes. **Seed 3, run once afterwards, had 6 violations in 280 queries**, all below 340 ms. In five, a columnar
plan ran where pages needed 1 to 48 ms: there is no switch in that direction. The costs for skipped blocks and for
parallelism were not measured by themselves.

The reconciliation now takes 31 ms, of which about 18 are the abandoned row plan. `id <= ALL (...)` and `EXISTS` with `<>` on a skewed key
exceeded 2 s before they read only each key's minimum and maximum.

## Columnar plans where pages are faster

Seeds 3 and 4 later had 5 and 4 violations in 280 queries each, at a load average of 50 to 90. They were of two kinds.

| Kind | Cause | Change | Before |
|---|---|---|---|
| `EXISTS` below `LIMIT 5` | A nested loop takes the inner path with the lowest total cost. That was columnar, so the loop that ends after 15 rows was never built | Plan again without columnar paths, and try that plan first if it costs less than a scan's start | 6 violations, 75 to 259 ms against 1 ms. None is left |
| A correlated sum for few outer rows | Two equalities on expressions gave an estimate of 40 rows for 1.6 million, so no semi-join reduction seemed worthwhile | Scan node plans assume 0.1 for all such equalities together | 3 violations, 201 to 283 ms against 5 to 73 ms. One is left |

Correcting only the table's row count changed nothing: decorrelation computes it again from each predicate's selectivity.

New seeds then had [no violation on an idle machine](component-benchmarks.md#plan-choice). The earlier build was not run there, so that figure
does not measure these changes. At a load average of 60 to 115, seeds 3 to 6 still had 14 violations in 1,120 queries:

- In seven, the outer filter matches no row. The row plan never runs its inner side, but scan nodes first aggregate 400,000 groups or more.
  They would have to skip a build side whose probe side is empty. A trial does not help, because the second plan's estimate, which
  bounds it, is 12 ms where the plan took 250 ms.
- In four, PostgreSQL's own default selectivities make the loop below the `LIMIT` look expensive, so it is not tried.
- In three, `prefer` was faster. The two that were examined had a wholly columnar plan in `auto` too, so they are probably noise.

The first two kinds grow with the tables, so 50 ms will not cover them at every size.

## Reasons in EXPLAIN

`EXPLAIN EXECUTE` calls no hook, and so gave no reasons. Storing them in each cached plan would slow all planning, and invalidating the plan
would show another one than the statement uses. A new hook plans the query once more, only for its reasons. CTE scans, subquery filters,
subqueries in expressions and select lists had no line, and an operation on small tables was blamed on its cost.

## Lookups on readers

On separate machines with 300 million payments, a one-loan query over 37 partitions had a median of 350 ms at a planner cost near 400, and
alone set the selective p99. Each partition's path was too cheap to be adjusted, and a factor of 4 would not have sufficed. Readers now apply
a factor of 40 to all paths of large tables. That it moves those queries to scan nodes was checked on 4.5 million payments. A
measured latency would be better than a constant, but stops being measured once no plan reads pages.

## What failed

- **A cost rule for small tables that a subquery reads many times** changed a plan in PostgreSQL's regression suite. They now get
  a switch instead, which leaves `EXPLAIN` as it is.
- **Extremes chosen by filtered row counts.** An underestimated filter left the join quadratic. The test now uses table sizes.
- **Checkpoints only in page scans.** One plan passed its first after 1.4 s of other work, and then repeated that work.
- **A streaming plan above a materialized CTE** computed the CTE twice.
- **Explaining every table** raised the planning time that `EXPLAIN` reports for a point read from 5 to 15 µs.
