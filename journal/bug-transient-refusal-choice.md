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

**Fix.**

- The limit of `reserve_plan_memory` is a memory limit, unless the plan alone exceeds it.
- After an order-sensitive scan has met a memory limit, the statement's later such scans at that LSN read pages. The first fix had marked the scan nodes as unavailable instead, which kept the whole rest of a `CALL` on pages.
  The second kept one LSN, which a `VOLATILE` function's own scan replaced, as the next tester showed.
- Each plan node also remembers that scan nodes have answered it, whatever the statement's start time. It then fails instead of taking the row path at a limit or an outage.

| Rejected option | Reason |
|---|---|
| After any refusal, keep the statement's later order-sensitive scans of the same tables on pages | Built, and it fixed the rewritten table. An independent tester (a model) showed a wrong answer without any fault: a permanent refusal of an unrelated subquery moved one reference to a view to pages, while another, joined to a second table, stayed on scan nodes |
| Fail on any refusal after an earlier choice | Statements with a permanent refusal of another scan would fail |
| Wait for the Parquet image | It covers one case, and a query could wait for `storage.flush_interval` |

**Open.** The rewritten table is an expected failure. It needs a mark on transient refusals, which could then be handled as memory limits are. A tester also showed that two different plan nodes of a cursor are
compared only within one `FETCH`. By reading, a `VOLATILE` function's choice between them hides the first one's.

**Cost.** At a memory limit, a statement fails with `53000` if scan nodes have made any choice for it, even in an unrelated subquery, and so does a role with `lakeshared.scan_memory_limit` at the limit of local inputs. A cursor whose top-N is rescanned fails with `58000`
when its scan nodes are lost.

**Test.** `tests/test_scan_refusals.py`. The cases of the `UPDATE`, the function and the `CALL` were checked only with the tester's script.
