# An orphaned backend made the writer node exit

**Found by.** An independent tester (a model) of the log.

**Symptom.** After SIGKILL to the postmaster during a spilling join, the node exited with "Directory not empty".

**Cause.** The launcher waited 0.5 s for orphans and then deleted the data directory, in which one still created files.

**Fix.** The launcher is a child subreaper, and kills and reaps every orphan before it continues. A process group would
not do, because each backend calls `setsid`.

**Cost.** None. The lease can now be released after every crash.

**Test.** `test_backends_of_a_killed_postmaster_are_ended_before_the_restart` in `tests/test_writer_restart.py`.

**Regression.** An independent tester (a model) of this fix found that it also killed a `tee` from the start script.
Children that predate the postmaster are now kept: `test_restart_keeps_the_log_collector_of_a_start_script`.
