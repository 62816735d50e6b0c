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

**Result.** The same start peaked at 142 MiB instead of 101 MiB without multixacts, in one run.

**An eased test.** `test_multixacts_take_bounded_memory` allows 48 MiB of growth. That was once raised to 144 MiB, because six later starts peaked at 150 to 178 MiB, against 100 to 108 MiB
without multixacts. Each download's thread decompressed into its own allocator arena, and a base backup's parts had 4 MiB. With one decompressing thread and parts of 1 MiB, six starts peaked
at 115 to 123 MiB, against 99 to 103 MiB. The two changes were not measured separately. The limit is 48 MiB again, and the test also checks the size of the spill file.
