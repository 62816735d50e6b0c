# What a restored or imported cluster keeps of its source

## Subscriptions

A restored copy started the source's apply workers, and both clusters read one slot. The source received
200 of 300 rows, without an error.

| Option | Result |
|---|---|
| Start the first writer without replication workers, and run `ALTER SUBSCRIPTION` | Needs a durable "not yet detached" flag that survives a crash and a failover, and waits forever for a prepared transaction that holds the row |
| Run single-user PostgreSQL on the copy | Works for an import. A restore has no data directory |
| Edit the pages of `pg_subscription` before their first upload | Chosen. One code path for both commands, and no server ever sees an enabled row |

Clearing `subslotname` was not enough. `DROP SUBSCRIPTION` still connects if a table is not synchronized, and
drops `pg_SUBSCRIPTION_sync_TABLE_SYSTEM`, where all three numbers equalled the source's. A copy therefore gets
a new system identifier. The test restores a subscription that is stuck in that state.

## Access rules

Import replaced `pg_hba.conf` with rules that let every role in from any address.

| Option | Result |
|---|---|
| Refuse any source with restrictions | The default file of `initdb` admits only loopback, so it refuses nearly every source |
| Write the rules into the configuration file | A host that already has its copy of the file would silently run without them |
| Store them in the bucket | Chosen. Each writer and reader reads one more object at start, and a restore copies it |

`pg_hba_file_rules` was not usable as the parser: it prints the role `"all"` like the keyword `all`. The rules
are kept as text. `trust` becomes password authentication, since it described who could reach the old host.

The default method is now `md5`, which uses SCRAM for a role that has a SCRAM password. We expected no visible
change for those roles, but `system_user` names the rule's method and not the exchange.

## Cached sequence values

The patch that makes a commit wait for a sequence's record covered only values taken from the page. A value from
the session's cache now waits too. While reading that code we found a sibling: the cache was filled before the
XID was assigned, so an error there left the session with values that the page had never reserved.
