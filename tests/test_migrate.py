"""`lakeshared migrate` moves a database from a running PostgreSQL server."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest
from psycopg import sql
from psycopg.conninfo import make_conninfo

from harness.cluster import get_program, wait_until
from harness.migration import COUNT_REPLICATION_OBJECTS, run_sql
from harness.stock import run_stock_server

SCHEMA = r"""
    CREATE TABLE "Payments" (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount float8,
        doubled float8 GENERATED ALWAYS AS (amount * 2) STORED) PARTITION BY HASH (id);
    CREATE TABLE "a.b""*\" PARTITION OF "Payments" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF "Payments" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO "Payments" (amount) SELECT generate_series(1, 20000) / 7.0;
    CREATE SEQUENCE "it's unused"; ALTER SEQUENCE "it's unused" RESTART 70;
    CREATE UNLOGGED TABLE staging AS SELECT 'é' AS note;
    CREATE TRIGGER unused BEFORE UPDATE ON staging
        FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
    ALTER TABLE staging DISABLE TRIGGER unused;
    SELECT lo_from_bytea(5000, 'contract');
    CREATE VIEW indirect AS SELECT 0::bigint AS count;
    CREATE MATERIALIZED VIEW report AS TABLE indirect;
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM "Payments";
    CREATE OR REPLACE VIEW indirect AS TABLE totals;
    CREATE ROLE staff; CREATE ROLE "o'brien" LOGIN PASSWORD 'secret' IN ROLE staff;
    ALTER ROLE "o'brien" SET search_path = "$user", public;
    GRANT SELECT ON report TO staff"""
PAYMENT = 'INSERT INTO "Payments" (amount) VALUES (1) RETURNING id'
# On the cluster, the copy of the loan 20000 waits for the advisory lock 1.
LARGE_SCHEMA = r"""
    CREATE FUNCTION wait_for_lock(id int) RETURNS bool IMMUTABLE
        RETURN CASE WHEN id = 20000 THEN pg_advisory_xact_lock_shared(1) IS NOT NULL END;
    CREATE TABLE loans (id serial PRIMARY KEY CHECK (wait_for_lock(id)), balance int DEFAULT 0,
        doubled int GENERATED ALWAYS AS (balance * 2) STORED, padding text);
    INSERT INTO loans (padding) SELECT repeat('x', 1000) FROM generate_series(1, 20000);
    CREATE TABLE notes (loan_id int REFERENCES loans, body text);
    ALTER TABLE notes REPLICA IDENTITY FULL;
    INSERT INTO notes SELECT id, E'\\.\n\té' || padding FROM loans"""
CHANGE = """WITH changed AS (UPDATE loans SET balance = balance + 1
        WHERE id = (SELECT 1 + floor(random() * 19999)::int) RETURNING id)
    INSERT INTO notes SELECT id FROM changed"""
TERMINATE_LOCK_SESSION = """SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND application_name ~ '^lakeshared_[0-9a-f]{32}$'"""
COUNT_COMPLETE_TABLES = "SELECT count(*) FROM pg_subscription_rel"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--set=wal_retrieve_retry_interval=200ms")


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server() as dsn:
        yield dsn


def create_source(cluster, stock_dsn, name):
    """Returns the database's connection strings on both sides, and a function that migrates it."""
    run_sql(stock_dsn, sql.SQL("CREATE DATABASE {}").format(sql.Identifier(name)))
    source, target = (make_conninfo(dsn, dbname=name) for dsn in (stock_dsn, cluster.dsn))

    def run_migrate(*arguments):
        return cluster.run_admin_command("migrate", *arguments, f"--source={source}")

    return source, target, run_migrate


def test_move_under_load_through_a_writer_crash_and_back(cluster, stock_dsn):
    source, target, run_migrate = create_source(cluster, stock_dsn, "bindle's x=1")
    run_sql(source, SCHEMA)
    run_sql(source, """ALTER DATABASE "bindle's x=1" SET extra_float_digits = -5""")
    run_migrate("check")
    is_done = Event()

    def run_payments():
        with psycopg.connect(source, autocommit=True) as connection:
            while not is_done.wait(0.001):
                connection.execute(PAYMENT)

    with ThreadPoolExecutor() as executor:
        payments = executor.submit(run_payments)
        try:
            run_migrate("start", "--no-wait")
            cluster.kill_nodes("writer1")
            cluster.start()
            run_migrate("start")
        finally:
            is_done.set()
        payments.result()
    status = json.loads(run_migrate("status", "--json"))
    assert (status["table_count"], status["pending_tables"]) == (2, [])
    [(last_id,)] = run_sql(source, PAYMENT)
    run_migrate("cut-over")

    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        run_sql(source, PAYMENT)
    assert run_sql(source, COUNT_REPLICATION_OBJECTS) == [(0,)]
    query = """SELECT nextval('"it''s unused"'), lo_get(5000), note FROM staging"""
    assert run_sql(target, query) == [(70, b"contract", "é")]
    assert run_sql(target, "SELECT tgenabled FROM pg_trigger WHERE tgname = 'unused'") == [("D",)]
    user_dsn = make_conninfo(target, user="o'brien", password="secret")
    query = "SELECT count, current_setting('search_path'), 1 / 3::float8 FROM report"
    assert run_sql(user_dsn, query) == [(last_id, '"$user", public', 0.3333333333)]

    # The manual's way back.
    writable_dsn = make_conninfo(source, options="-c default_transaction_read_only=off")
    run_sql(writable_dsn, """ALTER DATABASE "bindle's x=1" RESET default_transaction_read_only""")
    run_sql(target, "CREATE PUBLICATION back FOR ALL TABLES")
    options = f"CONNECTION {sql.quote(target)} PUBLICATION back WITH (copy_data = false)"
    run_sql(source, f"CREATE SUBSCRIPTION back {options}")
    assert run_sql(target, PAYMENT) == [(last_id + 1,)]
    query = 'SELECT count(*) FROM "Payments"'
    wait_until(lambda: run_sql(source, query) == [(last_id + 1,)], "the source has the payment")
    run_sql(source, "DROP SUBSCRIPTION back")


