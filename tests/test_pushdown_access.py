"""Access control and cancellation under pushdown."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans

SETUP_SQL = """
    CREATE ROLE clerk; CREATE ROLE auditor BYPASSRLS;
    CREATE TABLE accounts AS
    SELECT n AS id, CASE WHEN n % 2 = 0 THEN 'clerk' ELSE 'other' END AS owner, n * 10 AS balance,
           CASE WHEN n % 2 = 0 THEN n::text ELSE 'secret' || n END AS note, n AS pin
    FROM generate_series(1, 100) n;
    GRANT SELECT (id, owner, balance, note) ON accounts TO clerk, auditor;
    ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_rows ON accounts USING (owner = current_user::text);
    CREATE POLICY small_rows ON accounts AS RESTRICTIVE USING (id <= 90);

    CREATE TABLE private AS SELECT * FROM accounts;
    CREATE VIEW shared WITH (security_barrier) AS SELECT * FROM private WHERE id % 2 = 0;
    CREATE VIEW invoked WITH (security_invoker) AS SELECT * FROM private;
    CREATE TABLE parts (LIKE accounts) PARTITION BY RANGE (id);
    CREATE TABLE part PARTITION OF parts DEFAULT;
    INSERT INTO parts SELECT * FROM accounts;
    ALTER TABLE parts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY listed_rows ON parts USING (id IN (SELECT id FROM shared));
    GRANT SELECT ON shared, invoked, parts TO clerk;

    CREATE FUNCTION leak(text) RETURNS bool LANGUAGE plpgsql COST 0.0001
    AS $$BEGIN RAISE NOTICE '%', $1; RETURN true; END$$;
    CREATE TABLE numbers AS SELECT n AS id, 0 AS zero FROM generate_series(1, 100000) n;
    ANALYZE
"""
# Even IDs are visible. The odd ones have notes that are not numbers, and one has a TOAST pointer.
HIDDEN_ROWS_SQL = """
    CREATE TABLE records WITH (autovacuum_enabled = off) AS
    SELECT n AS id, n % 2 AS tenant, 0 AS reader, ''::text AS document,
           CASE WHEN n % 2 = 0 THEN n::text ELSE 'secret' || n END AS note
    FROM generate_series(1, 20000) n;
    ALTER TABLE records ALTER document SET STORAGE EXTERNAL;
    UPDATE records SET document = repeat('x', 10000) WHERE id = 7;
    CREATE TABLE hidden_records (LIKE records INCLUDING STORAGE);
    INSERT INTO hidden_records SELECT * FROM records WHERE tenant = 1;
    CREATE TABLE members AS SELECT n * 2 AS id FROM generate_series(1, 10000) n;
    CREATE TABLE guesses AS SELECT generate_series(1, 10) AS id;
    CREATE TABLE many_guesses AS
    SELECT n AS id, CASE WHEN n = 7 THEN 'guess' ELSE '1' END AS note
    FROM generate_series(1, 100000) n;
    CREATE FUNCTION is_member(int) RETURNS bool LANGUAGE plpgsql STABLE
    AS 'BEGIN RETURN $1 % 2 = 0; END';
    CREATE TABLE notes AS SELECT id, note FROM records;
    CREATE VIEW totals WITH (security_barrier) AS
    SELECT (SELECT sum(note::int) FROM notes n WHERE n.id = g.id * 2) AS total FROM guesses g;
    GRANT SELECT ON members, guesses, many_guesses, totals TO clerk
