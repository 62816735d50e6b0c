"""Relations that a cursor on a reader opens after a later statement has moved the catalogs."""

import os
import random
import shutil
import socket
import struct

import pytest
from psycopg import errors

from harness.cluster import REPOSITORY_ROOT
from harness.suites import create_public_directory
from harness.wire_protocol import exchange_messages

ROW_COUNT = 2000
CURSOR_QUERY = "SELECT count_targets() FROM generate_series(1, 3)"
CHANGES = [
    "TRUNCATE targets",
    "CLUSTER targets USING targets_pkey",
    "ALTER TABLE targets ALTER value TYPE bigint",
    "CREATE INDEX ON targets (value)",
    "REINDEX INDEX targets_pkey",
    "DELETE FROM targets; ALTER TABLE targets ALTER value SET NOT NULL",
    "ALTER TABLE targets RENAME TO replaced; ALTER TABLE other RENAME TO targets",
    "ALTER TABLE other INHERIT targets",
]
CATALOG_REWRITES = ["VACUUM FULL pg_am", "VACUUM FULL pg_class"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1")


@pytest.fixture
def writer(cluster):
    with cluster.connect() as connection:
        connection.execute(f"""
            DROP TABLE IF EXISTS targets, other, replaced;
            CREATE TABLE targets (id int PRIMARY KEY, value int) WITH (autovacuum_enabled = off);
            CREATE TABLE other (LIKE targets);
            INSERT INTO targets SELECT generate_series(1, {ROW_COUNT});
            INSERT INTO other VALUES (1);
            CREATE OR REPLACE FUNCTION count_targets() RETURNS bigint STABLE LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT count(*) FROM targets WHERE id > 0 AND value IS NULL); END'
        """)
        yield connection


@pytest.fixture
def reader(cluster):
    with cluster.connect_to_reader(columnar="off") as connection:
        connection.execute("SET enable_seqscan = off; BEGIN")
        yield connection


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("is_in_progress", [False, True])
def test_function_in_cursor_fails_on_a_redefined_table(
    cluster, writer, reader, change, is_in_progress
):
    writer.execute("BEGIN")
    if is_in_progress:
        writer.execute(change)
        # Another commit moves the visible LSN past the records of the open transaction.
        cluster.query("SELECT pg_logical_emit_message(true, 'flush', '')")
    reader.execute(f"DECLARE counts CURSOR FOR {CURSOR_QUERY}")
    assert reader.execute("FETCH counts").fetchall() == [(ROW_COUNT,)]
    if not is_in_progress:
        writer.execute(change)
    writer.execute("COMMIT")
    assert reader.execute("FETCH counts").fetchall() == [(ROW_COUNT,)]
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        pytest.fail(f"FETCH returned {reader.execute('FETCH counts').fetchall()}")


@pytest.mark.parametrize("change", ["SELECT", *CHANGES[:5]])
def test_function_in_suspended_portal_fails_on_a_redefined_table(writer, reader, change):
    # libpq cannot limit the row count of Execute, so this writes protocol messages to its socket.
    with socket.socket(fileno=os.dup(reader.fileno())) as stream:
        stream.settimeout(60)
        execute = (b"E", b"counts\0" + struct.pack("!i", 1))
        parse = (b"P", b"\0" + CURSOR_QUERY.encode() + bytes(3))
        first_reply = exchange_messages(stream, parse, (b"B", b"counts\0" + bytes(7)), execute)
        assert b"s" in first_reply, "expected PortalSuspended"
        assert first_reply[b"D"].endswith(b"%d" % ROW_COUNT)
        writer.execute("DELETE FROM targets")
        writer.execute(change)
        reader.execute("SELECT 1")
        reply = exchange_messages(stream, execute)
    if change == "SELECT":
        assert reply[b"D"] == first_reply[b"D"]
    else:
        assert b"C40001\0" in reply.get(b"E", b""), reply


def test_function_in_cursor_ignores_vacuum_and_changes_to_other_tables(writer, reader):
    reader.execute(f"DECLARE counts CURSOR FOR {CURSOR_QUERY}")
    for change in ["DELETE FROM targets WHERE id > 9", "VACUUM ANALYZE targets", "TRUNCATE other"]:
        writer.execute(change)
        assert reader.execute("SELECT count_targets()").fetchall() == [(9,)]
        assert reader.execute("FETCH counts").fetchall() == [(ROW_COUNT,)]


def test_cursor_fails_after_a_rebuild_of_its_toast_index(writer, reader):
    writer.execute("""
        CREATE TABLE notes (body text STORAGE EXTERNAL);
        INSERT INTO notes VALUES (repeat('x', 10000))
    """)
    reader.execute("DECLARE bodies CURSOR FOR TABLE notes")
    writer.execute("REINDEX TABLE notes")
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("FETCH bodies")


def test_function_in_cursor_fails_on_a_validated_constraint(writer, reader):
    reader.execute("SET constraint_exclusion = on")
    writer.execute("ALTER TABLE targets ADD CONSTRAINT negative CHECK (id < 0) NOT VALID")
    reader.execute(f"DECLARE counts CURSOR FOR {CURSOR_QUERY}")
    writer.execute("DELETE FROM targets; ALTER TABLE targets VALIDATE CONSTRAINT negative")
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("FETCH counts")


def test_function_in_cursor_fails_on_a_dropped_child_table(writer, reader):
    writer.execute("ALTER TABLE other INHERIT targets")
    reader.execute(f"DECLARE counts CURSOR FOR {CURSOR_QUERY}")
    assert reader.execute("FETCH counts").fetchall() == [(ROW_COUNT + 1,)]
    writer.execute("DROP TABLE other")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("SELECT 1; FETCH counts")


@pytest.mark.parametrize("change", ["DROP value", "RENAME value TO fee", "ADD fee int DEFAULT 5"])
def test_only_cursor_with_whole_rows_fails_on_changed_columns(writer, reader, change):
    reader.execute("DECLARE objects CURSOR FOR SELECT to_jsonb(targets) FROM targets")
    reader.execute("DECLARE columns CURSOR FOR TABLE targets")
    writer.execute("ALTER TABLE targets ALTER value SET DEFAULT 1")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH objects").fetchall() == [({"id": 1, "value": None},)]
    writer.execute(f"ALTER TABLE targets {change}")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH columns").fetchall() == [(1, None)]
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("FETCH objects")


@pytest.mark.parametrize("query", ["SELECT grade FROM other", "TABLE grade_names"])
@pytest.mark.parametrize(
    ("fetch", "is_prepared"),
    [
        ("FETCH grades", False),
        ("FETCH grades", True),
        ("SELECT cursor_to_xml('grades', 1, true, true, '')", False),
    ],
)
@pytest.mark.parametrize("value_clause", ["DEFAULT '1'", "; UPDATE other SET grade = '1'"])
def test_only_cursor_that_uses_a_dropped_type_fails(
    writer, reader, query, fetch, is_prepared, value_clause
):
    """A scan passes all columns to its parent unless a column was added with a default."""
    writer.execute(f"""
        CREATE TYPE grade AS ENUM ('1'); ALTER TABLE other ADD grade grade {value_clause};
        CREATE VIEW grade_names AS SELECT concat(id::text::grade) FROM generate_series(1, 1) id
    """)
    reader.execute(
        f"DECLARE grades CURSOR FOR {query}; DECLARE ids CURSOR FOR SELECT id FROM other"
    )
    reader.execute("DECLARE totals CURSOR FOR SELECT sum(id) FROM other")
    writer.execute("DROP TYPE grade CASCADE")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH totals").fetchall() == [(1,)]
    assert reader.execute("FETCH ids").fetchall() == [(1,)]
    with pytest.raises(errors.SerializationFailure, match="dropped after the snapshot"):
        reader.execute(fetch, prepare=is_prepared)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM other ORDER BY span",
        "SELECT count(*) FROM other GROUP BY span",
        "SELECT spans FROM (SELECT span FROM other OFFSET 0) spans",
        "SELECT ROW(id)::span::text FROM other",
        "SELECT * FROM list_spans(); FETCH results",
    ],
)
def test_cursor_conflicts_on_a_dropped_type_of_a_key_or_stored_row(writer, reader, query):
    writer.execute("""
        CREATE TYPE span AS (days int); ALTER TABLE other ADD span span;
        UPDATE other SET span = ROW(1); INSERT INTO other (id, span) VALUES (2, ROW(2));
        CREATE FUNCTION list_spans() RETURNS SETOF span[] STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN QUERY SELECT ARRAY[span] FROM other; END'
    """)
    reader.execute(f"DECLARE results CURSOR FOR {query}")
    writer.execute("DROP TYPE span CASCADE")
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure):
        reader.execute("FETCH results")


