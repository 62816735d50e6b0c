"""No command and no check reports redundancy that the cluster lacks, and none blocks its repair."""

import re
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest

from harness.cluster import get_program, wait_for_node_reports, wait_until
from harness.hosts import run_deployment
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.store_proxy import record_store_requests
from tests.test_repair import check_status


def wait_for_check(cluster, expected_problem):
    """An empty `expected_problem` means that the check passes."""

    def has_result():
        result = check_status(cluster)
        return expected_problem in result.stderr if expected_problem else result.returncode == 0

    wait_until(has_result, f"status --check reports {expected_problem!r}", 300)


def count_log_entries(deployment, text):
    names = [name for name in deployment.processes if name.startswith("storage")]
    return sum(deployment.read_log(name).count(text) for name in names)


def test_log_does_not_shrink_below_three_members(start_cluster):
    cluster = start_cluster("--scan-nodes=1")
    wait_for_check(cluster, "")
    for names in [["log1"], ["log1", "log2"]]:
        with pytest.raises(RuntimeError, match="would not survive"):
            cluster.run_admin_command("set-log-members", *names)


def test_check_fails_for_a_member_that_the_writer_does_not_reach(start_cluster):
    cluster, faults = start_cluster("--scan-nodes=1"), LinkFaults()
    cluster.kill_nodes("writer1")
    with run_node_behind_proxies(cluster, "writer1", ["log3"], faults):
        wait_for_check(cluster, "")
        faults.is_blocked = True
        wait_for_check(cluster, "the log member log3 is not healthy")


def test_check_fails_for_a_standby_with_another_secret():
    with run_deployment(writer=2) as deployment:
        wait_for_check(deployment, "")
        deployment.stop_node("writer2")
        secret = deployment.read_config()["cluster_secret"]
        wrong_path, config_path = deployment.directory / "wrong.toml", deployment.config_path
        wrong_path.write_text(config_path.read_text().replace(secret, secret[:-1]))
        deployment.config_path = wrong_path
        deployment.start_node("writer2")
        deployment.config_path = config_path

        def is_refused_as_standby():
            result = check_status(deployment)
            is_listed = re.search(r"writer2 .*standby", result.stdout)
            return is_listed and "1 of 2 writers are ready" in result.stderr

        wait_until(is_refused_as_standby, "the check does not count writer2")


def test_check_uses_the_zones_of_the_configuration():
    with run_deployment(storage=4) as deployment:
        wait_for_check(deployment, "")
        with deployment.connect() as connection:
            [(names,)] = connection.execute(
                "SELECT array_agg(node) FROM lakeshared.shards GROUP BY shard LIMIT 1"
            )
        pattern = rf'(?s)(name = "(?:{"|".join(names)})".*?zone = )"\w+"'
        text = re.sub(pattern, r'\1"d"', deployment.config_path.read_text())
        deployment.config_path.write_text(text)
        wait_for_check(deployment, "shards lack a healthy storage follower")
        deployment.run_command("rebalance")
        wait_for_check(deployment, "")


def test_joined_node_encrypts_with_the_key_of_the_cluster():
    with (
        run_deployment("--option=object_store.kms_key_id=alias/ledger") as deployment,
        record_store_requests(deployment) as (proxy_config_path, requests),
    ):
        config_path, deployment.config_path = deployment.config_path, proxy_config_path
        deployment.run_join_command("storage2", "storage")
        deployment.config_path = config_path
        wait_until(lambda: any(request.method == "PUT" for request in requests), "a PUT arrives")
        header = "x-amz-server-side-encryption-aws-kms-key-id"
        keys = {request.headers.get(header) for request in requests if request.method == "PUT"}
        deployment.kill_nodes("storage2")
    assert keys == {"alias/ledger"}


