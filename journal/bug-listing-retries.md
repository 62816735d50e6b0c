# One failed page ended a long listing

**Found by.** An independent tester (a model) of the object store's client.

**Symptom.** A `503 SlowDown` on page 330 of 360 failed a backup at once.

**Cause.** A whole listing was one attempt. A failure discarded the continuation token, and the 30 s for repetitions counted from the first page.

**Fix.** Each page is a request with its own repetitions.

**Cost.** None.

**Test.** `listing_repeats_only_the_page_that_failed` in the `bucket` crate.
