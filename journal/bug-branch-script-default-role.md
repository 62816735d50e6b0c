# Row policies hid rows from a branch's script

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `ALTER DATABASE ... SET role` and a forced row policy, the masking `UPDATE` changed only some rows, and the branch opened.

**Cause.** The script's sessions took the defaults of their database, so they did not run as the superuser.

**Fix.** They start with `role = none`, also after `\connect`. Other defaults, such as `search_path`, still apply, because scripts rely on them.

**Test.** `test_script_ignores_the_default_role_of_a_database` in `tests/test_branch_masking.py`.
