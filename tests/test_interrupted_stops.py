"""Unlogged tables survive resignations, and stops during outages or with other nodes."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from harness.cluster import list_paths, wait_until, watch_processes
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.store_proxy import record_store_requests
from harness.writer import (
    get_active_writer,
    list_postgres_pids,
    pause_processes,
    query_when_available,
    wait_for_lease_expiry,
    wait_for_wait_event,
)

FAST_STORE = "--store-latency-ms=0..2"
LOG_NAMES = ["log1", "log2", "log3"]
LOG_OUTAGE_OPTIONS = [FAST_STORE, "--config=log.lease=6s", "--config=writer.shutdown_timeout=20s"]
CREATE_SESSIONS = "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) AS id"
COUNT_SESSIONS = "SELECT count(*) FROM sessions"
FIND_CHECKPOINTER = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
STOP_SIGNAL_SKEW_SECONDS = 10


def wait_for_message(cluster, name, text, log_offset=0):
    wait_until(lambda: text in cluster.read_log(name)[log_offset:], f"{name} logs {text!r}")


def wait_for_standby(cluster, name):
    wait_until(
        lambda: cluster.get_node_reports()[name]["health"] == "standby", f"{name} is a standby"
    )


def start_with_standby(start_cluster, *options):
    """Returns the cluster, in which writer1 has the table and writer2 is stopped."""
    cluster = start_cluster(FAST_STORE, "--standby-writers=1", *options)
    cluster.kill_nodes("writer2")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    cluster.query(CREATE_SESSIONS)
    return cluster


def stop_during_store_outage(cluster):
    """Returns the file of the table on the stopped writer's disk."""
    cluster.query(CREATE_SESSIONS)
    [(path,)] = cluster.query("SELECT pg_relation_filepath('sessions')")
    cluster.set_store_faults(block_uploads=True)
    cluster.run_local_command("stop", "writer1")
    return cluster.get_node("writer1").data_directory / "pgdata" / path


def test_next_start_uploads_the_rows_that_a_stop_could_not(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=15s")
    stop_during_store_outage(cluster)
    cluster.set_store_faults()
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]

    cluster.query("DROP TABLE sessions")
    table_path = stop_during_store_outage(cluster)
    content = table_path.read_bytes()
    table_path.write_bytes(content[:8160] + bytes(32) + content[8192:])
    cluster.set_store_faults()
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(0,)]
    assert "they fail their checksum" in cluster.read_log("writer1")


def test_writer_with_a_standby_serves_until_it_can_upload(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=log.lease=10s")
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    cluster.query("CREATE TABLE payments (amount int)")
    cluster.set_store_faults(block_uploads=True)
    writer_pid = cluster.get_node("writer1").pid
    has_exited = watch_processes([writer_pid])
    os.kill(writer_pid, signal.SIGTERM)
    wait_for_message(cluster, "writer1", "postponing the stop")
    cluster.query("INSERT INTO payments VALUES (1); INSERT INTO sessions VALUES (0)")
    cluster.set_store_faults()
    wait_until(has_exited, "writer1 has exited")
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1001,)]


