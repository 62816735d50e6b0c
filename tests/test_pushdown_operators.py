"""Window functions, set operations, LATERAL, range joins and ordered sets under pushdown."""

import pytest

from harness.differential.compare import get_outcome, list_columnar_scans

# The tables are large enough for several threads, exchanges, histograms and bitmaps.
SETUP_SQL = """
    CREATE TABLE loans AS
    SELECT n AS loan_id, nullif(n % 7, 0) AS dealer_id, 'state ' || n % 3 AS state,
        (hashint4(n) % 100000 / 100.0)::numeric(10, 2) AS balance
    FROM generate_series(1, 20000) n;
    CREATE TABLE payments AS
    SELECT n AS payment_id, 1 + abs(hashint4(n)) % 19000 AS loan_id, 'channel ' || n % 4 AS channel,
        nullif(hashint4(-n) % 9000 / 100.0, 0)::numeric(8, 2) AS amount, sqrt(n) AS weight,
        timestamptz '2024-01-01' + n * interval '5 minutes' AS paid_at, ARRAY[n % 3, n % 5] AS tags
    FROM generate_series(1, 150000) n;
    CREATE INDEX ON payments (loan_id);
    ANALYZE
"""
OF_LOAN = "FROM payments p WHERE p.loan_id = l.loan_id"
SUMMARY = "SELECT count(*), count(value), sum(value * (payment_id % 11)), max(value)"


@pytest.fixture(scope="module")
def check_query(cluster):
    """Returns a function that expects PostgreSQL's outcome, and returns the plan's text."""
    with (
        cluster.connect(columnar="off") as pages,
        cluster.connect(columnar="require") as columnar,
    ):
        pages.execute(SETUP_SQL)
        columnar.execute("SET enable_indexscan = off; SET enable_bitmapscan = off")

        def check_query(sql):
            expected = get_outcome(pages, sql, set())
            assert expected.rows
            assert get_outcome(columnar, sql, set()) == expected
            [scan] = [scan for scan in list_columnar_scans(columnar, sql) if scan["Actual Loops"]]
            assert scan["Actual Loops"] == 1 and "Not Pushed Down" not in scan
            assert scan["Actual Rows"] == expected.rows.total()

        yield check_query


