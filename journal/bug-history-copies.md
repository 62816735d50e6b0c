# Faults in snapshots, backups and old reads

## The simulation was not deterministic

It had failed once, and the seed did not repeat that. There were four causes:

- Random file names and the creation time changed compressed sizes, which decide when a manifest gets a segment.
- The same names changed the order of deletions.
- Holds were read in the order of a hash set.
- Segments were downloaded on several threads. Two of them could both be paused, and then ran the simulation's actions at the same time.

The last one can fail a check without any fault in the product, and is the likely cause. That is not proven: the old program ran
for 35 more minutes, mostly at the lowest priority on a busy machine, without failing. A simulation's thread now has seeded IDs and no concurrency, and a test compares two whole traces.
The archive scenario later passed seeds 0 to 199 on a busy machine.

Backups had run without faults, on one shard, and only one command at a time. Changing that found the first two faults below.

## Faults

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A snapshot, or a backup, under write load, at an LSN that only a shard other than the first had published | A restore or branch of it failed, or silently had a stripe's older or missing rows | The first shard's archived changes need not stop at that LSN, so the state was loaded at an earlier one. The manifests were clipped again, which dropped an image at the snapshot's LSN, whose log files were gone | The snapshot keeps the publishing shard's state, and any other LSN is an error |
| A backup's cleanup pauses while two later backups finish | Files of complete backups were deleted | It read the list of backups, and then holds that had been emptied since | It reads the list again after the holds |
| A columnar scan of a snapshot beyond retention, whose last log file the current manifest still names | Later scans missed that file's changes after the snapshot | The cached index kept the snapshot's clipped entry | The key has the shard and the entry's end |
| Several sessions read an archived position at once | `outside retention`, within a hundred reads | The pin's renewal for one session raised the protected LSN before another had read it | The raise stops at the archive holds |

The third was inferred from its [counterpart in a doubling](shard-doubling.md), and a benchmark found the fourth.
