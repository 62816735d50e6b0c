# A join whose rows cannot spill failed under default settings

**Found by.** A model's comparison of the manual's pages, of which one promised the row path and another an error.

**Symptom.** If the rows of one join key exceeded `scan.query_memory_mib`, a query that PostgreSQL finishes failed with `53000`, at every retry.

**Cause.** Every exceeded limit was treated as overload, which must not move to PostgreSQL.

**Fix.** Before its first row, a scan that reaches its own memory limit takes the row path, whichever operator reached it. That includes a partitioned merge, which was not reproduced.
A role with `lakeshared.scan_memory_limit` still gets the error, since the row path would evade that limit. So does a full spill space, which depends on other queries.

**Cost.** Such a query now loads the writer or the reader, as on stock PostgreSQL.

**Test.** `tests/test_pushdown_memory_fallback.py`.
