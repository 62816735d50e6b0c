"""PyIceberg reads the same rows from a published snapshot as PostgreSQL has at its LSN."""

import random
import re
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from decimal import Decimal

import duckdb
import psycopg
import pytest
from pyarrow.parquet import ParquetFile
from pyiceberg.table import StaticTable

from harness.cluster import (
    REPOSITORY_ROOT,
    parse_lsn,
    run_program,
    wait_for_node_reports,
    wait_until,
)
from harness.iceberg import find_table, open_table
from harness.store_proxy import record_store_requests
from harness.suites import create_public_directory
from harness.transfers import create_accounts, run_load

# Without autovacuum, only the tests' own changes make storage write new images.
OPTIONS = ["--store-latency-ms=0..2", "--readers=1", "--set=autovacuum=off"]
LONG_TEXT = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2000) n)"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*OPTIONS, "--retention=1h")


def count_rows(rows):
    """Compares by text, so that NaN equals itself, and -0.0 and the scale of a decimal count."""
    return Counter(tuple(None if value is None else str(value) for value in row) for row in rows)


def read_iceberg_rows(table, **scan_options):
    return count_rows(row.values() for row in table.scan(**scan_options).to_arrow().to_pylist())


def open_data_files(cluster, name):
    table = open_table(cluster, name)
    paths = [task.file.file_path for task in table.scan().plan_files()]
    return [ParquetFile(table.io.new_input(path).open()) for path in paths]


def publish_and_compare(cluster, name, *options, columns="*"):
    """Returns the row counts of the images and the tail. The table must not change meanwhile."""
    identifier = '"' + name.replace('"', '""') + '"'
    cluster.run_admin_command("iceberg", "publish", identifier, *options)
    table = open_table(cluster, name)
    with cluster.connect(columnar="off") as connection:
        connection.execute("SET TimeZone = UTC")
        cursor = connection.execute(f"SELECT {columns} FROM {identifier}")
        assert read_iceberg_rows(table) == count_rows(cursor)
        assert table.schema().column_names == [column.name for column in cursor.description]
    summary = table.current_snapshot().summary
    return int(summary["lakeshared.image-rows"]), int(summary["lakeshared.tail-rows"])


def test_publication_through_a_gateway_that_repeats_uploads(cluster):
    def repeat_upload(request):
        if request.method == "PUT":
            request.send_to_store()
        return True

    cluster.query("CREATE TABLE repeated_uploads AS SELECT generate_series(1, 1000) AS id")
    cluster.flush(image_all_stripes=True)
    with record_store_requests(cluster, repeat_upload) as (config_path, _):
        run_program("lakeshared", "iceberg", "publish", "repeated_uploads", "--config", config_path)
    table = open_table(cluster, "repeated_uploads")
    assert len(table.snapshots()) == 1
    assert table.scan().to_arrow().num_rows == 1000


