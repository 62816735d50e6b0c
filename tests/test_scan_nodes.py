"""Scan nodes that start cold, fail, or run without storage nodes."""

import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from bench.measurement import read_cpu_seconds
from harness.cluster import wait_until
from harness.ledger import FreshnessChecker, compare_scan_paths, load_ledger, run_write_mix
from harness.writer import block_disk_probe, fail_disk_writes, pause_processes

TOTALS = {"totals": "SELECT count(*), sum(id), sum(amount), max(id) FROM entries"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--set=max_prepared_transactions=4")


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="require") as connection:
        cluster.query("DROP TABLE IF EXISTS entries")
        cluster.query("CREATE TABLE entries (id int PRIMARY KEY, amount numeric(10, 2))")
        cluster.query("INSERT INTO entries SELECT id, id % 100 FROM generate_series(1, 300000) id")
        yield connection


def restart_scan_nodes(cluster, *, image_all_stripes):
    cluster.flush(image_all_stripes=image_all_stripes)
    cluster.kill_nodes("scan1", "scan2", empty_disks=True)
    cluster.start()


def count_entries(connection):
    return connection.execute("SELECT count(*) FROM entries").fetchone()[0]


def is_scannable(connection):
    try:
        count_entries(connection)
    except psycopg.Error:
        return False
    return True


@pytest.mark.parametrize("image_all_stripes", [True, False])
def test_transactions_that_span_a_cold_start(cluster, connection, image_all_stripes):
    with cluster.connect() as committer, cluster.connect() as aborter, cluster.connect() as third:
        committer.execute("BEGIN; DELETE FROM entries WHERE id % 10 = 0")
        committer.execute("SAVEPOINT kept; INSERT INTO entries VALUES (-1, 1), (-2, 2)")
        committer.execute("SAVEPOINT inner_kept; DELETE FROM entries WHERE id = -2")
        committer.execute("SAVEPOINT undone; DELETE FROM entries WHERE id % 10 = 1")
        aborter.execute("BEGIN; UPDATE entries SET amount = 0 WHERE id % 10 = 2")
        third.execute("BEGIN; DELETE FROM entries WHERE id % 10 = 3; PREPARE TRANSACTION 'third'")

        restart_scan_nodes(cluster, image_all_stripes=image_all_stripes)
        assert count_entries(connection) == 300_000
        committer.execute("ROLLBACK TO undone; COMMIT")
        aborter.execute("ROLLBACK")
        assert count_entries(connection) == 270_001
        third.execute("COMMIT PREPARED 'third'")

    assert count_entries(connection) == 240_001
    assert compare_scan_paths(connection, TOTALS) == []
    restart_scan_nodes(cluster, image_all_stripes=False)
    assert count_entries(connection) == 240_001
    assert compare_scan_paths(connection, TOTALS) == []


def test_old_snapshot_outlives_updates_of_every_row(cluster, connection):
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    expected_rows = connection.execute(TOTALS["totals"]).fetchall()
    for _ in range(3):
        cluster.query("UPDATE entries SET amount = amount + 1")
        cluster.query("VACUUM entries")
        cluster.flush()
        assert connection.execute(TOTALS["totals"]).fetchall() == expected_rows
    connection.execute("COMMIT")
    assert connection.execute(TOTALS["totals"]).fetchall() != expected_rows
    assert compare_scan_paths(connection, TOTALS) == []


@pytest.mark.parametrize("command", ["VACUUM FULL entries", "CLUSTER entries USING entries_pkey"])
def test_rewritten_table_returns_to_scan_nodes(cluster, connection, command):
    cluster.query("DELETE FROM entries WHERE id % 3 = 0")
    cluster.query(command)
    cluster.query("DELETE FROM entries WHERE id % 3 = 1")
    assert cluster.query("SELECT count(*) FROM entries") == [(100_000,)]
    wait_until(lambda: is_scannable(connection), "storage has imaged the new pages")
    assert count_entries(connection) == 100_000
    assert compare_scan_paths(connection, TOTALS) == []


