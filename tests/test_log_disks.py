"""Log nodes whose disks hang or are full."""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import list_paths, wait_until
from harness.writer import pause_processes, query_when_available, wait_for_wait_event

FAST_STORE = "--store-latency-ms=0..2"


def list_commit_threads(pid):
    thread_ids = set()
    for path in list_paths(Path(f"/proc/{pid}"), "task/*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text() == "log-commit\n":
                thread_ids.add(int(path.parent.name))
    return thread_ids


def test_sessions_that_wait_for_a_hung_disk_end(start_cluster):
    cluster = start_cluster(FAST_STORE)
    node = cluster.get_node("log1")
    # The node blocks on the FIFO when it saves the next term.
    os.mkfifo(node.data_directory / "history.tmp")
    cluster.kill_nodes("writer1")
    cluster.start_node("writer1")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    wait_until(lambda: len(list_commit_threads(node.pid)) >= 3, "the writer has reconnected")
    thread_ids = list_commit_threads(node.pid)
    wait_until(
        lambda: len(thread_ids & list_commit_threads(node.pid)) == 1,
        "only the thread that writes remains",
        60,
    )
    cluster.kill_nodes("log1")


@contextmanager
def mount_small_log_disks(cluster):
    """Yields the data directories of the log nodes, which restart on them."""
    nodes = cluster.list_nodes("log")
    names = [node.name for node in nodes]
    cluster.kill_nodes(*names)
    with ExitStack() as stack:
        for node in nodes:
            directory = node.data_directory.resolve()
            original_directory = directory.rename(directory.with_suffix(".original"))
            directory.mkdir()
            options = ["-t", "tmpfs", "-o", "size=160m,mode=700", "tmpfs", directory]
            subprocess.run(["mount", *options], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            shutil.copytree(original_directory, directory, dirs_exist_ok=True)
            cluster.start_node(node.name)
        stack.callback(cluster.kill_nodes, *names, "writer1", "writer2")
        yield [node.data_directory for node in nodes]


def fill_disks(directories, free_mib):
    for directory in directories:
        with (directory / "filler").open("wb") as file:
            byte_count = shutil.disk_usage(directory).free - (free_mib << 20)
            os.posix_fallocate(file.fileno(), 0, byte_count)


def overflow_log_disks(cluster, directories):
    """The disks fill after the writer's last check, so the nodes must refuse a record."""
    pids = [node.pid for node in cluster.list_nodes("log")]
    # A write that starts in a term's first MiB can use the reserved space.
    cluster.query("SELECT pg_logical_emit_message(false, 'test', repeat('x', 2 << 20), true)")
    with cluster.connect() as connection, cluster.connect() as observer:
        [(start_lsn,)] = observer.execute("SELECT pg_current_wal_insert_lsn()")
        has_record = f"SELECT pg_current_wal_insert_lsn() - '{start_lsn}' > 16 << 20"
        with ThreadPoolExecutor(1) as pool:
            with pause_processes(pids):
                insertion = pool.submit(
                    connection.execute,
                    "SELECT pg_logical_emit_message(false, 'test', repeat('x', 16 << 20), true)",
                )
                wait_until(lambda: observer.execute(has_record).fetchone()[0], "the WAL has grown")
                fill_disks(directories, 62)
            with pytest.raises(psycopg.OperationalError):
                insertion.result()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_full_log_disks_keep_the_writer_and_allow_an_election(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        "--standby-writers=1",
        "--config=log.segment_bytes=1048576",
        "--config=log.lease=4s",
    )
    cluster.kill_nodes("writer2")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    cluster.query("SELECT pg_create_logical_replication_slot('idle', 'test_decoding')")
    cluster.query("CREATE UNLOGGED TABLE sessions AS SELECT 1")
    with mount_small_log_disks(cluster) as directories:
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.start_node("writer2")
        session = cluster.connect()
        assert session.execute("TABLE sessions").fetchall() == [(1,)]
        overflow_log_disks(cluster, directories)
        assert "the disk is full" in cluster.read_log("log1") + cluster.read_log("log2")
        # An impaired writer with a ready standby would resign after 5 s.
        time.sleep(8)
        assert session.execute("TABLE sessions").fetchall() == [(1,)]
        session.close()

        drop_slots = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
        cluster.kill_nodes("writer1")
        query_when_available(cluster, "SELECT 1")
        cluster.kill_nodes("writer2", "log1", "log2", "log3")
        for name in ["log1", "log2", "log3", "writer1"]:
            cluster.start_node(name)
        query_when_available(cluster, drop_slots)
        assert cluster.query("TABLE pg_replication_slots") == []


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_stop_with_full_log_disks_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        "--standby-writers=1",
        "--config=log.segment_bytes=1048576",
        "--config=log.lease=4s",
        "--config=writer.shutdown_timeout=20s",
    )
    cluster.kill_nodes("writer2")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    cluster.query("CREATE UNLOGGED TABLE sessions AS SELECT 1")
    with mount_small_log_disks(cluster) as directories:
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        overflow_log_disks(cluster, directories)
        cluster.run_local_command("stop", "writer1")
        cluster.start_node("writer2")
        assert query_when_available(cluster, "TABLE sessions") == [(1,)]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
@pytest.mark.xfail(reason="the removal is logged after the record that the nodes refuse")
def test_slot_is_dropped_without_a_restart_after_log_disks_refused_a_record(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        "--standby-writers=1",
        "--config=log.segment_bytes=1048576",
        "--config=log.lease=4s",
    )
    cluster.kill_nodes("writer2")
    query_when_available(cluster, "SELECT pg_create_physical_replication_slot('idle', true)")
    with mount_small_log_disks(cluster) as directories:
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        overflow_log_disks(cluster, directories)
        cluster.query("SELECT pg_drop_replication_slot('idle')")


def test_switches_pruning_and_large_old_rows_leave_the_reserve_of_the_log(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        f"--config=log.max_bytes={96 << 20}",
        "--config=writer.bulk_log_reserve_mib=32",
        "--config=writer.backpressure_timeout=1s",
        "--set=autovacuum=off",
    )
    cluster.query("SELECT pg_create_physical_replication_slot('idle', true)")
    cluster.query("""CREATE EXTENSION pageinspect; CREATE TABLE documents (body text);
        ALTER TABLE documents ALTER body SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
        INSERT INTO documents SELECT repeat('x', 20 << 20);
        CREATE TABLE purged AS SELECT generate_series(1, 100000) AS id""")
    with cluster.connect(columnar="off") as connection:

        def measure_refused_wal(sql):
            [(start_lsn,)] = connection.execute("SELECT pg_current_wal_insert_lsn()")
            with suppress(psycopg.errors.InsufficientResources):
                connection.execute(sql)
            measure_wal = f"SELECT pg_current_wal_insert_lsn() - '{start_lsn}'"
            return connection.execute(measure_wal).fetchone()[0]

        connection.execute("DELETE FROM purged")
        with pytest.raises(psycopg.errors.InsufficientResources):
            for _ in range(8):
                connection.execute("SELECT pg_create_restore_point('a'), pg_switch_wal()")
        assert measure_refused_wal("DELETE FROM documents") < 20000
        with pytest.raises(psycopg.errors.InsufficientResources):
            for _ in range(100):
                connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 1 << 19))")
        assert connection.execute("SELECT count(*) FROM purged").fetchall() == [(0,)]
        list_tuples = "SELECT FROM heap_page_items(get_raw_page('purged', 0)) WHERE lp_len > 0"
        assert connection.execute(list_tuples).rowcount > 0
        connection.execute("SELECT pg_drop_replication_slot('idle')")


