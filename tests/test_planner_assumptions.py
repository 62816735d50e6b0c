"""Plans rely only on keys and orders that hold in the snapshot and in the comparison's type."""

import psycopg
import pytest

from harness.differential.compare import list_columnar_scans

SETUP_SQL = """
    CREATE TABLE payments AS SELECT timestamp '2024-03-10' + n % 7 * interval '30 min' AS posted_at,
        date '2011-12-29' + n % 3 AS posted_on, 1 AS amount FROM generate_series(1, 21000) n;
    CREATE TABLE postings (posted_at timestamp PRIMARY KEY);
    INSERT INTO postings SELECT DISTINCT posted_at FROM payments;
    CREATE TABLE calls AS SELECT n AS id, timestamptz '2024-03-10 05:00Z' + n * interval '1 min'
        AS called_at FROM generate_series(0, 199) n;
    CREATE TABLE days AS SELECT timestamptz '2011-12-30 10:00Z' AS starts_at;
    ANALYZE
"""
# `{}` is the inner column, with or without a cast to `timestamptz`.
MIXED_TIME_QUERIES = [
    "SELECT id, (SELECT sum(amount) FROM payments WHERE {} = called_at) FROM calls",
    "SELECT id, (SELECT amount FROM payments WHERE called_at = {} LIMIT 1) FROM calls",
    "SELECT id, n FROM calls, LATERAL (SELECT count(*) n FROM payments WHERE {} = called_at) s",
    "SELECT id FROM calls WHERE called_at IN (SELECT {} FROM postings)",
    "SELECT id FROM calls WHERE called_at IN (SELECT {} FROM payments)",
    "SELECT id FROM calls LEFT JOIN postings ON {} = called_at",
    "SELECT id FROM calls LEFT JOIN (SELECT DISTINCT posted_at FROM payments) s ON {} = called_at",
    """SELECT count(*) FROM payments JOIN postings USING (posted_at)
        WHERE {} = timestamptz '2024-03-10 07:00Z'""",
    "SELECT count(DISTINCT posted_at) FROM payments WHERE {} = timestamptz '2024-03-10 07:00Z'",
    "SELECT id FROM calls WHERE called_at < ANY (SELECT {} FROM payments)",
    "SELECT id, called_at >= ALL (SELECT {} FROM payments) FROM calls",
    "SELECT id FROM calls WHERE NOT EXISTS (SELECT FROM payments WHERE {} > called_at)",
]
LOANS_SQL = """
    DROP TABLE IF EXISTS loans CASCADE;
    CREATE TABLE loans (id int PRIMARY KEY, balance int, fees int[]) {};
    INSERT INTO loans SELECT n, 100, ARRAY[1, 2] FROM generate_series(1, 3000) n;
    ANALYZE loans
"""
PARTITIONS_SQL = "PARTITION BY RANGE (id); CREATE TABLE all_loans PARTITION OF loans DEFAULT"
LEFT_JOIN_SQL = "SELECT count(*) FROM calls LEFT JOIN loans USING (id)"
KEY_QUERIES = {
    LEFT_JOIN_SQL: 201,
    "SELECT count(balance) FROM calls JOIN loans USING (id)": 200,
    "SELECT count(*) FROM (SELECT FROM loans GROUP BY id, balance) s": 3001,
    "SELECT count(*) FROM (SELECT DISTINCT id, balance FROM loans) s": 3001,
    "SELECT count(DISTINCT id) FROM loans": 3000,
    "SELECT sum((SELECT sum(fee) FROM unnest(fees) fee)) FROM loans": 10000,
    "SELECT count(*) FROM loans WHERE EXISTS (SELECT FROM unnest(fees) fee WHERE fee > 100)": 1,
}

