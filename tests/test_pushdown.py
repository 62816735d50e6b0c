"""The planner hook, the row path and the client of ColumnarScan."""

import itertools
import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans
from harness.ledger import QUERIES, load_ledger
from harness.writer import pause_processes

schema_numbers = itertools.count()

TABLES_SQL = """
    CREATE TABLE items AS
    SELECT n AS id, n % 10 AS kind, (n / 4.0)::numeric(10, 2) AS price, 'item ' || n AS name
    FROM generate_series(1, 1000) n;
    CREATE TABLE kinds AS SELECT n AS kind, 'kind ' || n AS label FROM generate_series(3, 12) n;
    ANALYZE items, kinds
"""
TOTAL_SQL = "SELECT count(*), sum(price) FROM items"
TOTAL = [(1000, Decimal("125125.00"))]
# With these settings, auto mode uses scan nodes for small tables too.
PREFER_COLUMNAR_SQL = """
    SET lakeshared.columnar = auto; SET lakeshared.columnar_startup_cost = 0;
    SET lakeshared.min_columnar_table_size = 0
"""


@pytest.fixture
def sessions(cluster):
    """Two connections to a new schema with TABLES_SQL: one in `require` mode and one in `off`."""
    schema = f"schema_{next(schema_numbers)}"
    with cluster.connect(columnar="require") as first, cluster.connect(columnar="off") as second:
        second.execute(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC")
        for connection in (first, second):
            connection.prepare_threshold = None
            connection.execute(f"SET search_path = {schema}")
        second.execute(TABLES_SQL)
        yield first, second


@pytest.fixture
def columnar(sessions):
    return sessions[0]


@pytest.fixture
def pages(sessions):
    return sessions[1]


def fetch_rows(connection, sql):
    return connection.execute(sql).fetchall()


def explain_query(connection, sql):
    return "\n".join(line for (line,) in fetch_rows(connection, f"EXPLAIN (COSTS OFF) {sql}"))


def assert_same_outcome(columnar, pages, sql):
    expected, actual = get_outcome(pages, sql, set()), get_outcome(columnar, sql, set())
    assert actual == expected
    return actual


def assert_same_rows(columnar, pages, sql):
    """Also asserts that scan nodes computed the rows, and returns the outermost scan."""
    assert assert_same_outcome(columnar, pages, sql).sqlstate is None
    scans = list_columnar_scans(columnar, sql)
    assert [scan.get("Row Path Reason") for scan in scans] == [None] * max(len(scans), 1)
    return scans[0]


def get_row_path_reason(connection, sql):
    return list_columnar_scans(connection, sql)[0].get("Row Path Reason")


@contextmanager
def expect_require_error(reason):
    with pytest.raises(errors.FeatureNotSupported, match=f"scanned from pages: .*{reason}"):
        yield


def test_ledger_queries_are_pushed_down_whole_in_auto_mode(cluster):
    load_ledger(cluster.dsn, 100_000, 200_000)
    with cluster.connect() as automatic, cluster.connect(columnar="off") as pages:
        for sql in QUERIES.values():
            assert_same_rows(automatic, pages, sql)
            scans = list_columnar_scans(automatic, sql)
            assert all("Pushed Aggregates" in scan for scan in scans), sql
            assert ("JOIN" in sql) == ("JOIN" in scans[0]["Relations"])
        for sql in ("SELECT * FROM loans WHERE loan_id = 7", "SELECT count(*) FROM dealers"):
            assert explain_query(automatic, sql) == explain_query(pages, sql)


@pytest.mark.parametrize(
    ("sql", "expected_properties"),
    [
        ("SELECT * FROM items", {"Relations": "items"}),
        ("SELECT FROM items WHERE kind IN (1, 2)", {"Pushed Filter": "kind = ANY"}),
        (
            "SELECT upper(name) FROM items WHERE name COLLATE unicode ~ '7(?!.)' AND id < 500",
            {"Pushed Filter": "id < 500", "Filter": "~", "Not Pushed Down": "regular expression"},
        ),
        ("SELECT stddev(price) FROM items", {"Pushed Aggregates": "stddev"}),
        ("SELECT sum(id::money) FROM items", {"Not Pushed Down": "aggregation: .* sum"}),
        (
            "SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY price) FROM items GROUP BY kind",
            {"Pushed Aggregates": "percentile_cont"},
        ),
        (
            "SELECT upper(name) FROM items ORDER BY kind DESC, -price LIMIT 3 OFFSET 2",
            {"Pushed Sort Key": "kind, .*price", "Pushed Limit": "3.* \\+ .*2"},
        ),
        (
            "SELECT kind FROM items GROUP BY 1 HAVING min(id) > 2"
            " ORDER BY sum(price) / count(*) LIMIT 2",
            {"Pushed Group Filter": "min", "Pushed Sort Key": "sum"},
        ),
        (
            "SELECT id FROM items ORDER BY kind FETCH FIRST 3 ROWS WITH TIES",
            {"Not Pushed Down": "LIMIT: .* TIES"},
        ),
        (
            'SELECT id FROM items ORDER BY name COLLATE "en-x-icu" LIMIT 3',
            {"Pushed Sort Key": "name"},
        ),
        (
            "SELECT id FROM items WHERE name COLLATE unicode ~ '7(?=.)' ORDER BY id LIMIT 3",
            {"Not Pushed Down": "LIMIT: .* filters"},
        ),
        (
            "SELECT kind FROM items GROUP BY 1 HAVING max(name) COLLATE unicode ~ '9(?=1)'"
            " ORDER BY 1 DESC LIMIT 1",
            {"Filter": "~", "Not Pushed Down": "HAVING: .* regular expression"},
        ),
        (
            "SELECT id FROM items JOIN kinds USING (kind)"
            " WHERE name COLLATE unicode ~ right(label, 1)",
            {"Relations": "INNER JOIN", "Filter": "~", "Not Pushed Down": "join filter: "},
        ),
        (
            "SELECT id FROM items i JOIN kinds k USING (kind)"
            " WHERE price > (SELECT avg(price) FROM items WHERE kind = k.kind)",
            {"Relations": r"avg\(price\).* GROUP BY kind\) subplan_1"},
        ),
        (
            "WITH cheap AS (SELECT * FROM items WHERE price < 9) SELECT count(*) FROM cheap",
            {"Pushed Filter": "price", "Pushed Aggregates": "count"},
        ),
        ("SELECT kind, count(*) FROM items GROUP BY ROLLUP (1)", {"Pushed Grouping Sets": "kind"}),
        ("SELECT DISTINCT kind FROM items", {"Pushed Group Key": "kind"}),
        (
            "SELECT 'x', kind + 1, count(*) FROM items GROUP BY 1, kind",
            {"Pushed Group Key": "kind"},
        ),
        ("SELECT count(*) FROM items WHERE kind = 77 GROUP BY kind", {"Pushed Group Key": "kind"}),
        (
            "SELECT kind, sum(price) / count(*) FROM items GROUP BY 1 HAVING avg(id) > 500",
            {"Pushed Aggregates": "avg", "Pushed Group Filter": "avg"},
        ),
        ("SELECT id, label FROM items JOIN kinds USING (kind)", {"Relations": "items INNER"}),
        (
            "SELECT id, label FROM kinds k RIGHT JOIN items i ON k.kind = i.kind AND id > 5"
            " WHERE label IS NULL OR id < 50",
            {"Relations": "items LEFT JOIN kinds .* WHERE"},
        ),
        ("SELECT id FROM items WHERE kind IN (SELECT kind FROM kinds)", {"Relations": "SEMI"}),
        (
            "SELECT id, label FROM items i LEFT JOIN kinds k USING (kind) WHERE k.kind IS NULL",
            {"Relations": "ANTI"},
        ),
        ("SELECT * FROM items FULL JOIN kinds USING (kind)", {"Relations": "FULL JOIN"}),
        (
            "SELECT id, c FROM items FULL JOIN (SELECT kind, 1 AS c FROM kinds) k USING (kind)",
            {"Not Pushed Down": "join: "},
        ),
        (
            "SELECT (SELECT count(*) FROM items a JOIN items b USING (id) JOIN kinds k"
            " ON k.kind = b.kind WHERE a.price > 9)",
            {
                "Relations": "JOIN .* JOIN",
                "Pushed Filter": r"a\.price",
                "Pushed Aggregates": "count",
            },
        ),
    ],
)
def test_explain_shows_what_was_pushed_down(columnar, pages, sql, expected_properties):
    scan = assert_same_rows(columnar, pages, sql)
    for name, pattern in expected_properties.items():
        assert re.search(pattern, scan[name])
    assert "Seq Scan" not in explain_query(columnar, sql)


def test_explain_analyze_shows_the_lsn_the_wait_and_the_row_sources(cluster, columnar, pages):
    [scan] = list_columnar_scans(columnar, TOTAL_SQL)
    assert scan["Image Rows"] + scan["Tail Rows"] == 1000
    [(wait_micros,)] = fetch_rows(columnar, "SHOW lakeshared.last_freshness_wait_us")
    assert int(wait_micros) == round(scan["Freshness Wait"] * 1000)
    with pytest.raises(errors.CantChangeRuntimeParam):
        columnar.execute("SET lakeshared.last_freshness_wait_us = 1")
    with columnar.transaction():
        columnar.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        [(lsn,)] = fetch_rows(columnar, "SELECT lakeshared.snapshot_lsn()::text")
        pages.execute("DELETE FROM items")
        assert list_columnar_scans(columnar, TOTAL_SQL)[0]["Snapshot LSN"] == lsn


def test_partitions_are_pruned_and_inheritance_children_are_included(columnar, pages):
    pages.execute("""
        CREATE TABLE parts (LIKE items) PARTITION BY LIST (kind);
        CREATE TABLE low PARTITION OF parts FOR VALUES IN (0, 1) PARTITION BY HASH (id);
        CREATE TABLE low0 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE low1 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE TABLE high (name text, price numeric(10, 2), kind int, id int);
        ALTER TABLE parts ATTACH PARTITION high DEFAULT;
        INSERT INTO parts SELECT * FROM items;
        CREATE TABLE special_items (note text) INHERITS (items);
        INSERT INTO special_items VALUES (1, 1, 1, 'special', 'note')
    """)
    for source, expected_relations in [
        ("parts", "parts (low0, low1, high)"),
        ("parts WHERE kind = 1", "parts (low0, low1)"),
        ("items", "items (items, special_items)"),
        ("ONLY items", "items"),
    ]:
        scan = assert_same_rows(columnar, pages, f"SELECT sum(price), max(id) FROM {source}")
        assert scan["Relations"] == expected_relations
    assert_same_rows(columnar, pages, "SELECT * FROM parts WHERE name COLLATE unicode ~ '(?=1)'")
    with expect_require_error("rewritten"), columnar.transaction():
        columnar.execute("ALTER TABLE parts ADD weight serial")
        columnar.execute("SELECT count(*) FROM parts")


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("SELECT xmax FROM items", "system column"),
        ("SELECT id FROM items WHERE xmin::text <> ''", "system column"),
        ("SELECT id FROM items FOR UPDATE", "locking"),
        ("CREATE TEMP TABLE local_items (id int); SELECT * FROM local_items", "temporary"),
        ("CREATE UNLOGGED TABLE scratch (id int); SELECT * FROM scratch", "unlogged"),
        (
            "ALTER TABLE items ADD weight serial; SELECT count(*) FROM items;"
            " ALTER TABLE items DROP weight",
            "rewritten",
        ),
        ("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SELECT 1 FROM items", "SERIALIZABLE"),
    ],
)
def test_require_mode_fails_with_the_reason_and_auto_mode_uses_pages(columnar, sql, reason):
    with expect_require_error(reason), columnar.transaction():
        columnar.execute(sql)
    columnar.execute(PREFER_COLUMNAR_SQL)
    with columnar.transaction():
        columnar.execute(sql)


