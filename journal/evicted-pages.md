# Rebuilding an evicted page from the WAL

## Problem

The writer discards a dirty page and later asks storage to rebuild it. PostgreSQL's redo was written for crashes and
standbys, where no transaction of the primary looks at the result, so it drops state that running transactions need.
The masking functions of `wal_consistency_checking` are the list of that state.

## Options

None of these was timed. They were chosen by what they put in the WAL.

| Option | Outcome |
|---|---|
| Keep written pages on local disk until their transactions end | Rejected. The storage manager does not know who touched a page, `VACUUM` and concurrent index builds have no XID, and the local copy would be authoritative |
| Log a full image at write-out whenever a page has such state | Rejected for heaps: a whole-page record moves scans of the table to the row path. Used for pages that scans never read |
| New heap record types with a command ID | Rejected. Logical decoding and every WAL tool would need a second copy of each heap routine |
| An optional record header item | Chosen. It takes 10 bytes, none for a transaction's first command, and one more branch in the WAL reader |

## Cases that the first design missed

- **The B-tree vacuum cycle ID.** Redo of a split zeroes it. If the page is evicted during the `VACUUM`, that vacuum does not
  go back for tuples that moved to a lower block. With the fix disabled, the test's index-only scan counted 4,387 rows instead of
  3,300. Logging every page with a cycle ID at write-out needs no patch, but the ID stays until a later vacuum, so a hot
  page would be logged again and again. The patch logs both halves once.
- **Sequences.** The WAL is 32 values ahead, so each eviction would skip values. Logging the exact page fixes that but
  introduces duplicates: the page still claims that 31 values are logged. With `log_cnt` left alone, the test got 6
  after a crash, having already received 15. Write-out therefore zeroes `log_cnt` in the buffer itself.
- **A verbatim page can follow the truncation or drop of its fork**, because buffers are dropped after that record and
  the checkpointer runs in between. Applying it would bring back visibility bits for truncated pages, so it never grows a fork.
- **`bloom` does not log its init fork.** Stock PostgreSQL relies on a checkpoint to write it. After a restart, inserts failed with
  "Relation is not a bloom index" until new init forks were written out at commit.
- **A rolled-back `ALTER TABLE` sends no invalidation**, so other backends would not notice that the newest logged
  descriptor is wrong. Each heap write therefore compares its own fingerprint with a shared one.

## What failed

The first hook for forced images skipped buffers with `REGBUF_NO_IMAGE`, because hash indexes register one unlocked buffer
that way. `REGBUF_WILL_INIT` includes that bit, so initialized pages had no image either, and the first hash index stopped
every storage and scan node. `make check` on the patched server could not show it, since no library is registered there.

Seven fixes were then disabled to check their tests. Five tests failed as written. The sequence test passed, because its
`CHECKPOINT` made the next `nextval` log anyway. The all-visible test depended on a race with ingest, and now uses a queued prefetch as the
lagging read. Both fail without their fix.

The regression suite with 4 MB of shared buffers, and the page tests, also pass on a build with assertions.
