# A restore took a refused connection for a stopped source

**Symptom.** Behind a rejecting firewall, a restore exited with 0 without an acknowledged payment. After 7,000 transactions on the
copy, `pg_xact_status` of the payment's ID was `committed`.

**Cause.** Three earlier fixes each narrowed the network errors that count as "stopped". No error proves that. And the copy assigned
the XIDs after its position again.

**Fix.** The probes are deleted. A restore needs a positive answer from the writer or a log majority, a record of a clean stop whose
takeover term is still the registry's, or an explicit LSN. A stopping writer has the log published after it has released its lease.
The copy continues 1,024 XID epochs later, and a hook in `pg_xact_status` translates the source's IDs.

| Rejected | Why |
|---|---|
| The saved files of a clean stop as proof | The next writer deletes them in the background, after it has begun to commit |
| Skipping 32-bit XIDs up to the source's newest | An unreachable source's newest XID is unknown, and a day at 40,000 commits/s is more than 2^31 |
| A later epoch without the hook | `pg_xact_status` returns null for every restored commit |

**Cost.** After a crash of every node, the restore takes a second command with the stated LSN. A writer without storage nodes exits 3 s later.

**Tests.** In `tests/test_restore.py`: `test_restore_of_a_source_behind_a_rejecting_firewall_is_refused`,
`test_clean_stop_is_proof_until_another_writer_starts` and `test_restore_to_an_lsn_under_load`.
