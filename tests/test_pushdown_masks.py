"""Error masks lose no error and no deferred constant, and a resumed scan returns each row once."""

import re
from pathlib import Path

import psycopg
import pytest

from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE TABLE dealers AS SELECT generate_series(1, 2000) AS id;
    CREATE TABLE loans AS SELECT id, 1 + id % 1900 AS dealer_id, id * 7 % 1500 AS balance,
        CASE WHEN id <> 10000 THEN 1000 END AS credit_limit, (id <> 10000)::int AS divisor,
        'a/b' AS path, timestamptz '2020-01-01 23:30+00' AS opened_at
    FROM generate_series(300000, 1, -1) id;
    ALTER TABLE loans ADD PRIMARY KEY (id);
    CREATE TABLE settings AS SELECT 'limit' AS name, 700 AS value;
    CREATE TABLE attributes AS SELECT n AS id, n % 5 AS kind, (n % 40)::text AS value,
        n % 2000 AS owner_id FROM generate_series(1, 30000) n UNION ALL SELECT 0, 9, 'A', 7;
    CREATE INDEX ON attributes (owner_id);
    CREATE TABLE owners AS SELECT id, 9 AS skipped_kind FROM generate_series(1, 100000) id;
    ALTER TABLE owners ADD PRIMARY KEY (id);
    CREATE TABLE rules AS SELECT n AS id, n % 6 AS kind, n AS amount, n::text AS value
    FROM generate_series(1, 40) n UNION ALL SELECT 0, 8, 0, 'B';
    CREATE FUNCTION get_limit() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 700; END';
    CREATE FUNCTION raise_error() RETURNS bool STABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$;
    CREATE ROLE analyst IN ROLE pg_read_all_data;
    ANALYZE
