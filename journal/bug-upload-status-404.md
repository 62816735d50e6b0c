# Status 404 for an upload emptied unlogged tables

**Found by.** An independent tester (a model) of the object store's behavior.

**Symptom.** A gateway answered one PUT of a clean stop with status 404. The stop gave up, and 0 of 1,000 unlogged rows
remained.

**Cause.** Only the 404 of a GET had to carry the code `NoSuchKey` or `NoSuchBucket`. Any other 404 was final.

**Fix.** The check applies to every method whose response has a body.

**Cost.** None.

**Test.** `status_404_from_a_gateway_is_a_temporary_failure_of_an_upload` in the bucket crate.