def test_writer_that_resigns_for_lack_of_storage_passes_its_rows_on(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1", "--config=log.lease=10s")
    cluster.kill_nodes("writer1", "writer2")
    faults = LinkFaults()
    with run_node_behind_proxies(cluster, "writer1", ["storage1", "storage2"], faults):
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.query(CREATE_SESSIONS)
        log_offset = len(cluster.read_log("writer2"))
        cluster.start_node("writer2")
        faults.is_blocked = True
        wait_for_message(cluster, "writer2", "elected", log_offset)
        assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def test_backend_that_does_not_exit_delays_a_resignation_only_briefly(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1")
    cluster.kill_nodes("writer1", "writer2")
    faults = LinkFaults()
    with run_node_behind_proxies(cluster, "writer1", ["storage1", "storage2"], faults):
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.query(CREATE_SESSIONS)
        with closing(cluster.connect()) as session, pause_processes([session.info.backend_pid]):
            log_offset = len(cluster.read_log("writer2"))
            cluster.start_node("writer2")
            faults.is_blocked = True
            wait_for_message(cluster, "writer2", "elected", log_offset)


def test_slow_checkpoint_of_a_resignation_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1", "--config=log.lease=10s")
    cluster.kill_nodes("writer1", "writer2")
    faults = LinkFaults()
    with run_node_behind_proxies(cluster, "writer1", ["storage1", "storage2"], faults):
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.query(CREATE_SESSIONS)
        [(checkpointer_pid,)] = cluster.query(FIND_CHECKPOINTER)
        log_offsets = {name: len(cluster.read_log(name)) for name in ["writer1", "writer2"]}
        cluster.start_node("writer2")
        with pause_processes([checkpointer_pid]):
            faults.is_blocked = True
            wait_for_message(cluster, "writer1", "fast shutdown request", log_offsets["writer1"])
            # This outlasts the 10 s that sessions get.
            time.sleep(11)
        wait_for_message(cluster, "writer2", "elected", log_offsets["writer2"])
        assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def test_signalled_log_nodes_wait_for_the_successor_of_a_stopped_writer(start_cluster):
    cluster = start_with_standby(start_cluster)
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    writer_pid, standby_pid = (cluster.get_node(name).pid for name in ["writer1", "writer2"])
    log_pids = [node.pid for node in cluster.list_nodes("log")]
    has_writer_exited, have_log_nodes_exited = map(watch_processes, [[writer_pid], log_pids])
    # The paused standby is certain to be without a term when the writer's stop ends.
    with pause_processes([standby_pid]):
        signal_time = time.monotonic()
        os.kill(writer_pid, signal.SIGTERM)
        wait_until(has_writer_exited, "writer1 has exited")
        for pid in log_pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(have_log_nodes_exited, "the log nodes have exited")
        assert time.monotonic() - signal_time >= STOP_SIGNAL_SKEW_SECONDS


def test_writer_that_is_replaced_during_its_download_becomes_a_standby(start_cluster):
    cluster = start_with_standby(start_cluster)
    # The rows fill two parts.
    cluster.query("INSERT INTO sessions SELECT generate_series(1, 599000)")
    cluster.run_local_command("stop", "writer1")
    is_downloading, are_parts_deleted = threading.Event(), threading.Event()

    def stall_second_part(request):
        if "/writer/" in request.path and request.path.endswith("/1"):
            is_downloading.set()
            are_parts_deleted.wait()
        return True

    with ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(cluster, stall_second_part))
        stack.callback(are_parts_deleted.set)
        process = stack.enter_context(cluster.run_node_process("writer2", config_path))
        wait_until(is_downloading.is_set, "writer2 downloads the second part")
        with pause_processes([process.pid]):
            log_offset = len(cluster.read_log("writer2"))
            cluster.start_node("writer1")
            assert query_when_available(cluster, COUNT_SESSIONS) == [(600000,)]
            wait_until(
                lambda: not list_paths(cluster.bucket_directory, "writer/*/1"),
                "the second part is deleted",
            )
            are_parts_deleted.set()
        wait_until(
            lambda: process.poll() or "campaigning" in cluster.read_log("writer2")[log_offset:],
            "writer2 exits or campaigns",
        )
        assert process.poll() is None
        with cluster.connect() as connection:
            assert get_active_writer(cluster, connection) == "writer1"


def test_elections_do_not_enlarge_the_environment_of_the_server(start_cluster):
    """Linux starts no program with a variable of over 128 KiB, which 2,000 terms would fill."""
    cluster = start_cluster(FAST_STORE)
    byte_counts = set()
    for _ in range(3):
        cluster.run_local_command("stop", "writer1")
        cluster.start()
        postmaster_pid = list_postgres_pids(cluster, "writer1")[0]
        byte_counts.add(len(Path(f"/proc/{postmaster_pid}/environ").read_bytes()))
    assert len(byte_counts) == 1


def test_stop_waits_for_a_log_majority(start_cluster):
    cluster = start_cluster(FAST_STORE)
    cluster.query(CREATE_SESSIONS)
    writer_pid = cluster.get_node("writer1").pid
    has_exited = watch_processes([writer_pid])
    with closing(cluster.connect()) as session:
        session.execute("CREATE TEMPORARY TABLE notes (id int); BEGIN; DELETE FROM sessions")
        cluster.kill_nodes("log1", "log2")
        wait_for_lease_expiry(cluster)
        os.kill(writer_pid, signal.SIGTERM)
        wait_for_message(cluster, "writer1", "received fast shutdown request")
        # This outlasts every wait that writer.majority_timeout limits.
        time.sleep(3)
    cluster.start_node("log1")
    wait_until(has_exited, "writer1 has exited")
    wait_until(lambda: cluster.get_node("writer1").pid is None, "the lock of writer1 is free")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def test_stop_without_a_log_majority_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=10s")
    cluster.query(CREATE_SESSIONS)
    cluster.kill_nodes("log1", "log2")
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def test_stop_before_a_majority_has_the_first_record_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=24s")
    cluster.query(CREATE_SESSIONS)
    cluster.run_local_command("stop", "writer1")
    log_offset = len(cluster.read_log("writer1"))
    with pause_processes([node.pid for node in cluster.list_nodes("storage")]):
        cluster.start_node("writer1")
        wait_for_message(cluster, "writer1", "elected", log_offset)
        cluster.kill_nodes("log1", "log2")
    wait_for_message(cluster, "writer1", "ready to accept connections", log_offset)
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def stop_without_tablespace(start_cluster, is_location_empty):
    """Returns the cluster, and whether the stop has succeeded."""
    cluster = start_cluster(
        FAST_STORE, "--set=allow_in_place_tablespaces=on", "--set=autovacuum=off"
    )
    cluster.query("CREATE TABLESPACE archive LOCATION ''")
    cluster.query(f"{CREATE_SESSIONS}; CREATE INDEX ON sessions (id) TABLESPACE archive")
    cluster.query("CREATE DATABASE other")
    with cluster.connect(dbname="other") as connection:
        connection.execute(CREATE_SESSIONS)
    # The next server has no dirty page of the index, which would fail its last checkpoint.
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    [location] = (cluster.get_node("writer1").data_directory / "pgdata" / "pg_tblspc").iterdir()
    shutil.rmtree(location)
    if is_location_empty:
        location.mkdir(mode=0o755)
    else:
        location.symlink_to("absent")
    with suppress(RuntimeError):
        cluster.run_local_command("stop", "writer1")
        return cluster, True
    return cluster, False


@pytest.mark.xfail(reason="only the next writer notices", raises=AssertionError, strict=False)
def test_stop_fails_if_a_tablespace_has_lost_its_files(start_cluster):
    _, has_succeeded = stop_without_tablespace(start_cluster, is_location_empty=True)
    assert not has_succeeded


@pytest.mark.parametrize("is_location_empty", [False, True])
def test_unlogged_table_matches_its_index_after_a_stop_without_their_tablespace(
    start_cluster, is_location_empty
):
    cluster, _ = stop_without_tablespace(start_cluster, is_location_empty)
    cluster.start()
    with cluster.connect() as connection:
        expected_rows = connection.execute("SELECT id FROM sessions WHERE id + 0 = 7").fetchall()
        connection.execute("SET enable_seqscan = off")
        assert (
            connection.execute("SELECT id FROM sessions WHERE id = 7").fetchall() == expected_rows
        )


def test_lost_tablespace_keeps_the_unlogged_rows_of_other_databases(start_cluster):
    cluster, _ = stop_without_tablespace(start_cluster, is_location_empty=True)
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(0,)]
    with cluster.connect(dbname="other") as connection:
        assert connection.execute(COUNT_SESSIONS).fetchall() == [(1000,)]