def test_require_mode_allows_catalogs_samples_and_indexes(columnar, pages):
    pages.execute("ALTER TABLE kinds ADD PRIMARY KEY (kind)")
    assert columnar.execute("UPDATE kinds SET label = '' WHERE kind = 3").rowcount == 1
    pages.execute("CREATE TABLE orders (kind int REFERENCES kinds)")
    columnar.execute("INSERT INTO orders VALUES (3)")
    for sql in ("SELECT count(*) FROM pg_am", "SELECT id FROM items TABLESAMPLE SYSTEM (100)"):
        assert assert_same_outcome(columnar, pages, sql).rows
    scan = assert_same_rows(columnar, pages, "SELECT kind, label, count(*) FROM kinds GROUP BY 1")
    assert scan["Pushed Group Key"] == "kind, label"


def test_one_cached_plan_sees_own_writes_and_returns_to_scan_nodes(columnar):
    columnar.execute(f"{PREFER_COLUMNAR_SQL}; PREPARE total AS {TOTAL_SQL}")
    assert get_row_path_reason(columnar, "EXECUTE total") is None
    with columnar.transaction():
        columnar.execute("DELETE FROM kinds")
        with columnar.transaction(force_rollback=True):
            columnar.execute("DELETE FROM items WHERE id > 1")
            assert fetch_rows(columnar, "EXECUTE total") == [(1, Decimal("0.25"))]
            assert "writes" in get_row_path_reason(columnar, "EXECUTE total")
        assert fetch_rows(columnar, "EXECUTE total") == TOTAL
    assert get_row_path_reason(columnar, "EXECUTE total") is None


