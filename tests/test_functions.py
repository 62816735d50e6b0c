"""Every built-in function gives the same result on scan nodes as in the backend."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import list_process_tree, wait_until, watch_processes
from harness.differential.compare import get_outcome, list_columnar_scans
from harness.differential.runner import create_database
from harness.differential.schema import DATABASE_LOCALES
from harness.function_sweep import VALUE_EXPRESSIONS, find_fallback_reason, list_calls
from harness.writer import pause_processes

INFINITIES = ["infinity", "-infinity"]
SPECIAL_VALUES = {
    **{name: ["0", "-1", "-7"] for name in ("int2", "int4")},
    "int8": ["0", "-1", str(-(2**63))],
    **{name: ["NaN", "-0", "-2.5", "1e-30", *INFINITIES] for name in ("float4", "numeric")},
    "float8": ["NaN", "-0", "-2.5", "1e-300", "1e300", *INFINITIES],
    **{name: ["", "é\U0001f600"] for name in ("text", "varchar", "bpchar")},
    **{
        name: ["4713-01-01 BC", "2024-03-10 02:30", *INFINITIES]
        for name in ("date", "timestamp", "timestamptz")
    },
    "interval": ["0", "-1 year 2 months -3 s", *INFINITIES],
    **{name: ["null", "[]", '"a"'] for name in ("json", "jsonb")},
    **{name: ["{}", "{NULL}", "{{1,2},{3,4}}", "[0:1]={1,2}"] for name in ("_int4", "_text")},
}
BACKEND_FUNCTIONS = "|".join(
    [
        # They depend on catalogs, the server or the client's encoding.
        r"pg_|oid|to_reg|current_schemas|.*to_ts|ts_match_tt|.*(array_|char|text|jsonb?_)send",
        # Aggregates without a state on scan nodes.
        r"(min|max)\(anyarray|mode\(|.*rank\(|cume_dist|percentile_.*(\[|interval)",
    ]
)
SLOW_QUERY = r"SELECT count(*) FROM mixed WHERE repeat('a', 999) || id ~ '^(a*)(a*)(a*)\3\2\1\d$'"
EXPRESSIONS = [
    "initcap(city)",
    "city ~* '^\\w+ [[:alpha:]]'",
    "city LIKE left(city, small) || '%'",
    "concat(city, '-', small, id % 2 = 0)",
    "ARRAY[city] < ARRAY['a']",
    "numbers[small]",
    "numbers[1:1]::text[]",
    "small = ANY (numbers)",
    "city LIKE ANY ('{b%,i%}')",
    "nullif(document -> 'a', '3')",
    "greatest(numbers, '{1}')",
    "(small, city) > (3, 'b')",
    "row_to_json(ROW(city, small))",
    "JSON_VALUE(document, '$.b' RETURNING numeric(4) DEFAULT -1 ON ERROR)",
    "JSON_OBJECT('a': city, 'b': numbers RETURNING text)",
    "document ->> 'b' IS JSON SCALAR",
    "CASE numbers[1:1] WHEN '{1}' THEN 1 / (id % 3) END",
    "power(1 + small * 0.01, -(id % 4))",
    "trim_scale(round(amount, small))",
    "extract(year FROM age(created_at::date))",
    "extract(day FROM created_at - '2020-01-01')",
    "extract(epoch FROM created_at - '2024-07-07 01:02:03.5')",
    "extract(epoch FROM CASE WHEN id = 9 THEN 'infinity' ELSE created_at END - created_at)",
    "date_bin('15 days', created_at, '2024-06-01')",
    "width_bucket(amount, 10, 400.5, 71)",
    "width_bucket(amount::float8, 10, 400, 39)",
    "to_char(amount, 'FM999D9')",
    "CASE WHEN small > 0 THEN ln(small) END",
    "int4range(0, small) @> 3",
    "xmlelement(name a, city)",
]
DECIMAL_ROW_COUNT = int(os.environ.get("DECIMAL_ROW_COUNT", 5000))
DECIMAL_EXPRESSIONS = [
    *(
        template.replace("value", column)
        for column in ("x", "step", "(1 + rate / 12)")
        for template in (
            "sqrt(abs(value))",
            "ln(nullif(abs(value), 0))",
            "log(nullif(abs(value), 0))",
            "log(nullif(nullif(abs(value), 0), 1), 1 + rate)",
            "exp(value % 45)",
            "nullif(value, 0) ^ (n % 7)",
            "power(nullif(abs(value), 0), rate * 9)",
            "div(value, nullif(rate, 0)) * sign(value)",
            "width_bucket(value / 3, -0.1, 0.4, 30)",
            "(value / 7)::float8::numeric / nullif(rate / 3, 0)",
        )
    ),
    "power(1 + rate / 12, n)",
    "power(1 + rate / 36500, n * 30.25)",
    "power(1.05, n / 365.0)",
    "power(10, step % 9)",
]
AGGREGATES = [
    "string_agg(DISTINCT city, ',')",
    "array_agg(amount ORDER BY city DESC NULLS LAST, id)",
    "jsonb_object_agg(id, document ORDER BY id)",
    "regr_count(small, amount)",
    "bit_xor(DISTINCT small)",
]


@pytest.fixture(scope="module")
def connections(cluster):
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        for connection in (columnar, pages):
            connection.execute("SET TimeZone = 'America/New_York'; SET DateStyle = 'ISO, DMY'")
        yield columnar, pages


def check_outcome(connections, sql):
    """Returns why scan nodes did not compute the query, or None."""
    actual, expected = (get_outcome(connection, sql, set()) for connection in connections)
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), (
        f"{sql}: {actual.message}"
    )
    return None if actual.sqlstate else find_fallback_reason(connections[0], sql)


def test_each_function_of_the_catalog_matches_the_page_path(connections):
    columnar, pages = connections
    calls, _ = list_calls(pages)
    pages.execute("CREATE TABLE special AS SELECT * FROM sweep_sample WHERE id <= 7")
    for name, values in SPECIAL_VALUES.items():
        assignments = [
            f"{name}_{index} = coalesce((%(values)s::text[])[id - {index}]::{name}, {name}_{index})"
            for index in range(2)
        ]
        pages.execute(f"UPDATE special SET {', '.join(assignments)}", {"values": values})
    reasons = {}
    for call in calls:
        if call.is_aggregate:
            [(type_name,)] = pages.execute(f"SELECT pg_typeof({call.sql})::text FROM sweep_sample")
            # The last digits of a float aggregate depend on the order of the rows.
            is_float = type_name in ("real", "double precision")
            result = f"to_char({call.sql}, '9.999EEEE')" if is_float else call.sql
            if call.signature.startswith("any_value"):
                # Each input is a valid result.
                argument = call.sql[call.sql.index("(") :]
                result = f"{call.sql}::text = ANY (array_agg({argument}::text ORDER BY id))"
            queries = [
                f"SELECT id % 3, {result} FROM sweep_sample GROUP BY 1",
                f"SELECT {result} FROM special WHERE id < 0",
            ]
        else:
            sources = ["sweep_sample", *(f"special WHERE id = {row_id}" for row_id in range(1, 8))]
            queries = [
                f"SELECT ({call.sql})::text, sum(id) FROM {source} GROUP BY 1" for source in sources
            ]
        if call.signature.startswith("pg_column_"):
            assert "value's storage" in get_outcome(columnar, queries[0], set()).message
        elif reason := check_outcome(connections, queries[0]):
            reasons[call.signature] = reason
        else:
            assert not any(check_outcome(connections, sql) for sql in queries[1:]), call.sql
    assert len(calls) > 50 * len(VALUE_EXPRESSIONS)
    assert not {
        name: text for name, text in reasons.items() if not re.match(BACKEND_FUNCTIONS, name)
    }


def create_mixed_table(pages):
    pages.execute(
        """DROP TABLE IF EXISTS mixed; DROP DOMAIN IF EXISTS score; CREATE DOMAIN score AS int;
        CREATE TABLE mixed AS SELECT id, nullif(id % 9, 4)::score AS small,
            id * 7919 % 50021 * 0.01 AS amount,
            (ARRAY['istanbul é', 'İzmir ß', 'b', 'B', NULL])[1 + id % 5] AS city, ARRAY[id % 3,
            id] AS numbers,
            jsonb_build_object('a', id % 7, 'b', id::text) AS document,
            timestamptz '2024-03-01 UTC' + id * interval '17 min' AS created_at
        FROM generate_series(1, 20000) id; ANALYZE mixed"""
    )


@pytest.mark.parametrize("database", DATABASE_LOCALES)
def test_expression_nodes_in_each_locale(cluster, database):
    create_database(cluster, database)
    with (
        cluster.connect(database, "require") as columnar,
        cluster.connect(database, "off") as pages,
    ):
        create_mixed_table(pages)
        for expression in EXPRESSIONS:
            sql = f"SELECT ({expression})::text, sum(id) FROM mixed WHERE id % 11 > 0 GROUP BY 1"
            assert check_outcome((columnar, pages), sql) is None, expression
        for aggregate in AGGREGATES:
            sql = f"SELECT id % 300, {aggregate} FILTER (WHERE id % 300 > 0) FROM mixed GROUP BY 1"
            assert check_outcome((columnar, pages), sql) is None, aggregate


@pytest.mark.parametrize("expression", DECIMAL_EXPRESSIONS)
def test_decimal_kernels_give_every_digit_and_scale(connections, expression):
    """`x` has any size, `rate` is near 0, and `step` is near a power of ten or of e."""
    connections[1].execute(
        f"""CREATE TABLE IF NOT EXISTS operands AS SELECT id, id % 401 - 40 AS n,
            (hashint8(id) / 10 ^ (id % 9))::int8 * ('1e' || id % 23 - 18)::numeric AS x,
            hashint8(id) % 30000 * 0.00001 AS rate,
            round(CASE id % 3 WHEN 0 THEN 10.0 ^ (id % 7 - 3) WHEN 1 THEN 1 + (id % 5 - 2) * 0.05
                ELSE exp((id % 11 - 5) * 5.0) END, id % 17)
                + (id % 19 - 9) * ('1e-' || id % 13 + 2)::numeric AS step
        FROM generate_series(1, {DECIMAL_ROW_COUNT}) id"""
    )
    sql = f"SELECT id, sum({expression}) FROM operands GROUP BY 1"
    assert get_outcome(connections[0], sql, set()).sqlstate is None
    assert check_outcome(connections, sql) is None


@pytest.mark.parametrize("zone", ["UTC", "America/New_York", "Australia/Lord_Howe"])
def test_time_kernels_on_ordered_timestamps(cluster, zone):
    expressions = [
        *(
            f"created_at {operator} interval '{text}'"
            for operator in "+-"
            for text in ("30 days 2 h", "-25 h")
        ),
        "created_at::date",
        "to_char(created_at, 'YYYY')",
        "to_char(created_at, 'Dy HH24')",
        "extract(dow FROM created_at)",
    ]
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        create_mixed_table(pages)
        pages.execute("INSERT INTO mixed (id, created_at) SELECT id, '2024-07-07' FROM mixed")
        for connection in (columnar, pages):
            connection.execute(f"SET TimeZone = '{zone}'")
        for expression in expressions:
            sql = f"SELECT {expression}, sum(id) FROM mixed GROUP BY 1"
            assert check_outcome((columnar, pages), sql) is None


def test_functions_see_the_settings_and_the_time_of_the_session(cluster):
    sql = """SELECT concat(created_at, created_at - '2020-01-01', amount::float8 / 3,
            int4send(small)),
        count(*) FROM mixed WHERE id < 99 GROUP BY 1"""
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        create_mixed_table(pages)
        for setting in [
            "TimeZone = -3.5",
            "DateStyle = German",
            "IntervalStyle = iso_8601",
            "extra_float_digits = -9",
            "bytea_output = escape",
        ]:
            for connection in (columnar, pages):
                connection.execute(f"SET {setting}")
            assert check_outcome((columnar, pages), sql) is None
        columnar.execute("RESET DateStyle; BEGIN")
        sql = "SELECT count(*) FROM mixed WHERE left('now' || id, 3)::timestamptz = now()"
        assert columnar.execute(sql).fetchall() == [(20000,)]
        assert find_fallback_reason(columnar, sql) is None


def test_expressions_that_read_catalogs_stay_in_the_backend(connections):
    create_mixed_table(connections[1])
    connections[1].execute(
        """CREATE TYPE grade AS ENUM ('b', 'B'); CREATE TABLE b ();
        CREATE FUNCTION public.md5(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN 1; END'"""
    )
    for expression in [
        "md5(id)",
        "city::regclass",
        "enum_last(city::grade)",
        "to_regclass(city)",
        "ARRAY[small]",
        'initcap(city COLLATE "tr-x-icu")',
        "(city COLLATE \"tr-x-icu\", id) > ('b', 1)",
        "to_tsvector(city)",
    ]:
        assert check_outcome(
            connections, f"SELECT min(({expression})::text) FROM mixed WHERE city = 'b'"
        )


