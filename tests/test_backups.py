"""Backups in a destination that is damaged, or that another cluster or a node is pointed at."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.cluster import get_program, list_paths, run_program, wait_until
from harness.copies import flip_bit, write_backup_config, write_config_copy
from harness.store_proxy import record_store_requests

OPTIONS = [
    "--store-latency-ms=0..2",
    "--store-failure-rate=0",
    "--log-nodes=1",
    "--storage-nodes=1",
    "--scan-nodes=1",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    source = start_module_cluster(*OPTIONS)
    source.query("CREATE TABLE loans AS SELECT generate_series(1, 10000) AS id")
    source.query("CREATE TABLE payments (id serial)")
    source.flush(image_all_stripes=True)
    return source


def run_backup(cluster, backup_path):
    cluster.query("INSERT INTO payments DEFAULT VALUES")
    return cluster.run_admin_command("backup", f"--to={backup_path}")


def list_backups(backup_path):
    lines = run_program("lakeshared", "snapshot", "list", f"--config={backup_path}").splitlines()
    return [line.split()[0] for line in lines]


def list_images(cluster, prefix):
    [(file_number,)] = cluster.query("SELECT pg_relation_filenode('loans')")
    return list_paths(cluster.bucket_directory / prefix, f"shards/*/tables/*/*/{file_number}/*")


@pytest.mark.parametrize("has_new_commit", [False, True])
def test_backup_replaces_a_damaged_file(cluster, start_cluster, has_new_commit):
    backup_path = write_backup_config(cluster, f"flipped-{has_new_commit}")
    run_backup(cluster, backup_path)
    for path in list_images(cluster, backup_path.stem):
        flip_bit(path)
    if has_new_commit:
        cluster.query("INSERT INTO payments DEFAULT VALUES")
    cluster.run_admin_command("backup", f"--to={backup_path}")
    oldest_name = list_backups(backup_path)[0]
    restored = start_cluster(*OPTIONS, f"--restore={backup_path}", f"--to-snapshot={oldest_name}")
    assert restored.query("SELECT count(*) FROM loans") == [(10000,)]


def test_backup_with_a_damaged_manifest_is_not_listed_again(cluster):
    backup_path = write_backup_config(cluster, "held")
    run_backup(cluster, backup_path)
    [damaged_name] = list_backups(backup_path)
    flip_bit(*list_paths(cluster.bucket_directory, "held/holds/0001/*"))
    run_backup(cluster, backup_path)
    [name] = list_backups(backup_path)
    assert name != damaged_name


def test_backups_share_files_and_never_reuse_a_deleted_name(cluster):
    """A destination that is emptied stands for files that several backups omit."""
    backup_path = write_backup_config(cluster, "shared")
    with record_store_requests(cluster) as (proxied_path, requests):
        write_config_copy(proxied_path, backup_path, prefix="shared")
        for _ in range(4):
            run_backup(cluster, backup_path)
        uploads = [request.path for request in requests if request.method == "PUT"]
        uploads = [path for path in uploads if "/shards/" in path]
        assert len(uploads) > 0 and len(list_images(cluster, "shared")) == 1
        for name in list_backups(backup_path):
            run_program("lakeshared", "snapshot", "delete", name, f"--config={backup_path}")
        [old_path] = list_images(cluster, "shared")
        output = run_backup(cluster, backup_path)
    # A cleanup that has seen no backup can still have its request for old_path in flight.
    assert int(re.search(r"Copied (\d+) files", output)[1]) > 0
    [new_path] = list_images(cluster, "shared")
    assert new_path != old_path


def test_backup_succeeds_if_an_overlapping_one_takes_its_name(cluster):
    direct_path = write_backup_config(cluster, "overlapping")
    other_outputs = []

    def run_other_backup(request):
        if request.method == "PUT" and request.path.endswith("/snapshots") and not other_outputs:
            other_outputs.append(None)
            other_outputs[0] = cluster.run_admin_command("backup", f"--to={direct_path}")
        return True

    with record_store_requests(cluster, run_other_backup) as (proxied_path, _):
        write_config_copy(proxied_path, proxied_path, prefix="overlapping")
        assert "Backed up" in run_backup(cluster, proxied_path)
        wait_until(lambda: other_outputs[0], "the other backup has succeeded")
    assert "No problem found" in run_program("lakeshared", "verify", f"--config={direct_path}")


@pytest.mark.parametrize("damage", [flip_bit, Path.unlink])
def test_damaged_access_rules_fail_the_backup_and_stay_out_of_it(cluster, damage):
    backup_path = write_backup_config(cluster, f"rules_{damage.__name__}")
    run_backup(cluster, backup_path)
    path = cluster.bucket_directory / "access" / "rules"
    content = path.read_bytes()
    damage(path)
    try:
        with pytest.raises(RuntimeError, match="cannot copy the access rules"):
            run_backup(cluster, backup_path)
    finally:
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    assert len(list_backups(backup_path)) == 2
    assert "No problem found" in run_program("lakeshared", "verify", f"--config={backup_path}")


def test_cluster_with_the_same_id_is_refused(cluster):
    backup_path = write_backup_config(cluster, "lost")
    run_backup(cluster, backup_path)
    other_path = write_config_copy(
        cluster.config_path, cluster.directory / "other.toml", prefix="other"
    )
    run_program("lakeshared", "create", f"--config={other_path}")
    directory = cluster.bucket_directory / "lost"

    def read_objects():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    objects = read_objects()
    with pytest.raises(RuntimeError, match="backups of another cluster"):
        run_program("lakeshared", "backup", f"--config={other_path}", f"--to={backup_path}")
    assert read_objects() == objects


def test_backups_do_not_pass_as_a_cluster(cluster, tmp_path):
    backup_path = write_backup_config(cluster, "mistaken")
    run_backup(cluster, backup_path)
    node_path = tmp_path / "node.toml"
    node_path.write_text(re.sub(r"(?m)^metrics_address = .*$", "", backup_path.read_text()))
    for config_path, arguments in [
        (node_path, ["node", "scan1", f"--data-dir={tmp_path}/scan1"]),
        (backup_path, ["set-log-members", "log1"]),
        (backup_path, ["publish-config"]),
        (backup_path, ["flush"]),
    ]:
        with pytest.raises(RuntimeError, match="it holds backups"):
            run_program("lakeshared", *arguments, f"--config={config_path}", timeout=120)


def test_running_backup_adopts_a_new_secret(cluster, tmp_path):
    backup_path = write_backup_config(cluster, "rotated")
    config_path = tmp_path / "cluster.toml"
    write_config_copy(cluster.config_path, config_path, cluster_secret="previous" * 4)
    cluster.query("INSERT INTO payments DEFAULT VALUES")
    command = [get_program("lakeshared"), "backup", f"--config={config_path}", "--interval=0s"]
    with subprocess.Popen(
        [*command, f"--to={backup_path}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            assert "the backup failed" in process.stdout.readline()
            write_config_copy(cluster.config_path, tmp_path / "new.toml").replace(config_path)
            lines = (process.stdout.readline() for _ in range(10))
            assert any(line.startswith("Backed up") for line in lines)
        finally:
            process.kill()
