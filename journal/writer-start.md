# Starting a writer without redo

## Problem

A writer has no durable files, yet PostgreSQL needs a control file, a CLOG, multixacts and a WAL
position to start. A standby must commit within 5 s of a failure, whatever the size of the database.
Every reader of the log must also learn that the old writer's open transactions have aborted, because
a crashed writer logs no aborts.

## Options

1. **Crash recovery from the last checkpoint.** No patch, but redo reads every page that changed since
   that checkpoint from storage, so start time grows with the write rate. Not built or measured.
2. **Patch the startup process to skip the checkpoint record,** as Neon does. It needs a side file for
   the previous record's position, and a separate record to announce the aborts. Not built.
3. **Write a real shutdown checkpoint at the end of the log.** PostgreSQL reads it like any other and
   needs no patch. The streamer then sends it as the first record of the term, and in PostgreSQL a
   shutdown checkpoint already means that no unprepared transaction is running. Chosen.

## Results

Seconds from the fault to the first commit on the new writer, with 32 clients running the ledger mix,
8 GB of shared buffers, a 2 s lease and an object store with 30 to 100 ms of latency. The machine was
busy with other work (load average about 70 on 32 vCPUs).

| Fault | Three runs |
|---|---|
| SIGTERM | 0.75, 0.74, 0.75 |
| SIGKILL | 2.73, 2.61, 2.64 |
| All processes paused | 2.63, 2.37, 2.58 |
| One backend killed | 0.78, 0.83, 0.86 |

In the SIGTERM runs, about 0.18 s went to the old server's exit, 0.17 s to the election, 0.05 s to the
base backup and data directory, and 0.28 s to PostgreSQL's initialization, before it opens its port.
Releasing the lease accounts for the 1.9 s between the first two rows.

A manual run consumed 4.5 billion XIDs with PostgreSQL's `xid_wraparound` test module, with
autovacuum on and six restarts from empty storage and scan disks. The page and columnar totals were
right after each, and the CLOG was down to one segment.

## Details that mattered

- **The lease may be released only when no backend is left.** The postmaster's exit does not prove
  that, because backends outlive a postmaster that is killed. All PostgreSQL processes inherit one end
  of a socket, and the launcher releases the lease only when its own end reaches end of file.
- **The startup process flushes WAL before the streamer exists,** when it logs changed parameters.
  Nothing depends on those records, so its flushes stay local.
- **There is no clean shutdown.** A shutdown checkpoint panics if WAL advances while it flushes
  buffers, and writing out a visibility map page inserts WAL. The data directory is never reused, so
  every stop was an immediate shutdown, until [clean-stop.md](clean-stop.md).
- **Root and private directories.** PostgreSQL's account cannot traverse a mode-0700 parent.
  `CAP_DAC_READ_SEARCH` would let it read every file on the machine, and a mount namespace needs a
  capability that containers lack. The inherited working directory, named `/proc/self/cwd`, needs
  neither. It does not work for the executable, whose real path PostgreSQL resolves, so an unreachable
  release tree is copied.
- **`lakeshared.snapshot_lsn()` belongs to an extension** that is installed in single-user mode. A plain
  schema would appear in every dump and then fail to restore into another cluster.
