# Some objects were never deleted

**Found by** an independent tester (a model) of the object store, and in the documents' own lists of limits.

**How it showed.** A dropped table's image stayed after its Iceberg snapshot had expired. Files that a failed job had uploaded stayed until the next takeover.

**Cause.** Expiry deleted the hold, so a delayed first attempt to create it succeeded again. The sweep deletes only the files of earlier generations.

**Fix.** Expiry empties the hold, and garbage collection deletes it after an hour; S3 refuses a request 15 minutes after it was signed. An owner starts a new
generation a minute after a job has failed, once no job runs. Deleting a job's files at its failure would miss late uploads, and usually fails for the same reason.

**Cost.** Two requests for each shard instead of one when a snapshot expires.

**Tests.** `hold_keeps_its_files_and_no_history` in the lake crate, and `files_of_a_failed_job_are_deleted` in the storage crate.
