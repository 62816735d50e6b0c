"""Nothing that is left of a deleted branch harms the next one of its name."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

import pytest

from harness.cluster import run_program, wait_until
from harness.copies import write_branch_config, write_config_copy
from harness.store_proxy import record_store_requests

SMALL_OPTIONS = ["--log-nodes=1", "--storage-nodes=1", "--scan-nodes=1"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    parent = start_module_cluster(
        "--store-latency-ms=0..2", "--store-failure-rate=0", *SMALL_OPTIONS
    )
    parent.query("CREATE TABLE loans (origin text)")
    return parent


def create_branch(parent, config_path):
    parent.run_admin_command("branch", "create", config_path.stem, f"--branch-config={config_path}")


def check_objects(config_path):
    output = run_program("lakeshared", "verify", "--objects-only", f"--config={config_path}")
    assert "No problem found" in output


def list_branch_names(parent):
    return [line.split()[0] for line in parent.run_admin_command("branch", "list").splitlines()]


def list_object_names(parent, name):
    directory = parent.bucket_directory / "branches" / name
    return [path.name for path in directory.rglob("*") if path.is_file()]


def test_delayed_requests_of_a_deletion_spare_the_successor(cluster):
    config_path = write_branch_config(cluster, "delayed")
    create_branch(cluster, config_path)
    with record_store_requests(cluster) as (proxied_path, requests):
        run_program("lakeshared", "branch", "delete", "delayed", f"--config={proxied_path}")
    create_branch(cluster, config_path)
    writes = [request for request in requests if request.method != "GET"]
    assert any(b"/manifest</Key>" in request.body for request in writes)
    for request in writes:
        request.send_to_store()
    check_objects(config_path)
    assert "delayed" in list_branch_names(cluster)


def test_suspended_deletion_spares_the_successor(cluster):
    config_path = write_branch_config(cluster, "suspended")
    create_branch(cluster, config_path)
    is_suspended, is_resumed = threading.Event(), threading.Event()

    def delay_listing(request):
        if "list-type" in request.path:
            is_suspended.set()
            is_resumed.wait()
        return True

    with (
        record_store_requests(cluster, delay_listing) as (proxied_path, _),
        ThreadPoolExecutor(1) as executor,
    ):
        arguments = ["branch", "delete", "suspended", f"--config={proxied_path}"]
        deletion = executor.submit(run_program, "lakeshared", *arguments)
        try:
            wait_until(is_suspended.is_set, "the deletion lists the objects")
            cluster.run_admin_command("branch", "delete", "suspended")
            create_branch(cluster, config_path)
        finally:
            is_resumed.set()
        # Its listing can have timed out.
        deletion.exception()
    check_objects(config_path)
    assert "suspended" in list_branch_names(cluster)


@pytest.mark.parametrize("has_successor", [False, True])
def test_nodes_that_miss_the_deletion_exit(cluster, start_cluster, has_successor):
    name = f"paused-{has_successor}"
    options = [*SMALL_OPTIONS, f"--branch={cluster.config_path}", f"--branch-name={name}"]
    old_branch = start_cluster(*options)
    old_branch.query("INSERT INTO loans VALUES ('deleted')")
    pids = [node.pid for node in old_branch.list_nodes()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        cluster.run_admin_command("branch", "delete", name, "--force")
        if has_successor:
            branch = start_cluster(*options)
            branch.query("INSERT INTO loans VALUES ('successor')")
            branch.flush()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not any(node.pid for node in old_branch.list_nodes()), "the old nodes exit")
    if has_successor:
        branch.restart_from_empty_disks()
        assert branch.query("TABLE loans") == [("successor",)]
        assert "No problem found" in branch.run_admin_command("verify")
        branch.stop()
        cluster.run_admin_command("branch", "delete", name)
        assert list_object_names(cluster, name) == ["cluster"]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_interrupted_creation_frees_its_name(cluster, is_deleted):
    name = f"interrupted-{is_deleted}"
    config_path = write_branch_config(cluster, name)

    def refuse_snapshot(request):
        return not (request.method == "PUT" and request.path.endswith("/snapshots"))

    with record_store_requests(cluster, refuse_snapshot, HTTPStatus.FORBIDDEN) as (proxied_path, _):
        branch_path = write_config_copy(
            proxied_path,
            cluster.directory / "first-attempt.toml",
            prefix=f"branches/{name}",
            cluster_id="first-attempt",
            cluster_secret="s" * 32,
        )
        arguments = ["branch", "create", name, f"--branch-config={branch_path}"]
        with pytest.raises(RuntimeError, match="request for snapshots"):
            run_program("lakeshared", *arguments, f"--config={proxied_path}")
    if is_deleted:
        cluster.run_admin_command("branch", "delete", name)
        assert list_object_names(cluster, name) == ["cluster"]
        with pytest.raises(RuntimeError, match="does not exist"):
            cluster.run_admin_command("branch", "delete", name)
    create_branch(cluster, config_path)
    check_objects(config_path)
    with pytest.raises(RuntimeError, match="already exists"):
        create_branch(cluster, config_path)


def test_branch_of_a_branch_keeps_its_parent(cluster, start_cluster):
    for _ in range(2):
        options = [f"--branch={cluster.config_path}", "--branch-name=outer"]
        outer = start_cluster(*SMALL_OPTIONS, *options)
        inner_path = write_config_copy(
            outer.config_path,
            cluster.directory / "inner.toml",
            prefix="branches/outer/branches/inner",
            cluster_id="inner",
            cluster_secret="i" * 32,
        )
        create_branch(outer, inner_path)
        outer.stop()
        with pytest.raises(RuntimeError, match="has branches"):
            cluster.run_admin_command("branch", "delete", "outer")
        check_objects(inner_path)
        outer.run_admin_command("branch", "delete", "inner")
        cluster.run_admin_command("branch", "delete", "outer")
        assert list_object_names(cluster, "outer") == ["cluster", "cluster"]
