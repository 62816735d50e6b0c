"""The release tarball, outside the checkout."""

import subprocess
import tempfile
from pathlib import Path

import pytest

import harness.cluster
from harness.cluster import DIST_DIRECTORY, REPOSITORY_ROOT
from harness.transfers import create_accounts, run_load


@pytest.fixture(scope="module")
def release_directory():
    with tempfile.TemporaryDirectory(prefix="lakeshared release ") as directory:
        Path(directory).chmod(0o755)
        command = [REPOSITORY_ROOT / "scripts/pack-release.sh", DIST_DIRECTORY, directory]
        tarball = subprocess.check_output(command, text=True).strip()
        subprocess.run(["sha256sum", "--check", f"{tarball}.sha256"], cwd=directory, check=True)
        subprocess.run(["tar", "-xf", tarball], cwd=directory, check=True)
        yield Path(tarball.removesuffix(".tar.gz"))


def test_main_job_uses_no_file_of_the_checkout(release_directory, monkeypatch):
    monkeypatch.setattr(harness.cluster, "DIST_DIRECTORY", release_directory)
    monkeypatch.chdir("/")
    options = ["--set=shared_buffers=16MB", "--config=shard_map.blocks_per_stripe=256"]
    with harness.cluster.run_temporary_cluster(*options) as cluster:
        assert harness.cluster.run_program("psql", "-XAtc", "SELECT 1", cluster.dsn) == "1\n"
        with cluster.connect() as connection:
            create_accounts(connection)
            with run_load(cluster.connect, cluster.connect_to_reader):
                pids = [node.pid for node in cluster.list_nodes()] + [connection.info.backend_pid]
                mappings = "".join(Path(f"/proc/{pid}/maps").read_text() for pid in pids)
    assert f"{release_directory}/lib/lakeshared.so" in mappings
    assert f" {DIST_DIRECTORY}/" not in mappings
    assert f" {REPOSITORY_ROOT}/" not in mappings


def test_release_includes_license_notices(release_directory):
    assert "PostgreSQL Global" in (release_directory / "share/COPYRIGHT.postgresql").read_text()
    notices = (release_directory / "share/NOTICES.rust").read_text()
    for text in ["\nparquet ", "\npgrx ", "Apache License", "Permission is hereby granted"]:
        assert text in notices


def test_release_includes_the_manual_and_the_units(release_directory):
    for name in ["docs/deployment.md", "systemd/lakeshared@.service"]:
        assert (release_directory / "share/lakeshared" / name).is_file()
