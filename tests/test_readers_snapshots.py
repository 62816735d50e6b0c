"""Snapshots that one reader exports and another imports."""

from contextlib import closing

import psycopg
import pytest
from psycopg import errors

from harness.cluster import run_program

TABLE_COUNT = 16


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=2", "--retention=30m")
    cluster.query("CREATE ROLE analyst")
    for index in range(TABLE_COUNT):
        cluster.query(f"CREATE TABLE ledger{index} AS SELECT '' AS version")
    cluster.query("GRANT SELECT ON ledger0 TO analyst")
    return cluster


@pytest.fixture
def exporter(cluster):
    set_version(cluster, "exported")
    with cluster.connect_to_reader(name="reader1") as connection, connection.transaction():
        yield connection


def set_version(cluster, version):
    updates = [f"UPDATE ledger{index} SET version = '{version}'" for index in range(TABLE_COUNT)]
    cluster.query(";".join(updates))


def read_snapshot(cluster, name, reader_name="reader2", dbname="postgres"):
    with cluster.connect_to_reader(dbname, name=reader_name) as connection:
        connection.execute("SET ROLE analyst")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute(f"SET TRANSACTION SNAPSHOT '{name}'")
        return connection.execute("TABLE ledger0").fetchall()


def test_parallel_dump_through_reader_dsn_has_one_snapshot(cluster, exporter, tmp_path):
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
    set_version(cluster, "later")
    options = ["--format=d", f"--jobs={TABLE_COUNT}", f"--snapshot={name}", f"--file={tmp_path}"]
    run_program("pg_dump", *options, cluster.reader_dsn)
    lines = run_program("pg_restore", "--file=-", tmp_path).splitlines()
    assert lines.count("exported") == TABLE_COUNT


def test_reader_imports_a_snapshot_from_before_its_start(cluster, exporter):
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
    set_version(cluster, "later")
    cluster.kill_nodes("reader2", empty_disks=True)
    cluster.start()
    assert read_snapshot(cluster, name) == [("exported",)]


def test_other_reader_requires_the_grant_for_an_earlier_position(cluster, exporter):
    [(lsn,)] = exporter.execute("SELECT lakeshared.snapshot_lsn()::text")
    exporter.execute(f"SET lakeshared.as_of = '{lsn}'")
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
    with pytest.raises(errors.InsufficientPrivilege):
        read_snapshot(cluster, name)


def test_modified_name_is_refused(cluster, exporter):
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
    fields = name.split("-")
    assert len(fields) == 8
    for index in range(3, len(fields)):
        field = f"{int(fields[index], 16) ^ 1:0{len(fields[index])}X}"
        with pytest.raises(errors.UndefinedObject):
            read_snapshot(cluster, "-".join([*fields[:index], field, *fields[index + 1 :]]))
    for reader_name in ["reader1", "reader2"]:
        with pytest.raises(psycopg.DatabaseError, match="snapshot"):
            read_snapshot(cluster, name, reader_name, dbname="template1")


def test_snapshot_from_before_a_catalog_rewrite_is_imported(cluster, exporter):
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
    set_version(cluster, "later")
    cluster.query("VACUUM FULL")
    for reader_name in ["reader1", "reader2"]:
        assert read_snapshot(cluster, name, reader_name) == [("exported",)]


@pytest.mark.parametrize("end_statement", ["COMMIT", "ROLLBACK"])
def test_snapshot_of_an_ended_transaction_is_refused(cluster, end_statement):
    with cluster.connect_to_reader(name="reader1") as connection:
        connection.execute("BEGIN")
        [(name,)] = connection.execute("SELECT pg_export_snapshot()")
        assert read_snapshot(cluster, name)
        connection.execute(f"{end_statement}; BEGIN; SELECT pg_export_snapshot()")
        for reader_name in ["reader1", "reader2"]:
            with pytest.raises(errors.UndefinedObject):
                read_snapshot(cluster, name, reader_name)


def test_snapshot_of_a_killed_exporter_is_refused(cluster):
    with closing(cluster.connect_to_reader(name="reader1")) as connection:
        connection.execute("BEGIN")
        [(name,)] = connection.execute("SELECT pg_export_snapshot()")
        cluster.kill_nodes("reader1")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="does not answer"):
        read_snapshot(cluster, name)
    cluster.start()
    for reader_name in ["reader1", "reader2"]:
        with pytest.raises(errors.UndefinedObject):
            read_snapshot(cluster, name, reader_name)
