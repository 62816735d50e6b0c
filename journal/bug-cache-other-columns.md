# A cached state outlived the definition of another column

**Found by** an independent tester (a model) of the aggregate cache.

**Symptom.** After a `numeric` column was widened, an older snapshot's sum had the scale of a row that it could not see. After a rolled-back `ADD
COLUMN`, counts failed with `XX000` at every attempt.

**Cause.** A state was matched by the query's columns, but advanced with all of its own. An internal error of the cache also went to the client, and
kept the state.

**Fix.** Each scan carries a hash of all column definitions of its table, and states match only with equal hashes. An internal error discards the
state, and the query scans.

**Cost.** Any change of a table's columns makes its states be computed again.

**Test.** `test_widened_column_keeps_the_scale_of_an_older_snapshot`, `test_rolled_back_column_fails_no_other_aggregation`.
