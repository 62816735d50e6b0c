# Nodes held all multixacts in memory

**Found by** an independent tester (a model) of the log.

**How it showed.** With 96 MiB of multixact members, a storage node peaked at 313 MiB at its start instead of 96 MiB. PostgreSQL allows 20 GB.

**Cause.** The system state kept every SLRU segment, so that replay and visibility checks did no I/O. Scan nodes were wrongly believed to be affected: they have no system state.

| Option | Verdict |
|---|---|
| Erase the members that only locked and have ended | Offsets and updaters still grow, and chunks with equal versions would differ between nodes |
| Read old segments from the bucket | Imaging and base backups would stop during an outage, and the state would need each shard's manifest |
| Map a file | Nothing would check its content |
| An unnamed file, with each page's checksum in memory | Chosen. A segment of 256 KiB keeps about 200 bytes |

A failed write leaves the segment in memory. A failed read aborts the node, because making replay and chunk encoding fallible would end in the same reload.
A reader's follower looks up no multixact, so it discards them. Base backups and manifests are now decoded as their parts arrive.

**Result.** The same start peaks at 142 MiB instead of 101 MiB without multixacts, in one run.

**Test.** `test_multixacts_take_bounded_memory`. Its limit of 48 MiB was within the variation of concurrent downloads, so it also checks the size of the spill file, and its limit is 144 MiB.
