# A transient refusal lets one statement choose different rows among ties

**Found by** a developer (a model), who read the code for other cases of [the regression in the cursor limit](bug-cursor-memory.md).

**Symptom.** One statement evaluates the same `ORDER BY ... LIMIT` with ties twice, once on scan nodes and once on pages, and gets different rows. Each result is valid alone,
but a statement that compares or subtracts them is wrong. There is no error. These cases were reproduced with `lakeshared.columnar = prefer`:

| Event between the two evaluations | First | Second |
|---|---|---|
| Another session opens a cursor with a large local input, which reaches the scan node's limit for such inputs | Scan nodes | Pages |
| That cursor is closed | Pages | Scan nodes |
| Storage writes a table as Parquet after `VACUUM FULL` | Pages | Scan nodes |

The last case needs no other session and no memory limit. The refusal of an old snapshot (`refuse_old_snapshot`) reaches the same code, and was not tested.

**Cause.** `handle_failure` in `executor/scan/request.rs` took the row path for a `ScanError::Refused`, without the test `may_contradict_choice` that it has for memory limits and
unavailable nodes. That is correct only if the same request is always refused, but `reserve_plan_memory` and `create_awaiting_image_error` depend on the scan node's state.
A plan node that has taken the row path keeps it for its rescans, but the statement's other plan nodes still send their requests.

An independent tester (a model) of the cursor limit found three more cases. A cursor forgot its choice at each `FETCH`, which changes the statement's start time. A `VOLATILE` function's
own choice replaced the caller's. And an `UPDATE` that took the row path at a limit returned to the scan nodes for its next scan.

While writing the last fix, a developer (a model) found two cases without any fault. A rescan stayed on pages after scan nodes had refused other parameter values: the same subquery returned
5198998000 and then 5453884600. And in a transaction that writes, a stable function ran on scan nodes in the leader but on pages in its parallel workers.

**Fix.** The scans of a statement share a log of their choices, which [order and errors](../docs/internals/order-and-errors.md#failures-within-a-statement) describes.

- The log belongs to a statement and an LSN. A portal keeps it for later `FETCH`es, also for the functions that they call, and a parallel plan puts it in shared memory.
- It identifies a choice by table and operator, so an unrelated top-N can still take the row path.
- Transient refusals are told apart by their text, which `d61702b` also sends, and name their table. They are repeated for the rest of the statement, so they act as permanent ones.
- The limit of local inputs is such a refusal again. So a role with `lakeshared.scan_memory_limit` gets the row path there, as in `d61702b`.
- A scan with a choice selects its path again for each rescan with other parameters. It used to stay on pages if its first start was refused, so a second copy of a correlated subquery differed.
  Only a local input that exceeded its limit is remembered, until its own parameters change.
- The leader of a parallel plan copies its changed blocks and its list of created or rewritten tables to dynamic shared memory. A worker's functions then use scan nodes where the leader's do.
- A refusal also covers the scan's other partitions and `UNION ALL` branches, if a window or a group key lets another reference prune the refused one, or if the planner could prune more with literals instead of the scan's run-time constants.
  Only simple comparisons with ranges of one key or short lists are known to prune equally.
  An independent tester (a model) of the first fix had rewritten one partition: a pruned reference to a window view stayed on scan nodes, and an unpruned one read pages for all partitions.

| Rejected option | Reason |
|---|---|
| One slot for the last choice, keyed by the statement's start time and the LSN | Built. A `FETCH` has another start time, and a `VOLATILE` function replaced the value |
| Mark the scan nodes as unavailable after a memory limit | Built. It kept the whole rest of a `CALL` on pages |
| After any refusal, keep the statement's later order-sensitive scans of the same tables on pages | Built. An independent tester (a model) showed a wrong answer without any fault: a permanent refusal of an unrelated subquery moved one reference to a view to pages, while another, joined to a second table, stayed on scan nodes |
| Fail on any refusal after an earlier choice | Statements with a permanent refusal of another scan would fail |
| Wait for the Parquet image | It covers one case, and a query could wait for `storage.flush_interval` |
| In a parallel plan of a transaction that writes, the leader's stable functions also read pages | Built. An independent tester (a model) showed that such a function then contradicted a view, and that 49 calls took 1.27 s instead of 0.07 s |
| Hash the tables into 127 entries, and include pruned partitions | Built. The same tester showed `58000` after `VACUUM FULL` of an unrelated table or partition |
| A refusal covers all partitions of every scan | The top rows of one partition would fail a later top-N of the whole table, which is another choice |
| A refusal covers all partitions of a scan with run-time constants | Built. An independent tester (a model) showed `58000` for a running total over partitions |
| After a transient refusal, a rescan with other partitions returns to scan nodes | Built. The same tester showed `58000` when a third rescan needed both sets. It now stays on pages unless that could contradict scan nodes |
| Take only hash bounds and `CHECK` constraints as pruned better by the planner | Built. Another independent tester (a model) showed different rows with `$1 IS NULL OR day = $1`, `coalesce`, and lists of over 100 values |
| Start no workers in a transaction that writes, if the plan has a user-defined function | Each such `CREATE TABLE AS` would lose its parallelism |
| One log for each transaction and LSN | In `REPEATABLE READ`, an outage would fail every later statement that repeats a choice |
| Identify the statement in its snapshot's `whenTaken` | Readers use that field, and `SnapshotData` must keep its layout |

**Cost.** A statement fails with `53000` or `58000` if a failure separates two choices that can be the same. That now includes transient refusals and the input of an `UPDATE`, which took the row path.
Choices are told apart only by table and first sort column, and a window or an operator in PostgreSQL matches any choice in its tables. Each refused rescan of a choice costs a request, also if all values are refused.
A parallel plan in a transaction that writes costs one more shared memory segment. Neither was measured.
A worker's function now sends the transaction's changed rows with each scan, as the leader's does. After an update of 20,000 of 200,000 rows, that tester measured 2.6 to 3.2 s for 99 calls instead of 0.9 to 1.1 s,
and after one row 0.16 s instead of 0.30 s.

**Test.** `tests/test_scan_choice_scope.py` and `tests/test_scan_refusals.py`. No test covers the refusals of an old snapshot, a dropped table or a TOAST value.

**Open.** The rule for partitions is conservative. Until a rewritten partition has its image, a statement that first chose among other partitions gets `58000` if its next scan has a window or order-sensitive groups,
or has run-time constants together with a `CHECK` constraint, a default partition, a bound with several values or columns, or a complex condition. (A short list bound was meant to pass, but `is_prunable_bound` seems to expect a `Const` where PostgreSQL has an `ArrayExpr`.) Such a running total worked before. A tester measured 1.1 to 1.5 s until the image of 200,000 rows. The error stays, since the
alternative was a wrong answer. The expected failure is `test_rewritten_partition_with_a_constraint_fails_no_running_average`.
