"""Scan nodes with less memory and disk than their tables need."""

import hashlib
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.ledger import compare_scan_paths

ROW_COUNT = 400_000
TABLE_MEMORY_MIB = 4
# The table's columns take about 20 MiB.
QUERIES = {
    "totals": "SELECT count(*), sum(id), sum(amount), max(created_at), min(due_on) FROM entries",
    "groups": """SELECT left(label, 2), count(*), sum(amount), count(DISTINCT id % 7) FROM entries
                 GROUP BY 1 ORDER BY 1""",
    "rows": "SELECT * FROM entries WHERE label LIKE 'abc%' ORDER BY id",
    "join": """SELECT count(*), sum(a.amount - b.amount)
               FROM entries a JOIN entries b ON a.id = b.id + 1 WHERE b.label < '8'""",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        "--scan-nodes=1",
        "--retention=2s",
        # Without new images, the tail has columns whose only copy is a local file.
        "--config=storage.flush_interval=1h",
        f"--config=scan.table_memory_mib={TABLE_MEMORY_MIB}",
        "--config=scan.max_queued_queries=1",
        "--config=scan.queue_timeout=5m",
        "--config=scan.worker_threads=2",
    )


@pytest.fixture
def connection(cluster):
    cluster.query(
        f"""DROP TABLE IF EXISTS entries;
            CREATE TABLE entries AS
            SELECT id, md5(id::text) COLLATE "C" AS label,
                   (id % 9973 / 100.0)::numeric(10, 2) AS amount,
                   timestamptz '2020-01-01 00:00+00' + id * interval '1 minute' AS created_at,
                   CASE WHEN id = 7 THEN 'infinity' WHEN id % 3 > 0
                        THEN date '2020-01-01' + id / 100 END AS due_on
            FROM generate_series(1, {ROW_COUNT}) id;
            ANALYZE entries"""
    )
    with cluster.connect(columnar="require") as connection:
        yield connection


def restart_from_images(cluster, **settings):
    defaults = {"file_cache_mib": 8192, "column_cache_mib": 8192}
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", empty_disks=True)
    cluster.start(*(f"--config=scan.{key}={value}" for key, value in (defaults | settings).items()))


def get_scan_status(cluster):
    return cluster.wait_for_report_field("scan1", "scan")


def wait_for_eviction(cluster, has_disk=True):
    def is_within_limit():
        status = get_scan_status(cluster)
        has_evicted = status["disk_bytes"] > 0 or not has_disk
        return status["table_memory_bytes"] <= TABLE_MEMORY_MIB << 20 and has_evicted

    wait_until(is_within_limit, "the tables are within their memory limit")


def change_rows(cluster):
    cluster.query("UPDATE entries SET amount = amount + 1 WHERE id % 11 = 0")
    cluster.query("DELETE FROM entries WHERE id % 13 = 0 OR id BETWEEN 100000 AND 120000")


@pytest.mark.parametrize("cache_mib", [0, 8192])
def test_table_beyond_the_memory_is_scanned_with_its_tail(cluster, connection, cache_mib):
    restart_from_images(cluster, file_cache_mib=cache_mib, column_cache_mib=cache_mib)
    assert compare_scan_paths(connection, QUERIES) == []
    change_rows(cluster)
    assert compare_scan_paths(connection, QUERIES) == []
    wait_for_eviction(cluster, has_disk=cache_mib > 0)


def test_added_columns_are_scanned_beside_evicted_columns(cluster, connection):
    added_columns = ", ".join(f"ADD extra_{index} int DEFAULT {index}" for index in range(8))
    cluster.query(f"ALTER TABLE entries {added_columns}")
    wait_for_eviction(cluster)
    queries = {"totals": "SELECT max(label), sum(extra_0), sum(extra_7) FROM entries"}
    assert compare_scan_paths(connection, queries) == []
    assert "panicked" not in cluster.read_log("scan1")


def test_update_of_every_row_is_exact_and_within_the_memory(cluster, connection):
    old_totals = connection.execute(QUERIES["totals"]).fetchall()
    with cluster.connect() as writer:
        writer.execute("BEGIN; UPDATE entries SET amount = amount + 1, label = md5(label)")
        # A later commit makes the scan wait for the whole update.
        cluster.query("SELECT pg_logical_emit_message(true, 'test', '')")
        assert connection.execute(QUERIES["totals"]).fetchall() == old_totals
        wait_for_eviction(cluster)
        writer.execute("COMMIT")
    assert connection.execute(QUERIES["totals"]).fetchall() != old_totals
    assert compare_scan_paths(connection, QUERIES) == []


