# Pushing down more of what analysts write

## Problem

One unsupported function, a `LIMIT` or a full join made a scan send all of its rows to one backend.
Each addition must still give exactly PostgreSQL's result.

## Decisions

**Top-N only reduces the rows.** PostgreSQL's Sort and Limit stay above the scan. Returning sorted rows
(not built) would save sorting at most 100,000 rows, but the row path and a limit that is unknown at
plan time would each need their own plan. The last row that a thread keeps is compiled into an
ordinary predicate, so later batches are rejected by the vectorized comparisons instead of a heap.

**Operators above the aggregation.** A sort key such as `sum(a) / count(*)` needs final values on the
coordinator. So `avg` moved there from the backend, and `HAVING` and variances use the same step.

**One row-at-a-time node for the other functions**, with one evaluation for each dictionary entry. A
vector kernel for each (not built) would be faster, but is a second implementation to keep exact.

**Case conversion sends PostgreSQL's table.** Rust's `to_lowercase` follows another Unicode version and
maps one character to several. A test compares all characters below U+20000.

**Casts from text accept only plain decimals** and refuse the rest, instead of copying the rules for
spaces, underscores and hexadecimal. A refusal must precede the first row, so a plain scan with such a
cast evaluates its filter twice.

**A full join is a left join plus the reverse anti join.** Tracking matched build rows (not built)
would need a bitmap merged from all nodes. The price is that both inputs are broadcast.

**Percentiles reuse the `DISTINCT` grouping**, with a row count for each value. One thread sorts the
distinct values, which is why they gain least.

**Stable functions run in a subtransaction**, so that an error selects the row path. Catching the error
without one is unsafe for user code. Subqueries are excluded, since their executor state would outlive
the subtransaction's resources.

## Measured

One million rows, warm, in ms: median and maximum of 5 alternated runs, `off` (with parallel workers)
against `auto`. The 32-core machine had a load average above 100, so only large differences count.

| Query | `off` | `auto` |
|---|---|---|
| First 10 rows by a `numeric` | 90, 103 | 13, 19 |
| First 10 of 200,000 groups by their sum | 940, 1298 | 77, 88 |
| `stddev` in 10 groups | 138, 151 | 11, 23 |
| Median in 10 groups, nearly all values distinct | 781, 875 | 339, 501 |
| `ILIKE` on distinct 32-character values | 189, 193 | 201, 304 |
| `GROUP BY to_char(...) ORDER BY 1` | 495, 631 | 463, 744 (not pushed down) |

`ILIKE` gains nothing without a dictionary. The last query is pushed down at 400,000 rows. PostgreSQL
expects one group for each row, so at this size the serial sort above the scan probably costs too much.

## What testing found

- Wrong guess: `right(text, -2147483648)` negates its count with wraparound. The recorded results of
  PostgreSQL showed that it does not.
- 54,000 generated queries gave two differences, both overflows that only the columnar path raised. In
  both, the page plan had a Limit above an Incremental Sort and stopped before the last group. SQL
  allows either, and the test now accepts that plan.
- With both thresholds at 0, cost still prefers pages for wide scans. The `prefer` mode exists so that
  the regression suite uses scan nodes wherever it can.
