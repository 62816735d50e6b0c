"""`WHERE CURRENT OF` finds the row of a columnar scan in a portal that `Bind` has created."""

import os
import socket
from contextlib import suppress

import pytest
from psycopg import errors

from harness.differential.compare import list_columnar_scans
from harness.wire_protocol import build_parse, exchange_messages

SETUP_SQL = """
    CREATE TABLE events AS SELECT n AS id, n % 3 AS kind, n::text AS name
    FROM generate_series(1, 30000) n;
    CREATE TABLE payments (LIKE events) PARTITION BY LIST (kind);
    CREATE TABLE fees PARTITION OF payments FOR VALUES IN (0);
    CREATE TABLE refunds PARTITION OF payments FOR VALUES IN (1);
    CREATE TABLE other_payments PARTITION OF payments DEFAULT;
    INSERT INTO payments TABLE events;
    ANALYZE
"""
QUERIES = [
    "SELECT id FROM {} WHERE id % 1000 = 5",
    "SELECT id, name, ctid FROM {} LIMIT 20000 OFFSET 7",
    "SELECT id + 0 FROM {} WHERE id % 7 = 0 AND pg_has_role('pg_monitor', 'member') = (id > 0)",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET max_parallel_workers_per_gather = 0")
        with connection.transaction(force_rollback=True):
            yield connection


def send_messages(connection, *messages):
    with socket.socket(fileno=os.dup(connection.fileno())) as stream:
        stream.settimeout(60)
        reply = exchange_messages(stream, *messages)
    assert b"E" not in reply
    return reply


def bind_portal(connection, sql):
    send_messages(connection, build_parse("", sql), (b"B", b"ids\0" + bytes(7)))


def fetch_last_id(connection, row_count):
    """Executes the portal for `row_count` rows, and returns the first column of the last one."""
    row = send_messages(connection, (b"E", b"ids\0" + row_count.to_bytes(4)))[b"D"]
    return int(row[6 : 6 + int.from_bytes(row[2:6])])


def assert_current_rows(connection, table, row_counts):
    for row_count in row_counts:
        expected_id = fetch_last_id(connection, row_count)
        sql = f"UPDATE {table} SET name = '' WHERE CURRENT OF ids RETURNING id"
        assert connection.execute(sql).fetchall() == [(expected_id,)]


@pytest.mark.parametrize("table", ["events", "payments"])
@pytest.mark.parametrize("sql", QUERIES)
def test_where_current_of_finds_the_row_of_a_bound_portal(connection, sql, table):
    assert list_columnar_scans(connection, sql.format(table))
    bind_portal(connection, sql.format(table))
    assert_current_rows(connection, table, [1, 1, 9, 12])


@pytest.mark.parametrize("table", ["events", "payments"])
def test_where_current_of_finds_rows_of_later_batches_and_of_own_writes(connection, table):
    connection.execute(f"UPDATE {table} SET id = -id WHERE id % 100 = 0")
    connection.execute("SET LOCAL lakeshared.columnar = require")
    bind_portal(connection, f"SELECT id FROM {table}")
    assert_current_rows(connection, table, [1, 8191, 1, 21800, 1, 6])


@pytest.mark.parametrize("table", ["events", "payments"])
def test_where_current_of_finds_a_row_of_the_row_path(connection, table):
    connection.execute("SET LOCAL lakeshared.max_local_input_rows = 1")
    connection.execute(f"UPDATE {table} SET id = -id WHERE id % 100 = 0")
    bind_portal(connection, f"SELECT id FROM {table}")
    assert_current_rows(connection, table, [1, 15000])


def test_where_current_of_finds_a_row_of_a_statement_that_can_switch_plans(connection):
    connection.execute("""SET LOCAL lakeshared.columnar = auto;
        SET LOCAL lakeshared.plan_switch_delay = 0; SET LOCAL lakeshared.columnar_startup_cost = 5;
        SET LOCAL lakeshared.min_columnar_table_size = '64kB'""")
    bind_portal(connection, "SELECT id FROM events WHERE id / 29000 > 0 LIMIT 5")
    assert_current_rows(connection, "events", [1, 2])


def test_where_current_of_finds_the_row_of_a_locking_portal(connection):
    bind_portal(connection, "SELECT id FROM events WHERE id % 1000 = 5 FOR UPDATE")
    assert_current_rows(connection, "events", [1, 2])


def test_where_current_of_follows_fetch_from_a_bound_portal(connection):
    bind_portal(connection, "SELECT id FROM events WHERE id % 1000 = 5")
    rows = connection.execute("FETCH 3 FROM ids").fetchall()
    deleted_rows = connection.execute("DELETE FROM events WHERE CURRENT OF ids RETURNING id")
    assert deleted_rows.fetchall() == rows[2:]


@pytest.mark.parametrize(
    "sql", ["SELECT id FROM payments", "SELECT kind FROM events GROUP BY kind"]
)
def test_where_current_of_fails_unless_the_portal_returns_rows_of_the_table(connection, sql):
    bind_portal(connection, sql)
    fetch_last_id(connection, 1)
    with pytest.raises(errors.InvalidCursorState):
        connection.execute("DELETE FROM events WHERE CURRENT OF ids")


@pytest.mark.parametrize(
    "second_branch",
    [
        "SELECT id FROM events WHERE id > 100 AND id NOT IN (SELECT id FROM fees)",
        "(SELECT id FROM events WHERE id > 100 ORDER BY md5(name))",
    ],
)
@pytest.mark.parametrize("mode", ["prefer", "off"])
def test_where_current_of_skips_the_last_row_of_a_finished_limit(connection, mode, second_branch):
    connection.execute(f"SET LOCAL lakeshared.columnar = {mode}")
    first_branch = "(SELECT id FROM events WHERE id % 1000 = 5 LIMIT 1)"
    bind_portal(connection, f"{first_branch} UNION ALL {second_branch}")
    current_id = fetch_last_id(connection, 3)
    with suppress(errors.InvalidCursorState), connection.transaction():
        deleted_rows = connection.execute("DELETE FROM events WHERE CURRENT OF ids RETURNING id")
        assert deleted_rows.fetchall() in ([], [(current_id,)])


def test_where_current_of_fails_for_a_row_of_a_join_below_union_all(connection):
    sql = """SELECT id FROM events WHERE id = 5
        UNION ALL SELECT id FROM events WHERE id > 100 AND id NOT IN (SELECT id FROM fees)"""
    bind_portal(connection, sql)
    fetch_last_id(connection, 3)
    with pytest.raises(errors.InvalidCursorState):
        connection.execute("DELETE FROM events WHERE CURRENT OF ids")
