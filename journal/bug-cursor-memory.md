# Open cursors exceeded a scan node's memory, and another query could fail them

**Found by** a developer (a model), who [compared the promises with the product](weakened-promises.md).

**Symptom.** Each open cursor took about 1 MiB, without a bound on their number. And a cursor over a join failed with `53000` if another query needed its memory, and
its remaining rows exceeded `scan.spill_mib`.

**Cause.** Cursor buffers were counted, but never refused. A recalled fragment could only finish into a spill file.

**Fix.** Cursor buffers get half of the general pool. Beyond that, the node withholds a result's first batch, and fails the scan at the second as at a memory limit, so that it takes the row path.
A recalled fragment that cannot spill waits for its client. A grant that cannot do without its memory gets the error of a memory limit, for which `auto` and `prefer` take the row path.

| Option for the recalled cursor | Verdict |
|---|---|
| The other query waits | Not built. A session could wait for its own cursor forever |
| Restart the cursor, and remove the rows that it has returned | Not built. It needs a copy of those rows, in the same spill space |
| Spill until only the last eighth of the space is left | Built first. In one of five test runs, the cursor's own current round of rows then could not spill, and it failed |
| Spill until half of the space is full | Chosen |

The first version answered with a refusal. An independent tester (a model) of scan nodes showed that one statement could then evaluate a top-N with ties on scan nodes and again on pages,
with different rows. The error of a memory limit takes the row path only if that contradicts no earlier choice, and it now keeps the statement's later scans there.

**Cost.** Beyond either limit, queries run on pages, or fail under `require`. A query that cannot partition its rows can still reach its own limit beside the cursor buffers.
Like any query, a cursor still fails if the disk or the whole spill space is full. Its visibility bitmaps remain outside the limits.

**Streams from other nodes.** At first only the coordinator counted a cursor, as 1 MiB. With four nodes of 64 MiB and `scan.placement = fan_out`, 128 cursors added 227 to 253 MiB to each node.
Now both ends of a call count 1 MiB once its row stream is long enough to stall. A node with many streams reports its use in the load polls, which needs version 10 of the scan protocol, and coordinators
apply their limit to the fullest node. Beyond it, an adaptive scan stays on its coordinator. In the same test, 35 cursors ran on scan nodes and added 26 to 71 MiB to each.

| Rejected option | Reason |
|---|---|
| A full node refuses the call | A call can start after the first row, when the scan could only fail |
| Each coordinator counts 1 MiB for every node | Cursors that stay on one node would lose most of their room |

Fewer cursors that use several nodes fit, and one full node moves large results on all nodes to the row path. Results that start together, or between two polls, can exceed the limit.
An independent tester (a model) of this fix measured up to 82 MiB of 64 on eight nodes, which then refused every other session's large scan. Sessions with few scans are now admitted until a peer is at 1.5 times its limit.
The streams of final aggregations are not counted.

**Cursors over aggregations.** A test writer (a model) opened 40 cursors over 500,000 groups. Their coordinator reported 84 to 90 MiB of query memory with a limit of 64 MiB,
and the other three of four nodes 7 MiB. On one node, 32 cursors took 32 MiB of buffers, 27 MiB of pinned grants for the fetched partitions of their last stage, and 13 MiB of retained rows.
Cursor buffers lower the general pool's capacity, but not below one query's limit. Where that limit is the whole pool, no grant waited, so none was recalled.
Now the oldest pinned grants are recalled as soon as they do not fit beside the cursor buffers. The cost is that those cursors finish their fragments into spill files.
That first applied to joins too. An independent tester (a model) of this fix showed that a join with 25 million rows then filled half of the spill space, kept its memory, and failed another session's query.
So cursor buffers recall only fragments without a scan, join or unnest, and idle join cursors can still take a node beyond its limit.
A running query can still reach its own limit beside the buffers, and the buffers may take 64 MiB on a node with less memory.

**Test.** `tests/test_scan_cursors.py`. `test_cursor_buffers_fit_a_memory_limit_below_their_minimum` and `test_join_cursor_beside_other_cursors_takes_bounded_memory` are expected failures.
