"""CPU time by role."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, list_process_tree


def read_process_seconds(pid: int) -> tuple[float, float]:
    """Returns the CPU time of `pid`, and that of its children that have exited."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    user, system, child_user, child_system = (int(field) for field in fields[11:15])
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    return (user + system) / ticks_per_second, (child_user + child_system) / ticks_per_second


def read_cpu_microseconds(cluster: Cluster) -> Counter[str]:
    """Returns the CPU time so far of each role, of the streamer, and of this process's children."""
    seconds: dict[str, float] = {}
    for node in cluster.list_nodes():
        for pid in list_process_tree(node.pid) if node.pid else []:
            with suppress(FileNotFoundError, ProcessLookupError):
                is_streamer = b"streamer" in Path(f"/proc/{pid}/cmdline").read_bytes()
                role = "streamer" if is_streamer else node.role
                seconds[role] = seconds.get(role, 0) + sum(read_process_seconds(pid))
    seconds["clients"] = read_process_seconds(os.getpid())[1]
    return Counter({role: round(value * 1e6) for role, value in seconds.items()})


def read_stock_cpu_microseconds(postmaster_pid: int) -> Counter[str]:
    """Like `read_cpu_microseconds`, for a PostgreSQL server with local files."""
    microseconds = Counter(clients=round(read_process_seconds(os.getpid())[1] * 1e6))
    for pid in list_process_tree(postmaster_pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            microseconds["server"] += round(sum(read_process_seconds(pid)) * 1e6)
    return microseconds


def format_cpu_per_commit(microseconds: Counter[str], commit_count: int) -> str:
    parts = (f"{role} {value / commit_count:.1f}" for role, value in microseconds.most_common())
    return f"CPU µs per commit: {', '.join(parts)}"
