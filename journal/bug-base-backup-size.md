# Row locks grew the base backup until no writer could start

**Found by** an independent tester (a model) of the log.

**How it showed.** After 6.7 million multixacts, every writer retried its start forever, and storage logged "a message of 1260553003
bytes exceeds the limit". Only a running writer can truncate multixacts, so the cluster stayed down.

**Cause.** The whole system state was one message, with a limit of 1,100 MiB and one timeout of 30 s.

**Fix.** A base backup is a sequence of chunks, sent in parts of at most 4 MiB, each with its own timeout. Parts end at any byte,
because the chunks of prepared transactions and of relations have no limit either. The log advances during a reader's download,
so the node keeps a copy-on-write snapshot between parts. The receiver decompresses one segment at a time.
Stored data did not change, so a cluster that is already stuck starts.

**Rejected.** A stateless protocol, in which the client asks again for the chunks that changed, never ends if more than one part changes in each round trip.

**Cost.** One round trip for each 4 MiB. The request is part of the unreleased version 2 of the storage protocol. Nodes still hold the whole state in memory.

**Tests.** `large_base_backup_has_bounded_parts_of_one_state_while_the_log_advances` in the storage crate, and
`test_writer_and_reader_start_from_a_base_backup_of_many_parts` in `tests/test_writer_restart.py`. The second uses a slow link, and fails
on 0.1.0 through the single timeout. Reaching the size limit takes 10 GiB of memory, so that was checked once: 0.1.0 could not start with
2,207 MiB of members, and the same cluster answered 23 s after `local up` of the new version.
