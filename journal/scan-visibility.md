# How a scan node decides which rows are visible

## Problem

A scan at LSN L must see a row exactly when its insert committed at or below L and its delete did
not, while 40,000 commits a second arrive. The per-scan cost must not depend on how far uploads lag.
ClickHouse `FINAL` over 1.2 million unmerged updates is 4.6 times slower than without them on the
delinquency query (2,127 against 464 ms, in an earlier measurement that this repository does not
repeat), so merging at scan time was out.

## Options for commit state

| Option | Commit costs | Scan costs | Verdict |
|---|---|---|---|
| One commit-LSN cell per transaction; rows point to their cells | O(1) | One indirection for each row changed since the last settlement, in every scan, plus a settlement pass that flips the bits anyway | Not built |
| Insert and delete LSN per row | O(rows) | 16 bytes and two comparisons for every row; the query's own columns are 7 bytes | Not built |
| A bitmap at the newest LSN, plus an undo log of flips | O(rows), one bit each | Nothing for a segment without a commit after L; else an 8 KiB copy and the few later flips | Chosen |

The cells were the first plan, for the transaction that updates every loan. But a snapshot is almost
always within a millisecond of the newest LSN, so undoing is the short direction, and a large commit
costs one pass over bits that are mostly consecutive. The alternatives were rejected on these counts
alone; they were not measured. The pause of a very large commit is not measured at 300 million rows.

## Options for the tail

- **One tail per stripe** makes a stripe easy to evict. But random updates touch every stripe
  between two scans: 20 million loans are about 90 stripes, 300 million about 1,300, and each scan
  would seal that many segments of a few rows.
- **One tail per table and shard** (chosen) seals one segment per scan and shard. The price is that
  a table is loaded and evicted whole, and that tail rows are not clustered by block.

## Loading without stopping ingest

A cold table is its files up to the manifest's LSN, plus the log after it.

- Buffering every record since the last manifest, in case a load needs it, costs memory always, and
  without bound while uploads are blocked.
- Installing a table that is *ahead* of the shard, with a per-table "applied through" LSN, breaks on
  truncations and drops in between.
- Chosen: the loader opens a second subscription, replays into a catalog of its own, and moves the
  table over under the lock when both LSNs are equal. The same code applies both streams.

## What went wrong

- An evicted table that was created after the last manifest could not be loaded, and was refused
  until the next flush. The replay sees its creation, so the loader now leaves it to the replay.
- Undo first assumed that a commit flips every row that it names. An in-place `TRUNCATE` discards a
  pending insert but not the same transaction's delete of it, and undoing that delete would have
  revived the row. Only bits that really change are logged.
- The first version had no pin, because running scans hold their rows in memory. That leaves a
  `REPEATABLE READ` transaction without columns once the scan nodes restart. Adding the pin exposed
  a bug in conditional writes: creating a record that already had more than 16 writes was reported
  as "unknown" instead of as a conflict, so a restarted node never renewed its pin, and garbage
  collection stalled until the pin expired.
- A crashed writer logs no aborts. Treating the shutdown checkpoint as "abort everything unprepared"
  needs the set of prepared transactions from before the node started. `oldestRunningXid` in
  PostgreSQL's periodic running-transactions record gives the same clean-up without that state.

## Large transactions and large tails

The first version kept a transaction's rows as runs, and flipped them bit by bit. Scattered rows cost 16 bytes
each while pending, and 24 in the undo log. Both now hold 64-bit masks: a sparse bitmap for each transaction, and
one undo entry for each changed word. With one transaction that updates 10 million loans, on a busy machine:

| | Runs and bits, whole tables in memory | Masks, columns evicted beyond 256 MiB |
|---|---|---|
| Longest freshness wait after the commit | 83 ms | 3 ms (11 ms in another run) |
| Longest freshness wait during the update | 154 ms | 216 ms (239 ms in another run) |
| Peak resident memory of a node | 2,916 MiB | 898 MiB |

A tail of random updates covers the whole key range in every segment, so its zone maps prune nothing. Sorting
it by block would give runs of one row to the column builders. Partitioning 16 segments into 16 block ranges
gives the same zone maps and copies rows in bulk. Its gain by itself was not timed; in the unit test, a
lookup reads 2 segments instead of 17.

A rewrite used to repoint the address index under the shard's lock, one row at a time. It now leaves a table of
row moves that lookups consult, and repoints 2,048 blocks for each hold of the lock. Merges take neighbors in
scan order instead of similar sizes, because the order of rows had depended on a timer.

## Ingest

Each shard used to subscribe to the whole WAL with a 1 ms interval. It now gets only its own records, every
10 ms or when a scan asks. On the ledger's write mix with four shards, a node's CPU did not change measurably: 105 µs
for each commit at 1,000 commits a second in both versions, and 21 µs at 7,800 before against 20 µs at 11,400 after, with a load
average of 35 to 100. The guess that decoding dominated was wrong. At 11,400 commits a second the profile has the
index lookup of the deleted row at 11%, context switches at 10%, the commit at 7%, and WAL decoding with its
checksums at 5%. The rest is flat, and mostly cache misses.