def test_images_stay_readable_after_garbage_collection(cluster, connection):
    restart_from_images(cluster, file_cache_mib=0)
    assert connection.execute("SELECT count(*) FROM entries").fetchall() == [(ROW_COUNT,)]
    old_paths = cluster.list_parquet_files("entries")
    cluster.query("UPDATE entries SET amount = 0 WHERE id % 50 = 0")

    def are_old_images_deleted():
        cluster.query("SELECT pg_logical_emit_message(true, 'test', '')")
        cluster.flush(image_all_stripes=True)
        return not any(path.exists() for path in old_paths)

    wait_until(are_old_images_deleted, "the images that the node loaded are deleted")
    assert compare_scan_paths(connection, QUERIES) == []


def corrupt_cache_files(data_directory):
    for path in [*data_directory.glob("columns/*"), *data_directory.glob("files/**/*")]:
        # The node deletes files concurrently.
        with suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
            file.write(b"\xff" * path.stat().st_size)


def delete_cache_directories(data_directory):
    for name in ["columns", "files", "spill"]:
        shutil.rmtree(data_directory / name, ignore_errors=True)


@pytest.mark.parametrize("damage_cache", [corrupt_cache_files, delete_cache_directories])
def test_scans_succeed_after_cache_files_are_lost(cluster, connection, damage_cache):
    def check_queries_after_damage():
        assert compare_scan_paths(connection, QUERIES) == []
        for name, sql in QUERIES.items():
            wait_for_eviction(cluster)
            damage_cache(cluster.get_node("scan1").data_directory)
            assert compare_scan_paths(connection, {name: sql}) == []

    def check_that_queries_reopen_stripes():
        reload_count = cluster.read_log("scan1").count("reopening damaged stripes")
        check_queries_after_damage()
        assert cluster.read_log("scan1").count("reopening damaged stripes") > reload_count

    check_that_queries_reopen_stripes()
    restart_from_images(cluster)
    cluster.query("UPDATE entries SET amount = amount + 1 WHERE id % 11 = 0")
    check_that_queries_reopen_stripes()
    # These deletions exceed the memory, so the node may close a stripe before its files are read.
    cluster.query("UPDATE entries SET amount = amount + 1 WHERE id % 3 > 0")
    check_queries_after_damage()


def test_cursor_returns_each_row_once_after_cache_files_are_lost(cluster):
    # Storage also publishes after an amount of WAL, which this table alone does not reach.
    cluster.flush()
    # The result exceeds all buffers between the scan node and the backend. It must be stored,
    # because the backend computes a select list.
    cluster.query(f"""DROP TABLE IF EXISTS entries; CREATE TABLE entries AS
        SELECT id, repeat(md5(id::text), 8) AS label FROM generate_series(1, {ROW_COUNT}) id""")
    with cluster.connect(columnar="require") as connection:
        assert connection.execute("SELECT count(*) FROM entries").fetchall() == [(ROW_COUNT,)]
        wait_for_eviction(cluster)
        reload_count = cluster.read_log("scan1").count("reopening damaged stripes")
        with connection.transaction(), connection.cursor("entry_rows") as cursor:
            rows = cursor.execute("SELECT id, label FROM entries").fetchmany(1000)
            corrupt_cache_files(cluster.get_node("scan1").data_directory)
            rows += cursor.fetchall()
    assert sorted(rows) == [
        (id, hashlib.md5(str(id).encode()).hexdigest() * 8) for id in range(1, ROW_COUNT + 1)
    ]
    assert cluster.read_log("scan1").count("reopening damaged stripes") > reload_count


def test_open_segments_of_a_slow_load_evict_no_tail(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        f"--config=scan.table_memory_mib={TABLE_MEMORY_MIB}",
        "--config=storage.flush_interval=1h",
    )
    columns = ", ".join(f"id AS copy_{index}" for index in range(10))
    cluster.query(f"""CREATE TABLE entries AS SELECT {columns} FROM generate_series(1, 200000) id
        WHERE id % 1000 > 0 OR pg_sleep(0.03) IS NOT NULL""")
    cluster.query("CREATE TABLE events ()")
    with cluster.connect(columnar="require") as connection:
        # It waits for the load's WAL, and opens no stripe of `entries`.
        connection.execute("SELECT count(*) FROM events")
    tables = [table for shard in get_scan_status(cluster)["shards"] for table in shard["tables"]]
    assert sum(table["tail_row_count"] for table in tables) == 200_000


