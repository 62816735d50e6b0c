"""Loads of tables into scan nodes that are slow, or that fail."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from harness.ledger import compare_scan_paths
from harness.store_proxy import hold_image_requests


def test_scan_that_outlasts_retention_finishes_and_delays_no_other_table(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(
        "--storage-nodes=1",
        "--scan-nodes=1",
        "--retention=3s",
        "--store-latency-ms=1..5",
        "--store-failure-rate=0",
        "--config=shard_map.shard_count=1",
        "--config=shard_map.blocks_per_stripe=16",
        "--config=storage.flush_interval=500ms",
        "--config=log.segment_bytes=1048576",
    )
    cluster.query(
        """CREATE TABLE large WITH (fillfactor = 10, autovacuum_enabled = off) AS
               SELECT id, 0 AS version, md5(id::text)::uuid AS token
               FROM generate_series(1, 200000) id;
           CREATE INDEX ON large (id);
           CREATE TABLE small AS SELECT 1 AS id"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.stop()
    # The 3.2 MB of tokens take about 11 s, because a scan requests a twelfth of the memory ahead.
    cluster.start(
        "--store-latency-ms=600..600",
        "--config=scan.file_cache_mib=0",
        "--config=scan.table_memory_mib=2",
    )
    is_finished = threading.Event()

    def write_until_finished() -> None:
        with cluster.connect(columnar="off") as writer:
            while not is_finished.wait(0.05):
                writer.execute("UPDATE large SET version = version + 1 WHERE id > 199900")
                writer.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 100000))")

    def list_fragments() -> list[object]:
        return cluster.wait_for_report_field("scan1", "scan")["fragments"]

    with ThreadPoolExecutor() as executor, cluster.connect(columnar="require") as connection:
        writes = executor.submit(write_until_finished)
        try:
            connection.execute("SET statement_timeout = '100s'")
            large_scan = executor.submit(
                connection.execute, "SELECT count(version) FROM large WHERE token IS NOT NULL"
            )
            wait_until(list_fragments, "the large scan runs")
            with cluster.connect(columnar="require") as other_connection:
                assert other_connection.execute("SELECT count(*) FROM small").fetchall() == [(1,)]
            assert not large_scan.done()
            assert large_scan.result().fetchall() == [(200_000,)]
        finally:
            is_finished.set()
        writes.result()
        [(version,)] = cluster.query("SELECT version FROM large WHERE id = 200000")
        totals = connection.execute("SELECT count(*), sum(version) FROM large").fetchall()
        assert totals == [(200_000, 100 * version)]
    assert "cannot load" not in cluster.read_log("scan1")


def test_node_is_degraded_while_a_table_cannot_load(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--scan-nodes=1", "--config=scan.freshness_timeout=2s")
    cluster.query("CREATE TABLE entries AS SELECT generate_series(1, 1000) AS id")
    cluster.flush(image_all_stripes=True)
    queries = {"total": "SELECT sum(id) FROM entries"}

    def wait_for_health(expected: str) -> None:
        wait_until(
            lambda: cluster.get_node_reports()["scan1"]["health"] == expected,
            f"scan1 is {expected}",
            timeout=60,
        )

    def check_fault(inject_fault: Callable[[], object], repair: Callable[[], object]) -> None:
        with cluster.connect(columnar="require") as connection:
            connection.execute(f"EXPLAIN {queries['total']}")
            cluster.kill_nodes("scan1", empty_disks=True)
            cluster.start("--config=scan.file_cache_mib=0")
            wait_for_health("healthy")
            inject_fault()
            with pytest.raises(psycopg.errors.SystemError):
                connection.execute(queries["total"])
            wait_for_health("degraded")
            assert "cannot load" in cluster.wait_for_node_reports("scan1")["scan1"]["problem"]
            repair()
            wait_for_health("healthy")
            assert compare_scan_paths(connection, queries) == []

    check_fault(lambda: cluster.kill_nodes("store"), lambda: cluster.start_node("store"))
    images = {path: path.read_bytes() for path in cluster.list_parquet_files("entries")}
    check_fault(
        lambda: [path.write_bytes(bytes(len(content))) for path, content in images.items()],
        lambda: [path.write_bytes(content) for path, content in images.items()],
    )


def test_first_scan_of_many_partitions_loads_them_together(
    start_cluster: Callable[..., Cluster],
) -> None:
    partition_count = 200
    cluster = start_cluster(
        "--scan-nodes=1", "--config=shard_map.shard_count=1", "--config=scan.freshness_timeout=5min"
    )
    cluster.query(
        "CREATE TABLE events (id int) PARTITION BY LIST (id);"
        + "".join(
            f"CREATE TABLE events_{index} PARTITION OF events FOR VALUES IN ({index});"
            for index in range(partition_count)
        )
        + f"INSERT INTO events SELECT generate_series(0, {partition_count - 1})"
    )
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", empty_disks=True)
    with (
        hold_image_requests(cluster, partition_count // 4) as (config_path, image_paths),
        cluster.run_node_process("scan1", config_path),
        cluster.connect(columnar="require") as connection,
    ):
        cluster.wait_for_node_reports("scan1")
        rows = connection.execute("SELECT sum(id) FROM events").fetchall()
    assert rows == [(sum(range(partition_count)),)]
    assert len(image_paths) == partition_count


@pytest.mark.parametrize("row_count", [0, 1000])
def test_node_starts_from_a_manifest_between_creation_and_first_write(start_cluster, row_count):
    cluster = start_cluster("--scan-nodes=1", "--config=storage.flush_interval=1h")
    with cluster.connect() as connection, connection.transaction():
        connection.execute("CREATE TABLE dealers (id int)")
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        cluster.flush()
        connection.execute("INSERT INTO dealers SELECT generate_series(1, %s::int)", [row_count])
    cluster.kill_nodes("scan1")
    cluster.start()
    with cluster.connect(columnar="require") as connection:
        assert connection.execute("SELECT count(*) FROM dealers").fetchone() == (row_count,)


def test_recent_snapshots_do_not_keep_the_versions_of_a_requested_load(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster("--scan-nodes=1", "--readers=1", "--config=scan.file_cache_mib=0")
    cluster.query("CREATE TABLE loans AS SELECT 0 AS version FROM generate_series(1, 1000)")
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1")
    cluster.start()
    dead_row_counts = [0]

    def are_dead_rows_compacted() -> bool:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("UPDATE loans SET version = version + 1")
        # The writer's oldest snapshot passes the reader's during the upload.
        cluster.flush()
        assert reader.execute("SELECT count(*) FROM loans").fetchall() == [(1000,)]
        reader.execute("COMMIT")
        shards = cluster.wait_for_report_field("scan1", "scan")["shards"]
        tables = [table for shard in shards for table in shard["tables"]]
        dead_row_counts.append(sum(table["dead_row_count"] for table in tables))
        return dead_row_counts[-1] + 30_000 < 1000 * len(dead_row_counts)

    with cluster.connect_to_reader(columnar="require") as reader:
        wait_until(are_dead_rows_compacted, "the versions have expired after 60 s", timeout=240)
