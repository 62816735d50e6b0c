"""Runs the main job: payments at a fixed rate beside scan clients, with every kind of check.

The payments first run alone, and again at the end, as the control for their latency.
"""

import argparse
import itertools
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from bench.analyst_mix.__main__ import load_missing_ledger, separate_cores
from bench.analyst_mix.agents import add_agent_options, run_agents
from bench.analyst_mix.checking import AnswerSample
from bench.analyst_mix.clients import Execution, print_executions, run_analysts
from bench.analyst_mix.queries import CLASS_WEIGHTS, load_templates
from bench.commits.runs import Transaction, group_by_interval
from bench.load import Load
from bench.main_job.events import EVENT_NAMES, Event, run_events
from bench.main_job.long_snapshot import LongSnapshot
from bench.main_job.report import (
    Interval,
    compute_p99,
    format_value,
    print_intervals,
    save_intervals,
)
from bench.main_job.resources import CpuMeter, measure_resources
from bench.main_job.writes import Writes, run_writes
from bench.measurement import StealMeter, format_latencies
from bench.options import add_ledger_options, create_parser
from bench.query_suite import start_cluster
from harness.cluster import Cluster

# pgbench needs a duration. The benchmark ends it earlier.
MAX_WRITE_SECONDS = 7 * 86400


class Run:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments = cluster, arguments
        self.start_time = time.time()
        self.steal_meter = StealMeter()
        self.cpu_meter = CpuMeter(cluster, "scan")
        self.long_snapshot = LongSnapshot()
        self.intervals: list[Interval] = []
        self.events: list[Event] = []
        self.executions: list[Execution] = []
        # The Unix times between which scan clients ran, and at which the last query ended.
        self.scan_start_time = self.scan_end_time = self.drain_end_time = 0.0

    def record_intervals(self, seconds: int) -> None:
        """Returns at the first end of an interval that is at least about `seconds` away."""
        length = self.arguments.interval
        end_count = round((time.time() + seconds - self.start_time) / length)
        while len(self.intervals) < end_count:
            end_time = self.start_time + (len(self.intervals) + 1) * length
            time.sleep(max(end_time - time.time(), 0))
            values = {"stolen %": self.steal_meter.take_fraction() * 100}
            values["scan cores"] = self.cpu_meter.take_seconds() / length
            self.intervals.append(Interval(end_time, values | measure_resources(self.cluster)))

    def run_phases(self, sample: AnswerSample) -> None:
        """The snapshot of `sample` starts after two thirds of the scans' time."""
        cluster, arguments, templates = self.cluster, self.arguments, load_templates()

        def collect_sample() -> None:
            time.sleep(arguments.seconds * 2 / 3)
            sample.collect_answers(templates)

        self.record_intervals(arguments.control_seconds)
        run_clients = run_agents if arguments.agent_rate else run_analysts
        with (
            run_clients(cluster, arguments, templates) as self.executions,
            ThreadPoolExecutor() as executor,
        ):
            self.scan_start_time = time.time()
            events = executor.submit(
                run_events, cluster, arguments.events, arguments.loans, arguments.seconds
            )
            samples = [executor.submit(collect_sample)] if arguments.check != "none" else []
            if seconds := arguments.seconds * arguments.snapshot_fraction:
                samples.append(executor.submit(self.long_snapshot.repeat_scan, cluster, seconds))
            self.record_intervals(arguments.seconds)
            while not events.done() or not all(task.done() for task in samples):
                self.record_intervals(arguments.interval)
            self.events, self.scan_end_time = events.result(), time.time()
            for task in samples:
                task.result()
        self.drain_end_time = time.time()
        self.record_intervals(arguments.control_seconds)

    def add_latencies(self, writes: Writes) -> None:
        """A query counts in the interval in which it started."""
        length = self.arguments.interval
        groups = group_by_interval(writes.transactions, self.start_time, length)
        start_counter = time.perf_counter() - (time.time() - self.start_time)
        for index, interval in enumerate(self.intervals):
            interval.values["commits/s"] = len(groups[index]) / writes.sampling_rate / length
            interval.values["commit p99"] = compute_commit_p99(groups[index])
            executions = [
                item
                for item in self.executions
                if (item.start_time - start_counter) // length == index
            ]
            for name in CLASS_WEIGHTS:
                interval.values[f"{name} p99"] = compute_p99(
                    item.milliseconds for item in executions if item.template.query_class == name
                )

    def print_summary(self, writes: Writes) -> None:
        clock_offset = time.time() - time.perf_counter()
        for label, start_time, end_time in [
            ("before scans", self.start_time, self.start_time + self.arguments.control_seconds),
            ("beside scans", self.scan_start_time, self.scan_end_time),
            ("after scans", self.drain_end_time, self.intervals[-1].end_time),
            *((event.name, event.start_time, event.end_time) for event in self.events),
        ]:
            selected = [
                item for item in writes.transactions if start_time <= item.end_time < end_time
            ]
            times = sorted([start_time, *(item.end_time for item in selected)])
            gap = max((later - earlier for earlier, later in itertools.pairwise(times)), default=0)
            scan_p99 = compute_p99(
                item.milliseconds
                for item in self.executions
                if start_time <= item.start_time + clock_offset < end_time
            )
            print(
                f"  commits, {label}, {end_time - start_time:.0f} s:"
                f" {len(selected) / writes.sampling_rate / (end_time - start_time):,.0f}/s,"
                f" p99 {compute_commit_p99(selected):.2f} ms, longest gap {gap:.2f} s;"
                f" scans: p99 {format_value(scan_p99)} ms"
            )
        if self.long_snapshot.milliseconds:
            print(f"  long snapshot: {format_latencies(self.long_snapshot.milliseconds)}")
        seconds = self.scan_end_time - self.scan_start_time
        report_options = {**vars(self.arguments), "interval": None, "seconds": seconds}
        print_executions(self.executions, argparse.Namespace(**report_options))
        print(f"  scan p99 {compute_p99(item.milliseconds for item in self.executions):.1f} ms")

    def list_unexpected_errors(self, writes: Writes) -> list[str]:
        """Only the loss of the writer may interrupt its clients. An idle client notices it late."""
        failovers = [event for event in self.events if event.name == "lose-writer"]
        return [
            message
            for client_start_time, error_time, message in writes.errors
            if not any(
                event.start_time <= error_time
                and (client_start_time < event.start_time or error_time <= event.end_time + 1)
                for event in failovers
            )
        ]