def test_shutdown_of_only_the_server_without_a_log_majority_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=16s")
    cluster.query(CREATE_SESSIONS)
    postmaster_pid = list_postgres_pids(cluster, "writer1")[0]
    has_exited = watch_processes([postmaster_pid])
    cluster.kill_nodes("log1", "log2")
    os.kill(postmaster_pid, signal.SIGINT)
    wait_until(has_exited, "the postmaster has exited")
    cluster.start()
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def stop_during_commit(cluster, session, sql, log_names):
    """Kills `log_names` before they store the WAL of `sql`, stops the writer and starts all."""
    with closing(cluster.connect()) as observer:
        wait_for_wait_event(observer, session.info.backend_pid, "ClientRead")
        with pause_processes([cluster.get_node(name).pid for name in log_names]):
            session.pgconn.send_query(sql.encode())
            wait_for_wait_event(observer, session.info.backend_pid, "SyncRep")
            cluster.kill_nodes(*log_names)
    cluster.run_local_command("stop", "writer1")
    cluster.start()


@pytest.mark.parametrize(
    ("log_names", "expected_row"),
    [(LOG_NAMES[:2], (1, "new", 999, 1500)), (LOG_NAMES, (0, "old", 1000, 1000))],
)
def test_unlogged_rows_follow_the_outcome_of_a_commit_that_a_stop_interrupts(
    start_cluster, log_names, expected_row
):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS)
    cluster.query(f"""{CREATE_SESSIONS}; CREATE INDEX ON sessions USING gist (point(id, id));
        CREATE UNLOGGED TABLE replaced AS SELECT 'old' AS version; CREATE TABLE payments ()""")
    with closing(cluster.connect()) as session:
        session.execute("""BEGIN; INSERT INTO payments DEFAULT VALUES;
            UPDATE sessions SET id = id + 1000 WHERE id <= 500; DELETE FROM sessions WHERE id = 501;
            TRUNCATE replaced; INSERT INTO replaced VALUES ('new')""")
        stop_during_commit(cluster, session, "COMMIT", log_names)
    summarize = """SELECT (SELECT count(*) FROM payments), (TABLE replaced), count(*), max(id)
        FROM sessions WHERE point(id, id) <@ box '(0,0),(1e6,1e6)'"""
    with cluster.connect() as connection:
        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        assert connection.execute(summarize).fetchall() == [expected_row]
        connection.execute("DELETE FROM sessions")
    # The log now ends with another writer's WAL, which outdates the saved files.
    cluster.kill_nodes("writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(0,)]


def test_stop_whose_multixact_reaches_no_log_node_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS)
    cluster.query(CREATE_SESSIONS)
    lock_rows = "SELECT FROM sessions FOR SHARE"
    with closing(cluster.connect()) as owner, closing(cluster.connect()) as session:
        owner.execute(f"BEGIN; {lock_rows}")
        session.execute("BEGIN; SELECT pg_current_xact_id()")
        stop_during_commit(cluster, session, f"{lock_rows}; COMMIT", LOG_NAMES)
    assert cluster.query("DELETE FROM sessions RETURNING 1") == 1000 * [(1,)]


