"""The aggregate cache gives the results of the page path while tables and settings change."""

import itertools
import random

import pytest

from harness.cluster import wait_until
from harness.differential.compare import get_outcome, list_columnar_scans

ROW_COUNT = 20_000
TOTALS_QUERY = """SELECT branch, count(*), sum(amount), avg(amount), count(note), variance(rate),
                         sum(amount * rate) FILTER (WHERE rate > 5)
                  FROM entries GROUP BY 1"""
QUERIES = [
    TOTALS_QUERY,
    """SELECT note, rate, avg(amount / 3) FROM entries WHERE amount > 10
       GROUP BY ROLLUP (1, 2) HAVING count(*) > 3""",
    "SELECT sum(CASE WHEN branch = 3 THEN amount ELSE 0 END), sum(rate::float8) FROM entries",
    "SELECT branch, max(amount), min(note), count(DISTINCT rate) FROM entries GROUP BY 1",
    """SELECT region, sum(amount) FROM entries JOIN branches USING (branch)
       GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2""",
    """SELECT kind, count(*), sum(amount) FROM entries LEFT JOIN disputes USING (id) GROUP BY 1""",
    """SELECT rate, count(*) FROM entries e
       WHERE NOT EXISTS (SELECT FROM disputes d WHERE d.id = e.id) GROUP BY 1""",
]
CHANGES = [
    "UPDATE entries SET amount = amount + 1.25, rate = (rate + 1) % 9 WHERE id % 997 = {number}",
    "UPDATE entries SET amount = NULL, note = NULL WHERE branch = {number}",
    "DELETE FROM entries WHERE branch = {number}; UPDATE disputes SET id = id + 1 WHERE kind = 1",
    "INSERT INTO entries SELECT id, {number}, id, 7, 'new' FROM generate_series(1, 500) id",
    "BEGIN; DELETE FROM entries WHERE id % 20 = {number}; ROLLBACK",
    """BEGIN; UPDATE entries SET id = id + 10000 WHERE id % 400 = {number}; SAVEPOINT attempt;
       DELETE FROM disputes; ROLLBACK TO attempt; UPDATE branches SET region = 7
       WHERE branch = {number} + 5; COMMIT""",
    """BEGIN; UPDATE entries SET rate = 8 WHERE id % 300 = {number};
       PREPARE TRANSACTION 'rates'""",
    "COMMIT PREPARED 'rates'",
    "VACUUM entries",
]


@pytest.fixture(scope="module", params=["adaptive", "fan_out"])
def cluster(start_module_cluster, request):
    return start_module_cluster(
        f"--config=scan.placement={request.param}",
        "--config=shard_map.blocks_per_stripe=16",
        "--set=max_prepared_transactions=2",
    )


@pytest.fixture
def connection(cluster):
    cluster.query(
        f"""DROP TABLE IF EXISTS entries, branches, disputes;
            CREATE TABLE entries (id int, branch int, amount numeric(10, 2), rate int, note text,
                                  created_at timestamptz DEFAULT now()) PARTITION BY RANGE (id);
            CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (10000);
            CREATE TABLE new_entries PARTITION OF entries FOR VALUES FROM (10000) TO (MAXVALUE);
            INSERT INTO entries
            SELECT id, id % 20, id % 9973 / 100.0, id % 9, nullif(id % 5, 0),
                   now() - id * interval '10 ms'
            FROM generate_series(1, {ROW_COUNT}) id;
            CREATE TABLE branches AS SELECT branch, branch % 3 AS region
            FROM generate_series(0, 19) branch;
            CREATE TABLE disputes AS SELECT id, id % 7 AS kind
            FROM generate_series(1, {ROW_COUNT}, 50) id;
            ANALYZE entries, branches, disputes"""
    )
    with cluster.connect(columnar="prefer") as connection:
        yield connection


def compare_with_pages(connection, sql):
    """Checks the result of `sql`, and returns what EXPLAIN says of the cache just before."""
    with connection.transaction():
        if connection.execute("SHOW transaction_isolation").fetchone() == ("read committed",):
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        scans = list_columnar_scans(connection, sql)
        assert scans and not any("Row Path Reason" in scan for scan in scans), (sql, scans)
        actual = get_outcome(connection, sql, set())
        connection.execute("SET lakeshared.columnar = off")
        assert actual == get_outcome(connection, sql, set()), (sql, scans)
        connection.execute("SET lakeshared.columnar = prefer")
    return "; ".join(scan.get("Aggregate Cache", "") for scan in scans)


