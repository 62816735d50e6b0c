"""An interrupted `migrate` command can be repeated."""

import json
import shutil
import signal
from contextlib import ExitStack, suppress

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.cluster import get_program, wait_until
from harness.migration import BLOCKING_VIEW, COUNT_REPLICATION_OBJECTS, Migration, run_sql
from harness.stock import run_stock_server

SCHEMA = f"""CREATE TABLE payments (id serial PRIMARY KEY); INSERT INTO payments DEFAULT VALUES;
    CREATE UNLOGGED TABLE staging (id serial); INSERT INTO staging DEFAULT VALUES;
    SELECT lo_from_bytea(5000, 'contract'); {BLOCKING_VIEW}"""
PAYMENT = "INSERT INTO payments DEFAULT VALUES"
SELECT_DATA = """SELECT ARRAY(TABLE payments ORDER BY 1), ARRAY(TABLE staging), lo_get(5000),
    payments_id_seq.last_value, staging_id_seq.is_called, ARRAY(TABLE blocker)
    FROM payments_id_seq, staging_id_seq"""
# It counts the calls of all client programs in `calls`, and kills the command at call `limit`.
WRAPPER = """#!/bin/sh
echo >> {directory}/calls
if [ "$(wc -l < {directory}/calls)" -ge "$(cat {directory}/limit)" ]; then
  kill -KILL $PPID; exit 1
fi
exec {program} "$@"
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=0", "--set=wal_retrieve_retry_interval=200ms")


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server() as dsn:
        yield dsn


@pytest.fixture
def run_until_step(tmp_path):
    """Returns a function that runs a command, and returns whether it has ended before `step`."""
    program = shutil.copy(get_program("lakeshared"), tmp_path)
    for name in ["psql", "pg_dump", "pg_restore", "pg_isready"]:
        (tmp_path / name).write_text(WRAPPER.format(directory=tmp_path, program=get_program(name)))
        (tmp_path / name).chmod(0o755)

    def run_command(migration, command, step):
        (tmp_path / "calls").write_text("")
        (tmp_path / "limit").write_text(str(step))
        with migration.spawn_command(command, program=program) as process:
            output = process.communicate()[0]
        assert process.returncode in (0, -signal.SIGKILL), output
        return process.returncode == 0

    yield run_command
    (tmp_path / "lakeshared").unlink()


@pytest.mark.parametrize("last_command", ["cut-over", "cancel"])
def test_command_that_is_killed_ever_later_finishes(
    cluster, stock_dsn, run_until_step, last_command
):
    migration = Migration(cluster, stock_dsn, f"killed {last_command}", SCHEMA)
    for command in ["start", last_command]:
        step = 5
        while not run_until_step(migration, command, step):
            step += 4
            if not migration.is_source_read_only():
                run_sql(migration.source, PAYMENT)
    assert migration.is_source_read_only() == (last_command == "cut-over")
    assert run_sql(migration.source, COUNT_REPLICATION_OBJECTS) == [(0,)]
    assert cluster.query("TABLE pg_subscription") == []
    if last_command == "cut-over":
        migration.check_equal_rows(SELECT_DATA)


def test_writer_crash_during_the_cut_over_loses_no_unlogged_row(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "crashed", SCHEMA)
    migration.run_command("start")
    with migration.block_cut_over() as (process, blocker):
        cluster.kill_nodes("writer1")
        blocker.close()
        assert process.wait() != 0
    assert not migration.is_source_read_only()
    cluster.start()

    # A lock on the publication's catalog stops the clean-up, after the cut-over has committed.
    tool_dsn = make_conninfo(migration.source, application_name="lakeshared-migrate")
    with psycopg.connect(tool_dsn) as blocker, migration.spawn_command("cut-over"):
        blocker.execute("LOCK pg_publication IN SHARE MODE")
        query = "SELECT 1 FROM pg_locks WHERE NOT granted"
        wait_until(lambda: run_sql(stock_dsn, query), "the clean-up waits")
        cluster.kill_nodes("writer1")
    cluster.start()
    assert run_sql(migration.target, "TABLE staging") == []
    with pytest.raises(RuntimeError, match="already cut over"):
        migration.run_command("cancel")
    migration.run_command("cut-over")
    migration.check_equal_rows(SELECT_DATA, COUNT_REPLICATION_OBJECTS)


def test_table_whose_worker_has_dropped_its_slot_starts_over(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "lost_sync_slot", SCHEMA)
    migration.run_command("start")
    # The state after a crash between the worker's drop of its slot and its commit.
    run_sql(migration.target, "UPDATE pg_subscription_rel SET srsubstate = 'f', srsublsn = NULL")
    run_sql(migration.source, PAYMENT)
    with migration.spawn_command("start") as process:
        assert process.wait(120) == 0
    migration.run_command("cut-over")
    migration.check_equal_rows(SELECT_DATA)


def test_cut_over_gives_the_subscription_the_current_connection_string(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "new_login", SCHEMA)
    run_sql(stock_dsn, "CREATE ROLE mover SUPERUSER LOGIN")
    source = migration.source
    migration.source = make_conninfo(source, user="mover")
    migration.run_command("start")
    run_sql(stock_dsn, "ALTER ROLE mover NOLOGIN")
    run_sql(stock_dsn, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
    migration.source = source
    run_sql(source, PAYMENT)
    with migration.spawn_command("cut-over") as process:
        assert process.wait(120) == 0
    migration.check_equal_rows(SELECT_DATA)


def test_slot_without_its_publication_counts_as_lost(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "half_cancelled", SCHEMA)
    migration.run_command("start")
    [(name,)] = run_sql(migration.source, "SELECT pubname FROM pg_publication")
    run_sql(migration.target, f"ALTER SUBSCRIPTION {name} DISABLE")
    run_sql(migration.source, f"DROP PUBLICATION {name}; {PAYMENT}")
    with pytest.raises(RuntimeError, match="lost the replication slot"):
        migration.run_command("start")
    migration.run_command("cancel")
    assert run_sql(migration.source, COUNT_REPLICATION_OBJECTS) == [(0,)]


def enable_failover(migration, name):
    run_sql(migration.target, f"ALTER SUBSCRIPTION {name} DISABLE")
    query = f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{name}' AND NOT active"
    wait_until(lambda: run_sql(migration.source, query), "the slot is inactive")
    run_sql(migration.target, f"ALTER SUBSCRIPTION {name} SET (failover)")
    run_sql(migration.target, f"ALTER SUBSCRIPTION {name} ENABLE")


def synchronize_replication_slot(migration, standby_dsn):
    """Makes the migration's slot a failover slot, and waits until the standby has a copy."""
    [(name,)] = run_sql(
        migration.source, "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'"
    )
    enable_failover(migration, name)

    def try_slot_synchronization():
        run_sql(migration.source, "SELECT pg_log_standby_snapshot()")
        # It fails while the slot is ahead of the standby's WAL.
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            run_sql(standby_dsn, "SELECT pg_sync_replication_slots()")
        return run_sql(standby_dsn, "SELECT 1 FROM pg_replication_slots WHERE NOT temporary")

    wait_until(try_slot_synchronization, "the standby has the slot")