@pytest.mark.parametrize(("log_names", "expected_sum"), [(LOG_NAMES[:2], 2500), (LOG_NAMES, 0)])
def test_multixacts_of_an_interrupted_commit_keep_their_members(
    start_cluster, log_names, expected_sum
):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS, "--readers=1")
    cluster.query("""CREATE TABLE loans AS SELECT 0 AS balance; CREATE UNLOGGED TABLE carts AS
        SELECT generate_series(1, 2500) AS id, 0 AS total; CREATE INDEX ON carts (id)""")
    with ExitStack() as stack:
        owner, session = (stack.enter_context(closing(cluster.connect())) for _ in range(2))
        # Each row has another locker, so their multixacts exceed a page of offsets.
        owner.execute("""BEGIN; DO $$ BEGIN FOR cart_id IN 1..2500 LOOP BEGIN
            PERFORM FROM carts WHERE id = cart_id FOR KEY SHARE; EXCEPTION WHEN raise_exception THEN
        END; END LOOP; END $$""")
        session.execute("BEGIN; UPDATE loans SET balance = 1; UPDATE carts SET id = 0 WHERE false")
        stop_during_commit(cluster, session, "UPDATE carts SET total = 1; COMMIT", log_names)
    with cluster.connect() as owner, cluster.connect() as session:
        owner.execute("BEGIN; SELECT FROM loans FOR KEY SHARE")
        session.execute("UPDATE loans SET balance = 7")
        owner.execute("COMMIT")
    # The next writer reads the multixacts from storage.
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query("SELECT count(*), sum(total) FROM carts") == [(2500, expected_sum)]
    assert cluster.query("TABLE loans") == [(7,)]


