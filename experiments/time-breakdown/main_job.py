"""Runs `bench.main_job`, and prints where its queries, commits and nodes spend their time.

PYTHONPATH=. python experiments/time-breakdown/main_job.py --short --check none
"""

import argparse
import bisect
import json
import multiprocessing
import os
import random
import re
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy
import psycopg

from bench.analyst_mix import clients
from bench.analyst_mix.checking import AnswerSample
from bench.analyst_mix.queries import CLASS_WEIGHTS, Template, load_templates
from bench.commits.cpu_placement import split_cpus
from bench.commits.runs import TransactionLogs
from bench.main_job import __main__ as main_job
from bench.main_job.run import Run
from bench.measurement import get_percentile
from harness.cluster import Cluster, Connection, list_process_tree

SAMPLE_INTERVAL_SECONDS = 0.02
SLOW_COMMIT_SECONDS = 0.01
ROLES = ["writer", "log", "storage", "store", "reader", "scan"]
ACTIVITY_SQL = """SELECT pid, coalesce(wait_event_type || ':' || wait_event, 'no wait'),
        extract(epoch FROM clock_timestamp() - query_start)::float8
    FROM pg_stat_get_activity(NULL)
    WHERE state = 'active' AND backend_type = 'client backend' AND pid <> pg_backend_pid()"""
SCAN_CPUS = split_cpus(len(os.sched_getaffinity(0)) // 3)[1]


@dataclass(frozen=True)
class Sample:
    # Of time.perf_counter.
    time: float
    # The backend, its wait event and its statement's age in seconds.
    backends: list[tuple[int, str, float]]
    idle_scan_ticks: int


@dataclass(frozen=True)
class Query:
    execution: clients.Execution
    pid: int
    cpu_milliseconds: float
    run_queue_milliseconds: float


queries: list[Query] = []
time_plain_query, run_plain_phases = clients.time_query, Run.run_phases


def read_scheduler_seconds(path: Path) -> numpy.ndarray:
    """Returns a thread's time on a CPU and in a run queue."""
    return numpy.array((path / "schedstat").read_text().split()[:2], dtype=float) / 1e9


def time_query(connection: Connection, template: Template, sql: str) -> clients.Execution:
    pid = connection.info.backend_pid
    start_seconds = read_scheduler_seconds(Path(f"/proc/{pid}"))
    execution = time_plain_query(connection, template, sql)
    seconds = read_scheduler_seconds(Path(f"/proc/{pid}")) - start_seconds
    queries.append(Query(execution, pid, *(seconds * 1000)))
    return execution


def collect_samples(
    dsn: str, interval_seconds: float, end_time: float, scan_cpus: list[int]
) -> list[Sample]:
    samples = []
    with psycopg.connect(dsn, autocommit=True) as connection:
        while time.perf_counter() < end_time:
            backends = connection.execute(ACTIVITY_SQL).fetchall()
            lines = Path("/proc/stat").read_text().splitlines()
            idle_ticks = sum(sum(map(int, lines[cpu + 1].split()[4:6])) for cpu in scan_cpus)
            samples.append(Sample(time.perf_counter(), backends, idle_ticks))
            time.sleep(interval_seconds)
    return samples


def read_node_counters(cluster: Cluster) -> dict[tuple[str, str], numpy.ndarray]:
    """Omits ended threads. Seconds of user code, the kernel and run queues; MB written and read."""
    counters = {}
    for node in cluster.list_nodes(*ROLES):
        for pid in list_process_tree(node.pid):
            for path in Path(f"/proc/{pid}/task").glob("*"):
                with suppress(FileNotFoundError, ProcessLookupError):
                    ticks = (path / "stat").read_text().rpartition(")")[2].split()[11:13]
                    io = dict(line.split(": ") for line in (path / "io").read_text().splitlines())
                    counters[node.name, path.name] = numpy.array(
                        [
                            *(int(count) / os.sysconf("SC_CLK_TCK") for count in ticks),
                            read_scheduler_seconds(path)[1],
                            *(int(io[name]) / 1e6 for name in ["write_bytes", "read_bytes"]),
                        ]
                    )
    return counters


def read_loopback_bytes() -> int:
    return int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text())


