"""A recheck of a concurrently changed row computes its subqueries, CTEs and unions correctly."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.writer import wait_for_wait_event

SETUP_SQL = """
    CREATE TABLE loans (id int PRIMARY KEY, account_id int, balance int, view_count int);
    CREATE TABLE payments AS SELECT n AS id, n % 1000 + 1 AS account_id, n / 1000 AS period,
        (n / 1000)::numeric AS amount FROM generate_series(0, 3999) n;
    CREATE TABLE early_fees AS SELECT n AS id, n AS fee FROM generate_series(1, 5) n;
    CREATE TABLE late_fees AS SELECT n AS id, n AS fee FROM generate_series(6, 10) n;
    CREATE VIEW fees AS
        SELECT * FROM (SELECT * FROM early_fees WHERE fee > 0 UNION ALL TABLE late_fees) branches;
    CREATE TABLE fee_waivers AS SELECT n AS id, n AS loan_id FROM generate_series(1, 10) n;
    CREATE TABLE audit_log (id int);
"""
RESET_SQL = """
    TRUNCATE loans, audit_log;
    INSERT INTO loans SELECT n, n, 0, 0 FROM generate_series(1, 5000) n;
    ANALYZE
"""
CHANGED_IDS = range(1, 11)
UNRELATED_CHANGE = "UPDATE loans SET view_count = 1 WHERE id <= 10"
OWN_PAYMENTS = "FROM payments p WHERE p.account_id = l.account_id"
LAST_PAYMENT_COUNT = (
    f"(SELECT count(*) {OWN_PAYMENTS} AND period = (SELECT max(period) + 1 FROM payments))"
)
# Each is true for the first 1,000 loans.
CONDITIONS = {
    "integer_subquery": f"{LAST_PAYMENT_COUNT} = 0",
    "numeric_subquery": f"""(SELECT count(*) {OWN_PAYMENTS}
        AND amount > (SELECT avg(amount) FROM payments)) = 2""",
    "correlated_cte": f"""(WITH own AS MATERIALIZED (SELECT account_id {OWN_PAYMENTS})
        SELECT max(account_id) FROM own) = l.id""",
    "paused_nested_loop": """id + 0 <= ANY (SELECT p.id FROM late_fees f, LATERAL (
        SELECT id FROM payments WHERE amount < f.fee::numeric OFFSET 0) p) OR balance < 0""",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture(params=["prefer", "off"])
def connection(cluster, request):
    cluster.query(RESET_SQL)
    with cluster.connect(columnar=request.param) as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0; SET jit = off")
        yield connection


def run_behind_commit(cluster, connection, sql, concurrent_sql=UNRELATED_CHANGE):
    with cluster.connect() as other, cluster.connect() as observer, ThreadPoolExecutor(1) as pool:
        with other.transaction():
            other.execute(concurrent_sql)
            future = pool.submit(lambda: connection.execute(sql).fetchall())
            wait_for_wait_event(observer, connection.info.backend_pid, "transactionid")
        return sorted(future.result())


@pytest.mark.parametrize("condition", CONDITIONS.values(), ids=CONDITIONS)
@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE loans l SET balance = 1 WHERE id + 0 <= 10 AND ({}) RETURNING id",
        "SELECT id FROM loans l WHERE id + 0 <= 10 AND ({}) FOR UPDATE",
    ],
    ids=["update", "lock"],
)
def test_each_recheck_evaluates_its_subquery(cluster, connection, statement, condition):
    rows = run_behind_commit(cluster, connection, statement.format(condition))
    assert rows == [(loan_id,) for loan_id in CHANGED_IDS]


def test_rows_that_no_longer_match_are_not_deleted(cluster, connection):
    sql = f"""DELETE FROM loans l WHERE id + 0 > 4990 AND (SELECT count(*) {OWN_PAYMENTS}
        AND period = (SELECT max(period) + 1 FROM payments) - 1) = 0 RETURNING id"""
    change = "UPDATE loans SET account_id = 1 WHERE id > 4990"
    cluster.query("DELETE FROM payments WHERE id = 0")
    try:
        assert run_behind_commit(cluster, connection, sql, change) == []
    finally:
        cluster.query("INSERT INTO payments VALUES (0, 1, 0, 0)")


def test_a_correlated_cte_is_computed_for_the_changed_row(cluster, connection):
    sql = f"""UPDATE loans l SET balance = 1
        WHERE id <= 10 AND {CONDITIONS["correlated_cte"]} RETURNING id"""
    change = "UPDATE loans SET account_id = id + id % 2 WHERE id <= 10"
    assert run_behind_commit(cluster, connection, sql, change) == [(2,), (4,), (6,), (8,), (10,)]


def test_a_recheck_adds_no_rows_to_a_shared_cte(cluster, connection):
    sql = """WITH totals AS (SELECT account_id, sum(amount) AS total FROM payments GROUP BY 1),
        closed AS (UPDATE loans l SET balance = 1 WHERE id + 0 <= 10 AND (balance < 0 OR EXISTS (
            SELECT FROM totals WHERE account_id = l.id AND total >= l.balance)) RETURNING id)
        SELECT count(*), count(*) FILTER (WHERE is_closed) FROM (
            SELECT account_id IN (SELECT id FROM closed) AS is_closed FROM totals OFFSET 0) s"""
    connection.execute("SET lakeshared.max_local_input_rows = 100")
    assert run_behind_commit(cluster, connection, sql) == [(1000, 10)]


def test_a_recheck_does_not_repeat_a_modifying_cte(cluster, connection):
    sql = """WITH logged AS (INSERT INTO audit_log SELECT generate_series(1, 20) RETURNING id)
        UPDATE loans l SET balance = 1 WHERE id <= 10 AND (view_count = 0
            OR EXISTS (SELECT FROM logged WHERE logged.id >= l.id)) RETURNING id"""
    assert len(run_behind_commit(cluster, connection, sql)) == 10
    assert cluster.query("SELECT count(*) FROM audit_log") == [(20,)]


def test_a_rescanned_lock_rechecks_with_the_new_outer_row(cluster, connection):
    sql = """SELECT (SELECT id FROM loans WHERE id = f.id AND account_id = (
        SELECT max(id) FROM fee_waivers WHERE loan_id = f.id) LIMIT 1 FOR UPDATE)
        FROM early_fees f"""
    assert run_behind_commit(cluster, connection, sql) == [(1,), (2,), (3,), (4,), (5,)]


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE loans l SET balance = fee FROM fees f WHERE f.id = l.id RETURNING l.id, balance",
        "DELETE FROM loans l USING fees f WHERE f.id = l.id RETURNING l.id, fee",
        """UPDATE loans l SET balance = fee FROM fees f LEFT JOIN fee_waivers w USING (id)
            WHERE coalesce(w.loan_id, f.id + 1) = l.id RETURNING l.id, balance""",
        """MERGE INTO loans l USING fees f ON f.id = l.id WHEN MATCHED THEN UPDATE SET balance = fee
            WHEN NOT MATCHED THEN INSERT VALUES (f.id) RETURNING l.id, balance""",
        "SELECT l.id, fee FROM loans l JOIN fees f ON l.id = f.id FOR UPDATE OF l",
        "SELECT f.id, fee FROM loans l JOIN fees f ON l.id = f.id / 100 + 1 FOR UPDATE OF l",
    ],
    ids=["update", "delete", "outer_join", "merge", "lock", "lock_with_many_matches"],
)
def test_a_recheck_joins_the_right_row_of_a_union(cluster, connection, sql):
    rows = run_behind_commit(cluster, connection, sql)
    assert rows == [(loan_id, loan_id) for loan_id in CHANGED_IDS]