@pytest.mark.parametrize("option", ["--jobs=3", "--no-wait"])
def test_interrupted_copy_by_ranges_loses_and_duplicates_no_row(cluster, stock_dsn, option):
    source, target, run_migrate = create_source(cluster, stock_dsn, f"ranges{option}")
    run_sql(source, LARGE_SCHEMA)
    cluster.query(sql.SQL("CREATE DATABASE {}").format(sql.Identifier(f"ranges{option}")))
    is_done = Event()

    def run_changes():
        with psycopg.connect(source, autocommit=True) as connection:
            while not is_done.wait(0.005):
                connection.execute(CHANGE)

    def has_partial_copy():
        waits = run_sql(target, "SELECT 1 FROM pg_locks WHERE NOT granted")
        return waits and run_sql(target, COUNT_COMPLETE_TABLES) == [(1,)] and has_loan()

    def has_loan():
        return run_sql(target, "SELECT 1 FROM loans LIMIT 1")

    with ThreadPoolExecutor() as executor, psycopg.connect(target, autocommit=True) as blocker:
        changes = executor.submit(run_changes)
        try:
            blocker.execute("SELECT pg_advisory_lock(1)")
            command = [get_program("lakeshared"), "migrate", "start", f"--source={source}"]
            with subprocess.Popen([*command, f"--config={cluster.config_path}"]) as process:
                try:
                    wait_until(has_partial_copy, "one range of loans waits")
                    # The command loses its lock, while its range is still open and can commit.
                    process.send_signal(signal.SIGSTOP)
                    [(range_id,)] = run_sql(target, "SELECT pid FROM pg_locks WHERE NOT granted")
                    assert run_sql(target, TERMINATE_LOCK_SESSION) == [(True,)]
                    resumption = executor.submit(run_migrate, "start", option)
                    query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {range_id}"
                    wait_until(
                        lambda: not run_sql(target, query), "the next command ends the range"
                    )
                    blocker.execute("SELECT pg_advisory_unlock(1)")
                    process.send_signal(signal.SIGCONT)
                    assert process.wait() != 0
                finally:
                    process.kill()
            resumption.result()
            run_migrate("start")
        finally:
            is_done.set()
            blocker.close()
        changes.result()
    run_migrate("cut-over")
    for table in ["loans", "notes"]:
        query = f"SELECT count(*), sum(hashtext({table}::text)) FROM {table}"
        assert run_sql(target, query) == run_sql(source, query)


def test_problems_are_listed_and_change_nothing(cluster, stock_dsn):
    source, _, run_migrate = create_source(cluster, stock_dsn, "incompatible")
    run_sql(
        source, "CREATE TABLE keyless (id int PRIMARY KEY DEFERRABLE); CREATE SCHEMA lakeshared"
    )
    for command in ["check", "start"]:
        with pytest.raises(RuntimeError, match=r"(?s)keyless has no replica identity.*a schema"):
            run_migrate(command)
    with pytest.raises(RuntimeError, match="no migration in progress"):
        run_migrate("cut-over")
    assert run_sql(source, COUNT_REPLICATION_OBJECTS) == [(0,)]
    assert cluster.query("SELECT 1 FROM pg_database WHERE datname = 'incompatible'") == []


def test_refused_cut_over_leaves_the_source_writable(cluster, stock_dsn):
    source, target, run_migrate = create_source(cluster, stock_dsn, "refused")
    run_sql(source, "CREATE TABLE loans (id serial PRIMARY KEY, note text)")
    run_migrate("start")

    def check_refusal(message, *arguments):
        with pytest.raises(RuntimeError, match=message):
            run_migrate(*arguments)
        run_sql(source, "INSERT INTO loans DEFAULT VALUES")

    with psycopg.connect(source):
        check_refusal("sessions can still write", "cut-over")
    wait_until(lambda: run_sql(target, "UPDATE loans SET note = '' RETURNING 1"), "a row arrives")
    check_refusal(r"table public\.loans differ", "cut-over")
    run_sql(source, "CREATE INDEX ON loans (note)")
    check_refusal("schema has changed", "cut-over")

    [(name,)] = run_sql(source, "SELECT pubname FROM pg_publication")
    run_sql(target, f"ALTER SUBSCRIPTION {name} DISABLE")
    query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"
    wait_until(lambda: run_sql(source, f"{query} AND slot_name = '{name}'"), "the slot is dropped")
    check_refusal("lost the replication slot", "start")
    run_migrate("cancel")
    assert run_sql(source, COUNT_REPLICATION_OBJECTS) == [(0,)]
    cluster.query("DROP DATABASE refused")
