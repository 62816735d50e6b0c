# An owner whose routine images all failed kept its shard

**Found by** an independent tester (a model) of storage.

**How it showed.** The object store refused only one node's Parquet uploads. After 75 s that node still owned its shard and was `healthy`.
The shard had 27 log files instead of 3, and they kept growing.

**Cause.** A follower counted only urgent images against the owner, and failed jobs reached no health check.

**Fix.** A node counts the consecutive failures of each due image and merge, across its own generations, and reports them. The other follower
takes the shard once they have lasted as long as a stalled flush may. After three failures the node is `degraded`.

**Rejected.** Counting the delay of routine images. They run at low priority and can wait for long under load, so that would replace healthy owners.

**Regression.** A second tester (a model) found that this delay doubled after successful takeovers too. It now resets once the new owner has finished
all jobs: `takeover_delay_for_failed_jobs_is_constant_while_takeovers_succeed` in the storage crate.

**Cost.** Two fields in the unreleased version 2 of the storage protocol. A job that fails on both followers moves the shard back and forth, at doubling intervals.

**Tests.** `test_owner_that_cannot_upload_routine_images_loses_its_shard` and `test_node_is_degraded_while_its_images_fail` in `tests/test_storage_outages.py`.

**An intermittent failure.** The tests' setup restarts storage1 behind a proxy. In one loaded run that outlasted `takeover_delay`, and storage2 rightly
took the shard before the fault began. The setup now keeps storage2 down meanwhile.
