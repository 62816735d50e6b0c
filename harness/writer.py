"""The processes of a writer node, and queries that outlast a failover."""

import os
import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, Connection, Row, wait_until


def read_process_state(pid: int) -> tuple[str, int] | None:
    """Returns the state letter and parent of a process, or None if it does not exist."""
    try:
        state, parent_pid, *_ = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return state, int(parent_pid)


def is_running(pid: int) -> bool:
    state = read_process_state(pid)
    return state is not None and state[0] != "Z"


def list_descendants(parent_pid: int) -> list[int]:
    """Returns the descendants of a process, parents first."""
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    parents = {pid: state[1] for pid in pids if (state := read_process_state(pid))}
    family = [parent_pid]
    for member in family:
        family.extend(pid for pid, parent in parents.items() if parent == member)
    return family[1:]


def list_postgres_pids(cluster: Cluster, name: str) -> list[int]:
    """Returns the postmaster of a running writer node, followed by its children."""
    node_pid = cluster.get_node(name).pid
    assert node_pid is not None
    return list_descendants(node_pid)


@contextmanager
def pause_processes(pids: Iterable[int]) -> Iterator[None]:
    pids = list(pids)

    def send_signal(signal_number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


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
