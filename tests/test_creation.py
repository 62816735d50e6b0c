"""An interrupted or stalled `create` cannot damage the cluster that its repetition creates."""

import subprocess
import threading

import pytest

from harness.cluster import get_program, run_program, wait_until
from harness.hosts import prepare_deployment
from harness.store_proxy import record_store_requests

STORE_OPTIONS = [
    "--option=test_store.min_latency_ms=0",
    "--option=test_store.max_latency_ms=0",
    "--option=test_store.failure_rate=0.0",
]


@pytest.fixture
def deployment():
    """Only its object store runs."""
    with prepare_deployment() as deployment:
        deployment.write_config(f"--test-store={deployment.allocate_address()}", *STORE_OPTIONS)
        deployment.start_node("store")
        yield deployment


def start_creation(config_path):
    command = [get_program("lakeshared"), "create", "--config", config_path]
    return subprocess.Popen(command)


def read_objects(deployment):
    paths = (deployment.directory / "store/objects/lakeshared").rglob("*")
    return {path: hash(path.read_bytes()) for path in paths if path.is_file()}


def check_cluster(deployment, expected_objects):
    assert expected_objects.items() - read_objects(deployment).items() == set()
    deployment.start_all_nodes()
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE payments AS SELECT 1 AS id")
    assert "of 1 tables.\nNo problem found" in deployment.run_command("verify")


@pytest.mark.parametrize("stalled_text", ["access", "manifest"])
def test_stalled_creation_changes_nothing_after_its_repetition(deployment, stalled_text):
    is_stalled, is_resumed = threading.Event(), threading.Event()

    def stall_request(request):
        if stalled_text in request.path:
            is_stalled.set()
            is_resumed.wait()
        return True

    with (
        record_store_requests(deployment, stall_request) as (config_path, _),
        start_creation(config_path) as first_command,
    ):
        try:
            wait_until(is_stalled.is_set, "the first command stalls")
            deployment.run_command("create")
            objects = read_objects(deployment)
        finally:
            is_resumed.set()
        assert first_command.wait() == 1
    check_cluster(deployment, objects)


def test_delayed_requests_of_both_attempts_change_nothing(deployment):
    is_log_reached = threading.Event()

    def refuse_log_record(request):
        if request.method == "PUT" and "log/registry" in request.path:
            is_log_reached.set()
        return not is_log_reached.is_set()

    with (
        record_store_requests(deployment, refuse_log_record) as (config_path, first_requests),
        start_creation(config_path) as first_command,
    ):
        wait_until(is_log_reached.is_set, "the first command has written the manifests")
        first_command.kill()
    with record_store_requests(deployment) as (config_path, second_requests):
        run_program("lakeshared", "create", "--config", config_path)
    objects = read_objects(deployment)
    for request in reversed(first_requests + second_requests):
        request.send_to_store()
    check_cluster(deployment, objects)


def test_verify_reports_a_missing_log_record(deployment):
    deployment.run_command("create")
    (deployment.directory / "store/objects/lakeshared/log/registry").unlink()
    with pytest.raises(RuntimeError, match="log/registry"):
        deployment.run_command("verify", "--objects-only")


def test_lost_access_rules_and_damaged_saved_files_are_reported(deployment):
    deployment.run_command("create")
    objects = deployment.directory / "store/objects/lakeshared"
    (objects / "access/rules").unlink()
    [saved_part] = objects.glob("writer/*/0")
    saved_part.write_bytes(saved_part.read_bytes()[:-1])
    with pytest.raises(RuntimeError, match="found 2 problems"):
        deployment.run_command("verify", "--objects-only")
    with pytest.raises(RuntimeError, match="access/rules is missing"):
        deployment.start_all_nodes()
