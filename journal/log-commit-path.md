# The log node's commit path

## Problem

Every commit waits for one round trip and one `fdatasync` on a majority. The sync dominates, so it should write data only.

## File preparation

A 4 KiB `pwrite` and `fdatasync` on ext4, with the variants interleaved, three runs of 1,500 each. The machine was
overloaded by other work (load average 48 on 32 vCPUs), so only the ratios mean much.

| File | p50, µs | p99, µs |
|---|---|---|
| Grows with each write | 423, 483, 510 | 1,616, 2,222, 2,216 |
| `fallocate` | 335, 365, 386 | 1,528, 1,609, 2,531 |
| **Filled with zeros** | 228, 250, 295 | 1,193, 1,326, 1,972 |
| Zeros and `O_DIRECT` | 219, 237, 276 | 970, 1,007, 1,796 |

Zeros nearly halve the median. `fallocate` gains about half as much, because the first write to each block still changes
the extent. `O_DIRECT` gains another 4 to 6% but needs padding or rewriting of the last block, so it was not taken.

Zeros double the bytes written. Reusing trimmed files would avoid that, and is not built. If no spare is ready, as in a bulk
load, the node uses a growing file instead of waiting. Names carry no LSN, so a segment switch needs no rename and no
directory sync.

## Threads

One thread for each proposer reads, writes, syncs and replies. Requests that arrive during a sync share the next one. The
first draft grouped only what one `read` had returned; on paper, a 64 KiB buffer and a 10 ms disk cap that at 6 MB/s, so the
thread now drains the socket, up to 4 MiB. A separate sync thread would overlap reading with syncing at the price of a second
wake-up for each commit. It is unmeasured.

Subscribers take another lock than the disk writer, and are told of a commit before the node's own sync. One with a
`min_interval` sleeps instead of waiting on the condition variable, so under load the commit path wakes nobody.

Commit latency at 40,000 commits/s of 400 bytes, open loop, four runs, load average 30 to 77:

| Subscriptions | p50, ms | p99, ms |
|---|---|---|
| None | 1.2, 1.9, 3.8, 1.5 | 8.9, 14, 16, 9.3 |
| 16, immediate | 1.1, 1.7, 4.7, 1.7 | 5.2, 13, 26, 12 |
| 16, every 2 ms | 2.2, 0.9, 1.9, 1.0 | 44, 5.1, 16, 17 |

The noise exceeds the differences, so the gain from coalescing is not established. At 200,000 commits/s (80 MB/s for each
node, one shared disk) the p50 was 1.4 and 2.4 ms in two runs, and 58 and 248 ms in the other two.

## Catch-up

The writer keeps 64 MiB for nodes that lag. A node further behind copies from a peer, and accepts entries up to the point
where their term histories diverge. The same path completes an election, so no old WAL passes through the writer. The copy
must run through the announced LSN: the start of the writer's buffer moves, and a node that aimed at it would never arrive.

## Later changes

On an idle machine, direct I/O and reuse of trimmed files each shortened a sync by about a tenth, and both are now used. See
[commit-throughput.md](commit-throughput.md).
