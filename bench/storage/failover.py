"""A failover at peak traffic, with small shared buffers and storage caches."""

import argparse

from bench.commits.failures import measure_writer_failure
from bench.commits.runs import run_pgbench
from bench.load import Load
from bench.storage.headroom import STORAGE_CACHE_RATIO
from bench.storage.workload import Ledger


def measure_failover(ledger: Ledger, arguments: argparse.Namespace) -> None:
    """The writer and the standby must fill their disk caches within --warm-up-seconds."""
    for _ in range(arguments.rounds):
        ledger.set_cache_ratio(
            STORAGE_CACHE_RATIO, "--set=lakeshared.disk_cache_size=-1", "--standby-writers=1"
        )
        count, client_count = ledger.loan_count, arguments.clients
        warm_up = Load(count, arguments.warm_up_seconds, client_count, arguments.rate)
        run_pgbench(ledger.cluster.dsn, warm_up)
        measure_writer_failure(ledger.cluster, Load(count, arguments.seconds, client_count, None))
