"""The kernel settings of a backend that commits often."""

import os
from pathlib import Path

import pytest

BUSY_COMMIT_COUNT = 64


def has_anonymous_code(pid):
    rows = map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines())
    return any(fields[1] == "r-xp" and len(fields) == 5 for fields in rows)


@pytest.mark.parametrize("is_enabled", [False, True])
def test_settings_apply_to_a_backend_that_commits_often(start_cluster, is_enabled):
    names = ["batch_scheduling", "private_huge_pages"]
    cluster = start_cluster(*(f"--set=lakeshared.{name}={is_enabled}" for name in names))
    with cluster.connect(columnar="off") as connection:
        pid = connection.info.backend_pid
        connection.execute("CREATE TABLE events (id int)")
        assert os.sched_getscheduler(pid) == os.SCHED_OTHER
        for index in range(BUSY_COMMIT_COUNT):
            connection.execute("INSERT INTO events VALUES (%s)", [index])
        assert (os.sched_getscheduler(pid) == os.SCHED_BATCH) == is_enabled
        assert has_anonymous_code(pid) == is_enabled
        # This grows the heap past its aligned end.
        sql = "SELECT count(DISTINCT id || ':' || n) FROM events, generate_series(1, 1000) n"
        assert connection.execute(sql).fetchall() == [(BUSY_COMMIT_COUNT * 1000,)]
