# The rows in plans were outside a scan node's memory limits

**Found by.** An independent tester (a model).

**Symptom.** Six transactions each updated 1,200 rows with a compressed value of 96 kB, and then scanned them. A scan node with limits of 384 MiB peaked at 2.4 GiB.

**Cause.** A scan sends its transaction's writes in its plan, decompressed. The coordinator has several copies of a plan, and nothing counted them.

**Fix.** Compressed values are sent as they are. The coordinator counts the rows of all plans, including local inputs, and refuses a large plan beyond
`scan.total_query_memory_mib`. It does not wait, since a waiting plan keeps its memory. A request is still received and decoded before that check.

**Cost.** Large own writes or local inputs can take the row path on a small or busy node.

**Test.** `test_own_writes_stay_compressed_or_count_for_the_nodes_memory`.
