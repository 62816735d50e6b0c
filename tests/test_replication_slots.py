"""Replication slots survive the writer, miss no change, and hold a bounded amount of WAL."""

import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import psycopg
import pytest
from psycopg import errors, sql

from harness.cluster import get_program, parse_lsn, run_program, wait_until
from harness.stock import run_stock_server
from harness.writer import get_active_writer, pause_processes, query_when_available

# Without a slot, the log nodes trim within seconds.
TRIMMING_OPTIONS = [
    "--store-latency-ms=0..2",
    "--retention=2s",
    "--config=log.segment_bytes=1048576",
]
LIST_SLOTS = "SELECT slot_name FROM pg_replication_slots ORDER BY 1"


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(*TRIMMING_OPTIONS)


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.query("DROP TABLE IF EXISTS events; CREATE TABLE events (id int)")
    yield shared_cluster
    shared_cluster.query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")


def create_slot(cluster, name, *, two_phase=False):
    statement = "SELECT pg_create_logical_replication_slot(%s, 'test_decoding', false, %s)"
    cluster.query(statement, [name, two_phase])


def read_changes(cluster, name, function="peek"):
    arguments = "%s, NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '1'"
    statement = f"SELECT left(data, 200) FROM pg_logical_slot_{function}_changes({arguments})"
    return [data for (data,) in cluster.query(statement, [name])]


def parse_ids(changes):
    return [int(text) for text in re.findall(r"INSERT: id\[\w+\]:(\d+)", "\n".join(changes))]


def get_restart_lsn(cluster, name):
    statement = "SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = %s"
    return parse_lsn(cluster.query(statement, [name])[0][0])


def write_wal(cluster, mebibyte_count):
    """Returns the end of the WAL."""
    message = "pg_logical_emit_message(true, 'padding', repeat('x', 1 << 20))"
    cluster.query(f"SELECT {message} FROM generate_series(1, {mebibyte_count})")
    return cluster.flush()


def wait_for_trimming(cluster, lsn):
    """Waits until every log node has trimmed all but the last few files below `lsn`."""

    def is_trimmed():
        reports = cluster.wait_for_node_reports("log1", "log2", "log3")
        start_lsns = [reports[node.name]["log"]["start_lsn"] for node in cluster.list_nodes("log")]
        return min(start_lsns) > lsn - (3 << 20)

    cluster.wait_for_deletion(is_trimmed, f"the log nodes have trimmed to {lsn:X}")


def test_pg_recvlogical_receives_every_row_across_restarts(cluster):
    options = [f"--dbname={cluster.dsn}", "--slot=receiver"]

    def receive_ids():
        run_program("pg_recvlogical", *options, "--create-slot", "--if-not-exists")
        [(end_lsn,)] = cluster.query("SELECT pg_current_wal_lsn()")
        start_options = ["--start", "--no-loop", "--file=-", f"--endpos={end_lsn}"]
        return parse_ids([run_program("pg_recvlogical", *options, *start_options, timeout=120)])

    assert receive_ids() == []
    cluster.query("INSERT INTO events VALUES (1)")
    assert receive_ids() == [1]
    cluster.query("INSERT INTO events VALUES (2)")
    cluster.stop()
    cluster.start()
    cluster.query("INSERT INTO events VALUES (3)")
    cluster.restart_from_empty_disks()
    cluster.query("INSERT INTO events VALUES (4)")
    assert {1, *receive_ids()} == {1, 2, 3, 4}


def test_clean_restart_repeats_no_consumed_change(cluster):
    create_slot(cluster, "consumed")
    cluster.query("INSERT INTO events VALUES (1)")
    assert parse_ids(read_changes(cluster, "consumed", "get")) == [1]
    cluster.query("INSERT INTO events VALUES (2)")
    cluster.stop()
    cluster.start()
    assert parse_ids(read_changes(cluster, "consumed")) == [2]


