# The unit between WAL, log files and scans

## Problem

Each shard of each storage and scan node reads the whole WAL, at 200,000 records a second or more, and keeps only its own
pages. Log files are sorted by page, so a record that touches several pages must be split.

## Options

| Option | Measured | Outcome |
|---|---|---|
| Store the whole record under each page | No | Rejected: a B-tree split would be stored up to four times, and visibility map pages are not always registered |
| Parse into owned, typed operations | No | Rejected: every shard would allocate for every record |
| Borrowed slices of the record, tagged with the page's role | 122 to 127 ns per record, decoding included | Chosen: 2.5% of a core per shard at 200,000 records a second |

On pgbench's WAL, 163 MB of raw WAL (commit records and segment padding included) becomes 110 MB of encoded changes. The
encoding uses postcard, which borrows byte fields, instead of a hand-written format.

Visibility map changes come from the heap record's flags alone. PostgreSQL 17.12 registers the map page only if a bit changed
and falls back to the flags otherwise, so the flags cover both cases with one code path. An update that clears two heap blocks
on one map page gives one change, which keeps page and LSN a unique key.

## What did not help

Splitting records costs more than decoding them with their CRC (44 to 47 ns), and the guess was that chained iterator adapters
copy each change several times. A hand-written iterator took 127 to 157 ns per record against 104 to 137 ns in a concurrent run,
while plain decoding, which had not changed, differed by about as much. With no gain visible above that noise, it was removed.

Redo first measured 370 to 450 ns per change. The benchmark kept each change in its own allocation and visited them in page
order, so it measured cache misses. With the changes contiguous, as in a log file, it takes 194 to 207 ns.