"""
DEFERRED_CONSTANTS = ["(SELECT value FROM settings WHERE name = 'limit')", "get_limit()"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def session(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        yield connection


def assert_rows_of_pages(session, sql, reference_sql=None):
    """Returns the scans of `sql`, none of which may take its row path."""
    session.execute("SET lakeshared.columnar = off")
    expected = get_outcome(session, reference_sql or sql, set())
    session.execute("SET lakeshared.columnar = prefer")
    actual = get_outcome(session, sql, set())
    assert (expected.message, actual.message) == ("", "")
    missing_rows, extra_rows = expected.rows - actual.rows, actual.rows - expected.rows
    assert (missing_rows.total(), extra_rows.total()) == (0, 0)
    scans = list_columnar_scans(session, sql)
    assert scans and not any("Row Path Reason" in scan for scan in scans)
    return scans


BUILD_KEY_QUERIES = [
    "SELECT id FROM loans l WHERE id < 5000 AND NOT EXISTS (SELECT FROM dealers d WHERE {} = l.id)",
    "SELECT id FROM loans l WHERE EXISTS (SELECT FROM dealers d WHERE {} = l.id)",
    "SELECT id FROM loans l WHERE id = 1 OR id IN (SELECT {} FROM dealers d)",
    "SELECT id FROM loans l WHERE id < 5000 AND id NOT IN (SELECT {} FROM dealers d)",
    "SELECT l.id FROM loans l JOIN dealers d ON {} = l.id LIMIT 5000",
]


@pytest.mark.parametrize("template", BUILD_KEY_QUERIES)
def test_a_build_key_gets_its_deferred_constant_and_raises_its_error(session, template):
    for constant in DEFERRED_CONSTANTS:
        assert_rows_of_pages(session, template.format(f"d.id + {constant}"))
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute(template.format("d.id + 1 / (d.id - 7)"))


@pytest.mark.parametrize("constant", DEFERRED_CONSTANTS)
def test_a_policy_with_a_deferred_constant_in_a_key_hides_its_rows(session, constant):
    session.execute(f"""ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
        DROP POLICY IF EXISTS unlisted ON loans; CREATE POLICY unlisted ON loans
        USING (NOT EXISTS (SELECT FROM dealers d WHERE d.id + {constant} = dealer_id));
        SET ROLE analyst""")
    assert_rows_of_pages(session, "SELECT id FROM loans WHERE id % 50 = 0")


@pytest.mark.parametrize(
    "template",
    [
        """SELECT d.id, l.id FROM dealers d LEFT JOIN loans l ON l.dealer_id = d.id
            WHERE l.id IS NULL OR l.balance * 9 < coalesce(l.credit_limit, {})""",
        """SELECT d.id, l.id FROM dealers d FULL JOIN loans l ON l.dealer_id = d.id + 9
            WHERE l.id IS NULL OR l.balance * 9 < coalesce(l.credit_limit, {})""",
        "SELECT id FROM loans GROUP BY 1 HAVING sum(balance) < coalesce(max(credit_limit), {})",
        "SELECT DISTINCT id FROM loans WHERE balance * 9 < coalesce(credit_limit, {})",
    ],
)
def test_a_late_row_that_needs_a_constant_repeats_no_row(session, template):
    for constant in DEFERRED_CONSTANTS:
        assert_rows_of_pages(session, template.format(constant))


def test_a_cursor_resumes_with_the_settings_of_its_first_row(session):
    sql = """SELECT id FROM loans WHERE coalesce(credit_limit, get_limit()) > 0
        AND (opened_at::date = '2020-01-01' OR id % 2 = 0)"""
    with session.transaction(force_rollback=True):
        session.execute(f"""SET LOCAL lakeshared.columnar = require; SET LOCAL TimeZone = UTC;
            DECLARE ids NO SCROLL CURSOR FOR {sql}; FETCH ids; SET LOCAL TimeZone = 'Asia/Tokyo'""")
        session.execute("SET LOCAL search_path = pg_catalog")
        assert session.execute("MOVE ALL ids").statusmessage == "MOVE 299999"
        assert session.execute("SHOW TimeZone").fetchall() == [("Asia/Tokyo",)]


@pytest.mark.parametrize(
    "template",
    [
        "SELECT id FROM loans WHERE split_part(path, '/', {}) = 'a' AND id < 10501 LIMIT 500",
        """SELECT id, (SELECT array_agg(DISTINCT balance / {}) FROM loans
            WHERE dealer_id * divisor = d.id) FROM dealers d WHERE id < 6""",
        """SELECT id, (SELECT string_agg(DISTINCT split_part(path, '/', {}), ',')
            FROM loans WHERE dealer_id * divisor = d.id) FROM dealers d WHERE id < 6""",
        """SELECT l.id FROM loans l WHERE l.id % 50 = 0 AND EXISTS (
            SELECT FROM dealers d WHERE d.id = l.dealer_id AND l.balance / {} > -d.id)
            LIMIT 5800""",
        """SELECT l.id FROM loans l JOIN settings s ON l.balance / {} > -s.value
            WHERE l.id % 50 = 0 LIMIT 5800""",
        """SELECT d.id, l.id FROM dealers d LEFT JOIN loans l ON l.dealer_id = d.id
            WHERE coalesce(l.balance / {}, 0) % 50 = 0
            AND coalesce(l.id, 0) NOT IN (SELECT id * 5 FROM dealers)""",
    ],
)
def test_an_excluded_row_raises_no_error(session, template):
    # Below a LIMIT, pages must also return rows in the order of their addresses.
    session.execute("""SET max_parallel_workers_per_gather = 0; SET enable_indexscan = off;
        SET synchronize_seqscans = off""")
    assert_rows_of_pages(session, template.format("divisor"), template.format("1"))


# `{}` is the condition of a subquery. The last row of each table has a value that is no number.
CAST_KEY_QUERIES = [
    "SELECT sum((SELECT count(*) FROM attributes a WHERE {})) FROM rules r",
    """SELECT r.id, a.id FROM rules r,
        LATERAL (SELECT id FROM attributes a WHERE {} ORDER BY id LIMIT 1) a ORDER BY 1""",
    "SELECT count(*) FROM rules r WHERE id = 3 OR NOT EXISTS (SELECT FROM attributes a WHERE {})",
    "SELECT count(a.id) FROM rules r LEFT JOIN attributes a ON {}",
    "SELECT count(*) FROM rules r JOIN attributes a ON {}",
]
CAST_KEYS = {
    "a.value::int = r.amount": "a.value = r.amount::text",
    "a.id = r.value::int": "a.id::text = r.value",
}


@pytest.mark.parametrize("key", CAST_KEYS)
@pytest.mark.parametrize("template", CAST_KEY_QUERIES)
def test_a_failing_join_key_matches_only_rows_with_its_other_keys(session, template, key):
    conditions = [f"a.kind = r.kind AND {condition}" for condition in [key, CAST_KEYS[key]]]
    assert_rows_of_pages(session, *map(template.format, conditions))
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        session.execute(template.format(f"a.kind / 10 = r.kind / 10 AND a.id * 0 = 0 AND {key}"))


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT count(*) FROM attributes a JOIN rules r ON r.id = a.value::int
            WHERE current_setting('application_name') = 'numeric'""",
        """SELECT count(*) FROM rules r WHERE id = 3 OR (SELECT count(*) FROM attributes a
            WHERE a.kind = r.kind + 0 AND a.value::int = r.amount) > 0""",
        """SELECT id FROM rules r WHERE (SELECT count(*) FROM attributes a
            WHERE a.kind = r.kind + 0 AND a.value::int = r.amount) > 0 ORDER BY id LIMIT 3""",
        """SELECT sum((SELECT sum(balance) FROM rules r JOIN loans l ON l.dealer_id = r.value::int
            WHERE r.kind = d.id)) FROM dealers d WHERE d.id % 8 <> 0 AND d.id < 20""",
    ],
    ids=["condition", "second_fallible_key", "limit", "lower_join"],
)
def test_a_failing_join_key_raises_no_error_for_a_row_that_pages_exclude(session, sql):
    actual = get_outcome(session, sql, set())
    assert actual.message == ""
    assert list_columnar_scans(session, sql)
    session.execute("SET lakeshared.columnar = off")
    assert actual == get_outcome(session, sql, set())


