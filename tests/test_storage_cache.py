"""What storage nodes keep on local disk, and what a read costs when they do not have it."""

import json
import re
from datetime import datetime
from itertools import pairwise

import pytest

from harness.cluster import wait_until
from harness.ledger import QUERIES, load_ledger, read_text_rows, run_write_mix
from harness.writer import pause_processes

MIB = 1 << 20
LOAN_COUNT = 300_000


def list_cache_statuses(cluster):
    names = [node.name for node in cluster.list_nodes("storage") if node.pid]
    return [cluster.wait_for_report_field(name, "shards")[0]["cache"] for name in names]


def sum_cache_counter(cluster, name):
    return sum(status[name] for status in list_cache_statuses(cluster))


def wait_until_warm(cluster):
    def is_warm():
        reports = cluster.get_node_reports().values()
        shards = [shard for report in reports for shard in report.get("shards", [])]
        return len(shards) == 8 and all(shard["is_warm"] for shard in shards)

    wait_until(is_warm, "all followers are warm")


def read_ledger_digest(cluster):
    with cluster.connect(columnar="off") as connection:
        assert read_text_rows(connection, QUERIES["reconciliation"]) == [[b"0.00"]]
        return read_text_rows(connection, "SELECT sum(hashtext(loans::text)) FROM loans")


def run_payments(cluster):
    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--transactions=1000") as write_mix:
        write_mix.wait_for_result()
    cluster.flush()


def test_caches_smaller_than_the_data_serve_failovers_and_restarts(start_cluster):
    # The ledger takes 60 MiB in PostgreSQL, and each node follows all of it.
    cluster = start_cluster(
        "--set=shared_buffers=2MB",
        "--config=storage.disk_cache_mib=30",
        "--config=storage.page_cache_mib=1",
    )
    load_ledger(cluster.dsn, LOAN_COUNT, 1000)
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    wait_until_warm(cluster)
    initial_counts = [status["remote_read_count"] for status in list_cache_statuses(cluster)]
    run_payments(cluster)
    run_payments(cluster)
    expected_digest = read_ledger_digest(cluster)
    assert sum_cache_counter(cluster, "remote_read_count") == sum(initial_counts)
    assert all(status["byte_count"] <= 30 * MIB for status in list_cache_statuses(cluster))

    cluster.kill_nodes("storage1")
    assert read_ledger_digest(cluster) == expected_digest
    assert sum_cache_counter(cluster, "remote_read_count") == initial_counts[1]

    cluster.kill_nodes("storage2")
    cluster.start()
    wait_until_warm(cluster)
    assert read_ledger_digest(cluster) == expected_digest
    assert sum_cache_counter(cluster, "downloaded_bytes") < 2 * MIB


def test_snapshot_reads_a_replaced_image_without_the_object_store(start_cluster):
    cluster = start_cluster("--readers=1", "--set=shared_buffers=4MB", "--set=autovacuum=off")
    cluster.query("CREATE TABLE loans AS SELECT generate_series(1, 300000) AS id, 1 AS balance")
    cluster.flush(image_all_stripes=True)
    wait_until_warm(cluster)
    sql = "SELECT sum(balance) FROM loans"
    with cluster.connect_to_reader(columnar="off") as reader:
        reader.execute("SET max_parallel_workers_per_gather = 0; SET statement_timeout = '60s'")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute(sql).fetchall() == [(300000,)]
        cluster.query("UPDATE loans SET balance = 2 WHERE id = 1")
        cluster.flush(image_all_stripes=True)
        with pause_processes([cluster.get_node("store").pid]):
            assert reader.execute(sql).fetchall() == [(300000,)]


def test_owner_without_cache_space_images_a_rewritten_table(start_cluster):
    cluster = start_cluster("--config=storage.disk_cache_mib=1")
    cluster.query("CREATE TABLE payments AS SELECT md5(generate_series(1, 300000)::text)")
    cluster.query("VACUUM FULL payments")
    cluster.flush(image_all_stripes=True)
    assert sum_cache_counter(cluster, "downloaded_bytes") < 500 * MIB


