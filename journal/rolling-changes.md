# Upgrades, settings and access rules while clients run

**The second build.** A third release build would add minutes to CI. The tree with seeded bugs is already a second build whose bugs are off by default, so a further patch makes it the next release:
each protocol gets a version with another handshake, and finalization adds a field to the cluster's record. A variable that only changed the numbers in one binary would put test code into the product,
and would not show that the earlier build refuses a record that it cannot read. The test restarts nodes 15 times under load, in both directions, and no client sees an error.

**Access rules** are in their own record, which a server already needed at each start.

| Option | Why it lost |
|---|---|
| A key in the configuration, with `publish-config` | A node that restarts from an old file would admit clients that the new rules reject |
| Check the rules in Rust only | PostgreSQL ignores an invalid file at a reload, but does not start with it. The next failover would find no writer. So the command runs `initdb` and reads `pg_hba_file_rules` |

A standby used to apply published changes only after its postmaster had opened its port. It now writes them before the start.

**`ALTER SYSTEM`** is in the WAL, so a reader's startup process already had the file. It copies the reloadable lines to a file that `postgresql.conf` includes. Settings that need a restart
are left out, because they size a machine, and a reader's can differ.
