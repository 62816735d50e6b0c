# Five more reads on a reader used the catalogs of the wrong LSN

**Found by** an independent tester (a model) of the readers' fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `WITH HOLD` cursor under `as_of` returned today's enum label and lost a column | Stored rows have no snapshot, so `FETCH` used the newest view | It returns to the cursor's LSN if a column's text depends on the catalogs | `test_held_cursor_formats_rows_with_the_types_of_its_position` |
| A cursor over a function's rows lost a dropped column | Only the plan's own tables were compared | So are those that the transaction has locked | `test_cursor_fails_on_changed_columns_of_rows_from_a_function` |
| A new role escaped its restrictive policy in an imported snapshot | It had no access to lose at that LSN | Its absence there counts as narrowed access | `test_role_that_is_newer_than_its_snapshot_has_its_restrictive_policies` |
| `SET` and `FETCH` ran new queries after the grant on `as_of` was revoked | Neither checked it | Both do; `FETCH` at the replay LSN, so that it needs no writer | `test_open_cursor_does_not_outlive_the_grant` |
| A login trigger refused connections with `as_of` | It ran before any statement had selected that view | It reads the present | `test_login_trigger_reads_the_present` |

**Cost.** Such a held cursor fails with `72000` after retention. Speed was not measured.
