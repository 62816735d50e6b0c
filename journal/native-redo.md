# Native redo, and how it is checked

## Problem

Storage nodes rebuild pages that the running writer then uses. An error in redo corrupts data silently, and PostgreSQL's own
redo drops state that only a primary needs.

## Options

| Option | Cost per change | Outcome |
|---|---|---|
| Send records to a PostgreSQL redo process | Not measured. It adds a process round trip to each page read | Rejected: it also loses command IDs |
| Native redo for every access method | Not measured | Postponed: five more access methods, none of them in the main workload |
| Native heap, B-tree, sequence and generic redo, images for the rest | 194 to 207 ns on pgbench's WAL | Chosen |

## What the primary needs and stock redo loses

Found by comparing each redo routine with the code that writes its record:

- **Command IDs and the combo flag.** They travel in a header item. Stock redo of a row lock also resets `t_cid`; ours does not.
- **The B-tree vacuum cycle ID.** Split records lack it, and `btree_mask` hides the difference. A running vacuum uses it to
  revisit pages that split behind it, so an evicted and reloaded page would leave index entries that point at reused tuple
  IDs. The writer logs images of both halves of such a split, and redo preserves the field afterwards.
- **GiST's NSN and `F_FOLLOW_RIGHT`** change after `XLogInsert`, so the image is one step old. Reading the code after each
  `XLogInsert` in GIN, GiST, SP-GiST, BRIN and hash found no other such step.
- **Hash indexes register the primary bucket page without holding its lock** in three record types. A forced image could
  change between the CRC and the copy, so the writer takes none and redo ignores that block.

## The checker

Comparing single records would allow resetting the page to the logged image each time. We never do, so each comparison covers
the page's whole history. Our masks are narrower than PostgreSQL's: they keep the all-visible flag, the lock bits, index
page LSNs and the GiST fields.

Over the regression and isolation suites and 11 contrib modules (6,019,446 records, 8.1 GiB, 30,543 final pages) there is no
difference. One run used a server that was modified to log command IDs without external storage, and compared those too,
except on tuples that a single transaction had only locked: 6,022,863 records, no difference. The committed checker cannot
repeat that run.

A later run with the suites of all contrib modules (6,511,592 records, 8.9 GiB, 62,215 final pages) found none either.

The checker found no error in a redo routine. It found two pages that PostgreSQL does not log completely:

- `CREATE DATABASE` logs visibility map pages as standard pages, so all their bits fall in the omitted hole. Missing bits are safe.
- The bloom extension never logs the metapage of an unlogged index's init fork.

Wrong guesses about the checker itself:

- Skipping all GiST split completions went undetected at first, because later images overwrote each affected page before the
  final comparison. The workload now has ascending keys, after which left pages never change. In general, image-only index
  types are checked only in their final state.
- The first full run compared only 5,709 final pages, because each test driver dropped the previous suite's database.

The three fuzz tests also ran once with 50 times their usual number of mutations, without a panic.
