"""The switch from a slow row plan to a columnar one, and the reasons that EXPLAIN gives."""

import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from bench.plan_choice import SHAPES, Timing, describe_violation, generate_query, load_tables
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans
from harness.wire_protocol import exchange_messages

SWITCH_LABEL = "First Plan Abandoned After"
# PostgreSQL expects to find five rows early in the index. Two are, and the others are at its end.
LATE_ROWS_SQL = """
    SELECT entry_id FROM entries WHERE entry_id + 0 NOT BETWEEN 3 AND 199990 ORDER BY 1 LIMIT 5
"""
LATE_ROWS = [(1,), (2,), (199991,), (199992,), (199993,)]
# The second plan is then estimated at a few microseconds, so no machine finishes the first one.
EAGER_SWITCH_SQL = """
    SET lakeshared.plan_switch_delay = 0; SET lakeshared.columnar_startup_cost = 5;
    SET lakeshared.min_columnar_table_size = '1MB'
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--readers=1", "--set=shared_preload_libraries=pg_stat_statements"
    )
    load_tables(cluster, 50_000)
    return cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(EAGER_SWITCH_SQL)
        yield connection


def explain_query(connection, sql, options="ANALYZE"):
    return connection.execute(f"EXPLAIN ({options}, FORMAT JSON) {sql}").fetchone()[0][0]


@pytest.mark.parametrize("role", ["writer", "reader"])
def test_a_switch_returns_each_row_of_the_snapshot_once(cluster, role):
    with cluster.connect() if role == "writer" else cluster.connect_to_reader() as connection:
        connection.execute(EAGER_SWITCH_SQL)
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert "ColumnarScan" not in str(explain_query(connection, LATE_ROWS_SQL, "COSTS"))
        cluster.query("INSERT INTO entries VALUES (0)")
        try:
            for is_prepared in [False] + [True] * 7:
                cursor = connection.execute(LATE_ROWS_SQL, prepare=is_prepared)
                assert (cursor.fetchall(), cursor.statusmessage) == (LATE_ROWS, "SELECT 5")
        finally:
            cluster.query("DELETE FROM entries WHERE entry_id = 0")
        plan = explain_query(connection, LATE_ROWS_SQL)
        assert SWITCH_LABEL in plan and "Pushed Limit" in str(plan)


def test_a_statement_that_keeps_switching_skips_the_trial_in_all_sessions(cluster):
    def has_switched(sleep_seconds):
        # The planner would evaluate a call with constant arguments.
        sql = LATE_ROWS_SQL.replace("WHERE", f"WHERE (SELECT sleep_for({sleep_seconds})) AND")
        with cluster.connect() as connection:
            connection.execute(f"{EAGER_SWITCH_SQL}; SET lakeshared.plan_switch_delay = '900ms'")
            return SWITCH_LABEL in explain_query(connection, sql)

    cluster.query("""CREATE FUNCTION sleep_for(seconds int) RETURNS bool LANGUAGE plpgsql STABLE
                     AS 'BEGIN PERFORM pg_sleep(seconds); RETURN true; END'""")
    assert [has_switched(seconds) for seconds in (1, 1, 0, 0)] == [True] * 4


def test_each_kind_of_destination_gets_the_rows_of_the_second_plan(connection):
    connection.execute(f"""
        CREATE TEMPORARY TABLE stored AS {LATE_ROWS_SQL};
        CREATE FUNCTION pg_temp.in_sql() RETURNS SETOF int LANGUAGE sql STABLE
        AS $${LATE_ROWS_SQL}$$;
        CREATE FUNCTION pg_temp.in_plpgsql(bound int) RETURNS SETOF int LANGUAGE plpgsql
        AS $$BEGIN RETURN QUERY {LATE_ROWS_SQL.replace("199990", "bound")}; END$$
    """)
    for sql in ("TABLE stored", "SELECT pg_temp.in_sql()", "SELECT pg_temp.in_plpgsql(199990)"):
        assert connection.execute(sql).fetchall() == LATE_ROWS
    with connection.cursor().copy(f"COPY ({LATE_ROWS_SQL}) TO STDOUT") as copy:
        assert [(int(value),) for (value,) in copy.rows()] == LATE_ROWS


@pytest.mark.parametrize(
    ("setup_sql", "sql"),
    [
        ("SET lakeshared.plan_switch_delay = -1", LATE_ROWS_SQL),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE", LATE_ROWS_SQL),
        ("BEGIN; ALTER TABLE entries ADD rank float8 DEFAULT random()", LATE_ROWS_SQL),
        ("", LATE_ROWS_SQL.replace("WHERE", "WHERE random() < 2 AND")),
        ("", "SELECT sum(amount) FROM entries WHERE entry_id < 9"),
    ],
)
def test_the_first_plan_is_kept(connection, setup_sql, sql):
    connection.execute(setup_sql)
    assert SWITCH_LABEL not in explain_query(connection, sql)
    connection.rollback()


def assert_bound_query_ignores_change(cluster, role, sql, change, is_same_session=False):
    """`change` runs between Bind and Execute of `sql`, whose result is 49991."""
    with cluster.connect() if role == "writer" else cluster.connect_to_reader() as connection:
        connection.execute(f"BEGIN; {EAGER_SWITCH_SQL}")
        assert SWITCH_LABEL in explain_query(connection, sql)
        with socket.socket(fileno=os.dup(connection.fileno())) as stream:
            stream.settimeout(60)
            parse = (b"P", b"\0" + sql.encode() + bytes(3))
            exchange_messages(stream, parse, (b"B", b"first\0" + bytes(7)))
            (connection.execute if is_same_session else cluster.query)(change)
            # A new lock makes the session accept invalidations.
            connection.execute("TABLE staged")
            reply = exchange_messages(stream, (b"E", b"first" + bytes(5)))
    assert reply.get(b"D", b"").endswith(b"49991"), reply


@pytest.mark.parametrize(
    ("role", "change"),
    [
        ("writer", "DELETE FROM staged; ALTER TABLE staged INHERIT postings"),
        ("writer", "CREATE OR REPLACE FUNCTION get_bound() RETURNS int IMMUTABLE RETURN 49000"),
        ("reader", "CREATE OR REPLACE FUNCTION get_bound() RETURNS int IMMUTABLE RETURN 49000"),
    ],
    ids=["inheritance", "function", "function_on_reader"],
)
def test_a_bound_query_ignores_later_ddl(cluster, role, change):
    cluster.query("""DROP TABLE IF EXISTS postings, staged CASCADE;
        CREATE TABLE postings (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        CREATE TABLE archived (PRIMARY KEY (id)) INHERITS (postings);
        INSERT INTO postings SELECT generate_series(1, 50000); ANALYZE postings, archived;
        CREATE TABLE staged (LIKE postings); INSERT INTO staged VALUES (0);
        CREATE OR REPLACE FUNCTION get_bound() RETURNS int IMMUTABLE RETURN 49990""")
    sql = "SELECT id FROM postings WHERE id + 0 NOT BETWEEN 1 AND get_bound() ORDER BY 1 LIMIT 1"
    assert_bound_query_ignores_change(cluster, role, sql, change)


@pytest.mark.parametrize("role", ["writer", "reader"])
@pytest.mark.parametrize(
    "change",
    [
        """ALTER SCHEMA live RENAME TO retired; CREATE SCHEMA live;
            CREATE TABLE live.postings AS TABLE retired.postings; ANALYZE live.postings""",
        "ALTER DOMAIN live.posting_id ADD CHECK (VALUE < 5)",
    ],
    ids=["schema", "domain"],
)
def test_a_bound_query_ignores_later_ddl_on_other_objects(cluster, role, change):
    cluster.query("""DROP SCHEMA IF EXISTS live, retired CASCADE; CREATE SCHEMA live;
        CREATE TABLE live.postings (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        INSERT INTO live.postings SELECT generate_series(1, 50000); ANALYZE live.postings;
        CREATE DOMAIN live.posting_id AS int; CREATE TABLE IF NOT EXISTS staged ();
        CREATE FUNCTION live.list_postings() RETURNS TABLE (id int) STABLE
        LANGUAGE sql AS 'TABLE live.postings'""")
    sql = """SELECT id::live.posting_id FROM live.list_postings() p
        WHERE id + 0 NOT BETWEEN 1 AND 49990 ORDER BY p.id LIMIT 1"""
    assert_bound_query_ignores_change(cluster, role, sql, change)


@pytest.mark.parametrize("change", ["search_path = tenant, public", "TimeZone = 'Etc/GMT-14'"])
def test_a_bound_query_ignores_later_settings(cluster, change):
    cluster.query("""DROP TABLE IF EXISTS invoices; DROP SCHEMA IF EXISTS tenant CASCADE;
        CREATE TABLE invoices (id int PRIMARY KEY, due_time timestamptz DEFAULT '2020-01-01')
        WITH (autovacuum_enabled = off); INSERT INTO invoices SELECT generate_series(1, 50000);
        CREATE SCHEMA tenant; CREATE TABLE tenant.invoices (LIKE invoices);
        ANALYZE invoices; CREATE TABLE IF NOT EXISTS staged ();
        CREATE OR REPLACE FUNCTION list_invoices() RETURNS TABLE (id int) STABLE
        LANGUAGE sql AS $$SELECT id FROM invoices WHERE due_time = '2020-01-01'$$""")
    sql = "SELECT id FROM list_invoices() WHERE id + 0 NOT BETWEEN 1 AND 49990 ORDER BY 1 LIMIT 1"
    assert_bound_query_ignores_change(cluster, "writer", sql, f"SET {change}", is_same_session=True)


# For each setting, its values at planning and at execution, and an expression that depends on it.
PLANNING_SETTINGS = {
    "TimeZone": ("UTC", "Etc/GMT-14", "extract(epoch FROM timestamptz '2020-01-01')"),
    "timezone_abbreviations": ("Default", "India", "timestamptz '2020-01-01 00:00 IST'"),
    "DateStyle": ("ISO, MDY", "ISO, DMY", "date '01/02/2020'"),
    "IntervalStyle": ("postgres", "sql_standard", "extract(epoch FROM interval '-1 2:00:00')"),
    "extra_float_digits": ("1", "-10", "pi()"),
    "bytea_output": ("hex", "escape", "bytea 'a'"),
    "array_nulls": ("on", "off", "('{NULL}'::text[])[1] IS NULL"),
    "quote_all_identifiers": ("off", "on", "quote_ident('a')"),
    "xmloption": ("content", "document", "xml 'a'"),
    "standard_conforming_strings": ("on", "off", r"length('\\')"),
    "backslash_quote": ("on", "off", r"E'\''"),
    "transform_null_equals": ("off", "on", "(1 = NULL) IS NULL"),
    "lc_monetary": ("C", "tr_TR.UTF-8", "money '1,25'"),
    "lc_numeric": ("C", "tr_TR.UTF-8", "fold_constant($$to_char(1.5, '9D9')$$)"),
    "lc_time": ("C", "tr_TR.UTF-8", "fold_constant($$to_char(date '2020-01-01', 'TMMonth')$$)"),
    "xmlbinary": ("base64", "hex", "fold_constant($$xmlelement(NAME a, bytea 'a')$$)"),
    "default_text_search_config": ("english", "simple", "fold_constant($$to_tsvector('loans')$$)"),
}


@pytest.mark.parametrize("name", PLANNING_SETTINGS)
def test_a_cached_plan_keeps_the_constants_of_its_settings(cluster, connection, name):
    first_value, second_value, expression = PLANNING_SETTINGS[name]
    # Without autovacuum, nothing invalidates the cached plans.
    cluster.query(f"""DROP TABLE IF EXISTS tickets;
        CREATE TABLE tickets (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        INSERT INTO tickets SELECT generate_series(1, 50000); ANALYZE tickets;
        CREATE OR REPLACE FUNCTION fold_constant(sql text, OUT result text) IMMUTABLE
        LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || sql INTO result; END$$;
        CREATE OR REPLACE FUNCTION get_constant() RETURNS text STABLE
        LANGUAGE sql AS $body$SELECT ({expression})::text$body$""")
    results = []
    with cluster.connect(columnar="off") as pages:
        for session in (pages, connection):
            session.execute(f"""SET {name} = '{first_value}'; PREPARE find_ticket AS
                SELECT get_constant() FROM tickets WHERE id + 0 NOT BETWEEN 1 AND 49990
                ORDER BY id LIMIT 1; EXECUTE find_ticket; SET {name} = '{second_value}'""")
            results.append(session.execute("EXECUTE find_ticket").fetchall())
    assert results[1] == results[0]
    connection.execute(f"SET {name} = '{first_value}'")
    assert SWITCH_LABEL in explain_query(connection, "EXECUTE find_ticket")


@pytest.mark.parametrize("plan_cache_mode", ["force_generic_plan", "force_custom_plan"])
def test_a_query_ignores_ddl_during_its_wait_for_an_index(cluster, connection, plan_cache_mode):
    """A generic plan waits for the lock in the executor, and a custom plan in the planner."""
    connection.execute(f"""DROP TABLE IF EXISTS receipts, drafts CASCADE;
        CREATE TABLE receipts (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
        INSERT INTO receipts SELECT generate_series(1, 50000); ANALYZE receipts;
        CREATE TABLE drafts (LIKE receipts); INSERT INTO drafts VALUES (0);
        SET plan_cache_mode = {plan_cache_mode}; PREPARE find_receipt (int) AS
        SELECT id FROM receipts WHERE id + 0 NOT BETWEEN 1 AND $1 ORDER BY 1 LIMIT 1""")
    sql = "EXECUTE find_receipt(49990)"
    assert connection.execute(sql).fetchall() == [(49991,)]
    with ThreadPoolExecutor() as executor, cluster.connect() as migration:
        with migration.transaction():
            migration.execute("""REINDEX INDEX receipts_pkey;
                DELETE FROM drafts; ALTER TABLE drafts INHERIT receipts""")
            result = executor.submit(connection.execute, sql)
            waiting_sql = f"SELECT unnest(pg_blocking_pids({connection.info.backend_pid}))"
            wait_until(lambda: cluster.query(waiting_sql), "the query waits for the index lock")
        assert result.result().fetchall() == [(49991,)]


def test_a_streaming_plan_is_tried_below_a_small_limit(connection):
    sql = """
        SELECT balance FROM entries e JOIN accounts USING (account_id)
        WHERE entry_id % 1 = 0 AND day % 1 = 0 LIMIT 5
    """
    connection.execute("SET lakeshared.plan_switch_delay = '1h'")
    assert not list_columnar_scans(connection, sql)
    connection.execute("SET lakeshared.plan_switch_delay = -1")
    assert list_columnar_scans(connection, sql)


def test_a_streaming_loop_is_tried_although_its_inner_table_is_large(connection):
    sql = SHAPES["skewed_exists"].format(accounts="true") + " ORDER BY 1 LIMIT 5"
    connection.execute("SET lakeshared.plan_switch_delay = '1h'")
    assert not list_columnar_scans(connection, sql)
    # No entry matches, so the loop would compare each pair of rows.
    connection.execute(EAGER_SWITCH_SQL)
    sql = sql.replace("e.account_id <> a.account_id", "e.account_id * 0 <> a.account_id * 0")
    assert SWITCH_LABEL in explain_query(connection, sql)


def test_filters_without_statistics_do_not_prevent_a_semi_join_reduction(cluster):
    filters = {"accounts": "account_id < 200", "entries": "entry_id % 1 = 0 AND day % 1 = 0"}
    sql = f"SELECT count(*) FROM ({SHAPES['scalar_subquery'].format(**filters)}) q"
    with cluster.connect() as connection:
        [scan] = list_columnar_scans(connection, sql)
    assert ") keys" in scan["Relations"]


def test_a_large_result_is_complete_and_ordered(connection):
    connection.execute("RESET ALL; SET lakeshared.plan_switch_delay = '1h'")
    rows = connection.execute("SELECT entry_id FROM entries ORDER BY 1 LIMIT 150000").fetchall()
    assert rows == [(number,) for number in range(1, 150001)]


def test_a_switch_follows_an_error_in_an_earlier_trial(connection):
    with pytest.raises(errors.DivisionByZero):
        connection.execute(LATE_ROWS_SQL.replace("+ 0", "+ 0 / (entry_id - 100)"))
    assert SWITCH_LABEL in explain_query(connection, LATE_ROWS_SQL)


def test_a_nested_loop_above_a_one_row_estimate_is_replaced(connection):
    sql = """
        WITH t AS MATERIALIZED (SELECT account_id FROM entries WHERE kind = 'late' OFFSET 1)
        SELECT count(*) FROM t x JOIN t y USING (account_id)
    """
    assert "Nested Loop" in str(explain_query(connection, sql, "COSTS"))
    assert "Nested Loop" not in str(explain_query(connection, sql))


@pytest.mark.parametrize(
    ("shape", "expected_text"),
    [("all", "extremes"), ("skewed_exists", "extremes"), ("small_subquery", "subplan_")],
)
def test_a_subquery_is_not_evaluated_for_each_pair_of_rows(cluster, shape, expected_text):
    sql = SHAPES[shape].format(accounts="true", number=960)
    with cluster.connect() as automatic, cluster.connect(columnar="off") as pages:
        [scan] = list_columnar_scans(automatic, sql)
        assert expected_text in scan["Relations"] and "Row Path Reason" not in scan
        assert sorted(automatic.execute(sql)) == sorted(pages.execute(sql))


def test_an_early_matching_exists_sends_no_request_for_each_outer_row(cluster):
    sql = """SELECT count(*) FROM generate_series(1, 100) id WHERE id = 5 OR EXISTS (
        SELECT FROM entries WHERE entry_id % 2 = id % 2 AND entry_id % 3 = id % 3
        AND entry_id % 5 = id % 5 AND entry_id <> id)"""
    with cluster.connect() as connection:
        assert all(scan["Actual Loops"] <= 1 for scan in list_columnar_scans(connection, sql))


@pytest.mark.parametrize("shape", sorted(SHAPES.keys() - {"cte", "small_subquery"}))
def test_generated_queries_have_one_answer(cluster, connection, shape):
    with cluster.connect(columnar="prefer") as reference:
        for seed in range(3):
            sql = generate_query(random.Random(f"{shape} {seed}"), shape)
            assert connection.execute(sql).fetchall() == reference.execute(sql).fetchall(), sql


def test_the_performance_differential_detects_each_violation():
    timings = {"off": Timing(100, [(1,)]), "prefer": Timing(900, None)}
    for milliseconds, rows, expected in [
        (250, [(1,)], None),
        (251, [(1,)], "SLOW"),
        (1, [], "WRONG"),
    ]:
        assert describe_violation(timings | {"auto": Timing(milliseconds, rows)}) == expected


@pytest.mark.parametrize(
    ("sql", "expected_lines"),
    [
        ("SELECT count(*) FROM entries", []),
        ("SELECT * FROM entries WHERE entry_id = 1", ["scan of entries: the estimated cost"]),
        (
            "SELECT max(xmin::text) FROM entries",
            [
                "aggregation: scan nodes do not support",
                "scan of entries: scan nodes do not support this use of a system",
            ],
        ),
        (
            "SELECT amount FROM entries WHERE amount > 999"
            " UNION ALL SELECT rate FROM rates ORDER BY 1",
            ["sort: ", "select list: ", "scan of rates: the table is below"],
        ),
        (
            "UPDATE entries SET day = 0",
            ["write or row lock: ", "scan of entries: the estimated cost"],
        ),
    ],
)
def test_explain_gives_a_reason_for_each_operation_in_postgres(cluster, sql, expected_lines):
    with cluster.connect() as connection:
        connection.execute("SET max_parallel_workers_per_gather = 0")
        lines = explain_query(connection, sql, "VERBOSE").get("Runs in PostgreSQL", [])
    assert [
        line[: len(text)] for line, text in zip(lines, expected_lines, strict=True)
    ] == expected_lines


def test_a_reader_probes_many_uncached_partitions_only_if_it_can_prefetch(start_cluster):
    cluster = start_cluster("--readers=1", "--set=shared_buffers=4MB")
    load_ledger_concurrently(cluster.dsn, 20_000, 300_000, seed=1, is_partitioned=True)
    history_sql = "SELECT amount FROM payments WHERE loan_id = 7 ORDER BY paid_at LIMIT 12"
    total_sql = "SELECT sum(amount) FROM loans LEFT JOIN payments USING (loan_id) WHERE loan_id = 7"
    with cluster.connect_to_reader() as reader, cluster.connect() as writer:
        for sql in (history_sql, total_sql):
            list_sql = sql.replace("loan_id = 7", "payments.loan_id IN (7, 8)")
            assert len(list_columnar_scans(reader, list_sql)) == 1
            assert not list_columnar_scans(reader, sql)
            assert not list_columnar_scans(writer, sql)
            assert reader.execute(sql).fetchall() == writer.execute(sql).fetchall()
        assert not list_columnar_scans(reader, f"{total_sql} AND paid_at < '2024-02-01'")
