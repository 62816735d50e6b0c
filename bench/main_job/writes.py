"""Payments at a fixed rate, and freshness checks. Both continue through a writer's failover."""

import itertools
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from bench.commits.runs import TMPFS_DIRECTORY
from bench.load import Load, Measurements, run_checker
from bench.main_job.commit_log import CommitLog
from harness.cluster import Cluster
from harness.ledger import run_write_mix

LOGGED_TRANSACTIONS_PER_SECOND = 1000
POLL_INTERVAL_SECONDS = 0.1


@dataclass
class Writes:
    log: CommitLog
    # The Unix times at which pgbench or the checker ended with an error, and the errors.
    errors: list[tuple[float, str]] = field(default_factory=list)
    checks: Measurements = field(default_factory=Measurements)


@contextmanager
def run_writes(cluster: Cluster, load: Load) -> Iterator[Writes]:
    sampling_rate = min(LOGGED_TRANSACTIONS_PER_SECOND / (load.write_rate or 1), 1)
    is_done = threading.Event()

    def repeat_pgbench(log_directory: str) -> None:
        options = [*load.list_pgbench_options(), "--log", f"--sampling-rate={sampling_rate}"]
        for index in itertools.count():
            log_option = f"--log-prefix={log_directory}/{index}"
            with run_write_mix(cluster.dsn, load.loan_count, *options, log_option) as write_mix:
                while write_mix.is_running():
                    if is_done.wait(POLL_INTERVAL_SECONDS):
                        return
                try:
                    write_mix.wait_for_result()
                except RuntimeError as error:
                    writes.errors.append((time.time(), str(error)))

    def repeat_checker() -> None:
        while not is_done.wait(POLL_INTERVAL_SECONDS):
            try:
                run_checker(cluster, is_done, writes.checks)
            except psycopg.Error as error:
                writes.errors.append((time.time(), f"freshness check: {error}"))

    with (
        tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY) as log_directory,
        closing(CommitLog(Path(log_directory), sampling_rate)) as log,
        ThreadPoolExecutor() as executor,
    ):
        writes = Writes(log)
        tasks = [executor.submit(repeat_pgbench, log_directory), executor.submit(repeat_checker)]
        try:
            yield writes
        finally:
            is_done.set()
    for task in tasks:
        task.result()