def compute_commit_p99(transactions: list[Transaction]) -> float:
    return compute_p99(transaction.latency_milliseconds for transaction in transactions)


def run_main_job(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Returns the number of failed queries, interrupted writes, and wrong or stale answers."""
    load = Load(arguments.loans, MAX_WRITE_SECONDS, arguments.write_clients, arguments.rate)
    with closing(AnswerSample(cluster, arguments)) as sample:
        with run_writes(cluster, load) as writes:
            time.sleep(arguments.warm_up_seconds)
            run = Run(cluster, arguments)
            run.run_phases(sample)
        run.add_latencies(writes)
        print_intervals(run.intervals, run.start_time)
        run.print_summary(writes)
        if arguments.output_dir:
            save_intervals(run.intervals, run.events, run.start_time, arguments.output_dir)
        problems = writes.checks.violations + run.list_unexpected_errors(writes)
        problems += sample.list_problems() if arguments.check != "none" else []
    print(
        f"  {writes.checks.check_count} checks of freshness and reconciliation,"
        f" {len(sample.answers)} answers checked, {len(problems)} problems"
    )
    for message in problems:
        print(f"    {message}")
    return len(problems) + sum(bool(execution.error) for execution in run.executions)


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
    add_option("--output-dir", type=Path, help="receives the intervals as JSON and as a plot")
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
