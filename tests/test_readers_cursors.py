"""Relations that a cursor on a reader opens after a later statement has moved the catalogs."""

import os
import socket
import struct

import pytest
from psycopg import errors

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


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1")


@pytest.fixture
def writer(cluster):
    with cluster.connect() as connection:
        connection.execute(f"""
            DROP TABLE IF EXISTS targets, other, replaced;
            CREATE TABLE targets (id int PRIMARY KEY, value int);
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


def exchange_messages(stream, *messages):
    """Sends `messages` and Sync. Returns the last body of each message type in the reply."""
    for message_type, body in [*messages, (b"S", b"")]:
        stream.sendall(message_type + struct.pack("!i", len(body) + 4) + body)
    reply = {}
    with stream.makefile("rb") as input_file:
        while b"Z" not in reply:
            message_type, length = struct.unpack("!ci", input_file.read(5))
            reply[message_type] = input_file.read(length - 4)
    return reply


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
