"""A row that a query excludes raises no error, and a cursor moves as it does in PostgreSQL."""

import re

import pytest
from psycopg import errors, pq

from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE TABLE events AS SELECT n AS id, n % 3 AS kind, n::text AS name
    FROM generate_series(1, 30000) n;
    CREATE TABLE filters AS SELECT unnest('{all,11}'::text[]) AS max_id;
    CREATE TABLE kinds AS SELECT generate_series(0, 2) AS kind;
    CREATE FUNCTION raise_custom_error() RETURNS int STABLE PARALLEL SAFE LANGUAGE plpgsql
        AS $$BEGIN RAISE 'no value' USING ERRCODE = 'PT401', TABLE = 'events'; END$$;
    CREATE UNLOGGED TABLE staged_events AS TABLE events;
    ANALYZE
"""
# Scan nodes cannot read `staged_events`, so it gets a Gather node.
PARALLEL_SETTINGS_SQL = """
    SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0;
    SET max_parallel_workers_per_gather = 2; SET statement_timeout = '60s'
"""
# Each raises an error if a row reaches it.
FAILING_CONDITIONS = [
    "id < (SELECT kind FROM kinds)",
    "id < (SELECT max(max_id) FROM filters)::int",
    "id + current_setting('TimeZone')::int > 0",
    "id = ANY (ARRAY(SELECT max_id::int FROM filters))",
    "name LIKE (SELECT max_id FROM filters)",
    "id + raise_custom_error() > 0",
]
# With 0, no row reaches the condition. With 29999, the last row does.
GUARDED_QUERIES = [
    "SELECT count(*) FROM events WHERE id <> {0} OR {1}",
    "SELECT id FROM events WHERE id <> {0} OR {1}",
    "SELECT count(*) FROM events WHERE id BETWEEN {0} AND {0} AND {1}",
    "SELECT sum(({1})::int) FILTER (WHERE id = {0}) FROM events",
    "SELECT bool_or({1}) FROM events WHERE id = {0}",
    "SELECT count(CASE WHEN id = {0} THEN {1} END) FROM events",
    "SELECT count(coalesce(nullif(id = {0}, true), {1})) FROM events",
    "SELECT id FROM events GROUP BY id, name HAVING max(id) <> {0} OR {1}",
    "SELECT count(*) FROM events JOIN kinds USING (kind) WHERE id <> {0} OR {1}",
    "SELECT id FROM events WHERE id = {0} GROUP BY id HAVING sum(kind) > (TABLE kinds)",
]
UNION_SQL = "SELECT id FROM events WHERE id < 4 UNION ALL SELECT id FROM events WHERE id > 29997"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def columnar(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        yield connection


def assert_same_outcome(cluster, columnar, sql):
    with cluster.connect(columnar="off") as pages:
        expected = get_outcome(pages, sql, set())
    assert get_outcome(columnar, sql, set()) == expected
    return expected


# Each divides by zero for the events of kind 0, which the condition on `k.kind` can exclude.
EXCLUDING_QUERIES = {
    "conjunct": "SELECT count(*) FROM events k WHERE id / kind > 9 AND {} AND id + 0 + 0 > 0",
    "probe_filter": """SELECT id FROM events e JOIN kinds k USING (kind)
        WHERE id / e.kind < 9 AND {}""",
    "both_filters": """SELECT count(*) FROM events e JOIN events k USING (id)
        WHERE 9 / e.kind > 0 AND 9 / (k.id % 3) > 0 AND {}""",
    "join_condition": """SELECT count(*) FROM events e JOIN events o
        ON o.id = e.id AND o.id / e.kind > 9 JOIN kinds k ON k.kind = e.kind WHERE {}""",
    "function_process": """SELECT count(*) FROM events e JOIN kinds k ON k.kind::text = e.kind::text
        WHERE id < 99 AND '1 day'::interval / e.kind > '13 hours' AND {}""",
    "semi_join": """SELECT * FROM kinds k WHERE {} AND EXISTS (
        SELECT FROM events e WHERE e.kind = k.kind AND id / e.kind > 20000)""",
    "anti_join": """SELECT * FROM kinds k WHERE {} AND NOT EXISTS (
        SELECT FROM events e WHERE e.kind = k.kind AND id / e.kind > 20000)""",
    "left_join": """SELECT count(*), count(id) FROM kinds k
        LEFT JOIN events e ON e.kind = k.kind AND id / e.kind > 20000 WHERE {}""",
    "groups": """SELECT * FROM (SELECT kind, sum(id / kind) FROM events GROUP BY 1) s
        JOIN kinds k USING (kind) WHERE {}""",
    "conditional_subquery": """SELECT sum(CASE WHEN {} THEN
        (SELECT sum(id / kind) FROM events e WHERE e.kind = k.kind) END) FROM kinds k""",
    "lateral_top_n": """SELECT * FROM kinds k, LATERAL (
        SELECT id FROM events e WHERE e.kind = k.kind ORDER BY id / kind LIMIT 2) s WHERE {}""",
    "group_key": """SELECT * FROM (SELECT kind, 9 / kind, id % 5 + 1, count(*) FROM events
        GROUP BY 1, 2, 3) s JOIN kinds k USING (kind) WHERE {}""",
    "distinct_rows": """SELECT * FROM (SELECT DISTINCT kind, 9 / kind FROM events) s
        JOIN kinds k USING (kind) WHERE {}""",
    "partition_key": """SELECT sum(rank) FROM kinds k JOIN (
        SELECT kind, rank() OVER (PARTITION BY kind, id % 9 / kind ORDER BY id) FROM events) s
        USING (kind) WHERE {}""",
    "full_join": """SELECT count(*), count(e.id), count(k.id)
        FROM (SELECT * FROM events WHERE id < 900) e
        FULL JOIN (SELECT * FROM events WHERE id > 999 AND id / kind > 600) k ON e.id + 1200 = k.id
        WHERE coalesce({}, e.kind > 0)""",
}


@pytest.mark.parametrize("name", EXCLUDING_QUERIES)
def test_only_a_row_that_reaches_the_result_raises_its_error(cluster, columnar, name):
    sql = EXCLUDING_QUERIES[name].format("k.kind + 0 + 0 + 0 > 0")
    safe_sql = re.sub(r"/ ([\w.]+|\(.*?\))", r"/ nullif(\1, 0)", sql)
    with cluster.connect(columnar="off") as pages:
        expected = get_outcome(pages, safe_sql, set())
    assert expected.rows and get_outcome(columnar, sql, set()) == expected
    scan = list_columnar_scans(columnar, sql)[0]
    assert not {"Row Path Reason", "Filter", "Not Pushed Down"} & scan.keys()
    with pytest.raises(errors.DivisionByZero):
        columnar.execute(EXCLUDING_QUERIES[name].format("k.kind + 0 + 0 + 0 >= 0"))


@pytest.mark.parametrize(
    "expression",
    [
        "id::numeric(3, 1)",
        "(id + 1)::numeric(2, 2)",
        "('x' || name)::jsonb",
        "('13/13/' || id)::date",
    ],
)
def test_an_error_has_its_detail_and_hint(columnar, expression):
    fields = []
    for mode in ["off", "require"]:
        columnar.execute(f"SET lakeshared.columnar = {mode}")
        with pytest.raises(errors.DataError) as error:
            columnar.execute(f"SELECT count({expression}) FROM events WHERE id = 2000")
        report = error.value.diag
        fields.append((report.message_primary, report.message_detail, report.message_hint))
    assert fields[0] == fields[1] and any(fields[0][1:])


def test_a_row_beyond_a_top_n_raises_no_error(columnar):
    sql = "SELECT id FROM events WHERE 9 / kind > 0 ORDER BY id LIMIT "
    assert columnar.execute(sql + "2").fetchall() == [(1,), (2,)]
    with pytest.raises(errors.DivisionByZero):
        columnar.execute(sql + "3")


@pytest.mark.parametrize(
    ("subquery", "expected_counts"),
    [
        ("count(*) FROM events WHERE f.max_id = 'all' OR id < f.max_id::int", [10, 30000]),
        ("count(*) FROM events WHERE f.max_id <> 'all' AND id < f.max_id::int", [10, 0]),
        ("count(id + f.max_id::int) FILTER (WHERE f.max_id <> 'all') FROM events", [30000, 0]),
        ("count(CASE WHEN f.max_id <> 'all' THEN id + f.max_id::int END) FROM events", [30000, 0]),
    ],
)
def test_a_guarded_outer_reference_raises_no_error(columnar, subquery, expected_counts):
    sql = f"SELECT (SELECT {subquery}) FROM filters f ORDER BY max_id"
    assert [count for (count,) in columnar.execute(sql)] == expected_counts
    [scan] = [scan for scan in list_columnar_scans(columnar, sql) if "events" in scan["Relations"]]
    assert "Row Path Reason" not in scan


@pytest.mark.parametrize("template", GUARDED_QUERIES)
def test_a_constant_raises_its_error_only_if_a_row_reaches_it(cluster, columnar, template):
    for condition in FAILING_CONDITIONS:
        sql = template.format(0, condition)
        assert assert_same_outcome(cluster, columnar, sql).sqlstate is None
        scan = list_columnar_scans(columnar, sql)[0]
        assert not {"Row Path Reason", "Filter", "Not Pushed Down"} & scan.keys(), sql
        assert assert_same_outcome(cluster, columnar, template.format(29999, condition)).sqlstate


@pytest.mark.parametrize("condition", FAILING_CONDITIONS)
def test_a_condition_without_columns_guards_the_inputs_of_a_join(cluster, columnar, condition):
    sql = f"""
        SELECT count(*) FROM events JOIN kinds USING (kind)
        WHERE {condition} AND (SELECT count(*) FROM kinds) =
    """
    assert assert_same_outcome(cluster, columnar, f"{sql} 1").sqlstate is None
    assert assert_same_outcome(cluster, columnar, f"{sql} 3").sqlstate


def test_a_subquery_runs_once_and_only_if_a_row_reaches_it(columnar):
    columnar.execute("CREATE TEMPORARY SEQUENCE calls")
    sql = "SELECT count(*) FROM events WHERE id > {} OR id = (SELECT nextval('calls'))"
    assert columnar.execute(sql.format(0)).fetchall() == [(30000,)]
    assert columnar.execute(sql.format(10)).fetchall() == [(29991,)]
    assert columnar.execute("SELECT currval('calls')").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "subquery",
    [
        "count(*) FROM events e WHERE e.kind = k.kind AND id + raise_custom_error() > 0",
        "count(*) FROM events e WHERE e.kind = k.kind AND pg_has_role('missing', 'member')",
        "count(id + raise_custom_error()) FROM events e WHERE e.kind = k.kind",
    ],
)
def test_a_function_in_an_unreached_subquery_is_not_called(cluster, columnar, subquery):
    sql = f"SELECT CASE WHEN kind < 0 THEN (SELECT {subquery}) END FROM kinds k"
    assert assert_same_outcome(cluster, columnar, sql).sqlstate is None


def test_an_unconditional_subquery_with_a_catalog_function_is_a_join(cluster, columnar):
    sql = """SELECT sum(coalesce((SELECT sum(id) FROM events e
        WHERE e.kind = k.kind AND pg_has_role('pg_monitor', 'member')), 0)) FROM kinds k"""
    assert assert_same_outcome(cluster, columnar, sql).sqlstate is None
    assert "subplan_" in list_columnar_scans(columnar, sql)[0]["Relations"]


def test_an_earlier_condition_guards_a_function_in_a_subquery(cluster, columnar):
    sql = """SELECT count(*) FROM kinds WHERE kind IS NULL
        AND kind NOT IN (SELECT id FROM events WHERE raise_custom_error()::bool)"""
    assert assert_same_outcome(cluster, columnar, sql).sqlstate is None


@pytest.mark.parametrize(
    "template",
    [
        "events e JOIN staged_events s ON s.id = e.id AND 1 / s.kind > 0 WHERE {}",
        "events e LEFT JOIN raise_custom_error() id USING (id) WHERE {}",
        "events e LEFT JOIN events o ON o.id = e.id AND o.kind > (TABLE kinds) WHERE {}",
        "events e LEFT JOIN kinds k ON k.kind = id AND k.kind + raise_custom_error() > 0 WHERE {}",
        """(SELECT * FROM events e WHERE {} OFFSET 0) e
            WHERE id NOT IN (SELECT 1 / kind FROM staged_events)""",
        """events e WHERE {} AND id > (SELECT sum(id) FROM events o
            WHERE o.kind = e.kind AND pg_has_role('missing', 'member'))""",
    ],
)
def test_an_empty_join_input_guards_the_other_one(cluster, columnar, template):
    sql = "SELECT count(*), max(e.name) FROM " + template
    assert assert_same_outcome(cluster, columnar, sql.format("e.id + 0 < 0")).sqlstate is None
    scan = list_columnar_scans(columnar, sql.format("e.id + 0 < 0"))[0]
    assert "JOIN" in scan["Relations"] and "Row Path Reason" not in scan
    assert assert_same_outcome(cluster, columnar, sql.format("e.id + 0 < 9")).sqlstate


def test_a_constant_of_an_unreached_join_input_keeps_its_value_elsewhere(cluster, columnar):
    condition = "kind >= pg_has_role('pg_monitor', 'member')::int"
    sql = f"""SELECT count(*), count(o.id) FROM kinds k LEFT JOIN (
            (SELECT id FROM events WHERE id + 0 < 0) e JOIN events o USING (id)
        ) ON o.id = k.kind AND o.{condition}
        LEFT JOIN events l ON l.id = k.kind AND l.{condition} GROUP BY l.id"""
    assert assert_same_outcome(cluster, columnar, sql).rows.total() == 3


@pytest.mark.parametrize("mode", ["prefer", "require"])
def test_a_limit_guards_the_rows_after_it(cluster, columnar, mode):
    cluster.query("""CREATE TABLE IF NOT EXISTS readings WITH (parallel_workers = 0)
        AS SELECT generate_series(1, 600000) AS id""")
    columnar.execute(f"SET lakeshared.columnar = {mode}")
    sql = "SELECT id FROM readings WHERE (id + 1 / (id - 599999)) % 50000 = 7 LIMIT 12"
    for _ in range(5):
        assert assert_same_outcome(cluster, columnar, sql).rows.total() == 12


def test_a_limit_guards_the_later_rows_of_a_local_input(cluster, columnar):
    sql = """SELECT 1 FROM staged_events s JOIN kinds k USING (kind)
        WHERE 1 / (s.id - 30000) <= 0 LIMIT 5000"""
    assert assert_same_outcome(cluster, columnar, sql).sqlstate is None


def test_an_index_guards_the_rows_that_it_skips(cluster, columnar):
    columnar.execute("""CREATE TABLE samples AS SELECT generate_series(1, 600000) AS id;
        CREATE INDEX ON samples ((id + 0 + 0 + 0 + 0)); ANALYZE samples;
        CREATE FUNCTION copy_value(int) RETURNS int STABLE
        LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        SET lakeshared.columnar = auto; SET max_parallel_workers_per_gather = 0""")
    # A sequential scan tests the cheaper condition first.
    sql = """SELECT id FROM samples
        WHERE 1 / (id - {}) <= 0 AND id + 0 + 0 + 0 + 0 < 100000"""
    for template in [
        sql,
        # PostgreSQL evaluates the last filter, so the scan must return more rows than the LIMIT.
        sql + " AND copy_value(id) = 30000 LIMIT 5000",
        sql + " AND id % 5 IN (VALUES (1), (2))",
        sql + " AND id % 5 IN (TABLE kinds)",
        sql.replace("samples", "samples, unnest(string_to_array(id::text, '77')) part"),
        sql.replace("samples", "samples LEFT JOIN kinds ON kind = id % 5"),
    ]:
        for failing_id in [300000] * 4 + [450000, 599999]:
            outcome = assert_same_outcome(cluster, columnar, template.format(failing_id))
            assert outcome.sqlstate is None
        [scan] = list_columnar_scans(columnar, template.format(600001))
        assert "Row Path Reason" not in scan


def test_the_first_row_of_a_join_does_not_wait_for_all_pairs(columnar):
    # The join has 40 billion pairs, and its row path uses the index.
    columnar.execute("""CREATE TABLE accounts AS
        SELECT id, id % 2 AS kind FROM generate_series(1, 800000) id;
        CREATE INDEX ON accounts (id); ANALYZE accounts; SET statement_timeout = '30s';
        SET lakeshared.columnar = auto; SET max_parallel_workers_per_gather = 0""")
    for condition in ["a.kind = b.kind", "a.id % 2 = b.id % 2"]:
        columnar.execute(f"""DO 'DECLARE pair record; BEGIN
            SELECT a.id, b.id AS other_id INTO pair FROM accounts a JOIN accounts b ON {condition}
            WHERE a.id < 100000 AND b.id / a.id > 2;
            ASSERT pair.other_id / pair.id > 2; END'""")
    columnar.execute("SET enable_nestloop = off; SET lakeshared.columnar = require")
    for condition in ["b.id / a.id >= 0", "b.id / a.id > 2", "a.id / b.id > 2"]:
        sql = f"SELECT FROM accounts a JOIN accounts b ON a.kind = b.kind AND {condition} LIMIT 500"
        [scan] = list_columnar_scans(columnar, sql)
        assert scan["Actual Rows"] == 500


