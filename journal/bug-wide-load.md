# A load of a wide table made all scans time out

**Found by** an independent tester (a model) of large inputs.

**Symptom.** After a load of 3,000,000 rows into a table of 1,001 mostly NULL columns, a scan of another table failed after 30 s with `58000`.

**Cause.** A scan node stores and encodes each NULL, at about a third of the writer's rate, and all tables share that ingest. The writer slowed a load only for storage nodes.

**Fix.** The writer asks each scan node for its applied LSNs, with each snapshot hold. While a shard lags, batches share half of the rate at which it applies WAL.
[The writer](../docs/internals/writer.md#pacing-of-bulk-work) has the thresholds.

| Option | Verdict |
|---|---|
| Make NULLs cheap | Not built. Any other row that costs a scan node more than the writer would still do the same |
| A limit in bytes, as for storage | Not built. It stops a load while a restarted node catches up, and a size says little about the time that a scan waits |
| Delay only batches | Built first. A load that committed every 500 rows still outran the node |
| Also delay short transactions, at a longer lag and only in sessions that write fast | Chosen |

The first version kept delaying a transaction while another session waited for its locks. An independent tester (a model) of scan nodes measured one-row updates of up to 9.5 s
while a restarted node caught up. The delay now yields to lock waits, and that script's longest update took 0.9 s.

That version yielded to a wait for any table or advisory lock, whoever held it. A second tester's idle waiter for an advisory lock made a scan after a load take 17.6 s instead of 0.8 s.
Now only a wait that conflicts with one of the backend's own locks counts, for both rates. A load that does block a session could still make
scans time out. So at a lag of a third of `scan.freshness_timeout`, a transaction's yield ends after a sixth of it.

For loads from dozens of sessions, bytes beyond 4 KiB of a short transaction counted 16 times toward its session's allowance at that lag. This paced 48 sessions, but a third tester's unrelated
commits of 60 KB then took 3.5 s instead of 0.07 s, so it was undone.

**Cost.** Such a load runs at the scan nodes' speed. A scan node that stops while it lags delays batches for up to one more second, and one that is cut off from the log for up to two.
At the default timeout, a session that is blocked for over 5 s while scan nodes are 10 s behind waits longer, because the batch then runs at their speed.
Sessions of short transactions keep 256 KiB/s each, so enough of them can still outrun the nodes. So can many loaders that block one another in transactions of under 5 s.
The writer cannot tell either from an application, which scans must not slow. Both have expected failures. The scan protocol has version 9, and older nodes slow nothing.

**Test.** `tests/test_scan_pacing.py`. It replaces an expected failure that compared the CPU times of the node and the writer, which assumed the first option.
Its wide loads only show that pacing works for such rows: without it, the applied share was 0.29 to 0.72, on both sides of their threshold. The other tests limit the scan node's link to a fifth of the load's rate.
