"""The `lakeshared local` commands."""

import socket
from pathlib import Path

import pytest

from harness.cluster import Cluster, reserve_port_range, run_program, wait_until


def list_children(pid):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return [int(child) for task in tasks for child in (task / "children").read_text().split()]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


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
        pids = [connection.info.backend_pid, *list_children(cluster.get_node("writer1").pid)]
        cluster.kill_nodes("writer1", empty_disks=True)
        wait_until(lambda: not any(map(is_running, pids)), "PostgreSQL has exited")
    cluster.start()
    assert cluster.query("SELECT 1") == [(1,)]


def test_mistyped_setting_is_reported_and_not_kept(cluster):
    cluster.stop()
    with pytest.raises(RuntimeError, match="work_memory"):
        cluster.start("--set=work_memory=4MB")
    assert {node.pid for node in cluster.list_nodes()} == {None}
    cluster.start()
    assert cluster.query("SELECT 1") == [(1,)]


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
            cluster.start("--base-port", base_port)
            assert cluster.query("SELECT 1") == [(1,)]
        finally:
            cluster.stop()


def test_unknown_directory_and_node_are_reported(cluster, tmp_path):
    with pytest.raises(RuntimeError, match="holds no cluster"):
        Cluster(tmp_path).get_status()
    with pytest.raises(RuntimeError, match='no node named "log9"'):
        cluster.start_node("log9")
