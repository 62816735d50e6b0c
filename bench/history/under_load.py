"""The bucket's growth, a continuous backup's lag and a doubling, under the write mix."""

import subprocess
import time
from argparse import Namespace
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager
from datetime import datetime
from typing import Any

from bench.measurement import MIB, format_latencies, measure_directory
from bench.scale_out.objects import get_wal_position
from harness.cluster import Cluster, get_program, run_temporary_cluster
from harness.ledger import QUERIES, WriteMix, load_ledger, run_write_mix

OPTIONS = ["--readers=1", "--set=shared_buffers=1GB"]
SCAN_INTERVAL_SECONDS = 0.1


def run_writes(cluster: Cluster, arguments: Namespace) -> AbstractContextManager[WriteMix]:
    options = ["--client=32", "--jobs=2", f"--rate={arguments.rate}", f"--time={arguments.seconds}"]
    return run_write_mix(cluster.dsn, arguments.rows, *options)


def prepare_ledger(cluster: Cluster, arguments: Namespace) -> None:
    load_ledger(cluster.dsn, arguments.rows, arguments.rows)
    cluster.flush(image_all_stripes=True)


def measure_cost(arguments: Namespace) -> None:
    """One shard at 2,500 commits a second stands for each of 16 at 40,000."""
    with run_temporary_cluster(*OPTIONS, "--config=shard_map.shard_count=1") as cluster:
        prepare_ledger(cluster, arguments)
        directories = list(cluster.bucket_directory.glob("shards/0000/*/"))
        start_sizes = [measure_directory(path)[1] for path in directories]
        start_lsn = get_wal_position(cluster)
        with run_writes(cluster, arguments) as writes:
            measure_backup_lag(cluster, writes)
            commit_count = writes.wait_for_result().commit_count
        cluster.flush()
        wal_bytes = (get_wal_position(cluster) - start_lsn) / commit_count
        print(f"{commit_count} commits, each with {wal_bytes:.0f} bytes of WAL and, in the bucket:")
        for path, start_size in zip(directories, start_sizes, strict=True):
            growth = (measure_directory(path)[1] - start_size) * MIB
            print(f"  {path.name}: {growth / commit_count:.0f} bytes")


def measure_backup_lag(cluster: Cluster, writes: WriteMix) -> None:
    backup_path = cluster.directory / "backup.toml"
    backup_path.write_text(cluster.config_path.read_text().replace('prefix = ""', 'prefix = "b"'))
    command = [get_program("lakeshared"), "backup", f"--to={backup_path}", "--interval=30s"]
    command.append(f"--config={cluster.config_path}")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        commit_time = None
        for line in process.stdout or []:
            if commit_time:
                print(
                    f"the backup lagged by up to {time.time() - commit_time:.1f} s. {line}", end=""
                )
            commit_time = datetime.fromisoformat(line.split()[9].rstrip(".")).timestamp()
            if not writes.is_running():
                process.kill()


def time_scans(cluster: Cluster, task: Future[Any]) -> list[float]:
    milliseconds = []
    with cluster.connect_to_reader(columnar="require") as reader:
        reader.execute("SET lakeshared.aggregate_cache = off")
        while not task.done():
            start_time = time.monotonic()
            [(difference,)] = reader.execute(QUERIES["reconciliation"])
            milliseconds.append((time.monotonic() - start_time) * 1000)
            if difference:
                raise RuntimeError(f"reconciliation returned {difference}")
            time.sleep(SCAN_INTERVAL_SECONDS)
    return milliseconds


def time_commits(cluster: Cluster, task: Future[Any]) -> list[float]:
    milliseconds = []
    with cluster.connect() as writer:
        while not task.done():
            start_time = time.monotonic()
            writer.execute("SELECT pg_logical_emit_message(true, '', '')")
            milliseconds.append((time.monotonic() - start_time) * 1000)
            time.sleep(SCAN_INTERVAL_SECONDS / 10)
    return milliseconds


def measure_doubling(arguments: Namespace) -> None:
    """`--seconds` must outlast all phases."""
    with run_temporary_cluster(*OPTIONS) as cluster, ThreadPoolExecutor() as executor:
        prepare_ledger(cluster, arguments)

        def report_phase(label: str, task: Future[Any]) -> None:
            start_time, commits = time.monotonic(), executor.submit(time_commits, cluster, task)
            scans = format_latencies(time_scans(cluster, task))
            task.result()
            print(f"{label}, {time.monotonic() - start_time:.1f} s: scans {scans}", flush=True)
            print(f"  commits {format_latencies(commits.result())}")

        with run_writes(cluster, arguments):
            report_phase("warm-up", executor.submit(time.sleep, 5))
            for shard_count in (8 << index for index in range(arguments.runs)):
                report_phase("before", executor.submit(time.sleep, 10))
                task = executor.submit(cluster.run_admin_command, "set-shard-count", shard_count)
                report_phase(f"doubling to {shard_count}", task)
