# Nodes of another cluster were accepted

**Found by.** Independent testers (models) of the operator's tools and of earlier leads.

**Symptom.** An operator restored twice from one configuration file, changing only `prefix`. A paused writer of the
first restore resumed and truncated the second one's log: 0 of 20 acknowledged rows remained. A scan node with the first
file returned a total of 0 instead of 100,000.

**Cause.** Connections proved only `cluster_secret`, and `cluster_id` comes from the same file. The random log ID of a
creation was checked against log disks alone.

**Fix.** The handshake of every protocol carries the log ID, and both ends refuse another one. A node reads the ID at
its start, passes it to PostgreSQL in the environment, and exits if the object store later holds a cluster with another
ID. A command that has not read the object store has no ID and is accepted, so `status` works during a store outage.

Deriving the key from the bucket and prefix was rejected: it misses a prefix that was emptied and used again.

**Cost.** A new handshake, so all nodes upgrade together. One more GET at the start of each node and command, and at
each placement change.

**Test.** `both_ends_refuse_another_log_id` in `net`;
`test_nodes_refuse_a_cluster_with_the_same_secret_and_another_prefix` and
`test_node_stops_if_its_cluster_is_created_again` in `tests/test_deployment.py`.
