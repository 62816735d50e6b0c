"""Unlogged tables survive resignations, and stops during outages or with other nodes."""

import os
import signal
import threading
import time
from contextlib import ExitStack, closing

import pytest

from harness.cluster import list_paths, wait_until, watch_processes
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.store_proxy import record_store_requests
from harness.writer import (
    get_active_writer,
    pause_processes,
    query_when_available,
    wait_for_lease_expiry,
)

FAST_STORE = "--store-latency-ms=0..2"
CREATE_SESSIONS = "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) AS id"
COUNT_SESSIONS = "SELECT count(*) FROM sessions"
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


@pytest.mark.xfail(reason="the shutdown checkpoint needs a log majority", strict=False)
def test_stop_without_a_log_majority_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=10s")
    cluster.query(CREATE_SESSIONS)
    cluster.kill_nodes("log1", "log2")
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query(COUNT_SESSIONS) == [(1000,)]
