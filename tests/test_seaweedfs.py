"""A cluster on an S3 server that this project did not write."""

import shutil

import pytest

from harness.cluster import parse_lsn, wait_until
from harness.hosts import prepare_deployment
from harness.seaweedfs import BUCKET, run_seaweedfs
from harness.transfers import create_accounts, read_transfer_count, run_load


@pytest.fixture(scope="module")
def server():
    with run_seaweedfs() as server:
        yield server


@pytest.fixture
def deployment(server, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", server.access_key_id)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", server.secret_access_key)
    monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
    with prepare_deployment() as deployment:
        yield deployment


def test_main_job_runs_and_the_bucket_holds_the_data(server, deployment):
    options = [f"--endpoint={server.endpoint}", f"--bucket={BUCKET}", "--prefix=clusters/one"]
    deployment.write_config(*options, "--option=retention=3s")
    deployment.run_command("create")
    deployment.start_all_nodes()
    with deployment.connect() as connection:
        create_accounts(connection)
    with run_load(deployment.connect) as load:
        deployment.run_command("flush", "--image")
        load.wait_for_progress(20)

    def get_gc_horizon():
        shards = deployment.get_node_reports()["storage1"].get("shards", [])
        return min((shard["gc_horizon"] for shard in shards), default=0)

    flushed_lsn = parse_lsn(deployment.run_command("flush", "--image"))
    wait_until(lambda: get_gc_horizon() >= flushed_lsn, "replaced objects are collected")
    for name in ["writer1", "storage1", "scan1"]:
        deployment.stop_node(name)
        shutil.rmtree(deployment.directory / name)
    deployment.start_all_nodes()
    with deployment.connect() as connection:
        for columnar in ["off", "require"]:
            assert read_transfer_count(connection, columnar) == load.transfer_count


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("object_store.bucket=missing", "the bucket does not exist"),
        ("object_store.secret_access_key=wrong", "check the credentials"),
    ],
)
def test_wrong_store_settings_name_the_cause(server, deployment, option, expected_text):
    options = [f"--endpoint={server.endpoint}", f"--bucket={BUCKET}", f"--option={option}"]
    deployment.write_config(*options)
    with pytest.raises(RuntimeError, match=expected_text):
        deployment.run_command("create")
