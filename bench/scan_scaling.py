"""Measures scans on growing numbers of single-threaded scan nodes, and while one of them fails.

Usage: build/venv/bin/python -m bench.scan_scaling [--node-counts 2 4 8] [--data-dir DIR]

Each scan node gets one of this process's cores. With more nodes than cores, only the CPU time of a
query tells how throughput would grow.
"""

import argparse
import itertools
import os
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.measurement import format_latencies, pin_process, read_cpu_seconds
from bench.query_suite import start_cluster
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster, Connection, Row
from harness.ledger import QUERIES
from harness.writer import pause_processes

AGGREGATES = ["delinquency_by_dealer", "aging_by_region", "monthly_collections"]
LARGE_JOIN = "collections_by_dealer"
FIXED_COST_QUERY = "SELECT count(*) FROM loans WHERE originated_on < '1900-01-01'"
CLIENT_COUNT = 24
# Of the closed-loop throughput. The followers of a failed node must be able to take its load.
OFFERED_LOAD_FRACTION = 0.4


class Clients:
    """Runs queries on static tables, and compares every answer with the row path's."""

    def __init__(self, stack: ExitStack, cluster: Cluster, seconds: float) -> None:
        self.cluster = cluster
        self.seconds = seconds
        self.wrong_count = 0
        self.expected_rows: dict[str, list[Row]] = {}
        with cluster.connect(columnar="off") as connection:
            for sql in [FIXED_COST_QUERY, *(QUERIES[name] for name in [*AGGREGATES, LARGE_JOIN])]:
                self.expected_rows[sql] = connection.execute(sql.encode()).fetchall()
        self.connections = [
            stack.enter_context(cluster.connect(columnar="require")) for _ in range(CLIENT_COUNT)
        ]
        for connection in self.connections:
            connection.execute("SET lakeshared.aggregate_cache = off")

    def run_queries(
        self, queries: Sequence[str], client_count: int, rate: float | None = None
    ) -> list[float]:
        """Returns latencies in milliseconds. With `rate`, they count from the scheduled start."""
        indexes, lock, start_time = itertools.count(), threading.Lock(), time.perf_counter()
        latencies = []

        def run_client(connection: Connection) -> None:
            while True:
                with lock:
                    index = next(indexes)
                due_time = start_time + index / rate if rate else time.perf_counter()
                if due_time >= start_time + self.seconds:
                    return
                time.sleep(max(due_time - time.perf_counter(), 0))
                sql = queries[index % len(queries)]
                rows = connection.execute(sql.encode()).fetchall()
                latencies.append((time.perf_counter() - due_time) * 1000)
                with lock:
                    self.wrong_count += rows != self.expected_rows[sql]

        with ThreadPoolExecutor(client_count) as executor:
            list(executor.map(run_client, self.connections[:client_count]))
        return latencies

    def measure_throughput(self, title: str, queries: Sequence[str], client_count: int) -> float:
        pids = [node.pid for node in self.cluster.list_nodes("scan") if node.pid]
        start_time, start_cpu_seconds = time.perf_counter(), read_cpu_seconds(pids)
        latencies = self.run_queries(queries, client_count)
        rate = len(latencies) / (time.perf_counter() - start_time)
        cpu_milliseconds = (read_cpu_seconds(pids) - start_cpu_seconds) * 1000 / len(latencies)
        print(
            f"  {title}: {rate:.1f} queries/s, {cpu_milliseconds:.1f} ms of CPU each,"
            f" {format_latencies(latencies)}",
            flush=True,
        )
        return rate


def resize_cluster(clients: Clients, node_count: int, cpus: list[int]) -> None:
    clients.cluster.start(f"--scan-nodes={node_count}")
    for node, cpu in zip(clients.cluster.list_nodes("scan"), itertools.cycle(cpus)):
        if node.pid:
            pin_process(node.pid, [cpu])
    clients.run_queries(list(clients.expected_rows), CLIENT_COUNT)


def measure_failures(clients: Clients, rate: float) -> None:
    cluster = clients.cluster
    *_, victim = cluster.list_nodes("scan")

    def report_latencies(title: str) -> None:
        latencies = clients.run_queries([QUERIES[name] for name in AGGREGATES], CLIENT_COUNT, rate)
        print(f"  {title}: {format_latencies(latencies)}", flush=True)

    print(f"Aggregates at a fixed rate of {rate:.1f} queries/s:")
    report_latencies("all nodes")
    with pause_processes([victim.pid] if victim.pid else []):
        report_latencies("one node paused")
    report_latencies("after it resumes")
    timer = threading.Timer(clients.seconds / 4, cluster.kill_nodes, [victim.name])
    timer.start()
    report_latencies("one node killed")
    timer.join()
    cluster.start()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--loans", type=int, default=10_000_000, help="also the payments")
    parser.add_argument("--node-counts", type=int, nargs="+", default=[2, 4, 8])
    parser.add_argument("--seconds", type=float, default=10, help="duration of each measurement")
    parser.add_argument("--data-dir", type=Path, help="keep the cluster here, and reuse its data")
    arguments, options = parser.parse_known_args()
    options = [
        "--readers=0",
        "--retention=30s",
        "--config=scan.worker_threads=1",
        "--config=shard_map.shard_count=16",
        "--config=shard_map.blocks_per_stripe=2048",
        *options,
    ]
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, options)
        if cluster.query("SELECT to_regclass('payments_loan_id_idx')") == [(None,)]:
            load_ledger_concurrently(cluster.dsn, arguments.loans, arguments.loans, 1)
            cluster.flush(image_all_stripes=True)
        clients, rate = Clients(stack, cluster, arguments.seconds), 0.0
        for node_count in arguments.node_counts:
            resize_cluster(clients, node_count, sorted(os.sched_getaffinity(0)))
            print(f"{node_count} scan nodes:")
            clients.measure_throughput("empty scan, 1 client", [FIXED_COST_QUERY], 1)
            clients.measure_throughput("large join, 1 client", [QUERIES[LARGE_JOIN]], 1)
            queries = [QUERIES[name] for name in AGGREGATES]
            rate = clients.measure_throughput("aggregates", queries, CLIENT_COUNT)
        measure_failures(clients, rate * OFFERED_LOAD_FRACTION)
    print(f"Wrong answers: {clients.wrong_count}")
    return 1 if clients.wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
