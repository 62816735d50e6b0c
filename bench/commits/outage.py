"""A fixed rate and fresh scans while every request to the object store fails, and afterwards."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from bench.commits.runs import run_pgbench
from bench.load import Load, Measurements, run_checker
from bench.measurement import format_latencies, measure_memory
from harness.cluster import Cluster

# The load also runs for this long before and after the outage.
CONTROL_SECONDS = 60
REPORT_COUNT = 6
REQUEST_FAULTS = {
    name: {"rate": 1, "kind": "internal_error"} for name in ["GET", "PUT", "LIST", "DELETE"]
}


def measure_disk_mib(directory: Path) -> float:
    """Counts allocated blocks, because the caches are sparse files."""
    block_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                block_count += Path(parent, name).stat().st_blocks
    return block_count / 2048


def format_usage(cluster: Cluster) -> str:
    """Returns the disk and memory MiB of each role's largest node."""
    parts = []
    for role in ["writer", "log", "storage", "scan"]:
        nodes = cluster.list_nodes(role)
        disk_mib = max(measure_disk_mib(node.data_directory) for node in nodes)
        memory_mib = max(measure_memory(node.pid) for node in nodes if node.pid)
        parts.append(f"{role} {disk_mib:.0f} / {memory_mib:.0f}")
    return f"disk / memory MiB: {', '.join(parts)}"


def measure_outage(cluster: Cluster, load: Load) -> None:
    checks, is_done, times = Measurements(), threading.Event(), [time.time()]
    total_load = replace(load, seconds=load.seconds + 2 * CONTROL_SECONDS)
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(run_pgbench, cluster.dsn, total_load)
        writes.add_done_callback(lambda _: is_done.set())
        checker = executor.submit(run_checker, cluster, is_done, checks)
        time.sleep(CONTROL_SECONDS)
        cluster.set_store_faults(request_faults=REQUEST_FAULTS)
        times.append(time.time())
        for index in range(REPORT_COUNT + 1):
            seconds = index * load.seconds // REPORT_COUNT
            time.sleep(max(times[1] + seconds - time.time(), 0))
            usage = format_usage(cluster)
            print(f"  {seconds} s: {checks.check_count} fresh scans; {usage}", flush=True)
        cluster.set_store_faults()
        times.append(time.time())
        cluster.flush()
        print(f"  published after {time.time() - times[2]:.0f} s", flush=True)
    times.append(time.time())
    for index, name in enumerate(["before", "during", "after"]):
        latencies = writes.result().list_latencies(times[index], times[index + 1])
        print(f"  {name}: {format_latencies(latencies)}")
    print(f"  {writes.result().commits_per_second:,.0f}/s; {format_usage(cluster)}")
    checker.result()
    if checks.violations:
        raise RuntimeError(f"wrong answers: {checks.violations}")
