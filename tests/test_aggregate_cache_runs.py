"""The aggregate cache's background runs can be seen and stopped, and end with their table."""

from datetime import timedelta

import pytest

from harness.cluster import wait_until

PRODUCT_COUNT = 24
# A row with a negative `id` takes about 0.2 s.
SUM_SQL = """SELECT sum(sign(factorial(CASE WHEN id + 0 < 0 THEN 20000 - id ELSE 1 END))::int)
             FROM loans WHERE product = {}"""
RUNS_SQL = """SELECT usename, server, tables::text[], query, cpu_time FROM lakeshared.scans
              WHERE pid = 0"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    # A state for all products includes product 0, which no query reads.
    cluster.query(f"""CREATE TABLE loans AS
        SELECT id, id % {PRODUCT_COUNT} AS product FROM generate_series(1, 300000) id
        UNION ALL SELECT -id, id % {PRODUCT_COUNT} FROM generate_series(1, {PRODUCT_COUNT} * 5) id
        UNION ALL SELECT -id, 0 FROM generate_series(1, 2000) id;
        ANALYZE loans""")
    return cluster


def start_background_run(connection):
    """Returns a query's CPU time and the row of its run, whose budget is 32 times that."""
    for product in range(1, PRODUCT_COUNT):
        connection.execute(SUM_SQL.format(product))
        [(cpu_micros,)] = connection.execute("SHOW lakeshared.last_scan_cpu_us")
        if run := connection.execute(RUNS_SQL).fetchone():
            return timedelta(microseconds=int(cpu_micros)), run
    raise AssertionError("no query has started a background run")


@pytest.mark.parametrize("statement", [None, "DROP TABLE loans", "TRUNCATE loans"])
def test_background_run_is_listed_until_it_is_stopped(cluster, statement):
    with cluster.connect(columnar="require") as connection:
        query_time, (role, server, tables, text, _) = start_background_run(connection)
        assert (role, server, tables) == (
            connection.info.user,
            "scan1 (aggregate cache)",
            ["loans"],
        )
        assert "factorial" in text
        if statement:
            connection.execute(statement)
        else:
            assert cluster.run_admin_command("cancel-background-runs") == "scan1: 1\n"
        cpu_times = [timedelta()]

        def has_run_ended():
            run = connection.execute(RUNS_SQL).fetchone()
            cpu_times.extend(run[-1:] if run else [])
            return run is None

        wait_until(has_run_ended, "the run has ended")
        assert max(cpu_times) < 16 * query_time
