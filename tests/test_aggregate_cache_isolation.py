"""A cached state exposes no hidden row, and neither fails nor stalls another query."""

import time

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans
from harness.writer import pause_processes

ROW_COUNT = 300_000
PRODUCT_COUNT = 24
COUNTS_QUERY = "SELECT dealer, count(*) FROM loans GROUP BY 1 ORDER BY 1"
# A call of `factorial` for a row with a negative `id` takes about 0.2 s.
EXPENSIVE_SUM = "sum(sign(factorial(CASE WHEN id + 0 < 0 THEN 20000 - id ELSE 1 END))::int)"
MAX_CPU_MICROS = 5_000_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--scan-nodes=1", "--readers=1")
    cluster.query("CREATE ROLE analyst")
    return cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="require") as connection:
        connection.prepare_threshold = None
        connection.execute(f"""
            DROP TABLE IF EXISTS loans, accounts CASCADE;
            CREATE TABLE loans (id int, dealer int, product int, is_late bool,
                                balance numeric(10, 2));
            INSERT INTO loans SELECT id, id % 2, id / 2 % {PRODUCT_COUNT}, id % 499 = 0, id / 100.0
            FROM generate_series(1, {ROW_COUNT}) id;
            ANALYZE loans; GRANT SELECT ON loans TO analyst; SET statement_timeout = '2min'
        """)
        yield connection


def run_within_cpu_limit(connection, sql):
    rows = connection.execute(sql).fetchall()
    [(cpu_micros,)] = connection.execute("SHOW lakeshared.last_scan_cpu_us")
    assert int(cpu_micros) < MAX_CPU_MICROS, sql
    return rows


