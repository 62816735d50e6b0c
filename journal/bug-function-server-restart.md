# A restarted scan node could not start its function server

**Found by.** An independent tester (a model) of client histories.

**Symptom.** A scan node was killed while it started its private PostgreSQL server. In 4 of 14 rounds, the first function scan after
the restart failed with `58000`, "Directory not empty".

**Cause.** The orphaned `initdb` was still writing to the directory that the new process removed.

**Fix.** Each start uses a new subdirectory. If the earlier ones cannot be removed yet, the next start removes them. Retrying the removal
was rejected, because an interrupted `initdb` finally empties its directory, which would then be the new server's.

**Cost.** One leftover directory can take about 40 MB until the next start.

**Test.** `test_function_server_starts_while_an_orphan_writes_to_the_previous_directory` in `tests/test_functions.py`.