def test_a_smaller_scan_in_the_row_path_repeats_no_failing_join(cluster):
    sql = """SELECT count(*) FROM loans l WHERE id > 299000 OR EXISTS (
        SELECT FROM rules r WHERE r.amount = l.balance / l.divisor AND r.kind < l.divisor)"""
    # In `prefer` mode, the row path would send a request for the subquery of each row.
    with cluster.connect() as connection, cluster.connect(columnar="off") as pages:
        assert connection.execute(sql).fetchall() == pages.execute(sql).fetchall()
        assert "a larger scan with this join" in str(list_columnar_scans(connection, sql))


@pytest.mark.xfail(reason="a streaming join raises the error of a probe key", strict=False)
def test_a_late_failing_join_key_matches_only_rows_with_its_other_keys(session):
    template = """SELECT id, (SELECT count(*) FROM rules r
        WHERE r.kind = l.dealer_id AND r.amount = l.balance / {}) FROM loans l WHERE id % 4 = 0"""
    assert_rows_of_pages(session, template.format("l.divisor"), template.format("1"))


@pytest.mark.parametrize(
    "condition", ["l.dealer_id::int8 * 2 = d.id", "l.dealer_id * 2 = d.id::numeric"]
)
def test_a_correlated_top_n_with_a_computed_key_raises_no_error_of_another_key(session, condition):
    # The divisor is 0 only for the dealer 501.
    template = f"""SELECT sum((SELECT balance / {{0}} FROM loans l WHERE {condition}
        ORDER BY balance / {{0}} DESC LIMIT 1)) FROM dealers d WHERE d.id % 100 {{1}} 2"""
    assert_rows_of_pages(
        session, template.format("divisor", "= 2 +"), template.format("1", "= 2 +")
    )
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute(template.format("divisor", "="))


def test_a_reducer_raises_no_error_for_a_row_that_a_correlated_condition_excludes(session):
    template = """SELECT sum((SELECT count(*) FROM attributes a
        WHERE a.owner_id = o.id AND a.kind <> o.skipped_kind AND {})) FROM owners o"""
    [scan] = assert_rows_of_pages(
        session, template.format("a.value::int > 9"), template.format("length(a.value) > 1")
    )
    assert "keys" in scan["Relations"]
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        session.execute(template.replace("<>", "<=").format("a.value::int > 9"))


SKIPPED_EXISTS_SQL = """SELECT {} FROM loans l WHERE {} AND (divisor = 0 OR EXISTS (
    SELECT FROM {} o WHERE o.id = l.dealer_id AND o.id / l.divisor > l.balance))"""


def test_a_skipped_exists_raises_no_error_of_its_condition(session):
    sql = SKIPPED_EXISTS_SQL.format("count(*)", "id BETWEEN 9900 AND 10100", "loans")
    assert_rows_of_pages(session, sql)


@pytest.mark.parametrize(
    ("output", "condition"),
    [
        ("count(*)", "id BETWEEN 9900 AND 10100"),
        pytest.param("id", "true", marks=pytest.mark.xfail(reason="its error follows other rows")),
    ],
)
def test_a_skipped_exists_without_a_unique_key_raises_no_error(session, output, condition):
    sql = SKIPPED_EXISTS_SQL.format(output, condition, "dealers")
    actual = get_outcome(session, sql, set())
    assert actual.message == ""
    assert list_columnar_scans(session, sql)
    session.execute("SET lakeshared.columnar = off")
    assert actual == get_outcome(session, sql, set())


def test_a_late_unmatched_row_of_a_full_join_can_be_excluded(session):
    template = """SELECT l.id FROM (SELECT * FROM loans WHERE (id - 1) / {} >= 0) l
        FULL JOIN dealers d ON d.id = l.id WHERE coalesce(l.id, 0) % 50 = 7"""
    assert_rows_of_pages(session, template.format("divisor"), template.format("1"))


@pytest.mark.parametrize("divisor", ["l.id - 7", "o.dealer_id - 7"])
def test_a_row_with_two_failing_pairs_is_not_counted_twice(session, divisor):
    sql = """SELECT count(*), count(CASE WHEN d.id <> 7 THEN matched.id END)
        FROM dealers d LEFT JOIN (
            SELECT id FROM loans l WHERE id < 50 AND EXISTS (SELECT FROM loans o
                WHERE o.dealer_id = l.id AND o.id > l.id AND o.id / {} > 0)
        ) matched USING (id)"""
    outcome = get_outcome(session, sql.format(f"({divisor})"), set())
    expected = get_outcome(session, sql.format(f"nullif({divisor}, 0)"), set())
    assert outcome == expected or outcome.sqlstate == "22012"