@pytest.mark.parametrize(
    "call",
    [
        "row_number() OVER (PARTITION BY loan_id ORDER BY paid_at DESC)",
        "rank() OVER (ORDER BY amount DESC)",
        "dense_rank() OVER (PARTITION BY channel ORDER BY amount NULLS FIRST)",
        "ntile(7) OVER (ORDER BY weight)",
        "(percent_rank() OVER (PARTITION BY channel ORDER BY amount))::numeric",
        "lag(amount, 2, -1) OVER (ORDER BY paid_at)",
        "sum(amount) OVER (PARTITION BY channel ORDER BY paid_at)",
        "min(amount) OVER (ORDER BY payment_id DESC ROWS UNBOUNDED PRECEDING)",
        "avg(amount) OVER (PARTITION BY nullif(loan_id % 3, 0))",
        "max(amount) OVER (PARTITION BY loan_id ORDER BY paid_at ROWS 2 PRECEDING)",
        "count(*) OVER (PARTITION BY loan_id ORDER BY paid_at RANGE '1 month' PRECEDING)",
        "(sum(weight) OVER (ORDER BY payment_id))::numeric",
        "count((current_date, 1)) FILTER (WHERE amount > 5) OVER (PARTITION BY channel)",
        # PostgreSQL does not evaluate the argument for the last row.
        "lag(1000000 / (150000 - payment_id)) OVER (ORDER BY payment_id)",
    ],
)
def test_aggregation_above_a_window_function_stays_on_scan_nodes(check_query, call):
    check_query(f"{SUMMARY} FROM (SELECT payment_id, {call} AS value FROM payments) results")


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT * FROM (SELECT loan_id, rank() OVER (PARTITION BY dealer_id ORDER BY balance DESC)
           FROM loans) ranked WHERE rank <= 3""",
        """SELECT state, sum(amount) FROM loans JOIN (SELECT DISTINCT ON (loan_id) * FROM payments
           ORDER BY loan_id, paid_at DESC) latest USING (loan_id) GROUP BY 1""",
        """SELECT sum(total) FROM (SELECT sum(change) OVER (PARTITION BY loan_id ORDER BY paid_at)
           FROM (SELECT *, amount - lag(amount) OVER (PARTITION BY loan_id ORDER BY paid_at) change
                 FROM payments) changes WHERE change > 0) totals (total)""",
        "SELECT DISTINCT channel, sum(amount) OVER (PARTITION BY channel) FROM payments",
        "SELECT loan_id FROM loans EXCEPT SELECT loan_id FROM payments ORDER BY 1",
        "SELECT dealer_id FROM loans UNION SELECT (loan_id % 9)::int8 FROM payments",
        """SELECT count(*) FROM (SELECT nullif(loan_id % 9, 0) FROM payments
           INTERSECT ALL SELECT dealer_id FROM loans) common""",
        f"""SELECT state, count(*), sum(amount) FROM loans l LEFT JOIN LATERAL
            (SELECT amount {OF_LOAN} ORDER BY paid_at DESC LIMIT 2) recent ON true GROUP BY 1""",
        f"""SELECT count, sum(sum), count(*) FROM loans l,
            LATERAL (SELECT count(*), sum(amount) {OF_LOAN}) history GROUP BY 1""",
        f"SELECT sum((SELECT amount {OF_LOAN} ORDER BY paid_at LIMIT 1)) FROM loans l",
        """SELECT l.loan_id, count(amount) FROM loans l
           LEFT JOIN payments ON amount BETWEEN balance AND balance + 1000 - dealer_id
           WHERE l.loan_id < 20 GROUP BY 1""",
        """SELECT channel, percentile_cont(ARRAY[0.5, NULL, 0.999]) WITHIN GROUP (ORDER BY amount),
               percentile_disc(0.1) WITHIN GROUP (ORDER BY paid_at DESC) FILTER (WHERE amount > 0),
               mode() WITHIN GROUP (ORDER BY loan_id DESC), sum(amount) FROM payments GROUP BY 1""",
        """SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY 1 / (weight - 0.999999)),
               percentile_disc('{{0, 1}}'::float8[]) WITHIN GROUP (ORDER BY channel)
           FROM payments""",
        """SELECT channel, count(DISTINCT loan_id), count(DISTINCT -payment_id), max(amount)
           FROM payments GROUP BY 1""",
        """SELECT state, tag, sum(amount) FROM payments JOIN loans USING (loan_id), unnest(tags) tag
           WHERE tag > 0 GROUP BY 1, 2""",
    ],
)
def test_whole_query_runs_on_scan_nodes(check_query, sql):
    check_query(sql)


@pytest.mark.usefixtures("check_query")
@pytest.mark.parametrize("value", ["coalesce(sum, 0)", "CASE count WHEN 0 THEN 1 END"])
def test_expression_above_a_lateral_aggregate_has_a_value_without_input_rows(cluster, value):
    sql = f"""SELECT count(value), sum(value) FROM loans l LEFT JOIN LATERAL
        (SELECT {value} AS value FROM (SELECT count(*), sum(amount) {OF_LOAN}) totals) v ON true"""
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="prefer") as columnar:
        assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall()


@pytest.mark.usefixtures("check_query")
def test_default_output_of_a_lateral_aggregate_matches_a_group(cluster):
    cluster.query("""CREATE TABLE dealers AS SELECT generate_series(1, 60) AS dealer_id;
        CREATE TABLE audits AS
        SELECT n % 3 AS dealer_id, n AS loan_id FROM generate_series(1, 45) n;
        ANALYZE dealers, audits""")
    sql = """SELECT count(sum), sum(sum) FROM dealers d
        CROSS JOIN LATERAL (SELECT coalesce(max(loan_id), 1) AS loan_id FROM audits a
                            WHERE a.dealer_id = d.dealer_id) audited
        LEFT JOIN (SELECT loan_id, sum(amount) FROM payments GROUP BY 1) totals USING (loan_id)"""
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="require") as columnar:
        assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall()


@pytest.mark.usefixtures("check_query")
def test_function_is_evaluated_if_only_its_second_call_is_reached(cluster):
    cluster.query("""CREATE TABLE postings AS
        SELECT n AS id, 1 + n % 20000 AS loan_id, nullif(n, 590000) AS batch_id
        FROM generate_series(1, 600000) n; ANALYZE postings;
        CREATE FUNCTION get_default_id() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN 50000; END';
        CREATE FUNCTION get_unit() RETURNS text STABLE LANGUAGE plpgsql
        AS $$BEGIN RETURN 'day'; END$$""")
    conditions = [
        "coalesce(batch_id, get_default_id()) > balance",
        """date_trunc(get_unit(), date '2024-01-01' + coalesce(batch_id, get_default_id())
           + time '00:00') > date '2024-01-01' + dealer_id""",
    ]
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="require") as columnar:
        for condition in conditions:
            sql = f"""SELECT id FROM postings JOIN loans USING (loan_id)
                WHERE coalesce(id, get_default_id()) > 0 AND {condition}"""
            row_count = pages.execute(sql).rowcount
            assert [columnar.execute(sql).rowcount for _ in range(3)] == [row_count] * 3


def test_unreached_function_does_not_run_a_whole_join_below_a_limit(cluster):
    cluster.query("""CREATE TABLE visits AS
        SELECT n AS id, n % 2 AS region_id FROM generate_series(1, 600000) n; ANALYZE visits;
        CREATE FUNCTION get_first_id() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN 1; END'""")
    sql = """SELECT 1 FROM visits a JOIN visits b USING (region_id)
        WHERE coalesce(a.id, get_first_id()) <> b.id LIMIT 200000"""
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET statement_timeout = '60s'")
        assert connection.execute(sql).rowcount == 200000


