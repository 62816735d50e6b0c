# A stored value blocked every later `ALTER SYSTEM`

**Found by.** An independent tester (a model), as a lead.

**Symptom.** After a preloaded library was uninstalled, `ALTER SYSTEM SET work_mem` failed with "library is not installed".
With two such settings, neither could be reset alone.

**Cause.** The check for values that disable every writer examined the whole new file.

**Fix.** It skips the lines that the old file has.

**Cost.** None.

**Test.** `test_alter_system_checks_only_the_value_that_it_sets` in `tests/test_clean_stop.py`.
