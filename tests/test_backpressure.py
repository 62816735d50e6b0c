"""Which statements backpressure delays, and when their waits end."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from psycopg import errors

from harness.cluster import get_program, parse_lsn, wait_until
from harness.writer import pause_processes, query_when_available, wait_for_wait_event

WRITE_WAL = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 19))"
LIMIT_OPTIONS = [
    "--config=writer.max_publication_lag_mib=8",
    "--config=writer.backpressure_timeout=1s",
    "--set=autovacuum=off",
    "--set=bgwriter_lru_maxpages=0",
]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT pg_logical_emit_message(false, 'test', repeat('x', 1 << 19))",
        WRITE_WAL,
        "INSERT INTO notes VALUES (repeat('x', 1900))",
    ],
)
def test_statements_write_nothing_beyond_the_limit(full_cluster, statement):
    start_lsn = get_insert_lsn(full_cluster)
    with full_cluster.connect() as connection:
        with pytest.raises(errors.InsufficientResources):
            connection.execute(statement)
        for _ in range(20):
            with pytest.raises((errors.QueryCanceled, errors.InsufficientResources)):
                connection.execute(f"SET LOCAL statement_timeout = 20; {statement}")
    assert get_insert_lsn(full_cluster) - start_lsn < 20000


@pytest.fixture(scope="module")
def full_cluster(start_module_cluster):
    """A cluster that has reached the limit for all writes."""
    cluster = start_module_cluster(*LIMIT_OPTIONS)
    cluster.query("CREATE TABLE notes (note text)")
    reach_write_limit(cluster)
    yield cluster
    cluster.set_store_faults()


def reach_write_limit(cluster):
    cluster.flush()
    cluster.set_store_faults(block_uploads=True)
    with cluster.connect() as connection, pytest.raises(errors.InsufficientResources):
        for _ in range(1000):
            connection.execute(
                "INSERT INTO notes SELECT repeat('x', 1900) FROM generate_series(1, 100)"
            )


def get_insert_lsn(cluster):
    return parse_lsn(cluster.query("SELECT pg_current_wal_insert_lsn()::text")[0][0])


def test_vacuum_writes_nothing_beyond_the_limit(start_cluster):
    cluster = start_cluster(*LIMIT_OPTIONS)
    cluster.query("CREATE TABLE notes (note text); CREATE TABLE purged (id int PRIMARY KEY)")
    cluster.query("INSERT INTO purged SELECT generate_series(1, 20000); DELETE FROM purged")
    reach_write_limit(cluster)
    start_lsn = get_insert_lsn(cluster)
    with pytest.raises(errors.InsufficientResources):
        cluster.query("VACUUM purged")
    assert get_insert_lsn(cluster) - start_lsn < 20000
    cluster.set_store_faults()


def test_delayed_transaction_does_not_hold_a_buffer(start_cluster):
    cluster = start_cluster("--config=writer.bulk_publication_lag_mib=8", "--set=autovacuum=off")
    cluster.query(
        """CREATE TABLE loans (id int PRIMARY KEY);
           INSERT INTO loans SELECT generate_series(2, 20000, 2)"""
    )
    cluster.kill_nodes("writer1")
    cluster.start()
    cluster.flush()
    cluster.set_store_faults(block_uploads=True)
    with (
        cluster.connect(columnar="off") as application,
        closing(cluster.connect()) as loader,
        ThreadPoolExecutor(1) as pool,
    ):
        loader_pid = loader.info.backend_pid
        loader.execute(
            f"BEGIN; {WRITE_WAL} FROM generate_series(1, 3); INSERT INTO loans VALUES (1)"
        )
        wait_for_wait_event(application, loader_pid, "ClientRead")
        application.execute("SET statement_timeout = '20s'; SELECT pg_sleep(0.0)")
        for _ in range(20):
            application.execute(WRITE_WAL)
        try:
            with pause_processes(node.pid for node in cluster.list_nodes("storage")):
                insertion = pool.submit(loader.execute, "INSERT INTO loans VALUES (10001)")
                wait_for_wait_event(application, loader_pid, "DataFileRead", "WalThrottle")
                # The read of the index leaf processes interrupts every 20 ms.
                application.execute("SELECT pg_sleep(0.1)")
            wait_for_wait_event(application, loader_pid, "WalThrottle", "ClientRead")
            rows = application.execute("SELECT id FROM loans WHERE id = 10000").fetchall()
            assert rows == [(10000,)]
        finally:
            cluster.set_store_faults()
        insertion.result()


def test_bulk_transaction_fails_if_its_limit_stops_advancing(start_cluster):
    cluster = start_cluster(
        "--config=writer.bulk_publication_lag_mib=4", "--config=storage.request_timeout=10s"
    )
    cluster.query(WRITE_WAL)
    cluster.set_store_faults(block_uploads=True)
    with pytest.raises(errors.InsufficientResources, match="storage is too far behind"):
        cluster.query(f"SET statement_timeout = '60s'; {WRITE_WAL} FROM generate_series(1, 40)")
    cluster.set_store_faults()


def restart_writer_on_small_disk(cluster):
    cluster.kill_nodes("writer1")
    script = """mount -t tmpfs -o size=200m,mode=755 tmpfs "$1/nodes/writer1" &&
                "$0" local start writer1 --data-dir "$1" """
    arguments = [get_program("lakeshared"), cluster.directory]
    subprocess.run(["unshare", "--mount", "sh", "-c", script, *arguments], check=True)
    query_when_available(cluster, "SELECT 1")


def retain_wal_until_writes_fail(connection):
    connection.execute("SELECT pg_create_logical_replication_slot('idle', 'test_decoding')")
    with pytest.raises(errors.InsufficientResources, match="writes are refused"):
        for _ in range(600):
            connection.execute(WRITE_WAL)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_reloaded_wal_limits_apply_to_the_writer_disk(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--config=writer.backpressure_timeout=1s")
    restart_writer_on_small_disk(cluster)
    with cluster.connect() as connection:
        connection.execute("ALTER SYSTEM SET max_wal_size = '32MB'")
        connection.execute("SELECT pg_reload_conf()")
        retain_wal_until_writes_fail(connection)
        connection.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '16MB'")

        def get_checkpoint_count():
            return connection.execute("SELECT num_requested FROM pg_stat_checkpointer").fetchone()[
                0
            ]

        # Once a checkpoint covers the WAL of ALTER SYSTEM, PostgreSQL considers the server idle.
        expected_count = get_checkpoint_count() + 2
        wait_until(lambda: get_checkpoint_count() >= expected_count, "two checkpoints start", 60)
        connection.execute("SELECT pg_reload_conf()")
        query_when_available(cluster, WRITE_WAL)
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_slot_that_fills_the_writer_disk_refuses_writes_until_it_is_dropped(start_cluster):
    cluster = start_cluster("--set=max_wal_size=32MB", "--config=writer.backpressure_timeout=1s")
    restart_writer_on_small_disk(cluster)
    with cluster.connect() as connection:
        retain_wal_until_writes_fail(connection)
        connection.execute("SELECT pg_drop_replication_slot('idle')")
        query_when_available(cluster, WRITE_WAL)
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_subtransactions_write_nothing_beyond_the_limit(start_cluster):
    cluster = start_cluster(*LIMIT_OPTIONS)
    cluster.query("CREATE TABLE notes (note text); CREATE SEQUENCE ids")
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN; INSERT INTO notes VALUES (''); SAVEPOINT retry")
        reach_write_limit(cluster)
        start_lsn = get_insert_lsn(cluster)
        for statement in ["INSERT INTO notes VALUES (repeat('x', 1900))"] * 20 + [
            "SELECT setval('ids', 7)"
        ]:
            with pytest.raises((errors.QueryCanceled, errors.InsufficientResources)):
                connection.execute(f"SET LOCAL statement_timeout = 50; {statement}")
            connection.execute("ROLLBACK TO retry")
    assert get_insert_lsn(cluster) - start_lsn < 20000
    assert cluster.query("SELECT last_value FROM ids") == [(1,)]
    cluster.set_store_faults()
