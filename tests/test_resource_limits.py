"""One session's load, history or failure does not take resources that other sessions need."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from bench.measurement import read_cpu_seconds
from harness.cluster import wait_until
from harness.writer import pause_processes, query_when_available


@pytest.mark.xfail(reason="a scan node stores and encodes every NULL", strict=False)
def test_scan_node_ingests_a_wide_table_as_fast_as_the_writer_loads_it(start_cluster):
    cluster = start_cluster("--scan-nodes=1")
    columns = ", ".join(f"feature_{index} bigint" for index in range(1000))
    cluster.query(f"CREATE TABLE events (); CREATE TABLE features (id int, {columns})")
    with cluster.connect(columnar="require") as connection:
        pids = [cluster.get_node("scan1").pid, connection.info.backend_pid]
        start_times = [read_cpu_seconds([pid]) for pid in pids]
        connection.execute("INSERT INTO features (id) SELECT generate_series(1, 200000)")
        connection.execute("SELECT count(*) FROM events")
        scan_seconds, writer_seconds = (
            read_cpu_seconds([pid]) - start for pid, start in zip(pids, start_times, strict=True)
        )
    assert scan_seconds < writer_seconds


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


@pytest.mark.xfail(reason="a recalled cursor must spill its whole result", strict=False)
def test_query_that_needs_memory_fails_no_cursor_of_another_session(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=scan.total_query_memory_mib=64",
        "--config=scan.spill_mib=128",
        "--set=lakeshared.aggregate_cache=off",
        "--set=statement_timeout=60s",
    )
    cluster.query("""CREATE TABLE loans AS SELECT id, id % 5000 AS key, md5(id::text) AS name
        FROM generate_series(1, 500000) id; ANALYZE loans""")
    cursor_names = ["first_pairs", "second_pairs"]
    with cluster.connect(columnar="require") as owner, cluster.connect(columnar="require") as other:
        owner.execute("BEGIN; SET cursor_tuple_fraction = 1")
        for name in cursor_names:
            owner.execute(f"""DECLARE {name} NO SCROLL CURSOR FOR SELECT a.name, b.name
                FROM loans a JOIN loans b USING (key) WHERE b.id <= 120000; FETCH {name}""")
        # The build side has one key, so it cannot be partitioned. The probe is quadratic.
        other.execute("SET statement_timeout = '8s'")
        with suppress(psycopg.errors.QueryCanceled):
            other.execute("""SELECT count(*) FROM loans a JOIN loans b
                ON a.id / 1000000 = b.id / 1000000 AND a.name <> b.name WHERE b.id <= 330000""")
        for name in cursor_names:
            assert owner.execute(f"MOVE ALL {name}").rowcount == 11_999_999
