"""Set-returning functions, distinct rows and other constructs run whole on scan nodes."""

import pytest

from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    SELECT setseed(0.25);
    CREATE TYPE grade AS ENUM ('low', 'a "b"', 'high');
    CREATE TABLE items AS SELECT id, nullif(id % 7, 6) - 1 AS term,
        md5((id % 900)::text)::uuid AS key, (enum_range(NULL::grade))[id % 4] AS grade,
        (ARRAY['{1,NULL,3}', '[-1:1]={4,5,6}', '{{1},{2}}', '{}'])[id % 5]::int[] AS codes,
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
    ALTER TABLE items ADD PRIMARY KEY (id);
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
    "jsonb_each(squares)",
    "jsonb_each(jsonb_build_object(id, fees, 'label', label, '', term > 0, 'ab', amount))",
    "jsonb_each_text(jsonb_build_object(id, fees, 'label', label, '', term > 0, 'ab', amount))",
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
    "SELECT unnest(codes) + term, count(*), sum(id) FROM items GROUP BY 1 HAVING count(*) > 1",
    "SELECT DISTINCT jsonb_object_keys(squares), grade FROM items",
    "SELECT count(*) FROM (SELECT id, generate_series(1, term) FROM items) s",
    "SELECT a, sum(b) FROM (SELECT unnest(codes) AS a, id * unnest(codes) AS b FROM items) s"
    " WHERE b > 9 GROUP BY 1",
    "SELECT count(*), sum(n) FROM (SELECT unnest('{1,2}'::int[]) AS n FROM items) s",
    "SELECT v.name, sum(v.value), count(v.test) FROM items a JOIN items b ON b.id = a.term, LATERAL"
    " (VALUES ('a', a.amount, a.id = b.id), ('b', b.id, NULL), (a.label, 0, true))"
    " v (name, value, test) WHERE value IS DISTINCT FROM 2 GROUP BY 1",
    "SELECT n, count(*) FROM items LEFT JOIN LATERAL (VALUES (term), (7)) v (n) ON true GROUP BY 1",
    *(
        f"SELECT count(*), count(b.id) FROM items a {kind} JOIN items b ON b.id < 90"
        f" AND a.{key} IS NOT DISTINCT FROM b.{key} AND a.term IS NOT DISTINCT FROM b.term"
        for kind in ["INNER", "LEFT"]
        for key in ["label", "grade", "amount", "ratio", "key"]
    ),
    "SELECT DISTINCT id, codes[term], (string_to_array(label, ' '))[term] FROM items",
    "SELECT first, count(*) FROM (SELECT (array_agg(grade ORDER BY id))[1] AS first FROM items"
    " GROUP BY key) s GROUP BY 1",
    "SELECT term, array_agg(DISTINCT grade) FROM items GROUP BY 1",
    "SELECT DISTINCT jsonb_build_object(id, grade, 'test', grade > 'low')::text,"
    " format('%L', grade), to_json(grade)::text, fees::text, (fees -> term)::text FROM items",
    "SELECT lower(grade::text)::grade, count(*) FROM items GROUP BY 1",
    "SELECT DISTINCT concat(label, NULL, id > 9, 1, label::char(4), grade, paid_at, codes),"
    " concat_ws('é', NULL, label, term, key, amount), concat_ws(NULL, id),"
    " concat_ws(label, id, grade), md5(label || id || '-' || key) FROM items",
    *(
        f"SELECT {left} < {right}, {left} = {right}, count(*) FROM items GROUP BY 1, 2"
        for left in [
            "paid_at::date + term",
            "paid_at::timestamp",
            "paid_at::date + abs(term) * 400000000",
        ]
        for right in ["paid_at", "date_trunc('day', paid_at)", "paid_at::date::timestamp"]
    ),
    "SELECT count(*) FROM items WHERE EXISTS (SELECT FROM unnest(codes) code WHERE code > term)",
    "SELECT count(*) FROM items WHERE CASE WHEN jsonb_typeof(fees -> 0) = 'array'"
    " THEN NOT EXISTS (SELECT FROM jsonb_array_elements(fees -> 0) e WHERE e::int = term) END",
    "SELECT term > ALL (SELECT code FROM unnest(codes) code), count(*) FROM items GROUP BY 1",
    "SELECT (SELECT count(*) + coalesce(sum(value::int), -1) FROM jsonb_each_text(a.squares)"
    " WHERE key LIKE '%1'), count(*) FROM items a JOIN items b ON a.id = b.id / 2 GROUP BY 1",
    "SELECT sum((SELECT count(*) FROM items b WHERE b.term = a.term"
    " AND b.term IN (SELECT term FROM items WHERE id < 3))) FROM items a WHERE id < 30",
    *(
        f"SELECT DISTINCT substring(text, '{pattern}'), regexp_replace(text, '{pattern}', 'é$0'),"
        f" regexp_replace(text, '{pattern}', '', 'g'), regexp_replace(text, '{pattern}', '\\&.')"
        " FROM (SELECT label || 'é' || key AS text FROM items) s"
        for pattern in [r"-(\d+)", "[^0-9]", "^.", "(a)(b?)", "a|ab", "a?(ab)?", "b*", ".+?-", ".$"]
    ),
    "SELECT low, count(*) FROM items a JOIN (VALUES (0), (2)) bands (low) ON term >= low"
    " WHERE id < 9 OR EXISTS (SELECT FROM items b WHERE b.id = a.term) GROUP BY 1",
    "SELECT count(*) FROM items a JOIN items b USING (id) JOIN items c USING (id)"
    " GROUP BY CUBE (a.term, a.grade, b.label, b.id % 2, c.id % 3)",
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
    *(
        f"SELECT {key}, percentile_cont({fractions}) WITHIN GROUP (ORDER BY {value})::text"
        " FROM items WHERE id < 5000 GROUP BY 1"
        for key in ["term", "key"]
        for fractions in ["0.37", "ARRAY[0, 0.5, NULL, 0.999, 1]"]
        for value in [
            "paid_at - '2024-01-01'",
            "age(opened_at, '1500-01-01') DESC",
            "make_interval(0, id % 50 * 997, 0, -id, 0, 0, id / 7.0)",
        ]
    ),
    *(
        f"SELECT count(*), count(value), sum(value * id) FROM (SELECT id, ({subquery}) AS value"
        " FROM items a WHERE id % 9 = 1) s"
        for subquery in [
            *(
                f"SELECT b.id FROM items b WHERE {conditions} ORDER BY b.paid_at DESC LIMIT 1"
                for conditions in [
                    "b.key = a.key AND b.paid_at < a.paid_at",
                    "b.grade = a.grade AND b.amount <= a.amount",
                    "b.label::char(4) = a.label AND b.id + 5 < a.id",
                    "b.key = a.key AND b.ratio <> a.ratio",
                ]
            ),
            "SELECT b.id % 900 FROM items b WHERE b.key = a.key AND b.term > 3 LIMIT 1",
            "SELECT b.id % 900 FROM items b WHERE b.key = a.key AND b.id > a.id LIMIT 1 OFFSET 2",
            "SELECT b.id FROM items b WHERE b.key = a.key ORDER BY b.paid_at LIMIT 1 OFFSET 1",
            "SELECT term FROM items b WHERE b.key = a.key GROUP BY 1"
            " ORDER BY count(*) DESC, 1 LIMIT 1",
            "SELECT sum(id) FROM items b WHERE b.grade = a.grade AND b.id < a.id GROUP BY term"
            " HAVING count(*) > 9 ORDER BY term LIMIT 1",
        ]
    ),
    *(
        f"SELECT term, count(*), sum(value) FROM items a {kind} JOIN LATERAL ({subquery}) s (value)"
        " ON true WHERE a.id % 9 = 1 GROUP BY 1"
        for kind in ["INNER", "LEFT"]
        for subquery in [
            "SELECT b.id FROM items b WHERE b.key = a.key AND b.paid_at < a.paid_at"
            " ORDER BY b.paid_at DESC LIMIT 2",
            "SELECT b.id % 900 FROM items b WHERE b.key = a.key AND b.term > 1 LIMIT 2",
            "SELECT count(*) FROM items b WHERE b.key = a.key AND b.amount > a.amount",
            "SELECT sum(id) FROM items b WHERE b.key = a.key AND b.id <> a.id GROUP BY grade",
        ]
    ),
    *(
        f"SELECT {test} (SELECT b.term FROM items b WHERE b.key = a.key GROUP BY 1"
        " HAVING sum(b.id) > 4000), count(*) FROM items a WHERE id % 9 = 1 GROUP BY 1"
        for test in ["EXISTS", "term IN", "term > ALL"]
    ),
    *(
        f"SELECT a.term, count(*) FROM (SELECT * FROM items WHERE id % 23 = 1) a {join} GROUP BY 1"
        for condition in [
            "b.id > (SELECT avg(c.id) FROM items c WHERE c.key = a.key)",
            "a.id * 2 < (SELECT max(c.id) FROM items c WHERE c.term = b.term)",
            "(a.id < b.id OR EXISTS (SELECT FROM items c WHERE c.id = a.term))",
        ]
        for join in [
            f"LEFT JOIN items b ON b.key = a.key AND {condition}",
            f"WHERE EXISTS (SELECT FROM items b WHERE b.key = a.key AND {condition})",
            f"WHERE NOT EXISTS (SELECT FROM items b WHERE b.key = a.key AND {condition})",
        ]
    ),
    "SELECT s.*, count(*) FROM items a, LATERAL (SELECT count(*), max(code) FROM unnest(codes) code"
    " WHERE code > term) s GROUP BY 1, 2",
    "SELECT count(*), sum(code) FROM items a LEFT JOIN LATERAL (SELECT code FROM unnest(codes) code"
    " ORDER BY 1 DESC LIMIT 1) s ON true",
    "SELECT fees, fees -> term, squares, count(*) FROM items GROUP BY 1, 2, 3",
    "SELECT count(DISTINCT to_jsonb(amount)), count(DISTINCT (fees, term)),"
    " count(DISTINCT jsonb_build_array(to_jsonb(amount) #>> '{}', label)),"
    " count(DISTINCT jsonb_build_object('a', ARRAY[round(amount / 100, id % 30)])) FROM items",
    "SELECT id, count(*) OVER (PARTITION BY to_jsonb(amount)) FROM items",
    *(
        f"SELECT count(*) FROM (SELECT to_jsonb(amount), fees FROM items {operation}"
        " SELECT to_jsonb(round(amount, 7)), fees FROM items WHERE id % 3 = 0) s"
        for operation in ["UNION", "EXCEPT ALL", "INTERSECT"]
    ),
]