def test_a_cursor_guards_the_rows_that_it_does_not_fetch(columnar):
    columnar.execute("CREATE TABLE measurements AS SELECT generate_series(1, 600000) AS id")
    for mode in ["off"] + ["require"] * 5:
        with columnar.transaction():
            columnar.execute(f"""SET LOCAL lakeshared.columnar = {mode};
                DECLARE ids CURSOR FOR SELECT id FROM measurements WHERE 1 / (id - 600000) <= 0""")
            assert columnar.execute("MOVE 599999 IN ids").statusmessage == "MOVE 599999"


def test_an_index_guards_its_skipped_rows_below_an_unreached_limit(columnar):
    columnar.execute("""CREATE TABLE probes AS
        SELECT id, md5(id::text) FROM generate_series(1, 600000) id;
        CREATE INDEX ON probes ((id + 0 + 0 + 0 + 0)); ANALYZE probes;
        CREATE FUNCTION get_zero(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
        SET lakeshared.columnar = auto; SET max_parallel_workers_per_gather = 0""")
    sql = """SELECT DISTINCT get_zero(id) FROM probes
        WHERE 1 / (id - 300000) <= 0 AND id + 0 + 0 + 0 + 0 < 100000 LIMIT 100"""
    for _ in range(5):
        assert columnar.execute(sql).fetchall() == [(0,)]


