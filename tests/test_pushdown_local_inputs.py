"""PostgreSQL computes small inputs that scan nodes cannot, so that the large side stays there."""

import pytest

from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE TABLE orders AS
    SELECT n AS id, nullif(n % 50, 0) AS kind, (n % 97 / 4.0)::numeric(8, 2) AS amount,
           date '2024-01-01' + n % 90 AS day
    FROM generate_series(1, 30000) n;
    CREATE TABLE kinds (kind int PRIMARY KEY, label text, tags int[]) PARTITION BY RANGE (kind);
    CREATE TABLE low_kinds PARTITION OF kinds FOR VALUES FROM (0) TO (5);
    CREATE TABLE high_kinds PARTITION OF kinds DEFAULT;
    INSERT INTO kinds SELECT n, 'kind ' || n, ARRAY[n, n + 1] FROM generate_series(1, 9) n;
    CREATE FUNCTION is_odd(int) RETURNS bool LANGUAGE plpgsql STABLE
    AS 'BEGIN RETURN $1 % 2 = 1; END';
    CREATE FUNCTION announce() RETURNS SETOF int LANGUAGE plpgsql
    AS $$BEGIN RAISE NOTICE 'called'; RETURN NEXT 1; END$$;
    ANALYZE
"""
SESSION_SQL = """
    SET lakeshared.columnar_startup_cost = 0;
    CREATE TEMPORARY TABLE chosen AS
    SELECT nullif(n, 4) AS kind, n / 2.0 AS rate, (SELECT string_agg(md5((n + i)::text), '')
        FROM generate_series(1, 200) i) AS document
    FROM generate_series(1, 6) n
