# One `ALTER SYSTEM` could disable every writer

**Found by.** A model that reviewed the change that made `ALTER SYSTEM` durable.

**Symptom.** The writer accepted another `listen_addresses`, a missing `hba_file` and a missing library. Each would apply to the
next writer, on any host. `port` and `wal_level` were already refused.

**Cause.** The stored file is shared by all writers, but these values name addresses and files of one host.

**Fix.** `ALTER SYSTEM` refuses to change the two settings of sockets and the two of access rules, and refuses a library that is
not installed. Starting without the stored values after a failure was rejected, because that would silently drop settings such as
`ssl_ca_file`. Values that PostgreSQL rejects only at its start still need `writer.ignored_system_settings`, which the node's
error names.

A tester (a model) then passed the check with `'a,b'`, which is one name, with an upper-case setting, and with `session_preload_libraries`.
PostgreSQL's own parser now splits all three lists.

**Cost.** Those four settings change only in `writer.postgres`. A library on `dynamic_library_path` needs its absolute path.

**Test.** `test_alter_system_refuses_values_that_disable_every_writer` in `tests/test_clean_stop.py`.

**Follow-up.** A later tester (a model) showed that `local_preload_libraries` accepted a path outside `$libdir/plugins`, which refuses every login.
The same test covers that.
