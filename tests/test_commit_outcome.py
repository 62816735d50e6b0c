"""An error other than 08007 means a rollback, and a client can resolve 08007."""

import fcntl
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import psycopg
import pytest
from psycopg import errors, pq, sql
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import wait_until
from harness.data_directory import create_data_directory
from harness.stock import run_stock_server
from harness.writer import (
    get_active_writer,
    pause_log_majority,
    pause_processes,
    query_when_available,
    wait_for_lease_expiry,
    wait_for_wait_event,
)

INSERT_PAYMENT = "INSERT INTO payments VALUES (1)"
SUM_PAYMENTS = "SELECT sum(amount) FROM payments"
XIDS_PER_CLOG_PAGE = 32768


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # Logging a duration processes interrupts after the commit.
    return start_module_cluster(
        "--config=log.lease=8s", "--set=log_min_duration_statement=0", "--set=autovacuum=off"
    )


@pytest.fixture
def session(cluster):
    cluster.query("DROP TABLE IF EXISTS payments; CREATE TABLE payments AS SELECT 0 AS amount")
    with closing(cluster.connect()) as connection:
        connection.execute("INSERT INTO payments VALUES (0)")
        yield connection


def interrupt_commit(cluster, session, statement, function="pg_cancel_backend", **options):
    """Returns the error, if any, of a statement that is interrupted while it waits for the log."""
    pid = session.info.backend_pid
    with cluster.connect() as observer, ThreadPoolExecutor(1) as pool, pause_log_majority(cluster):
        request = pool.submit(session.execute, statement, **options)
        wait_for_wait_event(observer, pid, "SyncRep")
        observer.execute(f"SELECT {function}({pid})")
    return request.exception()


@pytest.mark.parametrize("uses_extended_protocol", [False, True])
@pytest.mark.parametrize(
    ("setup", "statement", "cleanup"),
    [
        ("", INSERT_PAYMENT, ""),
        ("", f"DO $$ BEGIN {INSERT_PAYMENT}; COMMIT; END $$", ""),
        (f"BEGIN; {INSERT_PAYMENT}", "COMMIT", ""),
        (f"BEGIN; {INSERT_PAYMENT}", "COMMIT AND CHAIN", "COMMIT"),
        (f"BEGIN; {INSERT_PAYMENT}", "PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"),
        (f"BEGIN; {INSERT_PAYMENT}; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'", ""),
    ],
)
def test_commit_that_is_canceled_too_late_succeeds(
    cluster, session, setup, statement, cleanup, uses_extended_protocol
):
    session.execute(setup)
    error = interrupt_commit(cluster, session, statement, prepare=uses_extended_protocol)
    session.execute(cleanup)
    assert error is None
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


def test_late_cancellation_aborts_the_next_transaction_of_a_procedure(cluster, session):
    loop = f"DO $$ BEGIN FOR i IN 1..10 LOOP {INSERT_PAYMENT}; COMMIT; END LOOP; END $$"
    assert interrupt_commit(cluster, session, loop).sqlstate == "57014"
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


@pytest.mark.parametrize(
    "step", ["PERFORM pg_sleep(0.1)", "PERFORM count(*) FROM payments", "ROLLBACK", "NULL"]
)
def test_late_cancellation_ends_a_procedure_that_writes_no_more(cluster, session, step):
    # The limit is 3 s. A stall of the machine uses up only one of its 30 intervals.
    loop = f"""DO $$ DECLARE end_time timestamptz; BEGIN {INSERT_PAYMENT}; COMMIT;
                   FOR interval_index IN 1..30 LOOP
                       end_time := clock_timestamp() + '100 ms';
                       WHILE clock_timestamp() < end_time LOOP {step}; END LOOP;
                   END LOOP;
               END $$"""
    assert isinstance(interrupt_commit(cluster, session, loop), errors.QueryCanceled)
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


