"""Scan clients on a reader, under write load. The checks need no second copy of the ledger."""

import argparse
import random
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

import psycopg

from bench.load import Measurements, run_checker
from bench.measurement import format_latencies
from bench.scale_out.commits import build_write_load, measure_commits
from bench.scans.clients import CLASS_WEIGHTS, draw_query
from harness.cluster import Cluster
from harness.ledger import QUERIES, compare_scan_paths, run_write_mix

# Longer than a comparison, which stops the writes itself.
WRITE_TIMEOUT_SECONDS = 86_400


@dataclass(frozen=True)
class Scan:
    query_class: str
    # Since the start of the scenario.
    start_seconds: float
    milliseconds: float
    freshness_wait_milliseconds: float


class ScanClients:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.start_time = 0.0
        self.start_barrier = threading.Barrier(arguments.clients + 1, self.record_start_time)
        self.is_done = threading.Event()
        self.scans: list[Scan] = []
        self.errors: list[str] = []

    def record_start_time(self) -> None:
        self.start_time = time.perf_counter()

    def run_client(self, seed: int) -> None:
        try:
            with self.cluster.connect_to_reader(columnar="require") as connection:
                connection.execute(
                    f"SET lakeshared.aggregate_cache = {self.arguments.aggregate_cache}"
                )
                self.start_barrier.wait()
                self.run_scans(connection, random.Random(seed))
        finally:
            if not self.start_time:
                self.start_barrier.abort()

    def run_scans(self, connection: psycopg.Connection, generator: random.Random) -> None:
        classes = self.arguments.classes
        while not self.is_done.wait(self.arguments.think_seconds * generator.expovariate(1)):
            [query_class] = generator.choices(classes, [CLASS_WEIGHTS[name] for name in classes])
            sql = draw_query(query_class, generator)
            start_time = time.perf_counter()
            try:
                connection.execute(sql, prepare=False).fetchall()
            except psycopg.Error as error:
                self.errors.append(f"{query_class}: {error.sqlstate} {error}")
                if connection.closed:
                    return
                continue
            milliseconds = (time.perf_counter() - start_time) * 1000
            [(wait,)] = connection.execute("SHOW lakeshared.last_freshness_wait_us")
            start_seconds = start_time - self.start_time
            self.scans.append(Scan(query_class, start_seconds, milliseconds, int(wait) / 1000))


def print_latencies(scans: list[Scan], prefix: str) -> None:
    for query_class in CLASS_WEIGHTS:
        latencies = [scan.milliseconds for scan in scans if scan.query_class == query_class]
        if latencies:
            print(f"  {prefix}{len(latencies)} {query_class}: {format_latencies(latencies)}")


def print_scans(scans: list[Scan], arguments: argparse.Namespace) -> None:
    if arguments.interval:
        intervals = defaultdict(list)
        for scan in scans:
            intervals[int(scan.start_seconds // arguments.interval)].append(scan)
        for index in sorted(intervals):
            print_latencies(intervals[index], f"from {index * arguments.interval} s: ")
    print_latencies(scans, "")
    waits = format_latencies(scan.freshness_wait_milliseconds for scan in scans)
    end_seconds = [scan.start_seconds + scan.milliseconds / 1000 for scan in scans]
    rate = sum(seconds <= arguments.seconds for seconds in end_seconds) / arguments.seconds
    print(f"  {rate:.2f} scans/s; freshness wait: {waits}")


def measure_clients(cluster: Cluster, arguments: argparse.Namespace) -> int:
    clients, checks = ScanClients(cluster, arguments), Measurements()
    first_seed = arguments.seed * 10_000
    with ThreadPoolExecutor(arguments.clients + 1) as executor:
        seeds = range(first_seed, first_seed + arguments.clients)
        threads = [executor.submit(clients.run_client, seed) for seed in seeds]
        try:
            clients.start_barrier.wait()
            print(f"  started at {time.strftime('%T')}", flush=True)
            if arguments.write_clients:
                threads.append(executor.submit(run_checker, cluster, clients.is_done, checks))
                measure_commits(cluster, arguments)
            else:
                time.sleep(arguments.seconds)
        except threading.BrokenBarrierError:
            raise RuntimeError("a scan client could not connect to the reader") from None
        finally:
            clients.is_done.set()
    print_scans(clients.scans, arguments)
    print(
        f"  {len(clients.errors)} failed scans; {checks.check_count} checks of freshness and"
        f" reconciliation, {len(checks.violations)} violations"
    )
    for message, count in Counter(clients.errors + checks.violations).most_common(5):
        print(f"  {count} times: {message}")
    for thread in threads:
        thread.result()
    return len(clients.errors) + len(checks.violations)


def compare_with_pages(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Runs the queries on scan nodes and on pages, in one snapshot on the reader."""
    queries = {name: QUERIES[name] for name in arguments.queries}
    with ExitStack() as stack:
        if arguments.write_clients:
            options = build_write_load(arguments).list_pgbench_options()
            options.append(f"--time={WRITE_TIMEOUT_SECONDS}")
            stack.enter_context(run_write_mix(cluster.dsn, arguments.loans, *options))
        connection = stack.enter_context(cluster.connect_to_reader())
        differing_names = compare_scan_paths(connection, queries)
    print(f"  {len(queries)} queries compared, differing: {', '.join(differing_names) or 'none'}")
    return len(differing_names)