# `{}` is a query. PL/pgSQL keeps the plans of a SQL function for the transaction.
STABLE_BODIES = {
    "query": "RETURN ({})",
    "cursor": "FOR total IN {} LOOP RETURN total; END LOOP",
    "sql_function": "RETURN run_key_query()",
}
LOAN_SCAN_COUNT_SQL = """(pg_stat_get_xact_numscans('loans'::regclass)
    + pg_stat_get_xact_numscans('loans_pkey'::regclass))"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


def connect(cluster, mode):
    connection = cluster.connect(columnar=mode)
    connection.execute("SET lakeshared.columnar_startup_cost = 0; SET jit = off")
    return connection


@pytest.mark.parametrize("sql", MIXED_TIME_QUERIES)
def test_a_comparison_in_a_skipped_hour_equals_one_with_a_cast(cluster, sql):
    with connect(cluster, "prefer") as columnar, connect(cluster, "off") as pages:
        for connection in [columnar, pages]:
            connection.execute("SET timezone = 'America/New_York'")
        expected_rows = sorted(pages.execute(sql.format("posted_at::timestamptz")))
        assert sorted(columnar.execute(sql.format("posted_at"))) == expected_rows


def test_a_skipped_date_does_not_repeat_the_outer_row(cluster):
    with connect(cluster, "prefer") as connection:
        connection.execute("SET timezone = 'Pacific/Apia'")
        sql = "SELECT (SELECT sum(amount) FROM payments WHERE posted_on = starts_at) FROM days"
        assert connection.execute(sql).fetchall() == [(14000,)]


def test_a_lookup_of_two_equal_times_fails(cluster):
    with connect(cluster, "prefer") as connection:
        connection.execute("SET timezone = 'America/New_York'; SET enable_indexscan = off")
        connection.execute("SET enable_bitmapscan = off")
        with pytest.raises(psycopg.errors.CardinalityViolation):
            connection.execute(
                "SELECT (SELECT posted_at FROM postings WHERE posted_at = called_at) FROM calls"
            )


@pytest.mark.parametrize("value", ["date '2020-01-01'", "timestamp '2020-01-01'"])
def test_a_local_constant_keeps_the_order_of_an_index(cluster, value):
    with connect(cluster, "off") as connection, connection.transaction(force_rollback=True):
        connection.execute("""CREATE TABLE balances AS SELECT timestamptz '2020-01-01' AS as_of, id
            FROM generate_series(1, 10000) id; CREATE INDEX ON balances (as_of, id)""")
        connection.execute("ANALYZE balances")
        for condition in [f"as_of = {value}", f"{value} = as_of"]:
            sql = f"SELECT id FROM balances WHERE {condition} ORDER BY id LIMIT 1"
            assert "Sort" not in str(connection.execute(f"EXPLAIN {sql}").fetchall())
            assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.xfail(reason="two local times can equal one timestamptz", strict=False)
@pytest.mark.parametrize("column_type", ["date", "timestamp"])
def test_a_timestamptz_constant_keeps_the_order_of_a_local_index(cluster, column_type):
    with connect(cluster, "off") as connection, connection.transaction(force_rollback=True):
        connection.execute(f"""SET LOCAL timezone = 'UTC';
            CREATE TABLE balances AS SELECT {column_type} '2020-01-01' AS as_of, id
            FROM generate_series(1, 10000) id; CREATE INDEX ON balances (as_of, id)""")
        connection.execute("ANALYZE balances")
        sql = "SELECT id FROM balances WHERE as_of = timestamptz '2020-01-01' ORDER BY id LIMIT 1"
        assert connection.execute(sql).fetchall() == [(1,)]
        assert "Sort" not in str(connection.execute(f"EXPLAIN {sql}").fetchall())


def test_a_skipped_local_constant_propagates_as_its_instant(cluster):
    with connect(cluster, "off") as connection:
        connection.execute("SET timezone = 'America/New_York'; SET enable_mergejoin = off")
        sql = """SELECT count(payments) FROM calls LEFT JOIN payments ON posted_at = called_at
            WHERE called_at = timestamp '2024-03-10 02:00'
                AND called_at = timestamp '2024-03-10 03:00'"""
        assert connection.execute(sql).fetchall() == [(6000,)]


@pytest.mark.parametrize("mode", ["prefer", "off"])
@pytest.mark.parametrize("isolation_level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_sql_function_joins_a_deleted_key_and_its_own_insert(cluster, isolation_level, mode):
    cluster.query(LOANS_SQL.format(""))
    with connect(cluster, mode) as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        connection.execute(f"""CREATE FUNCTION reopen_loan() RETURNS bigint LANGUAGE sql
            AS 'INSERT INTO loans VALUES (7); {LEFT_JOIN_SQL}'""")
        cluster.query("DELETE FROM loans WHERE id = 7")
        rows = connection.execute("SELECT reopen_loan()").fetchall()
        connection.execute("ROLLBACK")
        assert rows == [(201,)]


def test_an_index_scan_finds_two_equal_times(cluster):
    with connect(cluster, "off") as connection:
        connection.execute("SET timezone = 'America/New_York'; SET enable_seqscan = off")
        sql = "SELECT FROM postings WHERE posted_at = timestamptz '2024-03-10 07:00Z'"
        assert connection.execute(sql).rowcount == 2


@pytest.mark.parametrize("mode", ["prefer", "off"])
@pytest.mark.parametrize("partitions", ["", PARTITIONS_SQL], ids=["plain", "partitioned"])
def test_a_snapshot_can_see_a_deleted_key_and_its_own_insert(cluster, partitions, mode):
    cluster.query(LOANS_SQL.format(partitions))
    with connect(cluster, mode) as connection:
        for sql in KEY_QUERIES:
            connection.execute(sql, prepare=True)
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("DELETE FROM loans WHERE id = 7")
        connection.execute("DELETE FROM loans WHERE id = 8")
        connection.execute("INSERT INTO loans VALUES (8, 1, ARRAY[1, 2])")
        plan = connection.execute(f"EXPLAIN {LEFT_JOIN_SQL}").fetchall()
        assert "loans" not in str(plan), "without a duplicate key, the join is removed"
        connection.execute("INSERT INTO loans VALUES (7, 555, ARRAY[1000])")
        assert {sql: connection.execute(sql).fetchone()[0] for sql in KEY_QUERIES} == KEY_QUERIES


def test_a_serializable_snapshot_can_see_a_deleted_key_and_its_own_insert(cluster):
    cluster.query(LOANS_SQL.format(""))
    with connect(cluster, "prefer") as connection:
        for sql in KEY_QUERIES:
            connection.execute(sql, prepare=True)
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
        cluster.query("DELETE FROM loans WHERE id = 7")
        connection.execute("INSERT INTO loans VALUES (7, 555, ARRAY[1000])")
        lock_sql = "SELECT FROM pg_locks WHERE mode = 'SIReadLock' AND relation = 'loans'::regclass"
        assert connection.execute(lock_sql).rowcount == 0
        assert {sql: connection.execute(sql).fetchone()[0] for sql in KEY_QUERIES} == KEY_QUERIES


def test_a_function_in_a_parallel_plan_joins_a_deleted_key_and_its_own_insert(cluster):
    cluster.query(LOANS_SQL.format(""))
    with connect(cluster, "off") as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET debug_parallel_query = on")
        connection.execute(f"""CREATE FUNCTION count_calls() RETURNS bigint STABLE PARALLEL SAFE
            LANGUAGE sql AS '{LEFT_JOIN_SQL}'""")
        cluster.query("DELETE FROM loans WHERE id = 7")
        connection.execute("INSERT INTO loans VALUES (7)")
        rows = connection.execute("SELECT count_calls()").fetchall()
        connection.execute("ROLLBACK")
        assert rows == [(201,)]


def test_a_scan_after_a_write_evaluates_no_index_expression(cluster):
    cluster.query(LOANS_SQL.format(""))
    cluster.query("""
        CREATE FUNCTION negate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN -n; END';
        REVOKE ALL ON FUNCTION negate FROM PUBLIC;
        CREATE UNIQUE INDEX ON loans (negate(id));
        CREATE ROLE clerk; GRANT SELECT ON loans TO clerk""")
    with connect(cluster, "prefer") as connection, connection.transaction():
        connection.execute("INSERT INTO loans VALUES (0); SET ROLE clerk")
        [scan] = list_columnar_scans(connection, "SELECT sum(balance) FROM loans")
        assert "Snapshot LSN" in scan


def create_replacing_rule(cluster, later_action):
    """A row of `requests` replaces loan 7, which another transaction deletes after the snapshot."""
    cluster.query(LOANS_SQL.format(""))
    cluster.query(f"""
        CREATE EXTENSION IF NOT EXISTS dblink;
        DROP TABLE IF EXISTS requests;
        CREATE TABLE requests (dsn text);
        CREATE RULE replace_loan AS ON INSERT TO requests DO INSTEAD (
            INSERT INTO loans SELECT 7,
                length(dblink_exec(NEW.dsn, 'DELETE FROM loans WHERE id = 7')), ARRAY[1000];
            {later_action})""")


def insert_request(connection):
    dsn = psycopg.conninfo.make_conninfo(connection.info.dsn, password=connection.info.password)
    sql = psycopg.sql.SQL("INSERT INTO requests VALUES ({})").format(dsn)
    return connection.execute(sql).fetchall()


@pytest.mark.parametrize("mode", ["prefer", "off"])
@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_the_actions_of_a_rule_can_see_two_rows_with_one_key(cluster, isolation_level, mode):
    for sql, expected_value in KEY_QUERIES.items():
        create_replacing_rule(cluster, sql)
        with connect(cluster, mode) as connection:
            connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
            assert insert_request(connection) == [(expected_value,)], sql


@pytest.mark.parametrize("mode", ["prefer", "off"])
@pytest.mark.parametrize("body", STABLE_BODIES.values(), ids=STABLE_BODIES)
def test_a_stable_function_in_a_rule_can_see_two_rows_with_one_key(cluster, body, mode):
    for sql, expected_value in KEY_QUERIES.items():
        cluster.query(f"""SET LOCAL check_function_bodies = off;
            CREATE OR REPLACE FUNCTION run_key_query() RETURNS bigint STABLE LANGUAGE sql
                AS $${sql}$$;
            CREATE OR REPLACE FUNCTION count_loans() RETURNS bigint STABLE LANGUAGE plpgsql
                AS $$DECLARE total bigint; BEGIN {body.format(sql)}; END$$""")
        create_replacing_rule(cluster, "SELECT count_loans()")
        with connect(cluster, mode) as connection:
            # This call caches the plans that rely on the key.
            connection.execute("BEGIN; SELECT count_loans()")
            assert insert_request(connection) == [(expected_value,)], sql


def test_a_parallel_worker_in_a_rule_can_see_two_rows_with_one_key(cluster):
    cluster.query(f"""CREATE OR REPLACE FUNCTION count_in_worker() RETURNS bigint STABLE
        PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN ({LEFT_JOIN_SQL}); END'""")
    create_replacing_rule(cluster, "SELECT count_in_worker()")
    with connect(cluster, "off") as connection:
        connection.execute("SET debug_parallel_query = on")
        assert insert_request(connection) == [(201,)]


