"""The `lakeshared local` commands."""

import json
import os
import re
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import (
    Cluster,
    get_program,
    list_process_tree,
    reserve_port_range,
    run_program,
    wait_until,
    watch_processes,
)


def test_status_lists_one_process_per_node(cluster):
    status = cluster.get_status()
    roles = sorted(node["role"] for node in status["nodes"])
    assert roles == ["log"] * 3 + ["scan"] * 2 + ["storage"] * 2 + ["store", "writer"]
    assert len({node["pid"] for node in status["nodes"]} - {None}) == len(roles)
    assert status["reader_dsn"] == status["writer_dsn"]
    assert run_program("psql", "-XAtc", "SELECT 6 * 7", status["writer_dsn"]) == "42\n"


def test_down_stops_every_process_and_keeps_the_data(cluster):
    cluster.query("CREATE TABLE kept AS SELECT 1 AS id")
    cluster.stop()
    assert {node.pid for node in cluster.list_nodes()} == {None}
    cluster.start("--set=application_name=it's = text")
    assert cluster.query("SELECT id, current_setting('application_name') FROM kept") == [
        (1, "it's = text")
    ]


def test_killing_the_writer_kills_postgres(cluster):
    with cluster.connect() as connection:
        backend_pid = connection.info.backend_pid
        assert backend_pid in list_process_tree(cluster.get_node("writer1").pid)
        has_exited = watch_processes([backend_pid])
        cluster.kill_nodes("writer1", empty_disks=True)
        assert has_exited()
    cluster.start()
    assert cluster.query("SELECT 1") == [(1,)]


def test_mistyped_setting_is_reported_and_not_kept(cluster):
    cluster.stop()
    with pytest.raises(RuntimeError, match="work_memory"):
        cluster.start("--set=work_memory=4MB")
    assert {node.pid for node in cluster.list_nodes()} == {None}
    cluster.start()
    assert cluster.query("SELECT 1") == [(1,)]


def test_failed_up_restores_the_configuration_and_the_placement(cluster):
    config_text, names = cluster.config_path.read_text(), cluster.get_node_reports().keys()
    with pytest.raises(RuntimeError, match="holds no cluster"):
        cluster.start("--config=object_store.prefix=other")
    assert cluster.config_path.read_text() == config_text
    cluster.stop()
    with pytest.raises(RuntimeError, match="absent_library"):
        cluster.start("--storage-nodes=3", "--set=shared_preload_libraries=absent_library")
    assert cluster.config_path.read_text() == config_text
    cluster.start_node("store")

    def has_previous_placement():
        command = [get_program("lakeshared"), "status", "--json", "--config", cluster.config_path]
        result = subprocess.run(command, capture_output=True, text=True)
        return not result.stderr and {item["name"] for item in json.loads(result.stdout)} == names

    wait_until(has_previous_placement, "the stored placement has the previous nodes", 60)
    cluster.start()


def test_cluster_survives_an_interruption_of_its_first_up(tmp_path):
    cluster = Cluster(tmp_path)
    with reserve_port_range() as base_port:
        options = [f"--base-port={base_port}", "--readers=0", "--set=shared_buffers=16MB"]
        command = [get_program("lakeshared"), "local", "up", "--data-dir", tmp_path, *options]
        try:
            with subprocess.Popen(command) as process:
                wait_until((tmp_path / "nodes/writer1").exists, "the writer has started")
                process.kill()
            cluster.dsn = cluster.get_status()["writer_dsn"]

            def run_first_query():
                with suppress(psycopg.OperationalError):
                    return cluster.query("SELECT 1")

            wait_until(run_first_query, "the writer answers")
            cluster.query("CREATE TABLE payments AS SELECT 1 AS id")
            cluster.stop()
            # The previous release left this file after such an interruption.
            (tmp_path / "incomplete").touch(exist_ok=False)
            cluster.start(*options)
            assert cluster.query("TABLE payments") == [(1,)]
        finally:
            cluster.stop()


