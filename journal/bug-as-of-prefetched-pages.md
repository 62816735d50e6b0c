# A reader showed part of a later transaction under `as_of`

**Found by** an independent tester (a model) of readers.

**Symptom.** In a `READ COMMITTED` transaction under `as_of`, a query with `LIMIT` left read-ahead requests queued. Once the LSN had left the manifest
window, a sum included 966 rows of a later transaction, also in other sessions. In the same situation, an LSN that left retention failed with `72000`.

**Cause.** Between statements, the session released its hold, so the reader dropped the transaction status of that LSN and switched to pages whose
visibility storage resolves. The queue refused a resolved page for another LSN, but accepted an unresolved one for a resolved read. The page then
entered shared buffers under the archive's tag.

**Fix.** A queued page serves only a read of the same kind. A transaction block that has read the past also keeps the archives from that LSN on until it ends.

**Failed attempt.** Keeping the whole hold between statements also held the manifests' horizon, so an idle transaction made every manifest grow.

**Cost.** An idle `READ COMMITTED` transaction that has used `as_of` retains archives beyond `retention`.

**Test.** `test_transaction_keeps_its_lsn_beyond_retention`.
