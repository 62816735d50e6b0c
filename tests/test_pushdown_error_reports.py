"""Scan nodes report PostgreSQL's errors, with their text and without undue work."""

import pytest
from psycopg import errors

from harness.differential.compare import get_outcome, list_columnar_scans

# Each query that has this timeout needs about a second, and a slow algorithm needs many minutes.
TIMEOUT_SQL = "SET statement_timeout = '90s'"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--readers=0", "--scan-nodes=1", "--config=scan.worker_threads=2"
    )
    cluster.query("""CREATE TABLE payments AS
        SELECT id, 'P-' || id AS reference, id::numeric(12, 2) AS amount
        FROM generate_series(1, 1000000) id; ANALYZE payments""")
    return cluster


@pytest.fixture
def session(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute(f"SET lakeshared.columnar_startup_cost = 0; {TIMEOUT_SQL}")
        yield connection


def assert_outcome_of_pages(session, sql):
    session.execute("SET lakeshared.columnar = off")
    expected = get_outcome(session, sql, set())
    session.execute("SET lakeshared.columnar = prefer")
    assert get_outcome(session, sql, set()) == expected
    return expected


@pytest.mark.parametrize(
    ("encoding", "text"), [("LATIN1", "zwölf %41"), ("EUC_JP", "千円"), ("UTF8", "zwölf %41")]
)
def test_an_error_quotes_its_value_in_any_encoding(cluster, encoding, text):
    name = encoding.lower()
    cluster.query(f"""CREATE DATABASE {name} TEMPLATE template0 ENCODING {encoding}
        LOCALE_PROVIDER libc LOCALE 'C'""")
    with cluster.connect(name) as session:
        session.execute(f"""CREATE TYPE digit AS ENUM ('1');
            CREATE TABLE imports AS
            SELECT id, CASE id WHEN 29000 THEN '{text}' ELSE '1' END AS amount
            FROM generate_series(1, 30000) id; ANALYZE imports""")
        for sql in [
            "SELECT sum(amount::int) FROM imports",
            "SELECT id FROM imports WHERE amount::int > 0 LIMIT 29500",
            "SELECT count(amount::digit) FROM imports",
            "SELECT count(amount::jsonb) FROM imports",
            "SELECT count(*) FROM imports, json_array_elements(('[' || amount || ']')::json)",
            """SELECT json_object_agg_unique(amount, id ORDER BY id)
                FROM imports, generate_series(1, 2) WHERE id = 29000""",
        ]:
            # Scan nodes report no context.
            session.execute("SET lakeshared.columnar = off")
            expected = get_outcome(session, sql, set())
            session.execute("SET lakeshared.columnar = prefer")
            actual = get_outcome(session, sql, set())
            assert text[:2] in expected.message and actual.sqlstate == expected.sqlstate, sql
            assert actual.message.split("\nCONTEXT")[0] == expected.message.split("\nCONTEXT")[0]


@pytest.mark.parametrize("condition", ["true", "id + 1 > 0"])
def test_a_top_n_fails_at_its_first_failing_key(session, condition):
    sql = f"""SELECT id FROM payments, generate_series(1, 100) copy WHERE {condition}
        ORDER BY (reference || copy)::int LIMIT 10"""
    with pytest.raises(errors.InvalidTextRepresentation):
        session.execute(sql)


def test_many_excluded_rows_can_fail_in_a_function_process(session):
    sql = """SELECT count(*) FROM payments p JOIN payments q ON q.id = p.id + 1000000
        WHERE q.reference::int > 0 AND q.id % 2 = 0"""
    assert session.execute(sql).fetchall() == [(0,)]


def test_a_list_of_large_numerics_is_compared_without_expanding_them(session):
    values = ", ".join(f"{number * 7919 % 20011 - 10000}e131000" for number in range(20000))
    session.execute("CREATE TABLE prices AS SELECT id, amount FROM payments WHERE id < 99")
    session.execute("SET lakeshared.columnar = require")
    sql = f"SELECT id FROM prices WHERE amount IN ({values}, 5, 7.000, 'NaN')"
    assert sorted(session.execute(sql).fetchall()) == [(5,), (7,)]


@pytest.mark.parametrize("collation", ["", 'COLLATE "C"', 'COLLATE "und-x-icu"'])
def test_records_are_compared_in_the_collations_of_their_fields(session, collation):
    sql = f"""SELECT id FROM (SELECT id, (id % 50, 'p-'::text {collation}) AS old,
        (id / 990000 * 30 + 1, reference {collation}) AS new
        FROM payments WHERE id % 50 <> 1) changes WHERE new > old"""
    assert not assert_outcome_of_pages(session, sql).sqlstate


def test_a_function_sees_the_stored_size_of_a_numeric(session):
    session.execute("""CREATE FUNCTION get_size(numeric) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN pg_column_size($1); END';
        CREATE TABLE balances AS SELECT amount FROM payments WHERE id < 9000""")
    for sql in [
        "SELECT get_size(amount), get_size(amount + 1) FROM balances",
        "SELECT get_size(amount), count(*) FROM balances GROUP BY amount",
    ]:
        assert assert_outcome_of_pages(session, sql).rows
        assert list_columnar_scans(session, sql)


def test_a_function_sees_the_stored_size_of_a_numeric_with_plain_storage(session):
    session.execute("""CREATE FUNCTION get_stored_size(numeric) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN pg_column_size($1); END';
        CREATE TABLE plain_balances AS SELECT amount FROM payments WHERE id < 9000;
        ALTER TABLE plain_balances ALTER amount SET STORAGE PLAIN""")
    assert_outcome_of_pages(session, "SELECT sum(get_stored_size(amount)) FROM plain_balances")
    session.execute("""CREATE FUNCTION add_size(int, numeric) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN $1 + pg_column_size($2); END';
        CREATE AGGREGATE sum_sizes(numeric) (SFUNC = add_size, STYPE = int, INITCOND = 0)""")
    assert_outcome_of_pages(session, "SELECT sum_sizes(amount) FROM plain_balances")


@pytest.mark.parametrize(
    "body",
    [
        "LANGUAGE plpgsql AS 'BEGIN RETURN pg_catalog.PG_COLUMN_SIZE ($1); END'",
        "LANGUAGE plpgsql AS 'BEGIN RETURN \"Inner Size\"($1); END'",
        'SET work_mem = 999 RETURN "Inner Size"($1)',
        "LANGUAGE plpgsql AS 'BEGIN RETURN ### $1; END'",
        "LANGUAGE plpgsql AS 'BEGIN RETURN pg_column_size /* bytes */ ($1); END'",
        "LANGUAGE plpgsql AS 'BEGIN RETURN ($1).pg_column_size; END'",
        pytest.param(
            """LANGUAGE plpgsql AS 'BEGIN RETURN sign($1::short_numeric);
                EXCEPTION WHEN check_violation THEN RETURN -9; END'""",
            marks=pytest.mark.xfail(reason="the source does not name the constraint's function"),
        ),
    ],
    ids=["direct", "nested", "standard_body", "operator", "comment", "field", "domain"],
)
def test_a_function_sees_the_size_of_a_computed_numeric(session, body):
    with session.transaction(force_rollback=True):
        session.execute(f"""CREATE FUNCTION "Inner Size"(numeric) RETURNS int STABLE
                LANGUAGE plpgsql AS 'BEGIN RETURN pg_column_size($1); END';
            CREATE OPERATOR ### (RIGHTARG = numeric, FUNCTION = "Inner Size");
            CREATE DOMAIN short_numeric AS numeric CHECK (pg_column_size(VALUE) < 8);
            CREATE FUNCTION measure(numeric) RETURNS int STABLE {body};
            SET max_parallel_workers_per_gather = 0""")
        for sql in [
            "SELECT measure(max(amount)) FROM payments WHERE id = 7",
            "SELECT measure(amount + 1) FROM payments WHERE id < 99 GROUP BY amount + 1",
            "SELECT measure(coalesce(amount, 0)) FROM payments WHERE id < 99",
        ]:
            assert assert_outcome_of_pages(session, sql).rows


def test_a_cast_and_a_final_function_see_the_size_of_a_computed_numeric(session):
    with session.transaction(force_rollback=True):
        session.execute("""CREATE FUNCTION to_size(numeric) RETURNS oid STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN pg_column_size($1); END';
            CREATE AGGREGATE last_size(numeric)
                (SFUNC = numeric_larger, STYPE = numeric, FINALFUNC = to_size);
            CREATE FUNCTION measure(numeric) RETURNS oid STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN $1::oid; END';
            SET max_parallel_workers_per_gather = 0""")
        sql = """SELECT last_size(max(amount)) OVER (PARTITION BY id) FROM payments
            WHERE id = 7 GROUP BY id"""
        assert assert_outcome_of_pages(session, sql).rows
        session.execute("CREATE CAST (numeric AS oid) WITH FUNCTION to_size")
        sql = "SELECT measure(max(amount)) FROM payments WHERE id = 7"
        assert assert_outcome_of_pages(session, sql).rows


def test_another_function_of_a_numeric_leaves_its_aggregate_on_scan_nodes(session):
    session.execute("""CREATE FUNCTION format_amount(numeric) RETURNS text STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN CASE WHEN $1 < 0 THEN format_amount(-$1) ELSE round($1)::text END; END'""")
    [scan] = list_columnar_scans(session, "SELECT format_amount(max(amount)) FROM payments")
    assert "Pushed Aggregates" in scan


def test_the_filter_of_a_local_input_guards_its_select_list(session):
    session.execute("""CREATE TEMP TABLE rates (id int PRIMARY KEY, divisor int);
        INSERT INTO rates SELECT id, id - 99 FROM generate_series(0, 5000) id; ANALYZE rates""")
    sql = """SELECT count(*), sum(rate) FROM payments LEFT JOIN (
        SELECT id, coalesce(100 / divisor, 0) AS rate FROM rates WHERE abs(divisor) > 0
    ) valid_rates ON valid_rates.id = payments.id % 1000"""
    assert assert_outcome_of_pages(session, sql).rows


def test_row_of_a_local_input_that_the_join_excludes_raises_no_error(session):
    session.execute("""CREATE TEMP TABLE rates (id int PRIMARY KEY, divisor int);
        INSERT INTO rates SELECT id, id - 99 FROM generate_series(0, 5000) id; ANALYZE rates""")
    sql = """SELECT count(*) FROM payments JOIN rates ON rates.id = payments.id % 10
        WHERE 100 / divisor < 0 AND reference = 'P-7'"""
    assert session.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize(
    "condition",
    [
        "100 / divisor < 0",
        "100 / divisor < 0 AND rates.id <> 3 AND sqrt(divisor + 99) > 1",
        pytest.param(
            "pg_has_role('pg_monitor', CASE WHEN 100 / divisor < 0 THEN 'member' END)",
            marks=pytest.mark.xfail(reason="only PostgreSQL can evaluate the filter"),
        ),
    ],
)
def test_row_of_a_local_input_that_many_lookups_skip_raises_no_error(session, condition):
    session.execute("""CREATE TEMP TABLE rates (id int PRIMARY KEY, divisor int);
        INSERT INTO rates SELECT id, id - 99 FROM generate_series(0, 5000) id; ANALYZE rates;
        SET enable_hashjoin = off; SET enable_mergejoin = off""")
    sql = f"SELECT count(*) FROM payments JOIN rates ON rates.id = payments.id % 10 AND {condition}"
    assert_outcome_of_pages(session, sql)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT divisor, count(*) FROM payments JOIN rates ON {} GROUP BY 1",
        "SELECT count(*), count(rates.*), max(name) FROM payments LEFT JOIN rates ON {}",
        "SELECT count(*) FROM payments WHERE NOT EXISTS (SELECT FROM rates WHERE {})",
        "SELECT payments.id FROM payments WHERE EXISTS (SELECT FROM rates WHERE {})",
    ],
)
def test_scan_nodes_evaluate_the_filter_of_a_local_input_that_can_fail(session, template):
    session.execute("""CREATE TEMP TABLE rates (id int PRIMARY KEY, divisor int, name text);
        INSERT INTO rates SELECT id, id - 99, id FROM generate_series(0, 5000) id; ANALYZE rates;
        SET enable_hashjoin = off; SET enable_mergejoin = off""")
    condition = "rates.id = payments.id % {} AND 1000 / divisor < -10 AND name::int <> 20"
    sql = template.format(condition.format(90))
    assert assert_outcome_of_pages(session, sql).rows
    [scan] = list_columnar_scans(session, sql)
    assert "InitPlan" in scan["Relations"] and "Row Path Reason" not in scan
    outcome = assert_outcome_of_pages(session, template.format(condition.format(100)))
    assert outcome.sqlstate == "22012"
