# Weeks of history, as archived manifests

## Problem

One `retention` governed three things: the WAL on log disks (1.6 TB a day each at peak), the history that a manifest lists, and
the delay before a deletion. With 7 days, writes failed with `53000` after 200 MB on a small log, and each publication would have
rewritten a list of every file of the week.

## Where old entries go

| Option | Verdict |
|---|---|
| One index of all files, partitioned by stripe and LSN | Every reader of a manifest would need a second, lazy lookup path. Not built |
| The manifest keeps five minutes, and immutable copies of its root cover the rest | Chosen. An old LSN is read through an ordinary manifest, so page reads, restore, Iceberg, snapshots and branches share one path |

Garbage collection needs no reference counts, because the archives that name a file are consecutive: an expiring archive releases
what its successor lacks.

The orphan sweep was the difficult part. It listed the whole shard every minute, and would have had to read every archive.
Bounding it by modification time was rejected, because a copied bucket or a wrong clock would then delete history. A file's name
now has the number of the first archive that can name it, so the bound is exact.

## What a publication writes

| Option | Verdict |
|---|---|
| Segments by key range | New images fall on random stripes, so each would rewrite a segment. Not built |
| A chain of deltas, merged by size, with the newest inline in the root | Chosen. A small publication is still one request |

`cargo run -p lakeshared-lake --example measure_history` simulates one shard with four new images in each flush, and no log files.
The bytes include segments, archives and index pages.

| Stripes, flushes a day | Day | Bytes for each publication | The whole manifest |
|---|---|---|---|
| 128, 288 | 1 | 11,647 | 64,452 |
| | 7 | 11,748 | 65,794 |
| | 35 | 11,836 | 65,735 |
| 2,048, 2,880 | 1 | 12,988 | 968,930 |
| | 3 | 12,964 | 971,118 |

So archives alone keep the manifest constant (2% more after 35 days), and deltas alone divide the bytes of a large shard by 75.

## Wrong turns

- A reader's hold on an archived LSN first pinned the history floor, as any pin did. Continuous old reads would have made manifests
  grow without limit. A pin now has a separate LSN for archives.
- The first archive started at the history floor. The simulation showed that a command's pin can leave the floor one byte before a
  record's end, which is no valid start of retention. Archives now start at the retention horizon.

## Snapshots, branches and backups

All three start from a manifest that is clipped to one LSN. Its last log file usually continues beyond that LSN, where a branch
writes other WAL. Rewriting that file would make a branch's creation depend on the write rate, so the entry has its own end instead.

A backup is a snapshot in another bucket. Copying each shard's manifest last was rejected: an interruption between two shards
leaves no LSN that both cover.

With a million rows and 30 to 100 ms for each request, on a busy machine (`python -m bench.history --rows 1000000`, two runs): a snapshot
took 1.8 and 1.9 s, a local branch returned its first row after 6.1 and 6.6 s, and an incremental backup took 3.1 and 3.3 s.

## Figures against the goals

`python -m bench.history MEASUREMENT` ran with 30 to 100 ms for each request, at a load average of 130 to 230 on 32 cores. Wall times are therefore high.

| Goal | Measurement | Result |
|---|---|---|
| Nodes do not grow with history | `aging --rows 200000 --rate 1000`, three runs; none against 10,080 archives for each shard | Restart 3.3 to 5.1 s against 3.5 to 4.7. Log disk 64 MiB in both. Storage node 90 to 150 MiB against 115 to 136. Other roles differ by at most 12%, in both directions |
| That history and ten stopped branches cost at most 5% | The same | [Met later](#the-cause-of-the-extra-cpu-time). At first, CPU of the nodes for each commit: 1,452, 1,440 and 1,407 µs against 1,541, 1,525 and 1,664, so 6 to 18% more, mostly on storage nodes. GETs 2.2 times; PUTs equal |
| Storage cost | `cost --rows 1000000 --rate 2500 --seconds 240` | 366 bytes for a commit with 502 of WAL: 195 in log files, 88 in Parquet, 55 in pages and 28 in state |
| A cold old point read within 2 s | `positions`, with 0.1, 1 and 8 million rows | 1.3, 1.8 to 1.9, and 2.0 s |
| A branch within 10 s | The same | 7.2, 8.1 and 7.9 s |
| Old reads do not slow current ones | The same, a million rows, three pairs of phases | p99 28, 63 and 15 ms alone, and 26, 31 and 18 ms beside four sessions. Those mostly waited for the store |
| A backup lags by under a minute | `cost`, with `--interval 30s` | At most 35.2 s in eight rounds |

The added archives all name the same files, so the bucket has far fewer objects than after 35 real days.

## The cause of the extra CPU time

In `perf record` of the storage nodes, the collector's thread had 38% of the samples with history, and under 1% without. The simulation had recorded no sweep for its archives, so each new owner began to read
all 10,080. A running owner records a sweep at least every 32 minutes, which leaves about an hour of archives. The simulation now does that too; the product did not change.

`aging --rows 200000 --rate 1000`, three runs at a load average of 75 to 140:

| Measure | No history | 35 days and ten stopped branches |
|---|---|---|
| CPU of all nodes for each commit, µs | 1,116, 1,055, 1,087 | 1,095, 1,102, 1,066: from 2% less to 4.5% more |
| Of that, storage nodes | 170, 181, 187 | 153, 226, 201. Without the record, 234 and 320 against 163 and 207 |
| Restart from empty disks, s | 3.2, 2.9, 3.9 | 3.2, 2.9, 4.1 |
| Memory of the writer, reader, log, storage and scan nodes, median MiB | 130, 67, 143, 106, 148 | 129, 68, 144, 105, 115 |
| Scan p99 of about 250, ms | 57, 61, 105 | 64, 94, 234 |
| GETs | 1,150, 1,201, 1,212 | 1,367, 1,874, 1,788 |
| LISTs | 84, 101, 89 | 196, 175, 149 |

The scan p99 is the third slowest sample, and was lower with history in one of the two earlier runs. Each run follows a restart, and has archives 30 times as often as by default.
One cost still grows with history: for about an hour after a takeover, each sweep lists all of a shard's objects. That tripled the test store's CPU time. The main job itself has not run with this history.