def test_busy_port_is_reported(tmp_path):
    cluster = Cluster(tmp_path / "with space")
    with reserve_port_range() as base_port:
        try:
            with (
                socket.create_server(("127.0.0.1", base_port + 2)),
                pytest.raises(RuntimeError, match=f"cannot listen on 127.0.0.1:{base_port + 2}"),
            ):
                cluster.start("--base-port", base_port)
            assert {node.pid for node in cluster.list_nodes()} == {None}
            with pytest.raises(RuntimeError, match="creation has not finished"):
                cluster.start_node("writer1")
            with pytest.raises(RuntimeError, match="work_memory"):
                cluster.start("--base-port", base_port, "--set=work_memory=4MB")
            cluster.start("--base-port", base_port)
            assert cluster.query("SELECT 1") == [(1,)]
        finally:
            cluster.stop()


def test_unknown_directory_and_node_are_reported(cluster, tmp_path):
    with pytest.raises(RuntimeError, match="holds no cluster"):
        Cluster(tmp_path).get_status()
    with pytest.raises(RuntimeError, match='no node named "log9"'):
        cluster.start_node("log9")


def list_listening_hosts(pids):
    """Returns the hexadecimal addresses of the TCP listeners of the processes `pids`."""
    links = set()
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            links.add(str(path.readlink()))
    tables = "".join(path.read_text() for path in Path("/proc/net").glob("tcp*"))
    return [
        fields[1].partition(":")[0]
        for fields in map(str.split, tables.splitlines())
        if fields[3] == "0A" and f"socket:[{fields[9]}]" in links
    ]


def test_defaults_are_loopback_a_password_and_private_files(cluster):
    with cluster.connect() as connection:
        assert len(connection.info.password) >= 32
        [(user, backend_pid)] = connection.execute("SELECT system_user, pg_backend_pid()")
        assert user == "scram-sha-256:postgres"
        backend_status = Path(f"/proc/{backend_pid}/stat").read_text()
    postmaster_pid = backend_status.rpartition(") ")[2].split()[1]
    hosts = list_listening_hosts([postmaster_pid, *(node.pid for node in cluster.list_nodes())])
    assert set(hosts) == {"0100007F"}
    for path in [*cluster.directory.iterdir(), *(cluster.directory / "logs").iterdir()]:
        assert path.stat().st_mode & 0o077 == 0, path


def test_mistyped_option_is_reported(cluster):
    with pytest.raises(RuntimeError, match=r"(?s)--scan-node.*similar argument.*--scan-nodes"):
        cluster.start("--scan-node", 3)
    assert cluster.query("SELECT 1") == [(1,)]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_full_disk_is_reported_and_creation_can_be_repeated(tmp_path):
    script = """
        mount -t tmpfs -o size=8m tmpfs "$1"
        trap '"$0" local down --data-dir "$1/cluster"' EXIT
        "$0" local up --data-dir "$1/cluster" "${@:2}" && exit 1
        cat /dev/zero > "$1/filler" 2> /dev/null
        "$0" node log1 --config "$1/cluster/cluster.toml" --data-dir "$1/log1" && exit 1
        mount -o remount,size=2g "$1"
        "$0" local up --data-dir "$1/cluster" "${@:2}"
    """
    with reserve_port_range() as base_port:
        options = [f"--base-port={base_port}", "--readers=0", "--set=shared_buffers=16MB"]
        command = ["unshare", "--mount", "bash", "-c", script, get_program("lakeshared"), tmp_path]
        result = subprocess.run([*command, *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert re.search(r"(?s)cannot create the cluster.*No space left on device", result.stderr)
    assert re.search(r"for node log1 .*No space left on device", result.stderr)


def test_proxy_variables_do_not_divert_store_requests(start_cluster, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ["http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"]:
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ["no_proxy", "NO_PROXY"]:
            monkeypatch.delenv(name, raising=False)
        start_cluster("--scan-nodes=1").flush()
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()
