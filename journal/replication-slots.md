# Replication slots that survive the writer

## Problem

Slots existed only in the writer's data directory, which each start rebuilds. With restarts between four inserts,
`pg_recvlogical --create-slot --if-not-exists` delivered rows 1 and 4 and reported no error.

## Options

Only the chosen options were built.

| Question | Option | Result |
|---|---|---|
| Slot state | An object for each slot | A store round trip for each save, separate fencing, and no order relative to vacuum's records |
| | A WAL record that the system state applies | Chosen. The log fences it, and orders it before the removal of the catalog rows that it releases |
| Serialized snapshots | Log each one | One for each `RUNNING_XACTS` record that is decoded. And a second process can use a snapshot file before the first has logged it |
| | Log the one at `restart_lsn` with the slot | Chosen. It is atomic and needs no garbage collection |
| Rewrite mappings | One stored file each | A rewrite makes a file for each XID, and each shard would upload each as an object |
| | One chunk, from PostgreSQL's own records | Chosen. It needs no hook |
| Keeping WAL | Archive raw WAL in the object store | No bound from the log disks, but a second uploader and a second garbage collector. It is the next step if slots must lag by more than a log disk holds |
| | Log nodes keep it | Chosen |
| Informing log nodes | The writer announces the LSN | A log node that restarts without a writer would not know it |
| | A manifest field | Chosen. Log nodes already trim by the manifests |
| Reading it | Download it before PostgreSQL starts | Failover time grows with the lag: about 40 s for 16 GB at the rate below |
| | A hook in `WALRead` | Chosen |

## Results

One local cluster with a standby, on a machine with 32 vCPUs and a load average near 100. The lag was 512 MiB of 64 KiB logical
messages in another database. The runs without lag came first, so the two cases did not alternate.

| Seconds, three runs | Without lag, or from local files | With the lag, or from a log node |
|---|---|---|
| From SIGKILL to the first commit | 2.43, 2.45, 2.48 | 2.56, 2.47, 2.45 |
| Decoding the 512 MiB | 0.32, 0.26, 0.23 | 1.35, 1.43, 1.19 |

So a consumer reads earlier terms at about 400 MB/s, twenty times the WAL rate of 40,000 commits a second.

Each part was disabled in turn, to see that `tests/test_replication_slots.py` notices:

| Without | Result |
|---|---|
| The snapshot | A committed row is skipped, without an error |
| The rewrite mappings | A row is decoded without a column that it had, without an error |
| `slot_lsn` | Error `58P01` |

## Details that mattered

- `pg_logical_slot_get_changes` does not save the slot at each call. That would avoid repeats after a crash, but a crash between
  the save and the reply would lose the changes. PostgreSQL makes the same choice.
- A logical slot reserves WAL some time before it is saved with that position, and its creation can wait for a long transaction.
  So the first save, which has no position yet, holds the WAL from the insert position.
- The WAL reader sets its segment number without checking which file is open, so a read through the hook closes that file.
- A physical WAL sender reads the WAL buffers first, and their first page has zeros before the term's start. It needs the hook too.
- A WAL sender for an idle database ends no transaction, so its slot records would add up to a bulk transaction, and backpressure
  would stop the process that frees the log. They are not counted. This was found by reading, and has no test.