@pytest.fixture(scope="module")
def connections(start_module_cluster):
    cluster = start_module_cluster()
    cluster.query(SETUP_SQL)
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        for connection in [columnar, pages]:
            connection.execute("SET lakeshared.columnar_startup_cost = 0")
            connection.execute("SET enable_indexscan = off; SET enable_bitmapscan = off")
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
        "SELECT count(*) FROM items, jsonb_each(fees)",
        "SELECT count(*) FROM items WHERE EXISTS (SELECT FROM jsonb_each(fees))",
        "SELECT sum((SELECT count(*) FROM unnest(coalesce(b.codes, '{1}'))))"
        " FROM items a LEFT JOIN items b ON b.id = a.term",
        "SELECT count(*) FROM items, jsonb_each_text(fees)",
        "SELECT count(*) FROM items, jsonb_object_keys(fees)",
        "SELECT count(*) FROM items, jsonb_object_keys(squares -> '1')",
        "SELECT count(label::grade) FROM items WHERE label = 'a b'",
        "SELECT unnest(codes), generate_series(1, term), count(*) FROM items GROUP BY 1, 2",
        "SELECT unnest(codes), generate_series(1, 2), count(*) FROM items GROUP BY 1",
        "SELECT generate_series(1, 2), count(*) FROM items GROUP BY 1",
        "SELECT count(*) FROM (SELECT generate_series(1, unnest(codes)) FROM items) s",
        "SELECT count(*) FROM (SELECT generate_series(1, max(term)) FROM items) s",
        "SELECT count(*) FROM (SELECT id FROM items ORDER BY unnest(codes)) s",
        "SELECT count(*) FROM items, jsonb_array_elements_text(fees -> 0)",
        "SELECT sum((SELECT b.id FROM items b WHERE b.key = a.key AND b.id % 4 < scale(a.amount)"
        " ORDER BY 1 LIMIT 1)) FROM items a WHERE id < 500",
        "SELECT sum((SELECT term FROM items b WHERE b.key = a.key GROUP BY 1)) FROM items a",
        "SELECT percentile_cont(0.99999) WITHIN GROUP (ORDER BY paid_at - '2024-01-01')::text"
        " FROM items",
        "SELECT any_value(DISTINCT fees), any_value(DISTINCT span) FROM items WHERE id = 20",
        "SELECT sum((SELECT id FROM (SELECT * FROM items ORDER BY paid_at) b WHERE b.key = a.key"
        " LIMIT 1)) FROM items a WHERE id < 20",
        "SELECT sum((SELECT id FROM items b WHERE b.term = a.term ORDER BY grade"
        " FETCH FIRST ROW WITH TIES)) FROM items a",
        "SELECT sum((SELECT -code FROM unnest(codes) code LIMIT 1)) FROM items",
        "SELECT jsonb_agg(DISTINCT fees)::text FROM items",
        "SELECT fees::text, count(*) FROM items GROUP BY ROLLUP (fees)",
        "SELECT count(*) FROM items a JOIN items b ON a.squares = b.squares WHERE b.id < 50",
        "SELECT count(b.id) FROM items a LEFT JOIN items b ON b.id = a.term"
        " AND b.id < (SELECT sum(10 / c.term) FROM items c WHERE c.id = a.id)",
        "SELECT count(*) FROM items, generate_series(1, id * 4500000::int8) WHERE id < 2",
    ],
)
def test_invalid_and_large_sets_have_the_outcome_of_the_row_path(connections, sql):
    columnar, pages = connections
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())


@pytest.mark.parametrize(
    ("start", "row_count"), [("1", 4_200_000), ("repeat('7', 999)::numeric", 70_000)]
)
def test_a_large_set_in_the_last_row_selects_the_row_path(connections, start, row_count):
    """The sets exceed the row limit of a series, and the size limit of a function's result."""
    (scan, *_) = list_columnar_scans(
        connections[0],
        f"SELECT id, n FROM items, generate_series({start}, {start} + id / 5000 * {row_count}) n",
    )
    assert scan["Actual Rows"] == 5000 + row_count and "Row Path Reason" in scan
