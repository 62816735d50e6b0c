"""Measures a cluster that has the metadata of a 2 TB ledger, but almost no rows.

The data is synthetic: a stripe has 16 blocks and one row in place of 4,096 full blocks, and a log
file has one row lock for each changed stripe. The shard, stripe and log file counts and the size of
the transaction status are real. The import needs 9 GB in the temporary directory.

Usage: build/venv/bin/python -m bench.large_metadata [OPTION...] [OPTION_OF_LOCAL_UP...]
"""

import argparse
import os
import random
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.commits.cpu_time import read_cpu_microseconds
from bench.measurement import read_resident_bytes
from harness.cluster import Cluster, run_temporary_cluster, wait_until
from harness.data_directory import (
    SEGMENT_BYTES,
    XIDS_PER_SEGMENT,
    DataDirectory,
    create_data_directory,
)

SHARD_COUNT = 64
BLOCKS_PER_STRIPE = 16
STRIPE_BYTES = BLOCKS_PER_STRIPE * 8192
STRIPES_PER_FILE = (1 << 30) // STRIPE_BYTES
# Status bytes of four transactions: all committed, or one of them aborted.
STATUS_BYTES, STATUS_WEIGHTS = b"\x55\x56", [24, 1]
CLIENT_COUNT = 8
QUERY_REPETITION_COUNT = 21
MIB = 1 << 20


def create_sparse_table(directory: DataDirectory, stripe_count: int) -> None:
    """Copies the only page of a new table to the start of each stripe."""
    name_path = directory.path.parent / "table_path"
    directory.run_sql(
        "postgres",
        f"""CREATE TABLE ledger AS SELECT 1 AS amount;
            COPY (SELECT pg_relation_filepath('ledger')) TO '{name_path}'""",
    )
    first_path = directory.path / name_path.read_text().strip()
    page = first_path.read_bytes()
    for file_index, first_stripe in enumerate(range(0, stripe_count, STRIPES_PER_FILE)):
        file_stripe_count = min(stripe_count - first_stripe, STRIPES_PER_FILE)
        with open(f"{first_path}.{file_index}" if file_index else first_path, "wb") as file:
            file.truncate(file_stripe_count * STRIPE_BYTES)
            for index in range(file_stripe_count):
                os.pwrite(file.fileno(), page, index * STRIPE_BYTES)


