"""A columnar scan on the writer sees its transaction's writes exactly as a row plan does."""

import random

import psycopg
import pytest

from harness.differential.compare import list_columnar_scans

SETUP_SQL = """
    CREATE TABLE loans (id int PRIMARY KEY, dealer_id int, balance numeric, note text);
    ALTER TABLE loans ALTER note SET STORAGE EXTERNAL;
    INSERT INTO loans SELECT n, n % 7, n * 1.25, n FROM generate_series(1, 3000) n;
    ALTER TABLE loans ADD grade int DEFAULT 5;
    CREATE TABLE payments (loan_id int, amount int) PARTITION BY RANGE (amount);
    CREATE TABLE small_payments PARTITION OF payments FOR VALUES FROM (MINVALUE) TO (50);
    CREATE TABLE large_payments (amount int, loan_id int);
    ALTER TABLE payments ATTACH PARTITION large_payments DEFAULT;
    INSERT INTO payments SELECT n % 3100, n % 101 FROM generate_series(1, 9000) n;
    ANALYZE
"""
QUERIES = [
    "SELECT count(*) FROM loans",
    "SELECT dealer_id, sum(balance), sum(grade), sum(length(note)) FROM loans GROUP BY 1",
    "SELECT ctid, l FROM loans l WHERE dealer_id = 3",
    "SELECT dealer_id, sum(amount), count(DISTINCT id) FROM loans JOIN payments ON loan_id = id"
    " GROUP BY 1",
    "SELECT id FROM loans WHERE NOT EXISTS (SELECT"
    " FROM payments WHERE loan_id = id AND amount > 9)",
    "SELECT id, balance FROM loans ORDER BY balance DESC, id LIMIT 5",
]
WRITES = [
    "UPDATE loans SET balance = balance + 4000, dealer_id = 3 WHERE id % 97 = {0}",
    "UPDATE loans SET note = repeat('x', 3000 + {0}) WHERE id % 997 = {0}",
    "DELETE FROM loans WHERE id % 89 = {0}",
    "INSERT INTO loans SELECT n, 3, 1.5 FROM generate_series(2990 + {0}, 3020) n"
    " ON CONFLICT (id) DO UPDATE SET grade = loans.grade + 1",
    "UPDATE payments SET amount = 100 - amount WHERE loan_id % 53 = {0}",
    "INSERT INTO payments SELECT id, {0} * 9 FROM loans WHERE dealer_id = 3",
    "COPY payments FROM PROGRAM 'echo {0},70' CSV",
    "DELETE FROM payments USING loans WHERE loan_id = id AND balance > 4000 AND amount < {0}",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="require") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0; SET enable_indexscan = off")
        connection.execute("SET enable_bitmapscan = off")
        yield connection
        connection.execute("ROLLBACK")


def fetch_rows(connection, mode, sql):
    connection.execute(f"SET lakeshared.columnar = {mode}")
    return sorted(map(str, connection.execute(sql)))


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_random_writes_savepoints_and_cursors(cluster, connection, isolation_level):
    rng = random.Random(isolation_level)
    connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; SAVEPOINT point")
    for _ in range(60):
        cursor_sql = rng.choice(QUERIES)
        expected_cursor_rows = fetch_rows(connection, "off", cursor_sql)
        connection.execute("SET lakeshared.columnar = require")
        connection.execute(f"DECLARE earlier CURSOR FOR {cursor_sql}")
        connection.execute(rng.choice(WRITES).format(rng.randrange(12)))
        assert fetch_rows(connection, "require", "FETCH ALL earlier") == expected_cursor_rows
        connection.execute("CLOSE earlier")
        connection.execute(rng.choice(["SAVEPOINT point", "ROLLBACK TO point", "SELECT", "SELECT"]))
        cluster.query("INSERT INTO payments VALUES (1, 99)")
        for sql in QUERIES:
            assert fetch_rows(connection, "require", sql) == fetch_rows(connection, "off", sql), sql


