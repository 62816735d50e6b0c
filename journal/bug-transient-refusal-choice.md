# A transient refusal lets one statement choose different rows among ties

**Open.**

**Found by** a developer (a model), who read the code for other cases of [the regression in the cursor limit](bug-cursor-memory.md).

**Symptom.** One statement evaluates the same `ORDER BY ... LIMIT` with ties twice, once on scan nodes and once on pages, and gets different rows. Each result is valid alone,
but a statement that compares or subtracts them is wrong. There is no error. These cases were reproduced with `lakeshared.columnar = prefer`:

| Event between the two evaluations | First | Second |
|---|---|---|
| Another session opens a cursor with a large local input, which reaches the scan node's limit for such inputs | Scan nodes | Pages |
| That cursor is closed | Pages | Scan nodes |
| Storage writes a table as Parquet after `VACUUM FULL` | Pages | Scan nodes |

The last case needs no other session and no memory limit. The refusal of an old snapshot (`refuse_old_snapshot`) reaches the same code, and was not tested.

**Cause.** `handle_failure` in `executor/scan/request.rs` takes the row path for a `ScanError::Refused`, without the test `may_contradict_choice` that it has for memory limits and
unavailable nodes. That is correct only if the same request is always refused, but `reserve_plan_memory` and `create_awaiting_image_error` depend on the scan node's state.
A plan node that has taken the row path keeps it for its rescans, but the statement's other plan nodes still send their requests.

**Options.** None was built.

| Option | Effect |
|---|---|
| Report the limit of `reserve_plan_memory` as a memory limit, if the plan alone would fit | Should fix the first two cases as for cursors. The first becomes error `53000` |
| After a transient refusal of an order-sensitive scan, keep the statement's later such scans on pages | Should fix the last two cases. It needs a mark on transient refusals, which changes a message between nodes |
| Fail on a transient refusal if `may_contradict_choice` holds | Should fix the first case. Without that mark, statements with permanent refusals would fail too |
| Wait for the Parquet image | Only the last case, and a query can wait for `storage.flush_interval` |

**Workaround.** Add a unique key to the `ORDER BY`.

**Test.** `tests/test_scan_refusals.py` has an expected failure for each case.