def test_stop_while_a_page_split_waits_for_the_log_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS, "--set=shared_buffers=4MB", "--set=autovacuum=off")
    cluster.query(f"""{CREATE_SESSIONS}; CREATE EXTENSION amcheck;
        CREATE TABLE loans WITH (fillfactor = 10) AS SELECT generate_series(1, 1000) AS id;
        CREATE FUNCTION widen(id int) RETURNS text IMMUTABLE RETURN
            (SELECT string_agg(md5(id || ' ' || part), '') FROM generate_series(1, 60) AS part);
        CREATE INDEX wide_index ON sessions (widen(id))""")
    # Nearly every new buffer is for a split, and one of them must evict a page of `loans`.
    sql = "DELETE FROM loans; INSERT INTO sessions SELECT generate_series(1001, 100000)"
    with closing(cluster.connect()) as session:
        session.execute("BEGIN; INSERT INTO sessions VALUES (0); INSERT INTO loans VALUES (0)")
        stop_during_commit(cluster, session, sql, LOG_NAMES)
    cluster.query("SELECT bt_index_check('wide_index', heapallindexed => true)")
    cluster.query("VACUUM sessions")
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def test_stop_while_a_parallel_worker_waits_for_the_log_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS)
    cluster.query(f"""{CREATE_SESSIONS}; CREATE FUNCTION flush_after_lock() RETURNS pg_lsn
        PARALLEL SAFE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1);
        RETURN pg_logical_emit_message(false, '', '', true); END $$""")
    find_worker = """SELECT FROM pg_stat_activity
        WHERE backend_type = 'parallel worker' AND wait_event = %s"""
    with ExitStack() as stack:
        observer, session = (stack.enter_context(closing(cluster.connect())) for _ in range(2))
        observer.execute("SELECT pg_advisory_lock(1)")
        session.execute("SET debug_parallel_query = on")
        session.pgconn.send_query(b"SELECT flush_after_lock()")
        wait_until(lambda: observer.execute(find_worker, ["advisory"]).rowcount, "a worker runs")
        with pause_processes([cluster.get_node(name).pid for name in LOG_NAMES]):
            observer.execute("SELECT pg_advisory_unlock(1)")
            wait_until(lambda: observer.execute(find_worker, ["SyncRep"]).rowcount, "it waits")
            cluster.kill_nodes(*LOG_NAMES)
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def test_stop_while_a_backend_waits_for_a_lightweight_lock_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(*LOG_OUTAGE_OPTIONS)
    cluster.query(CREATE_SESSIONS)
    with ExitStack() as stack:
        observer, *sessions = (stack.enter_context(closing(cluster.connect())) for _ in range(3))
        wait_for_wait_event(observer, sessions[0].info.backend_pid, "ClientRead")
        with pause_processes([cluster.get_node(name).pid for name in LOG_NAMES[:2]]):
            for session, wait_event in zip(sessions, ["SyncRep", "AutoFile"], strict=True):
                session.pgconn.send_query(b"ALTER SYSTEM SET work_mem = '5MB'")
                wait_for_wait_event(observer, session.info.backend_pid, wait_event)
            cluster.kill_nodes(*LOG_NAMES[:2])
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]


