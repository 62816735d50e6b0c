"""Runs the analyst mix under write load, on a deployed cluster or on a local one."""

import argparse
import os
import random
import statistics
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

from bench.analyst_mix.agents import add_agent_options, run_agents
from bench.analyst_mix.cache_overhead import measure_bulk_updates, measure_unique_queries
from bench.analyst_mix.checking import AnswerSample
from bench.analyst_mix.clients import connect_analyst, print_executions, run_analysts, time_query
from bench.analyst_mix.queries import CLASS_WEIGHTS, Template, load_templates
from bench.analyst_mix.repeats import measure_repeats
from bench.analyst_mix.round_trips import measure_round_trips
from bench.commits.cpu_placement import split_cpus
from bench.commits.runs import format_transactions, group_by_interval, run_pgbench
from bench.load import Measurements, run_checker
from bench.measurement import read_cpu_seconds, report_core_usage
from bench.options import add_analyst_options, add_ledger_options, create_parser
from bench.query_suite import pin_nodes, start_cluster
from bench.scale_out.commits import build_write_load, measure_commits
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster, list_process_tree, open_deployed_cluster

# The sample's snapshot is taken after this share of the run, so that it has a tail of writes.
SAMPLE_START_FRACTION = 0.25
# The writes get this long to warm up, and the analysts to connect or to finish.
PHASE_GAP_SECONDS = 15


def list_scan_pids(cluster: Cluster, arguments: argparse.Namespace) -> list[int]:
    nodes = [] if arguments.cluster else cluster.list_nodes("scan")
    return [pid for node in nodes if node.pid for pid in list_process_tree(node.pid)]


