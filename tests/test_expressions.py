"""Collations, patterns, formats and interval aggregates give the results of the page path."""

import random

import pytest

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans
from harness.differential.runner import create_database
from harness.differential.schema import DATABASE_LOCALES, split_words
from harness.suites import create_public_directory

# For some pairs of such text, glibc's strxfrm and strcoll disagree.
TEXT_CHARACTERS = "aabbAB iI01-_.,\n\\éÉ\u0301ßİıΣς٣日\U0001f600"  # noqa: RUF001
REGEX_PARTS = (
    *"aabbAiI01 ,é-.**++??||(())^$[]",
    *split_words(r"(?: {2} {0,1} {1,} {2,1} { } \d \. \\ \w \1 (?= (a|b) (a*) () [^a] [a-c]"),
    *split_words(r"[A-b,] [^\d] [a-] [b-a] [é-日] [\]] [^^] [a&&b] [+--] [[:alpha:]] [\d-a]"),
)
FORMAT_PARTS = (
    *split_words("YYYY YY IYYY Q MM Month MONTH month Mon MON mon WW IW DDD DD D ID Day DAY day"),
    *split_words("Dy DY dy HH24 HH12 HH AM pm MI SS MS US yyyy mm dd hh24 mi FM FM FM Y TH Dd T"),
    *split_words('1 \\ - - : , . / "T" "é" "'),
    " ",
)
FALLBACK_PROPERTIES = {"Not Pushed Down", "Row Path Reason"}
JSON_STEPS = ("a", "b", "0", "1", "-1", "-3", "+1", " 1", "1 ", "", "-0", "2147483648", "1_0")


class Sessions:
    """Two connections to one database, in `require` mode and in `off` mode."""

    def __init__(self, columnar, pages):
        self.columnar, self.pages = columnar, pages

    def compare_query(self, sql):
        """Checks the outcome, and returns whether scan nodes did all of the work."""
        expected = get_outcome(self.pages, sql, set())
        actual = get_outcome(self.columnar, sql, set())
        assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), sql
        scans = [] if actual.sqlstate else list_columnar_scans(self.columnar, sql)
        return bool(scans) and all(FALLBACK_PROPERTIES.isdisjoint(scan) for scan in scans)

    def check_pushdown(self, sql):
        assert self.compare_query(sql), sql


@pytest.fixture
def sessions(request, cluster):
    database = getattr(request, "param", "builtin_locale")
    create_database(cluster, database)
    with cluster.connect(database, "require") as first, cluster.connect(database, "off") as second:
        second.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield Sessions(first, second)


ALL_LOCALES = pytest.mark.parametrize("sessions", DATABASE_LOCALES, indirect=True)


def join_random_parts(rng, parts, max_count):
    return "".join(rng.choices(parts, k=rng.randint(0, max_count)))


def create_texts(sessions, rng, row_count):
    texts = [join_random_parts(rng, TEXT_CHARACTERS, 5) for _ in range(row_count)]
    sessions.pages.execute("CREATE TABLE t (id serial, a text, b char(5))")
    sessions.pages.execute("INSERT INTO t (a, b) SELECT a, a FROM unnest(%s::text[]) a", [texts])


@ALL_LOCALES
@pytest.mark.parametrize("collation", ["default", "sv-x-icu"])
def test_text_is_ordered_and_converted_in_its_collation(sessions, collation):
    create_texts(sessions, random.Random(1), 5000)
    for column in (f'{name} COLLATE "{collation}"' for name in "ab"):
        median = f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {column})"
        for sql in (
            f"SELECT id FROM t WHERE {column} < '1-a' OR {column} >= 'É'",
            f"SELECT t.id FROM t JOIN t u ON u.id = t.id + 1 WHERE t.{column} < u.{column}",
            f"SELECT id % 500, min({column}), max({column}), {median} FROM t GROUP BY 1",
            f"SELECT id FROM t ORDER BY {column} DESC, id LIMIT 3 OFFSET 2500",
            f"SELECT DISTINCT id, greatest({column}, 'b'), lower({column}), upper({column}) FROM t",
            f"SELECT id FROM t WHERE {column} ILIKE '%I%' OR {column} ILIKE '_Σ%'",
        ):
            sessions.check_pushdown(sql)


@ALL_LOCALES
def test_every_character_has_the_case_of_its_locale(sessions):
    sessions.pages.execute("""
        CREATE TABLE t AS SELECT string_agg(chr(n), '') AS a FROM generate_series(1, 131071) n
        WHERE n NOT BETWEEN 55296 AND 57343 GROUP BY n / 64
    """)
    sessions.check_pushdown("SELECT DISTINCT lower(a), upper(a) FROM t")


