"""Parquet images of real tables, as an independent reader sees them."""

import uuid

import pyarrow
import pyarrow.compute
import pyarrow.parquet
import pytest
from psycopg import errors

from harness.ledger import read_text_rows

CREATE_TABLE = """
CREATE TABLE samples AS
SELECT id, id % 2 = 0 AS flag, (id - 500)::int2 AS small, id::int8 << 40 AS large,
       (4294967295 - id)::oid AS object_id, (id / -4.0)::float4 AS single,
       id / 7.0::float8 AS double,
       (id * -1.01)::numeric(12,2) AS amount, (id * 1e25 / 7)::numeric(38,5) AS wide_amount,
       date '1999-01-01' + id AS day, time '00:00' + id * interval '1.5 s' AS clock,
       timestamp '1969-12-25' + id * interval '1 h' AS local_time,
       timestamptz '2024-01-01 00:00+00' + id * interval '1 ms' AS utc_time,
       nullif(repeat('é', id % 200), '') AS note, id::text::char(6) AS code,
       sha256(id::text::bytea) AS digest, md5(id::text)::uuid AS token,
       id / 3.0 AS ratio, id * interval '1 day' AS period, ARRAY[id, NULL] AS items,
       jsonb_build_object('id', id) AS document, id AS obsolete
FROM generate_series(1, 1000) id
"""
TYPED_COLUMNS = (
    "id, flag, small, large, object_id, single, double, amount, wide_amount, day, clock, "
    "local_time, utc_time, note, code, digest, token, added"
)


def read_newest_image(cluster, table):
    cluster.flush(image_all_stripes=True)
    [(path,)] = cluster.query("SELECT pg_relation_filepath(%s)", [table])
    relation = path.removeprefix("base/")
    paths = cluster.bucket_directory.glob(f"shards/*/tables/*/{relation}/*.parquet")
    return pyarrow.parquet.read_table(max(paths, key=lambda path: path.name))


def list_visible_rows(image, column_names):
    rows = image.filter(pyarrow.compute.field("_ls_visible")).sort_by("id").select(column_names)
    return [tuple(row.values()) for row in rows.to_pylist()]


def read_both_paths(cluster, table):
    results = []
    for columnar in ["off", "require"]:
        with cluster.connect(columnar=columnar) as connection:
            results.append(read_text_rows(connection, f"SELECT * FROM {table} ORDER BY id"))
    return results


def test_visible_rows_equal_the_committed_table(cluster):
    cluster.query(CREATE_TABLE)
    cluster.query("ALTER TABLE samples ADD added text DEFAULT 'default', DROP obsolete")
    cluster.query("UPDATE samples SET added = 'set', note = repeat('x', 9000) WHERE id % 10 = 0")
    cluster.query("DELETE FROM samples WHERE id % 7 = 0")
    cluster.query("BEGIN; UPDATE samples SET small = 0 WHERE id < 100; ROLLBACK")
    with cluster.connect() as open_transaction:
        open_transaction.execute("BEGIN")
        open_transaction.execute("SELECT FROM samples WHERE id < 50 FOR KEY SHARE")
        open_transaction.execute("UPDATE samples SET flag = NULL WHERE id > 900")
        # Updating rows that another transaction has locked creates multixacts.
        cluster.query("UPDATE samples SET small = 1 WHERE id < 50")
        image = read_newest_image(cluster, "samples")
        expected_rows = cluster.query(f"SELECT {TYPED_COLUMNS} FROM samples ORDER BY id")
        open_transaction.execute("COMMIT")

    assert list_visible_rows(image, TYPED_COLUMNS.split(", ")) == expected_rows
    assert isinstance(image["token"][0].as_py(), uuid.UUID)
    assert image["_ls_tuple"].null_count == image.num_rows
    assert pyarrow.compute.max(image["_ls_pending_inserter"]).as_py() > 0

    expected_results = read_both_paths(cluster, "samples")
    cluster.restart_from_empty_disks()
    assert read_both_paths(cluster, "samples") == [expected_results[0]] * 2


def test_values_without_a_parquet_form_are_null_outside_and_exact_inside(cluster):
    cluster.query("""
        CREATE TABLE special_values AS
        SELECT 1 AS id, 'NaN'::numeric(12,2) AS amount, date 'infinity' AS day,
               time '24:00' AS clock, timestamptz '-infinity' AS utc_time,
               (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n) AS toasted
    """)
    expected_rows, _ = read_both_paths(cluster, "special_values")
    image = read_newest_image(cluster, "special_values")
    column_names = ["amount", "day", "clock", "utc_time", "toasted"]
    assert list_visible_rows(image, column_names) == [(None,) * 5]

    cluster.restart_from_empty_disks()
    assert read_both_paths(cluster, "special_values") == [expected_rows] * 2


