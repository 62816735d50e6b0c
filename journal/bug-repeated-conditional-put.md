# A conditional write that a gateway repeated was reported as a conflict

**Found by** an independent tester (a model) who read the bucket client.

**How it showed.** Behind a proxy that sends each PUT twice, `iceberg publish` failed with "changed by another writer". By the code, storage nodes
lose nothing: after a conflict they read the manifest again, and delete only on its evidence.

**Cause.** The refusal of a first attempt counted as proof that the write had not landed.

**Fix.** After every refusal, the client reads the record and looks for its own write ID. If 16 other writes precede that read, a refused first attempt
still counts as a conflict, because it cannot be told from a stale version.

**Cost.** One more GET for each refused swap.

**Test.** `test_publication_through_a_gateway_that_repeats_uploads` in `tests/test_iceberg.py`.
