"""`local up --import`."""

import hashlib

import pytest

from harness.cluster import run_temporary_cluster, wait_until
from harness.data_directory import create_data_directory
from harness.features.checks import fetch_rows_if_imaged
from harness.suites import check_databases


def hash_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def test_imported_tables_are_read_from_pages_and_columns(start_cluster):
    with create_data_directory(superuser="administrator") as directory:
        directory.run_sql("postgres", "CREATE DATABASE application")
        directory.run_sql(
            "application",
            """CREATE TABLE "Loans" AS SELECT generate_series(1, 100000) AS id;
            ALTER TABLE "Loans" ADD PRIMARY KEY (id), ADD COLUMN added int DEFAULT 2;
            DELETE FROM "Loans" WHERE id % 2 = 0;
            CREATE MATERIALIZED VIEW summary AS SELECT count(*) FROM "Loans" """,
        )
        directory.run_sql("application", 'BEGIN; DELETE FROM "Loans"; ROLLBACK')
        hashes = hash_files(directory.path)
        cluster = start_cluster(f"--import={directory.path}")
        assert hash_files(directory.path) == hashes
        with pytest.raises(RuntimeError, match="--import needs a new --data-dir"):
            cluster.start(f"--import={directory.path}")

    query = 'SELECT sum(added), (SELECT count FROM summary) FROM "Loans"'
    with cluster.connect("application", columnar="off") as connection:
        connection.execute("SELECT lakeshared.snapshot_lsn()")
        assert connection.execute(query).fetchall() == [(100000, 50000)]
        rows = wait_until(lambda: fetch_rows_if_imaged(connection, query), "the tables are imaged")
        assert rows == [(100000, 50000)]
        assert "ColumnarScan" in str(fetch_rows_if_imaged(connection, f"EXPLAIN {query}"))
    check_databases(cluster)


def test_directory_that_was_not_shut_down_is_refused():
    with create_data_directory() as directory:
        with pytest.raises(RuntimeError, match="exited with -9"):
            directory.run_sql("postgres", "COPY (SELECT) TO PROGRAM 'kill -9 $PPID'")
        with (
            pytest.raises(RuntimeError, match="cluster state"),
            run_temporary_cluster(f"--import={directory.path}"),
        ):
            pass
