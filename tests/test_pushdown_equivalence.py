"""What scan nodes cannot compute exactly as PostgreSQL does stays in PostgreSQL."""

import psycopg
import pytest

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE TABLE dealers (dealer_id int PRIMARY KEY, region text);
    INSERT INTO dealers SELECT n, 'region ' || n % 3 FROM generate_series(0, 49) n;
    CREATE TABLE loans AS
    SELECT n AS loan_id, n % 50 AS dealer_id, n % 97 AS days_late,
        (n % 1009 * 1.25)::numeric(12, 2) AS balance, round(n % 5, n % 3) AS rate,
        (ARRAY['open', 'closed'])[1 + n % 2] AS status,
        timestamp '2024-01-01' + n % 366 * interval '1 day' AS opened_at
    FROM generate_series(1, 20000) n;
    ALTER TABLE loans ADD PRIMARY KEY (loan_id);
    CREATE VIEW loan_status AS SELECT *, days_late > 30 AS is_late FROM loans;
    CREATE VIEW ranked_dealers AS
        SELECT dealer_id, sum(balance) AS total FROM loans GROUP BY 1 ORDER BY 2 DESC, 1;
    CREATE FUNCTION format_month(month timestamp) RETURNS text LANGUAGE plpgsql
        AS $$BEGIN RETURN to_char(month, 'YYYY-MM'); END$$;
    CREATE SEQUENCE calls MINVALUE 0;
    CREATE FUNCTION count_call() RETURNS bool LANGUAGE plpgsql
        AS $$BEGIN RETURN nextval('calls') > 0; END$$;
    CREATE ROLE analyst;
    GRANT ALL ON loans, calls TO analyst;
    ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible_loans ON loans USING (dealer_id % 2 = 0);
    ANALYZE
