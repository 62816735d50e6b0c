"""The kernel's counters of the time that a commit spends waiting for a CPU or for the disk."""

import os
import tempfile
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from bench.measurement import read_core_ticks
from harness.cluster import Cluster, list_process_tree


def find_disk_directory() -> Path:
    """Returns the sysfs directory of the disk that holds temporary clusters."""
    device = os.stat(tempfile.gettempdir()).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    return path.parent if (path / "partition").exists() else path


def list_disk_interrupt_cpus() -> set[int]:
    """Returns the CPUs that have handled an interrupt of the disk."""
    parents = find_disk_directory().parents
    numbers = {f"{path.name}:" for parent in parents for path in parent.glob("msi_irqs/*")}
    header, *rows = map(str.split, Path("/proc/interrupts").read_text().splitlines())
    return {
        int(name.removeprefix("CPU"))
        for number, *counts in rows
        for name, count in zip(header, counts, strict=False)
        if number in numbers and int(count) > 0
    }


def list_commit_threads(cluster: Cluster) -> dict[str, list[Path]]:
    """Returns the schedstat files of the threads that a commit passes through, by group."""
    pids: dict[str, list[int]] = {"backends": [], "streamer": [], "log": [], "block layer": []}
    for node in cluster.list_nodes("writer", "log"):
        for pid in list_process_tree(node.pid) if node.pid else []:
            with suppress(FileNotFoundError, ProcessLookupError):
                is_streamer = b"streamer" in Path(f"/proc/{pid}/cmdline").read_bytes()
                writer_group = "streamer" if is_streamer else "backends"
                pids["log" if node.role == "log" else writer_group].append(pid)
    for path in Path("/proc").glob("[0-9]*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().strip().endswith("kblockd"):
                pids["block layer"].append(int(path.parent.name))
    return {
        group: [path for pid in members for path in Path(f"/proc/{pid}").glob("task/*/schedstat")]
        for group, members in pids.items()
    }


def read_counters(threads: dict[str, list[Path]], cpus: Collection[int]) -> Counter[str]:
    counters: Counter[str] = Counter()
    for group, paths in threads.items():
        for path in paths:
            with suppress(FileNotFoundError, ProcessLookupError):
                cpu_nanoseconds, queue_nanoseconds, run_count = map(int, path.read_text().split())
                counters[f"{group} CPU ns"] += cpu_nanoseconds
                counters.update({f"{group} ns": queue_nanoseconds, f"{group} count": run_count})
    with suppress(FileNotFoundError):
        fields = list(map(int, (find_disk_directory() / "stat").read_text().split()))
        counters.update({"write count": fields[4], "write ns": fields[7] * 10**6})
        counters.update({"flush count": fields[15], "flush ns": fields[16] * 10**6})
    counters["total ticks"], _, counters["stolen ticks"] = read_core_ticks(cpus)
    return counters


def format_counters(counters: Counter[str], groups: Collection[str]) -> str:
    """`counters` is the difference of two results of `read_counters`."""

    def format_means(names: Collection[str]) -> str:
        return ", ".join(
            f"{name} {counters[f'{name} ns'] / max(counters[f'{name} count'], 1) / 1000:.0f}"
            for name in names
        )

    return f"mean µs in run queue: {format_means(groups)}; disk: {format_means(['write', 'flush'])}"
