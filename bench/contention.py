"""Measures how queries on scan nodes affect each other: cores, role shares, memory and cursors."""

import argparse
import os
import random
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from queue import SimpleQueue

import psycopg
from psycopg.conninfo import make_conninfo

from bench.measurement import format_latencies, pin_process, read_resident_bytes
from bench.options import create_parser
from bench.query_suite import start_cluster
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster, Connection, open_connection
from harness.ledger import run_write_mix

SHORT_SQL = "SELECT status, count(*), sum(balance) FROM loans WHERE dealer_id = 77 GROUP BY 1"
HEAVY_SQL = """SELECT borrower_name, sum(balance), sum(principal), min(originated_on) FROM loans
               GROUP BY 1 HAVING count(*) > 1"""
RUNAWAY_SQL = """SELECT a.state, sum(abs(a.balance - b.balance))
                 FROM loans a JOIN loans b USING (state) GROUP BY 1"""
CURSOR_SQL = "SELECT loan_id, borrower_name, status, balance, principal, originated_on FROM loans"
SHORT_QUERIES_PER_SECOND = 30
CURSORS_PER_SESSION = 20
ROLES = ["agent", "analyst"]


@dataclass
class Stream:
    """Sessions that run one statement: at Poisson arrivals of `rate`, or else without a pause."""

    name: str
    sql: str
    session_count: int
    rate: float | None = None
    role: str = "analyst"
    is_on_writer: bool = False
    # From the arrival, so it includes the wait for a session.
    latencies_ms: list[float] = field(default_factory=list)
    freshness_waits_ms: list[float] = field(default_factory=list)
    arrival_count: int = 0
    errors: Counter[str] = field(default_factory=Counter)


def connect_as(cluster: Cluster, role: str, is_on_writer: bool = False) -> Connection:
    dsn = cluster.dsn if is_on_writer else cluster.reader_dsn
    connection = open_connection(
        make_conninfo(dsn, user=role, password=role), "postgres", "require"
    )
    connection.execute(f"SET lakeshared.aggregate_cache = off; EXPLAIN {SHORT_SQL}")
    return connection


@contextmanager
def open_sessions(
    cluster: Cluster, count: int, role: str, is_on_writer: bool = False
) -> Iterator[list[Connection]]:
    with ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        opened = executor.map(lambda _: connect_as(cluster, role, is_on_writer), range(count))
        yield [stack.enter_context(connection) for connection in opened]


def run_stream(
    stream: Stream, connections: Sequence[Connection], start_time: float, end_time: float
) -> None:
    """Starts at once, and records the queries that end between the two times."""
    arrival_times: SimpleQueue[float] = SimpleQueue()

    def run_session(connection: Connection) -> None:
        while True:
            arrival_time = arrival_times.get() if stream.rate else time.perf_counter()
            if time.perf_counter() >= end_time:
                return
            try:
                connection.execute(stream.sql, prepare=False)
                if start_time <= (now := time.perf_counter()) <= end_time:
                    stream.latencies_ms.append((now - arrival_time) * 1000)
                    [(wait,)] = connection.execute("SHOW lakeshared.last_freshness_wait_us")
                    stream.freshness_waits_ms.append(int(wait) / 1000)
            except psycopg.errors.QueryCanceled:
                return
            except psycopg.Error as error:
                stream.errors[str(error).splitlines()[0]] += 1

    with ThreadPoolExecutor(len(connections)) as executor:
        sessions = [executor.submit(run_session, connection) for connection in connections]
        generator, next_time = random.Random(stream.name), time.perf_counter()
        while (
            stream.rate and (next_time := next_time + generator.expovariate(stream.rate)) < end_time
        ):
            time.sleep(max(0, next_time - time.perf_counter()))
            arrival_times.put(next_time)
            stream.arrival_count += next_time >= start_time
        time.sleep(max(0, end_time - time.perf_counter()))
        while running := [
            pair[0] for pair in zip(connections, sessions, strict=True) if not pair[1].done()
        ]:
            for connection in running:
                arrival_times.put(end_time)
                connection.cancel_safe()
            time.sleep(0.2)
    for session in sessions:
        session.result()