@pytest.mark.parametrize(
    ("name", "definition", "expression"),
    [
        ("TYPE id_row", "AS (id int)", "to_json(ROW(id)::id_row)"),
        ("COLLATION bytewise", 'FROM "C"', "id::text < '5' COLLATE bytewise"),
        (
            "FUNCTION get_fee()",
            "RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
            "get_fee()",
        ),
    ],
)
def test_cursor_that_looks_up_a_dropped_object_conflicts(
    writer, reader, name, definition, expression
):
    writer.execute(
        f"CREATE {name} {definition}; CREATE VIEW results AS SELECT {expression} FROM other"
    )
    reader.execute("DECLARE results CURSOR FOR TABLE results")
    writer.execute(f"DROP {name} CASCADE")
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure):
        reader.execute("FETCH results")


@pytest.mark.parametrize("inheritance", ["other INHERIT targets", "targets INHERIT other"])
def test_function_conflicts_after_timescaledb_signals_a_changed_chunk(writer, reader, inheritance):
    """The proxy table has TimescaleDB's name, and TRUNCATE sends the same invalidation."""
    writer.execute(f"""
        ALTER TABLE {inheritance}; CREATE SCHEMA IF NOT EXISTS _timescaledb_cache;
        CREATE TABLE IF NOT EXISTS _timescaledb_cache.cache_inval_hypertable ()
    """)
    reader.execute(f"DECLARE results CURSOR FOR {CURSOR_QUERY}")
    writer.execute("ANALYZE targets")
    reader.execute("SELECT 1; FETCH results")
    writer.execute("TRUNCATE _timescaledb_cache.cache_inval_hypertable")
    reader.execute("SELECT 1")
    with pytest.raises(errors.SerializationFailure):
        reader.execute("FETCH results")


