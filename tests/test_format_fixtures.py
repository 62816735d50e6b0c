"""The current build opens the data of each earlier format, and continues to write to it."""

import json
import re
import tarfile
import tomllib
from contextlib import contextmanager

import psycopg
import pytest
from psycopg import sql
from pyarrow.parquet import read_schema

from harness.cluster import REPOSITORY_ROOT, Cluster, reserve_port_range, run_program, wait_until
from harness.format_fixture import PREPARED_TRANSACTION_ID, Samples
from harness.iceberg import open_table
from harness.stock import run_stock_server

ARCHIVE_PATHS = sorted((REPOSITORY_ROOT / "tests" / "fixtures").glob("format-*.tar.xz"))
ADDED_COLUMN_ARCHIVE_PATH = REPOSITORY_ROOT / "tests" / "fixtures" / "added-column-1.tar.xz"
STORED_FILE_PATTERNS = [
    "*.parquet",
    "*.pages",
    "*.log",
    "*.state",
    "manifest",
    "pins/*",
    "holds/*/*",
    "cluster",
    "log/registry",
    "iceberg/catalog/*/*/*",
    "*.avro",
    "*.segment",
    "history",
    "lakeshared.node",
]


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def stopped_cluster(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    return Cluster(tmp_path)


@contextmanager
def run_cluster(cluster, *options):
    with reserve_port_range() as base_port:
        try:
            cluster.start("--base-port", base_port, *options)
            yield
        finally:
            cluster.stop()


@pytest.fixture
def opened_cluster(stopped_cluster):
    with run_cluster(stopped_cluster):
        yield stopped_cluster


def read_text_rows(connection):
    """Returns the rows of `samples` by ID, in PostgreSQL's output format."""
    connection.execute("SET TimeZone = UTC")
    cursor = connection.execute("SELECT * FROM samples")
    rows = []
    for row_index in range(cursor.rowcount):
        row = {}
        for column_index, column in enumerate(cursor.description):
            value = cursor.pgresult.get_value(row_index, column_index)
            row[column.name] = None if value is None else value.decode()
        rows.append(row)
    return sort_rows(rows)


def sort_rows(rows):
    return sorted(rows, key=lambda row: int(row["id"]))


def check_rows(cluster, expected_rows):
    for connect in (cluster.connect, cluster.connect_to_reader):
        for columnar in ("off", "require"):
            with connect(columnar=columnar) as connection:
                assert read_text_rows(connection) == sort_rows(expected_rows)


def check_integrity(cluster):
    cluster.run_admin_command("verify")
    run_program("pg_amcheck", "--heapallindexed", cluster.dsn)


def test_archive_has_each_format_and_only_test_secrets(stopped_cluster):
    directory = stopped_cluster.directory
    assert [pattern for pattern in STORED_FILE_PATTERNS if not any(directory.rglob(pattern))] == []
    config = tomllib.loads(stopped_cluster.config_path.read_text())
    assert config["cluster_secret"].startswith("test-only")
    assert config["object_store"]["secret_access_key"].startswith("test-only")
    assert config["writer"]["superuser_password"].startswith("test-only")


def test_current_build_reads_and_extends_the_fixture(opened_cluster):
    cluster = opened_cluster
    expected = json.loads((cluster.directory / "expected.json").read_text())
    check_rows(cluster, expected["rows"])
    check_integrity(cluster)
    iceberg_rows = open_table(cluster, "published").scan().to_arrow().to_pylist()
    assert sorted(list(row.values()) for row in iceberg_rows) == expected["iceberg_rows"]
    assert cluster.query("SELECT pg_replication_origin_progress('upstream', false)") == [("1/23",)]
    assert cluster.query("SELECT nextval('counter')") == [(42,)]

    cluster.query(f"COMMIT PREPARED '{PREPARED_TRANSACTION_ID}'")
    rows = expected["rows_after_commit_prepared"]
    check_rows(cluster, rows)

    with cluster.connect() as connection:
        samples = Samples(connection, {int(row["id"]): row for row in rows})
        samples.change_rows(6000, remainder=9)
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("iceberg", "publish", "published")
    cluster.restart_from_empty_disks()
    check_rows(cluster, samples.list_rows())
    check_integrity(cluster)


def test_database_from_template0_has_the_current_scans_view(opened_cluster):
    wait_until(
        lambda: "finished updating the extension" in opened_cluster.read_log("writer1"),
        "the writer has updated template0",
    )
    opened_cluster.query("CREATE DATABASE ledger TEMPLATE template0")
    with opened_cluster.connect("ledger") as connection:
        connection.execute("SELECT cpu_time FROM lakeshared.scans")
        connection.execute("TABLE lakeshared.history")


def publish_and_get_field_ids(cluster):
    cluster.run_admin_command("iceberg", "publish", "published")
    fields = open_table(cluster, "published").schema().fields
    return {field.name: field.field_id for field in fields}


@pytest.mark.parametrize("stopped_cluster", ARCHIVE_PATHS[:1], indirect=True)
def test_column_renamed_before_the_next_publication_keeps_its_field_id(opened_cluster):
    opened_cluster.query("ALTER TABLE published RENAME name TO title")
    assert publish_and_get_field_ids(opened_cluster) == {"id": 1, "title": 2}


@pytest.mark.parametrize("stopped_cluster", ARCHIVE_PATHS[:1], indirect=True)
def test_new_column_with_a_renamed_columns_name_gets_a_new_field_id(opened_cluster):
    opened_cluster.query("ALTER TABLE published RENAME name TO title")
    opened_cluster.query("ALTER TABLE published ADD name text")
    assert publish_and_get_field_ids(opened_cluster) == {"id": 1, "title": 2, "name": 3}


@pytest.mark.parametrize("stopped_cluster", ARCHIVE_PATHS[:1], indirect=True)
def test_column_that_can_be_renamed_or_new_is_refused(opened_cluster):
    opened_cluster.query("DROP TABLE published; CREATE TABLE published (id int, dealer text)")
    with pytest.raises(RuntimeError, match=r'column "dealer" .* `iceberg expire --keep 0`'):
        publish_and_get_field_ids(opened_cluster)
    opened_cluster.run_admin_command("iceberg", "expire", "--keep=0")
    assert publish_and_get_field_ids(opened_cluster) == {"id": 1, "dealer": 2}


@pytest.mark.parametrize("stopped_cluster", ARCHIVE_PATHS[:1], indirect=True)
def test_recreated_table_takes_no_field_id_that_an_earlier_image_can_have(opened_cluster):
    """Release 0.1.0 did not record dropped columns, whose numbers can reach 1600."""
    opened_cluster.query("DROP TABLE published")
    opened_cluster.query("CREATE TABLE published (id int, name text, fee int)")
    assert publish_and_get_field_ids(opened_cluster) == {"id": 1, "name": 2, "fee": 1601}


def list_image_columns(cluster, table_name):
    """Returns the user columns of each image of `table_name`, oldest first."""
    paths = sorted(cluster.list_parquet_files(table_name), key=lambda path: path.name)
    schemas = [read_schema(path) for path in paths]
    return [[name for name in schema.names if not name.startswith("_ls_")] for schema in schemas]


@pytest.mark.parametrize("stopped_cluster", [ADDED_COLUMN_ARCHIVE_PATH], indirect=True)
def test_flush_images_a_column_that_was_added_before_the_upgrade(opened_cluster):
    opened_cluster.flush(image_all_stripes=True)
    assert list_image_columns(opened_cluster, "loans")[-1] == ["id", "fee"]


@pytest.mark.parametrize("stopped_cluster", [ADDED_COLUMN_ARCHIVE_PATH], indirect=True)
def test_images_ignore_a_rename_that_was_aborted_before_the_upgrade(opened_cluster):
    opened_cluster.flush(image_all_stripes=True)
    assert list_image_columns(opened_cluster, "dealers")[-1] == ["id"]


@pytest.mark.parametrize("stopped_cluster", [ADDED_COLUMN_ARCHIVE_PATH], indirect=True)
def test_upgrade_rewrites_images_only_after_the_writer_has_logged_descriptors(stopped_cluster):
    cluster = stopped_cluster
    # Two worker slots leave none for the descriptors.
    with run_cluster(cluster, "--set=max_worker_processes=2"):
        old_paths = set(cluster.list_parquet_files("dealers"))
        config_path = cluster.directory / "short-timeout.toml"
        config_text = cluster.config_path.read_text()
        config_path.write_text(
            re.sub("request_timeout = .*", 'request_timeout = "3s"', config_text)
        )

        def is_flush_refused():
            with pytest.raises(RuntimeError) as failure:
                run_program("lakeshared", "flush", "--image", "--config", config_path)
            return "has not logged all table descriptors" in str(failure.value)

        wait_until(is_flush_refused, "a storage node refuses the flush")
        assert set(cluster.list_parquet_files("dealers")) == old_paths
    with run_cluster(cluster, "--set=max_worker_processes=8"):

        def has_new_image():
            cluster.flush()
            return set(cluster.list_parquet_files("dealers")) != old_paths

        wait_until(has_new_image, "the image is rewritten without a request")
        assert list_image_columns(cluster, "dealers") == [["id"]] * (len(old_paths) + 1)


@pytest.mark.parametrize("stopped_cluster", [ADDED_COLUMN_ARCHIVE_PATH], indirect=True)
def test_descriptor_upgrade_leaves_the_last_worker_slot_to_a_subscription(stopped_cluster):
    cluster = stopped_cluster
    with run_stock_server() as dsn, run_cluster(cluster, "--set=max_worker_processes=3"):
        wait_until(
            lambda: "no worker slot is free" in cluster.read_log("writer1"), "the upgrade fails"
        )
        with psycopg.connect(dsn, autocommit=True) as publisher:
            publisher.execute(
                "CREATE TABLE events (id int); CREATE PUBLICATION feed FOR ALL TABLES"
            )
            cluster.query("CREATE TABLE events (id int)")
            cluster.query(
                f"""CREATE SUBSCRIPTION feed CONNECTION {sql.quote(dsn)} PUBLICATION feed
                    WITH (copy_data = false)"""
            )
            publisher.execute("INSERT INTO events VALUES (1)")
        assert wait_until(lambda: cluster.query("TABLE events"), "the row is replicated") == [(1,)]


@pytest.mark.parametrize("stopped_cluster", ARCHIVE_PATHS[:1], indirect=True)
def test_first_publication_reloads_the_settings(opened_cluster):
    config_path = opened_cluster.directory / "changed.toml"
    section = "[writer.postgres]\n"
    text = opened_cluster.config_path.read_text()
    config_path.write_text(text.replace(section, f'{section}work_mem = "77MB"\n'))
    run_program("lakeshared", "publish-config", f"--config={config_path}")
    wait_until(lambda: opened_cluster.query("SHOW work_mem") == [("77MB",)], "work_mem is reloaded")
