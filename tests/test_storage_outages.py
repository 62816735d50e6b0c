"""Scans, transactions and health checks while nothing reaches the object store."""

import time
from contextlib import closing

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.ledger import QUERIES, FreshnessChecker, compare_scan_paths, load_ledger, run_write_mix

LOAN_COUNT = 50_000
OUTAGE_SECONDS = 60


def list_data_files(cluster):
    return set(cluster.bucket_directory.glob("shards/*/log/*"))


@pytest.mark.parametrize("outage", ["blocked uploads", "stopped storage nodes"])
def test_scans_stay_fresh_during_outage(start_cluster, outage):
    cluster = start_cluster()
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with (
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=2000", "--time=600") as mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        # The first statements bring the catalog pages that they need into shared_buffers.
        checker.commit_payment()
        assert checker.find_violations() == []
        cluster.flush()
        if outage == "blocked uploads":
            cluster.set_store_faults(block_uploads=True)
        else:
            cluster.kill_nodes("storage1", "storage2")
        # Uploads that had begun can still land.
        time.sleep(5)
        initial_files = list_data_files(cluster)

        end_time = time.monotonic() + OUTAGE_SECONDS
        while time.monotonic() < end_time:
            checker.commit_payment()
            assert checker.find_violations() == []
            time.sleep(0.02)
        assert list_data_files(cluster) <= initial_files
        assert mix.is_running()

        cluster.set_store_faults()
        cluster.start()
        cluster.flush()
        with cluster.connect() as connection:
            assert compare_scan_paths(connection, QUERIES) == []


def list_degraded_nodes(cluster):
    reports = cluster.get_node_reports()
    return sorted(name for name, report in reports.items() if report["health"] == "degraded")


def test_storage_at_its_memory_limit_refuses_transactions(start_cluster):
    cluster = start_cluster(
        "--config=storage.flush_size_mib=1",
        "--config=storage.unpublished_memory_mib=16",
        "--config=writer.backpressure_timeout=1s",
        "--set=shared_buffers=16MB",
        "--set=autovacuum=off",
    )
    with cluster.connect(columnar="off") as connection:
        connection.execute("SET statement_timeout = '60s'")
        connection.execute("CREATE TABLE entries (id int, padding text); CREATE TABLE ticks ()")
        connection.execute("INSERT INTO ticks DEFAULT VALUES; SELECT count(*) FROM entries")
        cluster.flush()
        assert list_degraded_nodes(cluster) == []
        cluster.set_store_faults(block_uploads=True)
        connection.execute(
            "INSERT INTO entries SELECT id, repeat('x', 500) FROM generate_series(1, 60000) id"
        )
        # The evicted pages need WAL that storage has no memory for.
        with pytest.raises(errors.InsufficientResources, match="cannot publish"):
            connection.execute("SELECT count(*) FROM entries")
        with pytest.raises(errors.InsufficientResources):
            for _ in range(100_000):
                connection.execute("INSERT INTO ticks DEFAULT VALUES")
        assert list_degraded_nodes(cluster) == ["storage1", "storage2", "writer1"]

        cluster.set_store_faults()
        wait_until(lambda: list_degraded_nodes(cluster) == [], "all nodes are healthy")
        connection.execute("INSERT INTO entries VALUES (0, '')")
        assert connection.execute("SELECT count(*) FROM entries").fetchall() == [(60001,)]
