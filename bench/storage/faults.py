"""Latency at a fixed rate while storage nodes fail, and throughput after a cluster's restart."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.storage.workload import (
    POINT_READS,
    WRITE_MIX,
    Ledger,
    compute_p99,
    select_interval,
)
from harness.writer import pause_processes

# New backends connect and load their catalogs during this time.
CONNECT_SECONDS = 2
RECOVERY_SECONDS = 18
RECOVERY_INTERVAL_SECONDS = 3


def measure_peak_rate(ledger: Ledger, arguments: argparse.Namespace) -> float:
    warm_up, seconds = arguments.warm_up_seconds, arguments.seconds
    start_time = time.time() + warm_up
    commits = ledger.run_clients(WRITE_MIX, arguments.keys, warm_up + seconds, arguments.clients)
    return len(select_interval(commits, start_time, seconds)) / float(seconds)


def measure_faults(ledger: Ledger, arguments: argparse.Namespace) -> None:
    cluster, seconds, keys = ledger.cluster, arguments.seconds, arguments.keys
    ledger.set_cache_ratio(arguments.fault_ratio)
    node_count = len(cluster.list_nodes("storage"))

    def pause_node() -> None:
        with pause_processes(ledger.list_pids("storage")[1:2]):
            time.sleep(seconds / 2)

    faults: dict[str, Callable[[], object]] = {
        "none": lambda: None,
        "kill": lambda: cluster.kill_nodes("storage1"),
        "restart": lambda: cluster.start_node("storage1"),
        "pause": pause_node,
        "add": lambda: cluster.start(f"--storage-nodes={node_count + 1}"),
        "remove": lambda: cluster.start(f"--storage-nodes={node_count}"),
    }
    peak_rate = measure_peak_rate(ledger, arguments)
    print(f"fault: p99 of commits and of point reads, at {arguments.rate} of {peak_rate:.0f}/s")
    for name, inject_fault in faults.items():
        # A change of placement takes several seconds to reach the clients.
        duration = 2 * seconds if name in ("add", "remove") else seconds
        with ThreadPoolExecutor() as executor:
            runs = [
                executor.submit(
                    ledger.run_clients, weights, keys, CONNECT_SECONDS + duration, clients, rate
                )
                for weights, clients, rate in [
                    (WRITE_MIX, arguments.clients, arguments.rate),
                    (POINT_READS, 16, arguments.rate // 10),
                ]
            ]
            time.sleep(CONNECT_SECONDS)
            start_time = time.time()
            inject_fault()
            fault_seconds = time.time() - start_time
        p99s = [compute_p99(select_interval(run.result(), start_time, duration)) for run in runs]
        print(f"{name}, {fault_seconds:.1f} of {duration} s: {p99s[0]:.1f} and {p99s[1]:.1f} ms")
    measure_restart(ledger, arguments)


def measure_restart(ledger: Ledger, arguments: argparse.Namespace) -> None:
    # The peak depends on the changes that earlier phases have left, so it is measured again.
    peak_rate, interval = measure_peak_rate(ledger, arguments), RECOVERY_INTERVAL_SECONDS
    ledger.cluster.stop()
    start_time = time.time()
    ledger.cluster.start()
    commits = ledger.run_clients(WRITE_MIX, arguments.keys, RECOVERY_SECONDS, arguments.clients)
    shares = [
        len(select_interval(commits, start_time + second, interval)) / interval / peak_rate
        for second in range(0, RECOVERY_SECONDS, interval)
    ]
    print(
        f"share of {peak_rate:.0f}/s in each {interval} s from a cluster's start:",
        *(f"{share:.0%}" for share in shares),
    )
