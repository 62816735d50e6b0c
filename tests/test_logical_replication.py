"""Logical replication between the writer and stock PostgreSQL, in both directions."""

from contextlib import suppress

import psycopg
import pytest
from psycopg import sql

from harness.cluster import run_program, wait_until, watch_processes
from harness.stock import run_stock_server
from harness.writer import pause_log_majority, wait_for_lease_expiry

SELECT_EVENTS = "SELECT id, note FROM events ORDER BY id"


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server() as dsn:
        yield dsn


@pytest.fixture
def dsns(request, cluster, stock_dsn):
    """The connection strings of a new database on the cluster and on the stock server."""
    return create_databases(cluster, stock_dsn, request.node.name[:50])


def create_databases(cluster, stock_dsn, name):
    dsns = [f"{dsn} dbname={name}" for dsn in (cluster.dsn, stock_dsn)]
    for server_dsn, dsn in zip((cluster.dsn, stock_dsn), dsns, strict=True):
        run_sql(server_dsn, f"CREATE DATABASE {name}")
        # Without a key, a transaction that is applied twice leaves duplicate rows.
        run_sql(dsn, "CREATE TABLE events (id int, note text)")
        run_sql(dsn, "ALTER TABLE events REPLICA IDENTITY FULL")
    return dsns


def run_sql(dsn, statement):
    with psycopg.connect(dsn, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []


def insert_events(dsn, first_id, last_id):
    run_sql(dsn, f"INSERT INTO events SELECT generate_series({first_id}, {last_id}), 'new'")


def subscribe(publisher, subscriber, name):
    run_sql(publisher, "CREATE PUBLICATION events FOR TABLE events")
    connection = sql.quote(publisher)
    run_sql(subscriber, f"CREATE SUBSCRIPTION {name} CONNECTION {connection} PUBLICATION events")
    is_ready = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"
    wait_until(lambda: run_sql(subscriber, is_ready), "the table is copied")


def assert_replicated(publisher, subscriber, last_id):
    has_last_row = f"SELECT 1 FROM events WHERE id = {last_id}"
    wait_until(lambda: run_sql(subscriber, has_last_row), f"row {last_id} is replicated")
    assert run_sql(subscriber, SELECT_EVENTS) == run_sql(publisher, SELECT_EVENTS)


def change_events(dsn):
    """Ends with row 3000."""
    long_note = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i)"
    run_sql(dsn, f"UPDATE events SET note = {long_note} WHERE id = 1")
    run_sql(dsn, "DELETE FROM events WHERE id % 100 = 0")
    run_sql(dsn, "BEGIN; DELETE FROM events; ROLLBACK")
    insert_events(dsn, 1001, 3000)


def test_pg_recvlogical_streams_commits(dsns):
    dsn, _ = dsns
    options = [f"--dbname={dsn}", "--slot=receiver"]
    run_program("pg_recvlogical", *options, "--create-slot")
    run_sql(dsn, "BEGIN; INSERT INTO events VALUES (0, 'aborted'); ROLLBACK")
    insert_events(dsn, 1, 1)
    [(end_lsn,)] = run_sql(dsn, "SELECT pg_current_wal_lsn()")
    options += ["--start", "--file=-", "--option=include-xids=0", "--option=skip-empty-xacts"]
    output = run_program("pg_recvlogical", *options, f"--endpos={end_lsn}", timeout=120)
    insertion = "table public.events: INSERT: id[integer]:1 note[text]:'new'"
    assert output.splitlines() == ["BEGIN", insertion, "COMMIT"]


def test_publication_continues_after_restart(cluster, dsns):
    publisher, subscriber = dsns
    insert_events(publisher, 1, 1000)
    subscribe(publisher, subscriber, "outbound")
    change_events(publisher)
    assert_replicated(publisher, subscriber, 3000)

    cluster.restart_from_empty_disks()
    insert_events(publisher, 3001, 3001)
    assert_replicated(publisher, subscriber, 3001)
    run_sql(subscriber, "DROP SUBSCRIPTION outbound")


