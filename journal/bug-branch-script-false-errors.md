# A branch stayed closed although its script had no error

**Found by.** An independent tester (a model) of the fix for [ignored errors](bug-branch-unmasked-rows.md).

**Symptom.** A script failed if it had a `\dt` without a match, or printed a notice with a line that starts with `error: `.

**Cause.** The writer classifies each line that `psql` prints. Nothing marks the end of a notice, and `psql` reports an empty listing as an error although the command succeeds.

**Fix.** Patch 0616 lets the writer ask `psql` to label each line of a notice, and to print an empty listing as a table.
A new tester (a model) hid an error behind an unterminated `\warn -n NOTICE: `, so a line is also classified from its first `psql:`.

**Rejected.** `PG_COLOR` marks where a message starts, but a shell command's error after a notice would then count as part of it. `\dt` has the same message as a failed `\d`, which
discards the rest of its line, and `--quiet` hides both.

**Cost.** One more patch.

**Test.** `test_empty_listings_and_notices_do_not_fail_the_script` and `test_error_that_does_not_stop_psql_fails_the_script` in `tests/test_branch_masking.py`.
