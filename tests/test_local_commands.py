"""The `lakeshared local` commands."""

import socket

import pytest

from harness.cluster import (
    Cluster,
    is_process_running,
    list_process_tree,
    reserve_port_range,
    run_program,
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
        cluster.kill_nodes("writer1", empty_disks=True)
        assert not is_process_running(backend_pid)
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