def test_a_scan_node_without_the_locale_refuses_to_order_text(start_cluster, monkeypatch):
    with create_public_directory() as directory:
        (directory / "private.utf8").symlink_to("/usr/lib/locale/en_US.utf8")
        with monkeypatch.context() as patch:
            patch.setenv("LOCPATH", str(directory))
            cluster = start_cluster()
        cluster.query("""
            CREATE COLLATION private (locale = 'private.utf8');
            CREATE TABLE t AS SELECT unnest('{a, B, c}'::text[]) COLLATE private AS a
        """)
        with cluster.connect(columnar="prefer") as first, cluster.connect(columnar="off") as second:
            sessions, sql = Sessions(first, second), "SELECT a FROM t WHERE a < 'b'"
            wait_until(lambda: sessions.compare_query(sql), "scan nodes run the query")
            cluster.kill_nodes("scan1", "scan2")
            cluster.start()

            def is_refused():
                return "no such locale" in list_columnar_scans(first, sql)[0]["Row Path Reason"]

            wait_until(is_refused, "the restarted scan nodes answer")
            assert not sessions.compare_query(sql)


def test_ordering_with_icu_rules_stays_in_postgres(sessions):
    sessions.pages.execute("""
        CREATE COLLATION custom (provider = icu, locale = 'und', rules = '&b < a');
        CREATE TABLE t (a text COLLATE custom); INSERT INTO t VALUES ('a'), ('b')
    """)
    assert not sessions.compare_query("SELECT max(a) FROM t")


@ALL_LOCALES
def test_random_regular_expressions(sessions):
    rng = random.Random(2)
    create_texts(sessions, rng, 400)
    pushed_count = 0
    for _ in range(500):
        operator, pattern = (
            rng.choice(["~", "~", "!~", "~*"]),
            join_random_parts(rng, REGEX_PARTS, 5),
        )
        pushed_count += sessions.compare_query(f"SELECT id FROM t WHERE a {operator} '{pattern}'")
    assert pushed_count > 100


def test_like_finds_literals_in_plain_and_compressed_text(sessions):
    create_texts(sessions, random.Random(3), 30_000)
    sessions.pages.execute("""
        UPDATE t SET a = CASE WHEN id % 3 > 0 THEN a || repeat('-', id % 7 * 500) || 'ab' END
        WHERE id % 50 = 0
    """)
    for pattern in ("%ab%", "%a%b%", "%b_a%", "a%é%", "%-ab%", "%\t%", "%0_%,"):
        sessions.check_pushdown(f"SELECT id FROM t WHERE a LIKE '{pattern}'")
        sessions.check_pushdown(f"SELECT id FROM t WHERE id % 2 = 0 AND a NOT LIKE '{pattern}'")


def test_random_time_formats(sessions):
    sessions.pages.execute("""
        CREATE TABLE t AS
        SELECT n, start + n * interval '33 days 5:07:11.012003' AS a FROM generate_series(0, 12) n,
        unnest('{2020-12-31, 2024-12-30, 0002-01-01 BC, 12345-01-01, infinity}'::date[]) start
    """)
    rng = random.Random(4)
    formats = [*FORMAT_PARTS, *(join_random_parts(rng, FORMAT_PARTS, 4) for _ in range(600))]
    queries = (f"SELECT DISTINCT a, to_char(a, '{text}') FROM t" for text in formats)
    assert sum(map(sessions.compare_query, queries)) > 200


def test_random_jsonb_paths(sessions):
    sessions.pages.execute("""
        CREATE TABLE t AS SELECT * FROM jsonb_array_elements('[1, "a", null, [], [[1, "x"], null],
            {"a": [0, {"b": 1.50}, [true]], "0": {"": 2, "1": "y"}}]') WITH ORDINALITY AS e (a, id)
    """)
    rng = random.Random(5)
    for _ in range(150):
        path = f"ARRAY{rng.choices(JSON_STEPS, [6] * 5 + [1] * 8, k=rng.randint(1, 3))}"
        sessions.check_pushdown(f"SELECT DISTINCT id, a #>> {path}, a #> {path} IS NULL FROM t")


def test_interval_aggregates(sessions):
    sessions.pages.execute("""
        SELECT setseed(0);
        CREATE TABLE t AS SELECT n, make_interval(
            months => random(-30, 30), days => random(-400, 400), secs => random(-1e5, 99999.999999)
        ) AS a FROM generate_series(1, 20000) n;
        CREATE TABLE equal_lengths AS
        SELECT unnest('{1 mon, 30 days, 720:00, 0, NULL}'::interval[]) a
    """)
    for sql in (
        "SELECT floor(sqrt(n * 99)), sum(a), avg(a), min(a), max(a) FROM t GROUP BY 1",
        "SELECT sum(a), avg(a), min(a) FROM t WHERE n < 0",
        "SELECT n % 3, sum(a), avg(a), max(a) FROM t GROUP BY ROLLUP (1)",
        "SELECT a, count(*) FROM t GROUP BY a",
        "SELECT n FROM t ORDER BY a LIMIT 10",
        "SELECT count(*) FROM equal_lengths GROUP BY a",
        "SELECT count(DISTINCT a) FROM equal_lengths",
    ):
        sessions.check_pushdown(sql)