def format_shares(amounts: Counter[str]) -> str:
    total = amounts.total() or 1
    return ", ".join(f"{name} {amount / total:.0%}" for name, amount in amounts.most_common(7))


def format_percentiles(milliseconds: Sequence[float]) -> str:
    values = sorted(milliseconds)
    cells = (f"p{percent} {get_percentile(values, percent):.2f}" for percent in [50, 90, 99])
    return f"{len(values)} requests, {', '.join(cells)}, max {values[-1]:.1f} ms"


def print_query_group(label: str, group: list[Query], samples: list[Sample]) -> None:
    times = [sample.time for sample in samples]
    events: Counter[str] = Counter()
    idle_seconds = sampled_seconds = 0.0
    for query in group:
        start_time = query.execution.start_time
        end_time = start_time + query.execution.milliseconds / 1000
        for index in range(
            max(bisect.bisect(times, start_time), 1), bisect.bisect(times, end_time)
        ):
            previous, sample = samples[index - 1 : index + 1]
            own_events = [event for pid, event, _ in sample.backends if pid == query.pid]
            events.update(own_events or ["client or network"])
            idle_ticks = sample.idle_scan_ticks - previous.idle_scan_ticks
            idle_seconds += idle_ticks / os.sysconf("SC_CLK_TCK") / len(SCAN_CPUS)
            sampled_seconds += sample.time - previous.time
    total = sum(query.execution.milliseconds for query in group)
    freshness = sum(query.execution.wait_milliseconds.get("freshness wait", 0) for query in group)
    print(
        f"    {label}, mean {total / len(group):.0f} ms:",
        f"reader CPU {sum(query.cpu_milliseconds for query in group) / total:.0%},",
        f"its run queue {sum(query.run_queue_milliseconds for query in group) / total:.0%},",
        f"freshness {freshness / total:.0%};",
        f"scan cores busy {1 - idle_seconds / (sampled_seconds or 1):.0%};",
        f"{events.total()} samples: {format_shares(events)}",
    )


def measure_memory_bandwidth() -> float:
    """Returns the bytes that the scan cores read in a second."""

    def read_array(cpu: int) -> float:
        os.sched_setaffinity(0, [cpu])
        array = numpy.ones(1 << 26, dtype=numpy.int64)
        start_time = time.perf_counter()
        byte_count = sum(array.nbytes * int(array.max()) for _ in range(40))
        return byte_count / (time.perf_counter() - start_time)

    with ThreadPoolExecutor(len(SCAN_CPUS)) as executor:
        return sum(executor.map(read_array, SCAN_CPUS))


