# `migrate` refreshed a materialized view without its owner's custom settings

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** A view over a row policy with `current_setting('app.region', true)` was empty after the cut-over. A view of a `NOLOGIN` group had totals for the server's time zone.

**Cause.** The refresh applied 14 named settings of the owner, and none of a role that logs in as that owner.

**Fix.** It also applies the owner's settings with a dot in their names, and those of the server's configuration files, which a second tester found missing. Views with different ones get separate sessions, because a reset leaves an empty string where there was NULL.
An owner that cannot log in has the settings of the oldest role whose default `role` it is. No catalog records what an application sets within its own sessions.

**Test.** `test_views_get_the_custom_settings_and_the_login_of_their_owners` in `tests/test_migrate_schemas.py`.