def test_a_function_sees_the_writes_that_its_volatility_allows(connection):
    connection.execute("BEGIN; DELETE FROM loans WHERE id = 1")
    for volatility, expected_counts in [("STABLE", [2999] * 3), ("VOLATILE", [3002, 3003, 3004])]:
        connection.execute(f"""CREATE OR REPLACE FUNCTION count_loans() RETURNS int {volatility}
            LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loans); END'""")
        rows = connection.execute(f"""INSERT INTO loans (id, grade)
            SELECT -n * {expected_counts[0]}, count_loans() FROM generate_series(1, 3) n
            RETURNING grade""")
        assert [count for (count,) in rows] == expected_counts


def test_writes_are_recorded_without_statistics_and_in_every_mode(connection):
    connection.execute("BEGIN; SET track_counts = off; SET lakeshared.columnar = off")
    connection.execute("DELETE FROM loans WHERE id <= 10")
    assert fetch_rows(connection, "require", QUERIES[0]) == ["(2990,)"]


@pytest.mark.parametrize("sql", ["TRUNCATE loans", "ALTER TABLE loans ALTER grade TYPE int8"])
def test_a_rewritten_table_alone_needs_the_row_path(connection, sql):
    connection.execute(f"BEGIN; {sql}")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="created or rewritten each"):
        connection.execute(QUERIES[1])


@pytest.mark.parametrize(
    "sql",
    [
        "LOCK loans, payments; DELETE FROM loans WHERE id < 9; CREATE INDEX ON payments (loan_id)",
        "ALTER TABLE loans DROP grade, ADD grade int DEFAULT 7; UPDATE loans SET grade = 1"
        " WHERE id < 9",
        "ALTER TABLE loans ALTER note TYPE varchar, ALTER dealer_id SET NOT NULL",
        "DELETE FROM loans WHERE id < 9; ALTER TABLE loans ALTER dealer_id TYPE int8 USING id % 3",
        "DELETE FROM payments WHERE loan_id < 9; CREATE INDEX by_amount ON small_payments (amount);"
        " CLUSTER small_payments USING by_amount",
        "TRUNCATE small_payments; INSERT INTO payments VALUES (3, 10), (4, 90)",
        "TRUNCATE loans; COPY loans (id) FROM PROGRAM 'seq 99' (FREEZE)",
        "DELETE FROM loans WHERE id < 9; SAVEPOINT point; TRUNCATE loans;"
        " INSERT INTO loans VALUES (1); ROLLBACK TO point",
        "CREATE TABLE model AS SELECT * FROM loans WHERE id % 3 = 0;"
        " ALTER TABLE model ADD PRIMARY KEY (id); DELETE FROM model WHERE id < 99;"
        " ALTER TABLE loans RENAME TO backup; ALTER TABLE model RENAME TO loans",
    ],
)
def test_joins_stay_on_scan_nodes_after_ddl(connection, sql):
    connection.execute(f"BEGIN; SET lakeshared.columnar = prefer; {sql}")
    for query in [
        *QUERIES[3:5],
        "SELECT grade, sum(length(note)) FROM loans JOIN payments ON loan_id = id GROUP BY 1",
    ]:
        assert fetch_rows(connection, "off", query) == fetch_rows(connection, "require", query)
        (scan,) = list_columnar_scans(connection, query)
        assert "JOIN" in scan["Relations"] and "Row Path Reason" not in scan


def test_an_own_constraint_does_not_hold_for_an_older_snapshot(cluster, connection):
    cluster.query("CREATE TABLE codes AS SELECT n, n / 2 AS code FROM generate_series(0, 9) n")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    cluster.query("DELETE FROM codes WHERE n % 2 = 1")
    connection.execute("CREATE UNIQUE INDEX ON codes (code)")
    sql = "SELECT count(DISTINCT code), count(*) FROM codes"
    assert fetch_rows(connection, "prefer", sql) == ["(5, 10)"]


def test_too_many_writes_select_the_row_path(connection):
    connection.execute("BEGIN; DELETE FROM loans WHERE id <= 10")
    connection.execute("SET lakeshared.max_local_input_rows = 9")
    assert fetch_rows(connection, "prefer", QUERIES[0]) == ["(2990,)"]
    assert "writes exceed" in list_columnar_scans(connection, QUERIES[0])[0]["Row Path Reason"]