def create_transaction_status(directory: DataDirectory, xid_count: int) -> None:
    segment_count = max(xid_count // XIDS_PER_SEGMENT, 1)
    content = bytes(random.Random(1).choices(STATUS_BYTES, STATUS_WEIGHTS, k=SEGMENT_BYTES))
    for number in range(1, segment_count):
        directory.create_segment("pg_xact", number)
        (directory.path / "pg_xact" / f"{number:04X}").write_bytes(content)
    directory.create_segment("pg_xact", segment_count)
    directory.run_program("pg_resetwal", "-x", segment_count * XIDS_PER_SEGMENT, directory.path)


def read_downloaded_bytes(cluster: Cluster) -> int:
    """Returns the bytes that the object store has read from its files."""
    lines = Path(f"/proc/{cluster.get_node('store').pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["rchar"])


@contextmanager
def measure_phase(cluster: Cluster, title: str) -> Iterator[None]:
    """Nodes that the phase restarts must be stopped when it begins."""
    start_cpu, start_bytes = read_cpu_microseconds(cluster), read_downloaded_bytes(cluster)
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    cpu = read_cpu_microseconds(cluster) - start_cpu
    downloaded_mib = (read_downloaded_bytes(cluster) - start_bytes) / MIB
    memory: Counter[str] = Counter()
    for node in cluster.list_nodes("log", "storage", "scan"):
        memory[node.role] += read_resident_bytes(node.pid) if node.pid else 0
    usage = (
        f"{role} {cpu[role] / 1e6:.1f} CPU-s, {memory[role] / MIB:,.0f} MiB" for role in memory
    )
    print(f"{title}: {seconds:.1f} s, {downloaded_mib:,.0f} MiB downloaded; {'; '.join(usage)}")


def lock_rows(cluster: Cluster, stripe_count: int) -> None:
    """Changes the first `stripe_count` stripes. A row lock leaves the row's address as it is."""
    sql = f"""SELECT count(*) FROM (SELECT FROM ledger WHERE ctid = ANY (ARRAY(
                SELECT format('(%%s,1)', stripe * {BLOCKS_PER_STRIPE})::tid
                FROM generate_series(%s::int, {stripe_count - 1}, {CLIENT_COUNT}) stripe))
              FOR UPDATE)"""
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(lambda index: cluster.query(sql, [index]), range(CLIENT_COUNT))
    if (row_count := sum(rows[0][0] for rows in results)) != stripe_count:
        raise RuntimeError(f"locked {row_count} rows, expected {stripe_count}")


def measure_scans(cluster: Cluster, stripe_count: int) -> None:
    queries = {
        "every segment skipped": ("SELECT count(*) FROM ledger WHERE amount < 0", 0),
        "every segment read": ("SELECT count(*) FROM ledger WHERE amount > 0", stripe_count),
    }
    with cluster.connect(columnar="require") as connection:
        for title, (sql, expected_count) in queries.items():
            durations = []
            for _ in range(QUERY_REPETITION_COUNT):
                start_time = time.monotonic()
                if (rows := connection.execute(sql).fetchall()) != [(expected_count,)]:
                    raise RuntimeError(f"{sql} returned {rows}, expected {expected_count}")
                durations.append(1000 * (time.monotonic() - start_time))
            print(
                f"  {title}: first {durations[0]:,.0f} ms,"
                f" median {statistics.median(durations):.1f} ms, min {min(durations):.1f} ms"
            )


def are_shards_loaded(cluster: Cluster) -> bool:
    reports = cluster.get_node_reports()
    nodes = cluster.list_nodes("storage")
    return sum(len(reports[node.name].get("shards", [])) for node in nodes) == 2 * SHARD_COUNT


def measure_cluster(cluster: Cluster, arguments: argparse.Namespace) -> None:
    with measure_phase(cluster, f"Scans of {arguments.stripes:,} segments"):
        measure_scans(cluster, arguments.stripes)
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes("scan")))

    def publish_log_files(count: int) -> None:
        for _ in range(count):
            lock_rows(cluster, arguments.stripes // 2)
            cluster.flush()

    publish_log_files(arguments.log_files)
    sizes = [path.stat().st_size for path in cluster.bucket_directory.glob("shards/*/manifest")]
    print(f"Manifests: median {statistics.median(sizes) / 1024:,.0f} KiB")
    with measure_phase(cluster, "5 publications of each shard"):
        publish_log_files(5)
    for title in ["Garbage collection", "Idle"]:
        with measure_phase(cluster, title):
            time.sleep(arguments.seconds)
    storage_names = [node.name for node in cluster.list_nodes("storage")]
    cluster.kill_nodes(*storage_names, empty_disks=True)
    with measure_phase(cluster, "Start of all storage nodes from empty disks"):
        with ThreadPoolExecutor() as executor:
            list(executor.map(cluster.start_node, storage_names))
        wait_until(lambda: are_shards_loaded(cluster), "all shards are loaded")
    cluster.kill_nodes("writer1", empty_disks=True)
    with measure_phase(cluster, "Start of the writer, with its election and base backup"):
        cluster.start_node("writer1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--stripes", type=int, default=65_536)
    parser.add_argument("--log-files", type=int, default=64, help="of each shard")
    parser.add_argument("--xids", type=int, default=190_000_000, help="with a stored status")
    parser.add_argument("--seconds", type=int, default=20, help="of the phases without requests")
    arguments, extra_options = parser.parse_known_args()
    settings = [
        f"shard_map.shard_count={SHARD_COUNT}",
        f"shard_map.blocks_per_stripe={BLOCKS_PER_STRIPE}",
        "storage.disk_cache_mib=256",
        # Files and segments of the real size would not be merged.
        "storage.target_log_file_count=1000",
        "scan.compaction_interval=1h",
    ]
    options = [
        "--readers=0",
        "--storage-nodes=4",
        "--scan-nodes=1",
        "--store-latency-ms=0..0",
        "--store-failure-rate=0",
        f"--retention={arguments.seconds // 2}s",
        "--set=autovacuum=off",
        "--set=shared_buffers=1GB",
        *(f"--config={setting}" for setting in settings),
        *extra_options,
    ]
    with ExitStack() as stack:
        with create_data_directory() as directory:
            create_sparse_table(directory, arguments.stripes)
            create_transaction_status(directory, arguments.xids)
            import_option = f"--import={directory.path}"
            cluster = stack.enter_context(run_temporary_cluster(import_option, *options))
        measure_cluster(cluster, arguments)


if __name__ == "__main__":
    main()