def wait_for_reuse(connection, sql):
    wait_until(lambda: "reused" in compare_with_pages(connection, sql), f"{sql} reuses a state")


def count_cached_rows(cluster):
    reports = cluster.wait_for_node_reports("scan1", "scan2")
    return sum(reports[name]["scan"]["cached_row_count"] for name in ("scan1", "scan2"))


def run_queries(connection, mode):
    """Returns the sorted rows as text, which includes their display scales."""
    connection.execute(f"SET lakeshared.columnar = {mode}")
    return [sorted(map(repr, connection.execute(sql))) for sql in QUERIES]


def test_cached_results_follow_each_change(cluster, connection):
    rng, reusing_queries = random.Random(1), set()
    for change in CHANGES * 2:
        connection.execute(change.format(number=rng.randint(2, 4)))
        reusing_queries |= {
            sql for sql in QUERIES if "reused" in compare_with_pages(connection, sql)
        }
        if change.startswith("VACUUM"):
            cluster.flush(image_all_stripes=True)
    assert reusing_queries == set(QUERIES)


def test_explain_counts_the_applied_changes(cluster, connection):
    def explain_after_update():
        connection.execute("UPDATE entries SET amount = amount + 1 WHERE id <= 7")
        [scan] = list_columnar_scans(connection, TOTALS_QUERY)
        return scan if scan["Aggregate Cache"].startswith("reused the groups of LSN") else None

    assert compare_with_pages(connection, TOTALS_QUERY) == "not used: this is the first execution"
    scan = wait_until(explain_after_update, "the query reuses a state")
    labels = ["Aggregate Cache Rows", "Aggregate Cache Changes", "Image Rows", "Tail Rows"]
    assert [scan[label] for label in labels[::2] + labels[3:]] == [ROW_COUNT, 0, 0]
    # Another node can have coordinated an earlier run.
    assert scan[labels[1]] > 0 and scan[labels[1]] % 14 == 0
    assert count_cached_rows(cluster) >= ROW_COUNT


def test_setting_turns_the_cache_off(cluster, connection):
    wait_for_reuse(connection, TOTALS_QUERY)
    connection.execute("SET lakeshared.aggregate_cache = off")
    cached_row_count = count_cached_rows(cluster)
    for sql in QUERIES * 3:
        assert compare_with_pages(connection, sql) == ""
    assert count_cached_rows(cluster) == cached_row_count


def test_old_snapshot_is_unaffected_by_newer_cached_results(cluster, connection):
    for sql in QUERIES:
        wait_for_reuse(connection, sql)
    expected = run_queries(connection, "off")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert run_queries(connection, "require") == expected
    cached_row_count = count_cached_rows(cluster)
    with cluster.connect() as newer_connection:
        for change in CHANGES[:4]:
            newer_connection.execute(change.format(number=3))
            newer_results = run_queries(newer_connection, "require")
            assert newer_results == run_queries(newer_connection, "off") != expected
            assert run_queries(connection, "require") == expected
    assert count_cached_rows(cluster) > cached_row_count


def test_results_follow_schema_changes_and_settings(connection):
    sql = "SELECT created_at::date, sum(amount), count(note) FROM entries GROUP BY 1"
    for statement in [
        "SET TimeZone = '+12'",
        "SET TimeZone = '-12'",
        "ALTER TABLE entries DROP note, ADD note text DEFAULT 'added'",
        "ALTER TABLE entries ALTER amount TYPE numeric",
        "UPDATE entries SET amount = 0.125 WHERE id = 3",
        "ALTER TABLE entries DETACH PARTITION new_entries; DELETE FROM new_entries WHERE rate = 1",
        "ALTER TABLE entries ATTACH PARTITION new_entries DEFAULT",
        "TRUNCATE new_entries",
    ]:
        wait_for_reuse(connection, sql)
        connection.execute(statement)
        compare_with_pages(connection, sql)
        connection.execute("UPDATE entries SET amount = 1, note = NULL WHERE id % 1000 = 3")
    wait_for_reuse(connection, sql)


