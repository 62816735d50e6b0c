# A role kept a revoked `SUPERUSER` on a reader

**Found by** an independent tester (a model), from a caveat in the manual.

**Symptom.** With replay stalled and no writer, an open transaction read a table 4 s after `ALTER ROLE ... NOSUPERUSER` was acknowledged.

**Cause.** A superuser's transaction fell back to the replayed roles after 1 s without a writer.

**Fix.** The reader cannot tell a missed revocation from any other missed commit. So only the bootstrap superuser, who cannot lose the attribute,
keeps that fallback.

**Cost.** Another superuser's open transaction, such as a dump, waits for a writer like any role's, and fails with `57P03` after
`lakeshared.freshness_timeout`.

**Test.** `test_superuser_does_not_continue_while_its_revocation_is_unknown`.
