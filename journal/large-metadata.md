# Metadata at 2 TB

**Problem.** Nothing had run with more than a few hundred stripes. `bench.large_metadata` runs real nodes on 64 shards with
65,536 almost empty stripes. Building manifests inside a unit test was rejected: it would have missed the log nodes' downloads.

One run each, with 40 million transactions, at a load average of 100 to 180. Figures are sums over four storage nodes.

| Phase | Before | After | Change that acts on it |
|---|---|---|---|
| Memory after start, MiB | 6,598 | 2,531 | Shared status segments |
| Start, CPU-seconds | 29.8 | 8.0 | The same, and summaries as vectors |
| 5 publications of each shard, CPU-seconds | 101.8 | 41.9 | Summaries as vectors, and a hash table of image LSNs |
| The same, MiB downloaded | 4,771 | 1,611 | Polling only the shards that are behind |
| 20 s of garbage collection, CPU-seconds | 78.2 | 28.8 | No policy runs on an unchanged manifest, and the vectors |
| The same, MiB downloaded | 3,165 | 401 | Polling only the shards that are behind |
| The next 20 s, CPU-seconds | 55.6 | 23.2 | No policy runs on an unchanged manifest |
| The same, MiB downloaded | 831 | 74 | Polling only the shards that are behind |

The changes were measured together, so where a row names two, their shares are unknown.

- **Transaction status.** Each follower of each shard had a copy, and each owner a second. That is 48 MiB each before an
  ordinary freeze, and 512 MiB at most. One state for the whole node would tie the shards' ingest together, so they share
  equal segments instead. Going from 40 to 190 million transactions now adds 290 MiB in all, where 192 copies would add 6.7 GiB.
- **The minimum covered LSN.** Each log node read all 64 manifests every 5 s, and each owner whenever its horizon was due.
  A covered LSN only grows, so `CoverageWatcher` polls in ascending order until the lowest known value is current.
  A small second object for each shard was rejected: it costs a PUT for each flush.
- **Log file summaries** are three quarters of a manifest. More than a third of the storage nodes' samples were B-tree searches and
  insertions for them. A sorted vector has the same stored bytes.

## What needed no change

The base backup does not depend on the stripe count, and the writer starts in 0.2 to 0.3 s. A scan costs 0.4 to 0.5 µs
for each skipped segment and 2.2 to 2.6 µs for each other one. A 2 TB ledger has about 250,000 full segments, so each of 64 scan
nodes would spend about 10 ms on its share (extrapolated).

## What remains

An idle followed shard still takes 1% of a core with a retention of 10 s, which was not profiled. The three log nodes used
2 GiB together. The benchmark has no real log files: at 2 TB the policy lets a shard keep about 16 GiB of them
(computed), which a cold read downloads whole.
