"""One open-loop write load, during which scan clients are switched off and on."""

import os
import random
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from itertools import chain

from bench.commits.cpu_placement import dedicate_cores, pin_backends, split_cpus
from bench.commits.kernel_counters import (
    format_counters,
    list_commit_threads,
    read_counters,
)
from bench.commits.runs import Run, run_pgbench
from bench.load import Load, Measurements, run_checker
from bench.measurement import format_latencies, get_percentile
from bench.query_suite import pin_nodes
from harness.cluster import Cluster
from harness.ledger import QUERIES

THINK_SECONDS = 10
# Commits are slower until the log nodes reuse their segments, which would favor the later phases.
WARM_UP_SECONDS = 60
# By then, pgbench has opened its connections.
CONNECTION_SECONDS = 5
# After each switch, this much time is not measured, so that running scans can finish.
TRANSITION_SECONDS = 2
# Python programs that never contact the cluster, by the name of their control phase.
UNRELATED_PROGRAMS = {
    "unrelated": "data = b'x' * (256 << 20)\nwhile True: data.count(b'y')",
    "spinning": "while True: pass",
}


@dataclass(frozen=True)
class Phase:
    title: str
    start_time: float
    end_time: float
    scan_count: int
    counters: Counter[str]


class ScanClients:
    """Clients that stay connected to the reader, and send queries while `is_active` is true."""

    def __init__(self) -> None:
        self.is_active = True
        self.is_done = threading.Event()
        self.completion_times: list[float] = []

    def run_client(self, cluster: Cluster) -> None:
        with cluster.connect_to_reader(columnar="require") as connection:
            while not self.is_done.wait(THINK_SECONDS * random.expovariate(1)):
                if self.is_active:
                    connection.execute(random.choice(list(QUERIES.values())), prepare=False)
                    self.completion_times.append(time.time())


@contextmanager
def run_unrelated_load(title: str, process_count: int) -> Iterator[None]:
    """The processes inherit the calling thread's CPUs."""
    with ExitStack() as stack:
        for _ in range(process_count if title in UNRELATED_PROGRAMS else 0):
            process = subprocess.Popen([sys.executable, "-c", UNRELATED_PROGRAMS[title]])
            stack.callback(stack.enter_context(process).kill)
        yield


def report_phases(run: Run, phases: list[Phase], groups: list[str]) -> None:
    """Each ratio is to the phases without scans."""
    baseline = None
    for title in dict.fromkeys(phase.title for phase in phases):
        repetitions = [phase for phase in phases if phase.title == title]
        latencies = [run.list_latencies(phase.start_time, phase.end_time) for phase in repetitions]
        p99_values = [get_percentile(values, 99) for values in latencies]
        all_latencies = sorted(chain.from_iterable(latencies))
        p99, median_p99 = get_percentile(all_latencies, 99), statistics.median(p99_values)
        baseline = baseline or (p99, median_p99)
        print(
            f"  {title}, {sum(phase.scan_count for phase in repetitions)} scans:"
            f" {format_latencies(all_latencies)}; ratio of the p99 {p99 / baseline[0]:.2f}"
        )
        print(
            f"    p99 of each phase: {' '.join(f'{value:.1f}' for value in p99_values)};"
            f" median {median_p99:.2f}, ratio {median_p99 / baseline[1]:.2f}"
        )
        stolen = (
            item.counters["stolen ticks"] / item.counters["total ticks"] for item in repetitions
        )
        print(f"    percent stolen: {' '.join(f'{100 * value:.1f}' for value in stolen)}")
        counters = sum((phase.counters for phase in repetitions), Counter[str]())
        seconds = sum(phase.end_time - phase.start_time for phase in repetitions)
        microseconds = counters["backends CPU ns"] / 1000 / (seconds * run.commits_per_second)
        print(f"    backend CPU {microseconds:.0f} µs; {format_counters(counters, groups)}")


def compare_scan_phases(
    cluster: Cluster,
    load: Load,
    round_count: int,
    scan_core_count: int,
    controls: list[str],
    has_dedicated_cores: bool,
) -> None:
    """Readers, scan nodes and scan clients get `scan_core_count` cores, and the rest the others.

    The CPUs that complete the log's disk requests stay on the application's side. Each of
    `controls` adds a kind of phase: "interrupt" lets scans use one of those CPUs, "unrelated"
    occupies the scan cores with processes that read memory, and "spinning" with empty loops.
    """
    application_cpus, scan_cpus = split_cpus(scan_core_count)
    cpus = application_cpus + scan_cpus
    variants = [("off", False, scan_cpus), ("on", True, scan_cpus)]
    if "interrupt" in controls:
        variants.append(("on the disk's CPU", True, [application_cpus.pop(0), *scan_cpus[1:]]))
    variants += [(name, False, scan_cpus) for name in controls if name in UNRELATED_PROGRAMS]
    pin_nodes(cluster, [], application_cpus)
    if has_dedicated_cores:
        application_cpus = dedicate_cores(cluster, application_cpus)
    pin_nodes(cluster, ["reader", "scan"], scan_cpus)
    with cluster.connect_to_reader(columnar="require") as connection:
        for sql in QUERIES.values():
            connection.execute(sql)
    # Each phase has half a second for reading counters.
    phase_seconds = load.seconds + TRANSITION_SECONDS + 0.5
    total_seconds = round(WARM_UP_SECONDS + len(variants) * round_count * phase_seconds) + 2

    def run_application() -> Run:
        os.sched_setaffinity(0, application_cpus)
        return run_pgbench(cluster.dsn, replace(load, seconds=total_seconds))

    clients, checks, phases = ScanClients(), Measurements(), []
    os.sched_setaffinity(0, scan_cpus)
    with ThreadPoolExecutor(load.scan_client_count + 2) as executor:
        application = executor.submit(run_application)
        futures = [executor.submit(run_checker, cluster, clients.is_done, checks)] + [
            executor.submit(clients.run_client, cluster) for _ in range(load.scan_client_count)
        ]
        try:
            time.sleep(CONNECTION_SECONDS)
            if has_dedicated_cores:
                pin_backends(cluster, application_cpus)
            time.sleep(WARM_UP_SECONDS - CONNECTION_SECONDS)
            threads = list_commit_threads(cluster)
            for title, is_active, phase_cpus in variants * round_count:
                clients.is_active = is_active
                pin_nodes(cluster, ["reader", "scan"], phase_cpus)
                with run_unrelated_load(title, scan_core_count):
                    time.sleep(TRANSITION_SECONDS)
                    start_counters = read_counters(threads, application_cpus)
                    start_time = time.time()
                    time.sleep(load.seconds)
                    counters = read_counters(threads, application_cpus) - start_counters
                scan_count = sum(end_time >= start_time for end_time in clients.completion_times)
                phases.append(Phase(title, start_time, time.time(), scan_count, counters))
        finally:
            clients.is_done.set()
    for future in futures:
        future.result()
    if checks.violations:
        raise RuntimeError(f"wrong answers: {checks.violations}")
    report_phases(application.result(), phases, list(threads))
    pin_nodes(cluster, [], cpus)
    os.sched_setaffinity(0, cpus)