def test_changing_the_mode_invalidates_cached_plans(columnar):
    columnar.execute(f"PREPARE total AS {TOTAL_SQL}")
    for mode in ("require", "off", "require", "auto"):
        columnar.execute(f"SET lakeshared.columnar = {mode}")
        assert bool(list_columnar_scans(columnar, "EXECUTE total")) == (mode == "require")


@pytest.mark.parametrize(
    ("statement", "is_rewrite"),
    [
        ("VACUUM FULL items", True),
        ("TRUNCATE items", True),
        ("ALTER TABLE items ALTER id TYPE bigint", True),
        ("VACUUM ANALYZE items", False),
        ("GRANT SELECT ON items TO PUBLIC", False),
        ("ALTER TABLE items ADD extra int DEFAULT 5", False),
    ],
)
def test_only_a_rewrite_after_the_snapshot_selects_the_row_path(
    columnar, pages, statement, is_rewrite
):
    columnar.execute(PREFER_COLUMNAR_SQL)
    sql = "SELECT * FROM items WHERE kind = 1"
    with columnar.transaction():
        columnar.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        pages.execute("UPDATE items SET price = 0")
        pages.execute(statement)
        assert ("rewritten" in (get_row_path_reason(columnar, sql) or "")) == is_rewrite
        rows = sorted(fetch_rows(columnar, sql))
        columnar.execute("SET lakeshared.columnar = off")
        assert rows == sorted(fetch_rows(columnar, sql))


