"""The phases of one run, and their measurements."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

from bench.analyst_mix.agents import run_agents
from bench.analyst_mix.checking import AnswerSample
from bench.analyst_mix.clients import Execution, print_executions, run_analysts
from bench.analyst_mix.queries import CLASS_WEIGHTS, load_templates
from bench.main_job import report
from bench.main_job.events import Event, run_events
from bench.main_job.long_snapshot import LongSnapshot
from bench.main_job.resources import CpuMeter, measure_resources
from bench.main_job.writes import Writes
from bench.measurement import StealMeter, compute_p99, format_latencies
from harness.cluster import Cluster

# Each thread of pgbench buffers about a second of its log at the default rate.
LOG_DELAY_SECONDS = 2


class Run:
    """Times are Unix times, except those of executions."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace, writes: Writes) -> None:
        self.cluster, self.arguments, self.writes = cluster, arguments, writes
        self.start_time, self.start_counter = time.time(), time.perf_counter()
        self.steal_meter = StealMeter()
        self.cpu_meter = CpuMeter(cluster, "scan")
        self.long_snapshot = LongSnapshot()
        self.intervals: list[report.Interval] = []
        self.events: list[Event] = []
        self.executions: list[Execution] = []
        self.task_errors: list[str] = []
        # Scan clients ran between the first two, and their last query ended at the third.
        self.scan_start_time = self.scan_end_time = self.drain_end_time = 0.0

    def list_executions(self, start_time: float, end_time: float) -> list[Execution]:
        """Returns the queries that ended in that period."""
        offset = self.start_time - self.start_counter
        return [
            item
            for item in self.executions
            if start_time <= item.start_time + item.milliseconds / 1000 + offset < end_time
        ]

    def measure_latencies(self, start_time: float, end_time: float) -> dict[str, float]:
        commits = self.writes.log.read_statistics(start_time, end_time)
        executions = self.list_executions(start_time, end_time)
        waits = (item.wait_milliseconds["freshness wait"] for item in executions if not item.error)
        return {
            "commits/s": commits.commits_per_second,
            "commit p99": commits.p99_milliseconds,
            "queries/s": len(executions) / (end_time - start_time),
            "failed": sum(bool(item.error) for item in executions),
            "wait p99": compute_p99(waits),
        } | {
            f"{name} p99": compute_p99(
                item.milliseconds for item in executions if item.template.query_class == name
            )
            for name in CLASS_WEIGHTS
        }

    def record_intervals(self, seconds: int) -> None:
        """Returns at the first end of an interval that is at least about `seconds` away."""
        length = self.arguments.interval
        end_count = round((time.time() + seconds - self.start_time) / length)
        while len(self.intervals) < end_count:
            end_time = self.start_time + (len(self.intervals) + 1) * length
            time.sleep(max(end_time - time.time(), 0))
            values = {"stolen %": self.steal_meter.take_fraction() * 100}
            values["scan cores"] = self.cpu_meter.take_seconds() / length
            values |= measure_resources(self.cluster)
            time.sleep(max(end_time + min(LOG_DELAY_SECONDS, length / 4) - time.time(), 0))
            values |= self.measure_latencies(end_time - length, end_time)
            self.intervals.append(report.Interval(end_time, values))
            report.print_interval(self.intervals[-1], self.start_time)
            if self.arguments.output_dir:
                report.save_intervals(self.intervals, self.start_time, self.arguments.output_dir)

    def run_phases(self, sample: AnswerSample) -> None:
        """The snapshot of `sample` starts after the events and two thirds of the scans' time."""
        cluster, arguments, templates = self.cluster, self.arguments, load_templates()

        def run_events_and_collect_sample() -> None:
            for event in run_events(cluster, arguments.events, arguments.loans, arguments.seconds):
                self.events.append(event)
            if arguments.check != "none":
                time.sleep(max(self.scan_start_time + arguments.seconds * 2 / 3 - time.time(), 0))
                sample.collect_answers(templates)

        report.print_header()
        self.record_intervals(arguments.control_seconds)
        run_clients = run_agents if arguments.agent_rate else run_analysts
        with (
            run_clients(cluster, arguments, templates) as self.executions,
            ThreadPoolExecutor() as executor,
        ):
            self.scan_start_time = time.time()
            tasks = {"the events or the sample": executor.submit(run_events_and_collect_sample)}
            if seconds := arguments.seconds * arguments.snapshot_fraction:
                task = executor.submit(self.long_snapshot.repeat_scan, cluster, seconds)
                tasks["the long snapshot"] = task
            self.record_intervals(arguments.seconds)
            while not all(task.done() for task in tasks.values()):
                self.record_intervals(arguments.interval)
            self.scan_end_time = time.time()
            for name, task in tasks.items():
                if error := task.exception():
                    self.task_errors.append(f"{name} failed: {error!r}")
        self.drain_end_time = time.time()
        self.record_intervals(arguments.control_seconds)

    def print_summary(self) -> None:
        for label, start_time, end_time in [
            ("before scans", self.start_time, self.start_time + self.arguments.control_seconds),
            ("beside scans", self.scan_start_time, self.scan_end_time),
            ("after scans", self.drain_end_time, self.intervals[-1].end_time),
            *((event.name, event.start_time, event.end_time) for event in self.events),
        ]:
            commits = self.writes.log.read_statistics(start_time, end_time)
            executions = self.list_executions(start_time, end_time)
            scan_p99 = compute_p99(item.milliseconds for item in executions)
            print(
                f"  commits, {label}, {end_time - start_time:.0f} s:"
                f" {commits.commits_per_second:,.0f}/s, p99 {commits.p99_milliseconds:.2f} ms,"
                f" longest gap {commits.gap_seconds:.2f} s;"
                f" scans: p99 {report.format_value(scan_p99)} ms"
            )
        if self.long_snapshot.milliseconds:
            print(f"  long snapshot: {format_latencies(self.long_snapshot.milliseconds)}")
        seconds = self.scan_end_time - self.scan_start_time
        report_options = {**vars(self.arguments), "interval": None, "seconds": seconds}
        print_executions(self.executions, argparse.Namespace(**report_options))
        scan_p99 = compute_p99(item.milliseconds for item in self.executions)
        print(f"  scan p99 {scan_p99:.1f} ms", flush=True)

    def list_problems(self) -> list[str]:
        """Only the loss of the writer may interrupt its clients."""
        failovers = [event for event in self.events if event.name == "lose-writer"]
        write_errors = [
            message
            for error_time, message in self.writes.errors
            if not any(event.start_time <= error_time <= event.end_time + 1 for event in failovers)
        ]
        wrong_answers = self.writes.checks.violations + self.long_snapshot.problems
        return wrong_answers + write_errors + self.task_errors
