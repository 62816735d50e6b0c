"""What scan nodes cannot compute exactly as PostgreSQL does stays in PostgreSQL."""

import re

import pytest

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
        "SELECT any_value(loan_id), dealer_id FROM loans GROUP BY 2",
        "SELECT (array_agg(loan_id ORDER BY status))[1], dealer_id FROM loans GROUP BY 2",
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        ", alias AS NOT MATERIALIZED (TABLE sample)"
        " SELECT count(*) FROM alias a JOIN alias b USING (loan_id)",
        """SELECT count(loan_id) FROM generate_series(1, 53) low
            LEFT JOIN (sample JOIN loans USING (loan_id)) ON value BETWEEN low AND low + 1
            WHERE low % 2 = 1""",
    ],
    ids=["inlined_references", "rescans"],
)
def test_a_cte_that_chooses_among_ties_is_evaluated_once(columnar, definition, query):
    sql = f"WITH sample (loan_id, value) AS MATERIALIZED ({definition}) {query}"
    scans = list_columnar_scans(columnar, sql)
    assert scans
    # A scan may read PostgreSQL's rows of the CTE as a local input, but not contain its query.
    for scan in scans:
        assert "sample" not in re.sub(r"\(InitPlan \d+\) sample|sample\w*\.", "", scan["Relations"])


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
    ],
)
def test_rows_keep_the_order_that_the_query_names(columnar, pages, sql):
    assert fetch_last_result(columnar, sql) == fetch_last_result(pages, sql)
