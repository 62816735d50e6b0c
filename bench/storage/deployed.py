"""Runs the write mix and point reads on a deployed ledger, and prints a row for each interval.

The operator changes settings and injects faults. The clients start as soon as the writer accepts
connections, and intervals count from the command's start, so a cluster's recovery can be timed.
"""

import argparse
import math
import re
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from bench.commits.runs import get_sampling_rate, group_by_interval
from bench.options import HelpFormatter
from bench.storage.workload import (
    LOAN_EXPRESSIONS,
    MIB,
    POINT_READS,
    WRITE_MIX,
    Ledger,
    compute_p99,
    sleep_until,
)
from harness.cluster import Cluster, open_deployed_cluster

METRICS_TIMEOUT_SECONDS = 0.5
CONNECT_INTERVAL_SECONDS = 0.05
CONNECT_TIMEOUT_SECONDS = 300
POINT_READ_CLIENT_COUNT = 32
COUNTERS = [
    "process_cpu_seconds_total",
    "lakeshared_storage_remote_reads_total",
    "lakeshared_storage_downloaded_bytes_total",
]


def fetch_counters(address: str) -> dict[str, float]:
    """Returns no values if the node does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=METRICS_TIMEOUT_SECONDS) as response:
            samples = re.findall(r"^(\w+)\{.*\} (\S+)$", response.read().decode(), re.MULTILINE)
    except OSError:
        return {}
    return {name: float(value) for name, value in samples if name in COUNTERS}


def sample_increases(address: str, sample_times: list[float]) -> list[dict[str, float]]:
    """Returns the increase of a node's counters in each interval. A restart resets them."""
    previous_values: dict[str, float] = {}
    increases = []
    for sample_time in sample_times:
        sleep_until(sample_time)
        increase = fetch_counters(address)
        for name, value in increase.items():
            if value >= previous_values.get(name, 0):
                increase[name] -= previous_values.get(name, 0)
            previous_values[name] = value
        increases.append(increase)
    return increases[1:]


def wait_for_loan_count(cluster: Cluster) -> int:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            with cluster.connect(columnar="off") as connection:
                return int(connection.execute("SELECT max(loan_id) FROM loans").fetchall()[0][0])
        except psycopg.OperationalError:
            if time.monotonic() >= deadline:
                raise
            time.sleep(CONNECT_INTERVAL_SECONDS)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m bench.storage.deployed", description=__doc__, formatter_class=HelpFormatter
    )
    add_option = parser.add_argument
    add_option("cluster", type=Path, help="cluster.toml of a cluster that holds the ledger")
    add_option("--keys", choices=LOAN_EXPRESSIONS, default="uniform", help="their distribution")
    add_option("--clients", type=int, default=256, help="connections that write")
    add_option("--rate", type=int, default=0, help="offered commits a second; 0 for no limit")
    add_option("--read-rate", type=int, default=200, help="offered point reads a second")
    add_option("--seconds", type=int, default=60, help="the length of the run")
    add_option("--interval", type=int, default=10, help="the seconds that a row covers")
    arguments = parser.parse_args()
    if not 0 < arguments.interval <= arguments.seconds:
        parser.error("--interval must be between 1 and --seconds")
    return arguments


def main() -> None:
    arguments, start_time = parse_arguments(), time.time()
    cluster, interval = open_deployed_cluster(arguments.cluster), arguments.interval
    nodes = tomllib.loads(arguments.cluster.read_text())["nodes"]
    addresses = [node["metrics_address"] for node in nodes if node["role"] == "storage"]
    sample_times = [start_time + offset for offset in range(0, arguments.seconds + 1, interval)]
    with (
        tempfile.TemporaryDirectory() as directory,
        ThreadPoolExecutor(len(addresses) + 2) as executor,
    ):
        samplers = [executor.submit(sample_increases, item, sample_times) for item in addresses]
        ledger = Ledger(cluster, wait_for_loan_count(cluster), math.nan, Path(directory))
        seconds = max(math.ceil(sample_times[-1] - time.time()), 1)
        runs = [
            executor.submit(ledger.run_clients, weights, arguments.keys, seconds, clients, rate)
            for weights, clients, rate in [
                (WRITE_MIX, arguments.clients, arguments.rate),
                (POINT_READS, POINT_READ_CLIENT_COUNT, arguments.read_rate),
            ]
        ]
    commits, reads = (group_by_interval(run.result(), start_time, interval) for run in runs)
    print("  second  commits/s  p99, ms  read p99  storage cores  remote reads  downloaded MiB")
    for index in range(len(sample_times) - 1):
        totals: Counter[str] = Counter()
        for sampler in samplers:
            totals.update(sampler.result()[index])
        cpu_seconds, remote_read_count, downloaded_bytes = (totals[name] for name in COUNTERS)
        rate = len(commits[index]) / interval / get_sampling_rate(seconds)
        print(
            f"{index * interval:8}{rate:11,.0f}{compute_p99(commits[index]):9.1f}"
            f"{compute_p99(reads[index]):10.1f}{cpu_seconds / interval:15.1f}"
            f"{remote_read_count:14,.0f}{downloaded_bytes / MIB:16,.0f}"
        )


if __name__ == "__main__":
    main()