def test_function_processes_are_replaced_and_stop_with_their_query(cluster, connections):
    def list_function_pids():
        return [
            pid
            for node in cluster.list_nodes("scan")
            for pid in list_process_tree(node.pid)
            if pid != node.pid
        ]

    columnar, pages = connections
    create_mixed_table(pages)
    sql = "SELECT max(md5(amount::text)) FROM mixed"
    assert check_outcome(connections, sql) is None
    pids = list_function_pids()
    assert pids
    have_exited = watch_processes(pids)
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(have_exited, "the processes have ended")
    assert check_outcome(connections, sql) is None

    with pytest.raises(psycopg.errors.QueryCanceled), columnar.transaction():
        columnar.execute("SET LOCAL statement_timeout = '500ms'")
        columnar.execute(SLOW_QUERY)

    def is_evaluating(pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            return b"SELECT" in Path(f"/proc/{pid}/cmdline").read_bytes()

    wait_until(lambda: not any(map(is_evaluating, list_function_pids())), "the function stops")
    assert check_outcome(connections, sql) is None


def test_function_server_starts_while_an_orphan_writes_to_the_previous_directory(start_cluster):
    cluster = start_cluster("--scan-nodes=1")
    cluster.query("CREATE TABLE loans AS SELECT generate_series(1, 1000) AS id")

    def sum_hashes():
        with cluster.connect(columnar="require") as connection:
            sql = "SELECT sum(hashtextextended(id::text, 0)) FROM loans"
            return connection.execute(sql).fetchall()

    expected_rows = sum_hashes()
    [path] = cluster.get_node("scan1").data_directory.glob("functions/**/pg_hba.conf")
    cluster.kill_nodes("scan1")
    cluster.start()
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(sum_hashes)
        while not request.done():
            with suppress(FileNotFoundError):
                path.with_name("orphan").touch()
        assert request.result() == expected_rows


def test_slow_calls_do_not_starve_other_queries(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=1")
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(5))
        first, *others = (
            stack.enter_context(cluster.connect(columnar="require")) for _ in range(6)
        )
        create_mixed_table(first)
        futures = [executor.submit(other.execute, SLOW_QUERY) for other in others]
        for other in others:
            stack.callback(other.cancel)
        error = next(as_completed(futures, timeout=120)).exception()
        assert isinstance(error, psycopg.errors.InsufficientResources)
        first.execute("SET statement_timeout = '60s'")
        assert first.execute("SELECT count(md5(id::text)) FROM mixed").fetchall() == [(20000,)]
        assert sum(future.done() for future in futures) == 1


def test_oversized_function_results_are_refused(connections):
    create_mixed_table(connections[1])
    for length, row_count in [(40_000_000, 1), (1_000_000, 20_000)]:
        sql = f"SELECT FROM mixed WHERE id <= {row_count} AND repeat('a', {length} + id) = ''"
        assert "exceed" in get_outcome(connections[0], sql, set()).message


def test_oversized_results_of_text_kernels_are_refused(connections):
    create_mixed_table(connections[1])
    for expression, row_count, message in [
        ("replace(repeat('a', 60), 'a', repeat('b', 999) || id::text)", 4000, "one batch exceed"),
        ("replace(repeat('a', 99), 'a', repeat('b', 999) || id::text)", 1, "replace inserts more"),
    ]:
        sql = f"SELECT FROM mixed WHERE id <= {row_count} AND {expression} = ''"
        assert message in get_outcome(connections[0], sql, set()).message


SUFFIXES = "(VALUES (0, 'a'), (1, 'a'), (1, 'a'), (1, 'b')) suffixes (remainder, suffix)"
LONG_BODY = "repeat('a', 50000) || body"


@pytest.mark.parametrize(
    ("repeat_count", "clauses"),
    [
        (20000, "WHERE body ILIKE '%1%'"),
        (1900, "WHERE '1' = ANY (string_to_array(body, NULL))"),
        (1, "WHERE id <= 100 AND repeat('a', 1000000) || body LIKE '%1x'"),
        (1900, ", unnest(string_to_array(body, NULL)) letter WHERE letter = '7'"),
        (1, f"LEFT JOIN {SUFFIXES} ON remainder = id % 2 AND {LONG_BODY} || suffix LIKE '%1xa'"),
        (1, f"JOIN {SUFFIXES} ON remainder = length({LONG_BODY}) % 2"),
    ],
    ids=["compressed", "function_process", "constant", "unnest", "join_condition", "join_key"],
)
def test_large_results_of_bounded_functions_are_not_refused(connections, repeat_count, clauses):
    columnar, pages = connections
    pages.execute(f"""DROP TABLE IF EXISTS bodies; CREATE TABLE bodies AS
        SELECT id, id || repeat('x', {repeat_count}) AS body FROM generate_series(1, 8000) id""")
    sql = f"SELECT id FROM bodies {clauses}"
    assert sorted(columnar.execute(sql)) == sorted(pages.execute(sql)) != []
    [scan] = list_columnar_scans(columnar, sql)
    assert "Row Path Reason" not in scan


def test_scan_nodes_read_toasted_values(connections):
    columnar, pages = connections
    pages.execute(
        """CREATE TABLE documents (id int, plain text STORAGE external,
            packed text COMPRESSION pglz,
            body jsonb COMPRESSION lz4, numbers int[], amount numeric);
        INSERT INTO documents SELECT id, value, repeat(value, 3) || repeat('ab', 9000),
            jsonb_build_object('k', id % 7, 'v', value || value),
            ARRAY(SELECT hashint4(n) FROM generate_series(0, length(value) / 4) n),
            translate(value, 'abcdef', '123456')::numeric
        FROM generate_series(1, 900) id, LATERAL (
            SELECT string_agg(md5((id / 2 * n)::text), '') FROM generate_series(0,
            CASE id WHEN 5 THEN 4000 ELSE id % 3 * 140 END) n) texts (value);
        ANALYZE documents"""
    )
    queries = [
        "SELECT sum(id) FROM documents WHERE plain LIKE '%abc1%' AND packed LIKE '%0_f%ab'",
        "SELECT body->>'k', sum(length(body->>'v')), max(md5(packed)) FROM documents GROUP BY 1",
        "SELECT count(DISTINCT plain), max(packed), sum(numbers[700]), sum(amount) FROM documents",
        "SELECT a.plain, sum(b.id) FROM documents a JOIN documents b USING (plain) GROUP BY 1",
        "SELECT id % 9, string_agg(plain, ',' ORDER BY id) FROM documents GROUP BY 1",
    ]
    assert not any(check_outcome(connections, sql) for sql in queries)
    with columnar.transaction():
        columnar.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        expected_rows = columnar.execute(queries[2]).fetchall()
        pages.execute(
            """UPDATE documents SET plain = reverse(plain) WHERE id % 2 = 0; DELETE
            FROM documents WHERE id < 600"""
        )
        pages.execute("VACUUM documents")
        assert columnar.execute(queries[2]).fetchall() == expected_rows
    pages.execute("VACUUM documents")
    assert not any(check_outcome(connections, sql) for sql in queries)


def test_a_cancelled_query_stops_waiting_for_toast_pages(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--readers=0", "--config=storage.request_timeout=1h")
    with cluster.connect(columnar="require") as columnar, cluster.connect() as observer:
        observer.execute(
            """CREATE TABLE notes (note text STORAGE external);
            INSERT INTO notes VALUES (repeat('a', 9000)), ('b')"""
        )

        def count_scans():
            return observer.execute("SELECT count(*) FROM lakeshared.scans").fetchall()[0][0]

        # These runs load the column and the catalogs. After a write, TOAST pages are read again.
        sql = "SELECT sum(length(note)) FROM notes"
        assert columnar.execute(sql).fetchall() == [(9001,)]
        wait_until(lambda: count_scans() == 0, "the first scan has ended")
        observer.execute("INSERT INTO notes VALUES (repeat('c', 9000))")
        with ExitStack() as stack:
            executor = stack.enter_context(ThreadPoolExecutor(1))
            stack.enter_context(pause_processes(node.pid for node in cluster.list_nodes("storage")))
            future = executor.submit(columnar.execute, sql)
            wait_until(lambda: count_scans() > 0, "the second scan has started")
            columnar.cancel()
            assert isinstance(future.exception(timeout=60), psycopg.errors.QueryCanceled)
            wait_until(lambda: count_scans() == 0, "the second scan has ended")


def test_returned_arrays_of_eight_byte_elements_are_aligned(connections):
    connections[1].execute(
        """CREATE TABLE series AS SELECT CASE WHEN id % 5 = 0 THEN array_fill(id::int8, '{20}')
            ELSE '{}' END AS numbers FROM generate_series(1, 100) id"""
    )
    actual, expected = (
        get_outcome(connection, "TABLE series", set()) for connection in connections
    )
    assert actual == expected


def test_enum_labels_follow_a_rename(connections):
    connections[1].execute(
        """CREATE TYPE phase AS ENUM ('open', 'closed');
        CREATE TABLE phases AS SELECT unnest('{open,closed,closed,NULL}'::phase[]) AS phase"""
    )
    sql = "SELECT initcap(phase::text), count(*) FROM phases GROUP BY 1"
    for change in ["ADD VALUE 'new' BEFORE 'open'", "RENAME VALUE 'open' TO 'active'"]:
        connections[1].execute(f"ALTER TYPE phase {change}")
        assert check_outcome(connections, sql) is None