def test_log_nodes_keep_only_the_wal_that_a_slot_needs(cluster):
    cluster.query("SELECT pg_switch_wal()")
    write_wal(cluster, 8)
    create_slot(cluster, "lagging")
    restart_lsn = get_restart_lsn(cluster, "lagging")
    for event_id in range(3):
        cluster.query("INSERT INTO events VALUES (%s)", [event_id])
        write_wal(cluster, 10)
        # The log now lacks the first page of the segment that holds `restart_lsn`.
        wait_for_trimming(cluster, restart_lsn)
        cluster.kill_nodes(f"log{event_id + 1}", empty_disks=True)
        cluster.restart_from_empty_disks()
        wait_for_trimming(cluster, restart_lsn)
    cluster.query("INSERT INTO events VALUES (3)")
    assert parse_ids(read_changes(cluster, "lagging", "get")) == [0, 1, 2, 3]

    end_lsn = cluster.flush()
    advance_slot(cluster, "lagging", end_lsn)
    wait_for_trimming(cluster, end_lsn)


def advance_slot(cluster, name, lsn):
    """Consumes changes until the slot's `restart_lsn` has reached `lsn`."""

    def consume_changes():
        cluster.query("SELECT pg_log_standby_snapshot(), pg_current_xact_id()")
        read_changes(cluster, name, "get")
        return get_restart_lsn(cluster, name) >= lsn

    wait_until(consume_changes, f"slot {name} has reached {lsn:X}")


def test_decoding_restarts_between_overlapping_transactions(cluster):
    """A transaction runs at every restart point, so decoding needs the serialized snapshot."""
    create_slot(cluster, "overlapping")
    with cluster.connect() as first, cluster.connect() as second:
        first.execute("BEGIN; INSERT INTO events VALUES (1)")
        [(lsn,)] = cluster.query("SELECT pg_current_wal_insert_lsn()")
        cluster.query("SELECT pg_log_standby_snapshot()")
        second.execute("BEGIN; INSERT INTO events VALUES (2)")
        first.execute("COMMIT")
        advance_slot(cluster, "overlapping", parse_lsn(lsn))
        second.execute("COMMIT")
    cluster.query("SELECT pg_copy_logical_replication_slot('overlapping', 'copied')")
    cluster.query("SELECT pg_drop_replication_slot('overlapping')")
    cluster.flush()
    cluster.restart_from_empty_disks()
    assert parse_ids(read_changes(cluster, "copied")) == [2]


def test_decoding_reads_rewritten_and_vacuumed_catalogs(cluster):
    create_slot(cluster, "historic")
    cluster.query(
        """INSERT INTO events VALUES (1);
        ALTER TABLE events ADD note text; INSERT INTO events VALUES (2, 'added');
        ALTER TABLE events RENAME note TO remark; INSERT INTO events VALUES (3, 'renamed');
        ALTER TABLE events DROP remark; INSERT INTO events VALUES (4)"""
    )
    expected = read_changes(cluster, "historic")
    assert "table public.events: INSERT: id[integer]:2 note[text]:'added'" in expected
    for statement in ["VACUUM FULL pg_class, pg_attribute", "DROP TABLE events"]:
        cluster.query(statement)
        cluster.flush()
        cluster.restart_from_empty_disks()
        cluster.query("VACUUM (FREEZE) pg_class, pg_attribute, pg_type")
        assert read_changes(cluster, "historic") == expected


def test_crash_aborts_open_transactions_and_keeps_prepared_ones(cluster):
    create_slot(cluster, "one_phase")
    create_slot(cluster, "two_phase", two_phase=True)
    connection = cluster.connect()
    connection.execute("BEGIN; INSERT INTO events VALUES (1)")
    cluster.query("BEGIN; INSERT INTO events VALUES (2); PREPARE TRANSACTION 'committed'")
    cluster.query("BEGIN; INSERT INTO events VALUES (3); PREPARE TRANSACTION 'aborted'")
    cluster.restart_from_empty_disks()
    connection.close()
    cluster.query("INSERT INTO events VALUES (4)")
    cluster.query("COMMIT PREPARED 'committed'")
    cluster.query("ROLLBACK PREPARED 'aborted'")
    assert parse_ids(read_changes(cluster, "one_phase")) == [4, 2]
    changes = read_changes(cluster, "two_phase")
    assert parse_ids(changes) == [2, 3, 4]
    assert [change for change in changes if "PREPARE" in change] == [
        "PREPARE TRANSACTION 'committed'",
        "PREPARE TRANSACTION 'aborted'",
        "COMMIT PREPARED 'committed'",
        "ROLLBACK PREPARED 'aborted'",
    ]


