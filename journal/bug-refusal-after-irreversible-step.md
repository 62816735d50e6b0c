# A refused `COMMIT` had already taken effect

**Found by.** An independent tester (a model) of the clients. The `DROP DATABASE` variant was a lead from reading the
code.

**Symptom.** A `COMMIT` failed with 57P03 after `postgres_fdw` had committed remotely. `DROP DATABASE` failed with 57P03
and left the database invalid.

**Cause.** The lease check and backpressure ran in the last pre-commit callback.

**Fix.** The hook `check_commit` runs before all callbacks, and before `DROP DATABASE` invalidates the database. After
it there is no backpressure, and a missing majority gives 08007.

**Cost.** Some transactions that did roll back now report an unknown outcome.

**Test.** `test_refused_commit_rolls_back_its_foreign_writes` and
`test_drop_is_not_refused_after_an_irreversible_step` in `tests/test_commit_outcome.py`.

**Follow-up.** An independent tester (a model) of this fix found the same bug in subscription commands that create or drop
a remote slot. They now call `check_commit` first: `test_subscription_is_not_refused_after_it_has_created_its_slot`.

**Regression.** The check in `DROP SUBSCRIPTION` lacked braces, so dropping a subscription without a slot could crash the
writer. `test_restored_copy_neither_consumes_nor_drops_the_slots_of_its_source` found it in a full run.
