"""Which CPUs the nodes and their threads run on."""

import os
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from bench.commits.kernel_counters import list_disk_interrupt_cpus
from bench.query_suite import pin_nodes
from harness.cluster import Cluster, list_process_tree


def split_cpus(scan_core_count: int) -> tuple[list[int], list[int]]:
    """Returns the application's CPUs and the scans'.

    The application's start with those that complete the log's disk requests.
    """
    interrupt_cpus = list_disk_interrupt_cpus()
    cpus = sorted(os.sched_getaffinity(0), key=lambda cpu: (cpu not in interrupt_cpus, cpu))
    return cpus[:-scan_core_count], cpus[-scan_core_count:]


def pin_backends(cluster: Cluster, cpus: list[int]) -> None:
    """Restricts each of pgbench's backends to one of `cpus`.

    Otherwise Linux searches for an idle CPU at each wake-up, and shortens that search as other
    CPUs of the same cache domain get busy. See journal/commit-isolation.md.
    """
    rows = cluster.query("SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'")
    for (pid,), cpu in zip(sorted(rows), cycle(cpus)):
        os.sched_setaffinity(pid, [cpu])


def dedicate_cores(cluster: Cluster, cpus: list[int]) -> list[int]:
    """Gives the streamer and each log node's commit thread one of the last `cpus`.

    Every other thread of the cluster gets the remaining CPUs, except those of the disk's
    interrupt. They are returned.
    """
    thread_ids = [
        int(path.parent.name)
        for node in cluster.list_nodes("log", "writer")
        for pid in (list_process_tree(node.pid) if node.pid else [])
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if is_commit_thread(pid, path.parent)
    ]
    remaining_cpus = cpus[: -len(thread_ids)]
    # A disk with a queue for each CPU interrupts all of them.
    shared_cpus = sorted(set(remaining_cpus) - list_disk_interrupt_cpus()) or remaining_cpus
    pin_nodes(cluster, [], shared_cpus)
    for thread_id, cpu in zip(thread_ids, reversed(cpus), strict=False):
        os.sched_setaffinity(thread_id, [cpu])
    return shared_cpus


def is_commit_thread(pid: int, task: Path) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        if task.name == str(pid):
            return b"lakeshared streamer" in (task / "cmdline").read_bytes()
        return (task / "comm").read_text() == "log-commit\n"
    return False
