# A setting that recovery rejects caused endless elections

**Found by.** An independent tester (a model) of the log.

**Symptom.** With `max_prepared_transactions` below the number of prepared transactions, the writer won about 70
elections in 30 s.

**Cause.** The launcher took `postmaster.opts` as proof of a start, but the startup process fails after that file is
written.

**Fix.** The node exits after five starts in a row in which PostgreSQL exited by itself within 10 s, before its first
record committed. One is not enough, because a deposition can end a start too.

**Cost.** None.

**Test.** `test_setting_that_the_startup_process_rejects_stops_the_node` in `tests/test_writer_restart.py`.