"""
VISIBILITY_CONDITIONS = {
    "arithmetic": "id % 2 + 0 = 0",
    "setting": "tenant = current_setting('application.tenant')::int",
    "columns": "tenant = reader",
    "function": "is_member(id)",
    "in": "id IN (SELECT id FROM members)",
    "exists": "EXISTS (SELECT FROM members m WHERE m.id = records.id)",
    "aggregate": "(SELECT count(*) FROM members m WHERE m.id = records.id) > 0",
    "scalar": "tenant = (SELECT min(id) - 2 FROM members)",
}
HIDDEN_ROW_QUERIES = {
    "filter": "SELECT count(*) FROM {} WHERE note::int > 0",
    "toast": "SELECT count(*) FROM {} WHERE id < 8 AND document > 'a'",
    "division": "SELECT count(*) FROM {} WHERE 1 / (id - 7) = 0",
    "hidden_key": "SELECT count(*) FROM {} WHERE note = 'secret7'",
    "other_tenant": "SELECT count(*) FROM {} r JOIN members m ON m.id = r.id + 1"
    " WHERE tenant = 1 AND note::int > 0",
    "correlated_filter": "SELECT count(*) FROM guesses g WHERE id = 1 OR EXISTS"
    " (SELECT FROM {} r WHERE tenant = g.id AND r.id > g.id AND r.note::int > 0)",
    "correlated_aggregate": "SELECT sum((SELECT sum(r.note::int) FROM {} r WHERE tenant = g.id))"
    " FROM guesses g",
    "join_order": "SELECT count(*) FROM {} r JOIN many_guesses g USING (id) WHERE r.id < 2000"
    " AND g.id % 7 = 0 AND CASE WHEN g.id NOT IN (TABLE members) THEN g.note::int > 0 END",
    "reduction": "SELECT sum((SELECT sum(g.note::int) FROM many_guesses g WHERE g.id = r.id))"
    " FROM {} r WHERE id < 20",
}
ROWS_READ_SQL = "SELECT sum(seq_tup_read) FROM pg_stat_xact_user_tables"
# 10^15 pairs, which no machine finishes.
ENDLESS_SQL = """
    SELECT count(*) FROM numbers a JOIN numbers b USING (zero) JOIN numbers c USING (zero)
    WHERE a.id + b.id <> c.id
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Tests compare two plans of a query, which new statistics in between could change."""
    return start_module_cluster("--set=autovacuum=off")


@pytest.fixture(scope="module", autouse=True)
def create_tables(cluster):
    with cluster.connect(columnar="off") as connection:
        connection.execute(SETUP_SQL)
        connection.execute(HIDDEN_ROWS_SQL)
        for name, condition in VISIBILITY_CONDITIONS.items():
            connection.execute(f"""
                CREATE VIEW barrier_{name} WITH (security_barrier) AS
                SELECT * FROM records WHERE {condition};
                CREATE TABLE policy_{name} (LIKE records INCLUDING STORAGE)
                WITH (autovacuum_enabled = off);
                INSERT INTO policy_{name} TABLE records;
                ALTER TABLE policy_{name} ENABLE ROW LEVEL SECURITY;
                CREATE POLICY visible_rows ON policy_{name}
                USING ({condition.replace("records.", f"policy_{name}.")});
                GRANT SELECT ON barrier_{name}, policy_{name} TO clerk
            """)
        connection.execute("CREATE INDEX ON members (id); ANALYZE")


@pytest.fixture
def clerk(cluster):
    with cluster.connect(columnar="require") as connection:
        connection.execute("SET ROLE clerk; SET application.tenant = 0")
        yield connection


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM private",
        "SELECT count(*) FROM invoked",
        "SELECT count(*) FROM part",
        "SELECT sum(pin) FROM accounts",
        "SELECT count(*) FROM accounts WHERE pin = 2",
        "SELECT count(*) FROM accounts GROUP BY pin",
        "SELECT id FROM accounts ORDER BY pin LIMIT 1",
        "SELECT count(*) FROM accounts a JOIN accounts b ON a.id = b.pin",
        "SELECT count(*) FROM accounts JOIN private USING (id)",
        "SELECT count(*) FROM accounts WHERE id NOT IN (SELECT id FROM private)",
        "SELECT (SELECT max(pin) FROM accounts b WHERE b.id = a.id) FROM accounts a",
        "SELECT count(*) FROM accounts a WHERE id = 2 OR EXISTS (TABLE private)",
        "SELECT count(*) FROM (SELECT pin FROM accounts GROUP BY 1) pins",
        "WITH a AS MATERIALIZED (SELECT id FROM private) SELECT count(*) FROM a",
        "SELECT count(*) FROM (SELECT id FROM accounts UNION ALL SELECT id FROM private) a",
        "SELECT count(*) FROM accounts GROUP BY ROLLUP (pin)",
        "SELECT DISTINCT ON (owner) id FROM accounts ORDER BY owner, pin",
        "SET row_security = off; SELECT count(*) FROM accounts",
    ],
)
def test_missing_privileges_are_errors(clerk, sql):
    with pytest.raises(errors.InsufficientPrivilege):
        clerk.execute(sql)


@pytest.mark.parametrize(
    ("sql", "expected_value"),
    [
        ("SELECT sum(balance) FROM accounts", 20700),
        ("SELECT id FROM accounts ORDER BY balance DESC LIMIT 1", 90),
        ("SELECT count(*) FROM accounts a FULL JOIN accounts b ON a.id = b.id + 1", 90),
        ("SELECT id FROM shared ORDER BY id LIMIT 1", 2),
        ("SELECT count(*) FROM parts", 50),
        ("SELECT count(*) FROM shared WHERE id NOT IN (SELECT id FROM accounts)", 5),
        ("SELECT sum((SELECT count(*) FROM accounts a WHERE a.id = s.id + 1)) FROM shared s", 0),
        ("SELECT max(total) FROM (SELECT count(*) AS total FROM parts GROUP BY owner) a", 50),
        ("SELECT count(*) FROM (SELECT id FROM accounts UNION ALL SELECT id FROM parts) a", 95),
        ("SELECT count(*) FROM accounts GROUP BY ROLLUP (owner) HAVING owner IS NULL", 45),
        ("SELECT DISTINCT ON (owner) id FROM accounts ORDER BY owner, id DESC", 90),
        # The hidden rows would raise errors that show their values.
        *(
            (f"SELECT count(*) FROM {name} WHERE note::int = 4 AND 1 / (id % 2 - 1) < 0", 1)
            for name in ("accounts", "shared", "parts")
        ),
        *(
            (template.format(name), 2)
            for name in ("accounts", "shared", "parts")
            for template in (
                "SELECT count(*) FROM {} a JOIN accounts b ON a.note::int = b.id WHERE b.id < 5",
                "SELECT count(*) FROM {} a JOIN accounts b ON b.id = 2 AND a.note::int <= b.id * 2",
                "SELECT count(*) FROM {}"
                " WHERE note::int NOT IN (SELECT id FROM shared WHERE id > 4)",
                "SELECT (SELECT min(note::int) FROM {} a WHERE a.id = b.id)"
                " FROM shared b WHERE id = 2",
            )
        ),
    ],
)
def test_only_permitted_rows_are_read(clerk, sql, expected_value):
    assert clerk.execute(sql).fetchall() == [(expected_value,)]
    scans = list_columnar_scans(clerk, sql)
    assert scans
    assert not any("Row Path Reason" in scan for scan in scans)


@pytest.mark.parametrize("name", ["accounts", "shared", "parts"])
def test_a_function_never_receives_hidden_rows(clerk, name):
    notices = []
    clerk.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    clerk.execute(f"SELECT count(*) FROM {name} WHERE leak(note)")
    assert len(notices) >= 45
    assert all(notice.isdigit() for notice in notices)


def test_a_leakproof_condition_precedes_a_cheaper_function_after_a_policy(clerk):
    notices = []
    clerk.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    clerk.execute("SELECT count(*) FROM accounts WHERE leak(note) AND id < 3")
    assert notices == ["2"]


def observe_query(connection, sql):
    """Returns the outcome of `sql`, and the row path reasons in its plan if it succeeds."""
    outcome = get_outcome(connection, sql, set())
    scans = [] if outcome.sqlstate else list_columnar_scans(connection, sql)
    return outcome, [scan["Row Path Reason"] for scan in scans if "Row Path Reason" in scan]


@pytest.mark.parametrize("name", VISIBILITY_CONDITIONS)
@pytest.mark.parametrize("kind", ["policy", "barrier"])
def test_hidden_rows_change_no_outcome_or_row_path(cluster, clerk, kind, name):
    def observe_queries():
        return {
            query_name: observe_query(clerk, template.format(f"{kind}_{name}"))
            for query_name, template in HIDDEN_ROW_QUERIES.items()
        }

    table_name = f"policy_{name}" if kind == "policy" else "records"
    observations = observe_queries()
    cluster.query(f"DELETE FROM {table_name} WHERE tenant = 1")
    try:
        expected_observations = observe_queries()
    finally:
        cluster.query(f"INSERT INTO {table_name} TABLE hidden_records")
    assert observations == expected_observations


def test_a_policy_with_a_subquery_precedes_a_selective_join(clerk):
    [scan] = list_columnar_scans(clerk, "SELECT count(*) FROM policy_in JOIN guesses USING (id)")
    assert "(policy_in MARK JOIN" in scan["Relations"]


def test_only_plain_comparisons_precede_a_policy_with_a_subquery(clerk):
    sql = "SELECT count(*) FROM policy_in WHERE id < 9 AND note::int > 0 AND 1 / (id - 7) < 5"
    [scan] = list_columnar_scans(clerk, sql)
    assert (scan["Pushed Filter"], scan.get("Row Path Reason")) == ("(policy_in.id < 9)", None)


def test_the_row_path_of_a_barrier_does_not_show_which_hidden_row_matches(clerk):
    sql = "SELECT count(*) FROM barrier_arithmetic WHERE id BETWEEN {0} AND {0} AND document > 'a'"
    assert observe_query(clerk, sql.format(7)) == observe_query(clerk, sql.format(9))


def test_explain_shows_no_error_message_for_a_hidden_row(clerk):
    outcome, reasons = observe_query(clerk, "SELECT sum(total) FROM totals")
    assert outcome.rows == {(b"110",): 1}
    assert set(reasons) == {"scan nodes refused or failed, possibly for a hidden row"}


@pytest.mark.parametrize("name", ["policy_function", "barrier_function"])
def test_explain_does_not_count_the_hidden_rows_that_match(clerk, name):
    [[matching_scan], [other_scan]] = [
        list_columnar_scans(clerk, f"SELECT id FROM {name} WHERE note = '{note}'")
        for note in ("secret7", "absent")
    ]
    assert matching_scan["Rows Removed by Filter"] == other_scan["Rows Removed by Filter"]


@pytest.mark.parametrize("name", ["policy_arithmetic", "barrier_arithmetic", "parts"])
@pytest.mark.parametrize("outputs", ["count(*)", "id, random()"])
def test_row_counts_do_not_show_the_bounds_of_hidden_values(clerk, name, outputs):
    def observe_counts(bound):
        with clerk.transaction():
            [before] = clerk.execute(ROWS_READ_SQL).fetchone()
            scans = list_columnar_scans(clerk, f"SELECT {outputs} FROM {name} WHERE id < {bound}")
            [after] = clerk.execute(ROWS_READ_SQL).fetchone()
        assert "Snapshot LSN" in scans[0]
        assert not {"Image Rows", "Tail Rows", "Aggregate Cache Rows"} & scans[0].keys()
        return after - before

    # The smallest ID is 1, and is hidden.
    assert observe_counts(2) == observe_counts(1)


def test_a_cached_plan_follows_the_role_and_its_grants(cluster, clerk):
    clerk.execute("PREPARE total AS SELECT count(balance) FROM accounts")
    for role, expected_count in [("clerk", 45), ("auditor", 100), ("clerk", 45), ("auditor", 100)]:
        clerk.execute(f"SET ROLE {role}")
        assert clerk.execute("EXECUTE total").fetchall() == [(expected_count,)]
    with cluster.connect() as owner:
        owner.execute("REVOKE SELECT (balance) ON accounts FROM auditor")
    assert get_outcome(clerk, "EXECUTE total", set()).sqlstate == "42501"


def read_cpu_seconds(pids):
    """Returns the total user and system time of the processes."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def count_running_threads(pids):
    """Unlike CPU time, this does not depend on the share of the machine that the threads get."""
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    running_count = 0
    for path in paths:
        try:
            running_count += path.read_text().rpartition(")")[2].split()[0] == "R"
        except OSError:
            continue  # The thread has ended.
    return running_count


