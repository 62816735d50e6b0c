# A prepared plan under `as_of` read the wrong tables

**Found by** an independent tester (a model) of the readers.

**Symptom.** A prepared sum returned 10 instead of 110 at an LSN before `DROP TABLE child`, `NO INHERIT`, or the drop of a table
that came first in `search_path`.

**Cause.** A backward move replayed the commits' invalidations. They name the dropped table, on which the newer plan does not depend.
Two siblings showed while testing: a plan from the past missed a newer shadowing table after `RESET`, and PL/pgSQL kept a `%TYPE` of the other LSN.

**Fix.** A move across a catalog change that starts or ends below the session's highest view discards all cached plans and compiled
PL/pgSQL functions. Ordinary forward moves keep them, as PostgreSQL does.

**Cost.** Planning and compilation after each such move. Not measured.

**Test.** `test_cached_plans_and_functions_follow_the_position`.
