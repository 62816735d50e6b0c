# A deferred foreign key failed COMMIT under as_of

**Found by** an independent tester (a model) of the readers.

**Symptom.** `COMMIT` raised `25001`, and rolled back the rows of the temporary tables.

**Cause.** A `COMMIT` without a snapshot uses the current view. The guard against a query at another LSN than `as_of` then refused the key's query.

**Fix.** The guard skips the queries of foreign keys. On a reader they join only temporary tables, which are the same at every LSN.

**Rejected.** Selecting the earlier view for `COMMIT` would make it need a writer.

**Cost.** None known.

**Test.** `test_deferred_foreign_key_is_checked_at_an_earlier_lsn`. A [related failure](bug-deferred-constraint-catalogs.md) is open.
