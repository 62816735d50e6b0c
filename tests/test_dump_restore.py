"""pg_dump, pg_dumpall and pg_restore, between a cluster and stock PostgreSQL."""

import os
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.cluster import DIST_DIRECTORY, get_program, run_program
from harness.stock import STOCK_DIRECTORY, run_stock_server
from harness.suites import build_libpq_environment

CLIENTS_DIRECTORY = Path(__file__).with_name("clients")
ACCOUNT_TABLES = [f"accounts_{index}" for index in range(8)]
TOTAL_BALANCE = "SELECT " + " + ".join(f"(SELECT sum(balance) FROM {t})" for t in ACCOUNT_TABLES)
REVENUE = "SELECT * FROM sales.revenue ORDER BY day"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1")
    cluster.query("CREATE DATABASE source")
    with cluster.connect("source") as connection:
        for name in ["samples.sql", "dump_schema.sql"]:
            connection.execute((CLIENTS_DIRECTORY / name).read_text())
    for table in ACCOUNT_TABLES:
        cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
        cluster.query(f"INSERT INTO {table} SELECT generate_series(1, 5000), 0")
    return cluster


@pytest.fixture(params=["writer", "reader"])
def dsn(request, cluster):
    return cluster.reader_dsn if request.param == "reader" else cluster.dsn


@pytest.fixture
def stock_dsn():
    with run_stock_server() as dsn:
        yield dsn


def fetch_rows(dsn, sql):
    with psycopg.connect(dsn) as connection:
        return connection.execute(sql).fetchall()


def dump_lines(dsn):
    """Returns the sorted lines of a plain dump, without comments, which name the server version."""
    dump = run_program("pg_dump", "--restrict-key=fixed", "--no-unlogged-table-data", dsn)
    return sorted(line for line in dump.splitlines() if not line.startswith("--"))


def copy_database(source_dsn, destination_dsn, directory, *dump_options):
    options = ["--format=directory", "--jobs=4"]
    run_program("pg_dump", *options, *dump_options, f"--file={directory}", source_dsn)
    run_program("pg_restore", *options, "--exit-on-error", "--dbname", destination_dsn, directory)


def test_parallel_dump_restores_into_stock_and_back(cluster, dsn, stock_dsn, tmp_path, request):
    source_dsn, restored_name = f"{dsn} dbname=source", f"restored_{request.node.callspec.id}"
    expected = dump_lines(f"{cluster.dsn} dbname=source")
    assert [line for line in expected if "lakeshared" in line] == []
    copy_database(source_dsn, stock_dsn, tmp_path / "export", "--no-unlogged-table-data")
    assert dump_lines(stock_dsn) == expected

    cluster.query(f"CREATE DATABASE {restored_name} TEMPLATE template0")
    restored_dsn = f"{cluster.dsn} dbname={restored_name}"
    copy_database(stock_dsn, restored_dsn, tmp_path / "import")
    assert dump_lines(restored_dsn) == expected
    columnar_dsn = f"{dsn} dbname={restored_name} options='-c lakeshared.columnar=require'"
    for sql in [REVENUE, "SELECT * FROM samples ORDER BY id", "SELECT count(*) FROM sales.orders"]:
        assert fetch_rows(columnar_dsn, sql) == fetch_rows(stock_dsn, sql)


def test_restore_over_existing_objects(cluster, tmp_path):
    source_dsn, path = f"{cluster.dsn} dbname=source", tmp_path / "source.dump"
    expected = dump_lines(source_dsn)
    run_program("pg_dump", "--format=custom", f"--file={path}", source_dsn)
    for options in [
        ["--single-transaction", "--dbname", source_dsn],
        ["--create", "--exit-on-error", "--jobs=4", "--dbname", cluster.dsn],
    ]:
        run_program("pg_restore", "--clean", "--if-exists", *options, path)
        assert dump_lines(source_dsn) == expected
        assert fetch_rows(source_dsn, "SELECT count(*) FROM sales.carts") == [(100,)]
        assert fetch_rows(source_dsn, "SELECT lakeshared.snapshot_lsn() > '0/0'") == [(True,)]