@pytest.mark.parametrize(
    "values", ["infinity, 1 day", "infinity, -infinity", "2147483647 days, 1 day, -1 day"]
)
def test_an_extreme_interval_sum_uses_the_row_path(sessions, values):
    sessions.pages.execute(f"CREATE TABLE t AS SELECT unnest('{{{values}}}'::interval[]) a")
    for suffix in ("", "HAVING count(*) > 9"):
        assert not sessions.compare_query(f"SELECT sum(a) FROM t {suffix}")


@pytest.mark.parametrize("type_name", ["float4", "float8"])
def test_float_variances(sessions, type_name):
    sessions.pages.execute(f"""
        CREATE TABLE t AS
        SELECT n, (1e6 + sin(n) * 100)::{type_name} AS a FROM generate_series(1, 200000) n;
        CREATE TABLE edges (n int, a {type_name});
        INSERT INTO edges VALUES (1, NULL), (2, 0.1), (3, 'NaN'), (4, 'Infinity'), (5, 1), (5, 4),
            (6, 1), (6, '-Infinity'), (7, 'Infinity'), (7, 1), (8, 2), (8, NULL)
    """)
    calls = "variance(a), var_pop(a), stddev(a), stddev_pop(a) FILTER (WHERE n > 1)"
    sessions.check_pushdown(f"SELECT n, {calls} FROM edges GROUP BY 1")
    # The last digits depend on the order of the rows. A sum of squares would lose eight digits.
    sql = f"SELECT {calls} FROM t GROUP BY n % 3 ORDER BY n % 3"
    assert "Pushed Aggregates" in list_columnar_scans(sessions.columnar, sql)[0]
    expected = [pytest.approx(row, rel=1e-9) for row in sessions.pages.execute(sql)]
    assert sessions.columnar.execute(sql).fetchall() == expected


def test_a_variance_that_overflows_raises_the_error_of_postgres(sessions):
    sessions.pages.execute("CREATE TABLE t AS SELECT unnest('{1e200, -1e200}'::float8[]) a")
    assert get_outcome(sessions.columnar, "SELECT stddev(a) FROM t", set()).sqlstate == "22003"


def test_an_open_transaction_orders_a_new_enum_label(sessions):
    sessions.pages.execute("""
        CREATE TYPE size AS ENUM ('small', 'large');
        CREATE TABLE t (a size); INSERT INTO t VALUES ('small'), ('large')
    """)
    sessions.columnar.execute("PREPARE smallest AS SELECT min(a) FROM t WHERE a < 'large'")
    with sessions.columnar.transaction():
        assert sessions.columnar.execute("EXECUTE smallest").fetchall() == [("small",)]
        sessions.pages.execute("ALTER TYPE size ADD VALUE 'tiny' BEFORE 'small'")
        sessions.pages.execute("INSERT INTO t VALUES ('tiny')")
        assert sessions.columnar.execute("EXECUTE smallest").fetchall() == [("tiny",)]
    sessions.check_pushdown("SELECT a FROM t ORDER BY a LIMIT 2")


def test_a_cached_plan_follows_the_time_zone(sessions):
    sessions.pages.execute("""
        CREATE TABLE t AS SELECT a, a AT TIME ZONE 'UTC' AS b
        FROM generate_series(timestamp '2024-03-09', '2024-03-12', '1 hour') a
    """)
    for connection in (sessions.columnar, sessions.pages):
        connection.execute("""
            PREPARE zoned AS SELECT a, a IN (SELECT b FROM t), to_char(b, 'Dy HH24') FROM t
            WHERE a::timestamptz IN (SELECT b FROM t WHERE b < date '2024-03-11') GROUP BY 1, 3
        """)
    for time_zone in ("UTC", "America/New_York", "Asia/Tokyo"):
        for connection in (sessions.columnar, sessions.pages):
            connection.execute(f"SET TimeZone = '{time_zone}'")
        sessions.compare_query("EXECUTE zoned")


def test_a_cached_plan_reads_a_new_partition(sessions):
    sessions.pages.execute("CREATE TABLE t (a int) PARTITION BY LIST (a)")
    sessions.columnar.execute("PREPARE total AS SELECT sum(a) FROM t")
    for value, total in [(1, 1), (2, 3), (4, 7)]:
        sessions.pages.execute(f"CREATE TABLE t{value} PARTITION OF t FOR VALUES IN ({value})")
        sessions.pages.execute(f"INSERT INTO t VALUES ({value})")
        assert sessions.columnar.execute("EXECUTE total").fetchall() == [(total,)]
