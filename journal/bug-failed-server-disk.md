# An idle server with a failed disk kept its role

**Found by.** An independent tester (a model) of client histories.

**Symptom.** With `EIO` on the idle writer's disk, it kept its lease and refused every connection, while a standby
waited. On one of two readers, 13 of 20 connections through `reader_dsn` failed, because libpq tries another host only
after `57P03`.

**Cause.** Only a write makes PostgreSQL exit, and lease renewals need no disk.

**Fix.** The supervisor uses the [scan nodes' probe](bug-failed-scan-disk.md), and kills PostgreSQL when a test write
fails. The node then exits, because it cannot build a new data directory.

A tester of that fix found that one failed write ended the node: the restart was faster than the next probe, so the old
result killed the new server too. The supervisor now probes before each start.

**Cost.** A transient write error restarts the server as a crash does. A probe that hangs does not, because a busy disk
must not end the writer.

**Test.** `test_idle_servers_with_failed_disks_are_replaced` in `tests/test_writer_failover.py`.
