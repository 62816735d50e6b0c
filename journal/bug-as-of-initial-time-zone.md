# `as_of` in a connection string read a time that was hours off

**Found by** an independent tester (a model) of plain use.

**Symptom.** With a database in `America/Chicago`, `options='-c lakeshared.as_of=2027-01-06T14:30:00'` read the state at 14:30 UTC.

**Cause.** The setting's check hook converts a time to UTC at once, so that a later `SET timezone` cannot move it. PostgreSQL applies connection
options before the zone of the role and the database.

**Fix.** An initial value keeps its text. The first statement assigns it again with its original source, which also replaces the value that `RESET`
restores. The same holds for `ALTER ROLE ... SET`.

**Regression.** The text then had to be valid twice: in the `DateStyle` of the login and in that of the session. A role's invalid default is only a warning, so that session
read the present. The login now accepts any field order. The first statement uses the session's order, or else the only one in which the date is valid.

**Cost.** None.

**Tests.** `test_initial_time_is_in_the_zone_of_the_session` and `test_initial_time_is_in_the_date_order_of_the_session`.
