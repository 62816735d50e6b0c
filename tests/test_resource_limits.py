"""One session's load, history or failure does not take resources that other sessions need."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from harness.cluster import wait_until
from harness.writer import pause_processes, query_when_available


def test_lookup_of_a_hot_row_in_the_past_takes_few_round_trips(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1", "--set=autovacuum=off")
    cluster.query("CREATE TABLE loans (id int PRIMARY KEY, balance bigint, terms text)")
    cluster.query("INSERT INTO loans SELECT generate_series(1, 8000), 0, repeat('x', 1760)")
    cluster.query("DELETE FROM loans WHERE (ctid::text::point)[0]::int % 17 = 1")
    cluster.query("VACUUM ANALYZE loans")
    with cluster.connect() as report, cluster.connect_to_reader() as reader:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("""DO $$ BEGIN FOR number IN 1..460 LOOP
            UPDATE loans SET balance = balance - 1 WHERE id = 1; COMMIT;
        END LOOP; END $$""")
        [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
        reader.execute(f"SET lakeshared.as_of = '{lsn}'; SELECT FROM loans WHERE id = 7999")
        [(start_count,)] = reader.execute("SHOW lakeshared.storage_round_trips")
        assert reader.execute("SELECT balance FROM loans WHERE id = 1").fetchall() == [(-460,)]
        [(end_count,)] = reader.execute("SHOW lakeshared.storage_round_trips")
    assert int(end_count) - int(start_count) < 20


def test_database_copy_that_fails_in_a_storage_outage_is_removed(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--set=shared_buffers=16MB",
        "--config=storage.request_timeout=3s",
        "--config=repair.enabled=false",
    )
    cluster.query("CREATE EXTENSION pg_buffercache")
    cluster.query("CREATE DATABASE source")
    with cluster.connect("source") as connection:
        connection.execute("CREATE TABLE payments AS SELECT generate_series(1, 2500000)")
    pids = [node.pid for node in cluster.list_nodes("storage")]
    with cluster.connect() as observer, ThreadPoolExecutor() as executor:
        creation = executor.submit(cluster.query, "CREATE DATABASE copy TEMPLATE source OID 77777")
        has_begun = "SELECT pg_database_size(77777::oid) > 20e6"
        wait_until(lambda: observer.execute(has_begun).fetchone()[0], "the copy has begun")
        # The file of `pg_tablespace`.
        observer.execute(
            "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = 1213"
        )
        with pause_processes(pids), suppress(psycopg.errors.IoError):
            creation.result(120)
    cluster.kill_nodes("writer1")
    cluster.start()
    sql = "SELECT pg_tablespace_size('pg_default') - sum(pg_database_size(oid)) FROM pg_database"
    assert query_when_available(cluster, sql)[0][0] < 1 << 20