def test_subscription_applies_each_transaction_once(cluster, dsns):
    subscriber, publisher = dsns
    insert_events(publisher, 1, 1000)
    subscribe(publisher, subscriber, "inbound")
    # The copy is the slot of a publisher that has not received the later acknowledgements.
    run_sql(publisher, "SELECT pg_copy_logical_replication_slot('inbound', 'unacknowledged')")
    change_events(publisher)
    assert_replicated(publisher, subscriber, 3000)
    run_sql(subscriber, "ALTER SUBSCRIPTION inbound DISABLE")
    run_sql(subscriber, "ALTER SUBSCRIPTION inbound SET (slot_name = 'unacknowledged')")

    cluster.flush()
    cluster.restart_from_empty_disks()
    run_sql(subscriber, "ALTER SUBSCRIPTION inbound ENABLE")
    insert_events(publisher, 3001, 3001)
    assert_replicated(publisher, subscriber, 3001)
    columnar_subscriber = f"{subscriber} options='-c lakeshared.columnar=require'"
    totals = "SELECT count(*), sum(id) FROM events"
    assert run_sql(columnar_subscriber, totals) == run_sql(publisher, totals)
    run_sql(subscriber, "DROP SUBSCRIPTION inbound")


def test_restored_copy_neither_consumes_nor_drops_the_slots_of_its_source(
    cluster, dsns, start_cluster
):
    subscriber, publisher = dsns
    subscribe(publisher, subscriber, "shared")
    run_sql(subscriber, "VACUUM FULL pg_subscription")
    # The duplicate key keeps the table's synchronization unfinished.
    for dsn in dsns:
        run_sql(dsn, "CREATE TABLE unsynchronized (id int PRIMARY KEY)")
        run_sql(dsn, "INSERT INTO unsynchronized VALUES (1)")
    run_sql(publisher, "ALTER PUBLICATION events ADD TABLE unsynchronized")
    run_sql(subscriber, "ALTER SUBSCRIPTION shared REFRESH PUBLICATION")
    [(lsn,)] = run_sql(subscriber, "SELECT lakeshared.snapshot_lsn()")
    run_sql(subscriber, "ALTER SUBSCRIPTION shared DISABLE")
    list_workers = "SELECT pid FROM pg_stat_subscription WHERE subname = 'shared' AND pid > 0"
    wait_until(lambda: not run_sql(subscriber, list_workers), "the workers have exited")
    [(sync_slot, database)] = run_sql(
        subscriber,
        """SELECT format('pg_%s_sync_%s_%s', srsubid, srrelid, system_identifier),
        current_database() FROM pg_subscription_rel, pg_control_system() WHERE srsubstate <> 'r'""",
    )
    with suppress(psycopg.errors.DuplicateObject):
        run_sql(publisher, f"SELECT pg_create_logical_replication_slot('{sync_slot}', 'pgoutput')")
    insert_events(publisher, 1, 100)

    options = ["--store-latency-ms=0..2", f"--restore={cluster.config_path}", f"--to-lsn={lsn}"]
    copy = f"{start_cluster(*options).dsn} dbname={database}"
    select_state = "SELECT subenabled, subslotname, subpublications FROM pg_subscription"
    assert run_sql(copy, f"{select_state} WHERE subname = 'shared'") == [(False, None, ["events"])]
    run_sql(copy, "DROP SUBSCRIPTION shared")
    slots = run_sql(publisher, "SELECT slot_name FROM pg_replication_slots")
    assert {("shared",), (sync_slot,)} <= set(slots)
    run_sql(subscriber, "DELETE FROM unsynchronized; ALTER SUBSCRIPTION shared ENABLE")
    assert_replicated(publisher, subscriber, 100)
    assert run_sql(copy, SELECT_EVENTS) == []
    run_sql(subscriber, "DROP SUBSCRIPTION shared")


