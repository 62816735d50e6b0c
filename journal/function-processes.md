# The long tail of functions, and TOAST

## Problem

One function without a Rust kernel sent every row to a single backend, at 130 to 580 ns a row. One TOASTed value
sent the whole query to pages. PostgreSQL has about 1,100 functions on common types, each with special cases.

## Options

CPU nanoseconds for each of 3 million rows, in all processes, as medians of three at a load average of 350 on 32
cores. `loan_age` is `extract(year FROM age(originated_on))`, with 2,500 distinct inputs. `date_bin` has distinct inputs only.

| Design | `loan_age` | `date_bin` | Limits |
|---|---|---|---|
| Group by the arguments on scan nodes, and finish in the backend (measured by rewriting the query) | 4.1 | 429, on one core | Only above the last join, and only for aggregates that combine |
| Evaluate in the backend once for each distinct value | Not built | | It is the first design plus a second scan, and also uses one core |
| PostgreSQL processes beside each scan node, for each row | 478 | 135 | |
| **The same, once for each distinct input** | 38 | | Chosen |
| **A Rust kernel for ordinary values only** | | 6.9 | Chosen for a few functions whose inputs rarely repeat |

The first design wins where it applies and has a cliff elsewhere, which is what had to go. Most of the 38 ns is
probably one request for each batch: the table is ordered by the date, so each batch brings about three new
values. That share falls as the table grows.

The table of results by itself: `to_char(paid_at, 'YYYY-MM')` 232 to 8.3, `concat(state, '-', status)` 507 to 7.7,
and `power(1 + apr::float8 / 1200, 12)` 27.6 to 11.2. It was first kept for each function only, and `loan_age` then
spent 53 ns on the scan node, in time zone conversions and hashing. An expression of one column is now looked up by that column.
The kernel for `power` gains less than expected: without it, that query costs 31.

A kernel for ordinary values needs no error messages and no special cases, since such a batch goes to PostgreSQL.

## How the processes run

Linking PostgreSQL's functions into the scan node fails on threads: they use global variables, `longjmp` and the
system cache. Single-user backends need a data directory each. So each node runs one postmaster, with a database
for each locale, and the plan carries the expression tree, whose built-in OIDs are the same everywhere.

Volatility is not a sufficient test. `pg_walfile_name` is immutable and describes the server, and `json_send` is
immutable and uses the client's encoding. Text search stays in the backend, since a superuser can alter a built-in
configuration. `string_agg` without `ORDER BY` stays too, since queries rely on a sorted subquery for it.

An independent test found two faults in the first version. `repeat(s, 4000)` took a scan node to 2.2 GiB, because a
batch keeps 4,096 results where PostgreSQL keeps one; `||` had the same fault before. Six sessions with a
backtracking regular expression held every process. Results now have a limit, and slow calls have their own pool.

## The sweep

`python -m bench.function_sweep --rows 100000`, at a load average of about 100: 1,040 of 1,099 functions and aggregates
ran on scan nodes, with a median of 162 ns a row and a p90 of 714, on inputs that mostly do not repeat. A plain
addition showed 10, which is the query's fixed cost. Sending a row costs about 90 ns for words and 300 to 400 for
varlenas, much of it in copies; shared memory would remove those. For 85 more functions, the sweep found no valid arguments.

`log` of a `numeric` was the slowest by far, at 27,000 ns a row. With [a kernel](decimal-vectors.md#limbs) it costs 127.

Used as a test, the sweep found a wrong answer in release 0.1.0. A scan aligned returned values to four bytes, and
PostgreSQL finds the elements of a `bigint[]` by aligning addresses to eight.

## TOAST

| Option | |
|---|---|
| The backend fetches the values and sends the query again | Works for a few values only |
| Scan nodes ingest TOAST tables | Chunks lie in other shards than their rows, and most are never scanned |
| **Scan nodes read the TOAST index and chunks from storage nodes, on demand** | Chosen |

The pointer carries its location, so no operator needs to know about it. `LIKE` over 3 million rows with one TOASTed value
went from 234 ns a row on one core to 13. A thread reads one value at a time, so a table of TOASTed values costs
about one round trip for each, as it does on pages, but on all threads.
