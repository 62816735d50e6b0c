# A scan failed because its node had recovered

**Found by** CI. `test_scans_avoid_a_partly_isolated_node` failed once with `the scan node reaches no storage node of shard 3`.

**Symptom.** Under `require`, a client got `58000` although another scan node could have answered.

**Cause.** A node decided whether an error was [its own fault](scan-node-connectivity.md) from its connectivity when it reported the error. A fragment unwinds only after all of its
workers have ended. If the link returned meanwhile, the error counted as the query's, and neither another follower nor another coordinator was tried.
The same held for a coordinator that was cut off from its peers.

Reading the code showed a second gap. A node that failed a task was avoided for 1 s. A restart that needed longer to reach that stage gave it tasks again, until no restart was left.

**Fix.** The error's reason identifies a storage outage. A peer counts as unreachable if a call to it has lost its connection since the query began. A query avoids the node of a failed call in all of its restarts.

**Cost.** When all followers of a shard are cut off from storage, every coordinator tries the query before it fails.

**Test.** `test_scan_fails_over_if_storage_returns_before_its_error_is_reported` delays the unwinding with a paused function process. Before the fix it failed in three of three runs, with CI's message.
The engine's `restart_avoids_the_node_of_a_failed_task_after_its_penalty_has_expired` shows the second gap on a simulated cluster. No test forces the race with peers.
