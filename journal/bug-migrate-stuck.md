# `migrate` hung, or could not be continued

**Found by.** Independent testers (models) of `migrate`.

| Symptom | Cause | Fix |
|---|---|---|
| `cut-over` waited forever, with the source read-only, after its password had changed | PostgreSQL counts no error of a worker that cannot connect | It updates the subscription's connection string, and catches up before it changes the source. Each wait for a worker fails without progress |
| With `target_session_attrs=read-write`, no command could reach the read-only source | libpq tests that before any `SET` | The override is a startup option |
| After a writer's crash, one table was never copied | A worker drops its slot before it commits the table's state | `start` empties such a table, and resets its state |
| After `TRUNCATE ... CASCADE`, the replication failed forever | The worker truncates only the tables that need the change, which a foreign key refuses. An unlogged referencing table has the same effect | `lakeshared.copy_verbatim` omits that check |
| After Ctrl-C, an orphaned `psql` blocked every `start` | Child processes outlived the command | They are killed with it. The next command also terminates the sessions of earlier ones |
| A fourth database was never copied | All workers were in use | `check` counts them |
| After an interrupted `cancel`, the slot could not decode its changes | The publication was dropped first | The slot is dropped first, and one without a publication counts as lost |

A watchdog also kills a client program whose server has stopped responding, or has been replaced.

**Cost.** A command that finds another one running fails after 30 s, where `start` used to wait.

**Test.** `tests/test_migrate_interruptions.py`, and `test_interrupted_copy_by_ranges_loses_and_duplicates_no_row` in `tests/test_migrate.py`.