@pytest.mark.parametrize("is_plan_cached", [False, True])
def test_function_conflicts_after_a_change_of_an_extensions_planner_input(
    writer, reader, is_plan_cached
):
    """The library plans no scan of `archive` while `empty_marks` has a row."""
    writer.execute("""
        CREATE TABLE IF NOT EXISTS empty_marks (); TRUNCATE empty_marks;
        DROP TABLE IF EXISTS archive; CREATE TABLE archive AS SELECT generate_series(1, 3);
        CREATE OR REPLACE FUNCTION count_archive() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM archive); END';
        ALTER EXTENSION plpgsql ADD TABLE empty_marks
    """)
    try:
        with create_public_directory() as directory:
            path = shutil.copy(REPOSITORY_ROOT / "build/other_library.so", directory)
            reader.execute(f"LOAD '{path}'")
        reader.execute("DECLARE counts CURSOR FOR SELECT count_archive() FROM targets")
        writer.execute("BEGIN; INSERT INTO empty_marks DEFAULT VALUES; ROLLBACK")
        writer.execute("DELETE FROM other")
        reader.execute("SELECT 1")
        assert reader.execute("FETCH counts").fetchall() == [(3,)]
        writer.execute("DELETE FROM archive; INSERT INTO empty_marks DEFAULT VALUES")
        reader.execute("DISCARD PLANS")
        reader.execute("SELECT count_archive()" if is_plan_cached else "SELECT 1")
        with pytest.raises(errors.SerializationFailure, match="an extension's table"):
            pytest.fail(f"FETCH returned {reader.execute('FETCH counts').fetchall()}")
    finally:
        writer.execute("ALTER EXTENSION plpgsql DROP TABLE empty_marks")


def test_cursor_fails_on_changed_columns_of_rows_from_a_function(writer, reader):
    writer.execute("""
        CREATE TABLE fees AS SELECT generate_series(1, 2) AS id, 5 AS fee;
        CREATE FUNCTION list_fees() RETURNS SETOF fees STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE fees; END'
    """)
    reader.execute("DECLARE objects CURSOR FOR SELECT to_jsonb(item) FROM list_fees() item")
    assert reader.execute("FETCH objects").fetchall() == [({"id": 1, "fee": 5},)]
    writer.execute("ALTER TABLE fees DROP fee")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("SELECT 1; FETCH objects")


@pytest.mark.parametrize("command", ["TRUNCATE", "DROP TABLE"])
def test_cursor_fails_on_truncated_toast_values_from_a_function(writer, reader, command):
    writer.execute("""
        DROP TABLE IF EXISTS memos;
        CREATE TABLE memos (body text STORAGE EXTERNAL);
        INSERT INTO memos SELECT repeat('x', 5000) FROM generate_series(1, 2);
        CREATE OR REPLACE FUNCTION list_memos() RETURNS SETOF text STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE memos; END'
    """)
    reader.execute("DECLARE bodies CURSOR FOR SELECT * FROM list_memos(); FETCH bodies")
    writer.execute(f"{command} memos")
    with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
        reader.execute("SELECT 1; FETCH bodies")