def test_standby_waits_for_an_upload_that_outlasts_the_stop(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=8s")
    cluster.run_local_command("stop", "writer1")
    is_upload_allowed = threading.Event()
    is_upload_allowed.set()

    def refuse_saved_parts(request):
        is_part = request.method == "PUT" and "/writer/" in request.path
        return not (is_part and request.path.endswith("/0")) or is_upload_allowed.is_set()

    with ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(cluster, refuse_saved_parts))
        writer = stack.enter_context(cluster.run_node_process("writer1", config_path))
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.start_node("writer2")
        wait_for_standby(cluster, "writer2")
        log_offset = len(cluster.read_log("writer1"))
        is_upload_allowed.clear()
        writer.terminate()
        wait_for_message(cluster, "writer1", "cannot save unlogged relations", log_offset)
        # The standby would be elected once log.lease has passed.
        time.sleep(4)
        is_upload_allowed.set()
        assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]
        writer.wait(timeout=120)


def test_writer_that_reaches_no_log_node_still_waits_for_its_upload(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=14s")
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    writer_pid = cluster.get_node("writer1").pid
    has_exited = watch_processes([writer_pid])
    # The writer learns of the standby within a few exchanges of statuses.
    time.sleep(3)
    cluster.kill_nodes(*LOG_NAMES)
    cluster.set_store_faults(block_uploads=True)
    os.kill(writer_pid, signal.SIGTERM)
    wait_until(
        lambda: has_exited() or "postponing the exit" in cluster.read_log("writer1"),
        "writer1 exits or waits",
    )
    assert not has_exited()
    cluster.set_store_faults()
    wait_until(has_exited, "writer1 has exited")
    for name in LOG_NAMES:
        cluster.start_node(name)
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def test_standby_waits_for_an_upload_during_which_all_log_nodes_restart(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=log.lease=4s")
    cluster.run_local_command("stop", "writer1")
    is_uploading, is_upload_allowed = threading.Event(), threading.Event()

    def refuse_saved_parts(request):
        if request.method == "PUT" and "/writer/" in request.path and request.path.endswith("/0"):
            is_uploading.set()
            return is_upload_allowed.is_set()
        return True

    with ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(cluster, refuse_saved_parts))
        writer = stack.enter_context(cluster.run_node_process("writer1", config_path))
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.start_node("writer2")
        wait_for_standby(cluster, "writer2")
        writer.terminate()
        wait_until(is_uploading.is_set, "writer1 uploads")
        cluster.kill_nodes(*LOG_NAMES)
        for name in LOG_NAMES:
            cluster.start_node(name)
        # The standby would be elected once log.lease has passed.
        time.sleep(7)
        is_upload_allowed.set()
        assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]
        writer.wait(timeout=120)


