"""Storage and scan nodes join and leave while clients run."""

import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http import HTTPStatus

import pytest

from harness.cluster import get_program, parse_lsn, wait_for_node_reports, wait_until
from harness.hosts import run_deployment
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.store_proxy import record_store_requests
from harness.transfers import create_accounts, read_transfer_count, run_load
from harness.writer import fail_disk_writes, pause_processes

SHARD_COUNT = 6


@pytest.fixture(scope="module")
def deployment():
    with run_deployment(f"--shards={SHARD_COUNT}", storage=2, scan=2, reader=1) as deployment:
        with deployment.connect() as connection:
            create_accounts(connection)
        yield deployment


def list_followed_shards(reports):
    """Returns the shards that each storage and scan node has loaded."""
    return {
        name: {shard["shard"] for shard in report.get("scan", report).get("shards", [])}
        for name, report in reports.items()
        if report["role"] in ("storage", "scan")
    }


def wait_for_shard_counts(get_reports, expected_counts):
    def find_shards():
        shards = list_followed_shards(get_reports())
        counts = Counter({name: len(entry) for name, entry in shards.items()})
        return shards if counts == Counter(expected_counts) else None

    return wait_until(find_shards, f"the nodes follow {expected_counts} shards")


def start_new_nodes(deployment, *names):
    for name in names:
        deployment.append_node(name, name.rstrip("0123456789"))
        deployment.start_node(name)


def test_node_that_is_not_ready_gets_no_shard(deployment):
    deployment.append_node("storage9", "storage")
    with run_load(deployment.connect) as load:
        with pytest.raises(RuntimeError, match=r"no shard has moved.*storage9 is not ready"):
            deployment.run_command("add-nodes", "storage9", "--load-timeout=1s")
        load.wait_for_progress()
        deployment.run_command("remove-nodes", "storage9")
    assert "storage9" not in wait_for_node_reports(deployment.config_path)


def test_last_running_follower_is_not_removed(deployment):
    deployment.stop_node("storage2")
    try:
        with pytest.raises(RuntimeError, match=r"no shard has moved.*no ready follower"):
            deployment.run_command("remove-nodes", "storage1", "--load-timeout=1s")
    finally:
        deployment.start_node("storage2")
    deployment.run_command("rebalance")


@pytest.mark.parametrize("role", ["storage", "scan"])
def test_last_follower_that_reaches_the_log_is_not_removed(start_cluster, role):
    cluster = start_cluster("--store-latency-ms=0..2")
    faults = LinkFaults()

    def write_and_wait_for_node(name):
        [(lsn,)] = cluster.query("SELECT pg_logical_emit_message(true, '', '')::text")
        wait_until(
            lambda: (cluster.get_node_reports()[name]["applied_lsn"] or 0) >= parse_lsn(lsn),
            f"{name} has applied {lsn}",
        )

    def check_refusal():
        with pytest.raises(RuntimeError, match=r"no shard has moved.*no ready follower"):
            cluster.run_admin_command("remove-nodes", f"{role}2", "--load-timeout=1s")

    cluster.kill_nodes(f"{role}1")
    with run_node_behind_proxies(cluster, f"{role}1", ["log1", "log2", "log3"], faults):
        write_and_wait_for_node(f"{role}1")
        faults.is_blocked = True
        check_refusal()
        write_and_wait_for_node(f"{role}2")
        check_refusal()
        cluster.kill_nodes("writer1")
        check_refusal()


