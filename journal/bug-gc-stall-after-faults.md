# Garbage collection did not resume after a fault run

**Found by** an independent tester's (a model's) history checker, in one of six runs. A second tester (a model) reproduced it with a proxy.

**How it showed.** With 5 s of retention, the history floors of all shards stayed below the LSN at which 104 faults had ended, until the checker's timeout.

**Cause.** The run's only clue was one warning of a restarted scan node: "another process has this node's name". It had been killed during a partition,
and a pin write of the dead process landed between the new process's read of the pin and its first swap. Having *read* the record counted as having
owned it, so the new process moved to a random name. Nothing advanced the old pin, which held all history for its ten minutes.

**Fix.** A process gives up its name only after one of its own writes was confirmed. From then on, no delayed write of an earlier process can land.

**A sibling.** `verify`, `restore` and `iceberg publish` delete their pin, and a delayed attempt of its creation could then create it again,
at LSN 0. Their first write now stores an expired pin, and only a conditional second write makes it valid.

**Cost.** One more PUT for each such command.

**Tests.** `delayed_write_of_an_exited_process_leaves_no_pin_behind` in the lake crate, and
`test_delayed_pin_creation_of_a_command_does_not_stop_garbage_collection` in `tests/test_storage_outages.py`.
