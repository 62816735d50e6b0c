# No writer could start after about 2,000 elections

**Found by** an independent tester (a model) of stops, through a writer that campaigned every 5 s while it [waited for an upload](bug-unlogged-rows-lost-at-stop.md).

**Symptom.** Every start of PostgreSQL failed with `Argument list too long`, also after a restart of all nodes. Every earlier release has this limit on the elections in a cluster's lifetime.

**Cause.** The launcher passed the won term, with the log's whole history of terms, in one environment variable. Linux limits a variable to 128 KiB.

**Fix.** The variable names a file in the data directory. A launcher starts only the extension of its own release, so upgrades are unaffected. The history itself still grows by one entry with each election.

**Test.** `test_elections_do_not_enlarge_the_environment_of_the_server` in `tests/test_interrupted_stops.py`.