def test_large_records_at_once_leave_the_reserve_of_the_log(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        f"--config=log.max_bytes={96 << 20}",
        "--config=writer.bulk_log_reserve_mib=32",
        "--config=writer.backpressure_timeout=1s",
    )
    cluster.query("SELECT pg_create_physical_replication_slot('idle', true)")
    # Each message is built before the wait, and only one fits beside the reserve.
    emit_message = """DO $$ DECLARE message bytea := repeat('x', 36 << 20); BEGIN
        PERFORM pg_advisory_lock_shared(1), pg_logical_emit_message(false, '', message);
    EXCEPTION WHEN insufficient_resources THEN END $$"""
    list_waiters = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    with ThreadPoolExecutor(4) as pool, cluster.connect() as connection:
        [(start_lsn,)] = connection.execute("SELECT pg_current_wal_insert_lsn()")
        connection.execute("SELECT pg_advisory_lock(1)")
        futures = [pool.submit(cluster.query, emit_message) for _ in range(4)]
        wait_until(lambda: connection.execute(list_waiters).rowcount == 4, "all sessions wait")
        connection.execute("SELECT pg_advisory_unlock(1)")
        for future in futures:
            future.result()
        count_messages = f"SELECT div(pg_current_wal_insert_lsn() - '{start_lsn}', 36 << 20)"
        assert connection.execute(count_messages).fetchall() == [(1,)]


