"""The peak commit rate with small caches, relative to that with all data in shared buffers."""

import argparse
import json
import os
import shutil
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

from bench.commits.cpu_time import format_cpu_per_commit, read_cpu_microseconds
from bench.commits.runs import format_transactions
from bench.query_suite import pin_nodes
from bench.storage.workload import LOAN_EXPRESSIONS, WRITE_MIX, Ledger, measure_size_mib
from harness.ledger import warm_buffers

STORAGE_CACHE_RATIO = 0.25
# The ledger grows during a run.
ALL_CACHED_BUFFER_RATIO = 1.5
EVICTION_INTERVAL_SECONDS = 0.05


@contextmanager
def evict_writer_files(ledger: Ledger) -> Iterator[None]:
    """Keeps the writer's disk cache out of the kernel's memory, as if it were far larger."""
    directory = ledger.cluster.get_node("writer1").data_directory / "pgdata" / "disk_cache"
    is_done = threading.Event()

    def evict_files() -> None:
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        while not is_done.wait(EVICTION_INTERVAL_SECONDS):
            for path in directory.iterdir():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(evict_files)
        try:
            yield
        finally:
            is_done.set()
    future.result()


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
    directory = ledger.cluster.get_node("writer1").data_directory
    if arguments.writer_directory and not directory.is_symlink():
        ledger.cluster.stop()
        directory.symlink_to(shutil.move(directory, arguments.writer_directory.resolve()))
        ledger.cluster.start()
    for _ in range(arguments.rounds):
        size_mib = measure_size_mib(ledger.cluster)
        buffer_mib = int(size_mib * ALL_CACHED_BUFFER_RATIO)
        ledger.set_cache_ratio(4, f"--set=shared_buffers={buffer_mib}MB")
        warm_buffers(ledger.cluster.dsn)
        cached_rates = measure_peak(ledger, arguments, "all in shared buffers")
        for ratio in arguments.writer_ratios:
            cache_mib = int(measure_size_mib(ledger.cluster) * ratio)
            option = f"--set=lakeshared.disk_cache_size={cache_mib}MB"
            ledger.set_cache_ratio(STORAGE_CACHE_RATIO, option)
            with evict_writer_files(ledger) if arguments.evict_writer_files else nullcontext():
                rates = measure_peak(ledger, arguments, f"writer cache {ratio}x")
            ratios = (f"{keys} {rate / cached_rates[keys]:.2f}" for keys, rate in rates.items())
            print(f"  relative rate: {', '.join(ratios)}")
