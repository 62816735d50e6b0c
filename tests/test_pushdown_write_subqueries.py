"""A statement that changes rows does not depend on the scan nodes of its subqueries."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans

ROW_COUNT = 400_000
SETUP_SQL = f"""
    CREATE TABLE loans AS SELECT id, 100 AS balance, '' AS memo
        FROM generate_series(1, {ROW_COUNT}) id;
    ALTER TABLE loans ADD PRIMARY KEY (id);
    CREATE TABLE payments AS SELECT id AS loan_id, 10 AS amount, repeat(md5(id::text), 3) AS memo
        FROM loans;
    CREATE FUNCTION is_eligible(int) RETURNS bool STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN $1 > 0; END';
    ANALYZE
"""
# The function keeps the join in PostgreSQL.
UPDATE_SQL = """UPDATE loans l SET balance = balance - total, memo = left(t.memo, 1)
    FROM (SELECT loan_id, sum(amount) AS total, max(memo) AS memo FROM payments GROUP BY 1) t
    WHERE t.loan_id = l.id AND is_eligible(l.balance)"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--readers=0",
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=scan.spill_mib=1",
    )
    cluster.query(SETUP_SQL)
    return cluster


def test_a_subquery_takes_the_row_path_if_scan_nodes_lack_memory(cluster):
    with cluster.connect() as session, session.transaction(force_rollback=True):
        session.execute("SET lakeshared.scan_memory_limit = '8MB'")
        assert session.execute(UPDATE_SQL).rowcount == ROW_COUNT


def test_an_update_outlasts_the_scan_node_of_its_subquery(cluster):
    with (
        cluster.connect() as session,
        ThreadPoolExecutor(1) as executor,
        cluster.connect() as application,
    ):
        # The subquery is then the outer input, which is read while rows are changed.
        session.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
        application.execute("BEGIN; SELECT FROM loans WHERE id % 100 = 0 FOR UPDATE")
        future = executor.submit(session.execute, UPDATE_SQL)
        blocked_sql = f"SELECT pg_blocking_pids({session.info.backend_pid}) <> '{{}}'"
        wait_until(lambda: cluster.query(blocked_sql)[0][0], "the update waits for a row lock")
        cluster.kill_nodes("scan1")
        application.execute("COMMIT")
        assert future.result().rowcount == ROW_COUNT
    cluster.start_node("scan1")


@pytest.mark.parametrize(
    "condition", ["id IN (SELECT loan_id FROM batch LIMIT 1)", "id = 1 AND EXISTS (TABLE batch)"]
)
def test_an_update_reads_only_the_needed_rows_of_a_cte(cluster, condition):
    with cluster.connect(columnar="prefer") as session, session.transaction(force_rollback=True):
        session.execute("SET temp_file_limit = '1MB'")
        sql = f"""WITH batch AS MATERIALIZED (SELECT loan_id, memo FROM payments)
            UPDATE loans SET balance = 0 WHERE {condition}"""
        assert session.execute(sql).rowcount == 1


def test_an_update_reads_only_the_needed_rows_of_a_cte_below_any(cluster):
    with cluster.connect(columnar="prefer") as session, session.transaction(force_rollback=True):
        session.execute("SET temp_file_limit = '1MB'")
        sql = """WITH batch AS MATERIALIZED (SELECT loan_id, memo FROM payments)
            UPDATE loans SET balance = 0 WHERE id = 1 AND 0 < ANY (SELECT loan_id FROM batch)"""
        assert session.execute(sql).rowcount == 1


# The filter fails for one row, after the first ten of any order by address.
FAILING_ROWS_SQL = "SELECT loan_id, memo FROM payments WHERE amount / (loan_id - 500) < 100"
PARTIAL_READS = [
    "0 < ANY (SELECT loan_id FROM batch)",
    "NOT 0 > ALL (SELECT loan_id FROM batch)",
    "EXISTS (TABLE batch)",
    "EXISTS (SELECT FROM batch WHERE loan_id > loans.id)",
    "id IN (SELECT loan_id FROM batch LIMIT 10)",
    "id IN (SELECT n FROM (SELECT row_number() OVER () n, memo FROM batch) s WHERE n <= 10)",
    f"""id IN (SELECT length(memo) / 96 FROM (SELECT row_number() OVER () n, memo
        FROM ({FAILING_ROWS_SQL}) failing_rows) s WHERE n <= 10)""",
]


@pytest.mark.parametrize("condition", PARTIAL_READS)
@pytest.mark.parametrize("command", ["UPDATE loans SET balance = 0", "SELECT FROM loans"])
def test_an_unread_row_is_not_spooled_and_raises_no_error(cluster, command, condition):
    sql = f"WITH batch AS MATERIALIZED ({FAILING_ROWS_SQL}) {command} WHERE id = 1 AND {condition}"
    with cluster.connect(columnar="prefer") as session, session.transaction(force_rollback=True):
        session.execute("SET temp_file_limit = '1MB'")
        assert session.execute(sql).rowcount == 1
        scans = list_columnar_scans(session, sql)
        assert any("payments" in str(scan) and "Snapshot LSN" in scan for scan in scans)


def test_a_cursor_over_a_cte_raises_an_error_at_its_row(cluster):
    with cluster.connect(columnar="prefer") as session, session.transaction(force_rollback=True):
        session.execute(f"""DECLARE batch_cursor CURSOR FOR
            WITH batch AS MATERIALIZED ({FAILING_ROWS_SQL}) SELECT loan_id FROM batch""")
        assert session.execute("FETCH 499 FROM batch_cursor").rowcount == 499
        with pytest.raises(psycopg.errors.DivisionByZero):
            session.execute("FETCH 1 FROM batch_cursor")
