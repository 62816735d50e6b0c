"""Times reads of archived history, a snapshot, a branch and backups."""

import random
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import chain

from bench.measurement import format_latencies
from harness.cluster import Cluster, Connection, run_temporary_cluster

OPTIONS = ["--readers=1", "--set=shared_buffers=512MB"]
OLD_READER_COUNT = 4
PHASE_SECONDS = 5
THINK_SECONDS = 0.002
POINT_READ = "SELECT balance FROM loans WHERE id = %s"


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - start_time:.2f} s", flush=True)


def create_history(cluster: Cluster, row_count: int) -> str:
    """Returns a time whose images of the table, its index and the catalogs are only in archives."""
    cluster.query(
        f"""CREATE TABLE loans AS SELECT id, 100 AS balance, md5(id::text) AS note
        FROM generate_series(1, {row_count}) id; ALTER TABLE loans ADD PRIMARY KEY (id)"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.query("UPDATE loans SET note = '' WHERE id % 100 = 1")
    [(timestamp,)] = cluster.query("SELECT clock_timestamp()::text")
    cluster.query("UPDATE loans SET balance = 0 WHERE id % 100 = 1")
    cluster.query("VACUUM FULL")
    lsn = cluster.flush(image_all_stripes=True)
    query = "SELECT min(horizon_lsn) - '0/0' > %s FROM lakeshared.shards"
    cluster.wait_for_deletion(lambda: cluster.query(query, [lsn])[0][0], "the time is archived")
    return str(timestamp)


def measure_reads(cluster: Cluster, timestamp: str, row_count: int) -> None:
    cluster.restart_from_empty_disks()
    with cluster.connect_to_reader() as reader:
        reader.execute(f"SET lakeshared.as_of = '{timestamp}'")
        for label, key in [("first", 1), ("distant", row_count - 99), ("repeated", 1)]:
            with print_duration(f"{label} point read"):
                rows = reader.execute(POINT_READ, [key]).fetchall()
            if rows != [(100,)]:
                raise RuntimeError(f"loan {key} has the balances {rows}, expected 100")
            [(count,)] = reader.execute("SHOW lakeshared.storage_round_trips")
            print(f"  round trips of the session: {count}")


def measure_copies(cluster: Cluster, timestamp: str) -> None:
    with print_duration("snapshot"):
        cluster.run_admin_command("snapshot", "create", "measured", f"--to-time={timestamp}")
    with ExitStack() as stack, print_duration("branch, until its first row"):
        options = [*OPTIONS, f"--branch={cluster.config_path}", f"--to-time={timestamp}"]
        stack.enter_context(run_temporary_cluster(*options)).query(POINT_READ, [1])
    backup_path = cluster.directory / "backup.toml"
    backup_path.write_text(cluster.config_path.read_text().replace('prefix = ""', 'prefix = "b"'))
    for label in ["first backup", "second backup"]:
        cluster.query("UPDATE loans SET balance = balance + 1 WHERE id <= 1000")
        with print_duration(label):
            print(cluster.run_admin_command("backup", f"--to={backup_path}"), end="")


def time_point_reads(connection: Connection, row_count: int, seconds: float) -> list[float]:
    milliseconds, end_time = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        connection.execute(POINT_READ, [random.randint(1, row_count)])
        milliseconds.append((time.monotonic() - start_time) * 1000)
        time.sleep(THINK_SECONDS)
    return milliseconds


def measure_interference(cluster: Cluster, timestamp: str, arguments: Namespace) -> None:
    """Times current point reads on the reader, alone and beside sessions that read the past."""
    with ExitStack() as stack, ThreadPoolExecutor(OLD_READER_COUNT) as executor:
        current, *old_readers = (
            stack.enter_context(cluster.connect_to_reader()) for _ in range(OLD_READER_COUNT + 1)
        )
        for reader in old_readers:
            reader.execute(f"SET lakeshared.as_of = '{timestamp}'")
        read_rows = partial(time_point_reads, row_count=arguments.rows, seconds=PHASE_SECONDS)
        read_rows(current)
        for readers in [[], old_readers] * arguments.runs:
            old_results = executor.map(read_rows, readers)
            print(f"current reads beside {len(readers)}: {format_latencies(read_rows(current))}")
            print(f"  old reads: {format_latencies(chain.from_iterable(old_results))}")


def measure_positions(arguments: Namespace) -> None:
    options = ["--config=storage.manifest_window=5s", "--config=storage.flush_interval=2s"]
    with run_temporary_cluster(*OPTIONS, *options) as cluster:
        timestamp = create_history(cluster, arguments.rows)
        for _ in range(arguments.runs):
            measure_reads(cluster, timestamp, arguments.rows)
        measure_copies(cluster, timestamp)
        measure_interference(cluster, timestamp, arguments)