def test_parameters_and_stable_expressions_are_evaluated_for_each_scan(columnar, pages):
    for connection in (columnar, pages):
        connection.execute("""
            SET plan_cache_mode = force_generic_plan;
            PREPARE search (int[], text, int) AS SELECT count(*), sum(round(price, $3)) FROM items
            WHERE kind = ANY ($1) AND name LIKE $2 AND id > current_setting('test.id')::int
        """)
    for minimum_id, arguments in enumerate(
        ["'{1,2}', '%1', 0", "'{3,NULL}', 'item%', -1", "'{}', '%', 1", "NULL, NULL, NULL"]
    ):
        for connection in (columnar, pages):
            connection.execute(f"SET test.id = {minimum_id * 100}")
        scan = assert_same_rows(columnar, pages, f"EXECUTE search ({arguments})")
        assert "Filter" not in scan
    for sql in (
        "SELECT kind, (SELECT sum(price) FROM items i WHERE i.kind = k.kind) FROM kinds k",
        "SELECT count(*) FROM items WHERE price > (SELECT avg(price) FROM items)",
        "SELECT * FROM kinds k, LATERAL (SELECT max(id) FROM items WHERE kind < k.kind) i",
        "SELECT sum(CASE WHEN id < 0 THEN (SELECT kind FROM kinds) ELSE 1 END) FROM items",
    ):
        assert_same_rows(columnar, pages, sql)


def test_a_failing_stable_function_raises_its_error_only_if_a_row_reaches_it(columnar):
    columnar.execute("SET lakeshared.columnar = prefer")
    sql = "SELECT sum(CASE WHEN id > {} THEN current_setting('test.missing')::int END) FROM items"
    with columnar.transaction():
        assert fetch_rows(columnar, sql.format(1000)) == [(None,)]
        assert get_row_path_reason(columnar, sql.format(1000)) is None
    with pytest.raises(errors.UndefinedObject):
        columnar.execute(sql.format(999))
    columnar.execute("""
        CREATE FUNCTION sleep_long() RETURNS int LANGUAGE plpgsql STABLE
        AS 'BEGIN PERFORM pg_sleep(600); RETURN 1; END';
        SET statement_timeout = '300ms'
    """)
    with pytest.raises(errors.QueryCanceled):
        columnar.execute("SELECT sum(id + sleep_long()) FROM items")


def test_a_limit_is_evaluated_for_each_scan(columnar, pages):
    for connection in (columnar, pages):
        connection.execute("""
            SET plan_cache_mode = force_generic_plan;
            PREPARE page (int8, int8) AS SELECT id FROM items ORDER BY price DESC LIMIT $1 OFFSET $2
        """)
    for arguments in ("5, 10", "NULL, 995", "3, NULL", f"{2**63 - 1}, 7", "-1, 0", "1, -1"):
        assert_same_outcome(columnar, pages, f"EXECUTE page ({arguments})")
    assert list_columnar_scans(columnar, "EXECUTE page (5, 10)")[0]["Actual Rows"] == 15
    sql = (
        "SELECT * FROM generate_series(1, 4) n, LATERAL (SELECT id FROM items ORDER BY 1 LIMIT n) i"
    )
    assert "Pushed Limit" in assert_same_rows(columnar, pages, sql)


def test_a_float_average_overflows_where_postgres_does(columnar, pages):
    pages.execute("CREATE TABLE t AS SELECT unnest('{1e200,-1e200,1}'::float8[]) AS a")
    assert assert_same_outcome(columnar, pages, "SELECT avg(a) FROM t").sqlstate == "22003"
    assert assert_same_outcome(columnar, pages, "SELECT avg(a) FROM t WHERE a > 1").rows
    assert_same_rows(columnar, pages, "SELECT avg(a) FROM t WHERE a = 1")


