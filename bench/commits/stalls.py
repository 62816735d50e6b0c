"""Lists the intervals with the most slow commits, and what else the machine did in each."""

import math
import os
import re
import statistics
import threading
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from bench.commits.kernel_counters import find_disk_directory
from bench.commits.runs import Transaction, run_pgbench
from bench.load import Load
from bench.measurement import get_percentile, read_core_ticks
from harness.cluster import Cluster, list_process_tree

WARM_UP_SECONDS = 2
SAMPLE_SECONDS = 0.01
SAMPLES_PER_INTERVAL = 10
INTERVALS_PER_THREAD_LIST = 10
REPORTED_INTERVAL_COUNT = 9
REPORTED_COUNTER_COUNT = 5
# The backends, the streamer and the log nodes' commit threads.
COMMIT_PATH_THREADS = {"writer:postgres", "writer:lakeshared", "log:log-commit"}
KERNEL_THREAD_PARENT_PID = 2
WAIT_EVENTS_SQL = """SELECT coalesce(wait_event, 'active'), count(*) FROM pg_stat_activity
                     WHERE state = 'active' GROUP BY 1"""


@dataclass(frozen=True)
class Interval:
    end_time: float
    # The most backends in each wait event. For each 100 ms, also the disk's work and the CPU
    # milliseconds by thread name.
    counters: Counter[str]


def list_threads(cluster: Cluster) -> dict[Path, str]:
    """Returns the name of each schedstat file of the cluster's threads and the kernel's."""
    roles = {
        pid: node.role
        for node in cluster.list_nodes()
        if node.pid
        for pid in list_process_tree(node.pid)
    }
    roles |= dict.fromkeys(list_process_tree(KERNEL_THREAD_PARENT_PID), "kernel")
    threads = {}
    for pid, role in roles.items():
        with suppress(FileNotFoundError, ProcessLookupError):
            title = Path(f"/proc/{pid}/cmdline").read_text().removeprefix("postgres: ")
            for task in Path(f"/proc/{pid}/task").iterdir():
                is_server = role in ["writer", "reader"] and task.name == str(pid)
                name = title if is_server else (task / "comm").read_text()
                threads[task / "schedstat"] = f"{role}:{re.split(r'[^a-z-]', name)[0].rstrip('-')}"
    return threads


def read_totals(threads: dict[Path, str]) -> dict[tuple[str, object], int]:
    fields = list(map(int, (find_disk_directory() / "stat").read_text().split()))
    totals: dict[tuple[str, object], int] = {
        ("read MiB", None): fields[2] >> 11,
        ("written MiB", None): fields[6] >> 11,
        ("discarded MiB", None): fields[13] >> 11,
        ("stolen", None): 10 * read_core_ticks(range(os.cpu_count() or 1))[2],
    }
    for path, name in threads.items():
        with suppress(FileNotFoundError, ProcessLookupError):
            totals[name, path] = int(path.read_bytes().split()[0]) // 10**6
    return totals


@contextmanager
def record_intervals(cluster: Cluster) -> Iterator[list[Interval]]:
    intervals: list[Interval] = []
    is_done = threading.Event()

    def record() -> None:
        threads = list_threads(cluster)
        previous_time, previous_totals = time.time(), read_totals(threads)
        with cluster.connect() as connection:
            while not is_done.is_set():
                waits: Counter[str] = Counter()
                for _ in range(SAMPLES_PER_INTERVAL):
                    time.sleep(SAMPLE_SECONDS)
                    waits |= Counter(dict(connection.execute(WAIT_EVENTS_SQL).fetchall()))
                if len(intervals) % INTERVALS_PER_THREAD_LIST == 0:
                    threads = list_threads(cluster)
                end_time, totals = time.time(), read_totals(threads)
                changes: Counter[str] = Counter()
                for key, total in totals.items():
                    changes[key[0]] += total - previous_totals.get(key, total)
                scale = SAMPLES_PER_INTERVAL * SAMPLE_SECONDS / (end_time - previous_time)
                rates = Counter({name: round(change * scale) for name, change in changes.items()})
                intervals.append(Interval(end_time, waits + rates))
                previous_time, previous_totals = end_time, totals

    with ThreadPoolExecutor() as executor:
        future = executor.submit(record)
        try:
            yield intervals
        finally:
            is_done.set()
    future.result()


def report_stalls(transactions: list[Transaction], intervals: list[Interval]) -> None:
    """A commit is slow if it is above the p99. Each counter is shown less its median."""
    p99 = get_percentile(sorted(item.latency_milliseconds for item in transactions), 99)
    end_times = [interval.end_time for interval in intervals]
    latencies: list[list[float]] = [[] for _ in intervals]
    for item in transactions:
        if item.latency_milliseconds > p99:
            index = bisect_left(end_times, item.end_time - item.latency_milliseconds / 2000)
            latencies[min(index, len(intervals) - 1)].append(item.latency_milliseconds)
    names = {name for interval in intervals for name in interval.counters} - COMMIT_PATH_THREADS
    series = {name: [interval.counters[name] for interval in intervals] for name in names}
    medians = {name: statistics.median_low(values) for name, values in series.items()}
    # The square root keeps one long stall from deciding every correlation.
    weights = [math.sqrt(len(values)) for values in latencies]
    correlations = [
        (statistics.correlation(weights, values), name)
        for name, values in series.items()
        if len(set(values)) > 1
    ]
    strongest = sorted(correlations, reverse=True)[: 2 * REPORTED_COUNTER_COUNT]
    print("  correlations:", ", ".join(f"{name} {value:.2f}" for value, name in strongest))
    print("  end of the interval: its share of the slow commits, the slowest; its activity")
    indexes = sorted(range(len(intervals)), key=lambda index: -len(latencies[index]))
    for index in sorted(indexes[:REPORTED_INTERVAL_COUNT]):
        excess = Counter({name: intervals[index].counters[name] - medians[name] for name in names})
        print(
            f"  {end_times[index] - end_times[0]:.1f} s:"
            f" {len(latencies[index]) / sum(map(len, latencies)):.0%},"
            f" {max(latencies[index], default=0):.0f} ms;",
            ", ".join(f"{name} {n}" for name, n in excess.most_common(REPORTED_COUNTER_COUNT)),
        )


def measure_stalls(cluster: Cluster, load: Load) -> None:
    start_time = time.time() + WARM_UP_SECONDS
    with record_intervals(cluster) as intervals:
        run = run_pgbench(cluster.dsn, load)
    print(f"  {run.format_summary()}")
    report_stalls([item for item in run.transactions if item.end_time > start_time], intervals)