def test_writer_exits_during_an_outage_if_its_standby_has_just_stopped(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=14s")

    def announce_stop():
        """Load can delay the standby's last status until it has exited."""
        # The status of its previous process must expire, or it counts as a second standby.
        time.sleep(2)
        log_offsets = {name: len(cluster.read_log(name)) for name in ["writer1", "writer2"]}
        cluster.start_node("writer2")
        wait_for_message(cluster, "writer2", "campaigning", log_offsets["writer2"])
        cluster.run_local_command("stop", "writer2")
        return "the standby has stopped" in cluster.read_log("writer1")[log_offsets["writer1"] :]

    wait_until(announce_stop, "writer1 has learned of the stop")
    cluster.kill_nodes(*LOG_NAMES)
    cluster.set_store_faults(block_uploads=True)
    writer_pid = cluster.get_node("writer1").pid
    has_exited = watch_processes([writer_pid])
    os.kill(writer_pid, signal.SIGTERM)
    wait_until(has_exited, "writer1 has exited")
    wait_until(lambda: cluster.get_node("writer1").pid is None, "the lock of writer1 is free")
    cluster.set_store_faults()
    for name in [*LOG_NAMES, "writer1"]:
        cluster.start_node(name)
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def stop_both_writers_during_store_outage(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=15s")
    cluster.query("DROP TABLE sessions")
    # The killed standby no longer postpones the stop.
    stop_during_store_outage(cluster)
    return cluster


@pytest.mark.parametrize("is_stopped_again", [False, True])
def test_standby_waits_for_the_upload_of_a_restarted_writer(start_cluster, is_stopped_again):
    cluster = stop_both_writers_during_store_outage(start_cluster)
    log_offset = len(cluster.read_log("writer1"))
    cluster.start_node("writer1")
    wait_for_message(cluster, "writer1", "other writers wait", log_offset)
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    if is_stopped_again:
        wait_for_message(cluster, "writer1", "another writer node is running", log_offset)
        os.kill(cluster.get_node("writer1").pid, signal.SIGTERM)
        wait_for_message(cluster, "writer1", "postponing the exit", log_offset)
    cluster.set_store_faults()
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]


def block_read_of_saved_files(cluster):
    """The upload opens this file of writer1, and a FIFO blocks that like a hung tablespace."""
    data_directory = cluster.get_node("writer1").data_directory
    os.mkfifo(data_directory / "pgdata" / "lakeshared_unconfirmed_multixacts")


def test_standby_takes_over_if_a_read_blocks_the_stop(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=15s")
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    block_read_of_saved_files(cluster)
    log_offset = len(cluster.read_log("writer2"))
    os.kill(cluster.get_node("writer1").pid, signal.SIGTERM)
    wait_for_message(cluster, "writer2", "elected", log_offset)
    assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]
    cluster.kill_nodes("writer1")


def test_standby_takes_over_if_a_read_blocks_the_upload_of_a_restarted_writer(start_cluster):
    cluster = stop_both_writers_during_store_outage(start_cluster)
    block_read_of_saved_files(cluster)
    cluster.set_store_faults()
    log_offset = len(cluster.read_log("writer1"))
    cluster.start_node("writer1")
    wait_for_message(cluster, "writer1", "other writers wait", log_offset)
    cluster.start_node("writer2")
    assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]
    cluster.kill_nodes("writer1")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="the kernel lacks FUSE")
def test_standby_takes_over_if_a_tablespace_hangs_before_the_stop(start_cluster, tmp_path):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=5s")
    log_offsets = {name: len(cluster.read_log(name)) for name in ["writer1", "writer2"]}
    cluster.start_node("writer2")
    wait_for_standby(cluster, "writer2")
    # Each access blocks until `cat` exits, because it answers no FUSE request.
    script = """exec 3<>/dev/fuse && mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 \
        hung "$0" && echo mounted && exec cat"""
    command = ["unshare", "--mount", "sh", "-c", script, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"mounted\n"
        writer = cluster.get_node("writer1")
        link_path = writer.data_directory / "pgdata" / "pg_tblspc" / "99999"
        link_path.symlink_to(f"/proc/{process.pid}/root{tmp_path}")
        os.kill(writer.pid, signal.SIGTERM)
        wait_for_message(cluster, "writer2", "elected", log_offsets["writer2"])
        assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]
    wait_for_message(cluster, "writer1", "relations are not saved", log_offsets["writer1"])


def start_standby_without_the_stopped_writer(start_cluster):
    cluster = stop_both_writers_during_store_outage(start_cluster)
    cluster.set_store_faults()
    cluster.start_node("writer2")
    wait_for_message(cluster, "writer2", "waiting for writer1")
    return cluster


def test_writer_that_starts_without_the_stopped_one_keeps_unlogged_rows(start_cluster):
    cluster = start_standby_without_the_stopped_writer(start_cluster)
    # Each further election would extend the log's history of terms.
    time.sleep(7)
    assert "elected" not in cluster.read_log("writer2").partition("waiting for writer1")[2]
    # A rare one shows a change of the log that writer2 has missed.
    wait_until(
        lambda: cluster.read_log("writer2").count("waiting for writer1") > 1,
        "writer2 campaigns again",
        180,
    )
    cluster.start_node("writer1")
    assert query_when_available(cluster, COUNT_SESSIONS) == [(1000,)]
    # The stored owner does not delay the failover after a later crash.
    cluster.query("INSERT INTO sessions VALUES (0)")
    cluster.kill_nodes("writer1", "writer2")
    cluster.start_node("writer2")
    assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]


