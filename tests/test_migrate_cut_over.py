"""`migrate cut-over` succeeds only with all of the source's data, and leaves it read-only."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.cluster import wait_until
from harness.migration import BLOCKING_VIEW, COUNT_REPLICATION_OBJECTS, Migration, run_sql
from harness.stock import run_stock_server

SCHEMA = f"""CREATE TABLE payments (id serial PRIMARY KEY); INSERT INTO payments DEFAULT VALUES;
    CREATE UNLOGGED TABLE staging AS SELECT 1 AS id; SELECT lo_from_bytea(5000, 'contract');
    {BLOCKING_VIEW}"""
PAYMENT = "INSERT INTO payments DEFAULT VALUES"
SELECT_DATA = """SELECT ARRAY(TABLE payments ORDER BY 1), ARRAY(TABLE staging), lo_get(5000),
    last_value, ARRAY(TABLE blocker) FROM payments_id_seq"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=0", "--set=wal_retrieve_retry_interval=200ms")


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server() as dsn:
        yield dsn


def start_migration(cluster, stock_dsn, name, schema=SCHEMA):
    migration = Migration(cluster, stock_dsn, name, schema)
    migration.run_command("start")
    return migration


def test_client_that_overrides_the_read_only_default_loses_no_commit(cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "late_client")
    for statement in [PAYMENT, "UPDATE staging SET id = 2", "SELECT lo_put(5000, 0, 'C')"]:
        with migration.block_cut_over() as (process, blocker), ThreadPoolExecutor() as executor:
            write = executor.submit(run_sql, migration.writable_source, statement)
            query = "SELECT 1 FROM pg_locks WHERE NOT granted"
            wait_until(
                lambda write=write, query=query: write.done() or run_sql(stock_dsn, query),
                "the client writes or waits",
            )
            blocker.close()
            assert "sessions can still write" in process.communicate()[0]
        assert not migration.is_source_read_only()
    with migration.block_cut_over() as (process, blocker):
        run_sql(migration.writable_source, "SELECT nextval('payments_id_seq')")
        blocker.close()
        assert "has changed during the cut-over" in process.communicate()[0]
    migration.run_command("cut-over")
    migration.check_equal_rows(SELECT_DATA)


def test_killed_cut_over_is_repeated_with_all_large_objects(cluster, stock_dsn):
    schema = f"""{SCHEMA};
        SELECT lo_from_bytea(id, id::text::bytea) FROM generate_series(1, 1100) id;
        SELECT lo_put(1, 100000, 'sparse'), lo_create(6000)"""
    migration = start_migration(cluster, stock_dsn, "large_objects", schema)
    with migration.block_cut_over():
        pass
    run_sql(migration.writable_source, "SELECT lo_unlink(2), lo_put(3, 0, 'changed')")
    migration.run_command("cut-over")
    query = "SELECT oid, md5(lo_get(oid)) FROM pg_largeobject_metadata ORDER BY 1"
    migration.check_equal_rows(SELECT_DATA, query)


def test_failed_refresh_is_reported(cluster, stock_dsn):
    schema = f"{SCHEMA}; CREATE MATERIALIZED VIEW ratios AS SELECT 1 / id FROM payments"
    migration = start_migration(cluster, stock_dsn, "failed_refresh", schema)
    run_sql(migration.source, "INSERT INTO payments VALUES (0)")
    with pytest.raises(RuntimeError, match="division by zero"):
        migration.run_command("cut-over")
    assert not migration.is_source_read_only()
    migration.run_command("cancel")


def test_no_table_is_copied_twice(cluster, stock_dsn):
    schema = f"""{SCHEMA}; CREATE TABLE "sales\r" AS SELECT 100 AS amount;
        ALTER TABLE "sales\r" REPLICA IDENTITY FULL"""
    migration = start_migration(cluster, stock_dsn, "duplicates", schema)
    ddl = """CREATE UNLOGGED TABLE totals AS SELECT 300 AS amount;
        ALTER TABLE payments SET UNLOGGED;
        CREATE TABLE rates AS SELECT 5 AS rate; ALTER TABLE rates REPLICA IDENTITY FULL"""
    run_sql(migration.source, f"{ddl}; UPDATE payments SET id = 7")
    run_sql(migration.target, ddl)
    migration.run_command("start")
    migration.run_command("cut-over", "--ignore-schema-changes", "--comparison-jobs=0")
    migration.check_equal_rows(SELECT_DATA, 'TABLE "sales\r"', "TABLE totals", "TABLE rates")


