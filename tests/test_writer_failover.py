"""The writer without a log majority, its replacement, and backpressure."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import psycopg
import pytest
from psycopg import errors

from harness.cluster import run_program, wait_for_node_reports, wait_until, watch_processes
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.store_proxy import record_store_requests
from harness.suites import create_public_directory
from harness.writer import (
    block_disk_probe,
    fail_disk_writes,
    get_active_writer,
    list_postgres_pids,
    pause_processes,
    query_when_available,
)

LIST_IDS = "SELECT array_agg(id ORDER BY id) FROM events"
WRITE_WAL = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 19))"


def insert_when_available(cluster, event_id):
    query_when_available(cluster, f"INSERT INTO events VALUES ({event_id}) ON CONFLICT DO NOTHING")


def start_event_cluster(start_cluster, *options):
    cluster = start_cluster(*options)
    cluster.query("CREATE TABLE events (id int PRIMARY KEY)")
    return cluster


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_standby_takes_over_and_the_old_writer_becomes_a_standby(start_cluster, signal_number):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    writer_names = []
    for event_id in range(3):
        insert_when_available(cluster, event_id)
        with cluster.connect() as connection:
            writer_names.append(get_active_writer(cluster, connection))
        if event_id > 0:
            cluster.start_node(writer_names[-2])
        os.kill(cluster.get_node(writer_names[-1]).pid, signal_number)
        wait_until(lambda: cluster.get_node(writer_names[-1]).pid is None, "the writer has exited")
    assert writer_names[0] == writer_names[2] != writer_names[1]
    assert query_when_available(cluster, LIST_IDS) == [([0, 1, 2],)]


def test_paused_writer_acknowledges_nothing_and_serves_no_stale_read(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    reader, committer = cluster.connect(), cluster.connect()
    assert reader.execute(LIST_IDS).fetchall() == [(None,)]
    committer.execute("SET synchronous_commit = off; BEGIN; INSERT INTO events VALUES (1)")
    name = get_active_writer(cluster, reader)
    backend_pids = {reader.info.backend_pid, committer.info.backend_pid}
    # The two backends keep running, so no other process of the old writer can stop them.
    other_pids = {cluster.get_node(name).pid, *list_postgres_pids(cluster, name)} - backend_pids
    with pause_processes(other_pids):
        insert_when_available(cluster, 2)
        with pytest.raises(errors.CannotConnectNow, match="lease has expired"):
            reader.execute(LIST_IDS)
        with pytest.raises(errors.CannotConnectNow, match="lease has expired"):
            committer.execute("COMMIT")
    wait_until(lambda: "PostgreSQL exited" in cluster.read_log(name), "the old writer has stopped")
    assert cluster.query(LIST_IDS) == [([2],)]
    reader.close()
    committer.close()


def test_writes_fail_without_a_majority_and_resume_with_it(start_cluster):
    cluster = start_event_cluster(start_cluster)
    with cluster.connect() as connection:
        connection.execute("INSERT INTO events VALUES (1)")
        log_length = len(cluster.read_log("writer1"))
        cluster.kill_nodes("log1", "log2")
        wait_until(
            lambda: "no majority" in cluster.read_log("writer1")[log_length:],
            "the lease has expired",
        )
        with pytest.raises(errors.CannotConnectNow, match="no majority of log nodes"):
            connection.execute("INSERT INTO events VALUES (2)")
        with pytest.raises(psycopg.OperationalError, match="no majority of log nodes"):
            cluster.connect()
        cluster.start_node("log1")
        insert_when_available(cluster, 3)
        assert connection.execute(LIST_IDS).fetchall() == [([1, 3],)]


def test_unacknowledged_commit_ignores_cancel_and_termination_and_stays_invisible(start_cluster):
    cluster = start_event_cluster(start_cluster, "--config=log.lease=8s")
    committer, observer = cluster.connect(), cluster.connect(columnar="off")
    pid = committer.info.backend_pid
    get_wait_event = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}"
    committer.execute("SET synchronous_commit = off; BEGIN; INSERT INTO events VALUES (1)")
    # Loads every catalog page that the observer needs while the log is stopped.
    for sql in [get_wait_event, LIST_IDS, "SELECT pg_cancel_backend(0), pg_terminate_backend(0)"]:
        observer.execute(sql)
    log_pids = [node.pid for node in cluster.list_nodes("log")[:2]]
    with ThreadPoolExecutor(1) as pool, pause_processes(log_pids):
        commit = pool.submit(committer.execute, "COMMIT")
        wait_until(
            lambda: observer.execute(get_wait_event).fetchone() == ("SyncRep",), "COMMIT waits"
        )
        observer.execute(f"SELECT pg_cancel_backend({pid}), pg_terminate_backend({pid})")
        time.sleep(0.5)
        assert observer.execute(LIST_IDS).fetchall() == [(None,)]
        with pytest.raises(psycopg.OperationalError, match="outcome is unknown"):
            commit.result()
    wait_until(lambda: query_when_available(cluster, LIST_IDS) == [([1],)], "the commit is visible")
    observer.close()


def test_sequence_value_is_not_committed_before_the_record_that_covers_it(start_cluster):
    cluster = start_cluster("--config=log.lease=8s")
    cluster.query("CREATE SEQUENCE ids")
    logger, follower = cluster.connect(), cluster.connect()
    for _ in range(33):
        follower.execute("SELECT nextval('ids')")
    logger.execute("BEGIN; SELECT last_value FROM ids")
    with pause_processes(node.pid for node in cluster.list_nodes("log")):
        # This call logs the next 32 values, and the follower then takes one of them.
        logger.execute("SELECT nextval('ids')")
        with pytest.raises(psycopg.OperationalError, match="outcome is unknown"):
            follower.execute("SELECT nextval('ids')")
    logger.close()


def test_cached_sequence_value_is_not_committed_before_the_record_that_covers_it(start_cluster):
    cluster = start_cluster("--config=log.lease=4s")
    cluster.query("CREATE SEQUENCE ids CACHE 10")
    with cluster.connect() as connection:
        connection.execute("SELECT nextval('ids'), setval('ids', 1, false)")
        with pause_processes(node.pid for node in cluster.list_nodes("log")):
            connection.execute("BEGIN; SELECT nextval('ids'); ROLLBACK")
            with pytest.raises(psycopg.OperationalError, match="outcome is unknown"):
                connection.execute("SELECT nextval('ids')")


def test_full_log_disks_refuse_writes_and_keep_reads(start_cluster):
    cluster = start_event_cluster(
        start_cluster,
        f"--config=log.max_bytes={96 << 20}",
        "--config=writer.backpressure_timeout=1s",
    )
    # A log node with little space deletes published WAL at once.
    cluster.set_store_faults(block_uploads=True)
    with cluster.connect() as connection:
        with pytest.raises(errors.InsufficientResources, match="disks are full"):
            for _ in range(1000):
                connection.execute(WRITE_WAL)
        assert connection.execute(LIST_IDS).fetchall() == [(None,)]
    assert "disks are full" in cluster.wait_for_report_field("writer1", "problem")
    wait_until(
        lambda: cluster.get_node_reports()["log1"]["problem"] == "the data disk is full",
        "log1 is degraded",
    )
    cluster.set_store_faults()


def test_blocked_uploads_delay_bulk_writes_first_and_finally_refuse_all(start_cluster):
    cluster = start_event_cluster(
        start_cluster,
        "--config=writer.bulk_publication_lag_mib=4",
        "--config=writer.max_publication_lag_mib=16",
        "--config=writer.backpressure_timeout=1s",
    )
    write_bulk_wal = f"{WRITE_WAL} FROM generate_series(1, 40)"
    cluster.flush()
    cluster.set_store_faults(block_uploads=True)
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '3s'")
        with pytest.raises(errors.QueryCanceled):
            connection.execute(write_bulk_wal)
        connection.execute("RESET statement_timeout")
        connection.execute("INSERT INTO events VALUES (1)")
        with pytest.raises(errors.InsufficientResources, match="storage is too far behind"):
            for _ in range(40):
                connection.execute(WRITE_WAL)
        assert connection.execute(LIST_IDS).fetchall() == [([1],)]
        cluster.set_store_faults()
        cluster.flush()
        connection.execute("INSERT INTO events VALUES (2)")
        connection.execute(f"{WRITE_WAL} FROM generate_series(1, 16)")


def test_standby_replaces_a_starting_writer_that_reaches_no_storage_node(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    cluster.kill_nodes("writer1", "writer2")
    log_lengths = {name: len(cluster.read_log(name)) for name in ["writer1", "writer2"]}

    def is_elected(name):
        return "elected" in cluster.read_log(name)[log_lengths[name] :]

    faults = LinkFaults(is_blocked=True)
    with run_node_behind_proxies(cluster, "writer1", ["storage1", "storage2"], faults):
        wait_until(lambda: is_elected("writer1"), "writer1 wins")
        cluster.start_node("writer2")
        wait_until(lambda: is_elected("writer2"), "writer2 wins", 60)
        insert_when_available(cluster, 1)


def test_writer_without_storage_is_replaced_only_by_a_standby_that_has_storage(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    cluster.kill_nodes("writer1", "writer2")
    storage_names = ["storage1", "storage2"]
    writer_faults, standby_faults = LinkFaults(), LinkFaults(is_blocked=True)
    with ExitStack() as stack:
        stack.enter_context(
            run_node_behind_proxies(cluster, "writer1", storage_names, writer_faults)
        )
        insert_when_available(cluster, 1)
        session = stack.enter_context(closing(cluster.connect()))
        session.execute("SELECT true; SHOW lakeshared.health_problem")
        stack.enter_context(
            run_node_behind_proxies(cluster, "writer2", storage_names, standby_faults)
        )
        log_length = len(cluster.read_log("writer1"))
        writer_faults.is_blocked = True
        wait_until(
            lambda: "asking for a standby" in cluster.read_log("writer1")[log_length:],
            "writer1 notices the fault",
        )
        # A writer with a ready standby would resign after 5 s.
        time.sleep(7)
        assert session.execute("SELECT true").fetchone() == (True,)
        wait_until(
            lambda: "no storage" in session.execute("SHOW lakeshared.health_problem").fetchone()[0],
            "writer1 is degraded",
        )
        standby_faults.is_blocked = False
        wait_until(
            lambda: "a standby is ready" in cluster.read_log("writer1")[log_length:],
            "writer1 resigns",
        )
        insert_when_available(cluster, 2)
        with cluster.connect() as connection:
            assert get_active_writer(cluster, connection) == "writer2"
            assert connection.execute(LIST_IDS).fetchall() == [([1, 2],)]


def test_standby_replaces_a_writer_whose_start_stalls(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    cluster.kill_nodes("writer1", "writer2")
    config_text = cluster.config_path.read_text()
    with create_public_directory() as directory:
        # The postmaster blocks when it opens a FIFO that has no reader.
        os.mkfifo(directory / "pid")
        (directory / "pid").chmod(0o666)
        section = "[writer.postgres]\n"
        setting = f'external_pid_file = "{directory}/pid"\n'
        cluster.config_path.write_text(config_text.replace(section, section + setting))
        log_length = len(cluster.read_log("writer1"))
        cluster.start_node("writer1")
        wait_until(lambda: "elected" in cluster.read_log("writer1")[log_length:], "writer1 wins")
        cluster.config_path.write_text(config_text)
        cluster.start_node("writer2")
        try:
            insert_when_available(cluster, 1)
            wait_until(
                lambda: "did not start within" in cluster.read_log("writer1"),
                "writer1 logs the timeout",
            )
        finally:
            os.close(os.open(directory / "pid", os.O_RDWR))


@pytest.mark.parametrize("stops_during_start", [False, True])
def test_restart_after_a_clean_stop_uses_a_lowered_lease(start_cluster, stops_during_start):
    cluster = start_cluster("--config=log.lease=10m")
    if stops_during_start:
        cluster.run_local_command("stop", "writer1")
        # Without storage nodes, the elected writer cannot start PostgreSQL.
        cluster.kill_nodes("storage1", "storage2")
        log_length = len(cluster.read_log("writer1"))
        cluster.start_node("writer1")
        wait_until(lambda: "elected" in cluster.read_log("writer1")[log_length:], "writer1 wins")
    cluster.stop()
    options = [f"--data-dir={cluster.directory}", "--config=log.lease=2s"]
    run_program("lakeshared", "local", "up", *options, timeout=120)
    assert cluster.query("SELECT 1") == [(1,)]


def test_stop_during_an_election_releases_the_lease(start_cluster):
    cluster = start_cluster("--config=log.lease=10m")
    cluster.run_local_command("stop", "writer1")
    has_votes, has_exited = threading.Event(), threading.Event()

    def fetch_highest_term():
        names = ["log1", "log2", "log3"]
        reports = wait_for_node_reports(cluster.config_path, *names)
        return max(reports[name]["log"]["term"] for name in names)

    def stall_takeover(request):
        if request.method != "PUT" or fetch_highest_term() == previous_term:
            return True
        has_votes.set()
        return not has_exited.wait()

    previous_term = fetch_highest_term()
    with ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(cluster, stall_takeover))
        stack.callback(has_exited.set)
        candidate = stack.enter_context(cluster.run_node_process("writer1", config_path))
        wait_until(has_votes.is_set, "the candidate records its takeover")
        candidate.terminate()
        assert candidate.wait(timeout=120) == 0
    cluster.start_node("writer1")
    query_when_available(cluster, "SELECT pg_current_xact_id()")


def test_idle_servers_with_failed_disks_are_replaced(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1", "--readers=2")
    insert_when_available(cluster, 1)
    with cluster.connect() as connection:
        names = [get_active_writer(cluster, connection), "reader1"]
    writer, reader = map(cluster.get_node, names)
    have_exited = watch_processes([writer.pid, reader.pid])
    with fail_disk_writes(writer.data_directory), fail_disk_writes(reader.data_directory):
        wait_until(have_exited, f"{names} have exited")
    insert_when_available(cluster, 2)
    with cluster.connect_to_reader() as connection:
        assert connection.execute(LIST_IDS).fetchall() == [([1, 2],)]


def test_writers_with_hung_disks_give_up_the_lease(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    writers = cluster.list_nodes("writer")
    with block_disk_probe(writers[0].data_directory):
        with block_disk_probe(writers[1].data_directory):
            wait_until(
                lambda: all(
                    "waiting until the data disk" in cluster.read_log(node.name) for node in writers
                ),
                "both writers have released the lease",
            )
        insert_when_available(cluster, 1)
        with cluster.connect() as connection:
            assert get_active_writer(cluster, connection) == writers[1].name


def test_elected_standby_with_a_failed_disk_exits(start_cluster):
    cluster = start_event_cluster(start_cluster, "--standby-writers=1")
    cluster.kill_nodes("writer2")
    insert_when_available(cluster, 1)
    campaign_count = cluster.read_log("writer2").count("campaigning")
    cluster.start_node("writer2")
    wait_until(
        lambda: cluster.read_log("writer2").count("campaigning") > campaign_count,
        "writer2 campaigns",
    )
    standby = cluster.get_node("writer2")
    has_exited = watch_processes([standby.pid])
    with fail_disk_writes(standby.data_directory):
        cluster.kill_nodes("writer1")
        wait_until(has_exited, "writer2 has exited")
    cluster.start_node("writer2")
    assert query_when_available(cluster, LIST_IDS) == [([1],)]


def test_writer_restarts_after_a_transient_disk_error(start_cluster):
    cluster = start_event_cluster(start_cluster)
    writer = cluster.get_node("writer1")
    have_exited = watch_processes(list_postgres_pids(cluster, "writer1"))
    probe_path = writer.data_directory / "disk-probe"

    def create_probe_directory():
        with suppress(FileExistsError):
            probe_path.mkdir()
            return True

    wait_until(create_probe_directory, "the probe file is a directory")
    wait_until(have_exited, "PostgreSQL has exited")
    wait_until(lambda: "waiting until the data" in cluster.read_log("writer1"), "the node waits")
    probe_path.rmdir()
    insert_when_available(cluster, 1)
    assert cluster.get_node("writer1").pid == writer.pid
