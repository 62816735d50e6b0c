"""`verify` finds damage in snapshots, branches and backups, and none in a snapshot that ends."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.cluster import get_program, list_paths, wait_until
from harness.copies import flip_bit, write_backup_config, write_branch_config
from harness.store_proxy import record_store_requests

OPTIONS = [
    "--store-latency-ms=0..2",
    "--store-failure-rate=0",
    "--log-nodes=1",
    "--storage-nodes=1",
    "--scan-nodes=1",
    "--config=storage.flush_interval=500ms",
    "--retention=2s",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*OPTIONS)


def run_verify(config_path):
    command = [get_program("lakeshared"), "verify", "--objects-only", f"--config={config_path}"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode == 0) == ("No problem found" in result.stdout)
    return result.stdout + result.stderr


@contextmanager
def damage_file(path, damage):
    content = path.read_bytes()
    damage(path)
    try:
        yield
    finally:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def create_old_snapshot(cluster, name):
    """Returns an image that only the new snapshot keeps."""
    cluster.query(f"CREATE TABLE {name} AS SELECT generate_series(1, 1000) AS id")
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("snapshot", "create", name)
    path = max(cluster.list_parquet_files(name))
    cluster.query(f"DROP TABLE {name}; CREATE TABLE later AS SELECT generate_series(1, 999) AS id")
    cluster.flush(image_all_stripes=True)
    later_paths = cluster.list_parquet_files("later")
    cluster.query("DROP TABLE later")
    cluster.flush(image_all_stripes=True)
    cluster.wait_for_deletion(
        lambda: not any(path.exists() for path in later_paths), "garbage collection has passed"
    )
    return path


def test_damaged_file_and_lost_hold_of_a_snapshot_are_found(cluster):
    holds_before = set(list_paths(cluster.bucket_directory, "holds/0001/*"))
    image_path = create_old_snapshot(cluster, "damaged")
    [hold_path] = set(list_paths(cluster.bucket_directory, "holds/0001/*")) - holds_before
    assert "No problem found" in run_verify(cluster.config_path)
    with damage_file(image_path, flip_bit):
        assert "snapshot damaged: shards/" in run_verify(cluster.config_path)
    hold_path.unlink()
    assert "snapshot damaged: one of its holds is missing" in run_verify(cluster.config_path)
    cluster.run_admin_command("snapshot", "delete", "damaged")


def test_snapshot_that_is_deleted_meanwhile_is_no_problem(cluster):
    image_path = create_old_snapshot(cluster, "ending")
    is_listing, is_deleted = threading.Event(), threading.Event()
    shard = image_path.relative_to(cluster.bucket_directory).parts[1]

    def delay_listing(request):
        if f"prefix=shards%2F{shard}" in request.path:
            is_listing.set()
            # The client repeats a refused request.
            return is_deleted.is_set()
        return True

    with (
        record_store_requests(cluster, delay_listing) as (config_path, _),
        ThreadPoolExecutor(1) as executor,
    ):
        output = executor.submit(run_verify, config_path)
        wait_until(is_listing.is_set, "verify lists the shard")
        cluster.run_admin_command("snapshot", "delete", "ending")
        cluster.wait_for_deletion(
            lambda: not image_path.exists() or output.done(), "the image is deleted"
        )
        is_deleted.set()
        # The listing gives up after 30 s, which is an error and not a problem.
        assert "missing" not in output.result()
        assert "No problem found" in output.result() or "did not complete" in output.result()


def test_damage_of_a_branch_is_found_through_its_parent(cluster):
    config_path = write_branch_config(cluster, "staging")
    cluster.run_admin_command("branch", "create", "staging", f"--branch-config={config_path}")
    assert "No problem found" in run_verify(cluster.config_path)
    directory = cluster.bucket_directory / "branches" / "staging"
    for pattern, damage in [
        ("shards/0002/state/*", flip_bit),
        ("shards/0001/manifest", lambda path: path.unlink()),
        ("cluster", lambda path: path.unlink()),
    ]:
        with damage_file(min(directory.rglob(pattern)), damage):
            assert "branch staging: " in run_verify(cluster.config_path)
    cluster.run_admin_command("branch", "delete", "staging")
    assert "No problem found" in run_verify(cluster.config_path)


def test_damage_of_a_backup_is_found(cluster):
    backup_path = write_backup_config(cluster, "copy")
    cluster.run_admin_command("backup", f"--to={backup_path}")
    assert "No problem found" in run_verify(backup_path)
    flip_bit(min(list_paths(cluster.bucket_directory, "copy/shards/*/pages/*")))
    assert "the checksum is" in run_verify(backup_path)


def test_lost_list_of_snapshots_is_found(cluster):
    cluster.run_admin_command("snapshot", "create", "listed")
    backup_path = write_backup_config(cluster, "unlisted")
    cluster.run_admin_command("backup", f"--to={backup_path}")
    destination = cluster.bucket_directory / "unlisted"
    for config_path, directory in [
        (cluster.config_path, cluster.bucket_directory),
        (backup_path, destination),
    ]:
        with damage_file(directory / "snapshots", lambda path: path.unlink()):
            assert "snapshots: the object is missing" in run_verify(config_path)
        assert "No problem found" in run_verify(config_path)
    with (
        damage_file(destination / "snapshots", lambda path: path.unlink()),
        pytest.raises(RuntimeError, match="snapshots: the object is missing"),
    ):
        cluster.run_admin_command("backup", f"--to={backup_path}")
    assert "No problem found" in run_verify(backup_path)
    with (
        damage_file(cluster.bucket_directory / "snapshots", lambda path: path.unlink()),
        pytest.raises(RuntimeError, match="snapshots: the object is missing"),
    ):
        cluster.run_admin_command("snapshot", "create", "later")
    for path in [destination / "snapshots", *list_paths(destination, "holds/*/*")]:
        path.unlink()
    assert "no complete backup" in run_verify(backup_path)
    cluster.run_admin_command("snapshot", "delete", "listed")


def test_lost_unlogged_tables_of_a_stopped_writer_are_found(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.query("CREATE UNLOGGED TABLE scratch AS SELECT 1")
    cluster.run_local_command("stop", "writer1")
    assert "No problem found" in run_verify(cluster.config_path)
    [path] = list_paths(cluster.bucket_directory, "writer/*/0")
    path.unlink()
    assert "and any unlogged tables are missing" in run_verify(cluster.config_path)
