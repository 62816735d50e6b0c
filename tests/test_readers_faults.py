"""Readers that start, fall behind or hold a snapshot while other nodes fail.

LAKESHARED_HOLD_SECONDS=1200 makes the long query last 20 minutes.
"""

import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import psycopg
import pytest
from psycopg import errors

from harness.cluster import get_program, list_process_tree, wait_until
from harness.ledger import QUERIES, compare_scan_paths, load_ledger, read_text_rows, run_write_mix
from harness.writer import get_active_writer, pause_processes, query_when_available

LOAN_COUNT = 20_000
HOLD_SECONDS = int(os.environ.get("LAKESHARED_HOLD_SECONDS", "20"))
LIST_EVENTS = "SELECT name FROM events ORDER BY name"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0", "--standby-writers=1")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    return cluster


@pytest.fixture
def reader(cluster):
    cluster.start("--readers=1")
    cluster.query("DROP TABLE IF EXISTS events; CREATE TABLE events (name text)")
    with cluster.connect_to_reader() as connection:
        connection.execute("SET lakeshared.freshness_timeout = '2min'")
        yield connection


def list_events(connection):
    results = []
    for mode in ["off", "require"]:
        connection.execute(f"SET lakeshared.columnar = {mode}")
        results.append([name for (name,) in connection.execute(LIST_EVENTS)])
    assert results[0] == results[1]
    return results[0]


def list_node_pids(cluster, *names):
    return [pid for name in names for pid in list_process_tree(cluster.get_node(name).pid)]


def find_active_writer(cluster):
    with cluster.connect() as connection:
        return get_active_writer(cluster, connection)


def test_readers_are_added_under_load_amid_open_transactions(cluster):
    cluster.start("--readers=0")
    assert cluster.reader_dsn == cluster.dsn
    cluster.query("CREATE TABLE events (name text)")
    sessions = {name: cluster.connect() for name in ["committed", "aborted", "prepared"]}
    for name, session in sessions.items():
        session.execute(f"BEGIN; SAVEPOINT first; INSERT INTO events VALUES ('{name}')")
    sessions["prepared"].execute("PREPARE TRANSACTION 'open'")
    old_nodes = cluster.list_nodes()
    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=8", "--rate=3000", "--time=600") as load:
        cluster.flush()
        cluster.start("--readers=2")
        assert cluster.list_nodes()[:-2] == old_nodes
        readers = [cluster.connect_to_reader(name=name) for name in ["reader1", "reader2"]]
        for sql, session, expected in [
            ("ROLLBACK", "aborted", []),
            ("COMMIT", "committed", ["committed"]),
            ("COMMIT PREPARED 'open'", "prepared", ["committed", "prepared"]),
        ]:
            sessions[session].execute(sql)
            sessions[session].close()
            assert [list_events(reader) for reader in readers] == [expected, expected]
        assert compare_scan_paths(readers[1], QUERIES) == []
        assert load.is_running()
    for reader in readers:
        reader.close()
    with pytest.raises(RuntimeError, match="local stop reader2"):
        cluster.start("--readers=1")
    cluster.run_local_command("stop", "reader2")


@pytest.mark.parametrize("fault", ["kill", "pause", "pause until the read"])
def test_session_survives_writer_failover(cluster, reader, fault):
    old_writer = find_active_writer(cluster)
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO events VALUES ('prepared'); PREPARE TRANSACTION 'p'")
    unfinished = cluster.connect()
    unfinished.execute("BEGIN; INSERT INTO events VALUES ('unfinished')")
    cluster.query("INSERT INTO events VALUES ('before')")
    assert list_events(reader) == ["before"]
    with pause_processes(list_node_pids(cluster, old_writer) if fault != "kill" else []):
        if fault == "kill":
            cluster.kill_nodes(old_writer)
        query_when_available(cluster, "SELECT 1")
        cluster.query("INSERT INTO events VALUES ('after')")
        if fault != "pause until the read":
            assert list_events(reader) == ["after", "before"]
    # Without an earlier read, the reader first asks the deposed writer, which has resumed.
    assert list_events(reader) == ["after", "before"]
    cluster.query("COMMIT PREPARED 'p'")
    assert list_events(reader) == ["after", "before", "prepared"]
    unfinished.close()


def test_session_survives_failures_of_storage_and_log_nodes(cluster, reader):
    expected = []
    for name in ["log1", "log2", "log3", "storage1", "storage2"]:
        cluster.kill_nodes(name, empty_disks=name.startswith("storage"))
        query_when_available(cluster, "SELECT 1")
        cluster.query("INSERT INTO events VALUES (%s)", [name])
        expected.append(name)
        assert list_events(reader) == expected
        assert compare_scan_paths(reader, QUERIES) == []
        cluster.start()
        wait_until(
            lambda: all(
                report.get("log", {}).get("is_verified", "error" not in report)
                for report in cluster.get_node_reports().values()
            ),
            "the node has recovered",
        )