@pytest.mark.parametrize("portal_name", [b"stages", b"fetching"])
def test_execute_message_gets_the_current_labels_of_a_held_cursor(writer, reader, portal_name):
    writer.execute("DROP TYPE IF EXISTS stage; CREATE TYPE stage AS ENUM ('old')")
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    writer.execute("ALTER TYPE stage RENAME VALUE 'old' TO 'new'")
    reader.execute("DECLARE stages CURSOR WITH HOLD FOR SELECT 'new'::stage; COMMIT; BEGIN")
    with socket.socket(fileno=os.dup(reader.fileno())) as stream:
        stream.settimeout(60)
        parse = (b"P", b"\0FETCH stages" + bytes(3))
        exchange_messages(stream, parse, (b"B", b"fetching\0" + bytes(7)))
        reader.execute(f"SET lakeshared.as_of = '{lsn}'; SELECT 1")
        reply = exchange_messages(stream, (b"E", portal_name + bytes(5)))
    assert reply[b"D"].endswith(b"new")


def test_immutable_function_in_cursor_reads_the_rows_of_its_snapshot(writer, reader):
    writer.execute("""
        ALTER FUNCTION count_targets IMMUTABLE;
        CREATE FUNCTION get_target_count() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count_targets() FROM other); END'
    """)
    reader.execute("DECLARE counts CURSOR FOR SELECT get_target_count()")
    writer.execute("DELETE FROM targets")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH counts").fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize("change", ["TRUNCATE other", "ALTER TABLE other INHERIT targets"])
def test_bound_write_fails_only_if_a_table_of_its_plan_changed(writer, reader, change):
    reader.execute("CREATE TEMP TABLE watch (id int)")
    with socket.socket(fileno=os.dup(reader.fileno())) as stream:
        stream.settimeout(60)
        parse = (b"P", b"\0INSERT INTO watch SELECT id FROM targets" + bytes(3))
        exchange_messages(stream, parse, (b"B", b"load\0" + bytes(7)))
        writer.execute(change)
        reader.execute("SELECT 1")
        reply = exchange_messages(stream, (b"E", b"load" + bytes(5)))
    if "targets" in change:
        assert b"C40001\0" in reply.get(b"E", b""), reply
    else:
        assert reply[b"C"] == b"INSERT 0 %d\0" % ROW_COUNT


@pytest.mark.parametrize("is_described", [False, True])
def test_unnamed_statement_gets_a_new_column_unless_it_was_described(writer, reader, is_described):
    with socket.socket(fileno=os.dup(reader.fileno())) as stream:
        stream.settimeout(60)
        parse = (b"P", b"\0TABLE other" + bytes(3))
        exchange_messages(stream, parse, *[(b"D", b"S\0")] * is_described)
        writer.execute("ALTER TABLE other ADD note text DEFAULT 'added'")
        reply = exchange_messages(stream, (b"B", bytes(8)), (b"E", bytes(5)))
    if is_described:
        assert b"C0A000\0" in reply.get(b"E", b""), reply
    else:
        assert reply.get(b"D", b"").endswith(b"added"), reply


@pytest.mark.parametrize("command", [b"CREATE TEMP TABLE copied AS", b"DECLARE copied CURSOR FOR"])
def test_bound_utility_command_fails_on_a_changed_column_type(writer, reader, command):
    with socket.socket(fileno=os.dup(reader.fileno())) as stream:
        stream.settimeout(60)
        parse = (b"P", b"\0" + command + b" TABLE other" + bytes(3))
        exchange_messages(stream, parse, (b"B", b"load\0" + bytes(7)))
        writer.execute("ALTER TABLE other ALTER id TYPE float4")
        reader.execute("SELECT 1")
        reply = exchange_messages(stream, (b"E", b"load" + bytes(5)))
    assert b"C40001\0" in reply.get(b"E", b""), reply


def test_cursor_reads_a_vacuumed_toast_value_of_a_catalog(writer, reader):
    text = random.Random(0).randbytes(8000).hex()
    writer.execute(f"COMMENT ON TABLE other IS '{text}'")
    reader.execute("""DECLARE comments CURSOR FOR
        SELECT description FROM pg_description WHERE objoid = 'other'::regclass""")
    writer.execute("COMMENT ON TABLE other IS NULL")
    writer.execute("VACUUM pg_description")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH comments").fetchall() == [(text,)]


