"""Commands that wait for storage nodes to publish."""

import re
import subprocess
import threading
from contextlib import contextmanager

import pytest

from harness.cluster import get_program, wait_until
from harness.store_proxy import record_store_requests
from harness.writer import pause_processes

OPTIONS = [
    "--store-latency-ms=0..2",
    "--config=shard_map.shard_count=1",
    "--config=storage.flush_interval=1h",
]


@contextmanager
def start_command(config_path, *arguments):
    command = [get_program("lakeshared"), *arguments, f"--config={config_path}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("has_progress", [True, False])
def test_flush_of_images_outlasts_its_timeout_only_with_progress(start_cluster, has_progress):
    cluster = start_cluster(
        *OPTIONS, "--storage-nodes=1", "--config=shard_map.blocks_per_stripe=64"
    )
    cluster.query(
        """CREATE TABLE payments WITH (autovacuum_enabled = off, fillfactor = 10)
        AS SELECT generate_series(1, 5000) AS id"""
    )
    cluster.flush(image_all_stripes=True)
    [(relation,)] = cluster.query("SELECT pg_relation_filenode('payments')")
    is_blocked = threading.Event()
    is_first_stripe_allowed = threading.Event()

    def is_forwarded(request):
        is_image = request.method == "PUT" and re.search(f"{relation}.*parquet", request.path)
        is_allowed = is_first_stripe_allowed.is_set() and re.search(r"/0+\W[^/]*$", request.path)
        return not (is_image and is_blocked.is_set()) or is_allowed

    def count_images():
        return cluster.wait_for_report_field("storage1", "shards")[0]["parquet_image_count"]

    timeout_path = cluster.directory / "short-timeout.toml"
    timeout_path.write_text(
        re.sub("request_timeout = .*", 'request_timeout = "8s"', cluster.config_path.read_text())
    )
    cluster.kill_nodes("storage1")
    with (
        record_store_requests(cluster, is_forwarded) as (config_path, _),
        cluster.run_node_process("storage1", config_path),
    ):
        is_blocked.set()
        cluster.query("UPDATE payments SET id = -id WHERE id % 1000 = 0")
        cluster.flush()
        with start_command(timeout_path, "flush", "--image") as process:
            assert "more stripes to image" in process.stderr.readline()
            if has_progress:
                # The command is paused, so that the progress need not fit in one timeout.
                with pause_processes([process.pid]):
                    image_count = count_images()
                    is_first_stripe_allowed.set()
                    wait_until(lambda: count_images() > image_count, "one image is published")
                assert "more stripes to image" in process.stderr.readline()
                with pause_processes([process.pid]):
                    is_blocked.clear()
                    cluster.flush(image_all_stripes=True)
            output = process.stderr.read()
            assert (process.wait() == 0) == has_progress, output
            assert has_progress or "the flush is in progress" in output


def test_placement_change_notices_its_cancellation_during_a_flush(start_cluster):
    cluster = start_cluster(*OPTIONS, "--config=repair.enabled=false")
    record_path = cluster.bucket_directory / "cluster"
    is_blocked, is_flushing = threading.Event(), threading.Event()

    def is_forwarded(request):
        if is_blocked.is_set() and request.method == "PUT" and "/log/" in request.path:
            is_flushing.set()
            return False
        return True

    cluster.kill_nodes("storage1", "storage2")
    with (
        record_store_requests(cluster, is_forwarded) as (config_path, _),
        cluster.run_node_process("storage1", config_path),
        cluster.run_node_process("storage2", config_path),
    ):
        cluster.flush()
        cluster.query("CREATE TABLE payments ()")
        previous_path = cluster.directory / "previous-record"
        previous_path.write_bytes(record_path.read_bytes())
        is_blocked.set()
        with start_command(cluster.config_path, "remove-nodes", "storage2") as process:
            assert is_flushing.wait(60)
            previous_path.replace(record_path)
            output = process.stderr.read()
    assert "another command changed the placement" in output
    assert "Not every shard has published" not in output
