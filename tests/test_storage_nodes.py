"""Storage nodes that crash, pause, fall behind the log, or cannot upload."""

import os
import random
import time
from contextlib import suppress

import psycopg
import pytest

from harness.cluster import list_paths, parse_lsn, wait_until
from harness.ledger import QUERIES, compare_scan_paths, load_ledger, read_text_rows, run_write_mix
from harness.writer import pause_processes

LOAN_COUNT = 30_000
STORAGE_NODES = ["storage1", "storage2"]
MIB = 1 << 20
ACTIVE_CLIENTS_SQL = "SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'"

# The writer reads most pages from storage nodes, and files are replaced and deleted within seconds.
CHURN_OPTIONS = [
    "--retention=2s",
    "--set=shared_buffers=2MB",
    "--config=storage.flush_interval=300ms",
    "--config=storage.takeover_delay=500ms",
    "--config=storage.target_log_file_count=4",
]


def get_shards(cluster, name):
    return cluster.wait_for_report_field(name, "shards")


def wait_for_owner(cluster, name):
    def owns_all_shards():
        return [shard["owner"] for shard in get_shards(cluster, name)] == [name] * 4

    wait_until(owns_all_shards, f"{name} owns every shard")


def pause_node(cluster, name):
    return pause_processes([cluster.get_node(name).pid])


def read_ledger(cluster, columnar):
    with cluster.connect(columnar=columnar) as connection:
        assert read_text_rows(connection, QUERIES["reconciliation"]) == [[b"0.00"]]
        tables = ["loans", "payments"]
        return [read_text_rows(connection, f"SELECT * FROM {table} ORDER BY 1") for table in tables]


def check_ledger_in_object_store(cluster):
    """Checks that the published files alone give the rows that the running nodes give."""
    wait_until(lambda: not cluster.query(ACTIVE_CLIENTS_SQL), "the clients have disconnected")
    expected_rows = read_ledger(cluster, "require")
    assert len(expected_rows[0]) == LOAN_COUNT
    assert read_ledger(cluster, "off") == expected_rows
    cluster.flush()
    cluster.restart_from_empty_disks()
    assert read_ledger(cluster, "off") == expected_rows
    assert read_ledger(cluster, "require") == expected_rows


def run_payments(cluster):
    return run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=2000", "--time=600")


def test_killed_and_paused_owners_lose_and_duplicate_nothing(start_cluster):
    cluster = start_cluster(*CHURN_OPTIONS)
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    generator = random.Random(1)
    with run_payments(cluster) as write_mix, cluster.connect() as connection:
        for round_index in range(4):
            victim, survivor = STORAGE_NODES[:: 1 if round_index % 2 else -1]
            # Flushes run almost continuously, so the fault hits an arbitrary step of one.
            time.sleep(generator.uniform(0.5, 1.5))
            if round_index < 2:
                cluster.kill_nodes(victim, empty_disks=round_index == 0)
                wait_for_owner(cluster, survivor)
                cluster.start_node(victim)
            else:
                with pause_node(cluster, victim):
                    wait_for_owner(cluster, survivor)
                    cluster.flush(image_all_stripes=True)
            cluster.flush()
            assert compare_scan_paths(connection, QUERIES) == []
        assert write_mix.is_running()
    wait_until(
        lambda: "another node took the shard" in cluster.read_log("storage1"),
        "storage1 reports that it lost a shard",
    )
    check_ledger_in_object_store(cluster)


