"""A blocked postmaster, disk or logger does not keep a writer's lease."""

import fcntl
import os
import re
import select
import signal
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager, suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.cluster import get_program, wait_until
from harness.writer import (
    block_disk_probe,
    list_postgres_pids,
    pause_processes,
    query_when_available,
)

OPTIONS = ["--store-latency-ms=0..2", "--standby-writers=1"]


def start_standby(cluster):
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    cluster.start_node("writer2")


def wait_for_standby_commit(cluster):
    host, port = cluster.get_node("writer2").address.split(":")
    dsn = make_conninfo(cluster.dsn, host=host, port=port)

    def try_commit():
        with suppress(psycopg.OperationalError), psycopg.connect(dsn) as connection:
            return connection.execute("SELECT pg_current_xact_id()").fetchone()

    wait_until(try_commit, "writer2 commits", 90)


def test_standby_replaces_a_writer_whose_postmaster_is_paused(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.kill_nodes("writer2")
    start_standby(cluster)
    with pause_processes(list_postgres_pids(cluster, "writer1")[:1]):
        wait_for_standby_commit(cluster)


def test_stop_that_waits_for_a_blocked_postmaster_loses_the_lease(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.kill_nodes("writer2")
    rules_path = cluster.get_node("writer1").data_directory / "pgdata" / "pg_ident.conf"
    start_standby(cluster)
    # A postmaster that opens a FIFO without a writer handles no signal, as on a hung disk.
    postmaster_pid = list_postgres_pids(cluster, "writer1")[0]
    rules_path.unlink()
    os.mkfifo(rules_path)
    rules_path.chmod(0o666)
    try:
        os.kill(postmaster_pid, signal.SIGHUP)
        os.kill(cluster.get_node("writer1").pid, signal.SIGTERM)
        wait_for_standby_commit(cluster)
    finally:
        with suppress(ProcessLookupError):
            os.kill(postmaster_pid, signal.SIGKILL)


@contextmanager
def run_writer(cluster, standard_error):
    """Runs writer1 with `standard_error`, and writer2 as a standby."""
    cluster.kill_nodes("writer1", "writer2")
    directory = cluster.get_node("writer1").data_directory
    command = [get_program("lakeshared"), "node", "writer1", f"--config={cluster.config_path}"]
    with subprocess.Popen([*command, f"--data-dir={directory}"], stderr=standard_error) as writer:
        try:
            start_standby(cluster)
            yield writer
        finally:
            writer.kill()


@contextmanager
def run_writer_with_collector(cluster):
    with ExitStack() as stack:
        log_file = stack.enter_context((cluster.directory / "logs" / "writer1.log").open("ab"))
        collector = stack.enter_context(
            subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log_file)
        )
        stack.callback(collector.kill)
        yield stack.enter_context(run_writer(cluster, collector.stdin)), collector


@contextmanager
def block_standard_error(cluster):
    """Runs writer1 with a full pipe as its standard error, and writer2 as a standby."""
    with run_writer_with_collector(cluster) as (writer, collector), ExitStack() as stack:
        stack.enter_context(pause_processes([collector.pid]))
        pipe = os.open(f"/proc/{writer.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
        stack.callback(os.close, pipe)
        with suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n")
        yield


def test_writer_with_blocked_standard_error_resigns(start_cluster):
    cluster = start_cluster(*OPTIONS)
    with (
        block_standard_error(cluster),
        block_disk_probe(cluster.get_node("writer1").data_directory),
    ):
        wait_for_standby_commit(cluster)


def test_blocked_standard_error_does_not_block_a_session_for_good(start_cluster):
    cluster = start_cluster(*OPTIONS)
    with block_standard_error(cluster), closing(cluster.connect()) as session:
        session.pgconn.send_query(b"SELECT 1 / 0")
        assert select.select([session.pgconn.socket], [], [], 15)[0]
        # These messages exceed the node's queue and every pipe.
        cluster.query("""DO $$ BEGIN FOR number IN 1..20000 LOOP
            RAISE LOG '%', repeat('x', 2000);
        END LOOP; END $$""")


def test_pipe_gets_all_messages_of_the_server(start_cluster):
    cluster = start_cluster(*OPTIONS)
    with run_writer_with_collector(cluster) as (writer, collector):
        cluster.query("""DO $$ BEGIN FOR number IN 1..1000 LOOP
            RAISE LOG 'message % ends', number;
        END LOOP; END $$""")
        writer.terminate()
        writer.wait(timeout=120)
        collector.stdin.close()
        collector.wait(timeout=120)
    text = cluster.read_log("writer1")
    assert re.findall(r"LOG:  message (\d+) ends\n", text) == [str(n) for n in range(1, 1001)]
    assert text.rindex("database system is shut down") < text.rindex("stopped")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_standby_replaces_a_writer_whose_log_file_is_on_a_hung_disk(start_cluster):
    cluster = start_cluster(*OPTIONS)
    image_path, directory = cluster.directory / "log.ext4", cluster.directory / "log-disk"
    directory.mkdir()
    with ExitStack() as stack:
        subprocess.run(["mkfs.ext4", "-q", image_path, "16M"], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        log_file = stack.enter_context((directory / "writer1.log").open("ab"))
        stack.enter_context(run_writer(cluster, log_file))
        subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)
        wait_for_standby_commit(cluster)


def test_writer_that_answers_new_connections_slowly_keeps_its_term(start_cluster):
    cluster = start_cluster(*OPTIONS, "--config=log.lease=10s")
    cluster.kill_nodes("writer2")
    start_standby(cluster)
    with cluster.connect() as session:
        session.execute("ALTER SYSTEM SET pre_auth_delay = 5")
        session.execute("SELECT pg_reload_conf()")
        # A blocked postmaster would lose its term within 12 s.
        time.sleep(15)
        session.execute("ALTER SYSTEM RESET pre_auth_delay")
        session.execute("SELECT pg_reload_conf()")


def test_storage_node_with_blocked_standard_error_takes_shards_over(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    cluster.kill_nodes("storage1", "storage2")
    directory = cluster.get_node("storage1").data_directory
    command = [get_program("lakeshared"), "node", "storage1", f"--config={cluster.config_path}"]
    with ExitStack() as stack:
        reader, writer = os.pipe()
        for descriptor in [reader, writer]:
            stack.callback(os.close, descriptor)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        node = stack.enter_context(
            subprocess.Popen([*command, f"--data-dir={directory}"], stderr=writer)
        )
        stack.callback(node.kill)
        query_when_available(cluster, "CREATE TABLE IF NOT EXISTS payments AS SELECT 1")

        def try_flush():
            with suppress(RuntimeError):
                return cluster.flush()

        wait_until(try_flush, "storage1 publishes every shard")