def test_zone_maps_skip_segments_of_images_and_of_the_tail(cluster, connection):
    conditions = [
        "id BETWEEN 200000 AND 200100",
        "id IN (5, 399999) OR created_at = '2020-03-01 00:00+00'",
        "label <> '' AND due_on = '2025-01-01'",
        "due_on > '2040-01-01'",
    ]
    queries = {text: f"SELECT count(*), sum(id) FROM entries WHERE {text}" for text in conditions}
    for _ in range(2):
        assert compare_scan_paths(connection, queries) == []
        for sql in queries.values():
            row_count = get_scan_status(cluster)["counters"]["scanned_row_count"]
            connection.execute(sql)
            row_count = get_scan_status(cluster)["counters"]["scanned_row_count"] - row_count
            assert 0 < row_count < ROW_COUNT * 3 // 4, sql
        restart_from_images(cluster)


def read_peak_memory_mib(cluster, name):
    status = Path(f"/proc/{cluster.get_node(name).pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def test_partitions_share_a_long_list(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    partitions = [
        f"CREATE TABLE payments_{day} PARTITION OF payments FOR VALUES IN ({day});"
        for day in range(100)
    ]
    cluster.query(f"""
        CREATE TABLE payments (id int, day int) PARTITION BY LIST (day); {"".join(partitions)}
        INSERT INTO payments SELECT id, id % 100 FROM generate_series(1, 30000) id
    """)
    with cluster.connect(columnar="require") as connection:
        sql = "SELECT count(*) FROM payments WHERE id = ANY (%s::int[])"
        assert connection.execute(sql, [list(range(0, 300_000, 3))]).fetchall() == [(10_000,)]
    assert read_peak_memory_mib(cluster, "scan1") < 400


def test_null_columns_of_a_wide_table_take_bounded_memory(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--storage-nodes=1",
        "--config=shard_map.shard_count=1",
        "--config=scan.table_memory_mib=128",
        "--config=scan.total_query_memory_mib=128",
    )
    columns = ", ".join(f"feature_{index} bigint" for index in range(1599))
    cluster.query(f"CREATE TABLE features (id int, {columns})")
    cluster.query("INSERT INTO features (id) SELECT generate_series(1, 64000)")
    cluster.flush(image_all_stripes=True)
    with cluster.connect(columnar="require") as connection:
        sql = "SELECT count(id), count(feature_7) FROM features"
        assert connection.execute(sql).fetchall() == [(64_000, 0)]
    assert read_peak_memory_mib(cluster, "scan1") < 1536
    assert read_peak_memory_mib(cluster, "storage1") < 1536


def test_concurrent_page_reads_of_a_wide_table_take_bounded_memory(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--storage-nodes=1",
        "--set=autovacuum=off",
        "--config=storage.disk_cache_mib=8",
    )
    columns = ", ".join(f"feature_{index} bigint" for index in range(1599))
    cluster.query(f"CREATE TABLE features (id int, {columns})")
    cluster.query("INSERT INTO features (id) SELECT generate_series(1, 128000)")
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    first_blocks = range(0, 4096, 64)
    barrier = threading.Barrier(len(first_blocks), timeout=120)

    def count_rows(first_block):
        sql = "SELECT count(*) FROM features WHERE ctid >= %s::tid AND ctid < %s::tid"
        with cluster.connect(columnar="off") as connection:
            connection.execute("SELECT FROM features LIMIT 0")
            barrier.wait()
            addresses = [f"({first_block},0)", f"({first_block + 64},0)"]
            return connection.execute(sql, addresses).fetchone()[0]

    with ThreadPoolExecutor(len(first_blocks)) as executor:
        assert sum(executor.map(count_rows, first_blocks)) == 128_000
    assert read_peak_memory_mib(cluster, "storage1") < 750


@pytest.mark.parametrize("cache_mib", [0, 8])
def test_page_reads_of_compressed_values_take_bounded_memory(start_cluster, cache_mib):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--storage-nodes=1",
        "--set=autovacuum=off",
        f"--config=storage.disk_cache_mib={cache_mib}",
    )
    cluster.query("""
        CREATE TABLE documents (id int, note text COMPRESSION lz4);
        INSERT INTO documents SELECT id, id || repeat(' ', 300000) FROM generate_series(1, 8000) id
    """)
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    with cluster.connect(columnar="off") as connection:
        sql = "SELECT count(*) FROM documents WHERE left(note, 5)::int = id"
        assert connection.execute(sql).fetchall() == [(8000,)]
    assert read_peak_memory_mib(cluster, "storage1") < 350


