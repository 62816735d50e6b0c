"""Scans, transactions, health checks and garbage collection while object store requests fail."""

import threading
import time
from contextlib import closing, contextmanager, suppress
from http import HTTPStatus

import pytest
from psycopg import OperationalError, errors

from harness.cluster import list_paths, run_program, wait_until
from harness.ledger import (
    QUERIES,
    FreshnessChecker,
    compare_scan_paths,
    load_ledger,
    run_write_mix,
    warm_buffers,
)
from harness.store_proxy import record_store_requests

LOAN_COUNT = 50_000
OUTAGE_SECONDS = 60


def list_data_files(cluster):
    return set(list_paths(cluster.bucket_directory, "shards/*/log/*"))


@pytest.mark.parametrize("outage", ["blocked uploads", "stopped storage nodes"])
def test_scans_stay_fresh_during_outage(start_cluster, outage):
    cluster = start_cluster()
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    # Without storage nodes, a transaction can change only cached pages.
    warm_buffers(cluster.dsn)
    with (
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=2000", "--time=600") as mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        # The first statements bring the catalog pages that they need into shared_buffers.
        checker.commit_payment()
        assert checker.find_violations() == []
        cluster.flush()
        if outage == "blocked uploads":
            cluster.set_store_faults(block_uploads=True)
        else:
            cluster.kill_nodes("storage1", "storage2")
        # Uploads that had begun can still land.
        time.sleep(5)
        initial_files = list_data_files(cluster)

        end_time = time.monotonic() + OUTAGE_SECONDS
        while time.monotonic() < end_time:
            checker.commit_payment()
            assert checker.find_violations() == []
            time.sleep(0.02)
        assert list_data_files(cluster) <= initial_files
        assert mix.is_running()

        cluster.set_store_faults()
        cluster.start()
        cluster.flush()
        with cluster.connect() as connection:
            assert compare_scan_paths(connection, QUERIES) == []


def list_degraded_nodes(cluster, *answering_names):
    reports = cluster.wait_for_node_reports("storage1", *answering_names)
    return sorted(name for name, report in reports.items() if report["health"] == "degraded")


def test_storage_at_its_memory_limit_refuses_transactions(start_cluster):
    cluster = start_cluster(
        "--config=storage.flush_size_mib=1",
        "--config=storage.unpublished_memory_mib=16",
        "--config=storage.spill_mib=0",
        "--config=writer.backpressure_timeout=1s",
        "--set=shared_buffers=16MB",
        "--set=autovacuum=off",
    )
    with cluster.connect(columnar="off") as connection:
        connection.execute("SET statement_timeout = '60s'")
        connection.execute("CREATE TABLE entries (id int, padding text); CREATE TABLE ticks ()")
        connection.execute("INSERT INTO ticks DEFAULT VALUES; SELECT count(*) FROM entries")
        cluster.flush()
        assert list_degraded_nodes(cluster) == []
        cluster.set_store_faults(block_uploads=True)
        connection.execute(
            "INSERT INTO entries SELECT id, repeat('x', 500) FROM generate_series(1, 60000) id"
        )
        # The evicted pages need WAL that storage has no memory for.
        with pytest.raises(errors.InsufficientResources, match="cannot publish"):
            connection.execute("SELECT count(*) FROM entries")
        with pytest.raises(errors.InsufficientResources):
            for _ in range(100_000):
                connection.execute("INSERT INTO ticks DEFAULT VALUES")
        expected_names = ["storage1", "storage2", "writer1"]
        assert list_degraded_nodes(cluster, *expected_names) == expected_names

        cluster.set_store_faults()
        wait_until(lambda: list_degraded_nodes(cluster) == [], "all nodes are healthy")
        connection.execute("INSERT INTO entries VALUES (0, '')")
        assert connection.execute("SELECT count(*) FROM entries").fetchall() == [(60001,)]


def test_transactions_continue_on_spilled_layers(start_cluster):
    cluster = start_cluster(
        "--config=storage.flush_size_mib=1",
        "--config=storage.unpublished_memory_mib=16",
        "--set=shared_buffers=4MB",
    )
    cluster.query("CREATE TABLE entries (id int, padding text); INSERT INTO entries VALUES (0, '')")
    cluster.flush()

    def check_entries(columnar):
        with cluster.connect(columnar=columnar) as connection:
            row = connection.execute("SELECT count(*), sum(id) FROM entries").fetchone()
        assert row == (len(expected_ids), sum(expected_ids))

    def list_spill_files(name):
        return list_paths(cluster.get_node(name).data_directory, "spill/*")

    expected_ids = [0]
    check_entries("require")
    cluster.set_store_faults(block_uploads=True)
    cluster.query(
        "INSERT INTO entries SELECT id, repeat('x', 500) FROM generate_series(1, 90000) id"
    )
    cluster.query("DELETE FROM entries WHERE id % 3 > 0")
    expected_ids = range(0, 90001, 3)
    check_entries("off")
    check_entries("require")
    for name in ["storage1", "storage2"]:
        wait_until(lambda name=name: list_spill_files(name), f"{name} has spilled")
        shards = cluster.wait_for_report_field(name, "shards")
        assert all(shard["unpublished_bytes"] < 8 << 20 for shard in shards)

    for path in list_spill_files("storage1"):
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
    check_entries("off")
    cluster.set_store_faults()
    cluster.flush()
    wait_until(
        lambda: not list_spill_files("storage1") + list_spill_files("storage2"),
        "the spill files are deleted",
    )
    cluster.restart_from_empty_disks()
    check_entries("off")
    check_entries("require")


def test_failed_listings_delete_no_pinned_or_held_file(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=2s", "--store-latency-ms=1..5")
    for table in ["held", "pinned"]:
        cluster.query(f"CREATE TABLE {table} AS SELECT generate_series(1, 1000) AS id")
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("iceberg", "publish", "held")
    held_files, pinned_files = map(cluster.list_parquet_files, ["held", "pinned"])
    assert held_files and pinned_files
    held_file, pinned_file = max(held_files), max(pinned_files)

    def advance_log():
        cluster.query("SELECT pg_logical_emit_message(true, '', '')")
        cluster.flush()

    with cluster.connect_to_reader() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        wait_until((cluster.bucket_directory / "pins/reader1").exists, "the reader has a pin")
        faults = {"LIST": {"rate": 0.5, "kind": "misleading_status"}, "DELETE": {"rate": 0.2}}
        cluster.set_store_faults(request_faults=faults | {"GET": {"rate": 0.1}})
        cluster.query("DELETE FROM held; DELETE FROM pinned")
        cluster.flush(image_all_stripes=True)
        # An unprotected file is deleted after twice the retention.
        end_time = time.monotonic() + 10
        while time.monotonic() < end_time:
            advance_log()
            assert pinned_file.exists()
        assert reader.execute("SELECT count(*) FROM pinned").fetchall() == [(1000,)]
    wait_until(lambda: advance_log() or not pinned_file.exists(), "the unpinned image is deleted")
    assert "No problem found" in cluster.run_admin_command("verify", "--objects-only")
    assert held_file.exists()


@contextmanager
def refuse_requests_of_storage1(cluster, is_refused, refusal_status=HTTPStatus.SERVICE_UNAVAILABLE):
    """Starts refusing once storage1 owns the shards for which it is the preferred follower."""
    has_fault = threading.Event()

    def list_shards():
        return cluster.get_node_reports()["storage1"].get("shards", [])

    def has_new_generation():
        return any(
            shard["owner"] == "storage1" and shard["generation"] > old_generations[shard["shard"]]
            for shard in list_shards()
            if shard["shard"] in old_generations
        )

    old_shards = wait_until(list_shards, "storage1 reports its shards")
    old_generations = {shard["shard"]: shard["generation"] for shard in old_shards}
    # A running peer would take the shards if the restart outlasted `storage.takeover_delay`.
    peer_names = [node.name for node in cluster.list_nodes("storage") if node.name != "storage1"]
    cluster.kill_nodes("storage1", *peer_names)
    proxy = record_store_requests(
        cluster, lambda request: not (has_fault.is_set() and is_refused(request)), refusal_status
    )
    with proxy as (config_path, _), cluster.run_node_process("storage1", config_path):
        wait_until(has_new_generation, "storage1 owns a shard again")
        for name in peer_names:
            cluster.start_node(name)
        has_fault.set()
        yield


def test_follower_without_the_object_store_delays_no_write_and_no_reader(start_cluster):
    cluster = start_cluster(
        "--readers=1",
        "--retention=2s",
        "--config=shard_map.shard_count=1",
        "--config=log.segment_bytes=1048576",
        "--config=storage.flush_interval=1s",
        "--config=storage.takeover_delay=200ms",
        "--config=storage.flush_size_mib=2",
        "--config=storage.unpublished_memory_mib=8",
        "--config=storage.spill_mib=0",
        "--config=writer.max_publication_lag_mib=32",
    )

    def is_follower_behind_the_log():
        cluster.query("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 8000000))")
        cluster.query("INSERT INTO entries SELECT repeat('x', 1000) FROM generate_series(1, 4000)")
        cluster.flush()
        reports = cluster.get_node_reports()
        [shard] = cluster.wait_for_report_field("storage1", "shards")
        start_lsns = [report["log"]["start_lsn"] for report in reports.values() if "log" in report]
        return min(start_lsns, default=0) > shard["applied_lsn"] + (32 << 20)

    cluster.query("CREATE TABLE entries (padding text)")
    with refuse_requests_of_storage1(cluster, lambda _: True):
        cluster.kill_nodes("reader1", empty_disks=True)
        wait_until(is_follower_behind_the_log, "the log is trimmed past storage1")
        wait_until(lambda: "storage1" in list_degraded_nodes(cluster), "storage1 is degraded")
        cluster.start_node("reader1")
        sql = "SELECT count(*) FROM entries"

        def query_reader():
            with suppress(OperationalError), cluster.connect_to_reader(name="reader1") as reader:
                return reader.execute(sql).fetchall()

        assert wait_until(query_reader, "the reader answers", 60) == cluster.query(sql)


def test_node_starts_while_each_store_request_takes_seconds(start_cluster):
    cluster = start_cluster()
    cluster.kill_nodes("log3")
    proxy = record_store_requests(cluster, lambda _: time.sleep(2.2) or True)
    with proxy as (config_path, _), cluster.run_node_process("log3", config_path):
        wait_until(lambda: "log" in cluster.get_node_reports()["log3"], "log3 answers")


def test_page_read_under_a_buffer_lock_can_be_canceled(start_cluster):
    cluster = start_cluster(
        "--config=storage.request_timeout=30s",
        "--config=writer.prewarm_workers=0",
        "--set=autovacuum=off",
    )
    cluster.query(
        """CREATE TABLE loans (id int PRIMARY KEY, note text);
           INSERT INTO loans SELECT generate_series(1, 100), repeat('x', 1000)"""
    )
    cluster.kill_nodes("writer1")
    cluster.start()
    with cluster.connect() as connection:
        with pytest.raises(errors.UniqueViolation):
            connection.execute("INSERT INTO loans VALUES (100)")
        cluster.kill_nodes("storage1", "storage2")
        # The uniqueness check reads the first heap page while it locks the index leaf.
        with pytest.raises(errors.QueryCanceled, match="under a buffer lock"):
            connection.execute("SET LOCAL statement_timeout = '3s'; INSERT INTO loans VALUES (1)")
        cluster.start()
        with pytest.raises(errors.UniqueViolation):
            connection.execute("INSERT INTO loans VALUES (1)")


def is_image_upload(request):
    return request.method == "PUT" and request.path.endswith(".parquet")


def test_owner_that_cannot_upload_routine_images_loses_its_shard(start_cluster):
    cluster = start_cluster(
        "--config=shard_map.shard_count=1",
        "--config=storage.flush_interval=1s",
        "--config=storage.takeover_delay=500ms",
    )
    cluster.query("CREATE TABLE accounts AS SELECT id, 0 balance FROM generate_series(1, 5000) id")
    cluster.flush(image_all_stripes=True)

    def is_owner_replaced():
        cluster.query("UPDATE accounts SET balance = balance + 1")
        shards = cluster.get_node_reports()["storage2"].get("shards")
        return shards and shards[0]["owner"] == "storage2"

    with refuse_requests_of_storage1(cluster, is_image_upload, HTTPStatus.FORBIDDEN):
        wait_until(is_owner_replaced, "storage2 owns the shard", 45)
        wait_until(lambda: list_degraded_nodes(cluster) == [], "all nodes are healthy")


def test_node_is_degraded_while_its_images_fail(start_cluster):
    cluster = start_cluster(
        "--storage-nodes=1",
        "--config=shard_map.shard_count=1",
        "--config=storage.flush_interval=1s",
    )
    with refuse_requests_of_storage1(cluster, is_image_upload, HTTPStatus.FORBIDDEN):
        cluster.query("CREATE TABLE accounts AS SELECT generate_series(1, 50000) AS id")
        wait_until(
            lambda: "an image" in (cluster.get_node_reports()["storage1"]["problem"] or ""),
            "storage1 is degraded",
        )
        cluster.query("DROP TABLE accounts")
        wait_until(lambda: list_degraded_nodes(cluster) == [], "all nodes are healthy")


def test_delayed_pin_creation_of_a_command_does_not_stop_garbage_collection(start_cluster):
    cluster = start_cluster("--retention=1s")
    with record_store_requests(cluster) as (config_path, requests):
        run_program("lakeshared", "verify", "--objects-only", "--config", config_path)
    creation = next(
        request for request in requests if request.method == "PUT" and "/pins/" in request.path
    )
    wait_until(lambda: creation.send_to_store()[0].status in (200, 412), "the pin exists again")
    cluster.query("CREATE TABLE entries ()")
    lsn = cluster.flush()

    def has_history_expired():
        shards = cluster.get_node_reports()["storage1"].get("shards")
        return shards and all(shard["gc_horizon"] >= lsn for shard in shards)

    wait_until(has_history_expired, "the history floor advances")
