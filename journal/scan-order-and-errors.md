# Deterministic scans, and errors as masks

**Problem.** Two scans at one LSN read their rows in different orders. A group's key alternated between `1.0` and `1.00`, and a `LIMIT` between rows. About 1,200 lines
searched plans and catalogs for a second evaluation of such a choice and sent it to pages, which made a view used twice, or a CTE under a row policy, 25 to 150 times slower.
Errors had the same shape: any error sent the whole query to pages, and probes ran a query twice to find one before the first row.

All figures are CPU nanoseconds a row on 2 million rows, on a machine with a load of 50 to 150, as the median of three runs that alternate with the earlier release.

## Equal values

A group keeps its least representation. While all batches have one scale, or no `-0` or NaN, it keeps no state for that.

| Query | Before | After |
|---|---|---|
| Group by a numeric with mixed scales | 6.1 | 6.2 |
| Group by a float with `0` and `-0`; without | 11.4; 9.5 | 11.5; 10.4 |
| Group by a quotient | 13.0 | 14.4 |
| `min` and `max` with mixed scales | 5.2 | 6.7 |
| `any_value` of text | 3.6 to 5.1 | 51.7 with a comparison for each row; 10.0 with a cache of compared pairs |

Rejected: a canonical form such as `trim_scale`, which returns a value that no row has.

## Ties

| Option | Result |
|---|---|
| Compare the other columns | Built first. A top-N of a text column with 85% ties took 162 instead of 2.3, since its threshold could exclude no tie. Worse, two uses of a view that read different columns chose different rows |
| The tuple address or group key | **Chosen.** That top-N takes 2.7. `row_number` takes 80 instead of 75 with few ties, and 131 instead of 63 if 85% of the rows tie |

The values still break the ties that an identity leaves, and those inside ordered aggregates.

## The order that PostgreSQL sees

Sorting every result would make an export wait for its last row. So one pass over the plan removes the order where no operator can see it. It looks only at the
operators above a scan, and not at who else might evaluate the same query: that second question is what needed `pg_depend`.

A full sort below `LIMIT 10` would be a new cliff, and a hang for a join with 40 billion pairs. Ranges of addresses that grow from one block fail on that join too, since one block
gives 80 million pairs. So a stage has a row limit, and the rows of an abandoned stage choose the next range. A selective `LIMIT 100` costs the same as before (11.9), and
`string_agg` in PostgreSQL over all rows 157 instead of 109.

## Errors

| Option | Result |
|---|---|
| A mask in every kernel and operator | Not built. It changes about 12,000 lines, and costs every batch something |
| Move fallible conditions above the joins | Not built. It loses their selectivity, and does not cover subqueries or aggregates |
| Rewrite the plan after a first error | **Chosen.** A query without errors pays only in a streaming pipeline, where a fallible condition below a join or a limit runs twice |

One mask for each row, as first planned, is too coarse: `CASE WHEN false THEN (SELECT sum(1 / x) ...) END` joins a row that has an error and never reads it. So columns have errors too.

A mask on a row policy would be a leak. A user who can make the policy fail for all rows, through a setting, could then test any hidden value by whether an own condition suppresses the error.

**The test for an empty join input stays.** The plan was to treat a subquery that PostgreSQL has not computed as one more error, and to compute it only if that error reaches the result.
But until then every row has the error, so `WHERE day > f() ORDER BY amount LIMIT 10` would carry the whole table through the top-N first. Catching the error in a subtransaction
[has failed before](bug-subtransaction-in-scan.md). The probes are gone: the query itself now reports the first row that needs a value, and a subquery that cannot fail runs at once.

## Ordered aggregates

The keys of `string_agg` and `array_agg` were expanded and sent to a PostgreSQL process. They now keep their stored form, and scan nodes sort them: 1,496 became 719, of which
more than half is copying and page faults of the collected rows.

## Cost of choosing representatives

CPU ns a row on 2 million rows, on a loaded machine. Only the earlier build had link-time optimization.

| Case | Before | After |
|---|---|---|
| Numeric key with mixed scales | 6.1 | 6.2 |
| Numeric key with one scale (noisy) | 9.9 | 13.6 |
| `min` and `max` | 5.2 | 6.7 |
| `any_value` of text | 5.1 | 10.0 |

## Keys, full joins, rescans and sparse joins

**A failed group key** could have been any value, so the totals of other groups are unknown too. Leaving them alone looks safe, since the failed row reaches the result whenever
they do. But a semi join lets a certain match win, and a `LIMIT` can stop earlier. So a window passes the error to the groups with the same other keys.
**A full join** becomes a left join and an anti join. That repeats its inputs, so only three nested ones are masked.

**Rescans.** Once scans were deterministic, the replay buffer was deleted as unnecessary. A test with 52 rescans then sent 52 requests, and its assertion had been eased.
The executor now replays a stream if the new plan equals the old one, which needs no analysis of parameters.

**A row limit does not bound a stage's work.** With `b.id / a.id > 2`, a segment tests billions of pairs before it has output. A limit on time would also count cold reads
and preemption, so the limit counts the batches of one segment. Ordinary joins never reach it.