@pytest.mark.usefixtures("check_query")
@pytest.mark.parametrize("order", ["amount DESC, payment_id", "channel, paid_at DESC", "-weight"])
def test_scan_nodes_return_a_large_result_in_order(cluster, order):
    sql = f"SELECT payment_id, amount + 1 FROM payments ORDER BY {order}"
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="require") as columnar:
        assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall()
        [scan] = [scan for scan in list_columnar_scans(columnar, sql) if scan["Actual Loops"]]
        assert "Pushed Sort Key" in scan and "Parent Relationship" not in scan


def test_range_join_builds_on_a_date_spine(cluster, check_query):
    sql = """SELECT day, count(amount)
             FROM generate_series(date '2024-01-01', '2026-01-01', '90 days') day
             LEFT JOIN payments ON paid_at >= day - interval '1 month' AND paid_at < day
             GROUP BY 1"""
    check_query(sql)
    with cluster.connect(columnar="require") as connection:
        assert "payments RIGHT JOIN" in list_columnar_scans(connection, sql)[0]["Relations"]


def test_operators_exceed_the_memory_limit_by_partitioning_or_on_the_row_path(start_cluster):
    limits = ["--config=scan.query_memory_mib=16", "--config=scan.total_query_memory_mib=32"]
    cluster = start_cluster(*limits, "--config=scan.worker_threads=2", "--store-latency-ms=0..2")
    cluster.query(
        """CREATE TABLE notes AS SELECT n AS id, hashint4(n) % 50000 AS key, md5(n::text) AS note
           FROM generate_series(1, 500000) n; ANALYZE notes"""
    )
    summary = "SELECT sum(value * (id % 7)), max(note) FROM (SELECT *, {} AS value FROM notes) n"
    cases = [
        ("require", summary.format("row_number() OVER (PARTITION BY key ORDER BY note)")),
        ("require", summary.format("sum(id) OVER (ORDER BY key, note)")),
        ("require", "SELECT note FROM notes ORDER BY key, id"),
        ("prefer", summary.format("lag(id) OVER (ORDER BY note)")),
        ("prefer", "SELECT id FROM notes ORDER BY note"),
    ]
    with cluster.connect(columnar="off") as pages:
        for mode, sql in cases:
            with cluster.connect(columnar=mode) as columnar:
                assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall(), sql