def test_a_small_limit_above_a_residual_filter_takes_one_request(start_cluster):
    cluster = start_cluster("--scan-nodes=1")
    with cluster.connect() as connection:
        connection.execute("""CREATE TABLE readings AS
            SELECT id, id % 1000 AS sensor FROM generate_series(1, 600000) id;
            CREATE INDEX ON readings (sensor); ANALYZE readings;
            CREATE FUNCTION copy_value(int) RETURNS int STABLE
            LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            SET max_parallel_workers_per_gather = 0; SET lakeshared.columnar_startup_cost = 5""")
        sql = """SELECT id FROM readings
            WHERE sensor < 300 AND 1 / (sensor + 2) = 0 AND copy_value(id) > 0 LIMIT 1000"""
        assert connection.execute(sql).rowcount == 1000
    assert cluster.wait_for_report_field("scan1", "scan")["counters"]["query_count"] == 1


def test_a_join_with_an_unhashable_selective_key_runs_in_postgres(cluster):
    cluster.query("""CREATE TABLE tenant_digests AS
        SELECT id % 3 AS tenant_id, sha256(id::text::bytea) AS digest
        FROM generate_series(1, 100000) id; ANALYZE tenant_digests""")
    sql = "SELECT count(*) FROM tenant_digests a JOIN tenant_digests b USING (tenant_id, digest)"
    with cluster.connect(columnar="prefer") as connection:
        plan = str(connection.execute(f"EXPLAIN {sql}").fetchall())
    assert "Hash Cond" in plan or "Merge Cond" in plan, plan


