# A scan node that was cut off from the log stopped garbage collection

**Found by** an independent tester (a model) of client histories.

**How it showed.** One of two scan nodes reached the object store but no log node. No history expired, and the node was `healthy`.

**Cause.** It renewed its pin at the last oldest snapshot that it had heard of.

**Fix.** A shard is stalled if it applies nothing for two check intervals, while its manifest covers a later LSN. The node is then `degraded`.
If all its shards are stalled, its pin follows the highest pin of another scan node. If none advances, it is not renewed, and expires after ten minutes.

**Rejected.** Releasing the pin, as a reader does. A reader knows its own snapshots, but a scan node pins the writer's, which
would lose their history whenever all scan nodes are cut off.

**Cost.** An idle scan node reads each manifest every 5 to 30 s, also for a shard without loaded images.

**Test.** `test_scan_node_without_the_log_pins_only_the_oldest_snapshot` in `tests/test_long_scans.py`.
