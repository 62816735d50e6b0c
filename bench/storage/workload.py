"""The cluster, the key distributions and the timed runs that all storage benchmarks share."""

import math
import os
import re
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.commits.runs import Transaction, run_pgbench
from bench.load import Load
from bench.measurement import get_percentile, read_cpu_seconds
from bench.scale_out.objects import REQUEST_LOG_FILTER
from harness.cluster import Cluster, run_temporary_cluster
from harness.ledger import LEDGER_DIRECTORY, QUERIES, load_ledger, read_text_rows

MIB = 1 << 20
SHARED_BUFFERS_FRACTION = 1 / 16
# Sixteen nodes with the default page_cache_mib have this share of a 2 TB ledger.
PAGE_CACHE_FRACTION = 0.002
LOAN_EXPRESSIONS = {
    "uniform": "random(1, :loans)",
    # The newest 10% of the loans get 86% of the transactions.
    "skewed": ":loans + 1 - random_exponential(1, :loans, 20.0)",
}
WRITE_MIX = {"payment": 80, "state_change": 20}
POINT_READS = {"balance_read": 1}
SAMPLE_INTERVAL_SECONDS = 0.1
ACTIVITY_QUERY = """
    SELECT CASE backend_type WHEN 'client backend' THEN coalesce(wait_event, 'CPU') ELSE query END
    FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"""


@dataclass(frozen=True)
class Ledger:
    cluster: Cluster
    loan_count: int
    # Tables and indexes, as PostgreSQL counts them after loading.
    size_mib: float
    script_directory: Path

    def list_pids(self, role: str) -> list[int]:
        return [node.pid for node in self.cluster.list_nodes(role) if node.pid]

    def read_cpu_seconds(self, role: str) -> float:
        return read_cpu_seconds(self.list_pids(role))

    def set_cache_ratio(self, ratio: float, *options: str) -> None:
        """Restarts the cluster with disk caches that total `ratio` times the current data.

        The writer has no disk cache, unless `options` of `local up` give it one.
        """
        share_mib = measure_size_mib(self.cluster) / len(self.cluster.list_nodes("storage"))
        self.cluster.stop()
        self.cluster.start(
            f"--set=shared_buffers={int(self.size_mib * SHARED_BUFFERS_FRACTION * 1024)}kB",
            f"--config=storage.disk_cache_mib={int(share_mib * ratio)}",
            f"--config=storage.page_cache_mib={math.ceil(share_mib * PAGE_CACHE_FRACTION)}",
            "--set=lakeshared.disk_cache_size=0",
            *options,
        )

    def run_clients(
        self,
        weights: dict[str, int],
        keys: str,
        seconds: int,
        client_count: int,
        rate: int | None = None,
    ) -> list[Transaction]:
        """Runs the ledger's scripts in `weights`, with loans from the distribution `keys`."""
        scripts = []
        for name, weight in weights.items():
            text = (LEDGER_DIRECTORY / f"{name}.sql").read_text()
            path = self.script_directory / f"{name}-{keys}.sql"
            path.write_text(re.sub(r"(?<=\\set loan_id ).*", LOAN_EXPRESSIONS[keys], text))
            scripts.append(f"{path}@{weight}")
        load = Load(self.loan_count, seconds, client_count, rate)
        return run_pgbench(self.cluster.dsn, load, scripts).transactions

    def sample_activity(self, end_time: float) -> str:
        """Returns the mean number of backends in the two commonest waits, and in autovacuum."""
        counts, sample_count = Counter[str](), 0
        with self.cluster.connect() as connection:
            while time.time() < end_time:
                counts.update(name for (name,) in connection.execute(ACTIVITY_QUERY))
                sample_count += 1
                sleep_until(min(time.time() + SAMPLE_INTERVAL_SECONDS, end_time))
        return ", ".join(
            f"{name} {count / sample_count:.1f}"
            for rank, (name, count) in enumerate(counts.most_common())
            if rank < 2 or name.startswith("autovacuum")
        )

    def check_reconciliation(self) -> None:
        with self.cluster.connect(columnar="off") as connection:
            rows = read_text_rows(connection, QUERIES["reconciliation"])
        if rows != [[b"0.00"]]:
            raise RuntimeError(f"the reconciliation through pages returned {rows}")

    def count_remote_reads(self) -> int:
        """Returns the number of page reads so far that waited for the object store."""
        reports = self.cluster.get_node_reports().values()
        caches = [report["shards"][0]["cache"] for report in reports if report.get("shards")]
        return sum(cache["remote_read_count"] for cache in caches)

    def count_store_requests(self, key_pattern: str) -> int:
        """Returns the number of GET requests so far whose key matches `key_pattern`."""
        pattern = f'"method":"GET","key":"[^"]*({key_pattern})"'
        return len(re.findall(pattern, self.cluster.read_log("store")))


@contextmanager
def run_ledger(loan_count: int, options: Sequence[str]) -> Iterator[Ledger]:
    """Yields a loaded and imaged ledger. The caller then sets its cache ratio."""
    os.environ["LAKESHARED_LOG"] = REQUEST_LOG_FILTER
    defaults = ["--scan-nodes=1", "--config=log_format=json", "--set=shared_buffers=1GB"]
    with (
        run_temporary_cluster(*defaults, *options) as cluster,
        tempfile.TemporaryDirectory() as script_directory,
    ):
        load_ledger(cluster.dsn, loan_count, loan_count // 4)
        cluster.flush(image_all_stripes=True)
        yield Ledger(cluster, loan_count, measure_size_mib(cluster), Path(script_directory))


def measure_size_mib(cluster: Cluster) -> float:
    [(byte_count,)] = cluster.query("SELECT pg_database_size(current_database())")
    return int(byte_count) / MIB


def count_threads(pids: list[int]) -> int:
    return sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids)


def select_interval(
    transactions: list[Transaction], start_time: float, seconds: float
) -> list[Transaction]:
    return [item for item in transactions if start_time <= item.end_time < start_time + seconds]


def compute_p99(transactions: list[Transaction]) -> float:
    """Returns milliseconds, or infinity if no transaction finished."""
    latencies = sorted(item.latency_milliseconds for item in transactions)
    return get_percentile(latencies, 99) if latencies else math.inf


def sleep_until(end_time: float) -> None:
    time.sleep(max(end_time - time.time(), 0))