def test_late_cancellation_ends_a_long_sleep_of_a_procedure(cluster, session):
    procedure = f"DO $$ BEGIN {INSERT_PAYMENT}; COMMIT; PERFORM pg_sleep(60); END $$"
    assert isinstance(interrupt_commit(cluster, session, procedure), errors.QueryCanceled)
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


@pytest.mark.parametrize("sleep", ["pg_sleep(60)", "pg_sleep(0.1) FROM generate_series(1, 30)"])
def test_late_cancellation_applies_only_to_its_request(cluster, session, sleep):
    assert interrupt_commit(cluster, session, INSERT_PAYMENT) is None
    session.execute("SELECT pg_sleep(2)")
    statements = f"BEGIN; {INSERT_PAYMENT}; COMMIT; SELECT {sleep}"
    assert isinstance(interrupt_commit(cluster, session, statements), errors.QueryCanceled)
    assert cluster.query(SUM_PAYMENTS) == [(2,)]


def test_late_cancellation_ends_a_page_wait_under_a_buffer_lock(start_cluster):
    cluster = start_cluster(
        "--config=log.lease=30s", "--config=storage.request_timeout=30s", "--set=autovacuum=off"
    )
    cluster.query(
        """CREATE EXTENSION pg_buffercache; CREATE TABLE loans (tags int[]);
           CREATE INDEX loans_tags ON loans USING gin (tags);
           INSERT INTO loans SELECT '{7}' FROM generate_series(1, 2000)"""
    )
    # A scan of GIN's pending list locks each page until it has read the next one.
    block = """DO $$ BEGIN PERFORM pg_logical_emit_message(true, '', ''); COMMIT;
                   PERFORM count(*) FROM loans WHERE tags @> '{7}';
               END $$"""
    with cluster.connect(columnar="off") as session, cluster.connect() as observer:
        pid = session.info.backend_pid
        session.execute("SET enable_seqscan = off")
        session.execute(block)
        wait_for_wait_event(observer, pid, "ClientRead")
        evict_pages = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
            WHERE relblocknumber > 2 AND relfilenode = pg_relation_filenode('loans_tags')"""
        wait_until(lambda: not cluster.query(evict_pages), "the index pages are evicted")
        with (
            ThreadPoolExecutor(1) as pool,
            pause_processes(node.pid for node in cluster.list_nodes("storage")),
        ):
            with pause_processes(node.pid for node in cluster.list_nodes("log")):
                request = pool.submit(session.execute, block)
                wait_for_wait_event(observer, pid, "SyncRep")
                os.kill(pid, signal.SIGINT)
            with pytest.raises(errors.QueryCanceled, match="under a buffer lock"):
                request.result()


def test_late_cancellation_ends_a_loop_of_read_only_transactions(cluster, session):
    loop = f"""DO $$ BEGIN {INSERT_PAYMENT}; COMMIT;
                   WHILE clock_timestamp() < statement_timestamp() + '60 s' LOOP COMMIT; END LOOP;
               END $$"""
    assert interrupt_commit(cluster, session, loop).sqlstate == "57014"
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE INDEX CONCURRENTLY ON payments (amount)",
        f"DO $$ BEGIN {INSERT_PAYMENT}; COMMIT; ALTER TABLE payments ADD note text; END $$",
        f"DO $$ BEGIN {INSERT_PAYMENT}; COMMIT; LOCK payments IN SHARE MODE; END $$",
    ],
)
def test_late_cancellation_ends_a_later_lock_wait(cluster, session, statement):
    session.execute("SET lock_timeout = '20s'")
    with cluster.connect() as blocker:
        blocker.execute(f"BEGIN; {INSERT_PAYMENT}")
        assert interrupt_commit(cluster, session, statement).sqlstate == "57014"


def test_alter_system_that_is_canceled_too_late_succeeds(cluster, session):
    assert interrupt_commit(cluster, session, "ALTER SYSTEM SET work_mem = '5MB'") is None


def test_subscription_is_not_refused_after_it_has_created_its_slot(cluster, session):
    with (
        run_stock_server() as dsn,
        ThreadPoolExecutor(1) as pool,
        psycopg.connect(dsn, autocommit=True) as publisher,
    ):
        # The creation of the slot waits for this transaction.
        publisher.execute("BEGIN; SELECT pg_current_xact_id()")
        statement = f"CREATE SUBSCRIPTION events CONNECTION {sql.quote(dsn)} PUBLICATION events"
        request = pool.submit(session.execute, f"{statement} WITH (enabled = false)")
        wait_until(
            lambda: publisher.execute("TABLE pg_replication_slots").fetchall(), "the slot exists"
        )
        with pause_log_majority(cluster):
            wait_for_lease_expiry(cluster)
            publisher.execute("COMMIT")
            assert request.exception(40).sqlstate == "08007"


def test_terminated_commit_has_an_unknown_outcome(cluster, session):
    error = interrupt_commit(cluster, session, INSERT_PAYMENT, "pg_terminate_backend")
    assert error.sqlstate == "08007"
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


@pytest.mark.parametrize("uses_extended_protocol", [False, True])
def test_terminated_two_phase_commands_have_an_unknown_outcome(
    cluster, session, uses_extended_protocol
):
    options = {"function": "pg_terminate_backend", "prepare": uses_extended_protocol}
    session.execute(f"BEGIN; {INSERT_PAYMENT}")
    prepare_error = interrupt_commit(cluster, session, "PREPARE TRANSACTION 'p'", **options)
    with closing(cluster.connect()) as other_session:
        commit_error = interrupt_commit(cluster, other_session, "COMMIT PREPARED 'p'", **options)
    assert (prepare_error.sqlstate, commit_error.sqlstate) == ("08007", "08007")
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


def test_writer_without_a_lease_does_not_deny_a_prepared_transaction(cluster, session):
    with pause_log_majority(cluster):
        wait_for_lease_expiry(cluster)
        for command in ["COMMIT", "ROLLBACK"]:
            with pytest.raises(errors.CannotConnectNow):
                session.execute(f"{command} PREPARED 'on the next writer'")


@pytest.mark.parametrize(("command", "expected_sum"), [("COMMIT", 1), ("ROLLBACK", None)])
def test_prepared_transaction_ends_while_a_checkpoint_removes_its_wal(
    start_cluster, command, expected_sum
):
    # The first WAL segment of a new writer begins before its term.
    cluster = start_cluster("--config=log.lease=30s", "--set=autovacuum=off")
    cluster.query("CREATE TABLE payments (amount int)")
    cluster.query(f"BEGIN; {INSERT_PAYMENT}; PREPARE TRANSACTION 'p'")
    [segment] = cluster.query("SELECT pg_walfile_name(pg_current_wal_lsn())")
    find_delay = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'CheckpointDelayStart'"
    with cluster.connect() as session, cluster.connect() as observer, ThreadPoolExecutor(2) as pool:

        def remove_segment():
            observer.execute("SELECT pg_switch_wal()")
            observer.execute("CHECKPOINT")
            assert segment not in observer.execute("SELECT name FROM pg_ls_waldir()").fetchall()

        pid = session.info.backend_pid
        wait_for_wait_event(observer, pid, "ClientRead")
        with ExitStack() as stack:
            with pause_processes(node.pid for node in cluster.list_nodes("log")):
                request = pool.submit(session.execute, f"{command} PREPARED 'p'")
                wait_for_wait_event(observer, pid, "SyncRep")
                stack.enter_context(pause_processes([pid]))
            removal = pool.submit(remove_segment)
            # A rollback delays checkpoints, but only after it has read the transaction's state.
            wait_until(
                lambda: removal.done() or (command == "ROLLBACK" and cluster.query(find_delay)),
                "the checkpoint has finished, or waits for the rollback",
            )
        removal.result()
        request.result()
    assert cluster.query(SUM_PAYMENTS) == [(expected_sum,)]
    assert cluster.query("TABLE pg_prepared_xacts") == []


@pytest.mark.parametrize(("command", "expected_sum"), [("COMMIT", 1), ("ROLLBACK", None)])
def test_checkpoint_waits_for_a_read_of_two_phase_state(start_cluster, command, expected_sum):
    cluster = start_cluster("--config=log.lease=30s", "--set=autovacuum=off")
    cluster.query("CREATE TABLE payments (amount int)")
    cluster.query(f"BEGIN; {INSERT_PAYMENT}; PREPARE TRANSACTION 'p'")
    cluster.query("CHECKPOINT")
    [state_path] = (cluster.get_node("writer1").data_directory / "pgdata/pg_twophase").iterdir()
    is_checkpoint_blocked = """SELECT 1 FROM pg_stat_activity WHERE backend_type = 'checkpointer'
                               AND wait_event = 'TwoPhaseState'"""
    with ThreadPoolExecutor(2) as pool, state_path.open("rb") as state_file:
        # A file lease blocks the backend's `open`. Unlike SIGIO, SIGURG does not end this process.
        fcntl.fcntl(state_file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(state_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        request = pool.submit(cluster.query, f"{command} PREPARED 'p'")
        wait_until(
            lambda: fcntl.fcntl(state_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
            "the backend opens the state file",
        )
        checkpoint = pool.submit(cluster.query, "CHECKPOINT")
        wait_until(
            lambda: checkpoint.done() or cluster.query(is_checkpoint_blocked),
            "the checkpoint ends or waits for TwoPhaseStateLock",
        )
        assert not checkpoint.done()
    request.result()
    checkpoint.result()
    assert cluster.query(SUM_PAYMENTS) == [(expected_sum,)]


@contextmanager
def create_foreign_table(cluster):
    """Yields a connection to the server that stores the foreign table `postings`."""
    with run_stock_server() as dsn, psycopg.connect(dsn, autocommit=True) as remote:
        remote.execute("CREATE TABLE postings (amount int)")
        options = {name: sql.quote(value) for name, value in conninfo_to_dict(dsn).items()}
        cluster.query(
            f"""CREATE EXTENSION postgres_fdw;
                CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw
                    OPTIONS (host {options["host"]}, port {options["port"]});
                CREATE USER MAPPING FOR postgres SERVER remote;
                CREATE FOREIGN TABLE postings (amount int) SERVER remote"""
        )
        yield remote


def test_refused_commit_rolls_back_its_foreign_writes(cluster, session):
    with create_foreign_table(cluster) as remote:
        session.execute(f"BEGIN; {INSERT_PAYMENT}; INSERT INTO postings VALUES (1)")
        with pause_log_majority(cluster):
            wait_for_lease_expiry(cluster)
            with pytest.raises(errors.CannotConnectNow):
                session.execute("COMMIT")
        assert remote.execute("TABLE postings").fetchall() == []
    assert cluster.query(SUM_PAYMENTS) == [(0,)]


def test_commit_that_cannot_describe_a_table_rolls_back_its_foreign_writes(start_cluster):
    cluster = start_cluster("--set=autovacuum=off")
    with (
        create_foreign_table(cluster) as remote,
        ThreadPoolExecutor(1) as pool,
        closing(cluster.connect()) as observer,
        closing(cluster.connect()) as session,
    ):
        cluster.query("CREATE EXTENSION pg_buffercache")
        cluster.query("CREATE DOMAIN cents int; CREATE TABLE fees (fee cents)")
        pid = session.info.backend_pid
        session.execute("BEGIN; ALTER TABLE fees RENAME TO costs; INSERT INTO postings VALUES (1)")
        wait_for_wait_event(observer, pid, "ClientRead")
        # Only the table's descriptor needs the base type of the domain.
        [(block,)] = cluster.query(
            "SELECT (ctid::text::point)[0] FROM pg_type WHERE typname = 'cents'"
        )
        evict_page = f"""SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
            WHERE (relfilenode, relforknumber, relblocknumber)
                = (pg_relation_filenode('pg_type'), 0, {block})"""
        wait_until(lambda: (False,) not in cluster.query(evict_page), "the page is evicted")
        cluster.kill_nodes("storage1", "storage2")
        request = pool.submit(session.execute, "COMMIT")
        wait_for_wait_event(observer, pid, "DataFileRead")
        session.cancel()
        assert request.exception().sqlstate == "57014"
        assert remote.execute("TABLE postings").fetchall() == []


@pytest.mark.parametrize("object_type", ["DATABASE", "TABLESPACE"])
def test_drop_is_not_refused_after_an_irreversible_step(cluster, session, object_type):
    if object_type == "DATABASE":
        session.execute("CREATE DATABASE tenant")
    else:
        session.execute("SET allow_in_place_tablespaces = on")
        session.execute("CREATE TABLESPACE tenant LOCATION ''")
        # The table leaves a file until the next checkpoint.
        session.execute("CREATE UNLOGGED TABLE staging () TABLESPACE tenant; DROP TABLE staging")
    pid = session.info.backend_pid
    [(checkpointer_pid,)] = cluster.query(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    )
    with cluster.connect() as observer, ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        wait_for_wait_event(observer, checkpointer_pid, "CheckpointerMain")
        with pause_processes([checkpointer_pid]):
            request = pool.submit(session.execute, f"DROP {object_type} tenant")
            wait_for_wait_event(observer, pid, "CheckpointStart")
            # The command waits for every backend after the checkpoint.
            idle_session = stack.enter_context(cluster.connect())
            stack.enter_context(pause_processes([idle_session.info.backend_pid]))
        wait_for_wait_event(observer, pid, "ProcSignalBarrier")
        with pause_log_majority(cluster):
            assert request.exception(40).sqlstate == "08007"


@pytest.mark.parametrize("is_prepared", [False, True])
def test_table_is_dropped_while_storage_is_down(start_cluster, is_prepared):
    cluster = start_cluster("--config=storage.request_timeout=20s", "--set=autovacuum=off")
    cluster.query("CREATE TABLE reports (id int)")
    # The next writer has not cached the table's fork sizes.
    cluster.kill_nodes("writer1")
    cluster.start()
    with cluster.connect() as connection:
        connection.execute("BEGIN; DROP TABLE reports")
        if is_prepared:
            connection.execute("PREPARE TRANSACTION 'p'")
        cluster.kill_nodes("storage1", "storage2")
        connection.execute("COMMIT PREPARED 'p'" if is_prepared else "COMMIT")
        cluster.start()
        assert connection.execute("SELECT to_regclass('reports')").fetchall() == [(None,)]


def consume_xids(connection, count):
    connection.execute(
        f"""DO $$ BEGIN FOR i IN 1..{count} LOOP
                PERFORM pg_current_xact_id(); ROLLBACK;
            END LOOP; END $$"""
    )


@pytest.mark.parametrize("boundary_xid", [None, XIDS_PER_CLOG_PAGE, 2**32])
def test_transaction_status_resolves_a_lost_commit(start_cluster, boundary_xid):
    options = [
        "--config=log.lease=8s",
        "--standby-writers=1",
        "--readers=1",
        "--set=autovacuum=off",
    ]
    if boundary_xid == 2**32:
        with create_data_directory() as directory:
            directory.advance_counters(boundary_xid - 10_000, 1000, 1000)
            cluster = start_cluster(*options, f"--import={directory.path}")
    else:
        cluster = start_cluster(*options)
    insert_payment = f"{INSERT_PAYMENT} RETURNING pg_current_xact_id()::text"
    with closing(cluster.connect()) as client, closing(cluster.connect()) as other_client:
        client.execute("CREATE TABLE payments (amount int)")
        [saved_xid] = client.execute(insert_payment).fetchone()
        if boundary_xid:
            consume_xids(client, boundary_xid - int(saved_xid) - 20)
        client.execute(insert_payment)
        writer_name = get_active_writer(cluster, client)
        cluster.kill_nodes("log1", "log2", "log3")
        client.execute("BEGIN")
        [lost_xid] = client.execute(insert_payment).fetchone()
        # An XID that the log does not reserve is never assigned.
        with pytest.raises(errors.TransactionResolutionUnknown), ThreadPoolExecutor(1) as pool:
            commit = pool.submit(client.execute, "COMMIT")
            consume_xids(other_client, 3000)
        assert commit.exception().sqlstate == "08007"
    cluster.kill_nodes(writer_name)
    for name in ["log1", "log2", "log3"]:
        cluster.start_node(name)
    get_statuses = f"SELECT pg_xact_status('{saved_xid}'), pg_xact_status('{lost_xid}')"
    assert query_when_available(cluster, get_statuses) == [("committed", "aborted")]
    for _ in range(10):
        cluster.query(INSERT_PAYMENT)
    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        for connection in [writer, reader]:
            assert connection.execute(get_statuses).fetchall() == [("committed", "aborted")]
            assert connection.execute(SUM_PAYMENTS).fetchall() == [(12,)]


def test_notification_that_cannot_be_converted_reports_no_rollback(cluster, session):
    session.execute("SET client_encoding = latin1; LISTEN payments")
    session.execute(f"BEGIN; {INSERT_PAYMENT}")
    cluster.query("NOTIFY payments, '5 \u20ac'")
    with pytest.raises(errors.TransactionResolutionUnknown, match="LATIN1"):
        session.execute("COMMIT")
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


def test_error_after_a_procedure_that_ends_with_a_commit_reports_no_rollback(cluster, session):
    session.execute("SET client_encoding = latin1; LISTEN payments")
    with pytest.raises(errors.TransactionResolutionUnknown, match="LATIN1"):
        session.execute(
            f"""DO $$ BEGIN
                    {INSERT_PAYMENT}; PERFORM pg_notify('payments', chr(8364)); COMMIT;
                END $$"""
        )
    assert cluster.query(SUM_PAYMENTS) == [(1,)]


def test_pipelined_statement_after_a_commit_keeps_its_sqlstate(cluster, session):
    session.execute(f"BEGIN; {INSERT_PAYMENT}")
    connection = session.pgconn
    connection.nonblocking = False
    connection.enter_pipeline_mode()
    connection.send_query_params(b"COMMIT", None)
    connection.send_query_prepared(b"missing", None)
    connection.pipeline_sync()
    commit_result, _, failed_result = (connection.get_result() for _ in range(3))
    assert commit_result.command_status == b"COMMIT"
    assert failed_result.error_field(pq.DiagnosticField.SQLSTATE) == b"26000"


@pytest.mark.parametrize(
    ("setup", "statement", "expected_row_count"),
    [
        (
            "CREATE EXTENSION pg_surgery",
            "SELECT heap_force_kill('payments', ARRAY[tid '(0,1)'])",
            1,
        ),
        (
            "SELECT pg_replication_origin_create('o')",
            "SELECT pg_replication_origin_advance('o', '1/0')",
            2,
        ),
        ("", "VACUUM payments", 2),
    ],
    ids=["surgery", "origin", "vacuum"],
)
def test_visible_change_without_an_xid_waits_for_the_log(
    cluster, session, setup, statement, expected_row_count
):
    session.execute(setup)
    pid = session.info.backend_pid
    with cluster.connect() as observer, ThreadPoolExecutor(1) as pool, pause_log_majority(cluster):
        request = pool.submit(session.execute, statement)
        wait_for_wait_event(observer, pid, "SyncRep")
    request.result()
    session.execute("SET lakeshared.columnar = prefer")
    assert session.execute("TABLE payments").rowcount == expected_row_count