def test_native_types_in_images_and_in_the_tail(cluster):
    cluster.query(
        f"""CREATE DOMAIN amount AS numeric(12, 2);
        CREATE TABLE native (id int, b bool, s smallint, l bigint, f real, d float8,
            n4 numeric(4, 4), n12 amount, n20 numeric(20, 0), n38 numeric(38, 9), day date, t time,
            ts timestamp, tz timestamptz, u uuid, c char(5), v varchar(9), x text, j json, y bytea);
        INSERT INTO native VALUES
            (1, true, -32768, -9223372036854775808, 'Infinity', '-Infinity', -0.9999, -1.5,
                -99999999999999999999, 99999999999999999999999999999.999999999, '0001-01-01',
                '23:59:59.999999', '1969-12-31 23:59:59.5', '2024-02-29 12:00+05',
                gen_random_uuid(), 'école', '', 'naïve 😀', '{{"a":  1}}', '\\x00ff'),
            (2, false, 32767, 9223372036854775807, '-0', 1e-300, 0, 0, 1, -1, '9999-12-31',
                '00:00', '9999-12-31', 'epoch', gen_random_uuid(), ' a bc', 'a ', '', 'null', '');
        INSERT INTO native (id) VALUES (3);
        INSERT INTO native (id, x, y) VALUES
            (4, {LONG_TEXT}, {LONG_TEXT}::bytea), (5, repeat('compressed', 1000), NULL)"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.query("INSERT INTO native SELECT * FROM native")
    columns = "id, b, s, l, f, d, n4, n12, n20, n38, day, t, ts, tz, u, c::text, v, x, j::text, y"
    assert publish_and_compare(cluster, "native", columns=columns) == (3, 7)


def test_other_types_become_their_text_form(cluster):
    cluster.query(
        f"""CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b int);
        CREATE TABLE "other/../'types" (j jsonb, a int[], n numeric, i interval, m mood, p pair);
        INSERT INTO "other/../'types" VALUES
            (to_jsonb({LONG_TEXT}), '{{1,NULL}}', 'NaN', '1 month 2 s', 'calm', (NULL, NULL)),
            (NULL, NULL, 1.50e40, NULL, NULL, NULL)"""
    )
    cluster.flush(image_all_stripes=True)
    columns = ", ".join(f"{name}::text" for name in "janimp")
    options = ["--text-column=n", "--text-column=i"]
    assert publish_and_compare(cluster, "other/../'types", *options, columns=columns) == (0, 2)


def test_numbers_without_a_usable_modifier_become_decimals(cluster):
    cluster.query(
        """CREATE TABLE totals (total numeric, wide numeric(60, 40), rounded numeric(5, -2),
            tiny numeric(2, 5), price money, object_id oid, xact_id xid8, absent numeric);
        INSERT INTO totals VALUES (9999.99, 9.5, 900, 0.00009, 9, 9, '9', NULL),
            (15900.5, 10.25, 1000, 0.0001, 1000.01, 4294967295, '18446744073709551615', NULL),
            (-1::numeric / 3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("iceberg", "publish", "totals")
    rows = open_table(cluster, "totals").scan().to_arrow()
    expected_rows = cluster.query(
        """SELECT total, wide, rounded, tiny, price::numeric, object_id, xact_id::text::numeric,
            absent FROM totals ORDER BY 1"""
    )
    assert [tuple(row.values()) for row in rows.sort_by("total").to_pylist()] == expected_rows
    assert duckdb.from_arrow(rows).max("total").fetchall() == [(Decimal("15900.5"),)]


def count_matches_with_duckdb(cluster, name, condition):
    """DuckDB reads the data files itself, so it prunes by their statistics."""

    def get_path(file):
        return str(cluster.bucket_directory / file.file_path.split("/", 3)[3])

    row_count = 0
    for task in open_table(cluster, name).scan().plan_files():
        sql = f"SELECT file_row_number FROM read_parquet(?) WHERE {condition}"
        sql += " EXCEPT SELECT pos FROM read_parquet(?)" * len(task.delete_files)
        paths = [get_path(file) for file in [task.file, *task.delete_files]]
        row_count += len(duckdb.execute(sql, paths).fetchall())
    return row_count


def test_filters_find_padded_strings_and_nan(cluster):
    cluster.query(
        """CREATE DOMAIN state_code AS char(4);
        CREATE TABLE filtered (state state_code, single real, value float8);
        INSERT INTO filtered VALUES ('TX', 1, 1), ('OHIO', 1, 1), ('UTAH', 'NaN', 1),
            ('IOWA', 1, 'NaN'), ('', 1, 1), (NULL, NULL, NULL)"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.query("INSERT INTO filtered SELECT * FROM filtered")
    cluster.run_admin_command("iceberg", "publish", "filtered")
    for condition in ["value > 2", "single > 2", "value != 1", "state = 'TX'", "state = ''"]:
        assert cluster.query(f"SELECT count(*) FROM filtered WHERE {condition}") == [(2,)]
        assert count_matches_with_duckdb(cluster, "filtered", condition) == 2, condition
    for condition in ["value is nan", "single != 1", "state = 'TX'", "state = ''"]:
        assert open_table(cluster, "filtered").scan(condition).to_arrow().num_rows == 2, condition
    assert publish_and_compare(cluster, "filtered", columns="state::text, single, value") == (2, 10)


def test_field_types_change_only_as_the_specification_allows(cluster):
    def publish_after(statement, *options):
        cluster.query(statement)
        cluster.run_admin_command("iceberg", "publish", "retyped", *options)

    publish_after("CREATE TABLE retyped AS SELECT 1 AS id, 0.5 AS rate, 1::numeric(5, 2) AS fee")
    publish_after("INSERT INTO retyped VALUES (2, 0.125, 2), (3, 1e19, 3)")
    publish_after("ALTER TABLE retyped ALTER id TYPE bigint, ALTER fee TYPE numeric(12, 2)")
    table = open_table(cluster, "retyped")
    for snapshot in table.snapshots():
        condition = f"id = 1 AND fee = 1.00 AND rate = {Decimal('0.5'):.18f}"
        assert table.scan(condition, snapshot_id=snapshot.snapshot_id).to_arrow().num_rows == 1

    for column, *arguments in [
        ("id", "SELECT", "--text-column=id"),
        ("fee", "ALTER TABLE retyped ALTER fee TYPE numeric(12, 3)"),
        ("rate", "UPDATE retyped SET rate = 1e-30"),
        ("id", "ALTER TABLE retyped ALTER id TYPE int"),
    ]:
        with pytest.raises(RuntimeError, match=f'column "{column}" needs the type'):
            publish_after(*arguments)
    assert open_table(cluster, "retyped").snapshots() == table.snapshots()


@pytest.mark.parametrize("type_name", ["interval", "timetz", "pg_lsn"])
def test_quantity_without_an_iceberg_type_is_refused(cluster, type_name):
    cluster.query(f"CREATE TABLE with_{type_name} (value {type_name})")
    with pytest.raises(RuntimeError, match=f"has the type {type_name}.* --text-column"):
        cluster.run_admin_command("iceberg", "publish", f"with_{type_name}")


def test_reused_decimals_have_the_physical_types_of_the_specification(cluster):
    types = {1: "INT32", 9: "INT32", 10: "INT64", 18: "INT64", 19: 9, 22: 10, 35: 15, 38: 16}
    values = [f"(sign * {'9' * digits})::numeric({digits}) AS n{digits}" for digits in types]
    cluster.query(
        f"CREATE TABLE widths AS SELECT {', '.join(values)} FROM generate_series(-1, 1) sign"
    )
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "widths") == (3, 0)
    [data_file] = open_data_files(cluster, "widths")
    columns = [data_file.schema.column(index) for index in range(len(types))]
    assert [max(column.length, 0) or column.physical_type for column in columns] == list(
        types.values()
    )


@pytest.mark.parametrize(
    "name, value",
    [
        ("huge", "1.5e40"),
        ("unbounded", "'Infinity'::numeric"),
        ("day", "'infinity'::date"),
        ("number", "'NaN'::numeric(5, 2)"),
        ("t", "'24:00'::time"),
    ],
)
def test_value_outside_the_iceberg_type_is_an_error(cluster, name, value):
    table = f"special_{name}"
    cluster.query(f"CREATE TABLE {table} AS SELECT {value} AS {name}")
    cluster.flush(image_all_stripes=True)
    with pytest.raises(RuntimeError, match=f'column "{name}" holds .* --text-column'):
        cluster.run_admin_command("iceberg", "publish", table)
    assert find_table(cluster, table) is None
    publish_and_compare(cluster, table, f"--text-column={name}", columns=f"{name}::text")


def test_added_default_outside_the_iceberg_type_is_an_error(cluster):
    cluster.query(
        """CREATE TABLE rates AS SELECT 1 AS id;
        ALTER TABLE rates ADD valid_until date NOT NULL DEFAULT 'infinity'"""
    )
    cluster.flush(image_all_stripes=True)
    with pytest.raises(RuntimeError, match='column "valid_until" holds'):
        cluster.run_admin_command("iceberg", "publish", "rates")


def test_field_ids_keep_their_columns_when_a_table_is_recreated(cluster):
    cluster.query(
        """CREATE TABLE loans AS SELECT id, 0 AS code, 1000 + id AS balance, id AS days_late
        FROM generate_series(1, 100) id"""
    )
    publish_and_compare(cluster, "loans")
    cluster.query(
        """CREATE TABLE copied AS SELECT id, balance, days_late, 5 AS fee FROM loans;
        DROP TABLE loans; ALTER TABLE copied RENAME TO loans"""
    )
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "loans") == (0, 100)
    cluster.query("ALTER TABLE loans RENAME days_late TO delay")
    publish_and_compare(cluster, "loans")
    table = open_table(cluster, "loans")
    assert [field.field_id for field in table.schema().fields] == [1, 3, 4, 5]
    for snapshot in table.snapshots():
        rows = table.scan(snapshot_id=snapshot.snapshot_id, row_filter="delay > 90").to_arrow()
        assert rows.num_rows == 10
    cluster.run_admin_command("iceberg", "expire", "public.loans", "--keep=0")
    assert publish_and_compare(cluster, "loans") == (100, 0)


def test_table_of_a_recreated_database_takes_field_ids_by_name(cluster):
    cluster.query("CREATE DATABASE base")
    with cluster.connect("base") as connection:
        connection.execute("CREATE TABLE cloned (id int)")
    for columns in ["ADD fee int", "ADD discount int, ADD fee int"]:
        cluster.query("DROP DATABASE IF EXISTS app")
        cluster.query("CREATE DATABASE app TEMPLATE base")
        with cluster.connect("app") as connection:
            connection.execute(f"ALTER TABLE cloned {columns}")
        cluster.run_admin_command("iceberg", "publish", "cloned", "--database=app")
    assert [field.field_id for field in open_table(cluster, "cloned").schema().fields] == [1, 4, 2]


def test_snapshot_of_an_earlier_lsn_does_not_become_current(cluster):
    cluster.query("CREATE TABLE ordered AS SELECT 1 AS id")
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
    cluster.query("INSERT INTO ordered VALUES (2)")
    cluster.run_admin_command("iceberg", "publish", "ordered")
    cluster.run_admin_command("iceberg", "publish", "ordered", f"--lsn={lsn}")
    table = open_table(cluster, "ordered")
    assert table.scan().to_arrow().num_rows == 2
    assert table.scan(snapshot_id=table.snapshots()[0].snapshot_id).to_arrow().num_rows == 1
    cluster.run_admin_command("iceberg", "expire", "public.ordered", "--keep=1")
    assert open_table(cluster, "ordered").scan().to_arrow().num_rows == 2


def test_excluded_column_is_in_no_file_of_the_snapshot(cluster):
    cluster.query(
        """CREATE TABLE parties (id int); CREATE TABLE people (ssn text) INHERITS (parties);
        INSERT INTO people VALUES (1, '000-12-3456')"""
    )
    cluster.flush(image_all_stripes=True)
    for name, other_name in [("people", "parties"), ("parties", "people")]:
        publish_and_compare(cluster, name, other_name, "--exclude-column=ssn", columns="id")
        assert [file.schema.names for file in open_data_files(cluster, name)] == [["id"]]


def test_expiry_keeps_the_metadata_files_of_kept_snapshots(cluster):
    cluster.query("CREATE TABLE growing (id int)")
    locations = []
    for row_id in range(3):
        cluster.query("INSERT INTO growing VALUES (%s)", [row_id])
        cluster.run_admin_command("iceberg", "publish", "growing")
        locations.append(find_table(cluster, "growing")["metadata_location"])
    cluster.run_admin_command("iceberg", "expire", "public.growing", "--keep=2")
    properties = open_table(cluster, "growing").io.properties
    tables = [StaticTable.from_metadata(location, properties) for location in locations[1:]]
    assert [table.scan().to_arrow().num_rows for table in tables] == [2, 3]
    with pytest.raises(FileNotFoundError):
        StaticTable.from_metadata(locations[0], properties)


def test_delayed_upload_does_not_revert_the_version_hint(cluster):
    cluster.query("CREATE TABLE hinted AS SELECT 1 AS id")
    with record_store_requests(cluster) as (config_path, requests):
        for _ in range(3):
            run_program("lakeshared", "iceberg", "publish", "hinted", "--config", config_path)
    cluster.run_admin_command("iceberg", "expire", "public.hinted", "--keep=1")
    uploads = [item for item in requests if item.method == "PUT" and "version-hint" in item.path]
    assert len(uploads) >= 3
    for upload in uploads:
        upload.send_to_store()
        assert open_table(cluster, "hinted").scan().to_arrow().num_rows == 1


def test_schema_changes_and_rewrites(cluster):
    cluster.query(
        """CREATE TABLE changing AS SELECT id, id * 2 AS a, id::text AS b
        FROM generate_series(1, 2000) id"""
    )
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "changing") == (2000, 0)
    first_rows = read_iceberg_rows(open_table(cluster, "changing"))
    cluster.query("ALTER TABLE changing DROP a, ADD a text; ALTER TABLE changing RENAME b TO c")
    cluster.query("UPDATE changing SET a = 'new' WHERE id = 1; DELETE FROM changing WHERE id = 2")
    assert publish_and_compare(cluster, "changing") == (1998, 1)

    with cluster.connect() as connection:
        connection.execute("BEGIN; ALTER TABLE changing ADD d int DEFAULT 1")
        connection.execute("UPDATE changing SET d = 5 WHERE id = 3")
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        cluster.flush(image_all_stripes=True)
        connection.execute("ROLLBACK")
    for statement in [
        "ALTER TABLE changing ADD d int DEFAULT 2",
        "ALTER TABLE changing ALTER id TYPE bigint",
        "VACUUM FULL changing",
    ]:
        cluster.query(statement)
        publish_and_compare(cluster, "changing")
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "changing") == (1999, 0)
    cluster.query("DELETE FROM changing WHERE id > 1900")
    cluster.query("VACUUM changing")
    cluster.query("INSERT INTO changing (id) SELECT generate_series(1, 10)")
    publish_and_compare(cluster, "changing")
    cluster.query("TRUNCATE changing")
    assert publish_and_compare(cluster, "changing") == (0, 0)
    table = open_table(cluster, "changing")
    assert read_iceberg_rows(table, snapshot_id=table.snapshots()[0].snapshot_id) == first_rows


def test_default_that_is_too_large_for_images_is_published(cluster):
    cluster.query("""
        CREATE TABLE large_default AS SELECT generate_series(1, 10) AS id;
        ALTER TABLE large_default ADD body text DEFAULT repeat('x', 20000);
        INSERT INTO large_default VALUES (11, 'own')""")
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "large_default") == (1, 10)


def test_partitioned_table(cluster):
    cluster.query(
        """CREATE TABLE parts (id int, note text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (100) PARTITION BY HASH (id);
        CREATE TABLE low_all PARTITION OF low FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE reordered (note text, id int);
        ALTER TABLE parts ATTACH PARTITION reordered DEFAULT;
        INSERT INTO parts SELECT id, 'n' || id FROM generate_series(0, 149) id"""
    )
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "parts") == (100, 50)


def test_tables_share_one_lsn_under_concurrent_writes(cluster):
    with cluster.connect() as connection:
        create_accounts(connection)
        connection.execute("CREATE TABLE pending AS SELECT generate_series(1, 100) AS id")
    with run_load(cluster.connect), cluster.connect() as early, cluster.connect() as late:
        for connection, row_id in [(early, 1), (late, 2)]:
            connection.execute(f"BEGIN; UPDATE pending SET id = -id WHERE id = {row_id}")
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        cluster.flush(image_all_stripes=True)
        early.execute("COMMIT")
        with cluster.connect_to_reader(columnar="off") as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            [(lsn,)] = reader.execute("SELECT lakeshared.snapshot_lsn()")
            late.execute("COMMIT")
            cluster.run_admin_command("iceberg", "publish", "account", "pending", f"--lsn={lsn}")
            for name in ["account", "pending"]:
                table = open_table(cluster, name)
                assert table.current_snapshot().summary["lakeshared.lsn"] == lsn
                expected_rows = count_rows(reader.execute(f"SELECT * FROM {name}"))
                assert read_iceberg_rows(table) == expected_rows

        with ThreadPoolExecutor(3) as executor:
            arguments = ["iceberg", "publish", "account"]
            for result in [executor.submit(cluster.run_admin_command, *arguments) for _ in "abc"]:
                result.result()
    table = open_table(cluster, "account")
    assert sorted(snapshot.sequence_number for snapshot in table.snapshots()) == [1, 2, 3, 4]
    lsns = [parse_lsn(snapshot.summary["lakeshared.lsn"]) for snapshot in table.snapshots()]
    assert (lsns, table.current_snapshot()) == (sorted(lsns), table.snapshots()[-1])
    for snapshot in table.snapshots():
        rows = table.scan(snapshot_id=snapshot.snapshot_id).to_arrow()
        assert (rows.num_rows, sum(rows["balance"].to_pylist())) == (40_000, 0)


def test_images_outlive_their_table_until_the_snapshot_expires(start_cluster):
    cluster = start_cluster(*OPTIONS, "--retention=2s")
    cluster.query(
        """CREATE TABLE held AS SELECT generate_series(1, 1000) AS id;
        CREATE TABLE unpublished AS SELECT generate_series(1, 500000) AS id"""
    )
    cluster.flush(image_all_stripes=True)
    assert publish_and_compare(cluster, "held") == (1000, 0)
    held_files, other_files = map(cluster.list_parquet_files, ["held", "unpublished"])
    cluster.query("DROP TABLE held, unpublished")
    cluster.flush(image_all_stripes=True)

    def wait_for_deletion(paths):
        def are_deleted():
            cluster.query("SELECT pg_logical_emit_message(true, '', '')")
            cluster.flush()
            return not any(path.exists() for path in paths)

        wait_until(are_deleted, "the images are deleted", 300)

    wait_for_deletion(other_files)
    assert "expired 0" in cluster.run_admin_command("iceberg", "expire", "public.held", "--keep=1")
    assert open_table(cluster, "held").scan().to_arrow().num_rows == 1000
    assert "No problem found" in cluster.run_admin_command("verify", "--objects-only")
    assert "expired 1" in cluster.run_admin_command("iceberg", "expire", "public.held", "--keep=0")
    wait_for_deletion(held_files)
    directory = cluster.bucket_directory / "iceberg/tables/postgres/public/held/snapshots"
    assert [path for path in directory.rglob("*") if path.is_file()] == []


def test_unsupported_relations_are_refused(cluster):
    cluster.query("CREATE VIEW some_view AS SELECT 1; CREATE TABLE no_columns ()")
    for arguments, message in [
        (["missing"], "there is no table missing"),
        (["some_view"], "is not a logged table"),
        (["no_columns"], "has no column"),
        (["pg_am", "--text-column=other"], 'no table has the column "other"'),
    ]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_admin_command("iceberg", "publish", *arguments)


def test_column_keeps_its_field_id_if_a_recreated_table_first_excludes_it(cluster):
    create_table = "CREATE TABLE omitting AS SELECT 1 AS id, 2 AS fee"
    cluster.query(create_table)
    cluster.run_admin_command("iceberg", "publish", "omitting")
    cluster.query(f"DROP TABLE omitting; {create_table}")
    for options in [["--exclude-column=fee"], []]:
        cluster.run_admin_command("iceberg", "publish", "omitting", *options)
    assert open_table(cluster, "omitting").schema().find_field("fee").field_id == 2


def test_time_travel_to_an_expired_snapshot_finds_no_older_one(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.query("CREATE TABLE loans (id int)")
    [(first_lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")

    def insert_and_publish(*options):
        cluster.query("INSERT INTO loans VALUES (1)")
        cluster.run_admin_command("iceberg", "publish", "loans", *options)

    insert_and_publish()
    publication_time = time.time()
    wait_until(lambda: time.time() > publication_time + 7, "the snapshot exceeds --min-age")
    insert_and_publish(f"--lsn={first_lsn}")
    insert_and_publish()
    cluster.run_admin_command("iceberg", "expire", "--keep=1", "--min-age=6s")
    table = open_table(cluster, "loans")
    assert table.snapshot_as_of_timestamp(int(publication_time * 1000)) is None


def test_filter_on_a_new_column_ignores_a_dropped_one_in_an_earlier_image(cluster):
    cluster.query("CREATE TABLE narrowed AS SELECT 1 AS id, 2 AS code")
    cluster.flush(image_all_stripes=True)
    cluster.query("ALTER TABLE narrowed DROP code")
    publish_and_compare(cluster, "narrowed")
    cluster.query("DROP TABLE narrowed; CREATE TABLE narrowed AS SELECT 1 AS id, 3 AS fee")
    publish_and_compare(cluster, "narrowed")
    table = open_table(cluster, "narrowed")
    snapshot_id = table.snapshots()[0].snapshot_id
    assert table.scan("fee > 0", snapshot_id=snapshot_id).to_arrow().num_rows == 0


@pytest.mark.parametrize("seed", range(3))
def test_random_ddl_and_publications_change_no_kept_snapshot(cluster, writer, seed):
    """Column `cN_M` has the value N, and only a rename changes M. So a filter identifies it."""
    generator, name = random.Random(seed), f"evolving_{seed}"
    writer.execute(f"CREATE TABLE {name} AS SELECT 0 AS id, 1 AS c1_0, 2 AS c2_0, 3 AS c3_0")
    columns, states, snapshot_columns = ["c1_0", "c2_0", "c3_0"], [], {}
    has_unpublished_rename = has_unpublished_table = False
    for step in range(4, 12):
        column = generator.choice(columns)
        statements = {"add": f"ALTER TABLE {name} ADD c{step}_0 int DEFAULT {step}"}
        if len(columns) > 1:
            statements["drop"] = f"ALTER TABLE {name} DROP {column}"
        # A rename and a recreation between two publications count as a new column.
        if not has_unpublished_table:
            new_name = f"{column.partition('_')[0]}_{step}"
            statements["rename"] = f"ALTER TABLE {name} RENAME {column} TO {new_name}"
        if not has_unpublished_rename:
            statements["recreate"] = f"""
                CREATE TABLE replacement AS SELECT id, {", ".join(reversed(columns))} FROM {name};
                DROP TABLE {name}; ALTER TABLE replacement RENAME TO {name}"""
        kind = generator.choice(list(statements))
        writer.execute(statements[kind])
        has_unpublished_rename |= kind == "rename"
        has_unpublished_table |= kind == "recreate"
        description = writer.execute(f"TABLE {name}", prepare=False).description
        columns = [column.name for column in description[1:]]
        states.append((writer.execute("SELECT lakeshared.snapshot_lsn()").fetchone()[0], columns))
        lsn, published_columns = generator.choice([states[-1], generator.choice(states)])
        if lsn == states[-1][0]:
            has_unpublished_rename = has_unpublished_table = False
        excluded = generator.sample(published_columns, generator.randrange(2))
        options = [f"--lsn={lsn}", *(f"--exclude-column={column}" for column in excluded)]
        output = cluster.run_admin_command("iceberg", "publish", name, *options)
        snapshot_id = int(re.search(r"snapshot (\d+)", output)[1])
        snapshot_columns[snapshot_id] = set(published_columns) - set(excluded)
        check_column_values(open_table(cluster, name), snapshot_columns)


def check_column_values(table, snapshot_columns):
    def parse_value(column):
        return int(column[1:].partition("_")[0])

    for snapshot_id, columns in snapshot_columns.items():
        row = {"id": 0} | {column: parse_value(column) for column in columns}
        conditions = [
            f"{column} = {parse_value(column)}"
            for column in table.schema().column_names[1:]
            if parse_value(column) in row.values()
        ]
        scan = table.scan(" AND ".join(["id = 0", *conditions]), snapshot_id=snapshot_id)
        assert scan.to_arrow().to_pylist() == [row]


def test_table_that_another_library_scans_has_the_rows_of_its_query(cluster):
    cluster.query("CREATE DATABASE extended")
    with cluster.connect("extended") as connection:
        connection.execute(
            """CREATE TABLE entries (id int) PARTITION BY RANGE (id);
            CREATE TABLE hidden PARTITION OF entries FOR VALUES FROM (MINVALUE) TO (1);
            CREATE TABLE recent PARTITION OF entries DEFAULT;
            INSERT INTO entries SELECT generate_series(-2, 2)"""
        )
    cluster.flush(image_all_stripes=True)
    with create_public_directory() as directory:
        path = shutil.copy(REPOSITORY_ROOT / "build/other_library.so", directory)
        cluster.query(f"ALTER DATABASE extended SET session_preload_libraries = '{path}'")
        try:
            for name, ids in [("entries", [1, 2]), ("hidden", []), ("recent", [1, 2])]:
                output = cluster.run_admin_command(
                    "iceberg", "publish", name, "--database=extended"
                )
                assert read_iceberg_rows(open_table(cluster, name)) == count_rows(zip(ids))
                assert ("another extension" in output) == (name != "recent")
        finally:
            cluster.query("ALTER DATABASE extended RESET ALL")


@pytest.mark.parametrize("encoding", ["sql_ascii", "win1252"])
def test_string_without_a_utf8_form_is_an_error_that_names_its_column(cluster, encoding):
    cluster.query(
        f"CREATE DATABASE {encoding} ENCODING {encoding} TEMPLATE template0 LOCALE_PROVIDER libc"
    )
    table = f"{encoding}_notes"
    with psycopg.connect(cluster.dsn, dbname=encoding) as connection:
        connection.execute(f"CREATE TABLE {table} AS SELECT 1 AS id, 'a' AS code, chr(129) AS note")
    arguments = ["iceberg", "publish", table, f"--database={encoding}"]
    with pytest.raises(RuntimeError, match=r'column "note" holds .* --exclude-column.*0x81'):
        cluster.run_admin_command(*arguments)
    assert find_table(cluster, table) is None
    cluster.run_admin_command(*arguments, "--exclude-column=note")
    assert read_iceberg_rows(open_table(cluster, table)) == count_rows([(1, "a")])


@contextmanager
def block_publication(cluster, table_name):
    """Runs `iceberg publish`, whose uploads of Avro files wait until the block ends."""
    is_blocked, is_released = threading.Event(), threading.Event()

    def is_forwarded(request):
        if request.method == "PUT" and request.path.endswith(".avro"):
            is_blocked.set()
            is_released.wait()
        return True

    with (
        record_store_requests(cluster, is_forwarded) as (config_path, _),
        ThreadPoolExecutor(1) as executor,
    ):
        arguments = ["iceberg", "publish", table_name, f"--config={config_path}"]
        publication = executor.submit(run_program, "lakeshared", *arguments)
        try:
            wait_until(lambda: is_blocked.is_set() or publication.done(), "the upload is blocked")
            yield
        finally:
            is_released.set()
        publication.result()


def test_history_expires_during_overlapping_publications(start_cluster):
    cluster = start_cluster(*OPTIONS, "--retention=2s", "--config=storage.flush_interval=500ms")
    cluster.query("CREATE TABLE loans AS SELECT 1 AS id; CREATE TABLE fees (id int)")

    def read_history_floors():
        reports = wait_for_node_reports(cluster.config_path, "storage1")
        return [shard["gc_horizon"] for shard in reports["storage1"]["shards"]]

    with ExitStack() as stack:
        stack.enter_context(block_publication(cluster, "loans"))
        cluster.query("INSERT INTO fees VALUES (1)")
        lsn = cluster.flush()

        def replace_publication_and_check():
            cluster.query("INSERT INTO fees VALUES (1)")
            with stack.pop_all():
                stack.enter_context(block_publication(cluster, "loans"))
            return min(read_history_floors()) >= lsn

        wait_until(replace_publication_and_check, "the history floor has advanced")
    assert read_iceberg_rows(open_table(cluster, "loans")) == count_rows([(1,)])
