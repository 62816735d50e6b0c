# False corruption and conflict errors on readers

**Found by** independent testers (models) of the readers and of earlier leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `XX001`, missing chunk | A TOAST pointer passed between a cursor and a later query, and was read at the wrong one's LSN | Once a session has mixed LSNs, a value is read at the first of them at which it is visible | `test_toast_pointers_pass_between_a_cursor_and_later_queries` |
| `XX002` in `loread` | It read a rebuilt index at the descriptor's older LSN | A catalog index scan with an older snapshot has a cursor's checks, and raises `40001` | `test_open_large_object_fails_only_on_a_rewrite` |
| `40001` without a cursor | The driver's completed unnamed portal kept its tables open | A conflict closes that portal | `test_completed_unnamed_portal_causes_no_conflict` |
| `25001` or `40001` after `SET` under `as_of` | Every `SET` moved the view to the present | A setting that needs no privilege keeps the view | `test_cursor_at_an_earlier_position_survives_a_setting` |
| `25001` in `pg_dump -j` under `as_of` | An import forgot the setting | It is kept if it equals the imported LSN | `test_parallel_dump_reads_an_earlier_position` |

**Rejected.** Detoasting each query's output misses the pointers that go into a function as arguments.

**Cost.** One more index lookup for each TOAST value while a session has mixed LSNs. Not measured. `SET ROLE` and superusers' settings
still leave the earlier view, because they need the newest privileges; the next query returns to it.
