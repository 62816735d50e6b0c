"""Loads the ledger if it is missing, and runs scenarios of columnar scans on it."""

import argparse
import os
import sys
from contextlib import ExitStack
from pathlib import Path

from bench.options import add_ledger_options, create_parser
from bench.query_suite import start_cluster
from bench.scans.bulk_update import measure_bulk_update
from bench.scans.clients import measure_clients
from bench.scans.cold import measure_cold_scans
from bench.scans.queries import compare_queries
from bench.scans.setup import Setup
from bench.scans.stripes import measure_stripes
from bench.scans.tails import measure_hot_row, measure_tails

SCENARIOS = {
    "queries": compare_queries,
    "clients": measure_clients,
    "tails": measure_tails,
    "hot-row": measure_hot_row,
    "stripes": measure_stripes,
    "bulk-update": measure_bulk_update,
    "cold": measure_cold_scans,
}
# Short retention and small page caches keep the disk space of one machine low.
CLUSTER_OPTIONS = [
    "--readers=0",
    "--retention=10s",
    "--config=storage.disk_cache_mib=4096",
    "--config=storage.background_threads=8",
    "--config=storage.request_timeout=15m",
    "--set=max_connections=600",
]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser("python -m bench.scans", __doc__)
    add_ledger_options(parser, row_count=20_000_000, rate=20_000)
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), help="run in the given order")
    add_option("--runs", type=int, default=5, help="timed runs of each query in `queries`")
    add_option("--seconds", type=int, default=60, help="duration of the timed scenarios")
    add_option("--clients", type=int, default=300, help="scan clients in `clients`")
    add_option("--think-seconds", type=float, default=10, help="mean pause between their scans")
    add_option("--tails", type=int, nargs="+", default=[1_200_000, 30_000_000], help="changes")
    add_option("--scan-nodes", type=int, default=2, help="local nodes, which divide the scan cores")
    cpu_count = len(os.sched_getaffinity(0))
    add_option(
        "--scan-cores",
        type=int,
        default=max(cpu_count // 2, 1),
        help="the cores of this process that DuckDB and local scan nodes get",
    )
    location = parser.add_mutually_exclusive_group()
    location.add_argument("--data-dir", type=Path, help="keep the cluster running here")
    location.add_argument(
        "--dsn", help="use the writer of an existing cluster, and modify its data"
    )
    arguments, cluster_options = parser.parse_known_args()
    arguments.cluster_options = cluster_options
    if not 0 < arguments.scan_cores <= cpu_count:
        parser.error(f"--scan-cores must be between 1 and {cpu_count}")
    if arguments.scan_nodes < 1:
        parser.error("--scan-nodes must be positive")
    if arguments.dsn and arguments.cluster_options:
        parser.error(f"unrecognized arguments: {' '.join(arguments.cluster_options)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    scan_cpus = cpus[-arguments.scan_cores :]
    with ExitStack() as stack:
        cluster = None
        if not arguments.dsn:
            thread_count = max(arguments.scan_cores // arguments.scan_nodes, 1)
            options = [
                *CLUSTER_OPTIONS,
                f"--scan-nodes={arguments.scan_nodes}",
                f"--config=scan.worker_threads={thread_count}",
                *arguments.cluster_options,
            ]
            cluster = start_cluster(stack, arguments.data_dir, options)
        setup = Setup(stack, arguments, cluster, scan_cpus)
        for name in arguments.scenarios:
            print(f"{name}: {setup.loan_count:,} loans, {len(scan_cpus)} scan cores", flush=True)
            # Only `clients` can continue with a copy in DuckDB that has had updates.
            if name != "clients":
                setup.close_oracle()
            SCENARIOS[name](setup)
    return 1 if setup.wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
