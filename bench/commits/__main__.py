"""Loads the ledger, and measures commits in each of the named scenarios."""

import argparse
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from bench.commits.bulk_interference import compare_interference, compare_wal_rates
from bench.commits.comparisons import STOCK_SETTINGS, compare_orders, compare_runs
from bench.commits.failures import measure_node_failures, measure_writer_failure
from bench.commits.fixed_rate import measure_sustained_rate
from bench.commits.outage import measure_outage
from bench.commits.runs import TMPFS_DIRECTORY
from bench.commits.scan_phases import compare_scan_phases
from bench.commits.stalls import measure_stalls
from bench.load import Load
from bench.options import create_parser
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster, run_temporary_cluster
from harness.ledger import warm_buffers
from harness.stock import run_stock_server

SCENARIOS = {
    "peak": "Peak commits, alternated with PostgreSQL on its local disk",
    "latency": "One client, alternated with PostgreSQL on its local disk",
    "sustained": "A fixed rate for --minutes",
    "outage": "A fixed rate and fresh scans while the object store fails for --minutes",
    "stalls": "A fixed rate for --minutes, with the activity during its slowest intervals",
    "bulk": "A fixed rate without and with a bulk transaction, on both systems",
    "pacing": "A fixed rate without and with a bulk update, under three limits of its WAL",
    "scans": "A fixed rate in phases of --minutes, without and with scan clients on a reader",
    "node-failures": "A log or storage node is paused or killed at peak traffic",
    "failover": "The writer is killed at peak traffic",
    "orders": "The order book, alternated with PostgreSQL and a synchronous quorum",
}
SCENARIOS_WITH_STOCK = {"peak", "latency", "bulk", "orders"}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    scenario_lines = "".join(f"  {name:14} {title}\n" for name, title in SCENARIOS.items())
    parser = create_parser("python -m bench.commits", f"{__doc__}\n\nscenarios:\n{scenario_lines}")
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), metavar="SCENARIO")
    add_option("--loans", type=int, default=20_000_000, help="rows in loans and in payments")
    add_option("--clients", type=int, default=128, help="pgbench connections")
    add_option("--seconds", type=int, default=15, help="duration of a closed-loop run")
    add_option("--rounds", type=int, default=3, help="repetitions of a comparison or failover")
    add_option("--rate", type=int, default=40_000, help="offered commits per second")
    add_option("--minutes", type=float, default=2, help="duration of a fixed-rate run")
    add_option("--scan-clients", type=int, default=300)
    add_option("--scan-cores", type=int, default=max(len(os.sched_getaffinity(0)) // 4, 1))
    add_option("--shared-buffers", default="24GB")
    add_option(
        "--dedicate-cores",
        action="store_true",
        help="in `scans`, give the streamer and each log node's commit thread a core,"
        " and pin each backend",
    )
    add_option(
        "--controls",
        nargs="+",
        default=[],
        choices=["interrupt", "unrelated", "spinning"],
        help="add phases with scans on the disk interrupt's CPU, or with unrelated load",
    )
    add_option(
        "--tmpfs-roles",
        nargs="+",
        default=[],
        choices=["store", "storage", "scan", "reader", "writer"],
        help="keep these roles' files in /dev/shm, as if they did not share the log nodes' disk",
    )
    return parser.parse_known_args()


def run_scenario(
    name: str, cluster: Cluster, stock_dsn: str, arguments: argparse.Namespace
) -> None:
    peak = Load(arguments.loans, arguments.seconds, arguments.clients, write_rate=None)
    fixed_rate = replace(peak, seconds=round(arguments.minutes * 60), write_rate=arguments.rate)
    match name:
        case "peak":
            compare_runs(cluster, stock_dsn, peak, arguments.rounds)
        case "latency":
            compare_runs(cluster, stock_dsn, replace(peak, write_client_count=1), arguments.rounds)
        case "sustained":
            measure_sustained_rate(cluster, fixed_rate)
        case "outage":
            measure_outage(cluster, fixed_rate)
        case "stalls":
            measure_stalls(cluster, fixed_rate)
        case "bulk":
            compare_interference(cluster.dsn, stock_dsn, fixed_rate)
        case "pacing":
            compare_wal_rates(cluster.dsn, fixed_rate)
        case "scans":
            compare_scan_phases(
                cluster,
                replace(fixed_rate, scan_client_count=arguments.scan_clients),
                arguments.rounds,
                arguments.scan_cores,
                arguments.controls,
                arguments.dedicate_cores,
            )
        case "node-failures":
            measure_node_failures(cluster, peak)
        case "failover":
            for _ in range(arguments.rounds):
                measure_writer_failure(cluster, peak)
        case "orders":
            compare_orders(cluster, stock_dsn, peak, arguments.rounds)


def move_node_directories(cluster: Cluster, roles: list[str], destination: Path) -> None:
    cluster.stop()
    for node in cluster.list_nodes(*roles):
        node.data_directory.symlink_to(shutil.move(node.data_directory, destination))
    cluster.start()


def main() -> None:
    arguments, extra_options = parse_arguments()
    buffers = f"shared_buffers={arguments.shared_buffers}"
    options = [
        "--retention=30s",
        f"--set={buffers}",
        # Any reserved pool is left to the peer. The writer needs none.
        "--set=huge_pages=off",
        f"--readers={int('scans' in arguments.scenarios)}",
        f"--standby-writers={int('failover' in arguments.scenarios)}",
        f"--config=scan.worker_threads={arguments.scan_cores}",
    ]
    with ExitStack() as stack:
        tmpfs_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY))
        cluster = stack.enter_context(run_temporary_cluster(*options, *extra_options))
        if arguments.tmpfs_roles:
            move_node_directories(cluster, arguments.tmpfs_roles, Path(tmpfs_directory))
        dsns = [cluster.dsn]
        if SCENARIOS_WITH_STOCK.intersection(arguments.scenarios):
            dsns.append(stack.enter_context(run_stock_server(*STOCK_SETTINGS, buffers)))
        with ThreadPoolExecutor() as executor:
            count = arguments.loans
            list(executor.map(lambda dsn: load_ledger_concurrently(dsn, count, count, 1), dsns))
            list(executor.map(warm_buffers, dsns))
        cluster.flush(image_all_stripes=True)
        os.sync()
        for name in arguments.scenarios:
            print(SCENARIOS[name])
            run_scenario(name, cluster, dsns[-1], arguments)


if __name__ == "__main__":
    main()
