# `pg_dump -j` through `reader_dsn` failed or mixed two snapshots

**Found by** independent testers (models) of the clients and of earlier leads.

**Symptom.** With two readers, 7 of 10 dumps failed. With another dump running, one exited with 0 and had tables of two versions.

**Cause.** Workers connect to random readers. An exported snapshot is a local file, named by a process number and a counter, so the
other reader had no such file, or an unrelated one.

**Fix.** The name also has a random ID of the postmaster, the LSN, and whether `as_of` selected it. A code keyed by the cluster secret covers
those, the cluster and the database. Any reader can therefore import it, and nobody can edit it to read the past without the grant.

**Rejected.** A unique name alone stops the mixing, but leaves most dumps failing. Asking the exporter for its file needs the addresses of
readers that were added after the importer started.

**Cost.** Another reader cannot tell that the exporting transaction has ended, so it accepts the name throughout retention. That gives a
role what an open `REPEATABLE READ` transaction would: revocations apply. It refuses an LSN that has left retention, even if the exporter
still holds it. The name has 69 more characters.

**Tests.** `test_readers_snapshots.py`.
