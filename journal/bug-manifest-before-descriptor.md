# A restarted scan node refused a new table

**Found by.** CI, as one failure of `test_many_shards_share_threads_and_stay_exact_across_restarts`.

**Symptom.** After a scan node's restart, a query under `lakeshared.columnar = require` failed with "the table has pages
that storage has not yet written as Parquet". By default it would have run on pages, so no answer was wrong.

**Cause.** A manifest lists a table from its first descriptor on, which is logged at the first write or at commit. A
shard that started from a manifest between the fork's creation and that descriptor could not tell the table from one
that `CREATE DATABASE` had filled, and waited for the next publication. With 96 shards that publish at different times,
some manifest easily falls in that interval. The CI log does not show the LSN of the table's creation, so the link to
that run is inferred from the message and a deterministic reproduction.

**Fix.** The writer logs the descriptor of a new table without pages as its own record type, from which a scan node
starts an empty table. A second creation record would only have shortened the interval.

**Cost.** A new WAL record type. WAL of the released version needs no change.

**Test.** `test_node_starts_from_a_manifest_between_creation_and_first_write` in `tests/test_scan_loading.py`.