def count_compressed_keys(cluster, row_count, source="bodies"):
    cluster.query(f"""CREATE TABLE bodies AS
        SELECT id, id || repeat('a', 150000) AS body FROM generate_series(1, {row_count}) id""")
    with cluster.connect(columnar="require") as connection:
        connection.execute("SET lakeshared.scan_memory_limit = '64MB'")
        return connection.execute(f"SELECT count(DISTINCT body) FROM {source}").fetchone()[0]


@pytest.mark.parametrize(
    "source", ["bodies", "bodies JOIN messages USING (id)"], ids=["table", "join"]
)
def test_compressed_keys_take_bounded_memory(start_cluster, source):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=shard_map.blocks_per_stripe=4096",
    )
    cluster.query("""CREATE TABLE messages AS
        SELECT 1 + number % 4096 AS id FROM generate_series(1, 300000) number; ANALYZE messages""")
    with suppress(errors.InsufficientResources):
        assert count_compressed_keys(cluster, 4096, source) == 4096
    assert read_peak_memory_mib(cluster, "scan1") < 700


def test_compressed_keys_above_the_memory_limit_spill(cluster):
    assert count_compressed_keys(cluster, 600) == 600


# A join interns the keys of a small build side, and indexes those of one with 20,000 rows or more.
@pytest.mark.parametrize(
    ("storage", "row_count", "key_length"),
    [("MAIN", 300, 100_000), ("EXTERNAL", 150, 100_000), ("MAIN", 21_000, 2100)],
)
def test_keys_that_expand_beyond_the_memory_limit_match(cluster, storage, row_count, key_length):
    cluster.query(f"""
        DROP TABLE IF EXISTS drafts;
        CREATE TABLE drafts (id int, body text STORAGE {storage} COMPRESSION lz4 COLLATE "C");
        INSERT INTO drafts SELECT id, repeat('a', {key_length}) || id * 9 / 10
        FROM generate_series(1, {row_count}) id;
        ANALYZE drafts""")
    join = "SELECT count(*), sum(a.id * b.id) FROM drafts a JOIN drafts b"
    queries = {
        "grouping": "SELECT min(id), count(*) FROM drafts GROUP BY body ORDER BY 1",
        "join": f"{join} USING (body)",
        "computed key": f"{join} ON a.body || '' = b.body || '0'",
    }
    with cluster.connect() as connection:
        connection.execute("SET lakeshared.scan_memory_limit = '8MB'")
        assert compare_scan_paths(connection, queries) == []


def test_window_keys_that_expand_beyond_the_memory_limit_are_sorted(cluster):
    cluster.query("""
        CREATE TABLE chapters (id int, body text COMPRESSION lz4 COLLATE "C");
        INSERT INTO chapters SELECT id, id || repeat('a', 150000) FROM generate_series(100, 699) id;
        ANALYZE chapters""")
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.scan_memory_limit = '64MB'")
        sql = "SELECT DISTINCT id - rank() OVER (ORDER BY body) FROM chapters"
        assert connection.execute(sql).fetchall() == [(99,)]