def test_scans_survive_a_killed_or_paused_scan_node(start_cluster):
    cluster = start_cluster()
    load_ledger(cluster.dsn, 20_000, 20_000)
    with (
        run_write_mix(cluster.dsn, 20_000, "--client=2", "--rate=1000", "--time=600"),
        closing(FreshnessChecker(cluster)) as checker,
    ):

        def check_scans():
            for _ in range(20):
                checker.commit_payment()
                assert checker.find_violations() == []

        for name in ["scan1", "scan2"]:
            cluster.kill_nodes(name, empty_disks=True)
            check_scans()
            cluster.start_node(name)
            check_scans()
            with pause_processes([cluster.get_node(name).pid]):
                check_scans()
            check_scans()


@pytest.mark.parametrize("name", ["scan1", "scan2"])
def test_running_queries_survive_a_killed_scan_node(cluster, connection, name):
    # Each row matches 300 rows, which keeps the nodes busy. The filter bypasses cached results.
    sql = """SELECT count(*), sum(a.id::bigint + b.id)
             FROM entries a JOIN entries b ON a.id % 1000 = b.id % 1000 WHERE a.id > -{}"""
    expected_row = (300_000 * 300, 2 * 300 * sum(range(300_001)))
    pid = cluster.get_node(name).pid
    initial_cpu_seconds = read_cpu_seconds([pid])
    query_indexes, is_killed, intervals = itertools.count(), threading.Event(), []

    def run_queries():
        with cluster.connect(columnar="require") as client:
            rows = set()
            while not rows or not is_killed.is_set():
                start_time = time.monotonic()
                rows.add(client.execute(sql.format(next(query_indexes))).fetchone())
                intervals.append((start_time, time.monotonic()))
            return rows

    # Clients choose their coordinators, so the killed node has both roles.
    with ThreadPoolExecutor() as executor:
        results = [executor.submit(run_queries) for _ in range(4)]
        try:
            wait_until(lambda: read_cpu_seconds([pid]) > initial_cpu_seconds + 0.3, "queries run")
            os.kill(pid, signal.SIGKILL)
            kill_time = time.monotonic()
        finally:
            is_killed.set()
        assert [result.result() for result in results] == [{expected_row}] * 4
    assert any(start_time < kill_time < end_time for start_time, end_time in intervals)
    cluster.kill_nodes(name)
    cluster.start()


@pytest.mark.parametrize("inject_fault", [fail_disk_writes, block_disk_probe])
def test_queries_leave_a_node_whose_disk_has_failed(start_cluster, inject_fault):
    cluster = start_cluster()
    cluster.query("CREATE TABLE names AS SELECT id::text FROM generate_series(1, 1000) id")

    def run_function_scans():
        """A scan node starts a process in its data directory for `quote_ident`."""
        for index in range(8):
            with cluster.connect(columnar="require") as connection:
                sql = f"SELECT count(*) FROM names WHERE quote_ident(id) <> '{index}'"
                assert connection.execute(sql).fetchall() == [(1000,)]

    def wait_for_problem(expected):
        wait_until(
            lambda: cluster.get_node_reports()["scan1"].get("problem") == expected,
            f"the problem of scan1 is {expected}",
        )

    wait_for_problem(None)
    with inject_fault(cluster.get_node("scan1").data_directory):
        wait_for_problem("writes to the data disk fail or hang")
        run_function_scans()
        with pytest.raises(RuntimeError, match="no ready follower among scan1"):
            cluster.run_admin_command("remove-nodes", "scan2", "--load-timeout=3s")
        cluster.kill_nodes("scan2")
        with (
            cluster.connect(columnar="require") as connection,
            pytest.raises(psycopg.Error, match="scan node scan1"),
        ):
            connection.execute("SELECT count(*) FROM names")
        with cluster.connect(columnar="prefer") as connection:
            assert connection.execute("SELECT count(*) FROM names").fetchall() == [(1000,)]
    wait_for_problem(None)
    run_function_scans()
