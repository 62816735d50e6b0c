"""Latency and throughput while a node fails at peak traffic."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

from bench.commits.runs import format_transactions, group_by_interval, run_pgbench
from bench.load import Load
from bench.measurement import get_percentile
from harness.cluster import Cluster
from harness.ledger import run_write_mix
from harness.writer import get_active_writer, pause_processes, query_when_available

# A node fails after the first third of a run, and returns after the second.
PHASE_SECONDS = 5
RECOVERY_SECONDS = 30
RECOVERED_FRACTION = 0.9


def measure_node_failure(cluster: Cluster, load: Load, name: str, is_pause: bool) -> None:
    pid = cluster.get_node(name).pid
    assert pid is not None
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_pgbench, cluster.dsn, replace(load, seconds=3 * PHASE_SECONDS))
        time.sleep(PHASE_SECONDS)
        failure_time = time.time()
        with ExitStack() as stack:
            if is_pause:
                stack.enter_context(pause_processes([pid]))
            else:
                os.kill(pid, signal.SIGKILL)
                stack.callback(cluster.start_node, name)
            time.sleep(PHASE_SECONDS)
    transactions = [t for t in future.result().transactions if t.end_time >= failure_time]
    highest_p99 = max(
        get_percentile(sorted(transaction.latency_milliseconds for transaction in group), 99)
        for group in group_by_interval(transactions, failure_time, 1).values()
    )
    print(
        f"  {'pause' if is_pause else 'kill'} {name}: {future.result().commits_per_second:,.0f}/s;"
        f" afterwards {format_transactions(transactions)}, worst 1 s p99 {highest_p99:.1f} ms"
    )


def measure_node_failures(cluster: Cluster, load: Load) -> None:
    for name in ["log1", "storage1"]:
        for is_pause in [True, False]:
            measure_node_failure(cluster, load, name, is_pause)


def measure_writer_failure(cluster: Cluster, load: Load) -> None:
    """Clients connect again as soon as a standby has committed."""
    peak_rate = run_pgbench(cluster.dsn, load).commits_per_second
    with cluster.connect() as connection:
        name = get_active_writer(cluster, connection)
    with run_write_mix(cluster.dsn, load.loan_count, *load.list_pgbench_options()):
        time.sleep(load.seconds / 2)
        failure_time = time.time()
        cluster.kill_nodes(name)
    query_when_available(cluster, "UPDATE loans SET balance = balance WHERE loan_id = 1")
    first_commit_seconds = time.time() - failure_time
    run = run_pgbench(cluster.dsn, replace(load, seconds=RECOVERY_SECONDS))
    groups = group_by_interval(run.transactions, failure_time, 1)
    fractions = [len(groups[second]) / peak_rate for second in range(RECOVERY_SECONDS)]
    recovery_seconds = next(
        (index + 1 for index, fraction in enumerate(fractions) if fraction >= RECOVERED_FRACTION),
        f"more than {RECOVERY_SECONDS}",
    )
    print(
        f"  first commit after {first_commit_seconds:.1f} s,"
        f" {RECOVERED_FRACTION:.0%} of {peak_rate:,.0f}/s after {recovery_seconds} s"
    )
    print(f"    percent in each second: {' '.join(f'{100 * value:.0f}' for value in fractions)}")
    cluster.start()