def test_an_aggregate_ordered_by_large_values_respects_a_small_memory_limit(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    cluster.query("""CREATE TABLE manuals (id int, body text COMPRESSION lz4 COLLATE "C");
        INSERT INTO manuals SELECT id, id || repeat('a', 150000) FROM generate_series(1, 4000) id;
        ANALYZE manuals""")
    expected = ",".join(sorted(map(str, range(1, 4001)), key=lambda prefix: prefix + "a"))
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.scan_memory_limit = '64MB'")
        sql = "SELECT string_agg(id::text, ',' ORDER BY body) FROM manuals"
        assert connection.execute(sql).fetchone() == (expected,)


def assert_parallel_columnar_plan(connection, sql):
    plan = str(connection.execute(f"EXPLAIN {sql}").fetchall())
    assert "Gather" in plan and "Pushed Filter" in plan, plan


def test_a_stable_expression_in_a_parallel_write_leaves_no_open_transaction(cluster, columnar):
    sql = """
        CREATE TABLE report AS SELECT count(*) FROM staged_events UNION ALL
        SELECT count(*) FROM events WHERE date '2000-01-01' + kind < current_date - 30
    """
    columnar.execute(PARALLEL_SETTINGS_SQL)
    assert_parallel_columnar_plan(columnar, sql)
    columnar.execute(f"""
        DO $$BEGIN
            BEGIN {sql}; EXCEPTION WHEN OTHERS THEN RAISE 'no report: %', SQLERRM; END;
        EXCEPTION WHEN OTHERS THEN NULL;
        END$$
    """)
    assert columnar.info.transaction_status == pq.TransactionStatus.IDLE
    columnar.execute("INSERT INTO report VALUES (1)")
    assert cluster.query("SELECT sum(count) FROM report") == [(60001,)]


def test_a_parallel_worker_error_during_a_stable_function_is_raised(columnar):
    # A worker fails once the leader is in `wait_for_error`, which only an error ends.
    columnar.execute("""
        CREATE FUNCTION wait_for_error() RETURNS int STABLE PARALLEL SAFE LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(600); END';
        CREATE FUNCTION fail_in_worker(id int) RETURNS bool PARALLEL SAFE LANGUAGE plpgsql AS $$
        BEGIN
            WHILE id = 30000 LOOP
                PERFORM pg_stat_clear_snapshot(), pg_sleep(0.01);
                PERFORM 1 / (id - 30000) FROM pg_stat_activity leader, pg_stat_activity worker
                WHERE worker.pid = pg_backend_pid() AND leader.pid = worker.leader_pid
                    AND leader.wait_event = 'PgSleep';
            END LOOP;
            RETURN id = 1;
        END$$;
        SET parallel_leader_participation = off
    """)
    columnar.execute(PARALLEL_SETTINGS_SQL)
    # A worker flushes its tuple queue early only for a large row.
    sql = """
        SELECT max(padding), sum(event_count)
        FROM (SELECT id, repeat(name, 20000) AS padding FROM staged_events
            WHERE fail_in_worker(id) OFFSET 0) sample
        LEFT JOIN (SELECT count(*) AS event_count FROM events WHERE id + wait_for_error() > 0) total
            ON id > event_count
    """
    assert_parallel_columnar_plan(columnar, sql)
    with pytest.raises(errors.DivisionByZero):
        columnar.execute(sql)


@pytest.mark.parametrize("sql", [UNION_SQL, f"{UNION_SQL} LIMIT 5", "SELECT id + 1 FROM events"])
@pytest.mark.parametrize("mode", ["prefer", "require"])
@pytest.mark.parametrize("role", ["writer", "reader"])
def test_a_plain_cursor_moves_backward(cluster, role, mode, sql):
    connect = cluster.connect if role == "writer" else cluster.connect_to_reader
    with connect(columnar=mode) as connection, connection.transaction():
        plan = connection.execute(f"EXPLAIN VERBOSE DECLARE ids CURSOR FOR {sql}").fetchall()
        assert ("ColumnarScan" in str(plan)) == (role == "reader" or mode == "require")
        connection.execute(f"DECLARE ids CURSOR FOR {sql}")
        rows = connection.execute("FETCH 4 FROM ids").fetchall()
        assert connection.execute("FETCH PRIOR FROM ids").fetchall() == [rows[2]]
        assert connection.execute("FETCH FIRST FROM ids").fetchall() == [rows[0]]


def test_a_cursor_without_scroll_is_not_materialized(cluster):
    with cluster.connect(columnar="require") as connection:
        connection.execute(f"BEGIN; DECLARE ids NO SCROLL CURSOR FOR {UNION_SQL}; FETCH 2 FROM ids")
        with pytest.raises(errors.ObjectNotInPrerequisiteState):
            connection.execute("FETCH PRIOR FROM ids")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM events WHERE id = 5 UNION ALL SELECT kind FROM kinds WHERE kind > 0",
        "SELECT id FROM (SELECT id FROM events WHERE id = 5 OFFSET 0) selected",
    ],
)
def test_where_current_of_finds_a_table_below_union_all_or_a_subquery(columnar, sql):
    with columnar.transaction(force_rollback=True):
        columnar.execute(f"DECLARE ids CURSOR FOR {sql}; FETCH ids")
        deleted_rows = columnar.execute("DELETE FROM events WHERE CURRENT OF ids RETURNING id")
        assert deleted_rows.fetchall() == [(5,)]
