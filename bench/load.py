"""One timed phase of write and scan load."""

import random
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

from bench.measurement import read_cpu_seconds
from harness.cluster import Cluster
from harness.ledger import FreshnessChecker, run_write_mix

CHECK_INTERVAL_SECONDS = 2
CONNECTION_POLL_SECONDS = 0.1
POINT_READ_INTERVAL_SECONDS = 0.005
CLIENTS_PER_PGBENCH_THREAD = 16


@dataclass(frozen=True)
class Load:
    loan_count: int
    seconds: int
    write_client_count: int
    # Offered commits per second. None runs the clients in a closed loop.
    write_rate: int | None
    scan_client_count: int = 0
    think_seconds: float = 0
    queries: Mapping[str, str] = field(default_factory=dict)

    def list_pgbench_options(self) -> list[str]:
        return [
            f"--client={self.write_client_count}",
            f"--jobs={max(self.write_client_count // CLIENTS_PER_PGBENCH_THREAD, 1)}",
            f"--time={self.seconds}",
            *([f"--rate={self.write_rate}"] if self.write_rate else []),
        ]


@dataclass
class Measurements:
    """Times are in milliseconds."""

    commits_per_second: float = 0
    # At a fixed rate, a latency counts from the transaction's scheduled start.
    commit_latencies: list[float] = field(default_factory=list)
    scan_latencies: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    freshness_waits: list[float] = field(default_factory=list)
    # Of the point reads on a reader, which run at a fixed interval throughout the phase.
    reader_waits: list[float] = field(default_factory=list)
    point_read_latencies: list[float] = field(default_factory=list)
    scan_node_core_seconds: float = 0
    check_count: int = 0
    violations: list[str] = field(default_factory=list)


def run_scan_client(
    cluster: Cluster, load: Load, is_done: threading.Event, result: Measurements
) -> None:
    with cluster.connect_to_reader(columnar="require") as connection:
        while not is_done.wait(load.think_seconds * random.expovariate(1)):
            name = random.choice(list(load.queries))
            start_time = time.perf_counter()
            connection.execute(load.queries[name], prepare=False).fetchall()
            result.scan_latencies[name].append((time.perf_counter() - start_time) * 1000)
            [(wait,)] = connection.execute("SHOW lakeshared.last_freshness_wait_us")
            result.freshness_waits.append(int(wait) / 1000)


def run_point_reader(
    cluster: Cluster, load: Load, is_done: threading.Event, result: Measurements
) -> None:
    with cluster.connect_to_reader() as connection:
        while not is_done.wait(POINT_READ_INTERVAL_SECONDS):
            start_time = time.perf_counter()
            [(wait,)] = connection.execute(
                "SELECT current_setting('lakeshared.last_reader_wait_us') FROM loans"
                " WHERE loan_id = %s",
                [random.randint(1, load.loan_count)],
                prepare=True,
            )
            result.point_read_latencies.append((time.perf_counter() - start_time) * 1000)
            result.reader_waits.append(int(wait) / 1000)


def run_checker(cluster: Cluster, is_done: threading.Event, result: Measurements) -> None:
    with closing(FreshnessChecker(cluster)) as checker:
        check_time = time.monotonic() + CHECK_INTERVAL_SECONDS
        while not is_done.wait(CONNECTION_POLL_SECONDS):
            # It sends nothing, and fails once the writer has closed the connection.
            checker.writer.pgconn.consume_input()
            if time.monotonic() >= check_time:
                checker.commit_payment()
                result.violations += checker.find_violations()
                result.check_count += 1
                check_time = time.monotonic() + CHECK_INTERVAL_SECONDS


def run_load(cluster: Cluster, load: Load) -> Measurements:
    result = Measurements()
    scan_pids = [node.pid for node in cluster.list_nodes("scan") if node.pid]
    is_done = threading.Event()
    with (
        tempfile.TemporaryDirectory() as log_directory,
        ThreadPoolExecutor(load.scan_client_count + 2) as executor,
    ):
        options = [*load.list_pgbench_options(), "--log", f"--log-prefix={log_directory}/log"]
        start_cpu_seconds = read_cpu_seconds(scan_pids)
        clients = [executor.submit(run_checker, cluster, is_done, result)] + [
            executor.submit(run_scan_client, cluster, load, is_done, result)
            for _ in range(load.scan_client_count)
        ]
        if cluster.reader_dsn != cluster.dsn:
            clients.append(executor.submit(run_point_reader, cluster, load, is_done, result))
        try:
            with run_write_mix(cluster.dsn, load.loan_count, *options) as write_mix:
                result.commits_per_second = write_mix.wait_for_result().commits_per_second
        finally:
            is_done.set()
        for client in clients:
            client.result()
        result.scan_node_core_seconds = read_cpu_seconds(scan_pids) - start_cpu_seconds
        for path in Path(log_directory).iterdir():
            with path.open() as lines:
                result.commit_latencies += (int(line.split()[2]) / 1000 for line in lines)
    return result
