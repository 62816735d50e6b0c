"""Open-loop runs, in which a latency counts from the transaction's scheduled start."""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from bench.commits.runs import format_transactions, group_by_interval, run_pgbench
from bench.load import Load, run_load
from bench.measurement import format_latencies, get_percentile, pin_process
from harness.cluster import Cluster, list_process_tree
from harness.ledger import QUERIES

REPORT_INTERVAL_COUNT = 10
LAG_SAMPLE_SECONDS = 1
THINK_SECONDS = 10
MIB = 1 << 20


@dataclass(frozen=True)
class Lag:
    """Bytes of WAL by which the slowest storage shard is behind the log."""

    sample_time: float
    ingest_bytes: int
    publication_bytes: int


def measure_lag(cluster: Cluster) -> Lag:
    reports = cluster.get_node_reports()
    end_lsn = max(reports[node.name]["log"]["commit_lsn"] for node in cluster.list_nodes("log"))
    shards = [s for node in cluster.list_nodes("storage") for s in reports[node.name]["shards"]]
    ingest_bytes, publication_bytes = (
        max(end_lsn - min(shard[key] for shard in shards), 0)
        for key in ["applied_lsn", "covered_lsn"]
    )
    return Lag(time.time(), ingest_bytes, publication_bytes)


def measure_sustained_rate(cluster: Cluster, load: Load) -> None:
    lags = []
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_pgbench, cluster.dsn, load)
        while wait([future], LAG_SAMPLE_SECONDS).not_done:
            lags.append(measure_lag(cluster))
    run = future.result()
    start_time = min(transaction.end_time for transaction in run.transactions)
    interval_seconds = load.seconds / REPORT_INTERVAL_COUNT
    groups = group_by_interval(run.transactions, start_time, interval_seconds)
    for index in range(REPORT_INTERVAL_COUNT):
        samples = [s for s in lags if (s.sample_time - start_time) // interval_seconds == index]
        ingest_mib = max((sample.ingest_bytes for sample in samples), default=0) / MIB
        publication_mib = max((sample.publication_bytes for sample in samples), default=0) / MIB
        print(
            f"  {index * interval_seconds:4.0f} s: {format_transactions(groups[index])};"
            f" lag {ingest_mib:.1f} MiB, unpublished {publication_mib:.0f} MiB"
        )
    print(f"  total: {run.format_summary()}")


def pin_roles(cluster: Cluster, roles: list[str], cpus: list[int]) -> None:
    for node in cluster.list_nodes(*roles):
        for pid in list_process_tree(node.pid) if node.pid else []:
            pin_process(pid, cpus)


def compare_scan_phases(
    cluster: Cluster, load: Load, round_count: int, scan_client_count: int, scan_core_count: int
) -> None:
    """Readers and scan nodes get the last `scan_core_count` cores, and the rest get the others."""
    cpus = sorted(os.sched_getaffinity(0))
    pin_roles(cluster, [], cpus[:-scan_core_count])
    pin_roles(cluster, ["reader", "scan"], cpus[-scan_core_count:])
    os.sched_setaffinity(0, cpus[:-scan_core_count])
    with cluster.connect_to_reader(columnar="require") as connection:
        for sql in QUERIES.values():
            connection.execute(sql)
    p99_values: dict[int, list[float]] = {0: [], scan_client_count: []}
    for client_count in [0, scan_client_count] * round_count:
        phase = replace(
            load, scan_client_count=client_count, think_seconds=THINK_SECONDS, queries=QUERIES
        )
        result = run_load(cluster, phase)
        if result.violations:
            raise RuntimeError(f"wrong answers: {result.violations}")
        p99_values[client_count].append(get_percentile(sorted(result.commit_latencies), 99))
        print(
            f"  {client_count} scan clients, {len(result.freshness_waits)} scans:"
            f" {result.commits_per_second:,.0f}/s, {format_latencies(result.commit_latencies)}"
        )
    p99_without_scans, p99_with_scans = map(statistics.median, p99_values.values())
    print(f"  ratio of the median p99 values: {p99_with_scans / p99_without_scans:.2f}")
    pin_roles(cluster, [], cpus)
    os.sched_setaffinity(0, cpus)