@pytest.mark.parametrize("has_lost_commit", [True, False])
def test_cut_over_without_comparison_detects_commits_that_a_source_failover_lost(
    cluster, has_lost_commit
):
    with ExitStack() as standby_stack:
        with run_stock_server() as primary_dsn:
            schema = "CREATE TABLE payments (id serial PRIMARY KEY)"
            migration = Migration(cluster, primary_dsn, f"failover_{has_lost_commit}", schema)
            standby_dsn = standby_stack.enter_context(
                run_stock_server("hot_standby_feedback=on", primary_dsn=primary_dsn)
            )
            migration.source = make_conninfo(
                migration.source,
                host="127.0.0.1,127.0.0.1",
                port=",".join(conninfo_to_dict(dsn)["port"] for dsn in [primary_dsn, standby_dsn]),
                target_session_attrs="primary",
            )
            migration.run_command("start")
            synchronize_replication_slot(migration, standby_dsn)
            run_sql(standby_dsn, "ALTER SYSTEM SET primary_conninfo = ''")
            run_sql(standby_dsn, "SELECT pg_reload_conf()")
            wait_until(
                lambda: not run_sql(standby_dsn, "TABLE pg_stat_wal_receiver"),
                "the standby receives no WAL",
            )
            if has_lost_commit:
                run_sql(migration.source, PAYMENT)
                wait_until(
                    lambda: run_sql(migration.target, "TABLE payments"), "the cluster has the row"
                )
        assert run_sql(standby_dsn, "SELECT pg_promote()") == [(True,)]
        # The new timeline passes the LSN that the cluster has applied.
        run_sql(standby_dsn, "CREATE TABLE wal_padding AS SELECT generate_series(1, 10000)")
        if has_lost_commit:
            with pytest.raises(RuntimeError, match=r"table public\.payments differ"):
                migration.run_command("cut-over", "--comparison-jobs=0")
            assert not migration.is_source_read_only()
            migration.run_command("cancel")
        else:
            run_sql(migration.source, PAYMENT)
            migration.run_command("cut-over", "--comparison-jobs=0")
            migration.check_equal_rows("TABLE payments")


@pytest.mark.parametrize("start_time", ["unchanged", "earlier", "absent"])
def test_comparison_is_skipped_only_for_the_postmaster_of_the_start(cluster, stock_dsn, start_time):
    """A restored data directory has another start time, and an earlier release records none."""
    migration = Migration(cluster, stock_dsn, f"{start_time}_start_time", SCHEMA)
    migration.run_command("start")
    [(name, record)] = run_sql(
        migration.target,
        """SELECT subname, obj_description(item.oid, 'pg_subscription')::json
        FROM pg_subscription item JOIN pg_database ON pg_database.oid = subdbid
        WHERE datname = current_database()""",
    )
    if start_time != "unchanged":
        del record["source_start_time"]
    if start_time == "earlier":
        record["source_start_time"] = "1.0"
    run_sql(migration.target, f"COMMENT ON SUBSCRIPTION {name} IS '{json.dumps(record)}'")
    run_sql(migration.target, "INSERT INTO payments VALUES (100)")
    if start_time != "unchanged":
        with pytest.raises(RuntimeError, match=r"table public\.payments differ"):
            migration.run_command("cut-over", "--comparison-jobs=0")
        run_sql(migration.target, "DELETE FROM payments WHERE id = 100")
    migration.run_command("cut-over", "--comparison-jobs=0")


def test_comparison_is_never_skipped_with_a_failover_slot(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "failover_slot", SCHEMA)
    migration.run_command("start")
    [(name,)] = run_sql(migration.source, "SELECT pubname FROM pg_publication")
    enable_failover(migration, name)
    run_sql(migration.target, "INSERT INTO payments VALUES (100)")
    with pytest.raises(RuntimeError, match=r"table public\.payments differ"):
        migration.run_command("cut-over", "--comparison-jobs=0")
    migration.run_command("cancel")