def test_origin_progress_survives_restart(cluster):
    transaction_ends = {
        "committed": ["COMMIT"],
        "prepared": ["PREPARE TRANSACTION 'first'"],
        "committed_prepared": ["PREPARE TRANSACTION 'second'", "COMMIT PREPARED 'second'"],
        "aborted_prepared": ["PREPARE TRANSACTION 'third'", "ROLLBACK PREPARED 'third'"],
    }
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE applied (name text)")
        for name, statements in transaction_ends.items():
            connection.execute("SELECT pg_replication_origin_create(%s)", [name])
            connection.execute("SELECT pg_replication_origin_session_setup(%s)", [name])
            connection.execute("BEGIN; INSERT INTO applied VALUES ('row')")
            for index, statement in enumerate(statements):
                connection.execute(f"SELECT pg_replication_origin_xact_setup('7/{index}', now())")
                connection.execute(statement)
            connection.execute("SELECT pg_replication_origin_session_reset()")
        connection.execute("SELECT pg_replication_origin_create('advanced')")
        connection.execute("SELECT pg_replication_origin_create('dropped')")
        connection.execute("SELECT pg_replication_origin_advance('advanced', '9/0')")
        connection.execute("SELECT pg_replication_origin_advance('advanced', '8/0')")
        connection.execute("SELECT pg_replication_origin_advance('dropped', '9/0')")
        connection.execute("SELECT pg_replication_origin_drop('dropped')")

    cluster.restart_from_empty_disks()
    progress = dict(
        cluster.query("SELECT external_id, remote_lsn FROM pg_replication_origin_status")
    )
    cluster.query("COMMIT PREPARED 'first'")
    assert progress == {
        "committed": "7/0",
        "prepared": "7/0",
        "committed_prepared": "7/1",
        "aborted_prepared": "7/1",
        "advanced": "8/0",
    }


