"""Operations above grouping sets see the NULL keys, whatever the input's conditions imply."""

import itertools

import pytest

from harness.differential.compare import list_columnar_scans

SETUP_SQL = """
    CREATE TABLE pairs AS SELECT n % 3 AS a, n % 9 / 3 AS b, n FROM generate_series(0, 899) n;
    CREATE INDEX ON pairs (a, b);
    CREATE VIEW shifted AS SELECT a, a + 1 AS next_a, a + 1 AS copy, n FROM pairs;
    CREATE FUNCTION list_equal_pairs() RETURNS SETOF pairs STABLE LANGUAGE sql
        AS 'SELECT * FROM pairs WHERE a = b';
    ANALYZE
"""
SOURCES = [
    "pairs",
    "pairs WHERE a = b",
    "pairs WHERE a = 1",
    "pairs WHERE NOT b <> 1",
    "pairs WHERE a = 1 AND b = 1",
    "(SELECT a, a AS b FROM pairs) copies",
    "(SELECT a, 1 AS b FROM pairs) constants",
    "(SELECT a + 0 AS a, a + 0 AS b FROM pairs) expressions",
    "(SELECT a FROM pairs) l JOIN (SELECT b FROM pairs WHERE n < 9) r ON a = b",
    "pairs FULL JOIN (SELECT n AS a FROM pairs WHERE n < 5) r USING (a) WHERE a = b",
    "list_equal_pairs()",
    "equal_pairs",
]
GROUPINGS = ["ROLLUP (a, b)", "a, ROLLUP (b)", "GROUPING SETS (a, b)"]
# Each pair surrounds `FROM ... GROUP BY ...`.
OPERATIONS = [
    ("SELECT a, b", "ORDER BY a, b"),
    ("SELECT a, b", "ORDER BY b DESC, a NULLS FIRST LIMIT 3"),
    ("SELECT DISTINCT ON (a, b) a, b", "ORDER BY a, b"),
    ("SELECT DISTINCT a, b", "ORDER BY a, b"),
    ("SELECT a, b, count(*) OVER (PARTITION BY a, b), rank() OVER (ORDER BY b)", "ORDER BY a, b"),
    ("SELECT a, (SELECT max(n) + b FROM (SELECT n FROM equal_pairs) s)", "ORDER BY a, b"),
    (
        "SELECT a, b FROM generate_series(0, 2) number JOIN (SELECT a, b",
        ") totals ON b = number ORDER BY a, b",
    ),
    ("SELECT * FROM (SELECT a, b", ") totals ORDER BY b, a"),
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture(params=["off on", "off off", "prefer on"])
def connection(cluster, request):
    mode, hash_setting = request.param.split()
    with cluster.connect(columnar=mode) as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        for name in ["enable_hashagg", "enable_hashjoin", "enable_nestloop"]:
            connection.execute(f"SET {name} = {hash_setting}")
        yield connection


def test_results_equal_those_over_stored_groups(connection):
    prefix = "WITH equal_pairs AS NOT MATERIALIZED (SELECT * FROM pairs WHERE a = b)"
    for source, grouping in itertools.product(SOURCES, GROUPINGS):
        clauses = f"FROM {source} GROUP BY {grouping}"
        connection.execute(f"CREATE TEMP TABLE groups AS {prefix} SELECT a, b {clauses}")
        for head, tail in OPERATIONS:
            expected_rows = connection.execute(f"{prefix} {head} FROM groups {tail}").fetchall()
            sql = f"{prefix} {head} {clauses} {tail}"
            assert connection.execute(sql).fetchall() == expected_rows, sql
        connection.execute("DROP TABLE groups")


@pytest.mark.parametrize(
    "sql, expected_rows",
    [
        (
            "SELECT NOT a < 1, count(*) FROM pairs GROUP BY ROLLUP (a < 1) ORDER BY 2",
            [(False, 300), (True, 600), (None, 900)],
        ),
        ("SELECT count(*) FROM pairs GROUP BY ROLLUP (a < 1) HAVING (NOT a < 1) IS NULL", [(900,)]),
        ("SELECT 7 FROM pairs GROUP BY ROLLUP (1) ORDER BY 1 DESC", [(None,), (7,)]),
        (
            "SELECT (SELECT a / 3) + 1 FROM pairs GROUP BY ROLLUP ((SELECT a / 3)) ORDER BY 1",
            [(1,), (None,)],
        ),
        (
            "SELECT DISTINCT a / 3, a / 3 FROM pairs GROUP BY 1, ROLLUP (2) ORDER BY 2 DESC",
            [(0, None), (0, 0)],
        ),
        (
            """SELECT number, ARRAY(SELECT a FROM pairs WHERE a = number GROUP BY ROLLUP (a)
                ORDER BY a DESC) FROM generate_series(1, 2) number""",
            [(1, [None, 1]), (2, [None, 2])],
        ),
        (
            """SELECT (SELECT max(n) + grouping(a)) FROM pairs WHERE a = 0 GROUP BY ROLLUP (a)
                ORDER BY a DESC""",
            [(898,), (897,)],
        ),
    ],
)
def test_expressions_read_the_null_keys(connection, sql, expected_rows):
    assert connection.execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("condition", ["", "WHERE n <> 5"])
@pytest.mark.parametrize(
    "tail", ["HAVING a + 1 IS NULL AND copy > 1", "ORDER BY a + 1, 2, 3 DESC LIMIT 7"]
)
def test_scan_nodes_filter_and_limit_sets_of_view_expressions(cluster, condition, tail):
    sql = f"SELECT a, next_a, copy, sum(n) FROM shifted {condition} GROUP BY CUBE (1, 2, 3) {tail}"
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        rows = columnar.execute(sql).fetchall()
        assert sorted(rows, key=str) == sorted(pages.execute(sql).fetchall(), key=str)
        (scan,) = list_columnar_scans(columnar, sql)
        assert scan["Actual Rows"] == len(rows)


@pytest.mark.parametrize("key", ["region", "current_user", "extract(year FROM now())", "$1"])
def test_an_expression_sees_the_null_of_a_key_without_a_column(cluster, key):
    with cluster.connect() as connection:
        connection.execute(f"""PREPARE report (text) AS
            SELECT is_total FROM unnest(ARRAY['north']) region, LATERAL (
                SELECT {key} IS NULL AS is_total FROM pairs GROUP BY ROLLUP ({key})) s
            ORDER BY 1""")
        assert connection.execute("EXECUTE report('a')").fetchall() == [(False,), (True,)]