@pytest.mark.parametrize("method", ["cancel", "statement_timeout", "terminate"])
def test_ending_a_query_stops_its_work_on_the_scan_nodes(cluster, method):
    pids = [node.pid for node in cluster.list_nodes("scan")]
    with cluster.connect(columnar="require") as connection, ThreadPoolExecutor(1) as executor:
        plan = connection.execute(f"EXPLAIN {ENDLESS_SQL}").fetchall()
        assert "ColumnarScan" in plan[0][0]
        # This loads the table, so that later CPU time is that of the join.
        connection.execute("SELECT sum(id + zero) FROM numbers")
        if method == "statement_timeout":
            connection.execute("SET statement_timeout = '5s'")
        start_seconds = read_cpu_seconds(pids)
        future = executor.submit(connection.execute, ENDLESS_SQL)
        wait_until(lambda: read_cpu_seconds(pids) > start_seconds + 0.2, "the scan nodes work")
        if method != "statement_timeout":
            sql = "SELECT 1 FROM lakeshared.scans WHERE pid = %s AND query LIKE '%%JOIN%%'"
            wait_until(lambda: cluster.query(sql, [connection.info.backend_pid]), "the join runs")
            wait_until(lambda: count_running_threads(pids), "a thread of a scan node runs")
            cluster.query(f"SELECT pg_{method}_backend({connection.info.backend_pid})")
        with pytest.raises(errors.AdminShutdown if method == "terminate" else errors.QueryCanceled):
            future.result()
        idle_samples = []

        def is_idle():
            idle_samples.append(count_running_threads(pids) == 0)
            return idle_samples[-3:] == [True] * 3

        wait_until(is_idle, "no thread of a scan node runs", timeout=60)
