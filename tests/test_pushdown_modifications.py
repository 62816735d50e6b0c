"""UPDATE, DELETE and MERGE read from scan nodes, and lock and recheck rows as on pages."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.analyst_mix.round_trips import count_round_trips, evict_user_pages
from harness.suites import ISOLATION_DRIVER, copy_suite, run_suite
from harness.writer import wait_for_wait_event

SETUP_SQL = """
    CREATE EXTENSION pg_buffercache;
    CREATE TABLE loans (id int PRIMARY KEY, dealer_id int, balance numeric, note text);
    CREATE TABLE split_loans (LIKE loans INCLUDING ALL) PARTITION BY RANGE (id);
    CREATE TABLE early_loans PARTITION OF split_loans FOR VALUES FROM (MINVALUE) TO (1500);
    CREATE TABLE late_loans (note text, balance numeric, dealer_id int, id int NOT NULL);
    ALTER TABLE split_loans ATTACH PARTITION late_loans DEFAULT;
    CREATE TABLE parent_loans (LIKE loans);
    CREATE TABLE child_loans (extra int) INHERITS (parent_loans);
    INSERT INTO loans SELECT n, n % 50, n * 1.25, nullif(n % 7, 0) FROM generate_series(1, 3000) n;
    INSERT INTO split_loans TABLE loans;
    INSERT INTO parent_loans SELECT * FROM loans WHERE id % 2 = 0;
    INSERT INTO child_loans SELECT * FROM loans WHERE id % 2 = 1;
    CREATE TABLE payments AS
        SELECT n AS id, n % 2900 AS loan_id, 0 AS dropped, n % 101 AS amount, 'p' || n AS memo
        FROM generate_series(1, 20000) n;
    ALTER TABLE payments DROP dropped, ADD channel text DEFAULT 'web',
        ALTER memo SET STORAGE EXTERNAL;
    UPDATE payments SET memo = repeat(memo, 2000) WHERE id % 5000 = 100;
    UPDATE loans SET note = 'moved' WHERE id % 11 = 0;
    CREATE ROLE clerk;
    GRANT ALL ON loans, payments TO clerk;
    ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
    CREATE POLICY reads ON loans FOR SELECT USING (dealer_id < 40);
    CREATE POLICY updates ON loans FOR UPDATE USING (dealer_id > 10);
    ANALYZE
"""
TARGETS = ["loans", "split_loans", "parent_loans"]
PAYMENT = "SELECT FROM payments p WHERE loan_id = l.id"
TOTALS = "(SELECT loan_id, sum(amount) AS paid FROM payments GROUP BY 1) totals"
STATEMENTS = [
    "UPDATE {} l SET balance = balance + 1 WHERE dealer_id = 7",
    "UPDATE {} l SET id = -id WHERE dealer_id = 7",
    f"UPDATE {{}} l SET note = 'unpaid' WHERE NOT EXISTS ({PAYMENT} AND amount > 90)",
    f"UPDATE {{}} l SET note = note || '!' WHERE EXISTS ({PAYMENT} AND amount < 50)",
    f"DELETE FROM {{}} l WHERE dealer_id = 7 AND EXISTS ({PAYMENT})",
    "DELETE FROM {} l WHERE dealer_id IN (SELECT amount FROM payments WHERE id < 9)",
    "DELETE FROM {} l WHERE id IN (SELECT loan_id FROM payments GROUP BY 1 HAVING count(*) > 6)",
    "UPDATE {} l SET note = memo FROM payments p WHERE p.id = l.id AND amount > balance / 100",
    f"UPDATE {{}} l SET balance = balance - paid"
    f" FROM {TOTALS} WHERE loan_id = id AND paid > balance",
    "UPDATE {} l SET note = name FROM (VALUES (7, 'a'), (8, 'b')) v (key, name)"
    " WHERE dealer_id = key",
    f"""MERGE INTO {{}} l USING {TOTALS} ON loan_id = id
        WHEN MATCHED AND paid > balance THEN DELETE
        WHEN MATCHED THEN UPDATE SET balance = balance - paid
        WHEN NOT MATCHED THEN INSERT VALUES (loan_id, 0, paid)""",
    f"""MERGE INTO {{}} l USING {TOTALS} ON loan_id = id
        WHEN MATCHED AND dealer_id = 7 THEN UPDATE SET balance = balance - paid
        WHEN NOT MATCHED BY SOURCE THEN DELETE
        WHEN NOT MATCHED THEN INSERT VALUES (loan_id, 0, paid)""",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.query(SETUP_SQL)
    return cluster


def connect(cluster, mode):
    connection = cluster.connect(columnar=mode)
    connection.execute("SET lakeshared.columnar_startup_cost = 0; SET enable_indexscan = off")
    return connection


def fetch_changed_rows(connection, sql):
    with connection.transaction(force_rollback=True):
        return sorted(connection.execute(f"{sql} RETURNING l::text").fetchall())


def check_complete_pushdown(connection, sql):
    """PostgreSQL's JSON format is malformed for a MERGE into several tables."""
    with connection.transaction(force_rollback=True):
        plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}"))
    assert "Snapshot LSN" in plan, plan
    assert not re.search("Row Path Reason|Not Pushed Down|Join|Nested Loop", plan), plan