def test_a_table_function_can_be_a_local_input(session):
    sql = """SELECT count(*) FROM loans JOIN XMLTABLE('/ids/id'
        PASSING '<ids><id>3</id><id>4</id></ids>' COLUMNS id int PATH '.') d ON d.id = dealer_id"""
    [scan] = assert_rows_of_pages(session, sql)
    assert "InitPlan" in scan["Relations"]


def test_a_row_that_the_transaction_deleted_needs_no_constant(session):
    with session.transaction(force_rollback=True):
        session.execute("DELETE FROM loans WHERE id = 10000")
        assert_rows_of_pages(
            session, "SELECT count(*) FROM loans WHERE divisor = 1 OR raise_error()"
        )


@pytest.mark.parametrize(
    "condition",
    [
        "id NOT IN (TABLE excluded_ids)",
        "id NOT IN (SELECT id FROM dealers WHERE id > (SELECT avg(id) FROM excluded_ids))",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT max(dealer_id) FROM loans WHERE dealer_id = 5 AND {}",
        "SELECT max('Y'), min(1) FROM loans WHERE {}",
        """SELECT n, (SELECT max(1) FROM loans WHERE id = n + 0 * balance AND {})
            FROM generate_series(4, 7) n""",
    ],
)
def test_the_extreme_of_a_constant_reads_a_local_input(session, template, condition):
    session.execute("CREATE TEMPORARY TABLE excluded_ids AS SELECT 5 AS id; ANALYZE excluded_ids")
    assert_rows_of_pages(session, template.format(condition))


@pytest.mark.parametrize("zone", ["Europe/Berlin", "America/Denver"])
def test_a_date_can_lie_beyond_the_range_of_timestamps(session, zone):
    session.execute(f"""DROP TABLE IF EXISTS contracts; SET TimeZone = '{zone}';
        CREATE TABLE contracts AS SELECT unnest('{{294276-12-31 23:59:59+00, infinity, -infinity,
            4714-11-24 00:00:00+00 BC, 2020-01-01 23:30+00, NULL}}'::timestamptz[]) AS valid_to""")
    assert_rows_of_pages(
        session, "SELECT valid_to::date::text FROM contracts GROUP BY valid_to::date"
    )
    for timestamp in ["valid_to::timestamp", f"(valid_to AT TIME ZONE '{zone}')"]:
        with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
            session.execute(f"SELECT count({timestamp}::date) FROM contracts")


def test_nested_masks_that_are_too_large_take_the_row_path(session):
    session.execute("""CREATE TABLE items AS SELECT id, id / 2 AS parent
        FROM generate_series(0, 59) id; ANALYZE items""")
    sql = "SELECT FROM items t9 WHERE t9.id = t8.id + 1000 AND 1 / t9.id > 0"
    for level in range(8, 0, -1):
        sql = f"""SELECT FROM items t{level}
            WHERE t{level}.parent + 1 = t{level - 1}.id AND NOT EXISTS ({sql})"""
    sql = f"SELECT count(*) FROM items t0 WHERE EXISTS ({sql})"
    status_path = Path(f"/proc/{session.info.backend_pid}/status")

    def read_peak_kib():
        return int(re.search(r"VmHWM:\s*(\d+)", status_path.read_text())[1])

    session.execute("SET lakeshared.columnar = off")
    expected, earlier_peak_kib = get_outcome(session, sql, set()), read_peak_kib()
    session.execute("SET lakeshared.columnar = prefer")
    actual = get_outcome(session, sql, set())
    assert read_peak_kib() - earlier_peak_kib < 100 * 1024
    assert actual == expected


@pytest.mark.xfail(
    reason="the scan fails because it cannot resume",
    raises=psycopg.errors.FeatureNotSupported,
    strict=False,
)
def test_a_failing_parameter_of_a_correlated_join_raises_its_own_error(session):
    session.execute("""SET join_collapse_limit = 1; SET enable_nestloop = off;
        SET lakeshared.min_columnar_table_size = 0; SET statement_timeout = '1min'""")
    sql = """SELECT 6 / o.amount FROM rules o WHERE (o.kind < ANY (
        SELECT r.kind FROM rules r RIGHT JOIN (VALUES (1), (2)) copies ON true
        WHERE r.amount = 6 / o.amount)) IS NOT false"""
    for mode in ["off", "prefer"]:
        session.execute(f"SET lakeshared.columnar = {mode}")
        with pytest.raises(psycopg.errors.DivisionByZero):
            session.execute(sql)
