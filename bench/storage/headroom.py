"""The peak commit rate with small caches, relative to that with all data in shared buffers."""

import argparse
import json
import os

from bench.commits.cpu_time import format_cpu_per_commit, read_cpu_microseconds
from bench.commits.runs import format_transactions
from bench.query_suite import pin_nodes
from bench.storage.workload import LOAN_EXPRESSIONS, WRITE_MIX, Ledger, measure_size_mib
from harness.ledger import warm_buffers

STORAGE_CACHE_RATIO = 0.25
# The ledger grows during a run.
ALL_CACHED_BUFFER_RATIO = 1.5


def measure_peak(ledger: Ledger, arguments: argparse.Namespace, title: str) -> dict[str, float]:
    """Returns the commits per second for each key distribution."""
    cluster, cpus, rates = ledger.cluster, sorted(os.sched_getaffinity(0)), {}
    other_cpus = cpus[arguments.writer_cores :] or cpus
    pin_nodes(cluster, [], other_cpus)
    pin_nodes(cluster, ["writer"], cpus[: arguments.writer_cores])
    os.sched_setaffinity(0, other_cpus)

    def read_statistics() -> dict[str, int]:
        [(text,)] = cluster.query("SHOW lakeshared.disk_cache_statistics")
        return {**json.loads(text), "store reads": ledger.count_remote_reads()}

    for keys in reversed(LOAN_EXPRESSIONS):
        ledger.run_clients(WRITE_MIX, keys, arguments.warm_up_seconds, arguments.clients)
        start_statistics, start_cpu = read_statistics(), read_cpu_microseconds(cluster)
        commits = ledger.run_clients(WRITE_MIX, keys, arguments.seconds, arguments.clients)
        used_cpu = read_cpu_microseconds(cluster) - start_cpu
        counts = (
            f"{name} {(count - start_statistics[name]) / len(commits):.3f}"
            for name, count in read_statistics().items()
        )
        end_times = [commit.end_time for commit in commits]
        rates[keys] = len(commits) / (max(end_times) - min(end_times))
        print(f"{title}, {keys}: {rates[keys]:,.0f}/s, {format_transactions(commits)}")
        print(f"  {format_cpu_per_commit(used_cpu, len(commits))}")
        print(f"  pages per commit: {', '.join(counts)}", flush=True)
    os.sched_setaffinity(0, cpus)
    return rates


def measure_headroom(ledger: Ledger, arguments: argparse.Namespace) -> None:
    for _ in range(arguments.rounds):
        size_mib = measure_size_mib(ledger.cluster)
        buffer_mib = int(size_mib * ALL_CACHED_BUFFER_RATIO)
        ledger.set_cache_ratio(4, f"--set=shared_buffers={buffer_mib}MB")
        warm_buffers(ledger.cluster.dsn)
        cached_rates = measure_peak(ledger, arguments, "all in shared buffers")
        for ratio in arguments.writer_ratios:
            option = f"--set=lakeshared.disk_cache_size={int(size_mib * ratio)}MB"
            ledger.set_cache_ratio(STORAGE_CACHE_RATIO, option)
            rates = measure_peak(ledger, arguments, f"writer cache {ratio}x")
            ratios = (f"{keys} {rate / cached_rates[keys]:.2f}" for keys, rate in rates.items())
            print(f"  relative rate: {', '.join(ratios)}")
