# A backup passed as its cluster, and another cluster as a backup's source

**Found by.** Independent testers (models) of the operator's commands.

**Symptom.** A cluster that was created again from the same file wrote into the lost cluster's backups, and its cleanup deleted the newest one.
A writer that was started with the destination's file won a term of the live log, and recorded it only in the destination.

**Cause.** The destination compared only `cluster_id`, which comes from the file. It also has copies of the cluster's record and the log's
registry, and only two commands looked for the record that marks it.

**Fix.** The destination's copy of the registry is written once, and each backup compares the random log ID in it before it writes anything.
`ClusterRecord::read`, through which every node and command opens a bucket, refuses a destination. The commands that read backups opt in.

**Cost.** One more GET at the start of a node or a command.

**Test.** `test_cluster_with_the_same_id_is_refused` and `test_backups_do_not_pass_as_a_cluster` in `tests/test_backups.py`.
