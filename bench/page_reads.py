"""Times page reads, and the write mix, on a ledger that is much larger than shared buffers.

Usage: build/venv/bin/python -m bench.page_reads [--loans N] [--data-dir DIR]
"""

import argparse
import time
from contextlib import ExitStack
from pathlib import Path

from bench.measurement import format_latencies, read_cpu_seconds
from harness.cluster import Cluster, run_temporary_cluster
from harness.ledger import QUERIES, load_ledger, run_write_mix

RANDOM_READ_COUNT = 20_000

# pg_prewarm's "read" mode calls the storage manager without using shared buffers.
TIMING_FUNCTION = """
    CREATE FUNCTION pg_temp.time_read(block bigint) RETURNS float8 LANGUAGE plpgsql AS $$
    DECLARE start_time timestamptz := clock_timestamp();
    BEGIN
        PERFORM pg_prewarm('loans', 'read', 'main', block, block);
        RETURN 1000 * extract(epoch FROM clock_timestamp() - start_time);
    END $$"""


def measure_reads(cluster: Cluster) -> None:
    with cluster.connect(columnar="off") as connection:
        connection.execute(TIMING_FUNCTION)
        [(byte_count,)] = connection.execute("SELECT pg_relation_size('loans')")
        start_time = time.monotonic()
        connection.execute("SELECT pg_prewarm('loans', 'read')")
        rate = byte_count / 1e6 / (time.monotonic() - start_time)
        print(f"  sequential reads, one backend: {rate:,.0f} MB/s")
        sql = "SELECT pg_temp.time_read(random(0, %s::bigint)) FROM generate_series(1, %s::int)"
        rows = connection.execute(sql, [byte_count // 8192 - 1, RANDOM_READ_COUNT])
        print(f"  random reads, one backend: {format_latencies(row[0] for row in rows)}")


def measure_write_mix(cluster: Cluster, loan_count: int, client_count: int, seconds: int) -> None:
    def count_page_reads() -> int:
        return int(cluster.query("SELECT sum(reads) FROM pg_stat_io")[0][0])

    storage_pids = [node.pid for node in cluster.list_nodes("storage") if node.pid]
    start_read_count, start_cpu_seconds = count_page_reads(), read_cpu_seconds(storage_pids)
    options = [f"--client={client_count}", f"--jobs={min(client_count, 4)}", f"--time={seconds}"]
    with run_write_mix(cluster.dsn, loan_count, *options) as write_mix:
        result = write_mix.wait_for_result()
    read_count = (count_page_reads() - start_read_count) / result.commit_count
    cpu_seconds = (read_cpu_seconds(storage_pids) - start_cpu_seconds) / result.commit_count
    print(
        f"Write mix, {client_count} clients: {result.commits_per_second:,.0f} commits/s; per "
        f"commit, {read_count:.1f} page reads and {cpu_seconds * 1e6:.0f} µs of storage node CPU"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loans", type=int, default=20_000_000, help="also the initial payments")
    parser.add_argument("--seconds", type=int, default=20, help="duration of each write mix")
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 128])
    parser.add_argument("--data-dir", type=Path, help="use this running cluster and its ledger")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        if arguments.data_dir:
            cluster = Cluster(arguments.data_dir)
            cluster.start()
        else:
            cluster = stack.enter_context(
                run_temporary_cluster("--readers=0", "--set=shared_buffers=128MB")
            )
        cluster.query("CREATE EXTENSION IF NOT EXISTS pg_prewarm")
        if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
            load_ledger(cluster.dsn, arguments.loans, arguments.loans)
            cluster.flush(image_all_stripes=True)
        [(loan_count,)] = cluster.query("SELECT max(loan_id) FROM loans")
        print("Before writes")
        measure_reads(cluster)
        for client_count in arguments.clients:
            measure_write_mix(cluster, loan_count, client_count, arguments.seconds)
        print("After writes")
        measure_reads(cluster)
        with cluster.connect(columnar="off") as connection:
            [(difference,)] = connection.execute(QUERIES["reconciliation"])
        if difference != 0:
            raise SystemExit(f"reconciliation returned {difference}, expected 0")


if __name__ == "__main__":
    main()
