"""One pgbench run, with the completion time and latency of its transactions."""

import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from bench.load import Load
from bench.measurement import format_latencies
from harness.cluster import REPOSITORY_ROOT
from harness.ledger import WRITE_SCRIPTS, run_write_mix

ORDERS_DIRECTORY = REPOSITORY_ROOT / "bench" / "orders"
ORDER_SCRIPTS = (f"{ORDERS_DIRECTORY}/place_order.sql@70", f"{ORDERS_DIRECTORY}/ship_order.sql@30")
# Files here cause no writeback on the disk under test.
TMPFS_DIRECTORY = "/dev/shm"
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

    def list_latencies(self, start_time: float, end_time: float) -> list[float]:
        """Returns the sorted milliseconds of the transactions that ended in that period."""
        return sorted(
            transaction.latency_milliseconds
            for transaction in self.transactions
            if start_time <= transaction.end_time < end_time
        )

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


class TransactionLogs:
    """The log files that a running pgbench writes in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.offsets: Counter[Path] = Counter()
        self.transactions: list[Transaction] = []

    def read_transactions(self) -> list[Transaction]:
        """Returns the results of all earlier calls, followed by the new transactions."""
        for path in self.directory.iterdir():
            with path.open("rb") as lines:
                offset = lines.seek(self.offsets[path])
                for line in takewhile(lambda line: line.endswith(b"\n"), lines):
                    offset += len(line)
                    _, _, latency, _, seconds, microseconds, *_ = line.split()
                    end_time = int(seconds) + int(microseconds) / 1e6
                    self.transactions.append(Transaction(end_time, int(latency) / 1000))
            self.offsets[path] = offset
        return self.transactions


def get_sampling_rate(seconds: int) -> float:
    return min(MAX_UNSAMPLED_SECONDS / seconds, 1)


def run_pgbench(
    dsn: str,
    load: Load,
    scripts: Sequence[str] = WRITE_SCRIPTS,
    observe_run: Callable[[list[Transaction]], None] | None = None,
) -> Run:
    """The order book has as many customers as `load` has loans.

    `observe_run` gets the transactions so far, once a second.
    """
    with tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY) as log_directory:
        options = [
            *load.list_pgbench_options(),
            f"--define=customers={load.loan_count}",
            "--log",
            f"--log-prefix={log_directory}/log",
            f"--sampling-rate={get_sampling_rate(load.seconds)}",
        ]
        logs = TransactionLogs(Path(log_directory))
        with (
            ThreadPoolExecutor() as executor,
            run_write_mix(dsn, load.loan_count, *options, scripts=scripts) as write_mix,
        ):
            future = executor.submit(write_mix.wait_for_result)
            while observe_run and not future.done():
                wait([future], timeout=1)
                observe_run(logs.read_transactions())
            result = future.result()
        return Run(result.commit_count, result.commits_per_second, logs.read_transactions())
