"""The processes of a writer node, and queries that outlast a failover."""

import os
import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, Connection, Row, list_paths, list_process_tree, wait_until


def list_postgres_pids(cluster: Cluster, name: str) -> list[int]:
    """Returns the postmaster of a running writer node, followed by its children."""
    node_pid = cluster.get_node(name).pid
    assert node_pid is not None
    return list_process_tree(node_pid)[1:]


def find_streamer_pid(cluster: Cluster, name: str) -> int:
    for pid in list_postgres_pids(cluster, name):
        with suppress(FileNotFoundError, ProcessLookupError):
            if b"streamer" in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
    raise LookupError(f"{name} has no WAL streamer")


def are_threads_stopped(pid: int) -> bool:
    states = []
    for path in list_paths(Path(f"/proc/{pid}"), "task/*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            states.append(path.read_text().rpartition(") ")[2][0])
    return set(states) <= {"T", "Z", "X"}


@contextmanager
def pause_processes(pids: Iterable[int]) -> Iterator[None]:
    """SIGSTOP reaches one thread, and the others keep running until that one is scheduled."""
    pids = list(pids)

    def send_signal(signal_number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: all(map(are_threads_stopped, pids)), f"processes {pids} have stopped")
        yield
    finally:
        send_signal(signal.SIGCONT)


@contextmanager
def fail_disk_writes(directory: Path) -> Iterator[None]:
    """Makes each path below `directory` invalid. Open files keep working."""
    moved_directory = directory.rename(directory.with_suffix(".moved"))
    directory.touch()
    try:
        yield
    finally:
        directory.unlink()
        moved_directory.rename(directory)


@contextmanager
def block_disk_probe(directory: Path) -> Iterator[None]:
    """Opening a FIFO for writing blocks until it has a reader."""
    fifo_path = directory / "fifo"
    os.mkfifo(fifo_path)

    def link_fifo() -> bool:
        with suppress(FileExistsError):
            os.link(fifo_path, directory / "disk-probe")
            return True
        return False

    wait_until(link_fifo, "the probe file is a FIFO")
    try:
        yield
    finally:
        with fifo_path.open("r+b", buffering=0):
            (directory / "disk-probe").unlink(missing_ok=True)


def get_active_writer(cluster: Cluster, connection: Connection) -> str:
    """Returns the name of the node that serves `connection`."""
    port_suffix = f":{connection.info.port}"
    return next(n.name for n in cluster.list_nodes("writer") if n.address.endswith(port_suffix))


def query_when_available(cluster: Cluster, sql: str) -> list[Row]:
    """Repeats an idempotent statement until a writer runs it."""

    def try_query() -> tuple[list[Row]] | None:
        try:
            return (cluster.query(sql),)
        except psycopg.OperationalError:
            return None

    return wait_until(try_query, f"a writer runs {sql!r}")[0]


def wait_for_wait_event(observer: Connection, backend_pid: int, *names: str) -> None:
    sql = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = ANY(%s)"
    wait_until(
        lambda: observer.execute(sql, [backend_pid, list(names)]).fetchone(),
        f"backend {backend_pid} waits for one of {names}",
    )


@contextmanager
def pause_log_majority(cluster: Cluster) -> Iterator[None]:
    """Pauses all log nodes but one. Afterwards, waits until the writer commits again."""
    with pause_processes(node.pid for node in cluster.list_nodes("log")[1:] if node.pid):
        yield
    query_when_available(cluster, "SELECT pg_current_xact_id()")


def wait_for_lease_expiry(cluster: Cluster) -> None:
    def is_connection_refused() -> bool:
        try:
            cluster.connect().close()
        except psycopg.OperationalError as error:
            return "lease has expired" in str(error)
        return False

    wait_until(is_connection_refused, "the writer refuses connections")
