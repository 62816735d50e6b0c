"""Scans while stripes are constantly rebased, evicted and garbage collected."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans
from harness.ledger import compare_scan_paths
from harness.writer import pause_processes

ROW_COUNT = 50_000
QUERIES = {
    "totals": "SELECT count(*), sum(id), sum(version), max(label) FROM entries",
    "range": "SELECT id, version, label FROM entries WHERE id BETWEEN 20000 AND 20300 ORDER BY id",
    "updated": "SELECT count(*), sum(id) FROM entries WHERE version > 0",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        "--scan-nodes=1",
        "--readers=1",
        "--retention=2s",
        "--config=shard_map.blocks_per_stripe=16",
        "--config=storage.flush_interval=500ms",
    )


def create_entries(cluster, table_memory_mib):
    cluster.kill_nodes("scan1")
    cluster.start(f"--config=scan.table_memory_mib={table_memory_mib}")
    cluster.query(f"""
        DROP TABLE IF EXISTS entries;
        CREATE TABLE entries (id int PRIMARY KEY, version int, label text COLLATE "C");
        INSERT INTO entries SELECT id, 0, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id""")


def get_row_counts(cluster):
    """Returns the image, tail and dead rows."""
    shards = cluster.wait_for_report_field("scan1", "scan")["shards"]
    tables = [table for shard in shards for table in shard["tables"]]
    return [
        sum(table[f"{kind}_row_count"] for table in tables) for kind in ["image", "tail", "dead"]
    ]


def test_running_node_moves_its_tail_to_new_images(cluster):
    create_entries(cluster, table_memory_mib=256)
    with cluster.connect() as connection:
        for _ in range(2):
            cluster.query("UPDATE entries SET version = version + 1 WHERE id % 7 = 0")
            assert compare_scan_paths(connection, QUERIES) == []

            def has_only_image_rows():
                cluster.flush(image_all_stripes=True)
                assert compare_scan_paths(connection, QUERIES) == []
                return get_row_counts(cluster) == [ROW_COUNT, 0, 0]

            wait_until(has_only_image_rows, "every stripe is rebased")


def wait_for_rebases(cluster):
    def has_only_image_rows():
        cluster.flush(image_all_stripes=True)
        return get_row_counts(cluster) == [ROW_COUNT, 0, 0]

    wait_until(has_only_image_rows, "every stripe is rebased and open")


def assert_scan_reads_only_memory(cluster):
    with cluster.connect(columnar="require") as connection:
        # Tuple addresses break the ties.
        sql = "SELECT id, label FROM entries ORDER BY version LIMIT 5"
        [scan] = list_columnar_scans(connection, sql)
        assert (scan["Disk Bytes"], scan["Object Store Bytes"]) == (0, 0)


def test_rebase_keeps_the_columns_of_unscanned_rows_in_free_memory(cluster):
    create_entries(cluster, table_memory_mib=256)
    wait_for_rebases(cluster)
    assert_scan_reads_only_memory(cluster)


def test_cached_parts_of_replaced_images_are_deleted(cluster):
    def list_cache_files():
        return set(cluster.get_node("scan1").data_directory.glob("images/*"))

    def has_deleted_files(paths):
        cluster.query("UPDATE entries SET version = version + 1")
        cluster.flush(image_all_stripes=True)
        return not paths & list_cache_files()

    create_entries(cluster, table_memory_mib=256)
    wait_for_rebases(cluster)
    paths = wait_until(list_cache_files, "the node has cached a part")
    wait_until(lambda: has_deleted_files(paths), "the parts of replaced images are deleted")
    with cluster.connect() as connection:
        assert compare_scan_paths(connection, QUERIES) == []


def test_node_that_falls_behind_the_retained_log_keeps_its_columns(start_cluster):
    options = ["--retention=2s", "--config=log.segment_bytes=1048576", "--set=autovacuum=off"]
    cluster = start_cluster("--scan-nodes=1", "--readers=0", *options)
    create_entries(cluster, table_memory_mib=256)
    wait_for_rebases(cluster)
    with pause_processes([cluster.get_node("scan1").pid]):
        # Each batch is more WAL than the socket buffers hold.
        sql = "SELECT repeat('x', 1000) FROM generate_series(1, 15000)"
        cluster.query(f"CREATE TABLE filler AS {sql}")
        flushed_lsn = cluster.flush()
        cluster.query(f"INSERT INTO filler {sql}")
        cluster.flush()

        def is_log_trimmed():
            nodes = cluster.list_nodes("log")
            reports = [cluster.wait_for_report_field(node.name, "log") for node in nodes]
            return all(report["start_lsn"] >= flushed_lsn for report in reports)

        wait_until(is_log_trimmed, "each log node has trimmed the first batch")
    assert_scan_reads_only_memory(cluster)


def test_reader_snapshot_of_a_truncated_table_uses_pages_and_says_why(cluster):
    create_entries(cluster, table_memory_mib=256)
    sql = "SELECT count(version) FROM entries"
    with cluster.connect_to_reader(columnar="prefer") as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(sql).fetchone() == (ROW_COUNT,)
        cluster.query("TRUNCATE entries")
        with cluster.connect(columnar="require") as writer:
            assert writer.execute(sql).fetchone() == (0,)
        connection.execute("SET lakeshared.aggregate_cache = off")
        scan = list_columnar_scans(connection, sql)[0]
        assert "dropped or rewritten after the snapshot" in scan["Row Path Reason"]
        assert connection.execute(sql).fetchone() == (ROW_COUNT,)


def test_each_old_snapshot_keeps_one_version_of_a_row(cluster):
    create_entries(cluster, table_memory_mib=256)
    sql, update_count = "SELECT min(version), max(version), count(*) FROM entries", 12
    with (
        cluster.connect(columnar="require") as writer,
        cluster.connect_to_reader(columnar="require") as first_reader,
        cluster.connect_to_reader(columnar="require") as second_reader,
    ):
        connections = {0: writer, 1: first_reader, 2: second_reader}
        for version in range(update_count):
            if connection := connections.get(version):
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                assert connection.execute(sql).fetchone() == (version, version, ROW_COUNT)
            cluster.query("UPDATE entries SET version = version + 1")

        def has_dropped_other_versions():
            cluster.flush(image_all_stripes=True)
            # A kept segment can also have the versions of one neighboring update.
            return get_row_counts(cluster)[2] <= 2 * len(connections) * ROW_COUNT

        wait_until(has_dropped_other_versions, "only the snapshots' versions are kept")
        for version, connection in connections.items():
            assert connection.execute(sql).fetchone() == (version, version, ROW_COUNT)


def test_empty_node_replays_only_the_log_of_stripes_that_can_match(cluster):
    create_entries(cluster, table_memory_mib=256)
    cluster.query("DELETE FROM entries WHERE id % 10 = 0")
    cluster.query("VACUUM entries")
    cluster.flush(image_all_stripes=True)
    with cluster.connect() as connection:
        # Each stripe gets too few changes for a new image, and each new version fits in its page.
        for sql in [
            "UPDATE entries SET version = 1 WHERE id % 500 = 1",
            "UPDATE entries SET version = NULL WHERE id = 3002",
            "UPDATE entries SET id = -id, version = -5 WHERE id = 40002",
            "BEGIN; ALTER TABLE entries ADD due smallint",
            "UPDATE entries SET due = 1 WHERE id % 500 = 3; ROLLBACK",
            "ALTER TABLE entries ADD due timestamp DEFAULT '2020-01-01'",
            "UPDATE entries SET due = 'infinity' WHERE id = 30004",
            "VACUUM FREEZE entries",
        ]:
            connection.execute(sql)
        cluster.flush()
        for index, condition in enumerate(
            [
                "id < 0",
                "version = -5",
                "version IS NULL",
                "due > '2030-01-01'",
                "due < '2021-01-01'",
            ]
        ):
            cluster.kill_nodes("scan1")
            cluster.start_node("scan1")
            cluster.wait_for_report_field("scan1", "scan")
            sql = f"SELECT count(*), sum(id) FROM entries WHERE {condition}"
            assert compare_scan_paths(connection, {condition: sql}) == []
            if index == 0:
                assert get_row_counts(cluster)[1] < ROW_COUNT // 500 // 2
        assert get_row_counts(cluster)[1] >= ROW_COUNT // 500 // 2


def change_entries(connection, generator):
    first_id = generator.randrange(ROW_COUNT)
    rows = f"id BETWEEN {first_id} AND {first_id + generator.choice([0, 30, 3000])}"
    update = f"UPDATE entries SET version = version + 1, label = md5(label) WHERE {rows}"
    upsert = f"""INSERT INTO entries SELECT generate_series({first_id}, {first_id + 500}), 0, ''
                 ON CONFLICT (id) DO UPDATE SET version = 0"""
    delete = f"DELETE FROM entries WHERE {rows} AND id % 3 = 0"
    undone = f"SAVEPOINT undone; {generator.choice([update, delete])}; ROLLBACK TO undone"
    connection.execute(generator.choice([update, update, upsert, delete, undone]))


def test_scans_are_exact_with_little_memory_and_constant_rebasing(cluster):
    create_entries(cluster, table_memory_mib=1)
    is_finished = threading.Event()

    def write_until_finished():
        generator = random.Random(1)
        with cluster.connect(columnar="off") as connection:
            while not is_finished.is_set():
                connection.execute("BEGIN")
                for _ in range(generator.choice([1, 2, 20])):
                    change_entries(connection, generator)
                    is_finished.wait(0.02)
                connection.execute(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
                if generator.random() < 0.2:
                    connection.execute("VACUUM entries")

    def scan_until_finished(connect):
        with connect() as connection:
            while not is_finished.is_set():
                assert compare_scan_paths(connection, QUERIES) == []

    with ThreadPoolExecutor() as executor, cluster.connect(columnar="require") as old_connection:
        old_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        old_totals = old_connection.execute(QUERIES["totals"]).fetchall()
        tasks = [
            executor.submit(write_until_finished),
            executor.submit(scan_until_finished, cluster.connect),
            executor.submit(scan_until_finished, cluster.connect_to_reader),
        ]
        try:
            for _ in range(3):
                cluster.flush(image_all_stripes=True)
                assert old_connection.execute(QUERIES["totals"]).fetchall() == old_totals
            old_connection.execute("COMMIT")
            old_paths = cluster.list_parquet_files("entries")

            def are_most_images_deleted():
                cluster.flush(image_all_stripes=True)
                return sum(path.exists() for path in old_paths) * 2 < len(old_paths)

            wait_until(are_most_images_deleted, "garbage collection has deleted the old images")
        finally:
            is_finished.set()
        for task in tasks:
            task.result()
