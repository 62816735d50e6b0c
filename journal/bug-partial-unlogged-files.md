# An unlogged table disagreed with its index after a tablespace lost its files

**Found by** an independent tester (a model) of stops, in a change that skipped a tablespace whose location was removed.

**Symptom.** The stop succeeded. The table kept its 5,000 rows, and its primary key in that tablespace was empty, so index scans missed rows and a duplicate was accepted.

**Cause.** The stop saves the files that it finds, and the next writer resets each other unlogged relation to its init fork.

**Fix.** The change was undone. A removed location fails the stop, and all unlogged relations are empty.

A location that had become an empty directory, as after an unmount, had that effect in earlier releases too. The next writer now installs no saved file of a database unless each of its init forks has a saved main fork, and logs an error.

**Failed attempt.** That rule first covered the whole cluster. Another independent tester (a model) showed that a cancelled `DROP DATABASE` on d61702b leaves init forks without files, so the upgrade emptied the tables of other databases.

**Open.** That stop still exits with 0. The check skips unconfirmed stops, whose files can lack a relation that the log has.

**Test.** `test_unlogged_table_matches_its_index_after_a_stop_without_their_tablespace` and the next one in `tests/test_interrupted_stops.py`. The expected failure before them shows the exit status.