def test_dropped_temporary_and_unfinished_slots_hold_no_wal_after_a_crash(cluster):
    create_slot(cluster, "dropped")
    connection = cluster.connect()
    connection.execute("SELECT pg_create_logical_replication_slot('temporary', 'pgoutput', true)")
    connection.execute("BEGIN; INSERT INTO events VALUES (1)")
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(create_slot, cluster, "unfinished")
        wait_until(lambda: len(cluster.query(LIST_SLOTS)) == 3, "the creation has started")
        end_lsn = write_wal(cluster, 8)
        cluster.query("SELECT pg_drop_replication_slot('dropped')")
        cluster.restart_from_empty_disks()
    connection.close()
    assert isinstance(creation.exception(), psycopg.OperationalError)
    assert cluster.query(LIST_SLOTS) == []
    wait_for_trimming(cluster, end_lsn)


@pytest.mark.parametrize(
    "call", ["pg_create_physical_replication_slot('new')", "pg_drop_replication_slot('existing')"]
)
def test_slot_change_is_not_acknowledged_without_a_log_majority(cluster, call):
    create_slot(cluster, "existing")
    with cluster.connect() as connection:
        connection.execute(f"PREPARE change_slot AS SELECT {call}")
        log_pids = [node.pid for node in cluster.list_nodes("log")]
        with pause_processes(log_pids), pytest.raises(psycopg.OperationalError):
            connection.execute("EXECUTE change_slot")
    cluster.restart_from_empty_disks()


def test_decoding_of_earlier_wal_fails_without_the_log_nodes(cluster):
    create_slot(cluster, "earlier")
    cluster.restart_from_empty_disks()
    peek_changes = "SELECT count(*) FROM pg_logical_slot_peek_changes('earlier', NULL, NULL)"
    with cluster.connect() as connection:
        connection.execute(peek_changes)
        connection.execute("SET statement_timeout = '60s'")
        log_pids = [node.pid for node in cluster.list_nodes("log")]
        with pause_processes(log_pids), pytest.raises(psycopg.OperationalError, match="majority"):
            connection.execute(peek_changes)
    cluster.restart_from_empty_disks()


def test_slot_past_the_limit_is_invalidated_and_releases_its_wal(start_cluster):
    cluster = start_cluster(*TRIMMING_OPTIONS, "--set=max_slot_wal_keep_size=16MB")
    create_slot(cluster, "abandoned")
    cluster.restart_from_empty_disks()
    end_lsn = write_wal(cluster, 40)
    cluster.query("CHECKPOINT")
    assert 'invalidating obsolete replication slot "abandoned"' in cluster.read_log("writer1")
    cluster.restart_from_empty_disks()
    status = cluster.query("SELECT wal_status, invalidation_reason FROM pg_replication_slots")
    assert status == [("lost", "wal_removed")]
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="can no longer get changes"):
        read_changes(cluster, "abandoned")
    wait_for_trimming(cluster, end_lsn)


def test_consumer_releases_the_log_disks_that_its_slot_filled(start_cluster):
    limits = [f"--config=log.max_bytes={64 << 20}", "--config=writer.backpressure_timeout=1s"]
    cluster = start_cluster(*TRIMMING_OPTIONS, *limits)
    write_message = "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1 << 19))"
    create_slot(cluster, "stalled")
    with pytest.raises(errors.InsufficientResources), cluster.connect() as connection:
        for _ in range(1000):
            connection.execute(write_message)
    cluster.restart_from_empty_disks()
    end_lsn = cluster.flush()

    def consume_changes():
        cluster.query("CHECKPOINT")
        read_changes(cluster, "stalled", "get")
        return get_restart_lsn(cluster, "stalled") >= end_lsn

    wait_until(consume_changes, "the slot has caught up")
    query_when_available(cluster, write_message)