def test_parallel_plan_reads_a_vacuumed_toast_value_of_a_cursor(writer, reader):
    writer.execute("""
        CREATE TABLE letters (body text STORAGE EXTERNAL);
        INSERT INTO letters VALUES (repeat('1', 9000));
        CREATE FUNCTION count_matches(source refcursor) RETURNS SETOF bigint LANGUAGE plpgsql AS $$
        DECLARE body text;
        BEGIN
            FETCH source INTO body;
            RETURN QUERY SELECT count(*) FROM targets WHERE id::text = left(body, 3);
        END$$
    """)
    reader.execute("DECLARE bodies CURSOR FOR TABLE letters")
    reader.execute("SET plan_cache_mode = force_generic_plan; SET debug_parallel_query = on")
    writer.execute("DELETE FROM letters")
    writer.execute("VACUUM letters")
    assert reader.execute("SELECT count_matches('bodies')").fetchall() == [(1,)]


def test_function_in_cursor_ignores_a_later_as_of(writer, reader):
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    writer.execute("DELETE FROM targets WHERE id > 9")
    reader.execute(f"DECLARE counts CURSOR FOR {CURSOR_QUERY}; SET lakeshared.as_of = '{lsn}'")
    assert reader.execute("FETCH counts").fetchall() == [(9,)]


def test_cursor_conflicts_with_a_new_index_that_reuses_its_file(writer, reader):
    writer.execute("ALTER TABLE other ADD code varchar(20); CREATE INDEX ON other (code)")
    reader.execute("DECLARE codes CURSOR FOR SELECT code FROM other WHERE code = 'A'")
    writer.execute("ALTER TABLE other ALTER code TYPE varchar(40)")
    with pytest.raises(errors.SerializationFailure, match="dropped or rewritten"):
        reader.execute("SELECT 1")


@pytest.mark.parametrize("change", ["TRUNCATE targets", "REINDEX INDEX targets_pkey"])
@pytest.mark.parametrize("later_command", ["SELECT", *CATALOG_REWRITES])
def test_as_of_inside_a_rewrite_of_a_cursors_table_keeps_the_session(
    cluster, writer, reader, change, later_command
):
    with writer.transaction():
        writer.execute(f"{change}; INSERT INTO targets VALUES (0)")
        # Another commit moves the visible LSN past the creation of the new file.
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
    writer.execute(later_command)
    reader.execute("DECLARE ids CURSOR FOR SELECT id FROM targets ORDER BY id; SAVEPOINT attempt")
    with pytest.raises(errors.SerializationFailure, match="dropped or rewritten"):
        reader.execute(f"SET lakeshared.as_of = '{lsn}'; SELECT 1")
    reader.execute("ROLLBACK TO attempt")
    assert reader.execute("FETCH ids").fetchall() == [(0,)]


@pytest.mark.parametrize("rewrite", CATALOG_REWRITES)
def test_as_of_inside_the_creation_of_a_cursors_table_conflicts_after_a_catalog_rewrite(
    cluster, writer, reader, rewrite
):
    with writer.transaction():
        writer.execute("CREATE TABLE replaced AS SELECT 1")
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
    writer.execute(rewrite)
    reader.execute("DECLARE numbers CURSOR FOR TABLE replaced")
    with pytest.raises(errors.SerializationFailure, match="dropped or rewritten"):
        reader.execute(f"SET lakeshared.as_of = '{lsn}'; SELECT 1")


@pytest.mark.parametrize("rewrite", CATALOG_REWRITES)
def test_view_moves_across_a_rewrite_of_a_catalog_that_no_cursor_reads(writer, reader, rewrite):
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()")
    reader.execute("""
        DECLARE ids CURSOR FOR SELECT id FROM targets ORDER BY id;
        DECLARE mapped_catalogs CURSOR FOR SELECT FROM pg_type, pg_database
    """)
    writer.execute(rewrite)
    reader.execute(f"SELECT 1; SET lakeshared.as_of = '{lsn}'; SELECT 1")
    assert reader.execute("FETCH ids").fetchall() == [(1,)]


def test_cursor_conflicts_with_a_rewrite_of_its_core_catalog(writer, reader):
    reader.execute("DECLARE names CURSOR FOR TABLE pg_attribute ORDER BY attrelid, attnum")
    reader.execute("FETCH names")
    writer.execute("VACUUM FULL pg_attribute")
    with pytest.raises(errors.SerializationFailure, match="dropped or rewritten"):
        reader.execute("SELECT 1")