def test_refused_commit_does_not_advance_its_origin(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    get_progress = "SELECT pg_replication_origin_progress('sink', true)"
    cluster.query("CREATE TABLE payments (id int); SELECT pg_replication_origin_create('sink')")
    with cluster.connect() as connection:

        def begin_payment(payment_id):
            connection.execute(
                f"""BEGIN; INSERT INTO payments VALUES ({payment_id});
                    SELECT pg_replication_origin_xact_setup('0/{payment_id}', now())"""
            )

        connection.execute("SELECT pg_replication_origin_session_setup('sink')")
        begin_payment(1)
        connection.execute("COMMIT")
        begin_payment(2)
        with pause_log_majority(cluster):
            wait_for_lease_expiry(cluster)
            with pytest.raises(psycopg.errors.CannotConnectNow):
                connection.execute("COMMIT")
        assert cluster.query(get_progress) == [("0/1",)]
        connection.execute("CREATE TABLE failures AS SELECT 2 AS payment_id")
        assert cluster.query(get_progress) == [("0/1",)]
    cluster.restart_from_empty_disks()
    assert cluster.query(get_progress) == [("0/1",)]


def format_origin_change(position):
    return f"""SELECT pg_replication_origin_xact_setup('0/{position}', now());
               INSERT INTO origin_changes VALUES ({position})"""


def test_rolled_back_change_does_not_advance_its_origin(cluster):
    first, second, third = map(format_origin_change, [1, 2, 3])
    handled_error = f"""DO $$ BEGIN {second.replace("SELECT", "PERFORM")}; RAISE 'refused';
                        EXCEPTION WHEN raise_exception THEN END $$"""
    reset = "SELECT pg_replication_origin_xact_reset()"
    setup, insert = first.split(";")
    cluster.query("CREATE TABLE origin_changes (id int)")
    for statements, expected_progress in [
        (["BEGIN; SAVEPOINT a", first, "ROLLBACK TO a; COMMIT"], None),
        ([handled_error], None),
        (["BEGIN", first, handled_error, "COMMIT"], "0/1"),
        (["BEGIN", first, "SAVEPOINT a", reset, "ROLLBACK TO a; COMMIT"], "0/1"),
        (["BEGIN; SAVEPOINT a", first, "RELEASE a; SAVEPOINT b; ROLLBACK TO b; COMMIT"], "0/1"),
        (
            [
                f"BEGIN; {first}; SAVEPOINT a; SAVEPOINT b; {second}; RELEASE b",
                f"{third}; ROLLBACK TO a; COMMIT",
            ],
            "0/1",
        ),
        (["BEGIN; SAVEPOINT a", first, "RELEASE a; ROLLBACK", insert], None),
        (["CREATE TEMP TABLE staging ()", setup, "BEGIN", insert, "ROLLBACK"], None),
    ]:
        with cluster.connect() as connection:
            has_exited = watch_processes([connection.info.backend_pid])
            connection.execute("SELECT pg_replication_origin_create('sink')")
            connection.execute("SELECT pg_replication_origin_session_setup('sink')")
            for statement in statements:
                connection.execute(statement)
        wait_until(has_exited, "the backend has exited")
        [(progress,)] = cluster.query("SELECT pg_replication_origin_progress('sink', true)")
        cluster.query("SELECT pg_replication_origin_drop('sink')")
        assert progress == expected_progress, statements


def test_stop_during_a_trigger_with_a_temporary_table_skips_no_transaction(cluster, stock_dsn):
    subscriber, publisher = create_databases(cluster, stock_dsn, "stopped")
    run_sql(
        subscriber,
        """CREATE FUNCTION stage_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               CREATE TEMP TABLE IF NOT EXISTS staging ();
               PERFORM pg_advisory_xact_lock(1);
               RETURN NULL;
           END $$;
           CREATE CONSTRAINT TRIGGER stage_event AFTER INSERT ON events
               DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stage_event();
           ALTER TABLE events ENABLE ALWAYS TRIGGER stage_event""",
    )
    subscribe(publisher, subscriber, "stopped")
    insert_events(publisher, 1, 1)
    assert_replicated(publisher, subscriber, 1)
    with psycopg.connect(subscriber, autocommit=True) as lock_holder:
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        insert_events(publisher, 2, 2)
        stop_worker = """SELECT pg_terminate_backend(pid, 120000) FROM pg_locks
                         WHERE locktype = 'advisory' AND NOT granted"""
        wait_until(lambda: run_sql(subscriber, stop_worker), "the waiting worker has stopped")
    insert_events(publisher, 3, 3)
    assert_replicated(publisher, subscriber, 3)
    run_sql(subscriber, "DROP SUBSCRIPTION stopped")


@pytest.mark.parametrize("restarts", [False, True])
def test_failed_deferred_trigger_skips_no_transaction(cluster, stock_dsn, restarts):
    name = f"deferred_{int(restarts)}"
    subscriber, publisher = create_databases(cluster, stock_dsn, name)
    run_sql(
        subscriber,
        """CREATE TABLE postings (id int CONSTRAINT allowed CHECK (id <> 2));
           CREATE FUNCTION post_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               INSERT INTO public.postings VALUES (0), (NEW.id);
               RETURN NULL;
           EXCEPTION WHEN check_violation THEN RAISE 'event % is rejected', NEW.id;
           END $$;
           CREATE CONSTRAINT TRIGGER post_event AFTER INSERT ON events
               DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post_event();
           ALTER TABLE events ENABLE ALWAYS TRIGGER post_event""",
    )
    subscribe(publisher, subscriber, name)
    run_sql(subscriber, f"ALTER SUBSCRIPTION {name} SET (disable_on_error)")
    for event_id in [1, 2, 3]:
        insert_events(publisher, event_id, event_id)
    is_disabled = f"SELECT 1 FROM pg_subscription WHERE subname = '{name}' AND NOT subenabled"
    wait_until(lambda: run_sql(subscriber, is_disabled), "the trigger has failed")
    if restarts:
        cluster.restart_from_empty_disks()
    run_sql(subscriber, "ALTER TABLE postings DROP CONSTRAINT allowed")
    run_sql(subscriber, f"ALTER SUBSCRIPTION {name} ENABLE")
    assert_replicated(publisher, subscriber, 3)
    run_sql(subscriber, f"DROP SUBSCRIPTION {name}")