@pytest.mark.parametrize("stopped_names", [[], ["scan2"]])
def test_storage_node_finishes_or_cancels_an_interrupted_change(start_cluster, stopped_names):
    cluster = start_cluster("--store-latency-ms=0..2")

    def interrupt_command(*arguments, expected_line):
        command = [get_program("lakeshared"), *arguments, f"--config={cluster.config_path}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert any(expected_line in line for line in process.stderr)
            process.kill()

    interrupt_command("remove-nodes", "storage2", expected_line="The new followers serve")
    cluster.kill_nodes(*stopped_names)
    wait_until(lambda: "storage2" not in cluster.get_node_reports(), "storage2 is removed", 120)
    cluster.run_admin_command("remove-nodes", "storage2")

    cluster.kill_nodes("storage2")
    interrupt_command("add-nodes", "storage2", expected_line="storage2 loads")
    cluster.start_node("storage2")
    wait_until(
        lambda: "storage2" not in cluster.get_node_reports(), "the addition is cancelled", 120
    )


def test_drain_waits_for_a_scan_node_that_does_not_answer(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    command = [get_program("lakeshared"), "remove-nodes", "scan1", "--drain-timeout=1s"]
    with pause_processes([cluster.get_node("scan1").pid]):
        result = subprocess.run(
            [*command, "--config", cluster.config_path], capture_output=True, text=True, check=True
        )
    assert "Scans still run after --drain-timeout" in result.stderr


def test_log_member_at_a_new_address_is_refused_until_it_has_the_log(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    old_address = cluster.get_node("log3").address
    cluster.kill_nodes("log3", empty_disks=True)
    new_address = f"127.0.0.1:{int(old_address.rpartition(':')[2]) + 50}"
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(old_address, new_address)
    )
    cluster.start_node("log3")
    wait_until(lambda: "log" in cluster.get_node_reports()["log3"], "log3 has started")
    with pytest.raises(RuntimeError, match="log3 is a member, but no writer reaches it"):
        cluster.run_admin_command("set-log-members", "log1", "log2", "log3")


def test_cancelled_change_stops_waiting(deployment):
    deployment.append_node("storage8", "storage")
    with ThreadPoolExecutor(1) as executor:
        addition = executor.submit(
            deployment.run_command, "add-nodes", "storage8", "--load-timeout=2m"
        )
        wait_until(
            lambda: "storage8" in wait_for_node_reports(deployment.config_path),
            "the change has begun",
        )
        deployment.run_command("remove-nodes", "storage8")
        with pytest.raises(RuntimeError, match="another command changed the placement"):
            addition.result()


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["remove-nodes", "scan1", "scan2"], "at least one scan node"),
        (["remove-nodes", "scan7"], 'no storage or scan node named "scan7"'),
        (["add-nodes", "scan7"], 'no node named "scan7"'),
        (["add-nodes", "log1"], "log1 is a log node"),
    ],
)
def test_invalid_change_is_refused(deployment, arguments, expected_text):
    with pytest.raises(RuntimeError, match=expected_text):
        deployment.run_command(*arguments)


def test_every_node_is_replaced_under_load_without_an_error(deployment):
    get_reports = deployment.get_node_reports
    old_names = ["storage1", "storage2", "scan1", "scan2"]
    with run_load(deployment.connect, partial(deployment.connect, "--reader")) as load:
        start_new_nodes(deployment, "storage3", "scan3")
        deployment.run_command("add-nodes", "storage3", "scan3")
        storage_counts = dict.fromkeys(["storage1", "storage2", "storage3"], 4)
        scan_counts = dict.fromkeys(["scan1", "scan2", "scan3"], SHARD_COUNT)
        wait_for_shard_counts(get_reports, storage_counts | scan_counts)
        load.wait_for_progress()

        # A failed node can be removed. The writer and the reader have never read the new addresses.
        deployment.stop_node("storage1")
        deployment.run_command("remove-nodes", *old_names)
        for name in old_names[1:]:
            deployment.stop_node(name)
        wait_for_shard_counts(get_reports, {"storage3": SHARD_COUNT, "scan3": SHARD_COUNT})
        load.wait_for_progress()
        deployment.run_command("flush")
    report = wait_for_node_reports(deployment.config_path, "storage3")["storage3"]
    assert {shard["owner"] for shard in report["shards"]} == {"storage3"}


def test_local_cluster_changes_size_while_running_and_while_down(start_cluster):
    cluster = start_cluster("--set=shared_buffers=16MB", "--storage-nodes=3", "--scan-nodes=1")
    with cluster.connect() as connection:
        create_accounts(connection)
    with run_load(cluster.connect) as load:
        cluster.start("--storage-nodes=1", "--scan-nodes=2")
    wait_for_shard_counts(cluster.get_node_reports, {"storage1": 4, "scan1": 4, "scan2": 4})
    assert len(cluster.list_nodes("storage", "scan")) == 3

    cluster.stop()
    cluster.start("--storage-nodes=2", "--scan-nodes=1")
    wait_for_shard_counts(cluster.get_node_reports, {"storage1": 4, "storage2": 4, "scan1": 4})
    with cluster.connect() as connection:
        assert read_transfer_count(connection, "require") == load.transfer_count