@pytest.mark.parametrize("is_node_replaced", [False, True])
def test_operator_can_give_up_the_rows_of_a_stopped_writer(start_cluster, is_node_replaced):
    cluster = start_standby_without_the_stopped_writer(start_cluster)
    if is_node_replaced:
        cluster.kill_nodes("writer1", empty_disks=True)
        cluster.start_node("writer1")
    else:
        pattern = r"create the empty object (\S+) "
        match = wait_until(lambda: re.search(pattern, cluster.read_log("writer2")), "it is named")
        path = cluster.bucket_directory / match[1]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]


def test_blocked_upload_is_cancelled_without_a_read_of_the_data_disk(start_cluster):
    cluster = stop_both_writers_during_store_outage(start_cluster)
    block_read_of_saved_files(cluster)
    cluster.set_store_faults()
    log_offset = len(cluster.read_log("writer1"))
    cluster.start_node("writer1")
    wait_for_message(cluster, "writer1", "other writers wait", log_offset)
    (cluster.get_node("writer1").data_directory / "pgdata" / "lakeshared_shutdown_lsn").unlink()
    cluster.start_node("writer2")
    assert query_when_available(cluster, COUNT_SESSIONS) == [(0,)]
    cluster.kill_nodes("writer1")


def test_node_exits_with_a_failure_unless_it_has_uploaded_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=15s")
    cluster.kill_nodes("writer1")
    with cluster.run_node_process("writer1", cluster.config_path) as writer:
        query_when_available(cluster, CREATE_SESSIONS)
        cluster.set_store_faults(block_uploads=True)
        writer.terminate()
        assert writer.wait(timeout=120) == 1
    assert "the unlogged relations are only on this node's disk" in cluster.read_log("writer1")
    cluster.set_store_faults()


@pytest.mark.xfail(
    reason="a request after the upload fails the stop", raises=AssertionError, strict=False
)
def test_node_exits_with_success_if_the_store_fails_after_its_upload(start_cluster):
    is_uploaded = threading.Event()

    def forward_until_upload(request):
        is_forwarded = not is_uploaded.is_set()
        if request.method == "PUT" and re.search("/writer/.*/0$", request.path):
            is_uploaded.set()
        return is_forwarded

    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=6s")
    cluster.kill_nodes("writer1")
    with (
        record_store_requests(cluster, forward_until_upload) as (config_path, _),
        cluster.run_node_process("writer1", config_path) as writer,
    ):
        query_when_available(cluster, CREATE_SESSIONS)
        writer.terminate()
        exit_status = writer.wait(timeout=120)
    cluster.start_node("writer1")
    [(row_count,)] = query_when_available(cluster, COUNT_SESSIONS)
    assert (row_count, exit_status) == (1000, 0)


def test_local_stop_fails_if_no_other_writer_would_wait_for_the_upload(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=10s")
    cluster.query(CREATE_SESSIONS)
    cluster.kill_nodes(*LOG_NAMES)
    cluster.set_store_faults(block_uploads=True)
    with pytest.raises(RuntimeError, match="writer1 has stopped: the unlogged relations"):
        cluster.run_local_command("stop", "writer1")
    cluster.set_store_faults()


@pytest.mark.xfail(
    reason="a stop that reaches no other node equals a crash", raises=AssertionError, strict=False
)
def test_stop_without_the_log_and_the_store_keeps_other_writers_waiting(start_cluster):
    cluster = start_with_standby(start_cluster, "--config=writer.shutdown_timeout=10s")
    cluster.kill_nodes(*LOG_NAMES)
    cluster.set_store_faults(block_uploads=True)
    with suppress(RuntimeError):
        cluster.run_local_command("stop", "writer1")
    cluster.set_store_faults()
    log_offset = len(cluster.read_log("writer2"))
    for name in [*LOG_NAMES, "writer2"]:
        cluster.start_node(name)
    pattern = "waiting for writer1|ready to accept connections"
    match = wait_until(
        lambda: re.search(pattern, cluster.read_log("writer2")[log_offset:]), "writer2 is elected"
    )
    assert match[0] == "waiting for writer1"
