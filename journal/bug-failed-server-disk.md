# An idle server with a failed disk kept its role

**Found by.** An independent tester (a model) of client histories, and a tester of the first fix.

**Symptom.** With `EIO` on the idle writer's disk, it kept its lease and refused every connection, while a standby
waited. With a hung disk there was no failover within 392 s, and a standby with one held the lease for 302 s. On one of
two readers, 13 of 20 connections through `reader_dsn` failed, because libpq tries another host only after `57P03`.

**Cause.** Only a write makes PostgreSQL exit, and elections and lease renewals need no disk.

**Fix.** The supervisor uses the [scan nodes' probe](bug-failed-scan-disk.md). It kills PostgreSQL when a test write
fails or has hung for 60 s, and starts no server until a test write succeeds.

The first attempt ignored hung probes and standbys. One failed write also ended the node: the restart was faster than
the next probe, so the old result killed the new server too.
The second attempt left a standby whose data directory was deleted waiting forever; it now exits.

**Cost.** A transient write error restarts the server as a crash does. The killed postmaster leaves its dynamic shared
memory, 104 MB in the tester's run, until the node starts on the same disk.

**Test.** The tests of failed, hung and transiently failing disks in `tests/test_writer_failover.py`.
