"""Searches compare a local time with a `timestamptz` as a filter does, also where clocks change."""

import itertools

import pytest

# Each zone changes its offset at the instant. Apia skips a date, and São Paulo a midnight.
TRANSITIONS = [
    ("America/New_York", "2024-03-10 07:00Z"),
    ("America/New_York", "2024-11-03 06:00Z"),
    ("Australia/Lord_Howe", "1985-10-26 15:30Z"),
    ("America/Sao_Paulo", "2017-10-15 03:00Z"),
    ("Pacific/Apia", "2011-12-30 10:00Z"),
]
OFFSETS = ["-61 min", "-1 us", "0", "15 min", "45 min", "59:59.999999", "1 hour", "20 hours"]
OPERATORS = ["<", "<=", "=", ">=", ">"]
SETUP_SQL = """
    CREATE TEMP TABLE times AS
        SELECT (timestamptz '{instant}')::timestamp + n * interval '15 min' AS local_time
        FROM generate_series(-200, 200) n
        UNION ALL VALUES (timestamp 'infinity'), ('-infinity'), (NULL);
    CREATE TEMP TABLE events AS
        SELECT local_time::{type} AS value, kind, repeat('x', 400) AS padding
        FROM times, generate_series(1, 2) kind ORDER BY 1, 2
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=0")


@pytest.fixture(params=TRANSITIONS, ids=" ".join)
def transition(request):
    return request.param


@pytest.fixture
def connection(cluster, transition):
    with cluster.connect(columnar="off") as connection:
        connection.prepare_threshold = None
        connection.execute(f"SET timezone = '{transition[0]}'; SET jit = off")
        yield connection


def list_conditions(values):
    """Returns conditions on `{0}`, for each operator and each of `values`."""
    conditions = []
    for operator, (value, other) in itertools.product(
        OPERATORS, zip(values, values[1:] + values[:1], strict=True)
    ):
        conditions += [
            f"{{0}} {operator} {value}",
            f"{{0}} {operator} {value} AND kind = 2",
            f"{{0}} {operator} {value} AND {{0}} {operator} {other}",
            f"{{0}} {operator} ANY (ARRAY[{value}, NULL, {other}])",
            f"({{0}}, kind) {operator} ({value}, 2)",
        ]
    return conditions


def list_instants(instant):
    return [f"(timestamptz '{instant}' + interval '{offset}')" for offset in OFFSETS] + [
        "timestamptz 'infinity'"
    ]


def assert_rows_of_filter(connection, table, conditions):
    for condition in conditions:
        sql = "SELECT value::text, kind FROM {} WHERE {}"
        # No index or partition key matches the `coalesce`.
        expected = connection.execute(sql.format("events", condition.format("coalesce(value)")))
        actual = connection.execute(sql.format(table, condition.format("value")))
        assert sorted(actual) == sorted(expected), condition


@pytest.mark.parametrize("column_type", ["timestamp", "date"])
@pytest.mark.parametrize(
    ("index", "scan_setting"),
    [
        ("(value, kind)", "enable_indexonlyscan"),
        ("(value DESC)", "enable_indexscan"),
        ("(kind, value)", "enable_bitmapscan"),
        ("USING brin (value) WITH (pages_per_range = 1)", "enable_bitmapscan"),
    ],
)
def test_an_index_of_local_times_finds_the_rows_of_a_filter(
    connection, transition, column_type, index, scan_setting
):
    connection.execute(SETUP_SQL.format(instant=transition[1], type=column_type))
    connection.execute(f"CREATE INDEX ON events {index}; SET enable_seqscan = off")
    connection.execute("SET enable_indexscan = " + str(scan_setting != "enable_bitmapscan"))
    connection.execute("SET enable_bitmapscan = " + str(scan_setting == "enable_bitmapscan"))
    plan = connection.execute("EXPLAIN SELECT FROM events WHERE value > now()").fetchall()
    assert "Index Cond" in str(plan)
    assert_rows_of_filter(connection, "events", list_conditions(list_instants(transition[1])))


def test_an_index_of_instants_finds_the_rows_of_a_filter(connection, transition):
    connection.execute(SETUP_SQL.format(instant=transition[1], type="timestamptz"))
    connection.execute("CREATE INDEX ON events (value, kind); SET enable_seqscan = off")
    local_times = [
        f"((timestamptz '{transition[1]}')::timestamp + interval '{offset}')"
        for offset in ["-15 min", "0", "-30 min", "15 min", "-4 hours", "1 hour", "-1 day"]
    ]
    for values in [local_times, [f"{value}::date" for value in local_times]]:
        assert_rows_of_filter(connection, "events", list_conditions(values))


@pytest.mark.parametrize("column_type", ["timestamp", "date"])
@pytest.mark.parametrize("strategy", ["RANGE", "LIST"])
def test_pruning_keeps_the_rows_of_a_filter(connection, transition, column_type, strategy):
    connection.execute(SETUP_SQL.format(instant=transition[1], type=column_type))
    connection.execute(f"""CREATE TEMP TABLE parts (LIKE events) PARTITION BY {strategy} (value);
        CREATE TEMP TABLE other_part PARTITION OF parts DEFAULT""")
    bounds = connection.execute(f"""SELECT value::text FROM (SELECT DISTINCT value FROM events
        WHERE isfinite(value)) s ORDER BY abs(extract(epoch FROM value::timestamp
            - (timestamptz '{transition[1]}')::timestamp)) LIMIT 13""")
    for index, ((lower,), (upper,)) in enumerate(itertools.pairwise(sorted(bounds))):
        bound = f"FROM ('{lower}') TO ('{upper}')" if strategy == "RANGE" else f"IN ('{lower}')"
        connection.execute(f"CREATE TEMP TABLE part_{index} PARTITION OF parts FOR VALUES {bound}")
    connection.execute("INSERT INTO parts TABLE events")
    assert_rows_of_filter(connection, "parts", list_conditions(list_instants(transition[1])))


@pytest.mark.parametrize("column_type", ["timestamp", "date"])
@pytest.mark.parametrize("join_kind", ["INNER", "LEFT", "RIGHT", "FULL"])
def test_a_merge_join_finds_the_pairs_of_a_filter(connection, transition, column_type, join_kind):
    connection.execute(SETUP_SQL.format(instant=transition[1], type=column_type))
    last_year = 5874897 if column_type == "date" else 294276
    connection.execute(f"""CREATE INDEX ON events (value, kind);
        CREATE TEMP TABLE instants AS
            SELECT DISTINCT value::timestamptz AS instant, kind FROM events;
        INSERT INTO events VALUES ('{last_year}-12-31 23:59', 1)""")
    sql = "SELECT value::text, instant::text, e.kind, i.kind FROM events e {} JOIN instants i ON {}"
    pairs = connection.execute(sql.format("INNER", "(value = instant) IS TRUE AND e.kind = i.kind"))
    expected_pairs = sorted(pairs)
    connection.execute("SET enable_hashjoin = off; SET enable_nestloop = off")
    sql = sql.format(join_kind, "value = instant AND e.kind = i.kind")
    assert "Merge" in str(connection.execute(f"EXPLAIN {sql}").fetchall())
    assert sorted(row for row in connection.execute(sql) if None not in row) == expected_pairs


def test_a_date_beyond_all_instants_propagates_without_an_error(cluster):
    with cluster.connect(columnar="off") as connection:
        connection.execute("CREATE TEMP TABLE calls AS SELECT now() AS called_at")
        sql = "SELECT FROM calls a JOIN calls b USING (called_at) WHERE called_at = {}"
        for value in ["date '300000-01-01'", "(SELECT date '300000-01-01')"]:
            assert connection.execute(sql.format(value)).rowcount == 0


@pytest.mark.parametrize("column_type", ["timestamp", "date"])
def test_a_nested_loop_adjusts_the_keys_of_each_rescan(connection, transition, column_type):
    connection.execute(SETUP_SQL.format(instant=transition[1], type=column_type))
    connection.execute("CREATE INDEX ON events (value DESC, kind DESC); SET enable_seqscan = off")
    sql = """SELECT ARRAY(SELECT value::text FROM events WHERE {} ORDER BY value, kind LIMIT 9)
        FROM (SELECT local_time::timestamptz AS instant FROM times ORDER BY local_time) instants"""
    for condition in ["{} = instant AND kind = 2", "{} > instant", "({}, kind) > (instant, 1)"]:
        expected_rows = connection.execute(sql.format(condition.format("coalesce(value)")))
        actual_rows = connection.execute(sql.format(condition.format("value")))
        assert actual_rows.fetchall() == expected_rows.fetchall(), condition
