# A deferred foreign key failed COMMIT under as_of

**Found by** an independent tester (a model) of the readers.

**Symptom.** `COMMIT` raised `25001`, and rolled back the rows of the temporary tables.

**Cause.** A `COMMIT` without a snapshot uses the current view. The guard against a query at another LSN than `as_of` then refused the key's query.

**Fix.** The guard skips the queries of foreign keys. On a reader they join only temporary tables, which are the same at every LSN.

**Rejected.** Selecting the earlier view for `COMMIT` would make it need a writer.

**Second fix.** Another independent tester (a model) showed that `COMMIT` still failed if the key's domain was dropped after the LSN, or if an exclusion
constraint called a SQL function. A transaction that writes to a table with a deferrable constraint under `as_of` now keeps that view while idle, as one
with an open cursor does, so `COMMIT` uses it. A later statement that leaves the earlier view, such as `SET ROLE`, leaves it for `COMMIT` too.

**Cost.** Such a transaction retains the history of its LSN while it is idle.

**Tests.** `test_deferred_foreign_key_is_checked_at_an_earlier_lsn` and `test_deferred_constraints_use_the_catalogs_of_an_earlier_lsn`.
