# A partial download disabled a standby

**Found by.** An independent tester (a model) of client histories.

**Symptom.** A standby whose disk filled while it downloaded unlogged tables never campaigned again, also after a
restart.

**Cause.** Only the next download deleted the files, and the check for free space came first.

**Fix.** The launcher deletes them with the old data directory, before that check.

**Cost.** None.

**Test.** `test_standby_deletes_a_partial_download_before_it_campaigns` in `tests/test_clean_stop.py`.