def test_a_cast_of_unusual_text_stays_on_scan_nodes(columnar, pages):
    pages.execute("""
        CREATE TABLE t AS SELECT n::text AS a FROM generate_series(1, 200000) n;
        INSERT INTO t VALUES (' 0x10 ')
    """)
    sql = "SELECT a FROM t WHERE a::int > 0"
    assert columnar.execute(sql).rowcount == 200001
    pages.execute("INSERT INTO t VALUES ('none')")
    assert columnar.execute(f"{sql} AND a || a || a || a || a NOT LIKE 'n%'").rowcount == 200001
    with pytest.raises(errors.InvalidTextRepresentation, match='integer: "none"'):
        columnar.execute(sql)


def test_deeply_nested_expressions_stay_in_postgres(columnar, pages):
    sql = f"SELECT count(*) FROM items WHERE id{' + kind' * 2000} > 5000"
    assert "nested" in assert_same_rows(columnar, pages, sql)["Not Pushed Down"]


def test_case_conversion_matches_for_every_character(columnar, pages):
    pages.execute("""
        CREATE TABLE t AS SELECT chr(n) AS a FROM generate_series(1, 131071) n
        WHERE n NOT BETWEEN 55296 AND 57343
    """)
    for collation in ("default", "C"):
        operand = f'a COLLATE "{collation}"'
        sql = f"SELECT DISTINCT a, lower({operand}), upper({operand}) FROM t"
        assert "upper" in assert_same_rows(columnar, pages, sql)["Pushed Group Key"]
    scan = assert_same_rows(
        columnar, pages, """SELECT a FROM t WHERE a COLLATE "tr-x-icu" ILIKE 'i'"""
    )
    assert "Pushed Filter" in scan


def test_scans_are_counted_in_the_table_statistics(columnar):
    sql = """
        SELECT seq_scan, seq_tup_read FROM pg_stat_xact_user_tables WHERE relid = 'items'::regclass
    """
    with columnar.transaction():
        [(scan_count, row_count)] = fetch_rows(columnar, sql)
        assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
        assert fetch_rows(columnar, sql) == [(scan_count + 1, row_count + 1000)]


def test_a_lock_timeout_on_one_table_does_not_stop_scans(columnar, pages):
    columnar.execute("SET lock_timeout = '50ms'")
    with pages.transaction():
        pages.execute("LOCK kinds; INSERT INTO items VALUES (0)")
        with pytest.raises(errors.LockNotAvailable):
            columnar.execute("SELECT count(*) FROM kinds")
        assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
    assert fetch_rows(columnar, "SELECT count(*) FROM items") == [(1001,)]


def test_a_prepared_average_keeps_its_value(columnar, pages):
    pages.execute("CREATE TABLE t AS SELECT unnest('{50500,50507}'::int8[]) AS a")
    columnar.execute("PREPARE mean (int) AS SELECT round(avg(a) / 1024.0, 2) FROM t WHERE a > $1")
    for _ in range(7):
        assert fetch_rows(columnar, "EXECUTE mean (0)") == [(Decimal("49.32"),)]


def test_a_guarded_constant_raises_no_error(columnar):
    columnar.execute("""
        SET plan_cache_mode = force_generic_plan;
        PREPARE guarded (int) AS SELECT count(*) FROM items WHERE $1 = 0 OR id <= 100 / $1
    """)
    assert fetch_rows(columnar, "EXECUTE guarded (0)") == [(1000,)]
    assert fetch_rows(columnar, "EXECUTE guarded (5)") == [(20,)]


@pytest.mark.parametrize(
    ("condition", "is_pushed_down"),
    [
        ("code = 'é  '", True),
        ("code NOT IN ('a', 'abcd')", True),
        ("code = longer_code", True),
        ("code < 'b'", True),
        ("state = 'happy'", True),
        ("state < 'happy'", True),
        ("day > timestamp '2000-01-01 12:00'", True),
        ("day < timestamp 'infinity'", True),
        ("day = moment", True),
        ("moment::timestamptz > current_date - 1", True),
        ("moment AT TIME ZONE 'Europe/Berlin' > now()", True),
        ("moment AT TIME ZONE 'CET' > now()", True),
        ("moment > now()", True),
        ("label = ANY (string_to_array(current_user, 'g')::varchar[])", True),
    ],
)
def test_comparisons_are_pushed_down_only_if_exact(columnar, pages, condition, is_pushed_down):
    pages.execute("""
        CREATE TYPE mood AS ENUM ('happy'); ALTER TYPE mood ADD VALUE 'sad' BEFORE 'happy';
        CREATE TABLE t (
            code char(3), longer_code char(5), state mood, day date, moment timestamp, label varchar
        );
        INSERT INTO t VALUES ('é', 'é', 'sad', '5874897-12-31', 'infinity', 'post'),
            ('a', 'b', 'happy', 'infinity', 'infinity', 'pre')
    """)
    scan = assert_same_rows(columnar, pages, f"SELECT * FROM t WHERE {condition}")
    assert ("Pushed Filter" in scan) == is_pushed_down