def test_physical_slot_streams_the_wal_of_earlier_writers(cluster, tmp_path):
    cluster.query("SELECT pg_create_physical_replication_slot('archive', true)")
    cluster.query("SELECT pg_switch_wal()")
    cluster.query("INSERT INTO events VALUES (0)")
    cluster.query("SELECT pg_replication_slot_advance('archive', pg_current_wal_lsn())")
    cluster.query("CHECKPOINT")
    [(start_lsn,)] = cluster.query("SELECT pg_current_wal_lsn()")
    for name in ["first_term", "second_term"]:
        cluster.query("SELECT pg_create_restore_point(%s)", [name])
        write_wal(cluster, 10)
        cluster.restart_from_empty_disks()
    [(end_lsn,)] = cluster.query("SELECT pg_switch_wal()")
    # pg_receivewal completes the last segment only if it stops in the next one.
    [(stop_lsn,)] = cluster.query(
        "INSERT INTO events VALUES (1) RETURNING pg_current_wal_insert_lsn()"
    )
    options = [f"--dbname={cluster.dsn}", "--slot=archive", "--no-loop", "--no-sync"]
    run_program("pg_receivewal", *options, "-D", tmp_path, f"--endpos={stop_lsn}", timeout=120)
    records = run_program("pg_waldump", "-p", tmp_path, "-s", start_lsn, "-e", end_lsn, "-rXLOG")
    assert re.findall(r"RESTORE_POINT (\w+)", records) == ["first_term", "second_term"]


def receive_wal(cluster, directory):
    """Streams the slot `archive` to the end of the WAL."""
    cluster.query("SELECT pg_switch_wal()")
    [(stop_lsn,)] = cluster.query(
        "INSERT INTO events VALUES (1) RETURNING pg_current_wal_insert_lsn()"
    )
    options = [f"--dbname={cluster.dsn}", "--slot=archive", "--no-loop", "--synchronous"]
    run_program("pg_receivewal", *options, "-D", directory, f"--endpos={stop_lsn}", timeout=120)


def test_new_physical_slot_keeps_its_wal_if_the_last_checkpoint_is_trimmed(cluster, tmp_path):
    cluster.query("CHECKPOINT")
    wait_for_trimming(cluster, write_wal(cluster, 20))
    create = "SELECT lsn FROM pg_create_physical_replication_slot('archive', true)"
    [(start_lsn,)] = cluster.query(create)
    [(end_lsn,)] = cluster.query("SELECT pg_create_restore_point('retained')")
    write_wal(cluster, 1)
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    receive_wal(cluster, tmp_path)
    records = run_program("pg_waldump", "-p", tmp_path, "-s", start_lsn, "-e", end_lsn, "-rXLOG")
    assert re.findall(r"RESTORE_POINT (\w+)", records) == ["retained"]


