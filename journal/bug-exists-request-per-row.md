# A correlated EXISTS below OR can send a request for each outer row

**Found by** a developer, from timeouts of generated queries.

**How it showed.** `o.m = 5 OR EXISTS (SELECT FROM a WHERE o.id % 2 = a.id % 2 AND o.id % 3 = a.id % 3 AND o.v <> a.v)`, with 10,000 rows in `o` and 300,000
in `a`, took 48 s in `auto` and 0.04 s on pages, on a loaded machine. No answer is wrong.

**Cause.** The subquery does not become a join, since that would evaluate a fallible expression for outer rows that `OR` skips. PostgreSQL estimates 0.5% for each
equality of expressions, so it expects a sequential scan to find its first match late, and a columnar scan wins. In fact the first page has a match. The second plan
keeps the cheapest plan of a correlated subquery, so no switch helps.

**Why it is open.** Pages for each such subquery would read the whole table for every outer row without a match. Only execution can tell the two cases apart,
and a scan cannot return from its row path. No fix was attempted.

**Test.** `test_an_early_matching_exists_sends_no_request_for_each_outer_row` is expected to fail.

**Fixed later.** Such a subquery now becomes a join, since [errors are masked](scan-order-and-errors.md). Where it cannot, it reads pages if a corrected estimate expects an early match.
