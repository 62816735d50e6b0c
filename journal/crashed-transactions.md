# Dropping the relations of crashed transactions

## Problem

An abort record lists the relations that its transaction created, and a crash writes none. Their files stayed in the object store
forever. Vacuum never froze them, so storage warned about truncated transaction status, and the
[wraparound test](feature-testing.md#a-warning-that-was-not-an-error) had to ignore that warning for every relation outside the catalogs.

## Options

1. **Compare storage with `pg_class` in each database.** It would also find older leftovers. But it must connect to every database,
   and tell running and prepared transactions from crashed ones; a mistake deletes a live table. Not built.
2. **Let storage drop them at the shutdown checkpoint.** Scan nodes have no system state and would not learn of it. Shards that were
   upgraded at different LSNs would know different creations, and diverge. Not built.
3. **Let the next writer log the missing aborts.** The system state lists creations by XID, and the launcher writes ordinary abort and
   database drop records before its checkpoint. Every reader of the log already handles them. Chosen.

## Details that mattered

- `CREATE INDEX` can create its file before it has an XID, and so can a subtransaction. The storage manager now assigns one first.
- `VACUUM FULL pg_class` updates the relation map before it commits, and the new file is live from then on. Mapped relations are kept.
- Only a relation's first fork counts. A transaction can also create the visibility map of a live table.

## Results

In `tests/test_crashed_transactions.py`, release 0.1.0 leaves 7.8 MB after interrupted DDL and 66 MB after an interrupted
`CREATE DATABASE`. Both now stay within the test's allowance for metadata files. The wraparound test has no exemption any more, and
failed with 28 warnings on one storage node when the drops in commit and abort records were disabled. A later repetition
failed too, with 33. The first test also drops the tablespace of an interrupted creation.
