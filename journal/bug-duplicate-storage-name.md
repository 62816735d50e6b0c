# Two storage processes with one name fenced each other forever

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `storage1` was started on a second host, `flush` did not end, and the first process took its shards over 70 times in 20 s.

**Cause.** A node took a shard at once whenever the manifest had its name, assuming that its own generation had failed.

**Fix.** That applies only to the generation that the process found at its start, and to those that it wrote. Any later one belongs to another process,
which is replaced only after work has waited.

**Cost.** The two processes exchange no reports, so they poll the manifest and can change the owner about once in each flush interval. Nothing refuses the second process.

**Test.** `two_processes_with_one_name_do_not_alternate_as_owners` in the storage crate.