@pytest.mark.parametrize("target", TARGETS)
def test_statements_change_the_same_rows_as_on_pages(cluster, target):
    with connect(cluster, "require") as columnar, connect(cluster, "off") as pages:
        for sql in (statement.format(target) for statement in STATEMENTS):
            assert fetch_changed_rows(columnar, sql) == fetch_changed_rows(pages, sql) != [], sql
            check_complete_pushdown(columnar, sql)


def test_policies_restrict_the_changed_rows(cluster):
    with connect(cluster, "require") as columnar, connect(cluster, "off") as pages:
        for connection in [columnar, pages]:
            connection.execute("SET ROLE clerk")
        sql = STATEMENTS[2].format("loans")
        assert fetch_changed_rows(columnar, sql) == fetch_changed_rows(pages, sql) != []
        check_complete_pushdown(columnar, sql)


def run_behind_commit(cluster, connection, target, sql, concurrent_sql):
    """Runs `sql` while another transaction changes loan 7 and then commits."""
    with cluster.connect() as other, cluster.connect() as observer, ThreadPoolExecutor(1) as pool:
        with other.transaction():
            other.execute(f"{concurrent_sql} WHERE id = 7")
            future = pool.submit(fetch_changed_rows, connection, sql)
            wait_for_wait_event(observer, connection.info.backend_pid, "transactionid")
        rows = future.result()
        other.execute(f"DELETE FROM {target} WHERE id = 7")
        other.execute(f"INSERT INTO {target} VALUES (7, 7, 8.75)")
    return rows


@pytest.mark.parametrize(
    "target, change",
    [
        ("loans", "UPDATE {} SET balance = 9000, note = 'new'"),
        ("split_loans", "UPDATE {} SET dealer_id = 8, balance = 1"),
        ("parent_loans", "DELETE FROM {}"),
    ],
)
def test_concurrently_changed_rows_are_rechecked_as_on_pages(cluster, target, change):
    with connect(cluster, "require") as columnar, connect(cluster, "off") as pages:
        for statement in STATEMENTS:
            sql = statement.replace("amount > 90", "amount = 100").format(target)
            actual_rows, expected_rows = (
                run_behind_commit(cluster, connection, target, sql, change.format(target))
                for connection in [columnar, pages]
            )
            assert actual_rows == expected_rows, sql