def test_last_storage_node_that_reaches_the_object_store_is_not_removed(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--config=storage.takeover_delay=200ms")
    has_fault = threading.Event()
    cluster.kill_nodes("storage1")
    with (
        record_store_requests(cluster, lambda _: not has_fault.is_set()) as (config_path, _),
        cluster.run_node_process("storage1", config_path),
    ):

        def is_warm():
            shards = cluster.get_node_reports()["storage1"].get("shards")
            return shards and all(shard["is_warm"] for shard in shards)

        wait_until(is_warm, "storage1 has loaded its shards")
        has_fault.set()
        with pytest.raises(RuntimeError, match=r"no shard has moved.*no ready follower"):
            cluster.run_admin_command("remove-nodes", "storage2", "--load-timeout=5s")
        has_fault.clear()
        cluster.run_admin_command("remove-nodes", "storage2")
        cluster.flush()


def test_storage_node_is_not_removed_before_it_replaces_an_owner_without_the_store(start_cluster):
    options = ["--config=shard_map.shard_count=1", "--config=storage.flush_interval=1h"]
    cluster = start_cluster("--store-latency-ms=0..2", *options)
    has_fault = threading.Event()
    cluster.kill_nodes("storage1", "storage2")
    with (
        record_store_requests(cluster, lambda _: not has_fault.is_set()) as (config_path, _),
        cluster.run_node_process("storage1", config_path),
    ):
        cluster.query("CREATE TABLE payments ()")
        cluster.flush()
        cluster.start_node("storage2")

        def are_followers_warm():
            reports = cluster.get_node_reports().values()
            shards = [shard for report in reports for shard in report.get("shards", [])]
            return sum(shard["is_warm"] for shard in shards) == 2

        wait_until(are_followers_warm, "both storage nodes have loaded the shard")
        has_fault.set()
        with pytest.raises(RuntimeError, match=r"no shard has moved.*no ready follower"):
            cluster.run_admin_command("remove-nodes", "storage2", "--load-timeout=5s")
        has_fault.clear()
        cluster.run_admin_command("remove-nodes", "storage2")
        cluster.flush()


@pytest.mark.parametrize("denied_path", ["/", "/shards/"], ids=["bucket", "shards"])
def test_last_storage_node_that_can_upload_is_not_removed(start_cluster, denied_path):
    cluster = start_cluster("--store-latency-ms=0..2", "--config=storage.takeover_delay=200ms")
    is_read_only = threading.Event()

    def is_forwarded(request):
        is_denied = is_read_only.is_set() and denied_path in request.path
        return request.method in ("GET", "HEAD") or not is_denied

    cluster.kill_nodes("storage1")
    with (
        record_store_requests(cluster, is_forwarded, HTTPStatus.FORBIDDEN) as (config_path, _),
        cluster.run_node_process("storage1", config_path),
    ):
        wait_until(lambda: cluster.get_node_reports()["storage1"].get("shards"), "storage1 runs")
        is_read_only.set()
        cluster.query("CREATE TABLE payments ()")
        cluster.flush()

        def is_probe_error_reported():
            with pytest.raises(RuntimeError, match="no ready follower among storage1") as error:
                cluster.run_admin_command("remove-nodes", "storage2", "--load-timeout=5s")
            return "storage1: cannot write to the object store" in str(error.value)

        wait_until(is_probe_error_reported, "the write probe is the only failed check")
        is_read_only.clear()
        cluster.run_admin_command("remove-nodes", "storage2")
        cluster.flush()


def test_node_with_a_failed_disk_is_not_added(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--config=storage.flush_interval=1h")
    name = "storage2"
    cluster.run_admin_command("remove-nodes", name)
    with (
        fail_disk_writes(cluster.get_node(name).data_directory),
        pytest.raises(RuntimeError, match=f"no shard has moved.*{name} is not ready"),
    ):
        cluster.run_admin_command("add-nodes", name, "--load-timeout=5s")
    cluster.run_admin_command("add-nodes", name)
