"""Compares a cluster without history with one that has 35 days of archives and ten branches.

Both run the same load at the same time. The branches are stopped, because each has its own nodes.
"""

import json
import os
import subprocess
import time
from argparse import Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.commits.cpu_time import format_cpu_per_commit, read_cpu_microseconds
from bench.history.under_load import OPTIONS, prepare_ledger, run_writes, time_scans
from bench.main_job.resources import measure_resources
from bench.measurement import format_latencies, measure_directory
from bench.scale_out.objects import REQUEST_LOG_FILTER
from harness.cluster import REPOSITORY_ROOT, Cluster, run_temporary_cluster

BRANCH_COUNT = 10
AGING_OPTIONS = [
    *OPTIONS,
    "--store-latency-ms=0..0",
    "--config=log_format=json",
    "--config=storage.flush_interval=3s",
]
# Archives are then made 30 times as often as by default.
SHORT_WINDOW = ["--store-latency-ms=30..100", "--config=storage.manifest_window=10s"]
ADD_ARCHIVES = ["cargo", "run", "-q", "-p", "lakeshared-lake", "--example", "add_archives"]


def add_branch(cluster: Cluster, name: str) -> None:
    path = cluster.directory / f"{name}.toml"
    text = cluster.config_path.read_text().replace('prefix = ""', f'prefix = "branches/{name}"')
    for key in ["cluster_id", "cluster_secret"]:
        text = text.replace(f'{key} = "', f'{key} = "{name}')
    path.write_text(text)
    cluster.run_admin_command("branch", "create", name, f"--branch-config={path}")


def measure_run(cluster: Cluster, arguments: Namespace) -> str:
    start_time = time.monotonic()
    cluster.restart_from_empty_disks()
    lines = [f"restart: {time.monotonic() - start_time:.1f} s"]
    with (cluster.directory / "logs" / "store.log").open() as log, ThreadPoolExecutor() as executor:
        log.seek(0, os.SEEK_END)
        start_cpu = read_cpu_microseconds(cluster)
        with run_writes(cluster, arguments) as writes:
            result = executor.submit(writes.wait_for_result)
            scans = time_scans(cluster, result)
        cpu = read_cpu_microseconds(cluster) - start_cpu
        # The first and the last line can be partial.
        entries = [json.loads(line) for line in log.readlines()[1:-1]]
    lines.append(f"{len(scans)} scans: {format_latencies(scans)}")
    lines.append(format_cpu_per_commit(cpu, result.result().commit_count))
    lines.append(str(Counter(entry["method"] for entry in entries if "method" in entry)))
    sizes = measure_resources(cluster)
    sizes["log disk MiB"] = measure_directory(cluster.get_node("log1").data_directory)[1]
    lines.append(", ".join(f"{name} {value:.0f}" for name, value in sizes.items()))
    return "\n  ".join(lines)


def compare_ages(arguments: Namespace) -> None:
    with (
        run_temporary_cluster(*AGING_OPTIONS, "--retention=10s") as new_cluster,
        run_temporary_cluster(*AGING_OPTIONS, "--retention=35d") as old_cluster,
        ThreadPoolExecutor() as executor,
    ):
        clusters = {"no history": new_cluster, "35 days": old_cluster}
        list(executor.map(partial(prepare_ledger, arguments=arguments), clusters.values()))
        old_cluster.kill_nodes(*(node.name for node in old_cluster.list_nodes("storage")))
        subprocess.run([*ADD_ARCHIVES, old_cluster.config_path], cwd=REPOSITORY_ROOT, check=True)
        old_cluster.start()
        os.environ["LAKESHARED_LOG"] = REQUEST_LOG_FILTER
        for cluster in clusters.values():
            cluster.stop()
            cluster.start(*SHORT_WINDOW)
        with run_writes(new_cluster, arguments), run_writes(old_cluster, arguments):
            for index in range(BRANCH_COUNT):
                add_branch(old_cluster, f"branch{index}")
        for _ in range(arguments.runs):
            results = executor.map(partial(measure_run, arguments=arguments), clusters.values())
            for label, result in zip(clusters, results, strict=True):
                print(f"{label}: {result}", flush=True)
