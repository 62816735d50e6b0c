# Import guessed the source's configuration directory

**Found by.** An independent tester (a model) of upgrade, import and restore. [The first fix](bug-import-source-settings.md)
covered only `-D`.

**Symptom.** If only `PGDATA` had named a separate configuration directory, the import took the unused `pg_hba.conf` of the data
directory, and a rejected role could log in. So it did if the directory of `-D` was relative or on another host.

**Cause.** `postmaster.opts` records neither the environment nor the working directory, and the import fell back to the data
directory.

**Fix.** The import is refused unless the options determine the file, or `--source-config-dir` names the directory.
The first fix took a `PG_VERSION`, or a relative `-D` that the source's path ends with, as proof of a data directory. A tester
refuted both, so PostgreSQL is now asked for `data_directory`.
The import's own `PGDATA` was rejected as evidence, because operators also set
it to the data directory.

**Cost.** A source that ran without an absolute `-D`, as in most containers, needs the option.

**Test.** `test_import_does_not_guess_the_configuration_directory` in `tests/test_import.py`.