def test_node_behind_the_trimmed_log_reloads_from_the_manifest(start_cluster):
    cluster = start_cluster(
        *CHURN_OPTIONS,
        "--config=log.segment_bytes=1048576",
        "--config=storage.flush_size_mib=1",
        "--config=storage.unpublished_memory_mib=1",
    )
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)

    def is_log_trimmed():
        cluster.query("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 8000000))")
        cluster.query("UPDATE loans SET days_past_due = days_past_due + 1 WHERE loan_id < 100")
        logs = [report["log"] for report in cluster.get_node_reports().values() if "log" in report]
        # The margin exceeds what the paused node's sockets can have buffered.
        return len(logs) == 3 and all(log["start_lsn"] > pause_lsn + 64 * MIB for log in logs)

    with pause_node(cluster, "storage1"):
        pause_lsn = parse_lsn(cluster.query("SELECT pg_current_wal_insert_lsn()::text")[0][0])
        wait_until(is_log_trimmed, "the log is trimmed")
    expected_rows = read_ledger(cluster, "require")
    cluster.kill_nodes("storage2")
    assert read_ledger(cluster, "off") == expected_rows
    assert "was trimmed" in cluster.read_log("storage1")


def test_follower_refuses_a_rolled_back_manifest(start_cluster):
    cluster = start_cluster("--set=shared_buffers=2MB")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    cluster.flush()
    manifest_paths = cluster.bucket_directory.glob("shards/*/manifest")
    old_manifests = {path: path.read_bytes() for path in manifest_paths}
    cluster.query("UPDATE loans SET days_past_due = days_past_due + 1")
    update_lsn = parse_lsn(cluster.query("SELECT lakeshared.snapshot_lsn()::text")[0][0])
    expected_rows = read_ledger(cluster, "off")
    cluster.flush()
    wait_until(
        lambda: min(s["covered_lsn"] for s in get_shards(cluster, "storage2")) >= update_lsn,
        "storage2 serves the update from published files",
    )

    cluster.kill_nodes("storage1")
    for path, content in old_manifests.items():
        path.write_bytes(content)
    wait_until(
        lambda: "outdated manifest" in cluster.read_log("storage2"), "storage2 refuses a manifest"
    )
    assert read_ledger(cluster, "off") == expected_rows


def test_blocked_uploads_pause_ingest_at_the_memory_limit(start_cluster):
    cluster = start_cluster(
        "--config=storage.flush_size_mib=1",
        "--config=storage.unpublished_memory_mib=16",
        "--config=storage.spill_mib=0",
    )
    cluster.query("CREATE TABLE entries (id int, padding text)")
    cluster.query("INSERT INTO entries VALUES (0, '')")
    cluster.set_store_faults(block_uploads=True)
    cluster.query(
        "INSERT INTO entries SELECT id, repeat('x', 500) FROM generate_series(1, 120000) id"
    )
    for name in STORAGE_NODES:
        wait_until(lambda name=name: "ingest waits" in cluster.read_log(name), f"{name} pauses")
        # Each of the 4 shards gets 15 MiB of changes, and has a limit of 4 MiB plus one batch.
        assert all(shard["unpublished_bytes"] < 8 * MIB for shard in get_shards(cluster, name))

    cluster.set_store_faults(block_uploads=False)
    cluster.flush()
    for name in STORAGE_NODES:
        wait_until(
            lambda name=name: all(
                shard["unpublished_bytes"] < MIB for shard in get_shards(cluster, name)
            ),
            f"{name} releases its memory",
        )
    cluster.restart_from_empty_disks()
    with cluster.connect(columnar="off") as connection:
        row = connection.execute("SELECT count(*), sum(id) FROM entries").fetchone()
    assert row == (120_001, sum(range(120_001)))


def test_corrupt_cache_files_are_never_served(start_cluster):
    cluster = start_cluster("--set=shared_buffers=1MB", "--config=storage.page_cache_mib=0")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    cluster.flush(image_all_stripes=True)
    cluster.query("UPDATE loans SET days_past_due = 7 WHERE loan_id % 50 = 0")
    cluster.flush()
    expected_rows = read_ledger(cluster, "off")

    for node in cluster.list_nodes("storage"):
        for path in node.data_directory.glob("files/*"):
            # The node deletes and renames files concurrently.
            with suppress(FileNotFoundError), path.open("r+b") as file:
                for offset in range(10, path.stat().st_size, 500):
                    os.pwrite(file.fileno(), b"\xff\x00", offset)
    assert read_ledger(cluster, "off") == expected_rows
    assert "the cache file is corrupt" in "".join(map(cluster.read_log, STORAGE_NODES))


