# A `dynamic_library_path` with `$libdir` could still disable every writer

**Found by.** An independent tester (a model) of the [first check of this setting](bug-library-path-disables-writers.md). The second
trigger came from a model's reading of PostgreSQL's search.

**Symptom.** `ALTER SYSTEM` accepted a directory name of 5,000 characters, or a directory with the `lakeshared` executable. Each
writer then exited at its start, even if `$libdir` came first.

**Cause.** PostgreSQL looks for `lakeshared` in all directories before it looks for `lakeshared.so`. It loads any file of that name, and
fails on any error but `ENOENT`, `ENOTDIR` and `EACCES`.

**Fix.** `ALTER SYSTEM` makes the same lookup in each directory. It also checks the lengths, because `stat` reports a long name only if
its parent exists. Another tester found that a second `lakeshared.so` also stopped the writer, so that is refused too.

**Limit.** It sees only the current writer's files. For a file that appears later or on another host, use `writer.ignored_system_settings`.

**Cost.** One `stat` for each directory. A directory's path must be shorter than 1,024 bytes.

**Test.** `test_alter_system_refuses_a_library_path_whose_search_fails` in `tests/test_clean_stop.py`.
