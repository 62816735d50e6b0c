# One large WAL record can expire the lease (open)

**Found by.** The feature tests, with a 500 MB value under `REPLICA IDENTITY FULL`.

**Symptom.** While a record takes longer than `log.lease` to replicate, sessions fail as they do without a majority, and a
standby can take over. No acknowledged commit is lost.

**Cause.** An entry holds whole records. Heartbeats queue behind it in the streamer's only thread, on the connection, and
at the acceptor's lock, which is held during the write.

**Fix.** None was attempted. Either entries must be able to end inside a record, which changes elections and the segment
format, or lease renewal needs its own thread, connection and lock. Both need the model check first.

**Test.** `test_large_record_does_not_expire_the_lease` in `tests/test_log_outages.py`, an expected failure.