def test_physical_stream_does_not_replace_trimmed_wal_by_empty_pages(cluster, tmp_path):
    cluster.query("SELECT pg_switch_wal()")
    wait_for_trimming(cluster, write_wal(cluster, 8))
    cluster.restart_from_empty_disks()
    [(end_lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - 1")
    options = [f"--dbname={cluster.dsn}", "--no-loop", f"--endpos={end_lsn}"]
    with pytest.raises(RuntimeError, match="has already been removed"):
        run_program("pg_receivewal", *options, "-D", tmp_path, timeout=120)


@pytest.mark.parametrize("reserves_wal", [True, False])
def test_physical_slot_streams_the_first_segment_of_a_new_log(
    start_cluster, tmp_path, reserves_wal
):
    cluster = start_cluster("--store-latency-ms=0..2")
    cluster.query("CREATE TABLE events (id int)")
    cluster.query("SELECT pg_create_physical_replication_slot('archive', %s)", [reserves_wal])
    [(end_lsn,)] = cluster.query("SELECT pg_current_wal_lsn()")
    command = [get_program("pg_receivewal"), f"--dbname={cluster.dsn}", "--slot=archive"]
    query = f"SELECT 1 FROM pg_stat_replication WHERE flush_lsn >= '{end_lsn}'"
    # The second consumer starts after the first has reported the segment's first bytes.
    for _ in range(2):
        directory = tempfile.mkdtemp(dir=tmp_path)
        with subprocess.Popen(
            [*command, "--no-loop", "--synchronous", "-D", directory]
        ) as consumer:
            try:
                wait_until(lambda: consumer.poll() or cluster.query(query), "the WAL has arrived")
                assert consumer.poll() is None
            finally:
                consumer.kill()
        wait_until(lambda: not cluster.query("TABLE pg_stat_replication"), "the slot is released")


def test_restored_copy_and_its_reader_have_no_slots(cluster, start_cluster):
    create_slot(cluster, "source_only")
    cluster.query("INSERT INTO events VALUES (1)")
    cluster.flush()
    restored = start_cluster(*TRIMMING_OPTIONS, "--readers=1", f"--restore={cluster.config_path}")
    assert restored.query(LIST_SLOTS) == []
    create_slot(restored, "own")
    restored.query("INSERT INTO events VALUES (2)")
    restored.restart_from_empty_disks()
    assert parse_ids(read_changes(restored, "own")) == [2]
    assert parse_ids(read_changes(cluster, "source_only")) == [1]
    with restored.connect_to_reader() as connection:
        assert connection.execute(LIST_SLOTS).fetchall() == []


def test_stock_subscriber_applies_each_transaction_once_across_failovers(start_cluster):
    cluster = start_cluster(*TRIMMING_OPTIONS, "--standby-writers=1")
    # Without a key, a transaction that is applied twice leaves duplicate rows.
    create_table = "CREATE TABLE events (id serial, note text)"
    list_ids = "SELECT id FROM events ORDER BY id"
    cluster.query(f"{create_table}; CREATE PUBLICATION events FOR TABLE events")
    stop_event, acknowledged_ids = Event(), []

    def insert_events():
        insertion = "INSERT INTO events (note) VALUES (repeat('x', 1000)) RETURNING id"
        while not stop_event.wait(0.05):
            with suppress(psycopg.OperationalError), cluster.connect() as connection:
                while not stop_event.is_set():
                    with connection.transaction():
                        row = connection.execute(insertion).fetchone()
                        connection.execute("SELECT pg_log_standby_snapshot() WHERE random() < 0.02")
                    acknowledged_ids.append(row)

    def wait_for_commits():
        row_count = len(acknowledged_ids) + 2000
        wait_until(lambda: len(acknowledged_ids) >= row_count, f"{row_count} rows are committed")

    with (
        run_stock_server("wal_retrieve_retry_interval=100ms") as subscriber_dsn,
        psycopg.connect(subscriber_dsn, autocommit=True) as subscriber,
        ThreadPoolExecutor() as executor,
    ):
        subscriber.execute(create_table)
        source = sql.quote(cluster.dsn)
        subscriber.execute(f"CREATE SUBSCRIPTION events CONNECTION {source} PUBLICATION events")
        clients = [executor.submit(insert_events) for _ in range(4)]
        try:
            for _ in range(4):
                wait_for_commits()
                with cluster.connect() as connection:
                    writer_name = get_active_writer(cluster, connection)
                cluster.kill_nodes(writer_name, empty_disks=True)
                query_when_available(cluster, "SELECT 1")
                cluster.start_node(writer_name)
            wait_for_commits()
        finally:
            stop_event.set()
        for client in clients:
            client.result()
        cluster.query("INSERT INTO events (note) VALUES ('last')")
        has_last_row = "SELECT 1 FROM events WHERE note = 'last'"
        wait_until(lambda: subscriber.execute(has_last_row).fetchall(), "the last row is applied")
        replicated_ids = subscriber.execute(list_ids).fetchall()
    assert replicated_ids == cluster.query(list_ids)
    assert set(replicated_ids) >= set(acknowledged_ids)
