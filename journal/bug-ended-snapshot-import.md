# Another reader imported the snapshot of an ended transaction

**Symptom.** A role without the `as_of` grant exported a snapshot, disconnected, and later imported it on another reader. It read
deleted rows, and rows that a policy hid by then.

**Cause.** [The design](bug-parallel-dump-readers.md) judged a name to be no more than an open transaction. That was wrong: an
administrator can see, time out and end a transaction, and a role can collect any number of names.

**Fix.** The name has the exporter's address, under its authentication code. The importer asks that reader whether the snapshot's file
still exists, and refuses without an answer. An address of over 72 bytes does not fit in a file name, so the importer then asks each
reader of its configuration.

**Cost.** One connection for each import on another reader.

**Tests.** `test_snapshot_of_an_ended_transaction_is_refused` and `test_snapshot_of_a_killed_exporter_is_refused`.
