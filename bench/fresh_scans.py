"""Loads the ledger, then times commits and fresh scans together and checks the answers."""

import argparse
import os
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from bench.duckdb_peer import time_duckdb
from bench.load import Load, Measurements, run_load
from bench.measurement import format_latencies, pin_process
from bench.options import add_ledger_options, create_parser
from bench.query_suite import start_cluster
from harness.cluster import Cluster, get_program
from harness.ledger import QUERIES, compare_scan_paths, load_ledger, run_write_mix, warm_buffers

# The page path's scans must finish while pgbench is still running.
COMPARISON_TIMEOUT_SECONDS = 3600


def parse_arguments() -> argparse.Namespace:
    parser = create_parser("bench/run", __doc__)
    add_ledger_options(parser, row_count=20_000_000, rate=20_000)
    add_option = parser.add_argument
    add_option("--seconds", type=int, default=30, help="duration of each phase")
    add_option("--scan-clients", type=int, default=1, help="concurrent scan clients")
    add_option("--readers", type=int, default=0, help="with any, scan clients connect to them")
    add_option("--think-seconds", type=float, default=0, help="mean pause between a client's scans")
    add_option(
        "--queries",
        nargs="+",
        choices=list(QUERIES),
        default=["delinquency_by_dealer"],
        metavar="NAME",
        help="the queries in bench/ledger/queries that scan clients draw from",
    )
    cpu_count = len(os.sched_getaffinity(0))
    add_option("--scan-cores", type=int, default=cpu_count // 4, help="0 shares all cores")
    add_option("--skip-duckdb", action="store_true", help="do not time DuckDB")
    add_option("--data-dir", type=Path, help="keep the cluster running here, and reuse its ledger")
    arguments, cluster_options = parser.parse_known_args()
    if not 0 <= arguments.scan_cores < cpu_count:
        parser.error(f"--scan-cores must be between 0 and {cpu_count - 1}")
    arguments.cluster_options = cluster_options
    return arguments


def prepare_ledger(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Leaves the loaded rows in Parquet images, and scan nodes that have read them from there."""
    if cluster.query("SELECT to_regclass('payments_loan_id_idx')") == [(None,)]:
        print(f"Loading {arguments.loans:,} loans and {arguments.payments:,} payments")
        start_time = time.monotonic()
        load_ledger(cluster.dsn, arguments.loans, arguments.payments, arguments.seed)
        cluster.flush(image_all_stripes=True)
        print(f"  loaded and written as Parquet in {time.monotonic() - start_time:.0f} s")
    warm_buffers(cluster.dsn)
    [(arguments.loans,)] = cluster.query("SELECT max(loan_id) FROM loans")
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes("scan")), empty_disks=True)
    start_time = time.monotonic()
    cluster.start()
    with cluster.connect(columnar="require") as connection:
        connection.execute(QUERIES["reconciliation"])
    print(f"  first scan from empty scan nodes after {time.monotonic() - start_time:.1f} s")


def run_phase(title: str, cluster: Cluster, load: Load) -> Measurements:
    print(title)
    result = run_load(cluster, load)
    latencies = format_latencies(result.commit_latencies)
    print(f"  commits: {result.commits_per_second:,.0f}/s, {latencies}")
    for name, scan_latencies in sorted(result.scan_latencies.items()):
        rate = len(scan_latencies) / load.seconds
        print(f"  {name}: {rate:.1f}/s, {format_latencies(scan_latencies)}")
    if result.reader_waits:
        print(f"  reader's freshness wait: {format_latencies(result.reader_waits)}")
        print(f"  reader's point reads: {format_latencies(result.point_read_latencies)}")
    if scan_count := len(result.freshness_waits):
        print(f"  freshness wait: {format_latencies(result.freshness_waits)}")
        core_seconds = result.scan_node_core_seconds / scan_count
        print(f"  scan nodes: {core_seconds:.3f} core-s per scan, including ingest and checks")
    else:
        core_count = result.scan_node_core_seconds / load.seconds
        print(f"  scan nodes: {core_count:.2f} cores for ingest and checks")
    print(
        f"  {result.check_count} freshness and reconciliation checks: {result.violations or 'ok'}"
    )
    return result


def compare_paths_under_load(cluster: Cluster, load: Load) -> list[str]:
    print("All queries on columns and on pages, in one snapshot under write load")
    options = replace(load, seconds=COMPARISON_TIMEOUT_SECONDS).list_pgbench_options()
    with (
        run_write_mix(cluster.dsn, load.loan_count, *options),
        cluster.connect_to_reader() as connection,
    ):
        differing_names = compare_scan_paths(connection, QUERIES)
    print(f"  different: {differing_names}" if differing_names else "  equal")
    return differing_names


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace, scan_cpus: list[int]) -> bool:
    """Returns whether every answer was right."""
    prepare_ledger(cluster, arguments)
    for node in cluster.list_nodes("scan"):
        if node.pid:
            pin_process(node.pid, scan_cpus)

    queries = {name: QUERIES[name] for name in arguments.queries}
    writes = Load(arguments.loans, arguments.seconds, arguments.write_clients, arguments.rate)
    writes_and_scans = replace(
        writes,
        scan_client_count=arguments.scan_clients,
        think_seconds=arguments.think_seconds,
        queries=queries,
    )
    offered = f"{arguments.rate:,} commits/s offered"
    phases = {
        f"Peak writes, {arguments.write_clients} clients": replace(writes, write_rate=None),
        f"{offered}, no scan clients": writes,
        f"{offered}, {arguments.scan_clients} scan clients, {len(scan_cpus)} scan cores": (
            writes_and_scans
        ),
    }
    results = [run_phase(title, cluster, load) for title, load in phases.items()]
    differing_names = compare_paths_under_load(cluster, writes)
    if not arguments.skip_duckdb:
        print(f"DuckDB in memory, static copy, one client, the same {len(scan_cpus)} cores")
        time_duckdb(cluster.dsn, queries, scan_cpus)
    return not differing_names and not any(result.violations for result in results)


def main() -> int:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    scan_cpus = cpus[-arguments.scan_cores :]
    os.sched_setaffinity(0, cpus[: len(cpus) - arguments.scan_cores])
    options = [
        "--retention=30s",
        f"--readers={arguments.readers}",
        f"--config=scan.worker_threads={arguments.scan_cores}",
        *arguments.cluster_options,
    ]
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, options)
        is_correct = run_benchmark(cluster, arguments, scan_cpus)
        if arguments.data_dir:
            print(f'\nConnect:  {get_program("psql")} "{cluster.dsn}"')
            if arguments.readers:
                print(f'Reader:   {get_program("psql")} "{cluster.reader_dsn}"')
            print(
                f"Stop:     {get_program('lakeshared')} local down --data-dir {cluster.directory}"
            )
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
