# A login read at an earlier client's relative time

**Found by.** An independent tester (a model) of the proxy.

**Symptom.** With `ALTER ROLE ... SET lakeshared.as_of = 'now()'` and a full pool, a new login read at the time of the client that had opened its server connection.

**Cause.** A reader converts the login's value to an absolute time once, and `DISCARD ALL` restores the result. The check before a reuse compared only the defaults' text.
The export also omitted the converted value while the session had overridden it, so a `RESET` after a move restored another time.

**Fix.** `check_reuse` refuses a new login if the backend's login has set `lakeshared.as_of`. The export has the login's value of this setting and of `DateStyle` even if the session has overridden it.

**Cost.** In a full pool, each such login opens a new server connection, even if its value is absolute.

**Test.** `test_proxy_moves.py::test_relative_position_is_resolved_for_each_login`.
