"""Runs the main job: payments at a fixed rate beside scan clients, with every kind of check.

The payments first run alone, and again at the end, as the control for their latency.
"""

import argparse
import os
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

from bench.analyst_mix.__main__ import load_missing_ledger, separate_cores
from bench.analyst_mix.agents import add_agent_options
from bench.analyst_mix.checking import AnswerSample
from bench.load import Load
from bench.main_job.events import EVENT_NAMES
from bench.main_job.report import plot_intervals, save_executions
from bench.main_job.run import Run
from bench.main_job.writes import run_writes
from bench.options import add_ledger_options, create_parser
from bench.query_suite import start_cluster
from harness.cluster import Cluster

# pgbench needs a duration. The benchmark ends it earlier.
MAX_WRITE_SECONDS = 7 * 86400


def run_main_job(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Returns the number of failed queries, interrupted writes, and wrong or stale answers."""
    load = Load(arguments.loans, MAX_WRITE_SECONDS, arguments.write_clients, arguments.rate)
    with closing(AnswerSample(cluster, arguments)) as sample:
        with run_writes(cluster, load) as writes:
            time.sleep(arguments.warm_up_seconds)
            run = Run(cluster, arguments, writes)
            run.run_phases(sample)
            run.print_summary()
        if arguments.output_dir:
            plot_intervals(run.intervals, run.events, run.start_time, arguments.output_dir)
            save_executions(run.executions, run.start_counter, arguments.output_dir)
        problems = run.list_problems()
        print_problems(
            f"{writes.checks.check_count} checks of freshness and reconciliation", problems
        )
        if arguments.check == "duckdb":
            # DuckDB's copy needs their memory.
            cluster.kill_nodes(*(node.name for node in cluster.list_nodes("scan")))
        sample_problems = sample.list_problems() if arguments.check != "none" else []
        print_problems(f"{len(sample.answers)} answers checked", sample_problems)
    failed_query_count = sum(bool(execution.error) for execution in run.executions)
    return len(problems) + len(sample_problems) + failed_query_count


def print_problems(label: str, problems: list[str]) -> None:
    print(f"  {label}, {len(problems)} problems", *problems, sep="\n    ", flush=True)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser("python -m bench.main_job", __doc__)
    add_ledger_options(parser, row_count=20_000_000, rate=40_000)
    add_agent_options(parser)
    add_option, cpu_count = parser.add_argument, len(os.sched_getaffinity(0))
    add_option("--short", action="store_true", help="fewer rows, two minutes and no events")
    add_option("--seconds", type=int, default=3600, help="duration of the scans")
    add_option("--interval", type=int, default=60, help="seconds of each reported interval")
    add_option("--control-seconds", type=int, default=120, help="duration of each control")
    add_option("--warm-up-seconds", type=int, default=30, help="unreported writes at the start")
    add_option("--events", nargs="*", choices=EVENT_NAMES, default=EVENT_NAMES, help="in order")
    add_option(
        "--snapshot-fraction", type=float, default=1 / 3, help="of --seconds, for one snapshot"
    )
    add_option("--clients", type=int, default=300, help="scan clients")
    add_option("--think-seconds", type=float, default=10, help="mean pause between their queries")
    add_option("--aggregate-cache", choices=["on", "off"], default="off", help="their setting")
    add_option("--scan-cores", type=int, default=cpu_count // 3, help="0 shares all cores")
    add_option(
        "--partitioned", action=argparse.BooleanOptionalAction, default=True, help="payments"
    )
    add_option("--check", choices=["pages", "duckdb", "none"], default="duckdb", help="the oracle")
    add_option("--by-template", action="store_true", help="also print each template's latencies")
    add_option("--data-dir", type=Path, help="keep the cluster running here, and reuse it")
    add_option(
        "--output-dir", type=Path, help="receives the intervals, their plot and all latencies"
    )
    parser.set_defaults(payments=300_000_000, write_clients=192, mode="auto", timeout_seconds=90)
    if parser.parse_known_args()[0].short:
        parser.set_defaults(loans=5_000_000, payments=20_000_000, events=[], snapshot_fraction=0)
        parser.set_defaults(seconds=80, interval=20, control_seconds=20, warm_up_seconds=20)
    arguments, cluster_options = parser.parse_known_args()
    if min(arguments.clients, arguments.write_clients, arguments.rate, arguments.interval) < 1:
        parser.error("--clients, --write-clients, --rate and --interval must be positive")
    if min(arguments.seconds, arguments.control_seconds) < arguments.interval:
        parser.error("--seconds and --control-seconds must be at least --interval")
    if not 0 <= arguments.scan_cores < cpu_count:
        parser.error(f"--scan-cores must be between 0 and {cpu_count - 1}")
    return arguments, cluster_options


def main() -> int:
    arguments, cluster_options = parse_arguments()
    options = ["--readers=1", *cluster_options]
    if "lose-writer" in arguments.events:
        options.insert(0, "--standby-writers=1")
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, options)
        load_missing_ledger(cluster, arguments)
        if arguments.scan_cores:
            separate_cores(cluster, arguments.scan_cores)
        return 1 if run_main_job(cluster, arguments) else 0


if __name__ == "__main__":
    sys.exit(main())
