# A stalled or repeated `create` deleted the cluster's objects

## Found by

Independent testers (models) of the operator's tools and of the object store.

## Symptom

A `create` that was cut off for 6 s deleted everything that its repetition had created. A deletion that timed
out in a repeated `create` landed later, and removed a live manifest. `import` and `restore` share the code.
Also, `create` refused a prefix that had only a directory marker.

## Cause

Each attempt deleted the objects of earlier ones, and then reused the names of the manifests and the log's
registry. A deletion has no condition.

## Fix

A creation deletes nothing. It writes each fixed name in three steps: read the ETag, check that the cluster's
record still has its claim, and PUT on that ETag. A later attempt rewrites every such name, so a delayed PUT
of an earlier one fails. For that, `access/rules` is always written, and the writer's saved files have the
log's random ID in their names. Storage nodes' sweep of orphans deletes the abandoned files. The check for an
empty prefix ignores the marker.

Checking the claim before deleting was rejected: it does not stop a request that is already on its way.

## Cost

Two more GETs for each manifest at creation, and one at each start and clean stop of the writer. Abandoned
files stay until the cluster runs; those of shards beyond a reduced `shard_count` stay for good. Neither
changed format had been released.

## Test

`tests/test_creation.py` stalls one attempt, and sends every request of two attempts again after the creation.