def test_a_refusal_by_one_scan_node_comes_before_any_row(columnar, pages):
    pages.execute("""
        CREATE TABLE more_items () INHERITS (items);
        INSERT INTO more_items SELECT n FROM generate_series(1, 200000) n
    """)
    columnar.execute(PREFER_COLUMNAR_SQL)
    for _ in range(8):
        pages.execute("VACUUM FULL items")
        assert columnar.execute("SELECT id FROM items").rowcount == 201000


def test_the_row_path_is_rescanned_with_new_parameters(columnar, pages):
    sql = "SELECT n, (SELECT sum(price) FROM items WHERE kind = n) FROM generate_series(1, 5) n"
    columnar.execute(f"{PREFER_COLUMNAR_SQL}; SET default_transaction_isolation = serializable")
    assert "SERIALIZABLE" in get_row_path_reason(columnar, sql)
    assert assert_same_outcome(columnar, pages, sql).rows


def test_privileges_row_security_and_security_barriers_hold(columnar, pages):
    pages.execute("""
        CREATE ROLE analyst; GRANT SELECT (id, kind, name) ON items TO analyst;
        CREATE VIEW odd_kinds WITH (security_barrier)
        AS SELECT * FROM kinds WHERE label COLLATE unicode ~ '[13579](?!.)';
        GRANT SELECT ON odd_kinds TO analyst;
        ALTER TABLE items ENABLE ROW LEVEL SECURITY;
        CREATE POLICY nonzero_kinds ON items USING (kind <> current_setting('test.kind')::int)
    """)
    columnar.execute("SET ROLE analyst; SET test.kind = 0")
    assert fetch_rows(columnar, "SELECT count(*) FROM items") == [(900,)]
    # The hidden rows would divide by zero.
    assert fetch_rows(columnar, "SELECT count(*) FROM items WHERE 9 / kind = 9") == [(100,)]
    assert fetch_rows(columnar, "SELECT kind FROM odd_kinds WHERE 1 / (kind - 4) = 1") == [(5,)]
    for sql in ("SELECT sum(price) FROM items", "SELECT count(*) FROM kinds"):
        with pytest.raises(errors.InsufficientPrivilege):
            columnar.execute(sql)


def test_cursors_scroll_and_outlive_their_transaction(columnar, pages):
    with columnar.transaction():
        columnar.execute("DECLARE scrolling SCROLL CURSOR FOR SELECT id FROM items")
        columnar.execute("DECLARE held CURSOR WITH HOLD FOR SELECT id FROM items")
        first_rows = fetch_rows(columnar, "FETCH 10 FROM scrolling")
        held_rows = fetch_rows(columnar, "FETCH 10 FROM held")
        pages.execute("DELETE FROM items")
        assert fetch_rows(columnar, "FETCH BACKWARD 9 FROM scrolling") == first_rows[-2::-1]
    held_rows += fetch_rows(columnar, "FETCH ALL FROM held")
    assert sorted(held_rows) == [(n,) for n in range(1, 1001)]


def test_where_current_of_works_in_auto_mode_and_fails_in_require_mode(columnar):
    sql = """
        DECLARE pointer CURSOR FOR SELECT id FROM items WHERE id = 5; FETCH pointer;
        DELETE FROM items WHERE CURRENT OF pointer
    """
    with pytest.raises(errors.InvalidCursorState), columnar.transaction():
        columnar.execute(sql)
    columnar.execute(PREFER_COLUMNAR_SQL)
    with columnar.transaction():
        columnar.execute(sql)
    assert fetch_rows(columnar, "SELECT count(*), sum(id) FROM items") == [(999, 500495)]


def test_a_concurrent_update_rechecks_a_columnar_subquery(cluster, columnar, pages):
    pages.execute("ALTER TABLE kinds ADD PRIMARY KEY (kind), ADD total numeric DEFAULT 0")
    update = """
        UPDATE kinds SET total = total + (SELECT count(*) FROM items WHERE id <= 5 + total)
        WHERE kind = 3 RETURNING total
    """
    blocked_sql = f"SELECT cardinality(pg_blocking_pids({columnar.info.backend_pid}))"
    with ThreadPoolExecutor(1) as executor:
        with pages.transaction():
            pages.execute("UPDATE kinds SET total = 100 WHERE kind = 3")
            future = executor.submit(fetch_rows, columnar, update)
            wait_until(lambda: cluster.query(blocked_sql)[0][0], "the update is blocked")
        assert future.result() == [(205,)]


