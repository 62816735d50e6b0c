# Damage in the writer's `pg_wal` was committed

**Found by.** An independent tester (a model) of the log.

**Symptom.** One flipped bit in a local segment, while unsent WAL exceeded `wal_buffers`. The record committed, every
storage and scan node exited on it, and no writer started again.

**Cause.** The streamer read evicted WAL pages from the files, and nothing checked a record's checksum before the quorum
held it.

**Fix.** An entry with any byte from a file is decoded with the subscribers' decoder before it is sent. On an error the
streamer fails and the writer restarts, which loses only unacknowledged transactions. WAL from shared memory is not
verified.

**Cost.** One decoding pass over WAL that overflowed `wal_buffers`; not measured. Other commits run no new code.

**Test.** `test_damaged_local_wal_is_not_committed` in `tests/test_writer_restart.py`.

**Sibling.** An independent tester (a model) of this fix flipped a flag in a page header. Subscribers ignore that field,
but it stopped a logical slot for good. Each header from a file must now equal the expected one.
