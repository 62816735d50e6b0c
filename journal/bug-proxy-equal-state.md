# Valid sessions ended because their state read back differently

**Found by.** An independent tester (a model) of the [new moves](bug-proxy-moved-state.md), before their release.

**Symptom.** A move ended with `the setting "..." would differ` after `SET application_name = 'Бухгалтерия'`, which JDBC sends for `ApplicationName`, or after
`SET SESSION AUTHORIZATION` and `RESET ROLE`. With a server of the previous release, the second case silently lost a default role.

**Cause.** The import assumed that assigning each exported value reproduces the state. But PostgreSQL truncates a name to 63 bytes before the check hook escapes its non-ASCII bytes,
so the second assignment truncated the escaped text. And `session_authorization` also sets `role`, which the export omits after a `RESET`.

**Fix.** The import assigns a name without the truncation. It applies the login's values first, then the session's, and then resets each setting that it has changed although the export lacks it.
A move with SQL resets `role` unless the session has set it.

A search for further cases found one: a custom setting whose name a later configuration spells in another case. Names are now compared as PostgreSQL compares them.
A session can still end if the next server preloads a library that the first had not loaded, and the library normalizes the session's value of one of its settings.

**Test.** In `test_proxy_moves.py`, `test_escaped_application_name_moves`, `test_custom_setting_moves_after_a_reload_with_another_spelling` and `test_reset_role_under_another_session_user_moves`;
`test_proxy_mixed_releases.py::test_default_role_moves_under_another_session_user`.