def test_flush_images_added_columns_and_marks_defaults_without_a_parquet_form(cluster):
    cluster.query("CREATE TABLE rates AS SELECT 1 AS id")
    cluster.flush(image_all_stripes=True)
    cluster.query(
        """ALTER TABLE rates ADD fee int DEFAULT 5, ADD day date DEFAULT '-infinity',
            ADD amount numeric(10, 2) DEFAULT 'NaN'"""
    )
    image = read_newest_image(cluster, "rates")
    assert list_visible_rows(image, ["fee", "day", "amount"]) == [(5, None, None)]
    assert image["_ls_overflow"].null_count == 0
    expected_rows, _ = read_both_paths(cluster, "rates")
    cluster.restart_from_empty_disks()
    assert read_both_paths(cluster, "rates") == [expected_rows] * 2


def read_user_columns(cluster, table):
    image = read_newest_image(cluster, table)
    names = [name for name in image.column_names if not name.startswith("_ls_")]
    return names, list_visible_rows(image, names)


def test_images_have_only_committed_columns(cluster):
    cluster.query("CREATE TABLE loans AS SELECT 1 AS id, 7 AS balance, 700 AS cents")
    migration = """BEGIN;
        ALTER TABLE loans DROP balance, ADD fee numeric(5, 2) DEFAULT 3, ADD note text;
        ALTER TABLE loans RENAME cents TO balance;
        INSERT INTO loans VALUES (2, 800, 4, 'new')"""
    original_columns = (["id", "balance", "cents"], [(1, 7, 700)])
    with cluster.connect() as connection:
        connection.execute(f"{migration}; ROLLBACK")
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        assert read_user_columns(cluster, "loans") == original_columns
        connection.execute(migration)
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        assert read_user_columns(cluster, "loans") == original_columns
        # The scan nodes then load the image that has the pending row.
        cluster.kill_nodes("scan1", "scan2", empty_disks=True)
        cluster.start()
        connection.execute("COMMIT")
    page_rows, columnar_rows = read_both_paths(cluster, "loans")
    assert columnar_rows == page_rows
    expected_rows = [(1, 700, 3, None), (2, 800, 4, "new")]
    assert read_user_columns(cluster, "loans") == (["id", "balance", "fee", "note"], expected_rows)


def test_prepared_alter_table_takes_effect_only_at_its_commit(cluster):
    endings = ["commit", "rollback"]
    for ending in endings:
        cluster.query(f"CREATE TABLE before_{ending} AS SELECT 1 AS id, 7 AS cents")
        cluster.query(
            f"""BEGIN; ALTER TABLE before_{ending} RENAME cents TO balance;
                ALTER TABLE before_{ending} ADD fee numeric(5, 2) DEFAULT 3;
                INSERT INTO before_{ending} VALUES (2, 8, 4); PREPARE TRANSACTION '{ending}'"""
        )
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    for ending in endings:
        cluster.query(f"{ending} PREPARED '{ending}'")
        page_rows, columnar_rows = read_both_paths(cluster, f"before_{ending}")
        assert columnar_rows == page_rows
    assert read_user_columns(cluster, "before_rollback") == (["id", "cents"], [(1, 7)])
    expected_columns = (["id", "balance", "fee"], [(1, 7, 3), (2, 8, 4)])
    assert read_user_columns(cluster, "before_commit") == expected_columns


def test_alter_table_whose_commit_fails_leaves_the_columns(cluster):
    cluster.query("CREATE TABLE renamed AS SELECT 1 AS id, 7 AS cents")
    # The truncation of `parent` fails during the commit.
    with pytest.raises(errors.FeatureNotSupported, match="ON COMMIT"):
        cluster.query(
            """ALTER TABLE renamed RENAME cents TO balance;
               CREATE TEMPORARY TABLE parent (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
               CREATE TEMPORARY TABLE child (id int REFERENCES parent)"""
        )
    cluster.query("SELECT pg_logical_emit_message(true, '', '')")
    assert read_user_columns(cluster, "renamed") == (["id", "cents"], [(1, 7)])
