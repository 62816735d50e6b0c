# Plans and wide tables exhausted the nodes' memory

**Found by** an independent tester (a model) of limits and security, whose scripts stop a node at 2 GiB.

| Symptom | Cause | Fix |
|---|---|---|
| `id = ANY` with 100,000 values over 365 partitions took both scan nodes past 2 GiB | Each partition had a copy of the predicates | Above 1 MiB of copies, the partitions share one filter |
| 600,000 rows with 1,599 NULL columns did so to both storage nodes | Limits counted rows and stored bytes, but a NULL takes 9 to 12 bytes while it is encoded or decoded | Row groups, open segments and the steps of a page read are bounded by rows times columns. Columns are encoded one at a time. A process encodes one image of over 200 columns at a time, and decodes one |
| A 1 MB expression result for each row | A batch held 4,096 results | Already fixed: over 64 MiB a batch, the query takes the row path (`test_functions.py`) |

The wide table needed all of those steps. It still passed 2 GiB with smaller row groups alone, then with one encoder at a time, and then without the Parquet
library's 1 MiB buffer for every column at once. A sample of the running threads showed that page reads and the cache warmer decoded such images too.

In four runs, the storage nodes still peaked at 731 to 2,037 MiB, because of [concurrent page reads](bug-concurrent-wide-page-reads.md).

**Cost.** A shared filter skips no segment by its zone map. Tables with over about 120 columns have more row groups, and those with over 200 are imaged
on one core. Speed was not measured. The format is unchanged.

**Tests.** `test_partitions_share_a_long_list`, `test_null_columns_of_a_wide_table_take_bounded_memory`, and
`wide_table_has_small_row_groups_and_is_read_in_steps` in `parquet-image`.
