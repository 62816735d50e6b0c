# Valid logins through a proxy failed

**Found by.** Independent testers (models) of the proxy and of drivers.

| Symptom | Cause | Fix |
|---|---|---|
| A member of 80,000 roles could not log in, and stalled all other logins | The query for the role called `pg_has_role` for every role, on the session of the health check | It follows at most 1,000 memberships. Beyond that, the server's access rules are asked at each login |
| TLS 1.2 was refused | The proxy used the cipher suites of the connections between nodes | It adds two of TLS 1.2 for clients |
| With two proxies, the printed connection string failed after 6 s of a switchover | libpq tries each host once, and `connect_timeout` covers the whole login | The string repeats the proxies until their timeouts add up to `proxy.wait_timeout` |

One long `connect_timeout` would delay half of all logins by that time while a proxy's host is lost.

**Cost.** By default the string has 12 entries, and a login leaves a silent proxy after 5 s instead of 3.

**Test.** `test_proxy_connections.py`.
