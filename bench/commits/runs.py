"""One pgbench run, with the completion time and latency of its transactions."""

import tempfile
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.load import Load
from bench.measurement import format_latencies
from harness.cluster import REPOSITORY_ROOT
from harness.ledger import WRITE_SCRIPTS, run_write_mix

ORDERS_DIRECTORY = REPOSITORY_ROOT / "bench" / "orders"
ORDER_SCRIPTS = (f"{ORDERS_DIRECTORY}/place_order.sql@70", f"{ORDERS_DIRECTORY}/ship_order.sql@30")
# A run that is longer than this logs a random sample of its transactions.
MAX_UNSAMPLED_SECONDS = 60


@dataclass(frozen=True, slots=True)
class Transaction:
    # Seconds since the Unix epoch.
    end_time: float
    # At a fixed rate, it counts from the transaction's scheduled start.
    latency_milliseconds: float


@dataclass(frozen=True)
class Run:
    commit_count: int
    commits_per_second: float
    transactions: list[Transaction]

    def format_summary(self) -> str:
        return f"{self.commits_per_second:,.0f}/s, {format_transactions(self.transactions)}"


def format_transactions(transactions: Iterable[Transaction]) -> str:
    return format_latencies(transaction.latency_milliseconds for transaction in transactions)


def group_by_interval(
    transactions: Iterable[Transaction], start_time: float, interval_seconds: float
) -> dict[int, list[Transaction]]:
    """Index 0 starts at `start_time`. The list of an interval without commits is empty."""
    groups = defaultdict(list)
    for transaction in transactions:
        groups[int((transaction.end_time - start_time) // interval_seconds)].append(transaction)
    return groups


def read_transaction_logs(directory: Path) -> list[Transaction]:
    transactions = []
    for path in directory.iterdir():
        with path.open() as lines:
            for line in lines:
                _, _, latency, _, seconds, microseconds, *_ = line.split()
                end_time = int(seconds) + int(microseconds) / 1e6
                transactions.append(Transaction(end_time, int(latency) / 1000))
    return transactions


def run_pgbench(dsn: str, load: Load, scripts: Sequence[str] = WRITE_SCRIPTS) -> Run:
    """The order book has as many customers as `load` has loans."""
    with tempfile.TemporaryDirectory() as log_directory:
        options = [
            *load.list_pgbench_options(),
            f"--define=customers={load.loan_count}",
            "--log",
            f"--log-prefix={log_directory}/log",
            f"--sampling-rate={min(MAX_UNSAMPLED_SECONDS / load.seconds, 1)}",
        ]
        with run_write_mix(dsn, load.loan_count, *options, scripts=scripts) as write_mix:
            result = write_mix.wait_for_result()
        transactions = read_transaction_logs(Path(log_directory))
    return Run(result.commit_count, result.commits_per_second, transactions)
