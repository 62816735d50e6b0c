"""The kernel settings of a backend that commits often."""

import os
from pathlib import Path

COMMITS_PER_SAMPLE = 64


def has_anonymous_code(pid):
    rows = map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines())
    return any(fields[1] == "r-xp" and len(fields) == 5 for fields in rows)


def test_settings_apply_to_a_backend_while_commits_are_frequent(start_cluster):
    with start_cluster().connect(columnar="off") as connection:
        pid = connection.info.backend_pid
        assert has_anonymous_code(pid)
        connection.execute("CREATE TABLE events (id int)")
        for rate, expected in [(0, os.SCHED_BATCH), (10**9, os.SCHED_OTHER)]:
            assert os.sched_getscheduler(pid) != expected
            connection.execute(f"SET lakeshared.busy_commit_rate = {rate}")
            for index in range(COMMITS_PER_SAMPLE):
                connection.execute("INSERT INTO events VALUES (%s)", [index])
            assert os.sched_getscheduler(pid) == expected
        # This grows the heap past its aligned end.
        sql = "SELECT count(DISTINCT id || ':' || n) FROM events, generate_series(1, 1000) n"
        assert connection.execute(sql).fetchall() == [(COMMITS_PER_SAMPLE * 1000,)]


def test_settings_can_be_turned_off(start_cluster):
    settings = ["batch_scheduling=off", "private_huge_pages=off", "busy_commit_rate=0"]
    cluster = start_cluster(*(f"--set=lakeshared.{setting}" for setting in settings))
    with cluster.connect() as connection:
        for _ in range(COMMITS_PER_SAMPLE + 1):
            connection.execute("SELECT pg_current_xact_id()")
        assert os.sched_getscheduler(connection.info.backend_pid) == os.SCHED_OTHER
        assert not has_anonymous_code(connection.info.backend_pid)
