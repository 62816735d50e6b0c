"""Latency percentiles, CPU time and CPU placement."""

import contextlib
import math
import operator
import os
import time
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from harness.cluster import list_process_tree

MIB = 1 << 20


def get_percentile(sorted_values: Sequence[float], percent: float) -> float:
    """Returns the nearest-rank percentile."""
    return sorted_values[max(math.ceil(len(sorted_values) * percent / 100), 1) - 1]


def compute_p99(milliseconds: Iterable[float]) -> float:
    """Returns NaN without samples."""
    values = sorted(milliseconds)
    return get_percentile(values, 99) if values else math.nan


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


def read_tree_cpu_seconds(root_pids: Iterable[int]) -> float:
    """Returns the CPU time of the processes and their descendants, including those that exited."""
    seconds = 0.0
    for pid in (pid for root_pid in root_pids for pid in list_process_tree(root_pid)):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
            # The clock ID that `clock_getcpuclockid` returns, which Python does not expose.
            seconds += time.clock_gettime(~pid << 3 | 2)
            seconds += (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    return seconds


def read_core_ticks(cpus: Iterable[int]) -> list[int]:
    """Returns the total, idle and stolen clock ticks of `cpus`."""
    rows = {
        line.split()[0]: line.split()[1:9] for line in Path("/proc/stat").read_text().splitlines()
    }
    ticks = [
        sum(map(int, column)) for column in zip(*(rows[f"cpu{cpu}"] for cpu in cpus), strict=True)
    ]
    return [sum(ticks), ticks[3] + ticks[4], ticks[7]]


class StealMeter:
    def __init__(self) -> None:
        self.cpus = os.sched_getaffinity(0)
        self.ticks = read_core_ticks(self.cpus)

    def take_fraction(self) -> float:
        """Returns the share of CPU time that the hypervisor took since the previous call."""
        start_ticks, self.ticks = self.ticks, read_core_ticks(self.cpus)
        total, _, stolen = map(operator.sub, self.ticks, start_ticks)
        return float(stolen / max(total, 1))


@contextlib.contextmanager
def report_core_usage(groups: Mapping[str, Collection[int]]) -> Iterator[None]:
    """Prints how much of each group's time was idle, and how much the hypervisor took."""
    start_ticks = {name: read_core_ticks(cpus) for name, cpus in groups.items()}
    yield
    for name, cpus in groups.items():
        total, idle, stolen = map(operator.sub, read_core_ticks(cpus), start_ticks[name])
        print(f"  {name} cores: {idle / total:.0%} idle, {stolen / total:.0%} stolen")


def read_resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def measure_directory(directory: Path) -> tuple[int, float]:
    """Returns the file count and the size in MiB."""
    sizes = []
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes.append(path.stat().st_size)
    return len(sizes), sum(sizes) / MIB


def measure_memory(pid: int) -> float:
    """Returns the anonymous memory of a process and its children in MiB."""
    kibibytes = 0
    for process_id in list_process_tree(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
            kibibytes += sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon"))
    return kibibytes / 1024


def pin_process(pid: int, cpus: Iterable[int]) -> None:
    """Restricts every thread of `pid`, and the threads that they start later, to `cpus`."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)
