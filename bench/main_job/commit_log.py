"""Statistics of pgbench's sampled transaction log.

Another process parses the log, because that work and its garbage would delay the scan clients.
"""

import functools
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.commits.runs import TransactionLogs
from bench.measurement import compute_p99


@dataclass(frozen=True)
class CommitStatistics:
    commits_per_second: float
    p99_milliseconds: float
    # The longest time without a sampled commit.
    gap_seconds: float


open_logs = functools.cache(TransactionLogs)


def compute_statistics(
    directory: Path, sampling_rate: float, start_time: float, end_time: float
) -> CommitStatistics:
    transactions = open_logs(directory).read_transactions()
    selected = [item for item in transactions if start_time <= item.end_time < end_time]
    times = sorted([start_time, *(item.end_time for item in selected), end_time])
    return CommitStatistics(
        len(selected) / sampling_rate / (end_time - start_time),
        compute_p99(item.latency_milliseconds for item in selected),
        max(later - earlier for earlier, later in itertools.pairwise(times)),
    )


class CommitLog:
    def __init__(self, directory: Path, sampling_rate: float) -> None:
        self.directory, self.sampling_rate = directory, sampling_rate
        self.executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

    def close(self) -> None:
        self.executor.shutdown()

    def read_statistics(self, start_time: float, end_time: float) -> CommitStatistics:
        """Covers the commits between two Unix times that pgbench has flushed to its log."""
        arguments = (self.directory, self.sampling_rate, start_time, end_time)
        return self.executor.submit(compute_statistics, *arguments).result()
