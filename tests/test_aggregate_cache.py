"""The aggregate cache gives the results of the page path while the table changes."""

import random

import pytest

from harness.cluster import wait_until

ROW_COUNT = 60_000
QUERIES = [
    """SELECT branch, count(*), sum(amount), avg(amount), count(note),
              sum(amount * rate) FILTER (WHERE rate > 5)
       FROM entries GROUP BY 1 ORDER BY 1""",
    "SELECT note, sum(rate), avg(rate) FROM entries WHERE amount > 10 GROUP BY 1 ORDER BY 1",
    "SELECT sum(amount), count(amount) FROM entries WHERE branch = 3",
    # These are not invertible.
    "SELECT branch, max(amount), sum(amount) FROM entries GROUP BY 1 ORDER BY 1",
    "SELECT sum(CASE WHEN branch = 3 THEN amount ELSE 0 END) FROM entries",
]
CHANGES = [
    "UPDATE entries SET amount = amount + 1.25, rate = (rate + 1) % 9 WHERE id % 997 = {number}",
    "UPDATE entries SET amount = NULL, note = NULL WHERE branch = {number}",
    "DELETE FROM entries WHERE branch = {number}",
    "INSERT INTO entries SELECT id, {number}, id, 7, 'new' FROM generate_series(1, 500) id",
    "BEGIN; DELETE FROM entries WHERE id % 20 = {number}; ROLLBACK",
    "VACUUM entries",
]


@pytest.fixture
def connection(cluster):
    cluster.query(
        f"""DROP TABLE IF EXISTS entries;
            CREATE TABLE entries AS
            SELECT id, id % 20 AS branch, (id % 9973 / 100.0)::numeric(10, 2) AS amount,
                   id % 9 AS rate, nullif(id % 5, 0)::text AS note
            FROM generate_series(1, {ROW_COUNT}) id;
            ANALYZE entries"""
    )
    with cluster.connect() as connection:
        connection.execute("SET lakeshared.aggregate_cache = on")
        yield connection


def count_cached_rows(cluster):
    reports = cluster.wait_for_node_reports("scan1", "scan2")
    return sum(
        reports[node.name]["scan"]["cached_row_count"] for node in cluster.list_nodes("scan")
    )


def run_queries(connection, mode):
    """Returns the values as text, which includes their display scales."""
    connection.execute(f"SET lakeshared.columnar = {mode}")
    return [repr(connection.execute(sql).fetchall()) for sql in QUERIES]


def test_cached_results_follow_each_change(cluster, connection):
    rng = random.Random(1)
    cached_row_count = count_cached_rows(cluster)
    for index, change in enumerate(CHANGES * 3):
        connection.execute(change.format(number=rng.randint(2, 4)))
        assert run_queries(connection, "require") == run_queries(connection, "off"), change
        if index == len(CHANGES):
            cluster.flush(image_all_stripes=True)

    def has_used_cache():
        run_queries(connection, "require")
        return count_cached_rows(cluster) > cached_row_count

    wait_until(has_used_cache, "a query reuses cached rows")


def test_old_snapshot_is_unaffected_by_newer_cached_results(cluster, connection):
    expected = run_queries(connection, "off")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert run_queries(connection, "require") == expected
    with cluster.connect() as newer_connection:
        newer_connection.execute("SET lakeshared.aggregate_cache = on")
        for change in CHANGES[:4]:
            newer_connection.execute(change.format(number=3))
            newer_results = run_queries(newer_connection, "require")
            assert newer_results == run_queries(newer_connection, "off") != expected
            assert run_queries(connection, "require") == expected


def test_setting_turns_the_cache_off(cluster, connection):
    connection.execute("SET lakeshared.aggregate_cache = off")
    cached_row_count = count_cached_rows(cluster)
    assert run_queries(connection, "require") == run_queries(connection, "require")
    assert count_cached_rows(cluster) == cached_row_count


def test_cached_results_above_the_memory_limit_spill(cluster, connection):
    connection.execute("""CREATE TABLE documents AS
        SELECT repeat(md5(id::text), 30) AS body FROM generate_series(1, 80000) id;
        SET lakeshared.columnar = require""")
    sql = "SELECT sum(count) FROM (SELECT count(*) FROM documents GROUP BY body) counts"

    def has_cached_most_rows():
        cached_row_count = count_cached_rows(cluster)
        connection.execute(sql)
        return count_cached_rows(cluster) > cached_row_count + 60000

    wait_until(has_cached_most_rows, "the aggregate cache covers documents")
    connection.execute("SET lakeshared.scan_memory_limit = '24MB'")
    assert connection.execute(sql).fetchall() == [(80000,)]
