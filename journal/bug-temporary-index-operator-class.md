# A reader could not drop a temporary table after its operator class

**Found by** an independent tester (a model) of the readers.

**Symptom.** After `DROP EXTENSION pg_trgm` on the writer, `DROP TABLE` and `DISCARD ALL` failed with `XX000` for a temporary table with a trigram index.

**Cause.** Dropping an index opens it, which calls the options function of its operator class. It also looks up the access method, so
`DROP EXTENSION bloom` had the same effect.

**Fix.** A reader schedules the removal of a temporary index's file and statistics from its `pg_class` row, without opening it. An index
that a cursor has open takes PostgreSQL's path, which refuses the command.

A table whose own access method was dropped had the same error, so a reader refuses any but `heap` for a temporary table.

**Rejected.** Loading the options lazily would not cover the access method.

**Cost.** One pass over the relation cache for each dropped index. Not measured.

**Tests.** `test_index_is_dropped_after_its_operator_class` and `test_index_of_an_open_cursor_is_not_dropped`.