@pytest.mark.parametrize("command", ["cut-over", "cancel"])
def test_concurrent_command_leaves_the_moved_source_read_only(cluster, stock_dsn, command):
    schema = f"{SCHEMA}; SELECT lo_unlink(5000)"
    migration = start_migration(cluster, stock_dsn, f"concurrent {command}", schema)
    with (
        migration.block_cut_over() as (process, blocker),
        migration.spawn_command(command) as second_process,
    ):
        query = (
            "SELECT 1 FROM pg_locks WHERE NOT granted AND (classid, objid) IS DISTINCT FROM (0, 1)"
        )
        wait_until(
            lambda: second_process.poll() is not None or run_sql(migration.target, query),
            "the second command waits",
        )
        blocker.close()
        assert process.wait() == 0, process.communicate()[0]
        second_process.wait()
    assert migration.is_source_read_only()
    migration.check_equal_rows("TABLE payments", "TABLE staging")


def test_cancel_restores_only_its_own_setting(cluster, start_cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "rehearsed")
    with migration.block_cut_over():
        pass
    migration.cluster = start_cluster("--readers=0")
    migration.run_command("start")
    migration.run_command("cut-over")
    query = """SELECT setconfig FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase
        WHERE datname = 'rehearsed'"""
    assert migration.cluster.query(query) == []
    migration.cluster = cluster
    assert "stays read-only" in migration.run_command("cancel")
    assert migration.is_source_read_only()
    assert run_sql(migration.source, COUNT_REPLICATION_OBJECTS) == [(0,)]


def test_session_that_opens_during_a_cancelled_cut_over_does_not_stay_read_only(cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "pooled")
    with migration.block_cut_over():
        pass
    with psycopg.connect(migration.source, autocommit=True) as connection:
        migration.run_command("cancel")
        with pytest.raises(psycopg.OperationalError):
            connection.execute(PAYMENT)
    run_sql(migration.source, PAYMENT)


@pytest.mark.parametrize(
    ("job_count", "message"), [(8, "changed the source after"), (0, "cannot be verified")]
)
def test_repeated_cut_over_detects_a_change_of_the_source(cluster, stock_dsn, job_count, message):
    migration = Migration(cluster, stock_dsn, f"repeated{job_count}", SCHEMA)
    migration.source = make_conninfo(migration.source, target_session_attrs="read-write")
    migration.run_command("start")
    migration.run_command("cut-over", f"--comparison-jobs={job_count}")
    migration.run_command("cut-over")
    run_sql(migration.writable_source, "INSERT INTO payments VALUES (7)")
    with pytest.raises(RuntimeError, match=message):
        migration.run_command("cut-over")


def test_table_that_was_unlogged_for_a_time_is_always_compared(cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "bulk_load")
    for statement in [
        "ALTER TABLE payments SET UNLOGGED",
        PAYMENT,
        "ALTER TABLE payments SET LOGGED",
    ]:
        run_sql(migration.source, statement)
    with pytest.raises(RuntimeError, match=r"table public\.payments differ"):
        migration.run_command("cut-over", "--comparison-jobs=0")
    migration.run_command("cancel")


def test_role_whose_default_keeps_the_source_writable_is_refused(cluster, stock_dsn):
    schema = f"""{SCHEMA}; CREATE ROLE clerk LOGIN;
        ALTER ROLE clerk SET default_transaction_read_only = off"""
    migration = start_migration(cluster, stock_dsn, "overridden", schema)
    with pytest.raises(RuntimeError, match="keep the source writable") as error:
        migration.run_command("cut-over")
    run_sql(migration.source, str(error.value).split("first: ")[1])
    migration.run_command("cut-over")
    migration.source = make_conninfo(migration.source, user="clerk")
    assert migration.is_source_read_only()
    run_sql(stock_dsn, "DROP ROLE clerk")


def test_changed_database_setting_is_refused(cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "changed_setting")
    run_sql(migration.source, "REVOKE CONNECT ON DATABASE changed_setting FROM PUBLIC")
    with pytest.raises(RuntimeError, match="settings or privileges"):
        migration.run_command("cut-over")
    migration.run_command("cancel")


def test_incomplete_cut_over_of_an_earlier_release_is_completed(cluster, stock_dsn):
    migration = start_migration(cluster, stock_dsn, "legacy")
    [(name,)] = run_sql(migration.source, "SELECT pubname FROM pg_publication")
    run_sql(migration.source, "ALTER DATABASE legacy SET default_transaction_read_only = on")
    run_sql(
        migration.target,
        f"""COMMENT ON SUBSCRIPTION {name} IS '{"0" * 64}'; ALTER SUBSCRIPTION {name} DISABLE;
        ALTER SUBSCRIPTION {name} RENAME TO {name}_finished; SELECT lo_create(5000)""",
    )
    migration.run_command("cut-over")
    migration.check_equal_rows(SELECT_DATA, COUNT_REPLICATION_OBJECTS)