def test_roles_see_only_the_rows_of_their_current_policies(cluster, connection):
    connection.execute("""
        DROP ROLE IF EXISTS teller; CREATE ROLE teller; GRANT SELECT ON entries TO teller;
        ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON entries USING (false)""")

    def reuses_state_as_teller():
        connection.execute(f"RESET ROLE; {CHANGES[0].format(number=1)}; SET ROLE teller")
        cached_row_count = count_cached_rows(cluster)
        # EXPLAIN must not count the rows that the policy hides.
        assert compare_with_pages(connection, TOTALS_QUERY) == ""
        return count_cached_rows(cluster) > cached_row_count

    for condition in ["branch < 5", "branch > 12", "rate = 2", "rate = 3", "rate = 4", "rate = 5"]:
        connection.execute(f"RESET ROLE; ALTER POLICY own ON entries USING ({condition})")
        wait_for_reuse(connection, TOTALS_QUERY)
        wait_until(reuses_state_as_teller, f"a query under the policy {condition} reuses a state")


def test_new_parameters_and_a_sliding_range_reuse_a_state(connection):
    limits = iter(range(1000))

    def run_with_new_parameter():
        sql = f"SELECT note, sum(amount) FROM entries WHERE rate < {next(limits)} GROUP BY 1"
        return "reused the finer groups" in compare_with_pages(connection, sql)

    wait_until(run_with_new_parameter, "a new parameter reuses a state")
    sql = "SELECT count(*), sum(amount) FROM entries WHERE created_at > now() - interval '3 min'"
    wait_until(lambda: "moved time range" in compare_with_pages(connection, sql), "the range moves")


def test_a_removed_toast_value_is_not_read(connection):
    sql = "SELECT sum(length(note)) FROM entries"
    wait_for_reuse(connection, sql)
    long_text = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)"
    for note in [long_text, "NULL"]:
        connection.execute(f"UPDATE entries SET note = {note} WHERE id = 1")
        connection.execute("VACUUM entries")
        compare_with_pages(connection, sql)


def test_cached_results_above_the_memory_limit_spill(cluster, connection):
    connection.execute("""CREATE TABLE documents AS
        SELECT id, repeat(md5(id::text), 30) AS body FROM generate_series(1, 80000) id""")
    sql = "SELECT sum(count) FROM (SELECT count(*) FROM documents GROUP BY body) counts"
    connection.execute("SET lakeshared.columnar = require")

    def has_cached_all_rows():
        cluster.query("UPDATE documents SET body = repeat(md5(body), 30) WHERE id = 1")
        cached_row_count = count_cached_rows(cluster)
        assert connection.execute(sql).fetchall() == [(80000,)]
        return count_cached_rows(cluster) >= cached_row_count + 80000

    wait_until(has_cached_all_rows, "the aggregate cache covers documents")
    connection.execute("SET lakeshared.scan_memory_limit = '24MB'")
    assert connection.execute(sql).fetchall() == [(80000,)]


def test_results_stay_exact_after_the_loss_of_each_scan_node(cluster, connection):
    for node in cluster.list_nodes("scan"):
        wait_for_reuse(connection, TOTALS_QUERY)
        cluster.kill_nodes(node.name)
        connection.execute(CHANGES[0].format(number=1))
        wait_for_reuse(connection, TOTALS_QUERY)
        cluster.start_node(node.name)
        cluster.wait_for_node_reports(node.name)


def test_a_table_beyond_memory_gets_a_background_state_that_follows_its_updates(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.table_memory_mib=8",
        "--config=shard_map.blocks_per_stripe=256",
    )
    cluster.query(
        """CREATE TABLE readings AS
           SELECT id, id % 50 AS sensor, hashint8extended(id, 1) AS value
           FROM generate_series(1, 1500000) id; ANALYZE readings"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", empty_disks=True)
    cluster.start()
    numbers = itertools.count(1)
    with cluster.connect(columnar="prefer") as connection:

        def reuses_state_after_updates():
            number = next(numbers)
            cluster.query(f"UPDATE readings SET value = {number} WHERE id % 30011 = {number}")
            sql = f"SELECT count(*), sum(value), sum(id) FROM readings WHERE sensor <> {number}"
            return "reused the finer groups" in compare_with_pages(connection, sql)

        wait_until(reuses_state_after_updates, "a new parameter reuses a state")
