# Doubling the shard count

## Problem

The shard count limits the numbers of storage and scan nodes, and only a restore, which copies everything, changed it. About 70 files
read it from the configuration. A stripe's shard is a position modulo the count, so shard `i` of `n` divides exactly into `i` and `i + n`.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Shard `i` keeps its ID and gives half of its stripes to `i + n` | An ID would mean two sets of stripes. Every request, cached aggregate and change stream would need an epoch, and a missed one counts rows twice |
| Seal the parent's manifest, and start both children from it | Nothing is published twice. But until the switch the parent can neither free memory nor write the images that scans wait for, so an interrupted command becomes an outage |
| New IDs, with the children running beside the parent | Chosen. Each shard is correct by itself, and a client with an old placement can only be refused. The log is applied twice for the duration |

Making the doubling a kind of placement change was rejected too: repair cancels changes, and a cancelled child's manifest would stop log
trimming forever. A child has its parent's followers until the end instead, so the two are independent, and its files are already cached.

Log nodes could have learned of the children from the cluster's record. One with an old copy would then trim WAL that a child needs. So the parent's
root names the children before they exist.

## Who deletes the parent's files

Log files and packed page images serve both children. Reference counts would need a write to a sibling's state for each deletion. Instead a child
forgets an inherited file when it would have deleted it, and a sweep deletes what no descendant lists. Reading every inherited archive would take
2,016 manifests for each shard and sweep, so the sweep waits until they have expired. That keeps up to one more `retention` of files.

## Interrupted commands

At first only a repeated command ended a doubling, so a lost terminal doubled the ingest work indefinitely. A storage node now takes over after the command's lease has expired.
Resuming after a fixed time would ignore a running command's `--drain-timeout`, and sharing the placement's lease would stop repairs, so the doubling has its own.

## Figures

`python -m bench.history doubling --rows 1000000 --rate 2000 --seconds 200 --runs 2`, once, with 30 to 100 ms for each request to the store, at a
load average of 170 on 32 cores. Scans run without the aggregate cache.

| Phase | Seconds | Scan p50 / max, ms | Commit p50 / max, ms |
|---|---|---|---|
| 4 shards | 10 | 21 / 78 | 12 / 61 |
| Doubling to 8 | 9.6 | 36 / 309 | 15 / 66 |
| 8 shards | 10 | 29 / 75 | 13 / 112 |
| Doubling to 16 | 11.7 | 30 / 621 | 11 / 81 |

No scan or commit failed. The slowest scan is probably the first after the switch, because the children open their stripes only then.

## What the tests found

- A scan node cached a log file's index by file name, together with the manifest entry that first opened it. The second child got its sibling's
  list of stripes, and missed all changes. The cluster test's `verify` and the history checker both reported it. The storage simulation could not.
- [Three faults](bug-history-copies.md) that need no doubling.

## Not done

- Scan nodes do not open the children's stripes before the switch, and keep their number of ingest threads until a restart.
- Nothing above a million rows was measured.
