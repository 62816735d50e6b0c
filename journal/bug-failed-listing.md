# A failed listing made garbage collection delete pinned and held files

**Found by** an independent tester (a model) of the object store.

**How it showed.** One listing of `holds/` was answered with status 200 and an `InternalError` document, which S3's reference allows.
A kept Iceberg snapshot lost its data file. The same answer for `pins/` ended a long read with `72000`.

**Cause.** The `object_store` crate gives every field of a listing a default and ignores the root element, so the error parsed as an empty list.
The test store failed only uploads.

**Fix.** An HTTP layer below that crate validates responses, for every caller. A listing needs the root `ListBucketResult`, `IsTruncated`,
a continuation token if it is truncated, and at least `KeyCount` keys. Status 404 on a GET needs the code `NoSuchKey` or `NoSuchBucket`,
since a gateway's 404 would hide a pin in the same way. Anything else is repeated like status 500. The test store's `request_faults` now
inject these answers, 500, 503, 403, truncated bodies and late deletions.

**Siblings.** The start-up check took status 409, which means only that two requests overlapped, as proof of conditional writes. It now repeats the request.
The crate also discards the body of status 301, so a node with the wrong region waited forever; the new layer keeps the body.
A foreign key with `//` fails its whole listing, according to the crate's source. That stops garbage collection and deletes nothing, so it was left.

**Cost.** Listings are parsed twice. Not measured.

**Tests.** `test_failed_listings_delete_no_pinned_or_held_file` in `tests/test_storage_outages.py`, and
`failed_requests_never_look_like_absent_objects` and `checks_explain_a_redirect_and_take_no_conflict_as_proof` in the bucket crate.
