# A refused deletion delayed publication, and a slow store kept nodes from starting

**Found by** an independent tester (a model) of the object store.

**How it showed.** Without the permission to delete, each `flush` took 29 s. With 2.2 s for each request, a log node never started.

**Cause.** Garbage collection ran on the publishing thread, and S3 reports a refused deletion with status 200, which was repeated for 30 s.
A starting node limited each try to 2 s in order to report an outage early, so its timeout never grew past that.

**Fix.** `AccessDenied` is not repeated. That alone would have left the same delay for any other failure, so listings and deletions now run on their own
threads, from one published manifest. This is safe for the reason that a fenced owner's deletions are, and the simulation delays them like other jobs.
Only a node's first try has the short limit.

**Cost.** Up to four more threads.

**Tests.** `unfinished_collection_delays_no_publication` in the storage crate, and `test_node_starts_while_each_store_request_takes_seconds` in `tests/test_storage_outages.py`.