def test_parallel_workers_see_own_writes(columnar):
    columnar.execute(f"""
        {PREFER_COLUMNAR_SQL}; SET debug_parallel_query = on;
        CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
        AS 'BEGIN RETURN (SELECT count(*) FROM items); END'
    """)
    assert fetch_rows(columnar, "SELECT count_items()") == [(1000,)]
    with columnar.transaction():
        columnar.execute("INSERT INTO items VALUES (0)")
        assert fetch_rows(columnar, "SELECT count_items()") == [(1001,)]
        sql = "SELECT count(*) FROM items WHERE kind > (SELECT min(kind) FROM kinds)"
        assert fetch_rows(columnar, sql) == [(600,)]


@pytest.mark.parametrize("prefix", ["", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"])
def test_errors_from_user_code_keep_their_fields(columnar, prefix):
    columnar.execute(f"""
        {PREFER_COLUMNAR_SQL};
        CREATE FUNCTION reject(int) RETURNS bool LANGUAGE plpgsql STABLE
        AS $$BEGIN RAISE 'rejected' USING ERRCODE = 'ZZ123', CONSTRAINT = 'rule'; END$$
    """)
    for sql in (
        "SELECT 1 FROM items WHERE reject(id)",
        "SELECT sum(reject(0)::int + id) FROM items",
    ):
        with pytest.raises(psycopg.Error) as raised:
            columnar.execute(prefix + sql)
        diagnostics = raised.value.diag
        assert (diagnostics.sqlstate, diagnostics.constraint_name) == ("ZZ123", "rule")
        assert "reject(integer)" in diagnostics.context


def test_toasted_values_are_returned_and_filtered(columnar, pages):
    pages.execute("""
        INSERT INTO items SELECT n, 1, 1, 'filler' FROM generate_series(2000, 200000) n;
        INSERT INTO items
        SELECT 0, 0, 0, string_agg(md5(n::text), '') FROM generate_series(1, 999) n;
        INSERT INTO items VALUES (-1, 0, 0, repeat('compressed', 999));
        UPDATE items SET kind = -1 WHERE id <= 0;
        ALTER TABLE items ADD amount numeric DEFAULT 1;
        UPDATE items SET amount = translate(name, 'abcdef', '123456')::numeric WHERE id = 0
    """)
    assert_same_rows(columnar, pages, "SELECT name FROM items WHERE kind = -1")
    columnar.execute(PREFER_COLUMNAR_SQL)
    for sql in (
        "SELECT id FROM items WHERE name NOT LIKE '%a'",
        "SELECT id FROM items WHERE name LIKE '%compressed' OR name = 'filler'",
        "SELECT name, count(*) FROM items GROUP BY 1",
        "SELECT id FROM items WHERE amount + 1 > 0",
        "SELECT id FROM items WHERE length(name) > 5",
        "SELECT id, name FROM items ORDER BY name, id LIMIT 3",
    ):
        assert assert_same_outcome(columnar, pages, sql).rows


# Wrong answers that other columnar engines for PostgreSQL have given.
@pytest.mark.parametrize(
    ("setup_sql", "sql"),
    [
        ("(a int8); INSERT INTO t VALUES (50500), (50507)", "SELECT round(avg(a) / 1024.0, 2)"),
        ("(a numeric); INSERT INTO t VALUES (1e30 + 0.1), (1e-30)", "SELECT sum(a), avg(a)"),
        ("(a float8); INSERT INTO t VALUES (8)", "SELECT count(*) FILTER (WHERE a < 8.1)"),
        ("(a int); INSERT INTO t VALUES (1); ALTER TABLE t ADD b int DEFAULT 7", "SELECT sum(b)"),
        (
            "(a timestamp, b timestamptz);"
            " INSERT INTO t VALUES ('2024-01-01', '2024-01-01 05:00Z')",
            "SELECT a IN (SELECT b FROM t), a = b",
        ),
        ("(a text COLLATE \"en-x-icu\"); INSERT INTO t VALUES ('a'), ('B')", "SELECT max(a)"),
        ("(a text COLLATE folded); INSERT INTO t VALUES ('a'), ('A')", "SELECT count(DISTINCT a)"),
        (
            r"(a text); INSERT INTO t VALUES ('a%'), ('ab'), ('a\b')",
            r"SELECT count(*) FILTER (WHERE a LIKE 'a\%'), bool_or(a LIKE 'a#\%' ESCAPE '#')",
        ),
        ("(a numeric(38, 15)); INSERT INTO t VALUES (2400000)", "SELECT sum(a / 0.95)"),
        (
            "(a numeric(38, 2)); INSERT INTO t VALUES (1e18 + 0.01), (1e18 + 0.04)",
            "SELECT avg(a)",
        ),
        ("(a mood); INSERT INTO t VALUES ('happy'), ('sad'), (NULL)", "SELECT max(a), count(a)"),
        ("(a int); INSERT INTO t SELECT generate_series(1, 100000)", "SELECT count(*)"),
        (
            "(a text, b int); INSERT INTO t VALUES ('a', 1); ALTER TABLE t DROP a;"
            " INSERT INTO t VALUES (2), (NULL)",
            "SELECT b",
        ),
        (
            "(a timestamp, b numeric); INSERT INTO t VALUES ('infinity', 'Infinity'), (now(), 1)",
            "SELECT max(a), max(extract(year FROM a)), max(date_trunc('day', a)), sum(b), avg(b)",
        ),
        (
            "(a bool); INSERT INTO t VALUES (true); ALTER TABLE t ALTER a TYPE int8 USING a::int;"
            " INSERT INTO t VALUES (-1595799905)",
            "SELECT min(a)",
        ),
        (
            "(a int); INSERT INTO t VALUES (1); ALTER TABLE t ADD b varchar(5) DEFAULT 'x';"
            " ALTER TABLE t ALTER b DROP DEFAULT, ALTER b TYPE text; INSERT INTO t VALUES (2)",
            "SELECT a, b",
        ),
        (
            "(a timestamp); INSERT INTO t VALUES ('2024-01-01')",
            "SELECT age('infinity', a), 'infinity' - a > interval '1 day' IS TRUE",
        ),
        ("(a int, b text, c bool); INSERT INTO t VALUES (NULL, NULL, NULL)", "SELECT a, b, c"),
        ("(a int2); INSERT INTO t VALUES (32767)", "SELECT sum(a + 2::int2)"),
        ("(a numeric(38, 10)); INSERT INTO t VALUES (1e27), (1e27)", "SELECT sum(a * a)"),
    ],
)
def test_known_errors_of_other_engines_do_not_occur(columnar, pages, setup_sql, sql):
    pages.execute(f"""
        CREATE TYPE mood AS ENUM ('sad', 'happy');
        CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE t {setup_sql}
    """)
    for connection in (columnar, pages):
        connection.execute("SET TimeZone = 'America/New_York'")
    if assert_same_outcome(columnar, pages, f"{sql} FROM t").sqlstate != "22003":
        assert_same_rows(columnar, pages, f"{sql} FROM t")


def list_scan_connection_ports(cluster, connection):
    """Returns the remote port of each socket between the backend and a scan node."""
    directory = Path(f"/proc/{connection.info.backend_pid}")
    rows = [line.split() for line in (directory / "net" / "tcp").read_text().splitlines()[1:]]
    remote_ports = {f"socket:[{row[9]}]": int(row[2].partition(":")[2], 16) for row in rows}
    ports = [remote_ports.get(os.readlink(path)) for path in (directory / "fd").iterdir()]
    scan_ports = {int(node.address.rpartition(":")[2]) for node in cluster.list_nodes("scan")}
    return [port for port in ports if port in scan_ports]


def test_errors_and_early_ends_leak_no_connections(cluster, columnar, pages):
    pages.execute("INSERT INTO items SELECT n, 1, 1, '' FROM generate_series(1001, 200000) n")

    def run_queries():
        columnar.execute("SELECT a.id FROM items a FULL JOIN items b USING (id) LIMIT 1")
        with pytest.raises(errors.DivisionByZero):
            columnar.execute("SELECT 1 / (id - id) FROM items")
        assert fetch_rows(columnar, "SELECT count(*) FROM items") == [(200000,)]

    # The session keeps one idle connection to any number of the nodes, depending on their speed.
    connection_counts = []
    for _ in range(20):
        run_queries()
        connection_counts += Counter(list_scan_connection_ports(cluster, columnar)).values()
    assert set(connection_counts) == {1}


def pause_scan_nodes(cluster):
    return pause_processes(node.pid for node in cluster.list_nodes("scan"))


def test_unresponsive_scan_nodes_can_be_cancelled_or_bypassed(cluster, columnar):
    assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
    with pause_scan_nodes(cluster):
        with pytest.raises(errors.QueryCanceled), columnar.transaction():
            columnar.execute("SET LOCAL statement_timeout = '200ms'")
            columnar.execute(TOTAL_SQL)
        with pytest.raises(errors.SystemError, match=r"columnar scan failed: .*scan1"):
            columnar.execute(TOTAL_SQL)
        columnar.execute(PREFER_COLUMNAR_SQL)
        assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
    columnar.execute("SET lakeshared.columnar = require")
    assert fetch_rows(columnar, TOTAL_SQL) == TOTAL


def test_a_session_survives_the_loss_of_each_scan_node(cluster, columnar):
    for node in cluster.list_nodes("scan"):
        assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
        cluster.kill_nodes(node.name)
        assert fetch_rows(columnar, TOTAL_SQL) == TOTAL
        cluster.start_node(node.name)
