# A branch never opened if its script dropped a database

**Found by** an independent tester (a model) of branches.

**Symptom.** With `DROP DATABASE` in `--init-sql`, the writer logged that it waited for the set-up worker, and refused clients for good.

**Cause.** The command waits until every process has accepted a barrier. The worker waited for `psql` without looking at it.

**Fix.** A thread waits for `psql`, while the worker accepts barriers every 5 ms.

**Cost.** Up to 5 ms for each run of `psql`.

**Test.** `test_script_drops_a_database`.
