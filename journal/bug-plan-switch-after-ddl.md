# A plan switch used DDL from after the snapshot

**Found by** a developer, from the lead of an independent tester (a model).

**How it showed.** Between Bind and Execute, another session deleted a table's row and made the table a child of the queried one. The query switched plans and returned that
row, which had never been in its table. A replaced function changed the result in the same way, also on a reader.

**Cause.** The second plan was made with the newest catalogs. A query's locks do not prevent a new child, index or function definition.

**Fix.** During planning and from before the start of the executor, invalidations of the first plan's relations and of all system caches are tracked, except for the four that
`VACUUM` and `ANALYZE` change. After one, the second plan is discarded. Patch `0505` raises PostgreSQL's limit on callbacks.

**Failed attempt.** The first fix tracked only relations and functions. Another tester renamed the schema in the body of an inlined function, so that the
second plan read a table from after the snapshot and returned no row. A new domain constraint raised an error in the same way.

**Third fix.** Tracking began after the executor had started. A third tester let a prepared query wait there for an index lock, which accepted the invalidations
earlier, and the deleted row came back. A wait in the planner did the same. And a `SET search_path` or `SET TimeZone` between Bind and Execute changed the meaning
of an inlined function, so the role and the settings that affect parsing must now be unchanged too.

**Fourth fix.** A developer found that the settings were compared with those at the start of the executor, which for a cached plan are not those of its planning.
After a `SET`, `EXECUTE` returned the cached constant on pages and a new one after a switch. The list also lacked the settings of immutable output functions, so
`pi()::text` changed with `extra_float_digits`. A plan now stores a hash of its settings, which include all that are sent to scan nodes.
It is also compared before the second planning, which failed for an `xml` literal after `SET xmloption`. The rule trusts that a
user's `IMMUTABLE` function depends on no other setting and on no table.

**Rejected.** Comparing the relations of both plans would miss a new unique index, which lets the planner remove a join.

**Cost.** A slow first plan runs to its end if any DDL in its database, also on temporary tables, or `ANALYZE` of its tables finishes meanwhile, or if another query that can switch starts in the same session.
A cached plan does not switch while one of those settings differs from its value at planning. Not measured.

**Tests.** `test_a_bound_query_ignores_later_ddl`, `test_a_bound_query_ignores_later_ddl_on_other_objects`,
`test_a_bound_query_ignores_later_settings`, `test_a_cached_plan_keeps_the_constants_of_its_settings` and `test_a_query_ignores_ddl_during_its_wait_for_an_index`.
