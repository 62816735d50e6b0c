# A domain kept the check of an earlier LSN

**Found by** a model, as a lead that a new test then reproduced.

**Symptom.** After `RESET lakeshared.as_of`, a cast accepted a value that the domain's current check function rejects.

**Cause.** The type cache inlines SQL functions into a check, and PostgreSQL does not invalidate it when one is replaced.

**Fix.** A move to or from an earlier view discards the cached checks, together with the cached plans.

**Cost.** They are loaded again. Not measured.

**Test.** `test_domain_check_uses_the_function_of_the_current_view`.