def measure_streams(
    cluster: Cluster, arguments: argparse.Namespace, title: str, *streams: Stream
) -> int:
    """Runs `streams` together, and returns the number of failed queries."""
    print(f"  {title}")
    with ExitStack() as stack:
        sessions = [
            stack.enter_context(
                open_sessions(cluster, item.session_count, item.role, item.is_on_writer)
            )
            for item in streams
        ]
        start_time = time.perf_counter() + arguments.warm_up_seconds
        end_time = start_time + arguments.seconds
        if arguments.rate:
            seconds = arguments.warm_up_seconds + arguments.seconds
            options = ("-c8", f"-R{arguments.rate}", f"-T{seconds}")
            stack.enter_context(run_write_mix(cluster.dsn, arguments.loans, *options))
        with ThreadPoolExecutor() as executor:
            list(
                executor.map(
                    lambda *pair: run_stream(pair[0], pair[1], start_time, end_time),
                    streams,
                    sessions,
                )
            )
    for stream in streams:
        if stream.sql != RUNAWAY_SQL:
            offered = f" of {stream.arrival_count / arguments.seconds:.2f}" if stream.rate else ""
            print(
                f"    {stream.name}: {len(stream.latencies_ms) / arguments.seconds:.2f}{offered}/s,"
                f" {format_latencies(stream.latencies_ms)}"
            )
        if stream.sql == SHORT_SQL:
            print(f"      freshness wait: {format_latencies(stream.freshness_waits_ms)}")
        for message, count in stream.errors.most_common(3):
            print(f"    {stream.name} FAILED {count} times: {message}")
    return sum(stream.errors.total() for stream in streams)


def create_short_stream(is_on_writer: bool = False) -> Stream:
    name = "short on the writer" if is_on_writer else "short"
    return Stream(name, SHORT_SQL, 16, SHORT_QUERIES_PER_SECOND, is_on_writer=is_on_writer)


