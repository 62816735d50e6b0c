# A cut-over succeeded without all of the source's data

**Found by.** Independent testers (models) of `migrate`.

**Symptom.** `migrate cut-over` exited with 0, but:

- after Ctrl-C and a repetition, 3,000 of 4,000 large objects were empty;
- commits of a client that used `BEGIN READ WRITE` were missing;
- a table with a carriage return in its name, or an unlogged one after repeated DDL, had each row twice.

**Cause.** The command compared first and copied afterwards, from one dump with an exclusion list. That dump's own `COMMIT` also committed the
record of success. Only a default, which a client can override, kept the source from changing.

**Fix.** The command copies, then compares, then commits.

| Risk | Prevention |
|---|---|
| A write on the source | `SHARE` locks on its tables and catalogs, until the process exits. No lock stops `nextval`, so sequences are compared last |
| Rows of an earlier attempt | Each step empties its tables, or deletes the large objects, first. Unlogged tables are copied by name |
| A writer's crash empties the unlogged tables | The commit uses the session that has been open since the start. A repeated command copies them again if the writer has restarted |
| A write between a committed cut-over and its repetition | The commit stores a digest of the source, which the repetition computes again |
| Rows that a table received between `SET UNLOGGED` and `SET LOGGED` | A table with another `relfilenode` is compared even with `--comparison-jobs 0` |
| A changed database setting, or a table that was dropped and created again | A second hash, next to that of the schema |

A subscription that the previous release has marked as finished has no digest. Its replicated tables are compared, and the rest is copied again.

**Rejected.** `ALLOW_CONNECTIONS false` outlives a killed command, and locks out the next one. `CONNECTION LIMIT 0` does not apply to superusers.
After `--comparison-jobs 0`, a repetition first looked for changes in the slot, and a tester showed that it passed once the slot was dropped. It now compares the tables.

**Cost.** A session that connects to the source during the cut-over now makes it fail. Unlogged tables and large objects are read once more on each side.

**Test.** `tests/test_migrate_cut_over.py`, and `test_writer_crash_during_the_cut_over_loses_no_unlogged_row` in `tests/test_migrate_interruptions.py`.