def test_target_rows_are_locked_in_page_order_and_prefetched(cluster):
    cluster.query("""CREATE TABLE wide_rows WITH (fillfactor = 50, autovacuum_enabled = off) AS
        SELECT id, repeat('x', 300) AS filler
            FROM generate_series(1, 30000) id; ANALYZE wide_rows""")
    sql = "DELETE FROM wide_rows w USING payments p WHERE p.id = 30000 - w.id AND amount < 2"
    with connect(cluster, "require") as connection:
        with connection.transaction(force_rollback=True):
            ids = connection.execute(f"{sql} RETURNING w.id").fetchall()
        assert ids == sorted(ids) and len(ids) > 390
        evict_user_pages(connection)
        assert count_round_trips(connection, sql) < 20


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT ctid, tableoid::regclass, id FROM split_loans WHERE dealer_id = 3",
        "SELECT l, to_jsonb(l) FROM split_loans l WHERE dealer_id = 3",
        "SELECT row_to_json(p) FROM payments p WHERE id % 100 = 0",
        "SELECT l, p, p.ctid FROM parent_loans l LEFT JOIN payments p ON loan_id = l.id",
        f"SELECT id, row_to_json(totals) FROM loans LEFT JOIN {TOTALS} ON loan_id = id",
        "SELECT dealer_id, count(p.*) FROM loans l"
        " LEFT JOIN payments p ON loan_id = l.id GROUP BY 1",
        f"SELECT count(totals.*), count(l.*) FROM loans l FULL JOIN {TOTALS} ON loan_id = id",
    ],
)
def test_scans_return_addresses_and_whole_rows(cluster, sql):
    with connect(cluster, "require") as columnar, connect(cluster, "off") as pages:
        assert sorted(map(str, columnar.execute(sql))) == sorted(map(str, pages.execute(sql)))
        check_complete_pushdown(columnar, sql)


def test_a_long_update_outlives_the_scan_nodes(cluster):
    sql = "UPDATE payments p SET amount = -1 FROM loans l WHERE l.id = loan_id"
    [(expected_count,)] = cluster.query("SELECT count(*) FROM payments WHERE loan_id > 0")
    names = [node.name for node in cluster.list_nodes("scan")]
    with connect(cluster, "require") as columnar, cluster.connect() as other:
        columnar.execute("SET work_mem = '64kB'")
        with cluster.connect() as observer, ThreadPoolExecutor(1) as pool:
            with other.transaction(force_rollback=True):
                other.execute("DELETE FROM payments WHERE id = 1")
                future = pool.submit(fetch_changed_rows, columnar, sql)
                wait_for_wait_event(observer, columnar.info.backend_pid, "transactionid")
                cluster.kill_nodes(*names)
            assert len(future.result()) == expected_count
    for name in names:
        cluster.start_node(name)


def normalize_isolation_output(text):
    """Returns the steps without plans. Only the rows of one result without ORDER BY are sorted."""

    def normalize_result(result_match):
        header, rows, footer = result_match.groups()
        if header.strip() in ["QUERY PLAN", "explain_filter"]:
            return "(plan)"
        is_ordered = "order by" in result_match.string.lower()
        return result_match[0] if is_ordered else str([header, sorted(rows.splitlines()), footer])

    result_pattern = re.compile(r"^(.*)\n-[-+]*\n((?:.*\n)*?)(\(\d+ rows?\))$", re.M)
    steps = re.split("^step ", text, flags=re.M)
    return [result_pattern.sub(normalize_result, step) for step in steps]


def test_isolation_specifications_with_columnar_scans(start_cluster):
    cluster = start_cluster(
        "--set=lakeshared.columnar=prefer", "--set=lakeshared.columnar_startup_cost=0"
    )
    patterns = ["eval-plan-qual*", "merge-*", "partition-key-update-*"]
    with copy_suite(ISOLATION_DRIVER.parent) as directory:
        names = [path.stem for text in patterns for path in directory.glob(f"specs/{text}.spec")]
        for name in run_suite(cluster, ISOLATION_DRIVER, directory, names, names):
            expected, actual = (
                normalize_isolation_output((directory / kind / f"{name}.out").read_text())
                for kind in ["expected", "results"]
            )
            assert actual == expected, name
