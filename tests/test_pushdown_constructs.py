"""Set-returning functions, distinct rows and other constructs run whole on scan nodes."""

import pytest

from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    SELECT setseed(0.25);
    CREATE TABLE items AS SELECT id, nullif(id % 7, 6) - 1 AS term,
        md5((id % 900)::text)::uuid AS key,
        round(nullif(id % 40, 3) * 2.5, id % 4) * CASE id % 9 WHEN 0 THEN 1e30 ELSE 1 END AS amount,
        (ARRAY[0, '-0', 'NaN', 1.5, NULL]::float8[])[1 + id % 5] AS ratio,
        (ARRAY['a', 'a b', '', 'b,a', 'ab ', NULL])[1 + id % 6] AS label,
        (ARRAY['1 day', '24 hours', '-1 month', '1 year 2 days',
            NULL]::interval[])[1 + id % 5] AS span,
        timestamptz '2023-01-01' + random() * interval '800 days' AS paid_at,
        timestamp '2000-01-31' + random(-900000, 90000) * interval '1 day' AS opened_at,
        (ARRAY['[]', '[1.50, "a", null, true]', '[[1], {"b": 2, "aa": [3]}]',
            NULL]::jsonb[])[1 + id % 4]
            AS fees,
        (SELECT jsonb_object_agg(n * n, CASE n % 2 WHEN 0 THEN to_jsonb(n) ELSE
            to_jsonb(n::text) END)
            FROM generate_series(1, id % 80) n) AS squares
    FROM generate_series(1, 5000) id;
    UPDATE items SET paid_at = 'infinity', opened_at = '-infinity' WHERE id = 5000;
    ANALYZE
"""
SET_FUNCTIONS = [
    "generate_series(1, term)",
    "generate_series(id::int8, term, -700)",
    "generate_series(2147483640, 2147483647, term + 2)",
    "generate_series(9223372036854775800, 9223372036854775807, term + 2)",
    "generate_series(0.5, term, 0.75)",
    "generate_series(paid_at, least(paid_at + '100 days', '2030-01-01'), '1 month 1 day')",
    "generate_series(opened_at, greatest(opened_at - '1 year'::interval, '1990-01-01'),"
    " '-5 months')",
    "jsonb_array_elements(fees)",
    "jsonb_array_elements_text(fees)",
    "jsonb_object_keys(squares)",
    "jsonb_path_query(fees, '$[*].b')",
    "json_array_elements_text(fees::json)",
    "string_to_table(label, ',', 'a')",
    "regexp_split_to_table(label, '\\s+')",
]
QUERIES = [
    *(f"SELECT id, e.* FROM items, {call} WITH ORDINALITY e" for call in SET_FUNCTIONS),
    *(
        f"SELECT count(*), count(e) FROM items LEFT JOIN {call} s (e) ON true"
        for call in SET_FUNCTIONS
    ),
    "SELECT count(DISTINCT (term, paid_at::date)), count(DISTINCT (ratio, term)) FROM items",
    "SELECT term, count(DISTINCT (amount, span)), sum(id) FROM items GROUP BY ROLLUP (1)",
    "SELECT count(DISTINCT (round(amount, id % 30), true)) FROM items",
    "SELECT count(DISTINCT (label, left(label, term), label::bpchar)) FILTER (WHERE id > 9)"
    " FROM items",
    "SELECT term, count(DISTINCT (label, ratio)) FILTER (WHERE term > 0) FROM items GROUP BY 1",
    "SELECT term, sum(span), avg(span) FROM items GROUP BY 1",
    "SELECT count(DISTINCT (key, term)), count((term, label)) FROM items",
    "SELECT key::text, count(*) FROM items WHERE key::varchar LIKE '%-a%' GROUP BY 1",
    "SELECT key::text, count(*) FROM items GROUP BY ROLLUP (1)",
    "SELECT count(*) FROM items a JOIN items b ON a.key::text = b.key::text",
    "SELECT DISTINCT id, age(paid_at, '2024-03-10 07:30Z')::text, age(paid_at)::text FROM items",
    "SELECT DISTINCT id, age(opened_at, paid_at::timestamp)::text, age(paid_at, opened_at)::text"
    " FROM items",
    """SELECT DISTINCT age(timestamptz '2023-11-05 05:00Z' + id * interval '2 s',
        '2023-11-05 06:10Z')::text, id FROM items""",
    """SELECT count(*), sum((squares ->> (id % 100)::text)::int) FROM items
        WHERE squares ? (id % 70 * (id % 70))::text OR squares @> '{"4": 2, "3969": "63"}'""",
    "SELECT id, sum(span) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
    " FROM items",
]


@pytest.fixture(scope="module")
def connections(start_module_cluster):
    cluster = start_module_cluster()
    cluster.query(SETUP_SQL)
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        for connection in [columnar, pages]:
            connection.execute("SET lakeshared.columnar_startup_cost = 0")
            connection.execute("SET TimeZone = 'America/New_York'")
        yield columnar, pages


@pytest.mark.parametrize("sql", QUERIES)
def test_one_scan_returns_the_rows_of_the_row_path(connections, sql):
    columnar, pages = connections
    expected = get_outcome(pages, sql, set())
    assert get_outcome(columnar, sql, set()) == expected
    (scan,) = list_columnar_scans(columnar, sql)
    assert (scan.get("Row Path Reason"), scan.get("Not Pushed Down")) == (None, None)
    assert scan["Actual Rows"] == pages.execute(sql).rowcount


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM items, generate_series(1, 5, term)",
        "SELECT count(*) FROM items, generate_series(paid_at, paid_at, '0')",
        "SELECT count(*) FROM items, generate_series(paid_at, paid_at, 'infinity')",
        "SELECT count(*) FROM items, jsonb_array_elements(squares)",
        "SELECT count(*) FROM items, jsonb_array_elements_text(fees -> 0)",
        "SELECT count(*) FROM items, generate_series(1, id * 4500000::int8) WHERE id < 2",
    ],
)
def test_invalid_and_large_sets_have_the_outcome_of_the_row_path(connections, sql):
    columnar, pages = connections
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
