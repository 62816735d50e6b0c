"""A change of the placement while one server cannot read it from the object store."""

import subprocess
import threading
from contextlib import contextmanager, suppress

import psycopg
import pytest

from harness.cluster import get_program, wait_until
from harness.store_proxy import record_store_requests

ROW_COUNT = 200_000
PAGE_READ_OPTIONS = [
    "--scan-nodes=1",
    "--config=shard_map.shard_count=2",
    "--set=shared_buffers=2MB",
    "--set=lakeshared.columnar=off",
]


@contextmanager
def route_through_store_proxy(cluster, name):
    """Restarts the server `name`. Yields an event that cuts it off from the store while set."""
    is_cut_off = threading.Event()
    with record_store_requests(cluster, lambda _: not is_cut_off.is_set()) as (proxied_path, _):
        config_text = cluster.config_path.read_text()
        cluster.run_local_command("stop", name)
        cluster.config_path.write_text(proxied_path.read_text())
        cluster.start()
        cluster.config_path.write_text(config_text)
        yield is_cut_off
        is_cut_off.clear()
        cluster.stop()


@contextmanager
def start_waiting_command(cluster, arguments, server_name):
    command = [get_program("lakeshared"), *arguments, f"--config={cluster.config_path}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith(f"Waiting for {server_name}") for line in process.stderr)
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(
    "arguments", [["set-shard-count", "4"], ["remove-nodes", "storage1", "storage2"]]
)
def test_previous_followers_serve_a_writer_with_the_earlier_placement(start_cluster, arguments):
    cluster = start_cluster("--storage-nodes=4", *PAGE_READ_OPTIONS)
    with route_through_store_proxy(cluster, "writer1") as is_cut_off:
        cluster.query(f"CREATE TABLE loans AS SELECT generate_series(1, {ROW_COUNT}) AS id")
        is_cut_off.set()
        with start_waiting_command(cluster, arguments, "writer1") as process:
            assert cluster.query("SELECT count(*) FROM loans") == [(ROW_COUNT,)]
            assert process.poll() is None
            is_cut_off.clear()
            output = process.stderr.read()
            assert process.wait() == 0, output
        assert cluster.query("SELECT count(*) FROM loans") == [(ROW_COUNT,)]


@pytest.mark.xfail(
    reason="servers read the placement only from the object store",
    raises=AssertionError,
    strict=False,
)
def test_writer_with_the_earlier_placement_reads_pages_after_the_drain_timeout(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", *PAGE_READ_OPTIONS)
    with route_through_store_proxy(cluster, "writer1") as is_cut_off, cluster.connect() as session:
        session.execute(f"CREATE TABLE loans AS SELECT generate_series(1, {ROW_COUNT})")
        session.execute("SET statement_timeout = '10s'")
        is_cut_off.set()
        cluster.run_admin_command("set-shard-count", "4", "--drain-timeout=1s")
        row_counts = []
        # The storage nodes release the previous shards during these scans.
        with suppress(psycopg.Error):
            for _ in range(5):
                row_counts += session.execute("SELECT count(*) FROM loans").fetchone()
                session.execute("SELECT pg_sleep(1)")
    assert row_counts == 5 * [ROW_COUNT]


def test_reader_with_the_earlier_placement_delays_no_repair(start_cluster):
    cluster = start_cluster("--readers=1", "--storage-nodes=3", "--config=repair.delay=15s")

    def has_repair_begun():
        lines = (cluster.read_log("storage1") + cluster.read_log("storage2")).splitlines()
        return any("moving the shards" in line and "storage3" not in line for line in lines)

    with route_through_store_proxy(cluster, "reader1") as is_cut_off:
        is_cut_off.set()
        with start_waiting_command(cluster, ["remove-nodes", "scan2"], "reader1"):
            cluster.kill_nodes("storage3")
            wait_until(has_repair_begun, "the shards of storage3 move")
