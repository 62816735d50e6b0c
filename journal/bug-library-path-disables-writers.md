# `ALTER SYSTEM SET dynamic_library_path` disabled every writer

**Found by.** An independent tester (a model) of the writer.

**Symptom.** After a value without `$libdir`, each writer exited at its start, because it could not find the `lakeshared` library.

**Cause.** The [checks of `ALTER SYSTEM`](bug-alter-system-disables-writers.md) omitted this setting.

**Fix.** It refuses a path without `$libdir`, and one with an empty or relative component, at which PostgreSQL's search fails.

**Rejected.** Loading `$libdir/lakeshared` would leave the same failure for the user's preloaded libraries, and for `libpqwalreceiver`.

**Cost.** The library directory cannot be named only by its absolute path, which can differ between hosts.

**Test.** `test_alter_system_refuses_values_that_disable_every_writer` in `tests/test_clean_stop.py`.