def test_dumpall_restores_into_stock(cluster, dsn, stock_dsn):
    command = [get_program("pg_dumpall")]
    script = subprocess.check_output(command, env=build_libpq_environment(dsn))
    # As between any two clusters, the bootstrap superuser exists already.
    script = script.replace(b"CREATE ROLE postgres;", b"")
    command = [get_program("psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1", stock_dsn]
    subprocess.run(command, input=script, stdout=subprocess.DEVNULL, check=True)
    assert dump_lines(f"{stock_dsn} dbname=source") == dump_lines(f"{cluster.dsn} dbname=source")


def run_transfers(cluster, stop_event):
    """Changes every table in each transaction, and keeps the total balance at 0."""
    amounts = [1 - len(ACCOUNT_TABLES)] + [1] * (len(ACCOUNT_TABLES) - 1)
    transfer = ";".join(
        f"UPDATE {table} SET balance = balance + {amount} WHERE id = 1"
        for table, amount in zip(ACCOUNT_TABLES, amounts, strict=True)
    )
    with cluster.connect() as connection:
        while not stop_event.is_set():
            connection.execute(transfer, prepare=False)


# With INSERT statements, the workers read through ColumnarScans at the leader's snapshot.
@pytest.mark.parametrize("dump_options", [[], ["--rows-per-insert=1000"]], ids=["copy", "insert"])
def test_parallel_dump_is_one_snapshot(cluster, dsn, stock_dsn, tmp_path, dump_options):
    stop_event = threading.Event()
    source_dsn = f"{dsn} options='-c lakeshared.columnar=require'"
    with ThreadPoolExecutor() as executor:
        transfers = executor.submit(run_transfers, cluster, stop_event)
        try:
            copy_database(source_dsn, stock_dsn, tmp_path / "export", *dump_options)
        finally:
            stop_event.set()
        transfers.result()
    assert fetch_rows(stock_dsn, TOTAL_BALANCE) == [(0,)]


def test_dump_has_the_location_of_a_tablespace_on_a_reader_and_after_a_restart(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--readers=1")
    with tempfile.TemporaryDirectory() as location:
        with cluster.connect() as connection:
            os.chown(location, Path(f"/proc/{connection.info.backend_pid}").stat().st_uid, -1)
            connection.execute(f"CREATE TABLESPACE archive LOCATION '{location}'")

        def dump_tablespaces(dsn):
            return run_program("pg_dumpall", "--tablespaces-only", "-d", dsn)

        assert f"LOCATION '{location}'" in dump_tablespaces(cluster.reader_dsn)
        cluster.flush()
        cluster.restart_from_empty_disks()
        for dsn in [cluster.dsn, cluster.reader_dsn]:
            assert f"LOCATION '{location}'" in dump_tablespaces(dsn)


def test_dump_with_a_monitoring_grant_needs_no_extension(cluster, stock_dsn, tmp_path):
    role = '"operator\'s $$ role"'
    cluster.query(f"CREATE ROLE {role}")
    for name in ["granted", "granted_copy"]:
        cluster.query(f"CREATE DATABASE {name}")
    with cluster.connect("granted") as connection:
        connection.execute(
            f"""GRANT SELECT ON lakeshared.scans TO {role} WITH GRANT OPTION;
                GRANT SELECT (name) ON lakeshared.nodes TO {role};
                GRANT EXECUTE ON FUNCTION lakeshared.fetch_status() TO {role};
                GRANT USAGE ON SCHEMA lakeshared TO {role};
                REVOKE EXECUTE ON FUNCTION lakeshared.lsn_at FROM PUBLIC;
                ALTER DEFAULT PRIVILEGES IN SCHEMA lakeshared GRANT SELECT ON TABLES TO {role};
                SET ROLE {role}; GRANT SELECT ON lakeshared.scans TO PUBLIC"""
        )
    source_dsn, copy_dsn = f"{cluster.dsn} dbname=granted", f"{cluster.dsn} dbname=granted_copy"
    copy_database(source_dsn, stock_dsn, tmp_path / "stock")
    run_program("pg_dump", f"--file={tmp_path / 'plain.sql'}", source_dsn)
    run_program("psql", "-X", "--set=ON_ERROR_STOP=1", "-f", tmp_path / "plain.sql", stock_dsn)

    copy_database(source_dsn, copy_dsn, tmp_path / "copy")
    assert dump_lines(copy_dsn) == dump_lines(source_dsn)
    get_privileges = """SELECT has_table_privilege('public', 'lakeshared.scans', 'SELECT'),
        has_function_privilege('public', 'lakeshared.lsn_at(timestamptz)', 'EXECUTE')"""
    assert fetch_rows(copy_dsn, get_privileges) == [(True, False)]


@pytest.mark.skipif(STOCK_DIRECTORY == DIST_DIRECTORY, reason="LAKESHARED_STOCK_DIST is not set")
@pytest.mark.xfail(reason="an unpatched pg_dump writes unconditional grants", strict=False)
def test_unpatched_dump_with_a_monitoring_grant_needs_no_extension(cluster, stock_dsn, tmp_path):
    cluster.query("CREATE DATABASE monitored")
    with cluster.connect("monitored") as connection:
        connection.execute("GRANT SELECT ON lakeshared.scans TO PUBLIC")
    dump_path, source_dsn = tmp_path / "plain.sql", f"{cluster.dsn} dbname=monitored"
    subprocess.run([STOCK_DIRECTORY / "bin/pg_dump", f"--file={dump_path}", source_dsn], check=True)
    run_program("psql", "-X", "--set=ON_ERROR_STOP=1", "-f", dump_path, stock_dsn)