def measure_templates_alone(run: Run) -> Iterator[tuple[str, tuple[float, int]]]:
    """Yields each template's milliseconds without other load, and its bytes of columns."""
    with clients.connect_analyst(run.cluster, run.arguments) as connection:
        for template in load_templates():
            sql = template.draw_query(random.Random(0), run.arguments.loans)
            [(plan,)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")
            counts = re.findall(r'"(?:Memory|Disk|Object Store) Bytes": (\d+)', json.dumps(plan))
            milliseconds = time_plain_query(connection, template, sql).milliseconds
            yield template.name, (milliseconds, sum(map(int, counts)))


def print_queries(run: Run, samples: list[Sample]) -> None:
    alone, bandwidth = dict(measure_templates_alone(run)), measure_memory_bandwidth()
    print(f"  memory bandwidth of {len(SCAN_CPUS)} scan cores: {bandwidth / 1e9:.0f} GB/s")
    groups = defaultdict(list)
    for query in sorted(queries, key=lambda query: query.execution.milliseconds):
        groups[query.execution.template.query_class].append(query)
    for name in CLASS_WEIGHTS:
        group = groups[name]
        print(f"  {name}: {format_percentiles([item.execution.milliseconds for item in group])}")
        for label, part in [
            ("fastest 90%", group[: len(group) * 9 // 10]),
            ("slowest 1%", group[len(group) * 99 // 100 :]),
        ]:
            print_query_group(label, part, samples)
            names = [query.execution.template.name for query in part]
            milliseconds, byte_count = numpy.mean([alone[name] for name in names], axis=0)
            print(
                f"      alone {milliseconds:.0f} ms; {byte_count / 1e6:.0f} MB,",
                f"limit {byte_count / bandwidth * 1000:.1f} ms; {format_shares(Counter(names))}",
            )


def measure_sync_milliseconds(directory: Path) -> float:
    path, durations = directory / "sync-probe", []
    path.write_bytes(bytes(4096))
    with path.open("r+b", buffering=0) as file:
        for _ in range(500):
            start_time = time.perf_counter()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            durations.append((time.perf_counter() - start_time) * 1000)
    path.unlink()
    return statistics.median(durations)


def print_commits(run: Run, samples: list[Sample]) -> None:
    transactions = TransactionLogs(run.writes.log.directory).read_transactions()
    for label, start_time, end_time in [
        ("before scans", run.start_time, run.scan_start_time),
        ("beside scans", run.scan_start_time, run.scan_end_time),
    ]:
        selected = [item for item in transactions if start_time <= item.end_time < end_time]
        latencies = [item.latency_milliseconds for item in selected]
        print(f"  commits {label}: {format_percentiles(latencies)}")
    for is_slow in [False, True]:
        events = Counter(
            event
            for sample in samples
            for _, event, age in sample.backends
            if (age > SLOW_COMMIT_SECONDS) == is_slow
        )
        label = f"{'older' if is_slow else 'younger'} than {SLOW_COMMIT_SECONDS} s"
        print(f"    statements {label}, {events.total()} samples: {format_shares(events)}")


def run_phases(run: Run, answer_sample: AnswerSample) -> None:
    def sample_scan_phase() -> None:
        while not run.scan_start_time:
            time.sleep(0.1)
        start_time, start_bytes = time.perf_counter(), read_loopback_bytes()
        start_counters = read_node_counters(run.cluster)
        end_time = start_time + run.arguments.seconds - 3
        with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
            reader_task, writer_task = (
                pool.submit(
                    collect_samples, dsn, SAMPLE_INTERVAL_SECONDS * factor, end_time, SCAN_CPUS
                )
                for dsn, factor in [(run.cluster.reader_dsn, 1), (run.cluster.dsn, 5)]
            )
            reader_samples.extend(reader_task.result())
            writer_samples.extend(writer_task.result())
        totals: dict[str, numpy.ndarray] = defaultdict(lambda: numpy.zeros(5))
        for key, counters in read_node_counters(run.cluster).items():
            totals[key[0]] += counters - start_counters.get(key, 0)
        seconds = time.perf_counter() - start_time
        print("  per second: user, kernel and run queue seconds; MB written and read")
        for name, total in totals.items():
            print(f"    {name}:", *(f"{value:.2f}" for value in total / seconds))
        print(f"    loopback: {(read_loopback_bytes() - start_bytes) / seconds / 1e6:.0f} MB")

    writer_samples: list[Sample] = []
    with ThreadPoolExecutor() as executor:
        task = executor.submit(sample_scan_phase)
        run_plain_phases(run, answer_sample)
        task.result()
    print_commits(run, writer_samples)
    runs.append(run)


def run_main_job(cluster: Cluster, arguments: argparse.Namespace) -> int:
    problem_count = run_plain_main_job(cluster, arguments)
    print_queries(runs[0], reader_samples)
    milliseconds = measure_sync_milliseconds(cluster.get_node("log1").data_directory)
    print(f"  median fdatasync of a log node's disk: {milliseconds:.2f} ms")
    return problem_count


runs: list[Run] = []
reader_samples: list[Sample] = []
run_plain_main_job = main_job.run_main_job

if __name__ == "__main__":
    clients.time_query, Run.run_phases, main_job.run_main_job = time_query, run_phases, run_main_job
    sys.exit(main_job.main())
