"""Statements that need no writer, in a log outage that leaves storage or the reader behind."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.writer import pause_processes

LOG_NODES = ["log1", "log2", "log3"]
STORAGE_NODES = ["storage1", "storage2"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1", "--set=autovacuum=off")
    cluster.query("CREATE TABLE events AS SELECT unnest(ARRAY['first', 'second', 'third']) AS name")
    return cluster


@pytest.fixture
def storage_link(cluster):
    """Yields the faults of the connections from the storage nodes to the log nodes."""
    faults = LinkFaults()
    cluster.kill_nodes(*STORAGE_NODES)
    with ExitStack() as stack:
        for name in STORAGE_NODES:
            stack.enter_context(run_node_behind_proxies(cluster, name, LOG_NODES, faults))
        yield faults


@contextmanager
def stop_log_after_commit(cluster, storage_link, sql):
    """Commits `sql` and pauses the log. The reader has replayed the commit, and storage has not."""
    log_pids = [node.pid for node in cluster.list_nodes("log")]
    with cluster.connect() as writer, cluster.connect_to_reader() as observer:
        observer.execute("SET lakeshared.freshness_timeout = '2min'; SELECT")
        writer.execute(f"BEGIN; {sql}")
        storage_link.is_blocked = True
        writer.execute("COMMIT")
        observer.execute("SELECT")
        with pause_processes(log_pids), ExitStack() as stack:
            stack.callback(setattr, storage_link, "is_blocked", False)
            yield


def test_view_that_a_fetch_has_visited_still_requires_storage(cluster, storage_link, reader):
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
    reader.execute("SET lakeshared.columnar = off; SET statement_timeout = '60s'")
    reader.execute(f"SET lakeshared.freshness_timeout = '2min'; SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN; DECLARE names CURSOR FOR TABLE events; FETCH names")
    reader.execute("SET lakeshared.freshness_timeout = '3s'; SAVEPOINT attempt")
    change = """CREATE ROLE auditor; GRANT USAGE ON TYPE text TO PUBLIC;
        GRANT SET ON PARAMETER work_mem TO auditor"""
    with stop_log_after_commit(cluster, storage_link, change):
        # After a grant on a parameter, FETCH checks the one on `as_of` at the replay LSN.
        assert reader.execute("FETCH names").fetchall() == [("second",)]
        with suppress(errors.CannotConnectNow):
            reader.execute("RESET lakeshared.as_of")
        reader.execute("ROLLBACK TO attempt")
        assert reader.execute("FETCH names").fetchall() == [("third",)]


def test_superuser_keeps_its_snapshot_if_replay_cannot_reach_the_writers_last_answer(cluster):
    def connect_if_available():
        with suppress(psycopg.OperationalError):
            return cluster.connect_to_reader(columnar="off")

    faults, log_pids = LinkFaults(), [node.pid for node in cluster.list_nodes("log")]
    count_events = "SELECT count(*) FROM events"
    cluster.kill_nodes("reader1")
    with (
        run_node_behind_proxies(cluster, "reader1", LOG_NODES, faults),
        wait_until(connect_if_available, "the reader accepts connections") as reader,
    ):
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {count_events}")
        reader.execute("SET lakeshared.freshness_timeout = '20s'")
        faults.is_blocked = True
        cluster.query("DELETE FROM events")
        with pause_processes(log_pids):
            assert reader.execute(count_events).fetchall() == [(3,)]


def test_commit_drops_a_temporary_table_after_ddl_that_storage_lacks(cluster, storage_link, reader):
    reader.execute("BEGIN; CREATE TEMP TABLE results ON COMMIT DROP AS TABLE events")
    with (
        ThreadPoolExecutor() as executor,
        stop_log_after_commit(cluster, storage_link, "CREATE TABLE unrelated ()"),
    ):
        # `statement_timeout` does not apply to the commit.
        executor.submit(reader.execute, "COMMIT").result(timeout=5)


@pytest.mark.xfail(reason="COMMIT keeps the LSN of the session's last query", strict=False)
def test_commit_drops_a_temporary_table_after_a_query_of_ddl_that_storage_lacks(
    cluster, storage_link, reader
):
    reader.execute("BEGIN; CREATE TEMP TABLE results ON COMMIT DROP AS TABLE events")
    with cluster.connect() as writer, ThreadPoolExecutor() as executor, ExitStack() as stack:
        writer.execute("BEGIN; CREATE TABLE unrelated ()")
        storage_link.is_blocked = True
        stack.callback(setattr, storage_link, "is_blocked", False)
        writer.execute("COMMIT")
        reader.execute("SET LOCAL work_mem = '5MB'")
        stack.enter_context(pause_processes([node.pid for node in cluster.list_nodes("log")]))
        executor.submit(reader.execute, "COMMIT").result(timeout=5)


def test_held_cursor_survives_a_log_outage_with_a_type_that_storage_lacks(
    cluster, storage_link, reader
):
    cluster.query("CREATE TYPE event_kind AS ENUM ('payment', 'refund', 'fee')")
    cluster.query("CREATE TABLE kinds AS SELECT unnest(enum_range(NULL::event_kind))")
    reader.execute("SET lakeshared.columnar = off; DECLARE kinds CURSOR WITH HOLD FOR TABLE kinds")
    reader.execute("FETCH kinds; SET statement_timeout = '30s'")
    with stop_log_after_commit(cluster, storage_link, "CREATE TYPE unrelated AS ENUM ('fee')"):
        assert reader.execute("FETCH kinds").fetchall() == [("refund",)]
        with reader.transaction():
            assert reader.execute("FETCH kinds").fetchall() == [("fee",)]
