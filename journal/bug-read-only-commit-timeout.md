# A procedure's read-only COMMIT discarded its statement timeout

**Found by.** An independent tester (a model) of the fix for errors after a commit.

**Symptom.** A `DO` block committed one write and then polled in read-only transactions. In 5 of 12 runs,
`statement_timeout` did not end it.

**Cause.** That fix deferred a cancellation at every commit after a statement's first write, but only a transaction with
an XID restored it.

**Fix.** A read-only commit inside a statement defers no cancellation, and restores one that an earlier commit deferred.

**Cost.** None.

**Test.** `test_late_cancellation_ends_a_loop_of_read_only_transactions` in `tests/test_commit_outcome.py`.

**Follow-up.** Reads, sleeps and rollbacks [still lost it](bug-deferred-cancellation-lost.md).