@pytest.mark.parametrize("volatility", ["STABLE", "VOLATILE"])
def test_a_function_relies_on_a_key_unless_it_shares_the_snapshot_of_a_rule(cluster, volatility):
    cluster.query(f"""CREATE OR REPLACE FUNCTION count_scans() RETURNS bigint {volatility}
        LANGUAGE plpgsql AS $$DECLARE
            count_before bigint := {LOAN_SCAN_COUNT_SQL};
        BEGIN
            PERFORM ({LEFT_JOIN_SQL});
            RETURN {LOAN_SCAN_COUNT_SQL} - count_before;
        END$$""")
    create_replacing_rule(cluster, "SELECT count_scans() > 0")
    with connect(cluster, "off") as connection:
        assert insert_request(connection) == [(volatility == "STABLE",)]
        assert connection.execute("SELECT count_scans()").fetchall() == [(0,)]


@pytest.mark.parametrize("mode", ["off", "prefer"])
@pytest.mark.parametrize("is_own_constraint", [False, True])
def test_an_older_snapshot_ignores_a_newer_constraint(cluster, mode, is_own_constraint):
    cluster.query("""
        DROP TABLE IF EXISTS fees;
        CREATE TABLE fees AS SELECT * FROM (VALUES (1, 10), (1, 20), (NULL, 30)) v (id, amount)""")
    counts = {
        "SELECT FROM fees GROUP BY id, amount": 3,
        "SELECT FROM fees WHERE id IS NULL": 1,
        "SELECT FROM calls LEFT JOIN fees USING (id)": 201,
    }
    with connect(cluster, mode) as connection, cluster.connect() as other:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        other.execute("DELETE FROM fees WHERE amount > 10")
        (connection if is_own_constraint else other).execute(
            "ALTER TABLE fees ADD PRIMARY KEY (id)"
        )
        assert {sql: connection.execute(sql).rowcount for sql in counts} == counts


@pytest.mark.parametrize("change", ["ADD CHECK (id < 2)", "ALTER id SET NOT NULL"])
def test_an_older_snapshot_reads_a_child_that_a_newer_constraint_excludes(cluster, change):
    cluster.query("""DROP TABLE IF EXISTS notes CASCADE; CREATE TABLE notes (id int);
        CREATE TABLE old_notes () INHERITS (notes); INSERT INTO old_notes VALUES (2), (NULL)""")
    with connect(cluster, "off") as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("DELETE FROM notes")
        cluster.query(f"ALTER TABLE old_notes {change}")
        for condition in ["id = 2", "id IS NULL"]:
            assert connection.execute(f"SELECT FROM notes WHERE {condition}").rowcount == 1