def measure_overload(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """All queries have the same role, so shares do not protect the short ones."""
    peak = Stream("heavy", HEAVY_SQL, 3)
    error_count = measure_streams(cluster, arguments, "short queries alone", create_short_stream())
    error_count += measure_streams(
        cluster, arguments, "heavy queries at their peak", create_short_stream(), peak
    )
    excess = Stream("heavy", HEAVY_SQL, 200, 3 * len(peak.latencies_ms) / arguments.seconds)
    return error_count + measure_streams(
        cluster, arguments, "three times that rate", create_short_stream(), excess
    )


def measure_runaways(cluster: Cluster, arguments: argparse.Namespace) -> int:
    runaways = Stream("runaway", RUNAWAY_SQL, 10)
    error_count = measure_streams(
        cluster, arguments, "ten runaway joins", create_short_stream(), runaways
    )
    streams = [
        create_short_stream(),
        Stream("runaway", RUNAWAY_SQL, 10),
        Stream("heavy", HEAVY_SQL, 3),
    ]
    return error_count + measure_streams(cluster, arguments, "and heavy queries", *streams)


@contextmanager
def sample_periodically(take_sample: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    is_done = threading.Event()

    def take_samples() -> None:
        while not is_done.wait(interval_seconds):
            take_sample()

    with ThreadPoolExecutor() as executor:
        sampler = executor.submit(take_samples)
        try:
            yield
        finally:
            is_done.set()
        sampler.result()


@contextmanager
def report_cpu_shares(cluster: Cluster) -> Iterator[None]:
    """Prints each role's part of the CPU time that `lakeshared.scans` shows during the block."""
    cpu_seconds_by_backend: dict[tuple[str, int], float] = {}
    totals: defaultdict[str, float] = defaultdict(float)

    def take_sample() -> None:
        sql = "SELECT usename, server, pid, date_part('epoch', cpu_time) FROM lakeshared.scans"
        for role, server, pid, seconds in connection.execute(sql):
            previous_seconds = cpu_seconds_by_backend.get((server, pid), 0)
            cpu_seconds_by_backend[server, pid] = seconds
            # A lower time belongs to the backend's next scan.
            is_same_scan = seconds >= previous_seconds
            totals[f"{role} on {server}"] += seconds - previous_seconds * is_same_scan

    with cluster.connect() as connection, sample_periodically(take_sample, 0.1):
        yield
    parts = (f"{name} {totals[name] / sum(totals.values()):.0%}" for name in sorted(totals))
    print(f"  CPU time: {', '.join(parts)}")


def measure_shares(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """The default shares give the three streams 25%, 25% and 50%."""
    with report_cpu_shares(cluster):
        return measure_streams(
            cluster,
            arguments,
            "heavy queries of two roles and of the writer",
            Stream("200 agents", HEAVY_SQL, 200, role="agent"),
            Stream("3 analysts", HEAVY_SQL, 3),
            Stream("3 sessions on the writer", HEAVY_SQL, 3, is_on_writer=True),
            create_short_stream(),
            create_short_stream(is_on_writer=True),
        )


@contextmanager
def report_resident_memory(cluster: Cluster) -> Iterator[None]:
    """Prints the resident memory of the largest scan node before, during and after the block."""
    pids = [node.pid for node in cluster.list_nodes("scan") if node.pid]
    status = cluster.get_node_reports()["scan1"]["scan"]
    limit_mib = (status["table_memory_limit_bytes"] + status["query_memory_limit_bytes"]) >> 20
    samples: list[int] = []

    def take_sample() -> None:
        samples.append(max(map(read_resident_bytes, pids)) >> 20)

    with sample_periodically(take_sample, 0.02):
        yield
        time.sleep(10)
    print(
        f"  resident: {samples[0]} MiB before, {max(samples)} at most"
        f" ({max(samples) / limit_mib:.0%} of the limits), {samples[-1]} after 10 s;"
        f" tables {status['table_memory_bytes'] >> 20} MiB"
    )


def measure_memory(cluster: Cluster, arguments: argparse.Namespace) -> int:
    with (
        report_resident_memory(cluster),
        open_sessions(cluster, arguments.queries, "agent") as connections,
    ):
        start_time = time.perf_counter()
        with ThreadPoolExecutor(len(connections)) as executor:
            results = [executor.submit(connection.execute, HEAVY_SQL) for connection in connections]
        errors = Counter(str(error) for result in results if (error := result.exception()))
        print(
            f"  {len(results)} queries took {time.perf_counter() - start_time:.1f} s,"
            f" {errors.total()} failed"
        )
    return errors.total()


def measure_cursors(cluster: Cluster, arguments: argparse.Namespace) -> int:
    def open_cursors(connection: Connection) -> None:
        connection.execute("BEGIN")
        for index in range(CURSORS_PER_SESSION):
            connection.execute(f"DECLARE rows_{index} CURSOR FOR {CURSOR_SQL}; FETCH rows_{index}")

    session_count = arguments.cursors // CURSORS_PER_SESSION
    with (
        report_resident_memory(cluster),
        open_sessions(cluster, session_count, "analyst") as connections,
    ):
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(open_cursors, connections))
        streams = [create_short_stream(), Stream("heavy", HEAVY_SQL, 3)]
        return measure_streams(cluster, arguments, f"{arguments.cursors} idle cursors", *streams)


SCENARIOS = {
    "overload": measure_overload,
    "runaways": measure_runaways,
    "shares": measure_shares,
    "memory": measure_memory,
    "cursors": measure_cursors,
}


def main() -> int:
    parser = create_parser("python -m bench.contention", __doc__)
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), help="run in the given order")
    add_option("--data-dir", type=Path, help="keep the cluster running here, and reuse it")
    add_option("--loans", type=int, default=6_000_000, help="rows of the ledger")
    add_option("--scan-cores", type=int, default=8, help="cores that all scan nodes share")
    add_option("--seconds", type=int, default=30, help="measured duration of each phase")
    add_option("--warm-up-seconds", type=int, default=5, help="unmeasured start of each phase")
    add_option("--rate", type=int, default=2000, help="offered commits per second")
    add_option("--queries", type=int, default=50, help="simultaneous queries in `memory`")
    add_option("--cursors", type=int, default=1000, help="idle cursors")
    arguments, cluster_options = parser.parse_known_args()
    cpus = sorted(os.sched_getaffinity(0))
    if not 0 < arguments.scan_cores < len(cpus):
        parser.error("--scan-cores must be positive and below the number of cores")
    options = [
        "--retention=30s",
        "--readers=1",
        "--scan-nodes=1",
        f"--config=scan.worker_threads={arguments.scan_cores}",
        "--config=scan.table_memory_mib=1024",
        "--config=scan.total_query_memory_mib=2048",
        *cluster_options,
    ]
    with ExitStack() as stack:
        os.sched_setaffinity(0, cpus[: -arguments.scan_cores])
        cluster = start_cluster(stack, arguments.data_dir, options)
        for node in cluster.list_nodes("scan"):
            assert node.pid
            pin_process(node.pid, cpus[-arguments.scan_cores :])
        if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
            load_ledger_concurrently(cluster.dsn, arguments.loans, 10_000, seed=1)
            for role in ROLES:
                cluster.query(
                    f"CREATE ROLE {role} LOGIN PASSWORD '{role}' IN ROLE pg_read_all_data"
                )
        with connect_as(cluster, "analyst") as connection:
            for name, sql in [("short", SHORT_SQL), ("heavy", HEAVY_SQL)]:
                durations = []
                for _ in range(3):
                    start_time = time.perf_counter()
                    connection.execute(sql)
                    durations.append(time.perf_counter() - start_time)
                print(f"one {name} query: {statistics.median(durations) * 1000:.1f} ms")
        error_count = 0
        for name in arguments.scenarios:
            print(f"{name}:")
            error_count += SCENARIOS[name](cluster, arguments)
    return 1 if error_count else 0


if __name__ == "__main__":
    sys.exit(main())
