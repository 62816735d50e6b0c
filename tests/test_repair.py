"""Hosts join with one command, and the cluster replaces lost ones without an operator."""

import subprocess
import tempfile
from contextlib import suppress
from functools import partial

import psycopg
import pytest

from harness.cluster import get_program, wait_for_node_reports, wait_until
from harness.hosts import run_deployment
from harness.transfers import create_accounts, read_transfer_count, run_load


@pytest.fixture(scope="module")
def deployment():
    """The nodes with the numbers 1, 2 and 3 are in the zones a, b and c."""
    with run_deployment("--option=repair.delay=8s", log=3, storage=3, scan=2, reader=1) as result:
        with result.connect() as connection:
            create_accounts(connection)
        yield result


def check_status(deployment):
    command = [get_program("lakeshared"), "status", "--check", f"--config={deployment.config_path}"]
    return subprocess.run(command, capture_output=True, text=True)


def wait_for_redundancy(deployment):
    """Also waits until exactly the running storage and scan nodes follow shards."""

    def is_settled():
        names, expected_names = (
            {name for name in nodes if name.startswith(("storage", "scan"))}
            for nodes in (wait_for_node_reports(deployment.config_path), deployment.processes)
        )
        return names == expected_names and check_status(deployment).returncode == 0

    wait_until(is_settled, "the cluster has full redundancy", 300)


def replace_with_file(directory):
    """It repeats the steps if a node creates the directory again between them."""
    while directory.is_dir():
        directory.rename(tempfile.mkdtemp(dir=directory.parent))
        directory.touch()


def wait_for_writer(deployment):
    def read_count():
        with suppress(psycopg.OperationalError), deployment.connect() as connection:
            return [read_transfer_count(connection, "off")]

    return wait_until(read_count, "a writer answers")[0]


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("--secret-file={directory}/wrong", "different cluster_secret"),
        ("--secret-file={directory}/missing", "cannot read"),
        ("--prefix=other", "it holds no cluster"),
        ("--name=log1", "already has the log node log1"),
        ("--zone=eu west", "a node's zone must be"),
        ("--option=scan.threads=1", "unknown field `threads`"),
    ],
)
def test_invalid_join_names_the_cause(deployment, tmp_path, option, expected_text):
    (tmp_path / "wrong").write_text("x" * 32)
    options = [option.format(directory=tmp_path), f"--data-dir={tmp_path}/data"]
    assert deployment.run_join_command(tmp_path.name, "reader", *options).wait(120) == 1
    del deployment.processes[tmp_path.name]
    assert expected_text in deployment.read_log(tmp_path.name)
    assert tmp_path.name not in wait_for_node_reports(deployment.config_path)


def test_record_holds_no_secret(deployment):
    config = deployment.read_config()
    deployment.run_command("publish-config")
    deployment.run_command("finalize-upgrade")
    record = (deployment.directory / "store/objects/lakeshared/cluster").read_bytes()
    assert b'shared_buffers = "16MB"' in record
    for secret in (
        config["cluster_secret"],
        config["writer"]["superuser_password"],
        config["object_store"]["secret_access_key"],
    ):
        assert secret.encode() not in record


def test_cluster_survives_the_loss_of_a_zone_and_then_of_further_machines(deployment):
    connect_functions = deployment.connect, partial(deployment.connect, "--reader")
    wait_for_redundancy(deployment)
    with run_load(*connect_functions) as load:
        deployment.kill_nodes("log2", "storage2", "scan2")
        result = check_status(deployment)
        assert result.returncode == 1
        for text in ("log2 is not healthy", "healthy storage follower", "healthy scan follower"):
            assert text in result.stderr
        for name in ("log4", "log5", "scan3", "writer2"):
            deployment.run_join_command(name, name[:-1], "--zone=c")
        wait_for_redundancy(deployment)

    # The reader and the commands know the next writer only from the cluster's record.
    deployment.kill_nodes("writer1", "log1")
    assert wait_for_writer(deployment) == load.transfer_count
    with run_load(*connect_functions) as load:
        deployment.run_join_command("writer3", "writer", "--zone=a")
        # scan1 keeps running, but each write to its data directory fails.
        deployment.run_join_command("scan4", "scan", "--zone=a")
        replace_with_file(deployment.directory / "scan1")
        wait_until(
            lambda: "scan1" not in wait_for_node_reports(deployment.config_path),
            "scan1 is replaced",
            300,
        )
        assert deployment.processes["scan1"].poll() is None
        deployment.kill_nodes("scan1")
        wait_for_redundancy(deployment)
        deployment.kill_nodes("log3")

    # No original log or storage node is left.
    deployment.kill_nodes("storage1", "storage3")
    deployment.run_join_command("storage4", "storage", "--zone=a")
    wait_until(lambda: "UnservedShard" in deployment.read_log("storage4"), "the shards move")
    assert wait_for_writer(deployment) == load.transfer_count


def test_shard_without_followers_moves_at_once_and_returning_nodes_are_used(start_cluster):
    cluster = start_cluster(
        "--storage-nodes=3",
        "--spare-log-nodes=1",
        "--set=shared_buffers=4MB",
        "--config=repair.delay=1h",
    )
    with cluster.connect() as connection:
        create_accounts(connection)
        assert cluster.wait_for_node_reports("log4")["log4"]["health"] == "standby"
        wait_until(
            lambda: "every follower is present" in cluster.read_log("storage3"),
            "storage3 has the heartbeats of the others",
        )
        cluster.kill_nodes("storage1", "storage2")
        wait_until(
            lambda: "storage1" not in wait_for_node_reports(cluster.config_path),
            "storage3 has all shards",
        )
        assert read_transfer_count(connection, "off") == 0
    assert "4 shards lack a healthy storage follower" in check_status(cluster).stderr
    cluster.start_node("storage1")
    wait_until(lambda: check_status(cluster).returncode == 0, "storage1 follows every shard")


def test_log_member_that_stays_degraded_is_replaced():
    options = ["--option=repair.delay=3s", "--option=log.member_count=3"]
    with run_deployment(*options, log=4) as deployment:
        deployment.stop_node("log1")
        # Its space is below `writer.min_log_reserve_mib`.
        options = [f"--address={':'.join(map(str, deployment.get_address('log1')))}"]
        deployment.run_join_command("log1", "log", *options, f"--option=log.max_bytes={32 << 20}")

        def is_replaced():
            assert deployment.processes["log1"].poll() is None, deployment.read_log("log1")
            report = wait_for_node_reports(deployment.config_path)["log1"]
            return report["health"] == "degraded" and report["log"]["is_spare"]

        wait_until(is_replaced, "log4 has replaced log1", 300)
