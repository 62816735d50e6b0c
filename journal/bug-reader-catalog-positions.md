# Ten more reads on a reader used the catalogs of the wrong LSN

**Found by** an independent tester (a model) of the readers' fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `WITH HOLD` cursor under `as_of` returned today's enum label and lost a column | Stored rows have no snapshot, so `FETCH` used the newest view | It returns to the cursor's LSN if a column's text depends on the catalogs | `test_held_cursor_formats_rows_with_the_types_of_its_position` |
| A cursor over a function's rows lost a dropped column | Only the plan's own tables were compared | So are those that the transaction has locked | `test_cursor_fails_on_changed_columns_of_rows_from_a_function` |
| A new role escaped its restrictive policy in an imported snapshot | It had no access to lose at that LSN | Its absence there counts as narrowed access | `test_role_that_is_newer_than_its_snapshot_has_its_restrictive_policies` |
| `SET` and `FETCH` ran new queries after the grant on `as_of` was revoked | Neither checked it | Both do; `FETCH` at the replay LSN, so that it needs no writer | `test_open_cursor_does_not_outlive_the_grant` |
| A login trigger refused connections with `as_of` | It ran before any statement had selected that view | It reads the present | `test_login_trigger_reads_the_present` |
| `REPEATABLE READ` counted 100 rows and then 0 after a schema swap | The schema's name was not compared | It is, and a change raises `40001` | `test_open_transaction_fails_on_a_swapped_schema` |
| `jsonb_populate_record` in PL/pgSQL ignored a new column | It keeps the row type for the transaction | A change of a relation that the transaction has locked discards all plans, and with them that state | `test_function_state_follows_a_new_column_in_its_transaction` |
| `XX002` for a function's stored TOAST pointers after `TRUNCATE` | The new index was read at the old LSN | `40001` | `test_cursor_fails_on_truncated_toast_values_from_a_function` |
| `25001` for `FETCH` right after `SET lakeshared.as_of` | It counted as a change inside the statement | `FETCH` accepts the setting, and keeps its LSN | `test_function_in_cursor_ignores_a_later_as_of` |
| A renamed role kept its old name's rows under a policy | The name was not among the compared facts | It is | `test_open_transaction_loses_the_name_of_its_role` |

After `DROP TABLE`, those stored TOAST pointers at first still failed with `XX000`, because PostgreSQL opens the TOAST table before the hook.
A second hook now precedes that, and the same test covers it.

**Regression.** An independent tester (a model) found that the first fix left a transaction with a snapshot in the held cursor's view.
Another held cursor then returned an old enum label, `COMMIT` failed with `25001`, and catalog queries with `40001`. No release has this bug.
`FETCH` now saves the view's LSN and the next statement restores it, which adds a move of the view to each such `FETCH`.
The test is `test_view_is_restored_after_a_held_cursor_fetch`.

**Cost.** Such a held cursor fails with `72000` after retention. Speed was not measured.
