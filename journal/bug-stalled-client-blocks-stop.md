# A client that did not read blocked a clean stop

**Found by.** An independent tester (a model) of the history.

**Symptom.** With a busy logical subscriber, a switchover took all of `writer.shutdown_timeout`, counted as a crash and
emptied unlogged tables.

**Cause.** After SIGTERM, the WAL sender blocked in sending its FATAL message to a full socket, with interrupts held. Any
backend that was sending an error did the same.

**Fix.** Patch 0115 fails a write that would block once the process has received SIGTERM.

**Cost.** Such a client loses its connection without the message.

**Test.** `test_clients_that_do_not_read_cannot_block_a_clean_stop` in `tests/test_clean_stop.py`.