def test_small_disk_cache_stays_bounded(start_cluster):
    cluster = start_cluster(
        "--set=shared_buffers=2MB",
        "--config=storage.disk_cache_mib=8",
        "--config=storage.background_threads=1",
        "--config=shard_map.blocks_per_stripe=128",
    )
    cluster.query("CREATE TABLE entries (id int, padding text)")
    cluster.query(
        "INSERT INTO entries SELECT id, repeat('x', 500) FROM generate_series(1, 160000) id"
    )
    cluster.flush(image_all_stripes=True)
    with cluster.connect(columnar="off") as connection:
        assert connection.execute("SELECT sum(id) FROM entries").fetchone() == (
            sum(range(160_001)),
        )
    for node in cluster.list_nodes("storage"):
        # Each node serves 40 MiB.
        byte_count = 0
        for path in list(node.data_directory.glob("files/*")):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
        assert 0 < byte_count < 9 * MIB


@pytest.mark.parametrize("stopped_node", [None, "storage1"])
def test_rewritten_table_is_imaged_before_the_flush_interval(start_cluster, stopped_node):
    cluster = start_cluster("--config=storage.flush_interval=1h")
    cluster.query("CREATE TABLE entries AS SELECT id FROM generate_series(1, 300000) id")
    if stopped_node:
        cluster.kill_nodes(stopped_node)
    cluster.query("VACUUM FULL entries")

    def scan_entries():
        try:
            return connection.execute("SELECT sum(id) FROM entries").fetchone()
        except psycopg.Error:
            return None

    with cluster.connect(columnar="require") as connection:
        assert wait_until(scan_entries, "the table is scannable") == (sum(range(300_001)),)


def test_many_shards_share_threads_and_stay_exact_across_restarts(start_cluster):
    cluster = start_cluster(
        "--config=shard_map.shard_count=96",
        "--config=shard_map.blocks_per_stripe=16",
        "--set=shared_buffers=2MB",
        "--scan-nodes=1",
    )
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with run_payments(cluster) as write_mix, cluster.connect() as connection:
        # The shards of each subscription start again from different LSNs.
        for name in ["storage1", "scan1", "storage2", "scan1"]:
            cluster.kill_nodes(name)
            cluster.start()
            assert compare_scan_paths(connection, QUERIES) == []
        assert write_mix.is_running()

    def count_threads(role):
        return sum(len(os.listdir(f"/proc/{node.pid}/task")) for node in cluster.list_nodes(role))

    wait_until(lambda: count_threads("log") < 96, "log nodes have fewer threads than shards", 30)
    wait_until(lambda: count_threads("storage") < 2 * 96, "each storage node has too", 30)
    check_ledger_in_object_store(cluster)


def test_idle_cluster_deletes_a_replaced_file(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=1s", "--set=autovacuum=off")
    cluster.query("CREATE TABLE entries AS SELECT generate_series(1, 1000) AS id")
    # The background writer logs its last record up to 15 s after the last activity.
    time.sleep(17)
    cluster.flush(image_all_stripes=True)
    directory = cluster.bucket_directory
    wait_until(lambda: not list_paths(directory, "shards/*/log/*"), "the log files are deleted")


def test_history_expires_while_both_followers_of_a_shard_are_down(start_cluster):
    cluster = start_cluster(
        "--storage-nodes=3", *CHURN_OPTIONS, "--set=shared_buffers=32MB", "--config=repair.delay=1h"
    )
    sql = "SELECT pg_logical_emit_message(true, '', '')::text"
    wait_until(
        lambda: "every follower is present" in cluster.read_log("storage3"),
        "storage3 has the heartbeats of the others",
    )
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '5s'")
        connection.execute(sql)
        cluster.kill_nodes(*STORAGE_NODES)
        lsn = parse_lsn(connection.execute(sql).fetchone()[0])
    wait_until(
        lambda: any(shard["gc_horizon"] >= lsn for shard in get_shards(cluster, "storage3")),
        "the history floor advances",
    )
