"""Subqueries, CTEs, grouping sets, DISTINCT ON and join orders under pushdown."""

import re

import pytest

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE TABLE regions (region_id int PRIMARY KEY, label text);
    INSERT INTO regions SELECT n, 'region ' || n % 3 FROM generate_series(1, 5) n;
    CREATE TABLE buyers (buyer_id int PRIMARY KEY, region_id int, name text);
    INSERT INTO buyers SELECT n, nullif(n % 6, 0), 'buyer ' || n FROM generate_series(1, 120) n;
    CREATE TABLE orders AS
    SELECT n AS order_id, nullif(n % 101, 0) AS buyer_id, (n % 97 / 4.0)::numeric(8, 2) AS amount,
        n % 7 AS quantity, sqrt(n) AS weight
    FROM generate_series(1, 3000) n;
    CREATE TABLE events (day date, value int) PARTITION BY RANGE (day);
    CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2024-01-11');
    CREATE TABLE new_events (value int, day date);
    ALTER TABLE events ATTACH PARTITION new_events FOR VALUES FROM ('2024-01-11') TO (MAXVALUE);
    INSERT INTO events SELECT date '2024-01-01' + n, n FROM generate_series(0, 29) n;
    ANALYZE
"""
OF_BUYER = "FROM orders o WHERE o.buyer_id = b.buyer_id"
FLAGGED_JOIN = """LEFT JOIN (SELECT buyer_id, 1 AS flag, coalesce(nullif(quantity, 0), 9) AS size
    FROM orders) o USING (buyer_id)"""
TOTALS = "SELECT buyer_id, sum(amount) AS total FROM orders GROUP BY 1"


@pytest.fixture(scope="module", autouse=True)
def create_tables(cluster):
    with cluster.connect(columnar="off") as connection:
        connection.execute(SETUP_SQL)


@pytest.fixture
def columnar(cluster):
    with cluster.connect(columnar="require") as connection:
        connection.prepare_threshold = None
        # Otherwise the small tables would be read through their indexes.
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        yield connection


@pytest.fixture
def pages(cluster):
    with cluster.connect(columnar="off") as connection:
        yield connection


def compare_and_list_scans(columnar, pages, sql):
    expected = get_outcome(pages, sql, set())
    assert expected.rows
    assert get_outcome(columnar, sql, set()) == expected
    return [scan for scan in list_columnar_scans(columnar, sql) if scan["Actual Loops"]]


@pytest.mark.parametrize(
    ("sql", "expected_pattern"),
    [
        (
            "SELECT buyer_id NOT IN (SELECT buyer_id FROM orders), count(*) FROM buyers GROUP BY 1",
            "NULL AWARE MARK",
        ),
        (
            "SELECT name FROM buyers WHERE region_id NOT IN"
            " (SELECT quantity FROM orders WHERE order_id < 0)",
            "NULL AWARE MARK",
        ),
        (f"SELECT name FROM buyers b WHERE 7 > ALL (SELECT quantity {OF_BUYER})", "MARK.*MARK"),
        (f"SELECT name FROM buyers b WHERE region_id = 1 OR EXISTS (SELECT {OF_BUYER})", "MARK"),
        (f"SELECT name FROM buyers b WHERE (SELECT count(*) + 1 {OF_BUYER}) = 1", "COALESCE"),
        (f"SELECT name, (SELECT avg(amount) {OF_BUYER}) FROM buyers b", "avg.*GROUP BY buyer_id"),
        (
            f"SELECT (SELECT max(amount) {OF_BUYER}) AS top, name FROM buyers b"
            " ORDER BY top DESC NULLS LAST, name LIMIT 3",
            "subplan.*Pushed Limit",
        ),
        (
            "SELECT order_id, (SELECT name FROM buyers b WHERE b.buyer_id = o.buyer_id)"
            " FROM orders o",
            "LEFT JOIN .SELECT name",
        ),
        (
            "SELECT order_id FROM orders o WHERE amount > (SELECT avg(amount) FROM orders"
            " JOIN buyers b USING (buyer_id) WHERE b.buyer_id = o.buyer_id)",
            "avg.*INNER JOIN buyers ON",
        ),
        (
            f"SELECT name, total FROM buyers JOIN ({TOTALS}) t USING (buyer_id)"
            " WHERE name < 'buyer 11'",
            r"SEMI JOIN \(SELECT buyer_id FROM buyers",
        ),
        (
            f"WITH t AS ({TOTALS}) SELECT name FROM buyers JOIN t USING (buyer_id)"
            " WHERE total = (SELECT max(total) FROM t)",
            r"max\(total\)",
        ),
        (
            "SELECT sum(amount) FROM (SELECT amount FROM orders ORDER BY order_id LIMIT 9) o",
            "LIMIT.*Pushed Aggregates",
        ),
        (
            "SELECT id, count(*) FROM (SELECT buyer_id FROM orders WHERE amount > 3 UNION ALL"
            " SELECT region_id FROM buyers) u (id) GROUP BY 1",
            "UNION ALL.*Pushed Aggregates",
        ),
        (
            "SELECT label, count(*) FROM orders JOIN regions ON quantity < region_id GROUP BY 1",
            "INNER JOIN regions.*Pushed Aggregates",
        ),
        (
            "SELECT count(*), count(label) FROM orders FULL JOIN buyers USING (buyer_id)"
            " FULL JOIN regions USING (region_id)",
            "FULL JOIN.*FULL JOIN",
        ),
        (
            f"SELECT count(*) FROM buyers b WHERE region_id = 2 AND NOT EXISTS (SELECT {OF_BUYER})",
            "orders RIGHT ANTI JOIN buyers",
        ),
        (
            "SELECT name, label, sum(amount), avg(quantity), count(*) FROM orders"
            " JOIN buyers b USING (buyer_id) LEFT JOIN regions USING (region_id)"
            " GROUP BY b.buyer_id, 1, 2",
            "orders PARTIALLY AGGREGATED",
        ),
        (
            "SELECT name, count(amount), sum(quantity) FROM buyers LEFT JOIN orders"
            " USING (buyer_id) GROUP BY 1",
            "LEFT JOIN .orders PARTIALLY AGGREGATED",
        ),
        (
            "SELECT name, count(*) FROM buyers LEFT JOIN orders USING (buyer_id) GROUP BY 1",
            "^(?!.*PARTIALLY)",
        ),
        (
            "SELECT quantity, buyer_id, GROUPING(buyer_id, quantity), count(*), sum(order_id),"
            " avg(amount) FROM orders GROUP BY CUBE (1, 2) HAVING count(*) > 4",
            "Pushed Grouping Sets",
        ),
        (
            "SELECT quantity, count(*), count(DISTINCT amount) FROM orders WHERE order_id < 0"
            " GROUP BY ROLLUP (1)",
            "Pushed Grouping Sets",
        ),
        ("SELECT value + 1 FROM events WHERE value > 3", "old_events, new_events"),
        ("SELECT day FROM events ORDER BY -value", "old_events, new_events"),
        (
            "SELECT DISTINCT ON (quantity) quantity, order_id FROM orders"
            " ORDER BY quantity, buyer_id DESC, order_id",
            "PARTITION BY quantity ORDER BY buyer_id, order_id KEEP",
        ),
        (
            "SELECT b.buyer_id, name, sum(value) FROM buyers b JOIN events ON value = buyer_id"
            " GROUP BY 1",
            "Pushed Group Key",
        ),
        ("SELECT 'all', sum(amount) FROM orders GROUP BY 1", "Pushed Aggregates"),
        (
            "SELECT count(*) FROM (SELECT 'none', count(*) FROM orders WHERE amount < 0"
            " GROUP BY 1) s",
            "GROUP BY",
        ),
        (f"SELECT name, flag, size FROM buyers {FLAGGED_JOIN}", "JOIN"),
        (f"SELECT size, sum(flag) FROM buyers {FLAGGED_JOIN} GROUP BY 1", "Pushed Group Key"),
        (f"SELECT count(*) FROM buyers {FLAGGED_JOIN} WHERE flag IS NULL", "Pushed Aggregates"),
        (
            f"SELECT count(label) FROM buyers {FLAGGED_JOIN}"
            " LEFT JOIN regions r ON r.region_id = flag",
            "Pushed Aggregates",
        ),
        (
            f"SELECT max(n) FROM (SELECT sum((SELECT count(*) {OF_BUYER})) AS n FROM buyers b"
            " GROUP BY region_id) s",
            r"max\(",
        ),
        (
            f"SELECT name, (SELECT count(*) {OF_BUYER} AND quantity < b.region_id) FROM buyers b",
            "outer_values",
        ),
        (
            f"SELECT count(*) FROM ({TOTALS} HAVING sum(amount) > (SELECT 350)) t",
            r"HAVING .*InitPlan",
        ),
        (
            "SELECT name FROM buyers b WHERE region_id = 1 OR"
            " 0 < (SELECT count(*) FROM orders WHERE quantity = 6 / (b.region_id - 1))",
            "JOIN",
        ),
    ],
)
def test_one_scan_computes_the_query(columnar, pages, sql, expected_pattern):
    [scan] = compare_and_list_scans(columnar, pages, sql)
    assert not {"Row Path Reason", "Not Pushed Down", "Filter"} & scan.keys()
    assert re.search(expected_pattern, str(scan))


@pytest.mark.parametrize(
    ("sql", "expected_reason"),
    [
        (
            "SELECT name FROM buyers b WHERE"
            " 0 < (SELECT count(*) FROM orders WHERE quantity < b.region_id)",
            "filter: .* more than equalities",
        ),
        (
            f"SELECT (SELECT amount {OF_BUYER} AND order_id < 99 LIMIT least(b.buyer_id, 1))"
            " FROM buyers b",
            "select list: .* LIMIT",
        ),
        (
            "SELECT count(*) FROM (SELECT row_number() OVER () FROM orders) o WHERE row_number = 1",
            "aggregation: .* order of its input",
        ),
        (
            "SELECT count(*) FROM orders JOIN (VALUES (1), (2)) v (quantity) USING (quantity)",
            "VALUES",
        ),
    ],
)
def test_explain_gives_the_reason_for_what_stays_in_postgres(columnar, pages, sql, expected_reason):
    columnar.execute("SET lakeshared.max_local_input_rows = 0")
    scans = compare_and_list_scans(columnar, pages, sql)
    assert any(re.search(expected_reason, scan.get("Not Pushed Down", "")) for scan in scans)


def test_a_float_total_equals_the_maximum_of_the_same_totals(columnar, pages):
    sql = """WITH t AS (SELECT buyer_id, sum(weight) AS total FROM orders GROUP BY 1)
        SELECT name FROM buyers JOIN t USING (buyer_id) WHERE total = (SELECT max(total) FROM t)"""
    scans = compare_and_list_scans(columnar, pages, sql)
    assert any("JOIN" in scan["Relations"] for scan in scans)
    assert not any({"Row Path Reason", "Not Pushed Down"} & scan.keys() for scan in scans)


def test_a_subquery_raises_an_error_only_for_the_groups_that_are_read(columnar, pages):
    sql = f"SELECT (SELECT sum(1 / (o.buyer_id - 7)) {OF_BUYER}) FROM buyers b WHERE name <> "
    compare_and_list_scans(columnar, pages, sql + "'buyer 7'")
    assert get_outcome(columnar, sql + "'buyer 8'", set()).sqlstate == "22012"
    assert (
        get_outcome(columnar, f"SELECT (SELECT amount {OF_BUYER}) FROM buyers b", set()).sqlstate
        == "21000"
    )


def test_own_writes_to_the_table_of_a_subquery_are_visible(columnar):
    columnar.execute("SET lakeshared.columnar = prefer")
    sql = f"SELECT count(*) FROM buyers b WHERE (SELECT count(*) {OF_BUYER}) = 0"
    with columnar.transaction(force_rollback=True):
        assert columnar.execute(sql).fetchall() == [(20,)]
        columnar.execute("INSERT INTO orders (buyer_id) VALUES (110)")
        assert columnar.execute(sql).fetchall() == [(19,)]


def test_a_snapshot_from_before_a_unique_index_sees_the_duplicates(columnar, pages):
    pages.execute(
        "CREATE TABLE tags AS SELECT 1 AS id, n::text AS tag FROM generate_series(1, 2) n"
    )
    pages.execute("ALTER TABLE tags ALTER id SET NOT NULL")
    columnar.execute("SET lakeshared.columnar = prefer; SET enable_indexscan = off")
    with columnar.transaction():
        columnar.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        pages.execute("DELETE FROM tags WHERE tag = '2'")
        pages.execute("CREATE UNIQUE INDEX ON tags (id)")
        assert len(columnar.execute("SELECT id, tag FROM tags GROUP BY 1, 2").fetchall()) == 2


@pytest.mark.parametrize(
    ("day", "expected_total", "expected_row_count"),
    [("2024-01-29", 57, 20), ("2024-01-10", 399, 30)],
)
def test_partitions_are_pruned_with_parameters(columnar, day, expected_total, expected_row_count):
    columnar.execute("SET plan_cache_mode = force_generic_plan")
    columnar.execute("PREPARE total (date) AS SELECT sum(value) FROM events WHERE day >= $1")
    assert columnar.execute(f"EXECUTE total ('{day}')").fetchall() == [(expected_total,)]
    [scan] = list_columnar_scans(columnar, f"EXECUTE total ('{day}')")
    assert scan["Image Rows"] + scan["Tail Rows"] == expected_row_count


@pytest.mark.parametrize("table_count", [9, 14])
def test_a_join_of_many_tables_is_one_scan(columnar, pages, table_count):
    tables = ", ".join(f"buyers b{index}" for index in range(table_count))
    keys = (f"b{index}.buyer_id = b{index - 1}.buyer_id + 1" for index in range(1, table_count))
    sql = f"SELECT count(*) FROM {tables} WHERE {' AND '.join(keys)}"
    [scan] = compare_and_list_scans(columnar, pages, sql)
    assert scan["Relations"].count("JOIN") == table_count - 1


def test_explain_analyze_shows_the_use_of_the_aggregate_cache(columnar, pages):
    pages.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 60000) n")

    def count_cached_rows():
        [scan] = list_columnar_scans(columnar, "SELECT n % 5, sum(n) FROM numbers GROUP BY 1")
        return scan["Aggregate Cache Rows"]

    assert wait_until(count_cached_rows, "a scan uses the aggregate cache") <= 60000
    columnar.execute("SET lakeshared.aggregate_cache = off")
    assert count_cached_rows() == 0


@pytest.mark.parametrize("condition", ["c.id + 1 = b.id", "c.id = b.id", "is_equal(c.id, b.id)"])
def test_a_subquerys_constant_is_null_after_reordered_outer_joins(cluster, pages, condition):
    pages.execute("""
        CREATE TABLE IF NOT EXISTS ids AS SELECT generate_series(1, 150000) AS id;
        CREATE UNIQUE INDEX IF NOT EXISTS ids_key ON ids (id);
        CREATE OR REPLACE FUNCTION is_equal(int, int) RETURNS bool LANGUAGE plpgsql STABLE STRICT
        AS 'BEGIN RETURN $1 = $2; END';
        ANALYZE ids
    """)
    sql = f"""
        SELECT count(flag) FROM ids a
        LEFT JOIN (SELECT * FROM ids WHERE id + 0 <= 100) b ON a.id = b.id
        LEFT JOIN (SELECT id, 1 AS flag FROM ids WHERE id + 0 <= 10) c ON {condition}
    """
    with cluster.connect(columnar="prefer") as connection:
        assert connection.execute(sql).fetchall() == [(10,)]


def test_a_null_outer_value_can_satisfy_a_correlated_condition(cluster, pages):
    sql = f"""
        SELECT sum((SELECT count(*) {OF_BUYER}
            AND JSON_EXISTS(to_jsonb(quantity), '$ ? (@ != $a)' PASSING b.region_id AS a)))
        FROM buyers b WHERE region_id IS NULL
    """
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        assert connection.execute(sql).fetchall() == pages.execute(sql).fetchall() != [(0,)]


def test_correlated_regr_count_of_no_rows_is_zero(cluster, pages):
    sql = f"""SELECT count((SELECT regr_count(quantity, quantity) {OF_BUYER} AND quantity < 0))
              FROM buyers b"""
    with cluster.connect(columnar="require") as connection:
        assert connection.execute(sql).fetchall() == pages.execute(sql).fetchall() != [(0,)]