"""
TOTALS = "SELECT count(*), sum(amount) FROM orders o"
QUERIES = {
    "values": "SELECT label, sum(amount * rate) FROM orders"
    " JOIN (VALUES (1, 'a', 1.5), (2, NULL, 2.25), (2, 'c', 3)) v (kind, label, rate) USING (kind)"
    " GROUP BY 1",
    "ranges": f"{TOTALS} JOIN (VALUES (1, 9), (5, 20)) v (low, high) ON kind BETWEEN low AND high",
    "date_spine": "SELECT d, count(id) FROM generate_series(timestamp '2023-12-30', '2024-01-05',"
    " '1 day') d LEFT JOIN orders ON day = d::date GROUP BY 1",
    "ordinality": "SELECT n, count(*) FROM orders JOIN unnest('{3,3,7}'::int[]) WITH ORDINALITY"
    " u (kind, n) USING (kind) GROUP BY 1",
    "full_join": f"{TOTALS} FULL JOIN generate_series(45, 55) g ON g = kind",
    "no_rows": f"{TOTALS} LEFT JOIN generate_series(1, 0) g ON g = kind WHERE g IS NULL",
    "no_columns": f"{TOTALS}, generate_series(1, 3)",
    "toasted_values": "SELECT document, sum(amount * rate) FROM orders JOIN chosen USING (kind)"
    " GROUP BY 1",
    "semi_join": f"{TOTALS} WHERE kind IN (SELECT kind FROM chosen WHERE rate > 1)",
    "not_in": f"{TOTALS} WHERE kind NOT IN (SELECT kind FROM chosen WHERE rate < 2)",
    "not_in_with_null": f"{TOTALS} WHERE kind NOT IN (SELECT kind FROM chosen)",
    "catalog": f"{TOTALS} JOIN pg_type t ON t.typlen = o.kind",
    "user_filter": f"{TOTALS} JOIN kinds k USING (kind) WHERE is_odd(k.kind)",
    "lateral_function": f"{TOTALS}, kinds k, unnest(tags, tags) t (a, b) WHERE o.kind = a",
    "subquery": f"{TOTALS} JOIN (SELECT kind FROM (SELECT * FROM kinds ORDER BY 1 OFFSET 1) a"
    " WHERE is_odd(kind) AND kind < (SELECT max(kind) FROM kinds) ORDER BY 1 OFFSET 1) k"
    " USING (kind)",
    "recursive_cte": "WITH RECURSIVE r (kind) AS (SELECT 1 UNION ALL SELECT kind * 2 FROM r"
    f" WHERE kind < 40) {TOTALS} JOIN r USING (kind)",
    "nested_level": "SELECT max(n) FROM (SELECT count(*) AS n FROM orders"
    " JOIN chosen USING (kind) GROUP BY day) s",
    "outer_reference": "SELECT n, (SELECT count(*) FROM orders JOIN generate_series(1, n) g"
    " ON g = kind) FROM generate_series(0, 3) n",
    "subquery_result": f"{TOTALS} JOIN generate_series(1, (SELECT max(kind) FROM chosen)) g"
    " ON g = kind",
}


@pytest.fixture(scope="module", autouse=True)
def create_tables(cluster):
    cluster.query(SETUP_SQL)


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.prepare_threshold = None
        connection.execute(SESSION_SQL)
        yield connection


def compare_and_list_scans(connection, sql):
    connection.execute("SET lakeshared.columnar = off")
    expected = get_outcome(connection, sql, set())
    connection.execute("SET lakeshared.columnar = prefer")
    assert (expected.sqlstate, get_outcome(connection, sql, set())) == (None, expected)
    return [scan for scan in list_columnar_scans(connection, sql) if "orders" in scan["Relations"]]


@pytest.mark.parametrize("name", QUERIES)
def test_the_large_side_stays_on_scan_nodes(connection, name):
    [scan] = compare_and_list_scans(connection, QUERIES[name])
    assert "InitPlan" in scan["Relations"]
    assert "Pushed Aggregates" in scan and "Row Path Reason" not in scan
    connection.execute(f"EXPLAIN VERBOSE {QUERIES[name]}")


def test_a_cached_plan_reads_each_array_and_the_transactions_own_rows(connection):
    connection.execute(f"""
        SET plan_cache_mode = force_generic_plan;
        PREPARE totals (int[]) AS {TOTALS} JOIN unnest($1) u ON u = id JOIN chosen USING (kind)
    """)
    with connection.transaction():
        assert connection.execute("EXECUTE totals ('{1,2,7}')").fetchone()[0] == 2
        connection.execute("INSERT INTO chosen VALUES (7)")
        assert connection.execute("EXECUTE totals ('{1,2,7,57}')").fetchone()[0] == 4
        [scan] = list_columnar_scans(connection, "EXECUTE totals (NULL)")
        assert "InitPlan" in scan["Relations"] and "Row Path Reason" not in scan


def test_an_input_above_the_limit_selects_the_row_path(connection):
    connection.execute("SET lakeshared.max_local_input_rows = 1000")
    sql = f"{TOTALS} JOIN generate_series(1, (SELECT 1001)) g ON g = id"
    assert "max_local_input_rows" in compare_and_list_scans(connection, sql)[0]["Row Path Reason"]


def test_a_volatile_function_runs_once(connection):
    notices = []
    connection.add_notice_handler(notices.append)
    [scan] = list_columnar_scans(connection, f"{TOTALS} JOIN announce() a ON a = kind")
    assert "volatile" in scan["Not Pushed Down"]
    assert len(notices) == 1


@pytest.mark.parametrize(
    "condition",
    [
        "WHERE id > 0 OR kind IN (SELECT 1 / (kind - 1) FROM chosen)",
        "JOIN chosen c USING (kind) WHERE 1 / (rate - 1) > 0 AND (SELECT false)",
    ],
)
def test_a_guarded_input_raises_no_error(connection, condition):
    compare_and_list_scans(connection, f"{TOTALS} {condition}")


def test_a_cte_that_several_query_levels_read_runs_once(connection):
    sql = """
        WITH totals AS (SELECT id < 9 AS is_early, sum(amount) AS total FROM orders GROUP BY 1)
        SELECT (SELECT max(total) FROM totals), (SELECT min(total) FROM totals)
    """
    [scan] = compare_and_list_scans(connection, sql)
    assert scan["Actual Loops"] == 1


def test_references_to_a_large_cte_become_one_scan(connection):
    sql = """
        WITH totals AS (SELECT id, sum(amount) AS total FROM orders GROUP BY 1)
        SELECT count(*) FROM totals a JOIN totals b ON a.id = b.id + 1
        WHERE a.total + b.total > (SELECT max(total) FROM totals)
    """
    scans = compare_and_list_scans(connection, sql)
    assert sum(scan["Actual Loops"] for scan in scans) == 1
    assert sum(scan["Actual Rows"] for scan in scans) == 1