@pytest.mark.parametrize(
    ("begin", "read"),
    [
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "TABLE events"),
        (
            "BEGIN; DECLARE held CURSOR FOR SELECT query_to_xml('TABLE events', true, true, '')",
            "FETCH held",
        ),
    ],
)
def test_snapshot_is_readable_if_the_log_stops_right_after_it(cluster, reader, begin, read):
    log_pids = list_node_pids(cluster, "log1", "log2", "log3")
    reader.execute("SET lakeshared.columnar = off; SET lakeshared.freshness_timeout = '20min'")
    with cluster.connect() as writer:
        for index in range(20):
            writer.execute(f"INSERT INTO events VALUES ('event {index}')")
        reader.execute(begin)
        with pause_processes(log_pids):
            assert "event 19" in str(reader.execute(read).fetchall())
    query_when_available(cluster, "SELECT 1")


@pytest.mark.parametrize("role", ["writer", "log"])
def test_statements_fail_while_freshness_is_unknown(cluster, reader, role):
    cluster.query("INSERT INTO events VALUES ('old')")
    reader.execute("SET lakeshared.freshness_timeout = '3s'")
    held = cluster.connect_to_reader(columnar="off")
    held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")

    def is_refused():
        try:
            assert reader.execute(LIST_EVENTS).fetchall() == [("old",)]
        except errors.CannotConnectNow as error:
            return "could not establish freshness" in str(error)
        return False

    names = [node.name for node in cluster.list_nodes(role)]
    with pause_processes(list_node_pids(cluster, *names)):
        wait_until(is_refused, "the writer's lease has expired")
        assert is_refused()
        assert held.execute(LIST_EVENTS).fetchall() == [("old",)]
        held.execute("COMMIT")
    query_when_available(cluster, "SELECT 1")
    wait_until(lambda: not is_refused(), "the reader answers again")
    held.close()


def test_plain_role_fetches_in_a_log_outage_and_keeps_its_snapshot(cluster, reader):
    cluster.query("""
        CREATE ROLE auditor; GRANT SELECT ON events TO auditor; INSERT INTO events VALUES ('old')
    """)
    reader.execute("SET ROLE auditor; SET lakeshared.columnar = off")
    reader.execute(f"""
        BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE names CURSOR FOR {LIST_EVENTS};
        SAVEPOINT attempt; SET lakeshared.freshness_timeout = '3s'; SET statement_timeout = '60s'
    """)
    log_pids = list_node_pids(cluster, "log1", "log2", "log3")
    with cluster.connect() as writer:
        for index in range(5):
            writer.execute(f"CREATE TABLE unrelated_{index} ()")
    with pause_processes(log_pids):
        with pytest.raises(errors.CannotConnectNow):
            wait_until(lambda: not reader.execute("SELECT 1"), "the writer's lease has expired")
        reader.execute("ROLLBACK TO attempt")
        assert reader.execute("FETCH names").fetchall() == [("old",)]
    query_when_available(cluster, "DELETE FROM events")
    assert reader.execute(LIST_EVENTS).fetchall() == [("old",)]