@pytest.mark.xfail(reason="the first removal deletes the name", raises=AssertionError, strict=False)
def test_removal_of_a_joined_node_can_be_repeated():
    with run_deployment() as deployment:
        deployment.run_join_command("log2", "log")
        wait_until(
            lambda: "log2" in wait_for_node_reports(deployment.config_path), "log2 is listed"
        )
        deployment.kill_nodes("log2")
        deployment.run_command("remove-nodes", "log2")
        command = [get_program("lakeshared"), "remove-nodes", "log2"]
        command.append(f"--config={deployment.config_path}")
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        # The teardown stops the log first, which would delay the writer's stop.
        deployment.kill_nodes("writer1")
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(
    reason="a joined scan node without shards is not listed", raises=AssertionError, strict=False
)
def test_status_lists_a_replaced_joined_node_that_runs_again():
    def is_listed():
        return "scan3" in wait_for_node_reports(deployment.config_path)

    def is_listening():
        with socket.socket() as client:
            client.settimeout(5)
            return client.connect_ex((f"127.0.1.{deployment.host_count}", deployment.port)) == 0

    with run_deployment("--option=repair.delay=2s", scan=2) as deployment:
        deployment.run_join_command("scan3", "scan")
        wait_until(lambda: count_log_entries(deployment, "scan3 loads"), "scan3 loads its shards")
        deployment.kill_nodes("scan3")
        wait_until(lambda: not is_listed(), "scan3 is replaced")
        # The node returns at the same address.
        deployment.host_count -= 1
        deployment.run_join_command("scan3", "scan")
        wait_until(is_listening, "scan3 accepts connections")
        names = list(wait_for_node_reports(deployment.config_path))
        deployment.kill_nodes("writer1", "scan3")
    assert "scan3" in names


def test_removal_moves_the_shards_after_another_change_has_switched():
    """The command reads the record while a new node loads, and gets the lease after the switch."""

    def delay_command(request):
        if request.path.endswith("/change-lease"):
            wait_until(lambda: count_log_entries(deployment, "followers serve"), "scan2 serves")
        return True

    with run_deployment(storage=3) as deployment, ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(deployment, delay_command))
        deployment.run_join_command("scan2", "scan")
        wait_until(lambda: count_log_entries(deployment, "scan2 loads"), "scan2 loads its shards")
        command = [get_program("lakeshared"), "remove-nodes", "storage1", f"--config={config_path}"]
        # The command may also fail, because another change has replaced its own.
        wait_until(lambda: subprocess.run(command).returncode == 0, "the command succeeds", 600)
        assert "storage1" not in wait_for_node_reports(deployment.config_path)


def test_command_that_waits_for_a_lost_node_does_not_block_its_repair():
    with run_deployment("--option=repair.delay=20s", storage=4) as deployment, ExitStack() as stack:
        wait_for_check(deployment, "")
        deployment.kill_nodes("storage3")
        command = [get_program("lakeshared"), "remove-nodes", "storage1"]
        process = stack.enter_context(
            subprocess.Popen([*command, f"--config={deployment.config_path}"])
        )
        stack.callback(process.kill)
        wait_until(
            lambda: "storage3" not in wait_for_node_reports(deployment.config_path),
            "storage3 is replaced",
            300,
        )


def test_isolated_holder_of_the_lease_does_not_block_its_own_repair(start_cluster):
    cluster = start_cluster("--storage-nodes=3", "--scan-nodes=3", "--config=repair.delay=8s")
    links = {name: LinkFaults() for name in ["storage1", "storage2", "storage3"]}
    other_names = ["log1", "log2", "log3", "scan1", "scan2"]
    with ExitStack() as stack:
        for name, faults in links.items():
            cluster.kill_nodes(name)
            stack.enter_context(run_node_behind_proxies(cluster, name, other_names, faults))
        wait_for_check(cluster, "")
        offsets = {name: len(cluster.read_log(name)) for name in links}
        cluster.kill_nodes("scan3")

        def find_holder():
            logs = {name: cluster.read_log(name)[offset:] for name, offset in offsets.items()}
            return next((name for name in links if "moving the shards" in logs[name]), None)

        holder_name = wait_until(find_holder, "a storage node replaces scan3")
        links[holder_name].is_blocked = True
        wait_until(
            lambda: holder_name not in wait_for_node_reports(cluster.config_path),
            f"{holder_name} is replaced",
            300,
        )


def test_change_of_an_interrupted_command_that_waits_for_a_node_is_cancelled():
    with run_deployment("--option=repair.delay=1h", storage=3) as deployment:
        wait_for_check(deployment, "")
        deployment.stop_node("storage3")
        command = [get_program("lakeshared"), "remove-nodes", "storage1"]
        with subprocess.Popen([*command, f"--config={deployment.config_path}"]) as process:
            try:
                wait_until(lambda: count_log_entries(deployment, "Loading"), "the change has begun")
                # The command notices the stopped node within this time.
                time.sleep(4)
            finally:
                process.kill()
        deployment.start_node("storage3")
        wait_until(
            lambda: count_log_entries(deployment, "resuming an interrupted change"),
            "a storage node ends the change",
        )