def test_a_join_with_large_unexpanded_values_finishes(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    with cluster.connect() as connection:
        connection.execute("""CREATE TABLE manuals AS
            SELECT id, 0 AS kind, id || repeat('a', 9000000) AS body FROM generate_series(1, 4) id;
            CREATE TABLE orders AS SELECT id, 0 AS kind FROM generate_series(1, 5000) id;
            ANALYZE manuals, orders""")
        connection.execute("SET lakeshared.columnar = require; SET statement_timeout = '15s'")
        sql = """SELECT count(CASE WHEN a.id + b.id + m.id > 0 THEN body END)
            FROM orders a JOIN orders b USING (kind) JOIN manuals m USING (kind)"""
        assert connection.execute(sql).fetchone() == (100_000_000,)


def test_each_operator_above_a_join_expands_values_in_small_batches(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    cluster.query("""
        CREATE TABLE manuals (id int, body text COMPRESSION lz4 COLLATE "C");
        INSERT INTO manuals SELECT id, id || repeat('a', 150000) FROM generate_series(1, 600) id;
        CREATE TABLE orders AS SELECT generate_series(1, 20000) AS id;
        ANALYZE manuals, orders""")
    # A batch with all 600 results is refused, because `replace` prevents a retry with its halves.
    result = "replace(body, '1', '2')"
    join = "orders o JOIN manuals m USING (id)"
    copied_body = "CASE WHEN o.id + m.id > 0 THEN coalesce(body, '') END"
    pairs = f"(SELECT id, {copied_body} AS body FROM {join} OFFSET 0) pairs"
    queries = {
        "projection": f"SELECT id, left({result}, 4) FROM {pairs} ORDER BY id",
        "filter": f"SELECT count(body) FROM {pairs} WHERE {result} LIKE '2%'",
        "argument": f"SELECT count({result}) FROM {pairs}",
        "aggregate filter": f"SELECT count(body) FILTER (WHERE {result} IS NULL) FROM {pairs}",
        "key": f"SELECT left({result}, 2), count(body) FROM {pairs} GROUP BY 1 ORDER BY 1",
        "top-N": f"SELECT id FROM {pairs} ORDER BY left({result}, 4), id LIMIT 3",
    }
    with cluster.connect() as connection:
        assert compare_scan_paths(connection, queries) == []


def create_table_with_large_default(cluster, row_count):
    cluster.query(f"""
        CREATE TABLE documents AS SELECT generate_series(1, {row_count}) AS id;
        ALTER TABLE documents ADD body text DEFAULT repeat('x', 8000)""")


@pytest.mark.parametrize("cache_mib", [0, 8192])
def test_page_reads_of_a_table_with_a_large_default_take_bounded_memory(start_cluster, cache_mib):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--storage-nodes=1",
        "--set=autovacuum=off",
        f"--config=storage.disk_cache_mib={cache_mib}",
    )
    create_table_with_large_default(cluster, 500_000)
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    with cluster.connect(columnar="off") as connection:
        rows = connection.execute("SELECT sum(id) FROM documents").fetchall()
    assert rows == [(sum(range(500_001)),)]
    assert read_peak_memory_mib(cluster, "storage1") < 600


def test_hydration_takes_bounded_memory(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--storage-nodes=1", "--set=autovacuum=off")
    # Each of the two stripes has 256 pages, and 14 row groups of 32 MiB.
    create_table_with_large_default(cluster, 2 * 256 * 226)
    cluster.query("CREATE EXTENSION pg_prewarm")
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    cache_directory = cluster.get_node("storage1").data_directory / "files"

    def are_images_hydrated():
        cluster.query("SELECT pg_prewarm('documents', 'read')")
        names = [path.name for path in cluster.list_parquet_files("documents")]
        paths = cache_directory.glob("*.hydrated")
        return sum(any(name in path.name for name in names) for path in paths) >= 2

    wait_until(are_images_hydrated, "both images are hydrated")
    assert read_peak_memory_mib(cluster, "storage1") < 300


def test_scan_of_a_large_default_takes_bounded_memory(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--set=autovacuum=off",
        "--config=scan.worker_threads=8",
        "--config=scan.table_memory_mib=64",
        "--config=scan.total_query_memory_mib=128",
    )
    create_table_with_large_default(cluster, 50_000)
    cluster.query("DELETE FROM documents WHERE id % 1000 < 3")
    cluster.query("VACUUM documents")
    # The new versions stay in their pages, so each row group has rows with and without the column.
    cluster.query("UPDATE documents SET body = 'own' WHERE id % 1000 = 3")
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    with cluster.connect(columnar="require") as connection:
        assert connection.execute("SELECT count(body) FROM documents").fetchall() == [(49_850,)]
    assert read_peak_memory_mib(cluster, "scan1") < 400


def test_multixacts_take_bounded_memory(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1", "--storage-nodes=1", "--set=max_prepared_transactions=200"
    )
    size_sql = "SELECT count(*) / 4 FROM pg_ls_dir('pg_multixact/members')"
    member_mib = 96

    def measure_spill_file_mib():
        def get_size(path):
            with suppress(FileNotFoundError):
                if path.readlink().name.startswith("#"):
                    return path.stat().st_size
            return 0

        directory = Path(f"/proc/{cluster.get_node('storage1').pid}/fd")
        return max(map(get_size, directory.iterdir())) >> 20

    def measure_memory_after_restart():
        cluster.flush()
        cluster.restart_from_empty_disks()
        return [read_peak_memory_mib(cluster, name) for name in ["storage1", "scan1"]]

    initial_mib = measure_memory_after_restart()
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE dealers AS SELECT generate_series(1, 500) AS id")
        for index in range(200):
            connection.execute(
                f"""BEGIN; SELECT FROM dealers WHERE random() < 0.5 FOR KEY SHARE;
                    PREPARE TRANSACTION '{index}'"""
            )
        while connection.execute(size_sql).fetchone()[0] < member_mib:
            connection.execute("SELECT FROM dealers FOR KEY SHARE")
    cluster.flush()
    assert measure_spill_file_mib() > member_mib - 8
    final_mib = measure_memory_after_restart()
    assert measure_spill_file_mib() > member_mib - 8
    for before_mib, after_mib in zip(initial_mib, final_mib, strict=True):
        assert after_mib < before_mib + member_mib // 2
