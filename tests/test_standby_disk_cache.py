"""A standby keeps the writer's cached regions current on its own disk, and takes over with them."""

import json
import time

from harness.cluster import run_program, wait_until
from harness.ledger import QUERIES, load_ledger, run_write_mix
from harness.writer import get_active_writer, query_when_available

LOAN_COUNT = 50_000
NOTE_COUNT = 20_000
# A join could use a sequential scan, which fills no cache.
SUM_NOTES_SQL = f"""SELECT sum((SELECT version FROM notes WHERE id = step * 7919 % {NOTE_COUNT}))
                    FROM generate_series(1, {NOTE_COUNT}) step"""
READ_LOANS_SQL = f"""SELECT sum((SELECT apr FROM loans WHERE loan_id = step * 7919 % {LOAN_COUNT}))
                     FROM generate_series(1, 5000) step"""
LOANS_DIGEST_SQL = "SELECT sum(balance * loan_id), sum(days_past_due), count(*) FROM loans"


def test_new_writer_reads_current_pages_from_its_disk(start_cluster):
    cluster = start_cluster(
        "--standby-writers=1",
        "--store-latency-ms=0..2",
        "--set=shared_buffers=2MB",
        "--set=lakeshared.disk_cache_size=256MB",
    )
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    insert_sql = f"""INSERT INTO notes SELECT id, %s, repeat('x', 300)
                     FROM generate_series(0, {NOTE_COUNT - 1}) id"""
    with (
        cluster.connect(columnar="off") as connection,
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=200", "--time=600"),
    ):

        def is_table_truncated():
            # By default, VACUUM keeps the dead items of a page that an earlier run found pinned.
            connection.execute("VACUUM (INDEX_CLEANUP on) notes")
            return connection.execute("SELECT pg_relation_size('notes')").fetchone() == (0,)

        writer = get_active_writer(cluster, connection)
        [standby] = [node.name for node in cluster.list_nodes("writer") if node.name != writer]
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, version int, padding text)")
        connection.execute(insert_sql, [1])

        def are_tables_cached():
            miss_count = get_statistics(connection)["misses"]
            connection.execute(f"{SUM_NOTES_SQL}; {READ_LOANS_SQL}")
            return get_statistics(connection)["misses"] < miss_count + 500

        def measure_cache_bytes(name):
            paths = cluster.get_node(name).data_directory.glob("pgdata/disk_cache/*")
            return sum(path.stat().st_blocks for path in paths) * 512

        wait_until(are_tables_cached, "the writer caches both tables")
        [(loan_bytes,)] = connection.execute("SELECT pg_relation_size('loans')")
        min_bytes = measure_cache_bytes(writer) - loan_bytes // 2
        wait_until(lambda: measure_cache_bytes(standby) > min_bytes, "the standby has the pages")
        # The new rows have the blocks of the old ones.
        connection.execute("DELETE FROM notes")
        wait_until(is_table_truncated, "the table is truncated")
        connection.execute(insert_sql, [2])
        connection.execute("UPDATE loans SET days_past_due = 7 WHERE loan_id % 50 = 0")
        cluster.kill_nodes(writer)

    query_when_available(cluster, "SELECT pg_current_xact_id()")
    with cluster.connect(columnar="off") as connection:
        [(page_count,)] = connection.execute("SELECT pg_relation_size('loans') / 8192")
        hit_count = get_statistics(connection)["hits"]
        digest = connection.execute(LOANS_DIGEST_SQL).fetchone()
        assert get_statistics(connection)["hits"] > hit_count + page_count // 4
        assert connection.execute(SUM_NOTES_SQL).fetchone() == (2 * NOTE_COUNT,)
        assert connection.execute(QUERIES["reconciliation"]).fetchone() == (0,)
        connection.execute("SET lakeshared.columnar = require")
        assert connection.execute(LOANS_DIGEST_SQL).fetchone() == digest
    run_program("pg_amcheck", "--install-missing", "--heapallindexed", "-s", "public", cluster.dsn)


def get_statistics(connection):
    [(text,)] = connection.execute("SHOW lakeshared.disk_cache_statistics")
    return json.loads(text)


def test_standby_drops_its_cache_once_the_writer_has_none(start_cluster):
    options = ["--standby-writers=1", "--set=shared_buffers=2MB"]
    cluster = start_cluster(*options, "--set=lakeshared.disk_cache_size=256MB")

    def count_caches():
        directories = [node.data_directory / "pgdata/disk_cache" for node in writers]
        return sum(any(directory.glob("*")) for directory in directories)

    def read_and_count_caches():
        cluster.query(SUM_NOTES_SQL)
        return count_caches()

    writers = cluster.list_nodes("writer")
    cluster.query(f"""
        CREATE TABLE notes (id int PRIMARY KEY, version int, padding text);
        INSERT INTO notes SELECT generate_series(0, {NOTE_COUNT}), 1, repeat('x', 300)
    """)
    wait_until(lambda: read_and_count_caches() == 2, "the standby has a cache")
    cluster.stop()
    restart_time = time.time()
    cluster.start("--set=lakeshared.disk_cache_size=0")
    # A standby starts its cache from this list, which the writer must replace.
    [list_path] = cluster.directory.glob("**/hints/writer-disk-cache")
    wait_until(lambda: list_path.stat().st_mtime > restart_time, "the list is replaced")
    wait_until(lambda: count_caches() == 0, "no node has a cache")
