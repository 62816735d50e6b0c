"""Latency percentiles, CPU time and CPU placement."""

import contextlib
import math
import os
from collections.abc import Iterable, Sequence
from pathlib import Path


def get_percentile(sorted_values: Sequence[float], percent: float) -> float:
    """Returns the nearest-rank percentile."""
    return sorted_values[max(math.ceil(len(sorted_values) * percent / 100), 1) - 1]


def format_latencies(milliseconds: Iterable[float]) -> str:
    values = sorted(milliseconds)
    if not values:
        return "no samples"
    p50, p99 = get_percentile(values, 50), get_percentile(values, 99)
    return f"p50 {p50:.2f} ms, p99 {p99:.2f} ms, max {values[-1]:.1f} ms"


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Returns the user and system time that the processes have used."""
    tick_count = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def pin_process(pid: int, cpus: Iterable[int]) -> None:
    """Restricts every thread of `pid`, and the threads that they start later, to `cpus`."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)
