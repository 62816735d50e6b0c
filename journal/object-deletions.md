# Every code path that deletes an object

A DELETE has no condition, and can land at any later time. A lock, a lease or a last check before the request therefore proves nothing.
Each path must show instead that the name is **never needed again**. That one argument covers a delayed request and a paused or cut-off process.
The last column covers overlapping commands and reused names. The list is that of the callers of `Bucket::delete_object` and `delete_objects`, outside tests.

| Path | Deletes | Why the name is never needed again | Overlap and reuse |
|---|---|---|---|
| `Collector::delete_expired_files` | Files that a published manifest has dropped | No later manifest names a dropped file. Pins are read after the horizon is published, and holds after the pins, so a new holder is seen or refused | Names have 64 random bits. A fenced owner acts on a manifest that was published |
| `Collector::sweep_orphans` | Unpublished uploads of earlier generations | Those generations are fenced, and a later one continues from this manifest | A branch has its own directory. After an emptied prefix, the log ID is compared after the listing |
| `HoldCache::delete_released_holds` | Holds that were released or expired an hour ago | A release is final. A hold with a manifest and no files is not released | Hold IDs are random. A late creation only keeps files |
| `sweep_retired_shards` | Files in the directories of retired shards | Only descendants name them. Their manifests, dropped files, archives and holds are read first, and can only lose inherited names | Shard IDs are never used again, and retirement is final. After an emptied prefix, the log ID is compared after the listing |
| `PinHolder::delete_pin` | A command's own pin | The command has ended | The name is random. A node's pin has a fixed name, so it is overwritten conditionally and never deleted |
| `delete_unheld_files` | A destination's files that no backup holds, and holds that were released an hour ago | A backup inherits a name only from one that still exists after its own holds do. The cleanup lists first, and gives up if a backup was deleted while it read the holds | Any other upload has its backup's random ID in its name. A destination has one source, by log ID |
| `Bucket::delete_replaced_objects` | The objects of deleted branches and abandoned creations | The record is read after the listing, and never names an earlier directory again. A branch with branches cannot be marked | Directories are random, and the record is never deleted. Records of nested branches are skipped |
| `delete_saved_files` | Unlogged tables and statistics of earlier clean stops | They are valid only while the log ends at their LSN, and it has grown | The name has the LSN and the log ID, and LSNs of committed WAL do not repeat |
| `Warehouse::delete_directory` | The files of an expired Iceberg snapshot | The table's record has listed its ID as expired, by conditional PUT, and such an ID cannot be committed | Snapshot IDs are random |
| `Warehouse::delete_old_metadata` | Iceberg metadata files below the current version | Versions only grow, and the file's current snapshot has expired | Names have the version and a random part |
| `probe_writes` | A storage node's write probe | Nothing reads it | The name is reused, without effect |

Snapshots and backups are ended without a DELETE: an entry is removed by conditional PUT, and compared by its random ID, so a suspended command spares a later one of the same name.

The storage simulation delays writes, and crashes and pauses their senders at any request, while other nodes and commands run. It has the collector, both sweeps and the cleanup of backups.
`reused_names.rs` adds overlapping backups and successive branches of one name, and each of its two seeded bugs restores the earlier names.

One assumption remains. A process of the previous release still deletes by the old rules, so its `backup` and `branch delete` commands must have ended.
