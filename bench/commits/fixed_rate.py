"""A long open-loop run, in which a latency counts from the transaction's scheduled start."""

import shutil
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

from bench.commits.runs import Transaction, format_transactions, run_pgbench
from bench.load import Load
from bench.measurement import StealMeter
from harness.cluster import Cluster
from harness.ledger import FreshnessChecker

MIN_REPORT_COUNT = 5
MAX_REPORT_SECONDS = 60
MAINTENANCE_SQL = """
    SELECT (SELECT num_timed + num_requested FROM pg_stat_checkpointer),
           sum(autovacuum_count), min(relfrozenxid::text::bigint)
    FROM pg_stat_user_tables JOIN pg_class ON oid = relid
    WHERE relid IN ('loans'::regclass, 'payments'::regclass)"""


def read_available_memory_gib() -> int:
    fields = Path("/proc/meminfo").read_text().split()
    return int(fields[fields.index("MemAvailable:") + 1]) >> 20


def list_images(cluster: Cluster) -> set[Path]:
    return {path for table in ["loans", "payments"] for path in cluster.list_parquet_files(table)}


class ProgressReport:
    """Prints the latencies and the highest lags, in WAL, of each interval."""

    def __init__(self, cluster: Cluster, interval_seconds: float) -> None:
        self.cluster = cluster
        self.interval_seconds = interval_seconds
        self.images = list_images(cluster)
        self.lags: Counter[str] = Counter()
        self.problems: Counter[str] = Counter()
        self.steal_meter = StealMeter()
        self.reported_count = 0
        self.start_time = time.monotonic()
        self.report_time = self.start_time + interval_seconds

    def sample_nodes(self) -> None:
        for name, report in self.cluster.get_node_reports().items():
            self.lags |= Counter({report["role"]: report["applied_lag_bytes"] or 0})
            self.lags |= Counter(unpublished=report["published_lag_bytes"] or 0)
            if report["problem"]:
                self.problems[f"{name}: {report['problem']}"] += 1

    def observe_run(self, transactions: list[Transaction]) -> None:
        self.sample_nodes()
        if time.monotonic() < self.report_time:
            return
        lags = (
            f"{name} {self.lags[name] / 2**20:.1f}" for name in ["storage", "scan", "unpublished"]
        )
        print(
            f"  {self.report_time - self.start_time:4.0f} s:"
            f" {format_transactions(transactions[self.reported_count :])};"
            f" lag in MiB: {', '.join(lags)}; {self.steal_meter.take_fraction():.1%} stolen;"
            f" free GiB: disk {shutil.disk_usage(self.cluster.directory).free >> 30},"
            f" memory {read_available_memory_gib()}",
            flush=True,
        )
        for problem, sample_count in self.problems.items():
            print(f"    {problem} ({sample_count} samples)")
        self.problems.clear()
        self.images |= list_images(self.cluster)
        self.lags.clear()
        self.reported_count = len(transactions)
        self.report_time += self.interval_seconds


def measure_sustained_rate(cluster: Cluster, load: Load) -> None:
    """The first check makes the scan nodes load the tables, so that they apply every change."""
    with closing(FreshnessChecker(cluster)) as checker:
        violations = checker.find_violations()
        [start_counts] = cluster.query(MAINTENANCE_SQL)
        progress = ProgressReport(cluster, min(load.seconds / MIN_REPORT_COUNT, MAX_REPORT_SECONDS))
        start_image_count = len(progress.images)
        run = run_pgbench(cluster.dsn, load, observe_run=progress.observe_run)
        print(f"  total: {run.commit_count:,} commits, {run.format_summary()}", flush=True)
        [end_counts] = cluster.query(MAINTENANCE_SQL)
        checkpoint_count, vacuum_count, xid_count = (
            end - start for start, end in zip(start_counts, end_counts, strict=True)
        )
        print(
            f"  {checkpoint_count} checkpoints, {vacuum_count} autovacuums,"
            f" {len(progress.images) - start_image_count} new Parquet images,"
            f" relfrozenxid advanced by {xid_count:,}",
            flush=True,
        )
        checker.commit_payment()
        if violations := violations + checker.find_violations():
            raise RuntimeError(f"wrong answers: {violations}")
        print("  a scan reconciles the ledger")