@pytest.mark.parametrize(
    ("begin", "end"),
    [
        ("BEGIN", "COMMIT"),
        ("BEGIN", "ROLLBACK TO ddl; COMMIT"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SET ROLE pg_read_all_data", "COMMIT"),
    ],
)
def test_cursor_survives_a_log_outage_with_ddl_that_storage_lacks(cluster, reader, begin, end):
    cluster.query("INSERT INTO events VALUES ('first'), ('second')")
    reader.execute("SET lakeshared.columnar = off; SET statement_timeout = '60s'")
    log_pids = list_node_pids(cluster, "log1", "log2", "log3")
    with cluster.connect() as writer:
        reader.execute(f"{begin}; DECLARE names CURSOR FOR {LIST_EVENTS}")
        reader.execute("SET lakeshared.freshness_timeout = '3s'; SAVEPOINT attempt")
        assert reader.execute("FETCH names").fetchall() == [("first",)]
        writer.execute("""
            BEGIN; INSERT INTO events VALUES ('third');
            SAVEPOINT ddl; GRANT USAGE ON TYPE text TO PUBLIC
        """)
        with pause_processes(list_node_pids(cluster, "storage1", "storage2")):
            writer.execute(end)
            with pause_processes(log_pids):
                with pytest.raises(errors.CannotConnectNow):
                    reader.execute("SELECT")
                reader.execute("ROLLBACK TO attempt")
                assert reader.execute("FETCH names").fetchall() == [("second",)]
    query_when_available(cluster, "SELECT 1")


def test_as_of_cursor_survives_a_log_outage_with_a_role_that_storage_lacks(cluster, reader):
    cluster.query("INSERT INTO events VALUES ('first'), ('second')")
    reader.execute("SET lakeshared.columnar = off; SET statement_timeout = '60s'")
    log_pids = list_node_pids(cluster, "log1", "log2", "log3")
    with cluster.connect() as writer, cluster.connect_to_reader() as observer:
        observer.execute("SET lakeshared.freshness_timeout = '2min'; SELECT")
        [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()")
        reader.execute(f"SET lakeshared.as_of = '{lsn}'")
        reader.execute(f"BEGIN; DECLARE names CURSOR FOR {LIST_EVENTS}")
        reader.execute("SET lakeshared.freshness_timeout = '3s'")
        assert reader.execute("FETCH names").fetchall() == [("first",)]
        writer.execute("BEGIN; CREATE ROLE unrelated")
        # This change makes FETCH check the grant on `lakeshared.as_of` again.
        writer.execute("GRANT SET ON PARAMETER work_mem TO unrelated")
        with pause_processes(list_node_pids(cluster, "storage1", "storage2")):
            writer.execute("COMMIT")
            # It waits until the reader has replayed the commit.
            observer.execute("SELECT")
            with pause_processes(log_pids):
                assert reader.execute("FETCH names").fetchall() == [("second",)]
    query_when_available(cluster, "SELECT 1")


def test_page_read_under_a_buffer_lock_can_be_canceled(cluster, reader):
    cluster.query("""
        ALTER TABLE events ADD tags int[], SET (autovacuum_enabled = off);
        CREATE INDEX ON events USING gin (tags)
    """)
    sql = "SELECT name FROM events WHERE tags @> '{1}'"
    reader.execute(f"SET lakeshared.columnar = off; SET enable_seqscan = off; {sql}")
    cluster.query("INSERT INTO events VALUES ('old', '{1}')")
    # The planner reads the metapage. The scan locks it while it reads the pending list.
    reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; EXPLAIN {sql}; SAVEPOINT attempt")
    with (
        pause_processes(list_node_pids(cluster, "storage1", "storage2")),
        pytest.raises(errors.QueryCanceled, match="under a buffer lock"),
    ):
        reader.execute(f"SET statement_timeout = '3s'; {sql}")
    reader.execute("ROLLBACK TO attempt")
    assert reader.execute(sql).fetchall() == [("old",)]


def test_statement_whose_wal_storage_lacks_fails_when_the_lease_expires(cluster, reader):
    reader.execute("SET lakeshared.freshness_timeout = '3s'; SET statement_timeout = '60s'")
    log_pids = list_node_pids(cluster, "log1", "log2", "log3")
    with cluster.connect() as writer:
        writer.execute("BEGIN; INSERT INTO events VALUES ('old')")
        with pause_processes(list_node_pids(cluster, "storage1", "storage2")):
            writer.execute("COMMIT")
            with pause_processes(log_pids), pytest.raises(errors.CannotConnectNow):
                reader.execute(LIST_EVENTS)
    query_when_available(cluster, "SELECT 1")


def test_parallel_worker_without_pages_fails_when_freshness_is_unknown(cluster, reader):
    cluster.query("""
        CREATE FUNCTION count_events() RETURNS bigint STABLE PARALLEL SAFE LANGUAGE plpgsql
        SET lakeshared.freshness_timeout = '3s' AS
        'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN (SELECT count(*) FROM events); END';
        INSERT INTO events VALUES ('old')
    """)
    reader.execute("""
        SET lakeshared.columnar = off; SET debug_parallel_query = on;
        SET statement_timeout = '60s'
    """)
    names = [node.name for node in cluster.list_nodes("writer", "storage")]
    waiting_sql = """SELECT FROM pg_stat_activity
                     WHERE backend_type = 'parallel worker' AND wait_event = 'advisory'"""
    with ThreadPoolExecutor() as executor, cluster.connect_to_reader() as locker:
        locker.execute("SELECT pg_advisory_lock(1)")
        result = executor.submit(reader.execute, "SELECT count_events()")
        wait_until(lambda: locker.execute(waiting_sql).rowcount, "the worker waits for the lock")
        with pause_processes(list_node_pids(cluster, *names)):
            locker.close()
            with pytest.raises(errors.CannotConnectNow, match="parallel worker"):
                result.result()
    query_when_available(cluster, "SELECT 1")


def test_cursor_of_a_function_waits_for_storage_without_a_writer(cluster, reader):
    cluster.query("INSERT INTO events VALUES ('old')")
    reader.execute("BEGIN; DO $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR TABLE events; END$$")
    reader.execute("SET statement_timeout = '8s'; SET lakeshared.freshness_timeout = '1s'")
    names = [node.name for role in ["writer", "storage"] for node in cluster.list_nodes(role)]
    with pause_processes(list_node_pids(cluster, *names)), pytest.raises(errors.QueryCanceled):
        reader.execute("FETCH c")
    query_when_available(cluster, "SELECT 1")


def test_snapshot_waits_for_storage_that_lags_for_seconds(cluster, reader):
    reader.execute("SELECT 1; RESET lakeshared.freshness_timeout; SET statement_timeout = '2s'")
    with (
        pause_processes(list_node_pids(cluster, "storage1", "storage2")),
        pytest.raises(errors.QueryCanceled),
    ):
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")


def test_read_fails_while_storage_lacks_its_wal(start_cluster):
    cluster = start_cluster(
        "--readers=1", "--config=storage.request_timeout=10s", "--config=storage.flush_interval=1h"
    )
    cluster.query("CREATE TABLE events AS SELECT 'old' AS name")
    with cluster.connect_to_reader(columnar="off") as held:
        held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT reading")
        cluster.kill_nodes("storage1", "storage2", empty_disks=True)
        with pause_processes(list_node_pids(cluster, "log1", "log2", "log3")):
            cluster.start_node("storage1")
            with pytest.raises(errors.IoError, match="no storage node answered"):
                held.execute(LIST_EVENTS)
        cluster.start()
        held.execute("ROLLBACK TO reading")
        assert held.execute(LIST_EVENTS).fetchall() == [("old",)]


def test_statement_waits_for_stalled_replay_and_then_fails(cluster, reader):
    [(replay_pid,)] = reader.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'"
    )
    reader.execute("BEGIN; SET LOCAL lakeshared.freshness_timeout = '2s'")
    with pause_processes([replay_pid]):
        cluster.query("INSERT INTO events VALUES ('new')")
        with pytest.raises(errors.CannotConnectNow):
            reader.execute(LIST_EVENTS)
    reader.execute("ROLLBACK")
    assert list_events(reader) == ["new"]


def test_reader_that_falls_behind_the_retained_log_starts_over(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=2s", "--config=log.segment_bytes=1048576")
    cluster.query("CREATE TABLE filler (value text)")
    with cluster.connect_to_reader() as reader:
        [(replay_pid,)] = reader.execute(
            "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'"
        )
    batch_count, batch_row_count = 15, 10_000
    row_count, flushed_lsns = batch_count * batch_row_count, []

    def is_log_trimmed():
        reports = [cluster.wait_for_report_field(name, "log") for name in ["log1", "log2", "log3"]]
        return all(report["start_lsn"] > flushed_lsns[-2] for report in reports)

    with pause_processes([replay_pid]):
        # This is more WAL than the socket buffers hold.
        for _ in range(batch_count):
            sql = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, %s)"
            cluster.query(sql, [batch_row_count])
            flushed_lsns.append(cluster.flush())
        wait_until(is_log_trimmed, "each log node has trimmed all but the last batch")

    def count_rows():
        try:
            with cluster.connect_to_reader() as reader:
                return reader.execute("SELECT count(*) FROM filler").fetchall()
        except psycopg.OperationalError:
            return None

    assert wait_until(count_rows, "the reader answers") == [(row_count,)]
    assert "was trimmed" in cluster.read_log("reader1")


def test_long_queries_outlast_retention_and_hold_nothing_back_on_the_writer(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=3s")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    cluster.query("CREATE TABLE hot AS SELECT generate_series(1, 1000) AS id, 0 AS value")
    cluster.flush(image_all_stripes=True)
    writer, fresh_reader = cluster.connect(columnar="off"), cluster.connect_to_reader()
    expected_rows = {name: read_text_rows(writer, sql) for name, sql in QUERIES.items()}
    expected_loans = sorted(writer.execute("SELECT loan_id, balance FROM loans"))
    initial_images = set(cluster.list_parquet_files("loans"))
    [(initial_size,)] = writer.execute("SELECT pg_relation_size('hot')")
    readers = [cluster.connect_to_reader(columnar=mode) for mode in ["off", "require"]]
    for reader in readers:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("DECLARE held CURSOR FOR SELECT loan_id, balance FROM loans")
    first_rows = [reader.execute("FETCH 10 FROM held").fetchall() for reader in readers]

    def churn_tables(seconds):
        options = ["--client=4", "--rate=1000", f"--time={seconds}"]
        with run_write_mix(cluster.dsn, LOAN_COUNT, *options) as load:
            while load.is_running():
                rows = writer.execute("UPDATE hot SET value = value + 1 RETURNING value").fetchall()
                assert fresh_reader.execute("SELECT value FROM hot").fetchall() == rows
                writer.execute("VACUUM (FREEZE) hot, loans")
                cluster.flush(image_all_stripes=True)
                time.sleep(HOLD_SECONDS / 60)
            load.wait_for_result()

    churn_tables(HOLD_SECONDS)
    assert writer.execute("SELECT pg_relation_size('hot')").fetchone()[0] <= 5 * initial_size
    # Only pinned files can give empty nodes this snapshot again.
    cluster.kill_nodes("scan1", "scan2", "storage1", "storage2", empty_disks=True)
    cluster.start()
    for reader, rows in zip(readers, first_rows, strict=True):
        assert sorted(rows + reader.execute("FETCH ALL FROM held").fetchall()) == expected_loans
        assert reader.execute("SELECT count(*), sum(value) FROM hot").fetchall() == [(1000, 0)]
        assert {name: read_text_rows(reader, sql) for name, sql in QUERIES.items()} == expected_rows
        reader.close()

    churn_tables(3)
    wait_until(
        lambda: not initial_images & set(cluster.list_parquet_files("loans")),
        "the images of the snapshot are deleted",
    )


@contextmanager
def run_reader_process(cluster, config_text, *options):
    """Runs a process named reader1 that `lakeshared local` does not manage."""
    config_path = cluster.directory / "copy.toml"
    config_path.write_text(config_text)
    command = [get_program("lakeshared"), "node", "reader1", f"--config={config_path}", *options]
    command.append(f"--data-dir={cluster.directory / 'nodes' / 'copy'}")
    with (
        (cluster.directory / "logs" / "copy.log").open("wb") as log_file,
        subprocess.Popen(command, stdout=log_file, stderr=log_file) as process,
    ):
        try:
            yield
        finally:
            process.terminate()


def replace_images(cluster):
    cluster.query("UPDATE counter SET value = value + 1")
    cluster.flush(image_all_stripes=True)
    return set(cluster.list_parquet_files("counter"))


def test_idle_reader_without_the_log_retains_nothing(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1", "--retention=3s")
    cluster.query("CREATE TABLE counter AS SELECT 0 AS value FROM generate_series(1, 1000)")
    cluster.kill_nodes("reader1")
    with ExitStack() as stack:
        config_text = cluster.config_path.read_text()
        for node in cluster.list_nodes("log"):
            unresponsive_server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            port = unresponsive_server.getsockname()[1]
            config_text = config_text.replace(f'"{node.address}"', f'"127.0.0.1:{port}"')
        stack.enter_context(run_reader_process(cluster, config_text))
        wait_until(lambda: "following the log" in cluster.read_log("copy"), "the reader runs")
        early_images = replace_images(cluster)
        wait_until(lambda: not early_images & replace_images(cluster), "old images are deleted")
        writer = stack.enter_context(cluster.connect(columnar="require"))
        assert writer.execute("SELECT count(*) FROM counter").fetchall() == [(1000,)]
        sql = "SELECT sum(dead_row_count) <= 1000 FROM lakeshared.tables"
        cluster.wait_for_deletion(lambda: cluster.query(sql) == [(True,)], "dead rows are dropped")


def test_second_reader_with_the_same_name_leaves_a_snapshot_pinned(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1", "--retention=8s")
    cluster.query("CREATE TABLE counter AS SELECT 0 AS value")
    pin_path = cluster.bucket_directory / "pins" / "reader1"
    with cluster.connect_to_reader(columnar="off") as held:
        held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        wait_until(pin_path.exists, "the first reader has a pin")
        with run_reader_process(cluster, cluster.config_path.read_text(), "--listen=127.0.2.2"):
            pin_versions = set()

            def has_retention_passed_repeatedly():
                replace_images(cluster)
                pin_versions.add(pin_path.read_bytes())
                return len(pin_versions) >= 20

            wait_until(lambda: "following the log" in cluster.read_log("copy"), "the copy runs")
            wait_until(has_retention_passed_repeatedly, "the pin has been renewed 20 times")
            assert held.execute("TABLE counter").fetchall() == [(0,)]