def test_rolled_back_and_exchanged_cache_files_are_never_served(start_cluster):
    cluster = start_cluster("--set=shared_buffers=1MB", "--storage-nodes=1")
    load_ledger(cluster.dsn, LOAN_COUNT // 10, 1000)
    cluster.flush(image_all_stripes=True)
    directory = cluster.get_node("storage1").data_directory / "files"

    def read_until_hydrated(old_paths):
        wait_until(
            lambda: (
                read_ledger_digest(cluster) and len({*directory.glob("*.hydrated")} - old_paths) > 1
            ),
            "two more images are hydrated",
        )

    read_until_hydrated(set())
    cluster.kill_nodes("storage1")
    old_contents = {path: path.read_bytes() for path in directory.iterdir()}
    cluster.start()
    cluster.query("UPDATE loans SET days_past_due = 7 WHERE loan_id % 50 = 0")
    cluster.flush(image_all_stripes=True)
    read_until_hydrated(set(old_contents))
    expected_digest = read_ledger_digest(cluster)

    cluster.kill_nodes("storage1")
    for path in directory.iterdir():
        contents = [content for old, content in old_contents.items() if old.suffix == path.suffix]
        path.write_bytes(max(contents, key=len))
    cluster.start()
    assert read_ledger_digest(cluster) == expected_digest
    assert "cache file is corrupt" in cluster.read_log("storage1")


@pytest.mark.parametrize("relation", ["loans", "loans_pkey"])
def test_uncached_page_takes_two_rounds_of_requests_and_a_mebibyte(uncached_cluster, relation):
    cluster = uncached_cluster
    with cluster.connect() as connection:
        # These load the catalog pages that the measured statement needs.
        connection.execute("SELECT pg_prewarm(%s, 'read', 'main', 0, 0)", ["dealers"])
        connection.execute("SELECT pg_relation_size(%s)", [relation])
        initial_bytes = sum_cache_counter(cluster, "downloaded_bytes")
        initial_read_count = sum_cache_counter(cluster, "remote_read_count")
        initial_log_length = len(cluster.read_log("store"))
        connection.execute("SELECT pg_prewarm(%s, 'read', 'main', 700, 700)", [relation])
    assert 0 < sum_cache_counter(cluster, "downloaded_bytes") - initial_bytes <= MIB
    # The read takes many times `hedge_delay`, and still only one follower downloads.
    assert sum_cache_counter(cluster, "remote_read_count") - initial_read_count == 1
    entries = map(json.loads, cluster.read_log("store")[initial_log_length:].splitlines())
    times = sorted(
        datetime.fromisoformat(entry["timestamp"]).timestamp()
        for entry in entries
        if entry.get("method") == "GET" and entry["key"].endswith((".parquet", ".pages", ".log"))
    )
    assert times and sum(later - earlier > 0.3 for earlier, later in pairwise(times)) <= 1


@pytest.fixture(scope="module")
def uncached_cluster(start_module_cluster):
    """Has full-sized stripes with several log files each, no disk cache and a slow object store."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LAKESHARED_LOG", "info,requests=debug")
        cluster = start_module_cluster(
            "--config=shard_map.blocks_per_stripe=4096",
            "--config=log_format=json",
            "--config=storage.flush_interval=1h",
            "--set=autovacuum=off",
        )
        load_ledger(cluster.dsn, LOAN_COUNT, 1000)
        cluster.query("CREATE EXTENSION pg_prewarm; SELECT pg_prewarm('dealers')")
        cluster.flush(image_all_stripes=True)
        for _ in range(3):
            run_payments(cluster)
        # The writer keeps running, with the catalogs in its buffers.
        cluster.get_node_reports()
        cluster.kill_nodes("storage1", "storage2", "store")
        settings = {
            "min_latency_ms": 400,
            "max_latency_ms": 400,
            "failure_rate": 0.0,
        }
        text = cluster.config_path.read_text()
        text = text.replace("[storage]\n", "[storage]\ndisk_cache_mib = 0\n")
        for name, value in settings.items():
            text = re.sub(f"(?m)^{name} = .*", f"{name} = {value}", text)
        cluster.config_path.write_text(text)
        cluster.start()
    cluster.kill_nodes("scan1", "scan2")
    wait_until_warm(cluster)
    wait_until(
        lambda: cluster.get_node_reports()["writer1"]["health"] == "healthy",
        "the status query's catalog pages are in shared buffers",
    )
    return cluster
