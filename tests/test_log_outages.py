"""Sessions on a writer that loses its log majority and regains it."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import psycopg
import pytest
from psycopg import errors, sql

from harness.cluster import get_program, run_program, wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.stock import run_stock_server
from harness.writer import (
    get_active_writer,
    pause_log_majority,
    pause_processes,
    query_when_available,
    wait_for_lease_expiry,
    wait_for_wait_event,
)

BEGIN_SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
REPLY_TIMEOUT = 40


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # The lease leaves time to start statements after the log nodes are paused.
    return start_module_cluster(
        "--config=log.lease=8s", "--set=autovacuum=off", "--set=shared_buffers=16MB"
    )


@pytest.fixture
def open_session(cluster):
    with ExitStack() as stack:

        def connect_to_writer():
            connection = cluster.connect(columnar="off")
            stack.callback(connection.close)
            return connection

        yield connect_to_writer


@contextmanager
def expire_lease(cluster):
    with pause_log_majority(cluster):
        wait_for_lease_expiry(cluster)
        yield


def test_refused_serializable_snapshot_leaves_conflict_tracking_intact(cluster, open_session):
    observer, older, first, second, refused = (open_session() for _ in range(5))
    observer.execute("CREATE TABLE accounts AS SELECT generate_series(1, 2) AS id, 50 AS balance")
    # The end of this transaction makes PostgreSQL recompute the oldest serializable xmin.
    older.execute(f"{BEGIN_SERIALIZABLE}; SELECT 1")
    observer.execute("SELECT pg_current_xact_id()")
    first.execute(f"{BEGIN_SERIALIZABLE}; SELECT sum(balance) FROM accounts")
    with expire_lease(cluster), pytest.raises(errors.CannotConnectNow):
        refused.execute(f"{BEGIN_SERIALIZABLE}; SELECT 1")
    refused.execute("ROLLBACK")
    older.execute("COMMIT")
    second.execute(f"{BEGIN_SERIALIZABLE}; SELECT sum(balance) FROM accounts")
    second.execute("UPDATE accounts SET balance = -50 WHERE id = 2; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        first.execute("UPDATE accounts SET balance = -50 WHERE id = 1; COMMIT")


def test_only_a_snapshot_from_before_the_outage_can_be_read(cluster, open_session):
    cluster.query("CREATE TABLE rates (rate int DEFAULT 7); INSERT INTO rates DEFAULT VALUES")
    cluster.flush()
    earlier, later = open_session(), open_session()
    earlier.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    later.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT retry")
    with expire_lease(cluster):
        assert earlier.execute("TABLE rates").fetchall() == [(7,)]
        earlier.execute("SET debug_parallel_query = on")
        assert earlier.execute("TABLE rates").fetchall() == [(7,)]
        for statement in ["TABLE rates", "TABLE rates", "LOCK missing_table", "NOTIFY rates"]:
            with pytest.raises(errors.CannotConnectNow):
                later.execute(statement)
            later.execute("ROLLBACK TO retry")


def test_notification_is_delivered_without_failing_the_preceding_commit(cluster, open_session):
    listener, payloads = open_session(), []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    listener.execute("LISTEN payments")
    listener.execute("BEGIN")
    cluster.query("NOTIFY payments, 'posted'")
    with expire_lease(cluster):
        listener.execute("COMMIT")
        assert payloads == ["posted"]


@pytest.mark.parametrize("fault", ["outage", "lock_timeout"])
@pytest.mark.parametrize("overflows_queue", [False, True])
def test_plan_invalidation_survives_a_fault(cluster, open_session, fault, overflows_queue):
    administrator, session = open_session(), open_session()
    administrator.execute(
        """DROP TABLE IF EXISTS payments;
           CREATE TABLE payments (year int, amount int) PARTITION BY LIST (year);
           CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
           CREATE TABLE payments_2 AS SELECT 2 AS year, 50 AS amount;
           ALTER TABLE ONLY payments ALTER amount SET DEFAULT 0;
           INSERT INTO payments VALUES (1, 100)"""
    )
    session.execute("SET lock_timeout = '1s'; PREPARE total AS SELECT sum(amount) FROM payments")
    assert session.execute("EXECUTE total").fetchall() == [(100,)]
    # COPY keeps the table open, and rebuilds its relcache entry when it locks a partition.
    with (
        ExitStack() as stack,
        pytest.raises((errors.CannotConnectNow, errors.LockNotAvailable)),
        session.cursor().copy("COPY payments FROM STDIN") as copy,
    ):
        administrator.execute("ALTER TABLE payments ATTACH PARTITION payments_2 FOR VALUES IN (2)")
        if overflows_queue:
            columns = ", ".join(f"column_{index} int" for index in range(1500))
            administrator.execute(f"CREATE TABLE wide ({columns}); DROP TABLE wide")
        if fault == "outage":
            stack.enter_context(expire_lease(cluster))
        else:
            stack.enter_context(administrator.transaction())
            administrator.execute("LOCK pg_attrdef")
        copy.write_row([1, 0])
    assert session.execute("EXECUTE total").fetchall() == [(150,)]


def test_sessions_behind_an_unacknowledged_commit_get_an_error(cluster, open_session):
    observer, committer, updater, notifier = (open_session() for _ in range(4))
    observer.execute("CREATE TABLE loans AS SELECT 0 AS balance")
    committer.execute("BEGIN; UPDATE loans SET balance = 1; NOTIFY loans")
    notifier.execute("BEGIN; INSERT INTO loans VALUES (2); NOTIFY loans")
    committer_pid = committer.info.backend_pid
    with ThreadPoolExecutor(3) as pool, pause_log_majority(cluster):
        requests = [pool.submit(committer.execute, "COMMIT")]
        wait_for_wait_event(observer, committer_pid, "SyncRep")
        requests.append(pool.submit(updater.execute, "UPDATE loans SET balance = 3"))
        requests.append(pool.submit(notifier.execute, "COMMIT"))
        sqlstates = [request.exception(REPLY_TIMEOUT).sqlstate for request in requests]
    assert sqlstates == ["08007", "57P03", "08007"]
    assert observer.execute("TABLE loans").fetchall() == [(1,)]


def test_flush_under_a_lightweight_lock_blocks_no_client(cluster, open_session):
    observer, first, second = (open_session() for _ in range(3))
    # This caches the pages that the later statements need before they take RelationMappingLock.
    first.execute("CREATE DATABASE tenant_0")
    cluster.flush()
    first_pid = first.info.backend_pid
    with ThreadPoolExecutor(3) as pool, pause_log_majority(cluster):
        requests = [pool.submit(first.execute, "CREATE DATABASE tenant_1")]
        wait_for_wait_event(observer, first_pid, "SyncRep")
        requests.append(pool.submit(second.execute, "CREATE DATABASE tenant_2"))
        assert [request.exception(REPLY_TIMEOUT).sqlstate for request in requests] == ["08007"] * 2
        assert "lease has expired" in str(pool.submit(cluster.connect).exception(REPLY_TIMEOUT))


def test_parallel_workers_that_wait_for_a_flush_end_the_query(cluster, open_session):
    session = open_session()
    session.execute("CREATE TABLE notes AS SELECT repeat('x', 500) FROM generate_series(1, 50000)")
    # The next scan prunes the old row versions, and evicts the pages that it has pruned.
    session.execute("ANALYZE notes; UPDATE notes SET repeat = repeat")
    session.execute("SET parallel_leader_participation = off; SET debug_parallel_query = on")
    cluster.flush()
    with ThreadPoolExecutor(1) as pool, pause_log_majority(cluster):
        request = pool.submit(session.execute, "SELECT count(*) FROM notes")
        assert request.exception(REPLY_TIMEOUT).sqlstate == "08007"


def test_wal_sender_fails_without_a_lease(cluster):
    cluster.query("SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')")
    options = [f"--dbname={cluster.dsn}", "--slot=consumer", "--start", "--file=-", "--no-loop"]
    is_waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWaitForWal'"
    with ThreadPoolExecutor(1) as pool:
        consumer = pool.submit(run_program, "pg_recvlogical", *options, timeout=90)
        wait_until(lambda: cluster.query(is_waiting), "the WAL sender waits for WAL")
        with pause_log_majority(cluster):
            assert "lease has expired" in str(consumer.exception())


def test_refused_slot_creation_leaves_the_lock_queue(cluster, open_session):
    holder, observer = open_session(), open_session()
    holder.execute("BEGIN; SELECT pg_current_xact_id()")
    with (
        ThreadPoolExecutor(1) as pool,
        psycopg.connect(cluster.dsn, replication="database", autocommit=True) as sender,
    ):
        sender_pid = sender.info.backend_pid
        command = "CREATE_REPLICATION_SLOT refused TEMPORARY LOGICAL test_decoding"
        creation = pool.submit(sender.execute, command)
        wait_for_wait_event(observer, sender_pid, "transactionid")
        with pause_log_majority(cluster):
            assert isinstance(creation.exception(), errors.CannotConnectNow)
        lock_sql = "SELECT locktype FROM pg_locks WHERE pid = %s"
        assert observer.execute(lock_sql, [sender_pid]).fetchall() == []
    holder.execute("COMMIT")


def test_wal_sender_with_a_full_socket_times_out_during_an_outage(cluster):
    cluster.query("SELECT pg_create_logical_replication_slot('stalled', 'test_decoding')")
    dsn = f"{cluster.dsn} options='-c wal_sender_timeout=20s'"
    command = [get_program("pg_recvlogical"), f"--dbname={dsn}", "--slot=stalled", "--no-loop"]
    is_blocked = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'"
    is_released = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'stalled' AND NOT active"
    cluster.query("CREATE TABLE documents AS SELECT repeat('x', 60000000)")
    cluster.query("INSERT INTO documents TABLE documents")
    # The consumer stops reading once the pipe is full.
    with subprocess.Popen([*command, "--start", "--file=-"], stdout=subprocess.PIPE) as consumer:
        try:
            consumer.stdout.read(1000)
            wait_until(lambda: cluster.query(is_blocked), "the WAL sender's socket is full")
            with expire_lease(cluster):
                pass
            wait_until(lambda: cluster.query(is_released), "the slot is released", REPLY_TIMEOUT)
        finally:
            consumer.kill()


def test_lease_renewals_that_arrive_too_late_refuse_statements(start_cluster):
    cluster, faults = start_cluster(), LinkFaults()
    cluster.kill_nodes("writer1")
    with (
        ThreadPoolExecutor(1) as pool,
        run_node_behind_proxies(cluster, "writer1", ["log2", "log3"], faults),
    ):
        query_when_available(cluster, "SELECT 1")
        # The writer's lease lasts 1.8 s, and it reconnects after 2 s without a reply.
        faults.reply_delay_seconds = 1.9
        pool.submit(wait_for_lease_expiry, cluster).result(REPLY_TIMEOUT)
        faults.reply_delay_seconds = 0
        assert query_when_available(cluster, "SELECT 1") == [(1,)]


def test_log_node_that_cannot_catch_up_refuses_writes(start_cluster):
    cluster = start_cluster(f"--config=log.tail_bytes={8 << 20}", "--set=autovacuum=off")
    faults = LinkFaults(is_blocked=True)
    cluster.kill_nodes("log3")
    cluster.query("CREATE TABLE notes AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
    # Once it is acknowledged, this record's transfer time of 60 s must not delay the refusal.
    cluster.query("SELECT pg_logical_emit_message(true, '', repeat('x', 60000000))")
    with (
        ThreadPoolExecutor(1) as pool,
        run_node_behind_proxies(cluster, "log3", ["log1", "log2"], faults),
    ):
        wait_until(lambda: cluster.get_node_reports()["log3"].get("log"), "log3 answers")
        cluster.kill_nodes("log2")
        query_when_available(cluster, "SELECT 1")
        requests = [pool.submit(cluster.query, "SELECT pg_current_xact_id()") for _ in range(2)]
        first_error, second_error = (request.exception(REPLY_TIMEOUT) for request in requests)
        assert first_error.sqlstate in ["08007", "57P03"]
        assert second_error.sqlstate == "57P03"
        assert "accepts new WAL" in cluster.wait_for_report_field("writer1", "problem")
        faults.is_blocked = False
        query_when_available(cluster, "SELECT pg_current_xact_id()")


@pytest.mark.parametrize(
    ("majority_timeout", "stall_seconds", "expected_sqlstate"),
    [("2s", 9, "08007"), ("50s", 14, "00000")],
)
def test_majority_timeout_applies_to_log_nodes_that_only_renew_the_lease(
    start_cluster, majority_timeout, stall_seconds, expected_sqlstate
):
    cluster = start_cluster(f"--config=writer.majority_timeout={majority_timeout}")
    faults = LinkFaults()
    cluster.kill_nodes("writer1")
    write_message = "SELECT pg_logical_emit_message(true, '', repeat('x', 100000))"
    with (
        ThreadPoolExecutor(1) as pool,
        run_node_behind_proxies(cluster, "writer1", ["log1", "log2", "log3"], faults),
    ):
        query_when_available(cluster, write_message)
        with cluster.connect() as connection:
            connection.execute(write_message)
            # As with hung disks, only the small requests that renew the lease get replies.
            faults.refuses_new_connections, faults.bytes_per_second = True, 1000
            request = pool.submit(connection.execute, write_message)
            # Like the writer's timer, short sleeps do not count a pause of the machine.
            for _ in range(10 * stall_seconds):
                time.sleep(0.1)
            faults.refuses_new_connections, faults.bytes_per_second = False, float("inf")
            error = request.exception(REPLY_TIMEOUT)
        assert (error.sqlstate if error else "00000") == expected_sqlstate


def test_large_record_does_not_expire_the_lease(start_cluster):
    cluster, faults = start_cluster(), LinkFaults(bytes_per_second=4e6)
    cluster.kill_nodes("writer1")
    with run_node_behind_proxies(cluster, "writer1", ["log1", "log2", "log3"], faults):
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        cluster.query("SELECT pg_logical_emit_message(true, '', repeat('x', 30000000))")
        # This transfer also outlasts the 12 s after which a log without progress counts as stalled.
        cluster.query("SELECT pg_logical_emit_message(true, '', repeat('x', 56000000))")


def stall_wal_insertion(writer, observer, action):
    """Calls `action` while the backend of `writer` is paused in a WAL insertion.

    That blocks the streamer. Returns the future of the backend's statement.
    """
    pid = writer.info.backend_pid
    get_wait_event = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}"
    observer.execute(get_wait_event)

    def is_inserting():
        # The backend writes WAL only to free a buffer for its insertion.
        return observer.execute(get_wait_event).fetchone() == ("WalWrite",)

    def try_stall():
        statement = "SELECT pg_logical_emit_message(true, '', repeat('x', 20000000))"
        request = pool.submit(writer.execute, statement)
        while not request.done():
            if is_inserting():
                with pause_processes([pid]):
                    if is_inserting():
                        action()
                        return request
        request.result()
        return None

    with ThreadPoolExecutor(1) as pool:
        return wait_until(try_stall, "a backend stalls in its insertion")


def test_stalled_wal_insertion_does_not_expire_the_lease(start_cluster):
    cluster = start_cluster("--set=wal_buffers=64kB", "--set=autovacuum=off")
    with cluster.connect() as writer, cluster.connect() as observer:

        def read_during_stall():
            # Longer than `log.lease` plus `writer.majority_timeout`.
            time.sleep(5)
            assert observer.execute("SELECT true").fetchone() == (True,)

        stall_wal_insertion(writer, observer, read_during_stall).result()


def test_standby_replaces_a_writer_with_a_blocked_streamer(start_cluster):
    cluster = start_cluster("--standby-writers=1", "--set=wal_buffers=64kB", "--set=autovacuum=off")
    with closing(cluster.connect()) as writer, closing(cluster.connect()) as observer:
        [standby] = {"writer1", "writer2"} - {get_active_writer(cluster, writer)}
        log_length = len(cluster.read_log(standby))

        def wait_for_election():
            wait_until(
                lambda: "elected" in cluster.read_log(standby)[log_length:],
                f"{standby} wins",
                timeout=20,
            )

        stall_wal_insertion(writer, observer, wait_for_election)
    query_when_available(cluster, "SELECT pg_current_xact_id()")


def test_lock_wait_with_frequent_connection_checks_gets_an_error(cluster, open_session):
    holder, waiter = open_session(), open_session()
    holder.execute("SELECT pg_advisory_lock(1)")
    waiter.execute("SET client_connection_check_interval = 100; SET lock_timeout = '40s'")
    with pause_log_majority(cluster), pytest.raises(errors.OperationalError) as failure:
        waiter.execute("SELECT pg_advisory_lock(1)")
    assert failure.value.sqlstate == "57P03"


def test_drop_subscription_whose_worker_cannot_exit_gets_an_error(cluster, open_session):
    session = open_session()
    with run_stock_server() as dsn, ThreadPoolExecutor(1) as pool:
        session.execute(f"CREATE SUBSCRIPTION feed CONNECTION {sql.quote(dsn)} PUBLICATION feed")
        find_worker = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'LogicalApplyMain'"
        [(worker_pid,)] = wait_until(lambda: cluster.query(find_worker), "the worker is idle")
        with pause_processes([worker_pid]):
            pid = session.info.backend_pid
            request = pool.submit(session.execute, "DROP SUBSCRIPTION feed")
            wait_for_wait_event(open_session(), pid, "BgworkerShutdown")
            with pause_log_majority(cluster):
                assert request.exception(REPLY_TIMEOUT).sqlstate == "57P03"
        session.execute("DROP SUBSCRIPTION feed")