"""
MONTH = "date_trunc('month', opened_at)"
REGION = "(SELECT region FROM dealers d WHERE d.dealer_id = l.dealer_id)"
OPEN_ROLLUP = "FROM loans WHERE status = 'open' GROUP BY ROLLUP (status)"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def columnar(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0")
        yield connection


@pytest.fixture
def pages(cluster):
    with cluster.connect(columnar="off") as connection:
        yield connection


@pytest.mark.parametrize(
    "sql",
    [
        f"""SELECT to_char({MONTH}, 'MM'), array_agg(sum(balance)) OVER (ORDER BY {MONTH})
            FROM loans GROUP BY {MONTH}""",
        f"""SELECT format_month({MONTH}), sum(balance) FROM loans GROUP BY {MONTH}
            ORDER BY 2 DESC LIMIT 1""",
        "SELECT NOT is_late, sum(balance) FROM loan_status GROUP BY is_late",
        "SELECT count(*) FROM loan_status GROUP BY is_late HAVING NOT is_late OR count(*) > 9000",
        f"SELECT upper(r), count(*) FROM (SELECT {REGION} AS r FROM loans l) s GROUP BY r",
        """SELECT is_large::int, count(*)
            FROM (SELECT balance > (SELECT avg(balance) FROM loans) AS is_large FROM loans) s
            GROUP BY is_large""",
        """SELECT is_current, max(total) FROM (SELECT NOT is_late AS is_current, count(*) AS total
            FROM loan_status GROUP BY is_late) s GROUP BY 1""",
    ],
)
def test_an_expression_over_a_group_key_does_not_split_groups(columnar, pages, sql):
    expected = get_outcome(pages, sql, set())
    assert expected.rows
    assert get_outcome(columnar, sql, set()) == expected


def test_a_column_that_depends_on_a_grouped_primary_key_is_pushed_down(columnar, pages):
    sql = """SELECT region, sum(balance) FROM loans l JOIN dealers d ON d.dealer_id = l.dealer_id
        GROUP BY d.dealer_id"""
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    assert "Pushed Aggregates" in list_columnar_scans(columnar, sql)[0]


def fetch_last_result(connection, sql):
    cursor = connection.execute(sql)
    while cursor.nextset():
        pass
    return cursor.fetchall()


def count_calls(connection, sql):
    connection.execute("SELECT setval('calls', 0)")
    connection.execute(sql)
    return connection.execute("SELECT last_value FROM calls").fetchone()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT FROM loans WHERE days_late >= 90 AND count_call()",
        "SET ROLE analyst; SELECT FROM loans WHERE days_late >= 90 AND count_call()",
        "SELECT FROM loans GROUP BY days_late HAVING count_call() AND count(*) > 206",
        "SELECT FROM loans WHERE (SELECT count_call()) = (days_late > 0) AND days_late + 0 < 0",
        "SELECT sum(balance * (SELECT nextval('calls'))) FROM loans WHERE days_late > 100",
        "SELECT (SELECT nextval('calls') + days_late) FROM loans ORDER BY balance LIMIT 3",
        """SELECT CASE WHEN region = '' THEN (SELECT count(*) FROM loans l
            WHERE l.dealer_id = d.dealer_id AND days_late > (SELECT nextval('calls'))) END
            FROM dealers d""",
        """WITH tickets AS (SELECT nextval('calls') AS id FROM generate_series(1, 50))
            SELECT count(id) FROM loans LEFT JOIN tickets ON id = dealer_id
            WHERE days_late + 0 < 0""",
    ],
)
def test_a_volatile_function_runs_as_often_as_on_pages(columnar, pages, sql):
    assert count_calls(columnar, sql) == count_calls(pages, sql)


@pytest.mark.parametrize(
    "definition",
    [
        "SELECT loan_id, dealer_id FROM loans ORDER BY status LIMIT 2000",
        "SELECT scale(rate), count(*) FROM loans GROUP BY rate",
        "SELECT scale(max(rate)), dealer_id FROM loans GROUP BY 2",
        "SELECT loan_id, dealer_id FROM dealers TABLESAMPLE BERNOULLI (50) NATURAL JOIN loans",
        "SELECT loan_id, dealer_id FROM loans WHERE status <> current_setting('TimeZone')",
        "SELECT loan_id, dealer_id FROM loans WHERE pg_has_role('analyst', 'member')",
        "SELECT any_value(loan_id), dealer_id FROM loans GROUP BY 2",
        "SELECT (array_agg(loan_id ORDER BY status))[1], dealer_id FROM loans GROUP BY 2",
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        ", alias AS NOT MATERIALIZED (TABLE sample) SELECT count(*) - count(b.loan_id)"
        " FROM alias a LEFT JOIN alias b USING (loan_id, value)",
        """SELECT count(DISTINCT total) - 1 FROM generate_series(1, 5) low, LATERAL (
            SELECT sum(loan_id + value) AS total FROM sample LEFT JOIN loans USING (loan_id)
            WHERE loan_id > -low) totals""",
        # PostgreSQL reads the second reference from its own copy of the CTE.
        """SELECT (SELECT sum(loan_id + value) FROM sample LEFT JOIN loans USING (loan_id)) - (
            SELECT sum(loan_id + value) FROM sample WHERE pg_get_userbyid(loan_id::int) <> '')""",
    ],
    ids=["inlined_references", "rescans", "cte_scan"],
)
def test_all_references_to_a_cte_with_ties_get_the_same_rows(columnar, definition, query):
    sql = f"WITH sample (loan_id, value) AS MATERIALIZED ({definition}) {query}"
    assert list_columnar_scans(columnar, sql)
    for _ in range(3):
        assert columnar.execute(sql).fetchall() == [(0,)]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT status, sum(balance) {OPEN_ROLLUP} ORDER BY status NULLS LAST",
        f"SELECT status, sum(sum(balance)) OVER (ORDER BY status) {OPEN_ROLLUP}",
        f"SELECT {REGION}, total FROM ranked_dealers l",
        f"SELECT {REGION}, total FROM (TABLE ranked_dealers ORDER BY 2, 1 LIMIT 10) l",
        "SELECT dealer_id, total / sum(total) OVER () FROM ranked_dealers",
        """SET enable_hashjoin = off; SET enable_mergejoin = off;
            SELECT region, total FROM ranked_dealers LEFT JOIN dealers USING (dealer_id)""",
        """SELECT loan_id FROM (TABLE loans ORDER BY dealer_id, balance DESC, loan_id) sorted
            ORDER BY dealer_id LIMIT 3""",
        """SET enable_hashjoin = off; SET enable_mergejoin = off;
            SELECT (array_agg(loan_id))[1], max(region)
            FROM (TABLE loans ORDER BY dealer_id, balance DESC, loan_id) sorted
            LEFT JOIN dealers USING (dealer_id) GROUP BY dealer_id ORDER BY dealer_id""",
        """SET enable_hashjoin = off; SET enable_mergejoin = off;
            SELECT number, status FROM (SELECT generate_series(1, 99) ORDER BY 1 DESC) s (number)
            LEFT JOIN loans ON loan_id + 0 = number""",
        """SET enable_hashjoin = off; SET enable_mergejoin = off;
            WITH largest AS MATERIALIZED (TABLE loans ORDER BY balance DESC, -loan_id LIMIT 99)
            SELECT largest.loan_id, l.status
            FROM largest LEFT JOIN loans l ON l.loan_id + 0 = largest.loan_id""",
    ],
)
def test_rows_keep_the_order_that_the_query_names(columnar, pages, sql):
    assert fetch_last_result(columnar, sql) == fetch_last_result(pages, sql)


@pytest.mark.parametrize(
    "sql",
    [
        """SET TimeZone = 'EST5EDT,0/0,J365/25';
            SELECT max(extract(hour FROM opened_at AT TIME ZONE 'UTC')),
                extract(epoch FROM max(opened_at::timestamptz))
            FROM loans""",
        "SELECT sum(pg_column_size(balance)) FROM loans",
        "WITH copy AS MATERIALIZED (TABLE loans) SELECT sum(pg_column_size(balance)) FROM copy",
        "SELECT sum((SELECT (SELECT pg_column_size(balance)))) FROM (TABLE loans OFFSET 0) l",
        """SELECT DISTINCT ON (dealer_id) dealer_id, upper(unnest(ARRAY[status, 'new'])) AS tag
            FROM loans ORDER BY dealer_id, loan_id DESC, tag""",
        """SELECT sum(balance) OVER (PARTITION BY dealer_id ORDER BY day RANGE '9 days' PRECEDING)
            FROM (SELECT *, current_date AS day FROM loans) report ORDER BY 1""",
    ],
    ids=[
        "daylight_time",
        "column_size",
        "size_in_cte",
        "size_in_subquery",
        "distinct_on_unnest",
        "constant_range_key",
    ],
)
def test_an_uncommon_function_gives_the_result_of_pages(columnar, pages, sql):
    assert fetch_last_result(columnar, sql) == fetch_last_result(pages, sql)


def test_a_join_returns_rows_that_need_a_toasted_value_of_its_build_side(columnar, pages):
    pages.execute("""
        CREATE TABLE contracts (dealer_id int PRIMARY KEY, terms jsonb STORAGE EXTERNAL);
        INSERT INTO contracts
        SELECT n, jsonb_build_object('open', repeat('x', n / 49 * 9000))
        FROM generate_series(0, 49) n;
        CREATE TABLE payments AS
        SELECT n / 10000 AS dealer_id, 'open' AS status, md5(n::text) AS memo
        FROM generate_series(0, 499999) n;
        ANALYZE contracts, payments
    """)
    sql = "SELECT memo FROM payments JOIN contracts USING (dealer_id) WHERE terms ? status"
    assert len(set(columnar.execute(sql))) == 500000


def test_an_error_in_partition_pruning_keeps_its_fields(columnar):
    columnar.execute("""
        CREATE TABLE fees (dealer_id int) PARTITION BY LIST (dealer_id);
        CREATE TABLE first_fees PARTITION OF fees FOR VALUES IN (1);
        CREATE TABLE other_fees PARTITION OF fees DEFAULT;
        CREATE FUNCTION get_dealer_id() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN
            IF current_setting('app.dealer_id') = '' THEN
                RAISE 'app.dealer_id is not set' USING ERRCODE = 'PT401', TABLE = 'fees';
            END IF;
            RETURN current_setting('app.dealer_id');
        END$$;
        SET app.dealer_id = 1;
        PREPARE count_fees AS SELECT count(*) FROM fees WHERE dealer_id = get_dealer_id()
    """)
    assert list_columnar_scans(columnar, "EXECUTE count_fees")
    with pytest.raises(psycopg.Error) as error:
        columnar.execute("RESET app.dealer_id; EXECUTE count_fees")
    assert (error.value.sqlstate, error.value.diag.table_name) == ("PT401", "fees")


def test_a_false_outer_condition_sends_no_request_for_each_row(columnar, pages):
    sql = """SELECT sum((SELECT count(*) FROM dealers d WHERE loan_id % 100 = 0
        AND d.dealer_id > l.dealer_id)) FROM (TABLE loans ORDER BY loan_id OFFSET 19000) l"""
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    scans = [scan for scan in list_columnar_scans(columnar, sql) if "dealers" in scan["Relations"]]
    request_count = sum(scan.get("Image Rows", 0) + scan.get("Tail Rows", 0) for scan in scans) / 50
    assert 1 <= request_count < 10


def test_a_chain_of_full_joins_does_not_take_exponential_time(columnar, pages):
    joins = "".join(
        f" FULL JOIN (SELECT DISTINCT dealer_id * {step} FROM dealers) d{step} (loan_id)"
        " USING (loan_id)"
        for step in range(500, 520)
    )
    sql = f"SELECT count(*), sum(loan_id), sum(balance) FROM loans {joins}"
    columnar.execute("SET statement_timeout = '60s'")
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    scans = list_columnar_scans(columnar, sql)
    assert [scan["Relations"].count("FULL JOIN") for scan in scans] == [20]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM loans JOIN (TABLE dealers FOR UPDATE) d USING (dealer_id)",
        """SELECT count(*) FROM loans WHERE dealer_id IN
            (SELECT dealer_id FROM dealers ORDER BY 1 LIMIT 5 FOR UPDATE SKIP LOCKED)""",
        """SELECT count(*) FROM loans WHERE dealer_id NOT IN
            (SELECT dealer_id FROM (TABLE dealers FOR SHARE) d WHERE dealer_id < 9)""",
    ],
)
def test_a_locking_subquery_is_not_a_local_input(columnar, pages, sql):
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    assert [scan["Relations"] for scan in list_columnar_scans(columnar, sql)] == ["loans"]


def test_a_local_input_can_contain_another_one(columnar, pages):
    sql = """SELECT count(*) FROM loans WHERE days_late NOT IN (
        SELECT rank() OVER (ORDER BY count(*))
        FROM (SELECT days_late FROM loans JOIN (VALUES (1), (2)) v (dealer_id) USING (dealer_id)
            ORDER BY balance, loan_id LIMIT 20) t
        GROUP BY days_late)"""
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    assert sum("InitPlan" in scan["Relations"] for scan in list_columnar_scans(columnar, sql)) > 1


def test_a_subquery_can_read_a_maximum_from_an_index(columnar):
    sql = """SELECT count(*) FROM loans
        WHERE loan_id NOT IN (SELECT max(loan_id) FROM loans UNION ALL SELECT 0)"""
    assert columnar.execute(sql).fetchall() == [(19999,)]


@pytest.mark.parametrize(
    ("condition", "all_rows_clause"),
    [
        ("number IN ({})", "LIMIT 30000"),
        (
            "number < 0 OR EXISTS (SELECT FROM ({}) s WHERE loan_id BETWEEN number AND number)",
            "OFFSET (SELECT 0)",
        ),
    ],
    ids=["nested_loop", "subplan"],
)
def test_a_rescanned_subquery_returns_the_rows_of_its_first_request(
    cluster, columnar, condition, all_rows_clause
):
    columnar.execute("""
        SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off;
        SET enable_hashagg = off; SET enable_sort = off; SET work_mem = '64kB';
        SET enable_indexscan = off; SET enable_bitmapscan = off
    """)
    template = "SELECT count(*) FROM generate_series(0, 20400, 400) number WHERE " + condition
    for selection, expected_count in [
        ("WHERE loan_id % 400 = 0 LIMIT 30", 30),
        (all_rows_clause, 50),
    ]:
        sql = template.format(f"SELECT loan_id FROM loans {selection}")
        assert columnar.execute(sql).fetchall() == [(expected_count,)]

    def fetch_idle_reports():
        names = [node.name for node in cluster.list_nodes("scan")]
        reports = [cluster.wait_for_report_field(name, "scan") for name in names]
        return None if any(report["queries"] for report in reports) else reports

    def count_requests():
        # A node counts a query when it ends, which for a cancelled one can follow the statement.
        wait_until(fetch_idle_reports, "the end of all queries")
        # A report can read its counters before its queries.
        reports = wait_until(fetch_idle_reports, "the end of all queries")
        return sum(report["counters"]["query_count"] for report in reports)

    previous_count = count_requests()
    [scan] = list_columnar_scans(columnar, sql)
    assert (scan["Actual Loops"], count_requests() - previous_count) == (52, 1)
    assert "Row Path Reason" not in scan


def test_a_large_limit_in_a_subquery_needs_no_temporary_file(columnar):
    columnar.execute("SET work_mem = '64kB'; SET temp_file_limit = 0")
    sql = "SELECT count(status) FROM (SELECT status FROM loans LIMIT 1000000) s"
    assert columnar.execute(sql).fetchall() == [(20000,)]


def test_an_input_that_no_row_is_joined_to_raises_no_error(columnar, pages):
    sql = """SELECT count(divisor) FROM loans
        LEFT JOIN generate_series(0, 9) divisor ON divisor = dealer_id AND 100 / divisor > 1
        WHERE days_late + 0 < 0"""
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())


def test_a_parameterized_nested_loop_replays_a_subquery_that_chooses_rows(cluster):
    # The planner estimates 1 row for these correlated conditions, which 200 rows satisfy.
    condition = "status = 'new' AND priority = 1"
    with cluster.connect() as connection:
        connection.execute("""
            CREATE TABLE jobs AS SELECT id, md5(id::text) AS reference,
                CASE id % 2000 WHEN 0 THEN 'new' ELSE 'done' END AS status,
                (id % 2000 = 0)::int AS priority FROM generate_series(1, 400000) id;
            ALTER TABLE jobs ADD PRIMARY KEY (id);
            CREATE TABLE job_orders AS TABLE jobs; ANALYZE jobs, job_orders""")
        connection.execute("SET plan_cache_mode = force_generic_plan")
        for selection in [
            f"jobs WHERE {condition} LIMIT $1",
            f"jobs WHERE {condition} OFFSET 200 - $1",
            f"""(SELECT reference, row_number() OVER () FROM jobs WHERE {condition}) numbered
                WHERE row_number <= $1""",
        ]:
            connection.execute(f"""DEALLOCATE ALL;
                PREPARE delete_batch(bigint) AS DELETE FROM job_orders WHERE {condition} AND id IN (
                    SELECT id FROM (SELECT reference FROM {selection}) batch
                    JOIN jobs USING (reference))""")
            for _ in range(5):
                with connection.transaction(force_rollback=True):
                    deletion = connection.execute("EXECUTE delete_batch(30)", prepare=False)
                    assert deletion.rowcount == 30, selection


def test_a_cte_over_a_foreign_partition_is_evaluated_once(columnar):
    with columnar.transaction(force_rollback=True):
        # Each read of the partition returns another number.
        columnar.execute("""
            CREATE EXTENSION file_fdw; CREATE SERVER programs FOREIGN DATA WRAPPER file_fdw;
            CREATE TABLE readings (value bigint) PARTITION BY RANGE (value);
            CREATE FOREIGN TABLE clock PARTITION OF readings DEFAULT
                SERVER programs OPTIONS (program 'date +%s%N')""")
        sql = """WITH sample AS MATERIALIZED (
                SELECT value, loan_id FROM readings JOIN loans ON days_late <= value)
            SELECT (SELECT max(value) FROM sample) - max(value) FROM sample"""
        assert columnar.execute(sql).fetchall() == [(0,)]


@pytest.mark.parametrize("join", ["FULL JOIN loans o ON false", "LEFT JOIN loans o ON NULL"])
def test_a_join_that_never_matches_does_not_test_all_pairs(columnar, pages, join):
    sql = f"SELECT sum(l.balance), sum(o.balance) FROM loans l {join}"
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())
    assert {scan["Relations"] for scan in list_columnar_scans(columnar, sql)} == {"loans"}


def test_a_range_frame_can_have_one_offset_beyond_int4(columnar, pages):
    sql = """SELECT count(*) OVER (PARTITION BY dealer_id ORDER BY days_late
        RANGE BETWEEN 3000000000 PRECEDING AND 1 PRECEDING) FROM loans"""
    assert get_outcome(columnar, sql, set()) == get_outcome(pages, sql, set())


def test_a_top_n_above_the_memory_limit_returns_its_rows(columnar, pages):
    columnar.execute("SET lakeshared.scan_memory_limit = '8MB'")
    sql = """SELECT max(body) FROM (
        SELECT repeat(md5(loan_id::text), 30) AS body FROM loans ORDER BY 1 LIMIT 15000) s"""
    assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall()


def test_a_top_n_of_groups_returns_its_rows_at_each_memory_limit(columnar):
    columnar.execute("""CREATE TABLE documents AS
        SELECT repeat(md5((id % 70000)::text), 30) AS body FROM generate_series(1, 90000) id;
        ANALYZE documents""")
    sql = """SELECT count(body) FROM (
        SELECT body, count(*) FROM documents GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20000) s"""
    for limit_mib in range(45, 50):
        columnar.execute(f"SET lakeshared.scan_memory_limit = '{limit_mib}MB'")
        assert columnar.execute(sql).fetchall() == [(20000,)]
