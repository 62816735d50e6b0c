# A read-only query stalled ingest while it pruned

**Found by** an independent tester (a model) of large inputs.

**Symptom.** Four queries with 20,000 constants such as `1e131000` stopped both scan nodes, also after their timeout.

**Cause.** Pruning runs under the shard's lock, and evaluates every constant for each segment. The key of a `numeric` looped over its whole weight.

**Fix.** The loop ends once the key saturates. A filter also prunes nothing more after it has evaluated 128 MiB of predicates, so the rest of the work
is in the scan, which can be cancelled.

**Cost.** A very long list on a very large table can read segments that it could have skipped.

**Test.** `a_long_predicate_is_evaluated_for_a_bounded_number_of_segments` in the scan crate.