def test_transactional_messages_that_reserve_their_xids_leave_the_reserve_of_the_log(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        f"--config=log.max_bytes={96 << 20}",
        "--config=log.lease=60s",
        "--config=writer.bulk_log_reserve_mib=32",
        "--config=writer.backpressure_timeout=1s",
        "--set=autovacuum=off",
    )
    # A reservation of XIDs ends with its CLOG page.
    cluster.query("""DO $$ BEGIN WHILE pg_current_xact_id()::text::int % 32768 < 32767 LOOP
        ROLLBACK; END LOOP; END $$""")
    cluster.query("SELECT pg_create_physical_replication_slot('idle', true)")
    emit_message = b"SELECT pg_logical_emit_message(true, '', repeat('x', 36 << 20))"
    with ExitStack() as stack:
        observer, *sessions = (stack.enter_context(closing(cluster.connect())) for _ in range(3))
        [(start_lsn,)] = observer.execute("SELECT pg_current_wal_insert_lsn()")
        with pause_processes([node.pid for node in cluster.list_nodes("log")[:2]]):
            for session in sessions:
                session.pgconn.send_query(emit_message)
                wait_for_wait_event(observer, session.info.backend_pid, "SyncRep")
        # Only one message fits beside the reserve.
        list_active = "SELECT FROM pg_stat_activity WHERE pid = ANY (%s) AND state = 'active'"
        pids = [session.info.backend_pid for session in sessions]
        wait_until(lambda: not observer.execute(list_active, [pids]).rowcount, "both sessions end")
        count_messages = f"SELECT div(pg_current_wal_insert_lsn() - '{start_lsn}', 36 << 20)"
        assert observer.execute(count_messages).fetchall() == [(1,)]


def test_open_transactions_that_have_switched_segments_leave_the_space_of_the_log(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        f"--config=log.max_bytes={128 << 20}",
        "--config=storage.flush_interval=1s",
        "--config=writer.bulk_log_reserve_mib=32",
        "--config=writer.backpressure_timeout=1s",
    )

    def try_statement(connection, sql):
        try:
            # The portal of a prepared statement outlasts its execution.
            return connection.execute(sql, prepare=True)
        except psycopg.errors.InsufficientResources:
            connection.execute("ROLLBACK; BEGIN")

    def run_in_open_transaction(stack, sql):
        connection = stack.enter_context(cluster.connect())
        connection.execute("BEGIN")
        wait_until(lambda: try_statement(connection, sql), f"the log has space for {sql!r}")

    with ExitStack() as stack:
        for _ in range(4):
            run_in_open_transaction(stack, "SELECT pg_switch_wal()")
        emit_message = "SELECT pg_logical_emit_message(false, '', repeat('x', 36 << 20))"
        run_in_open_transaction(stack, emit_message)
