# Prepared transactions refused every login

**Found by.** An independent tester (a model) of resource limits.

**Symptom.** A plain role prepared 67,000 advisory locks. Every connection then failed with "out of shared memory", also
after a restart.

**Cause.** Nothing bounded those locks, and prepared transactions are enabled by default here.

**Fix.** A transaction with more than `max_locks_per_transaction` locks can be prepared only while a quarter of the
backends' share of the lock table is free.

**Rejected.** Disabling prepared transactions by default would break existing users.

**Cost.** Such a `PREPARE` can fail with 53200. A cluster that is already in this state still needs a higher
`max_locks_per_transaction`.

**Test.** `test_prepared_transactions_cannot_fill_the_lock_table` in `tests/test_writer_restart.py`.
