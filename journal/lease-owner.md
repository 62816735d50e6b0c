# One owner for the writer's lease

**Problem.** Three components renewed the lease, each under its own rule: the launcher's election thread, with periodic gaps after 30 s; threads in the
streamer's process, for 60 s beyond the last acknowledged append; and a hold thread during a clean stop. None knew whether the writer was useful, or whether a
standby existed. A writer that reached no storage node kept its lease for good, and a [blocked streamer](bug-blocked-streamer-failover.md) cost 65 s.
That entry rejected a shorter timeout, because it would also end all sessions of a writer that has no standby.

**Decision.** A state machine without I/O in the launcher makes every decision, and the launcher sends every renewal. The missing input was whether a standby
would do better. Writer nodes now exchange a status through the log nodes, and a standby runs its checks only while the writer asks for a successor.

| Option | Why it lost |
|---|---|
| Let the lease lapse periodically, as a starting writer did | Any standby wins, also one with the same fault, so writers take turns in an outage of all storage |
| Exchange the statuses through the object store | A writer that lost the storage nodes has often lost the store too. It must reach a log majority, or it would have no lease |
| Rank writers by the number of shards that they reach | A writer cannot start without the catalogs' shards, so a partial improvement can end in no writer at all |
| Appends grant no lease, so that renewals are the only way | One starved launcher thread would then fail reads while commits are acknowledged. Instead, the streamer exits when the launcher closes its socket |
| Count only the streamer's ticks as progress | They stop while a large record is inserted or copied. The WAL write position and the thread's CPU time are added |

These were rejected by reasoning; none was built.

**Overload.** Timers count at most 250 ms for each step, so a paused machine ages nothing. A standby on the same busy disk is not ready, because its own test write must
finish in 1 s, against the writer's 3 s. Slow log disks make the standby's status requests time out. A standby must be ready for 3 s while the writer stays impaired, so
the end of a common fault causes no failover merely because the standby sees it first.

**Result.** With both storage links cut, the next update of an uncached row committed after 7.1 s (one run, load average 56). Before, none did in 330 s.

**Cost.** A resignation is a crash to PostgreSQL, so it empties unlogged tables. Each writer node sends five more messages a second to each log node, and the
active one ten more to each storage node.

**Tests.** The simulation in the `lease` crate; `test_writer_without_storage_is_replaced_only_by_a_standby_that_has_storage` and
`test_standby_replaces_a_writer_with_a_blocked_streamer`.
