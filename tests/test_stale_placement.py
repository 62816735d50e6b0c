"""A change of the placement while one server cannot read it from the object store."""

import subprocess
import threading

import pytest

from harness.cluster import get_program
from harness.store_proxy import record_store_requests

ROW_COUNT = 200_000


@pytest.mark.parametrize(
    "arguments", [["set-shard-count", "4"], ["remove-nodes", "storage1", "storage2"]]
)
def test_previous_followers_serve_a_writer_with_the_earlier_placement(start_cluster, arguments):
    cluster = start_cluster(
        "--storage-nodes=4",
        "--scan-nodes=1",
        "--config=shard_map.shard_count=2",
        "--set=shared_buffers=2MB",
        "--set=lakeshared.columnar=off",
    )
    is_cut_off = threading.Event()
    with record_store_requests(cluster, lambda _: not is_cut_off.is_set()) as (proxied_path, _):
        config_text = cluster.config_path.read_text()
        cluster.run_local_command("stop", "writer1")
        cluster.config_path.write_text(proxied_path.read_text())
        cluster.start()
        cluster.config_path.write_text(config_text)
        cluster.query(f"CREATE TABLE loans AS SELECT generate_series(1, {ROW_COUNT}) AS id")

        is_cut_off.set()
        command = [get_program("lakeshared"), *arguments, f"--config={cluster.config_path}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any(line.startswith("Waiting for writer1") for line in process.stderr)
                assert cluster.query("SELECT count(*) FROM loans") == [(ROW_COUNT,)]
                assert process.poll() is None
            finally:
                is_cut_off.clear()
            output = process.stderr.read()
        assert process.returncode == 0, output
        assert cluster.query("SELECT count(*) FROM loans") == [(ROW_COUNT,)]
        cluster.stop()
