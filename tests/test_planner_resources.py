"""The work and the memory of planning, and of the queries in functions, stay bounded."""

import os
from pathlib import Path

import pytest

PAYMENT_COUNT = 200_000
SETUP_SQL = f"""
    CREATE TABLE payments (id int PRIMARY KEY, note text) WITH (autovacuum_enabled = off);
    INSERT INTO payments SELECT n, md5(n::text) FROM generate_series(1, {PAYMENT_COUNT}) n;
    CREATE TABLE fees AS SELECT n AS id, n / 1000 AS period, 600 AS due, 0 AS last_id,
        CASE WHEN n IN (100100, 100300) THEN 900 ELSE n % 500 END AS amount
        FROM generate_series(1, 400000) n;
    CREATE INDEX ON fees (period);
    CREATE FUNCTION find_last_fee() RETURNS int LANGUAGE sql STABLE
        AS 'SELECT id FROM fees WHERE amount > due ORDER BY period DESC LIMIT 1';
    ANALYZE;
    CREATE FUNCTION find_payment(min_id int) RETURNS payments LANGUAGE sql STABLE
        AS 'SELECT * FROM payments WHERE id >= min_id ORDER BY id LIMIT 1';
    CREATE FUNCTION find_last_payment(unused int) RETURNS payments LANGUAGE sql STABLE
        AS 'SELECT * FROM payments WHERE id + 0 >= {PAYMENT_COUNT} ORDER BY id LIMIT 1';
    CREATE FUNCTION count_backend_bytes(unused bigint) RETURNS numeric LANGUAGE sql
        AS 'SELECT sum(total_bytes) FROM pg_backend_memory_contexts'
"""
MAX_MEMORY_GROWTH = 1 << 20


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute("""SET lakeshared.columnar_startup_cost = 5; SET jit = off;
            SET lakeshared.min_columnar_table_size = '1MB'""")
        yield connection


def test_calls_of_a_sql_function_free_their_memory(connection):
    sql = """SELECT count_backend_bytes(sum((find_payment(n)).id))
        FROM (SELECT generate_series(1, %s::int) n) calls"""
    first_size, _, last_size = (
        connection.execute(sql, [count]).fetchone()[0] for count in [2, 2, 20_000]
    )
    assert last_size - first_size < MAX_MEMORY_GROWTH


@pytest.mark.xfail(strict=True, reason="a query with a LIMIT in a stable function has no trial")
def test_a_query_in_a_stable_function_switches_its_plan(connection):
    with connection.transaction():
        connection.execute("SET LOCAL lakeshared.plan_switch_delay = 0")
        connection.execute("SELECT find_last_payment(0)")
        sql = "SELECT pg_stat_get_xact_tuples_fetched('payments_pkey'::regclass)"
        assert connection.execute(sql).fetchone()[0] < PAYMENT_COUNT


def test_all_calls_of_a_stable_function_in_an_update_agree(connection):
    with connection.transaction(force_rollback=True):
        sql = "UPDATE fees SET last_id = find_last_fee() WHERE id <= 20 RETURNING last_id"
        assert len(set(connection.execute(sql))) == 1


def measure_cpu_seconds(connection, sql):
    def read_cpu_ticks():
        fields = Path(f"/proc/{connection.info.backend_pid}/stat").read_text().rsplit(")")[-1]
        return int(fields.split()[11])

    start_ticks = read_cpu_ticks()
    connection.execute(sql)
    return (read_cpu_ticks() - start_ticks) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize(
    "branch",
    ["SELECT note FROM payments WHERE id = {}", "SELECT (SELECT note FROM payments WHERE id = {})"],
    ids=["tables", "subqueries"],
)
def test_many_subqueries_are_planned_in_about_the_time_without_scans(cluster, branch):
    union = " UNION ALL ".join(branch.format(number) for number in range(2000))
    sql = f"SELECT count(DISTINCT note) FROM ({union}) branches"
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="prefer") as columnar:
        for connection in [pages, columnar]:
            connection.execute("SET jit = off")
        assert measure_cpu_seconds(columnar, sql) < 1 + 8 * measure_cpu_seconds(pages, sql)


def test_the_writes_of_a_statement_do_not_change_the_path_of_its_stable_function(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("""SET lakeshared.max_local_input_rows = 20;
            SET max_parallel_workers_per_gather = 0""")
        with connection.transaction(force_rollback=True):
            connection.execute("""CREATE FUNCTION choose_amount(n int) RETURNS int STABLE
                LANGUAGE sql AS 'SELECT amount FROM fees WHERE id > n * 0 GROUP BY 1 LIMIT 1'""")
            sql = "UPDATE fees SET last_id = choose_amount(id) WHERE id <= 30 RETURNING last_id"
            assert len(set(connection.execute(sql))) == 1