def measure_alone(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> int:
    """Times each template with one client. Its first run, which loads columns, does not count."""
    failure_count = 0
    classes = [template.query_class for template in templates]
    mean_cpu_seconds = 0.0
    with connect_analyst(cluster, arguments) as connection:
        for template in templates:
            generator = random.Random(f"{arguments.seed} {template.name}")
            queries = [
                template.draw_query(generator, arguments.loans) for _ in range(arguments.runs)
            ]
            if error := time_query(connection, template, queries[0]).error:
                print(f"  {template.query_class:9} {template.name:28} FAILED: {error}")
                failure_count += 1
                continue
            if pids := list_scan_pids(cluster, arguments):
                pids.append(connection.info.backend_pid)
            start_cpu_seconds = read_cpu_seconds(pids)
            runs = [time_query(connection, template, sql) for sql in queries]
            cpu_seconds = (read_cpu_seconds(pids) - start_cpu_seconds) / len(runs)
            share = CLASS_WEIGHTS[template.query_class] / classes.count(template.query_class) / 100
            mean_cpu_seconds += cpu_seconds * share
            failure_count += sum(bool(run.error) for run in runs)
            print(
                f"  {template.query_class:9} {template.name:28}"
                f" {statistics.median(run.milliseconds for run in runs):9.1f} ms"
                + (f" {cpu_seconds * 1000:9.0f} ms of CPU" if pids else "")
            )
    if not arguments.cluster:
        print(f"  these add {mean_cpu_seconds:.3f} core-seconds to the mix's mean query")
    return failure_count


def measure_writes(cluster: Cluster, arguments: argparse.Namespace, _: Sequence[Template]) -> int:
    """The control: the same writes without any scan."""
    return measure_commits(cluster, arguments)


def measure_analysts(
    cluster: Cluster,
    arguments: argparse.Namespace,
    templates: Sequence[Template],
    wait_for_end: Callable[[], object],
) -> int:
    checks, is_done = Measurements(), threading.Event()
    run_clients = run_agents if arguments.agent_rate else run_analysts
    with closing(AnswerSample(cluster, arguments)) as sample:

        def collect_sample() -> None:
            if arguments.check != "none":
                time.sleep(arguments.seconds * SAMPLE_START_FRACTION)
                sample.collect_answers(templates)

        with (
            ThreadPoolExecutor() as executor,
            run_clients(cluster, arguments, templates) as executions,
        ):
            print(f"  started at {time.strftime('%T')}")
            checkers = [
                executor.submit(collect_sample),
                executor.submit(run_checker, cluster, is_done, checks),
            ]
            try:
                wait_for_end()
            finally:
                is_done.set()
        print_executions(executions, arguments)
        for checker in checkers:
            checker.result()
        problems = checks.violations + (sample.list_problems() if arguments.check != "none" else [])
    print(
        f"  {checks.check_count} checks of freshness and reconciliation,"
        f" {len(sample.answers)} answers checked, {len(problems)} problems"
    )
    for message in problems:
        print(f"    {message}")
    return len(problems) + sum(bool(execution.error) for execution in executions)


def measure_mix(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> int:
    """The analysts stop before pgbench's log is parsed, which would delay their threads."""
    with ThreadPoolExecutor() as executor:
        writes = []

        def write_and_wait() -> None:
            writes.append(executor.submit(measure_commits, cluster, arguments))
            time.sleep(arguments.seconds)

        return measure_analysts(cluster, arguments, templates, write_and_wait) + writes[0].result()


def measure_phases(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> int:
    """Alternates phases without and with analysts under one pgbench run."""
    start_times: list[float] = []

    def wait_for_phase() -> None:
        start_times.append(time.time())
        time.sleep(arguments.seconds)

    seconds = arguments.phases * (arguments.seconds + PHASE_GAP_SECONDS) + PHASE_GAP_SECONDS
    load, problem_count = replace(build_write_load(arguments), seconds=seconds), 0
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(run_pgbench, cluster.dsn, load)
        time.sleep(PHASE_GAP_SECONDS)
        for index in range(arguments.phases):
            if index % 2:
                problem_count += measure_analysts(cluster, arguments, templates, wait_for_phase)
            else:
                wait_for_phase()
        if writes.done():
            print("  INVALID: the writes ended before the last phase")
            problem_count += 1
    run = writes.result()
    print(f"  writes: {run.format_summary()}")
    for index, start_time in enumerate(start_times):
        transactions = group_by_interval(run.transactions, start_time, arguments.seconds)[0]
        rate = len(transactions) / len(run.transactions) * run.commit_count / arguments.seconds
        label = "with" if index % 2 else "without"
        print(f"  writes {label} analysts: {rate:,.0f}/s, {format_transactions(transactions)}")
    return problem_count


# Each returns the number of failed queries and wrong or stale answers.
SCENARIOS = {
    "alone": measure_alone,
    "writes": measure_writes,
    "mix": measure_mix,
    "phases": measure_phases,
    "repeats": measure_repeats,
    "no-repeats": measure_unique_queries,
    "bulk-updates": measure_bulk_updates,
    "round-trips": measure_round_trips,
}


def parse_arguments(templates: Sequence[Template]) -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser("python -m bench.analyst_mix", __doc__)
    add_ledger_options(parser, row_count=2_000_000, rate=2000)
    add_analyst_options(parser, list(CLASS_WEIGHTS))
    add_agent_options(parser)
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), help="run in the given order")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    add_option("--scan-cores", type=int, default=0, help="cores for local scan nodes and readers")
    add_option("--partitioned", action="store_true", help="load payments into monthly partitions")
    add_option("--seconds", type=int, default=120, help="duration of `writes`, `mix` or a phase")
    add_option("--phases", type=int, default=4, help="number of phases in `phases`")
    add_option("--timeout-seconds", type=int, default=90, help="their statement_timeout")
    add_option("--mode", default="auto", help="their lakeshared.columnar")
    names = [template.name for template in templates]
    add_option("--templates", nargs="+", choices=names, metavar="NAME")
    add_option("--skip-held-out", action="store_true", help="for runs that guide tuning")
    add_option("--runs", type=int, default=3, help="timed runs of each template")
    add_option("--commits", type=int, default=400_000, help="before each run in `repeats`")
    add_option(
        "--check",
        choices=["pages", "duckdb", "none"],
        default="duckdb",
        help="what computes the expected answers: PostgreSQL, or DuckDB on a copy of the pages",
    )
    add_option("--by-template", action="store_true", help="also print each template's latencies")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.cluster and cluster_options:
        parser.error(f"unrecognized arguments: {' '.join(cluster_options)}")
    if min(arguments.runs, arguments.clients, arguments.write_clients, arguments.seconds) < 1:
        parser.error("--runs, --clients, --write-clients and --seconds must be positive")
    if not 0 <= arguments.scan_cores < len(os.sched_getaffinity(0)):
        parser.error("--scan-cores must be below the number of cores")
    return arguments, cluster_options


def separate_cores(cluster: Cluster, scan_core_count: int) -> dict[str, list[int]]:
    """Moves the scan nodes and readers to their own cores, and all else to the others."""
    groups = dict(zip(["application", "scan"], split_cpus(scan_core_count), strict=True))
    os.sched_setaffinity(0, groups["application"])
    pin_nodes(cluster, [], groups["application"])
    pin_nodes(cluster, ["scan", "reader"], groups["scan"])
    return groups


def load_missing_ledger(cluster: Cluster, arguments: argparse.Namespace) -> None:
    if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
        start_time = time.monotonic()
        counts = (arguments.loans, arguments.payments)
        load_ledger_concurrently(cluster.dsn, *counts, arguments.seed, arguments.partitioned)
        print(f"Loaded the ledger in {time.monotonic() - start_time:.0f} s")
    with cluster.connect(columnar="off") as connection:
        [(arguments.loans,)] = connection.execute("SELECT max(loan_id) FROM loans")


def main() -> int:
    templates = load_templates()
    arguments, cluster_options = parse_arguments(templates)
    templates = [
        template
        for template in templates
        if template.query_class in arguments.classes
        and (not arguments.templates or template.name in arguments.templates)
        and not (template.is_held_out and arguments.skip_held_out)
    ]
    if not templates:
        sys.exit("no template matches --classes, --templates and --skip-held-out")
    with ExitStack() as stack:
        if arguments.cluster:
            cluster = open_deployed_cluster(arguments.cluster)
        else:
            options = ["--retention=30s", "--readers=1", *cluster_options]
            cluster = start_cluster(stack, arguments.data_dir, options)
        load_missing_ledger(cluster, arguments)
        groups = separate_cores(cluster, arguments.scan_cores) if arguments.scan_cores else {}
        problem_count = 0
        for name in arguments.scenarios:
            print(f"{name}: {arguments.loans:,} loans")
            with report_core_usage(groups):
                problem_count += SCENARIOS[name](cluster, arguments, templates)
    return 1 if problem_count else 0


if __name__ == "__main__":
    sys.exit(main())