def run_without_cache(connection, sql):
    with connection.transaction():
        connection.execute("SET LOCAL lakeshared.aggregate_cache = off")
        return connection.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("definition", "relation"),
    [
        (
            "ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON loans USING ({})",
            "loans",
        ),
        (
            """CREATE VIEW own_loans WITH (security_barrier) AS SELECT * FROM loans WHERE {};
               GRANT SELECT ON own_loans TO analyst""",
            "own_loans",
        ),
    ],
)
def test_role_does_not_use_a_state_with_hidden_rows(cluster, connection, definition, relation):
    def count_cached_rows():
        return cluster.wait_for_node_reports("scan1")["scan1"]["scan"]["cached_row_count"]

    connection.execute(definition.format("dealer = 0"))
    finer_query = "SELECT dealer, product, count(*) FROM loans GROUP BY 1, 2"
    for _ in range(3):
        [scan] = list_columnar_scans(connection, finer_query)
    assert "reused" in scan["Aggregate Cache"]
    connection.execute("SET ROLE analyst")
    expected_count = count_cached_rows()
    for product in range(PRODUCT_COUNT):
        sql = f"SELECT count(*) FROM {relation} WHERE product = {product}"
        assert connection.execute(sql).fetchall() == [(ROW_COUNT // PRODUCT_COUNT // 2,)]
    assert count_cached_rows() == expected_count


def test_row_of_a_revoked_product_reaches_no_expression(connection):
    """The rules for a join's changes would pair the new loans with the deleted account."""
    connection.execute("""
        CREATE TABLE accounts AS SELECT generate_series(0, 99) AS product; ANALYZE accounts;
        GRANT SELECT ON accounts TO analyst; ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON loans USING (product IN (TABLE accounts)); SET ROLE analyst
    """)
    sql = f"SELECT {EXPENSIVE_SUM} FROM loans"
    for _ in range(3):
        connection.execute(sql)
    connection.execute("""
        RESET ROLE; DELETE FROM accounts WHERE product = 99;
        INSERT INTO loans (id, product) SELECT generate_series(-100, -1), 99; SET ROLE analyst
    """)
    assert run_within_cpu_limit(connection, sql) == [(ROW_COUNT,)]


def test_version_that_was_hidden_before_its_commit_reaches_no_expression(connection):
    connection.execute("""
        ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON loans USING (dealer = 0); SET ROLE analyst
    """)
    sql = f"SELECT {EXPENSIVE_SUM} FROM loans"
    for _ in range(3):
        connection.execute(sql)
    connection.execute("""
        RESET ROLE; INSERT INTO loans (id, dealer) VALUES (-3000, 0);
        UPDATE loans SET dealer = 1 WHERE id = -3000; SET ROLE analyst
    """)
    assert connection.execute(sql).fetchall() == [(ROW_COUNT // 2,)]
    # The expensive branch alone takes over twice as long as this.
    [(cpu_micros,)] = connection.execute("SHOW lakeshared.last_scan_cpu_us")
    assert int(cpu_micros) < 150_000


def test_condition_does_not_suppress_the_error_of_a_policy(connection):
    connection.execute("""
        CREATE TABLE accounts AS SELECT 0 AS dealer; ANALYZE accounts;
        GRANT SELECT ON accounts TO analyst; ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON loans
            USING (dealer IN (TABLE accounts) OR current_setting('app.is_admin')::bool);
        SET ROLE analyst
    """)
    for _ in range(4):
        with pytest.raises(errors.UndefinedObject):
            connection.execute("SELECT count(*) FROM loans WHERE id + 0 = 1 AND balance + 0 > 5")


def test_widened_column_keeps_the_scale_of_an_older_snapshot(cluster, connection):
    sql = "SELECT dealer, count(*), sum(balance)::text FROM loans GROUP BY 1 ORDER BY 1"
    with cluster.connect_to_reader(columnar="require") as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        for _ in range(4):
            expected = reader.execute(sql).fetchall()
        connection.execute("ALTER TABLE loans ALTER balance TYPE numeric; ANALYZE loans")
        connection.execute("INSERT INTO loans VALUES (0, 1, 1, false, 1.23456)")
        connection.execute(COUNTS_QUERY)
        assert reader.execute(sql).fetchall() == expected


def test_rolled_back_column_fails_no_other_aggregation(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("ALTER TABLE loans ADD fee numeric(10, 2) DEFAULT 1.5")
        for _ in range(2):
            connection.execute("SELECT dealer, count(*), sum(fee) FROM loans GROUP BY 1")
    connection.execute("ALTER TABLE loans ADD note text")
    connection.execute("UPDATE loans SET note = 'called back' WHERE id = 1")
    assert connection.execute(COUNTS_QUERY).fetchall() == [(0, ROW_COUNT / 2), (1, ROW_COUNT / 2)]


def test_join_without_its_filters_is_abandoned(connection):
    for product in range(PRODUCT_COUNT):
        sql = f"""SELECT count(*), sum(b.balance)
                  FROM loans a JOIN loans b ON a.dealer = b.dealer AND a.id < b.id
                  WHERE a.is_late AND b.is_late AND a.product = {product}"""
        assert run_within_cpu_limit(connection, sql) == run_without_cache(connection, sql)


def test_join_of_the_versions_of_hot_rows_is_abandoned(connection):
    connection.execute("""
        CREATE TABLE accounts AS SELECT id, id % 7 AS region, 0 AS cash FROM loans;
        ALTER TABLE accounts ADD PRIMARY KEY (id); ALTER TABLE loans ADD PRIMARY KEY (id);
        ANALYZE accounts
    """)
    sql = """SELECT region, sum(balance), sum(cash) FROM loans JOIN accounts USING (id)
             GROUP BY 1 ORDER BY 1"""
    for _ in range(4):
        connection.execute(sql)
    connection.execute("""DO $$ BEGIN FOR number IN 1..82000 LOOP
        UPDATE loans SET balance = balance - 1 WHERE id = 1;
        UPDATE accounts SET cash = cash + 1 WHERE id = 1;
        IF number % 10 = 0 THEN COMMIT; END IF;
    END LOOP; END $$""")
    # Until the background capture has passed a bulk update, a query scans without the cache.
    time.sleep(2.5)
    expected = run_without_cache(connection, sql)
    assert [run_within_cpu_limit(connection, sql) for _ in range(2)] == [expected] * 2


def test_expensive_state_does_not_exhaust_the_limit_of_another_query(connection):
    for _ in range(2):
        sql = f"SELECT dealer, count(*), {EXPENSIVE_SUM} FROM loans GROUP BY 1"
        connection.execute(sql)
    connection.execute("INSERT INTO loans (id, dealer) SELECT generate_series(-20, -1), 0")
    connection.execute("SET lakeshared.scan_cpu_limit = '2s'")
    expected = [(0, ROW_COUNT / 2 + 20), (1, ROW_COUNT / 2)]
    assert [connection.execute(COUNTS_QUERY).fetchall() for _ in range(2)] == [expected] * 2


def test_storage_outage_fails_no_query_that_a_scan_answers(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--set=statement_timeout=1min")
    cluster.query(f"""CREATE TABLE loans WITH (autovacuum_enabled = off)
        AS SELECT id % 2 AS dealer, 'x' AS note
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    finer_query = """SELECT dealer, count(*), count(*) FILTER (WHERE note LIKE '%y%')
        FROM loans GROUP BY 1"""
    with cluster.connect(columnar="require") as connection:
        connection.prepare_threshold = None
        for sql in [finer_query, COUNTS_QUERY]:
            wait_until(
                lambda sql=sql: (
                    "reused" in list_columnar_scans(connection, sql)[0]["Aggregate Cache"]
                ),
                "the query uses a state",
            )
        connection.execute("""INSERT INTO loans
            SELECT 1, string_agg(md5(number::text), '') FROM generate_series(1, 500) number""")
        expected_rows = run_without_cache(connection, COUNTS_QUERY)
        # The backend reads no further page.
        with pause_processes(node.pid for node in cluster.list_nodes("storage")):
            assert connection.execute(COUNTS_QUERY).fetchall() == expected_rows