@pytest.mark.parametrize("command", ["VACUUM ANALYZE", "REINDEX TABLE"])
def test_open_large_object_fails_only_on_a_rewrite(writer, reader, command):
    [(oid,)] = writer.execute("SELECT lo_from_bytea(0, 'ab')")
    [(descriptor,)] = reader.execute(f"SELECT lo_open({oid}, x'40000'::int)")
    writer.execute(f"SELECT lo_unlink({oid})")
    writer.execute(f"{command} pg_largeobject")
    if command == "VACUUM ANALYZE":
        assert reader.execute(f"SELECT loread({descriptor}, 2)").fetchall() == [(b"ab",)]
    else:
        with pytest.raises(errors.SerializationFailure, match="changed after the snapshot"):
            reader.execute(f"SELECT loread({descriptor}, 2)")


def test_completed_unnamed_portal_causes_no_conflict(writer, reader):
    assert reader.execute("SELECT id FROM targets WHERE id = %s", [1]).fetchall() == [(1,)]
    writer.execute("TRUNCATE targets")
    assert reader.execute("SELECT id FROM targets WHERE id > %s", [0]).fetchall() == []


def test_toast_pointers_pass_between_a_cursor_and_later_queries(writer, reader):
    writer.execute("""
        CREATE TABLE contracts (body text STORAGE EXTERNAL);
        INSERT INTO contracts VALUES (repeat('a', 10000));
        CREATE FUNCTION get_body() RETURNS text LANGUAGE sql AS 'TABLE contracts';
        CREATE FUNCTION fetch_body(source refcursor, OUT body text) LANGUAGE plpgsql
            AS 'BEGIN FETCH source INTO body; END'
    """)
    reader.execute("DECLARE both_bodies CURSOR FOR SELECT body || get_body() FROM contracts")
    reader.execute("DECLARE old_body CURSOR FOR TABLE contracts")
    writer.execute("UPDATE contracts SET body = repeat('b', 10000)")
    writer.execute("VACUUM contracts")
    writer.execute("INSERT INTO other VALUES (2)")
    assert reader.execute("SELECT fetch_body('old_body')").fetchall() == [("a" * 10000,)]
    assert reader.execute("FETCH both_bodies").fetchall() == [("a" * 10000 + "b" * 10000,)]


@pytest.fixture(scope="module")
def latin1_database(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE DATABASE latin1 ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
    return "latin1"


@pytest.mark.parametrize(
    "query", ["TABLE größe", "SELECT query_to_xml('TABLE größe', true, true, '')"]
)
def test_conflict_escapes_a_table_name_that_is_not_utf8(cluster, latin1_database, query):
    with (
        cluster.connect(latin1_database) as writer,
        cluster.connect_to_reader(latin1_database, columnar="off") as reader,
    ):
        writer.execute("CREATE TABLE IF NOT EXISTS größe (id int)")
        reader.execute("BEGIN")
        reader.execute(f"DECLARE sizes CURSOR FOR {query}")
        writer.execute("TRUNCATE größe")
        with pytest.raises(errors.SerializationFailure, match=r'"gr\\xf6\\xdfe"'):
            reader.execute("SELECT 1; FETCH sizes")


def test_error_passes_through_the_hooks_unchanged(cluster, latin1_database):
    with cluster.connect_to_reader(latin1_database) as reader:
        # The planner evaluates the first cast, and the executor the second.
        for sql in ["SELECT 'größe'::text::int", "SELECT ('größe' || random())::int"]:
            with pytest.raises(errors.InvalidTextRepresentation, match='"größe'):
                reader.execute(sql)


def test_closing_a_cursor_leaves_no_page_of_another_lsn_in_the_buffers(cluster, writer, reader):
    writer.execute("CREATE TABLE dues AS SELECT id, 1 AS amount FROM generate_series(1, 5000) id")
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()")
    writer.execute("UPDATE dues SET amount = 2 WHERE id > 1")
    reader.execute("SET lakeshared.columnar = off; BEGIN; DECLARE partial CURSOR FOR TABLE dues")
    for sql in ["FETCH partial", f"SET LOCAL lakeshared.as_of = '{lsn}'", "SELECT 1", "COMMIT"]:
        reader.execute(sql)
    assert reader.execute("SELECT count(*), sum(amount) FROM dues").fetchone() == (5000, 9999)
