"""Times page reads, and the write mix, on a ledger that is much larger than shared buffers.

The write mix alternates with a second cluster whose shared buffers hold the whole ledger.

Usage: build/venv/bin/python -m bench.page_reads [--loans N] [OPTION_OF_LOCAL_UP...]
"""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

from bench.commits.cpu_time import format_cpu_per_commit, read_cpu_microseconds
from bench.commits.runs import run_pgbench
from bench.load import Load
from bench.measurement import format_latencies
from harness.cluster import Cluster, run_temporary_cluster
from harness.ledger import QUERIES, load_ledger, warm_buffers

RANDOM_READ_COUNT = 20_000
# Shared buffers of this many bytes for each loan hold the ledger and what the write mix adds.
WARM_BYTES_PER_LOAN = 1024

# pg_prewarm's "read" mode calls the storage manager without using shared buffers.
TIMING_FUNCTION = """
    CREATE FUNCTION pg_temp.time_read(block bigint) RETURNS float8 LANGUAGE plpgsql AS $$
    DECLARE start_time timestamptz := clock_timestamp();
    BEGIN
        PERFORM pg_prewarm('loans', 'read', 'main', block, block);
        RETURN 1000 * extract(epoch FROM clock_timestamp() - start_time);
    END $$"""


def measure_reads(cluster: Cluster, title: str) -> None:
    with cluster.connect(columnar="off") as connection:
        connection.execute(TIMING_FUNCTION)
        [(byte_count,)] = connection.execute("SELECT pg_relation_size('loans')")
        connection.execute("SET max_parallel_workers_per_gather = 0")
        start_time = time.monotonic()
        connection.execute("SELECT count(state) FROM loans")
        rate = byte_count / 1e6 / (time.monotonic() - start_time)
        sql = "SELECT pg_temp.time_read(random(0, %s::bigint)) FROM generate_series(1, %s::int)"
        rows = connection.execute(sql, [byte_count // 8192 - 1, RANDOM_READ_COUNT])
        latencies = format_latencies(row[0] for row in rows)
    print(f"{title}, one backend: scan {rate:,.0f} MB/s; then random reads {latencies}")


def read_io_totals(cluster: Cluster) -> tuple[int, float]:
    """Returns the number of page reads so far, and their total duration in milliseconds."""
    [(count, duration)] = cluster.query("SELECT sum(reads), sum(read_time) FROM pg_stat_io")
    return int(count), float(duration)


def measure_write_mix(cluster: Cluster, title: str, load: Load) -> float:
    """Returns the commits per second."""
    start_totals, start_cpu = read_io_totals(cluster), read_cpu_microseconds(cluster)
    run = run_pgbench(cluster.dsn, load)
    used_cpu, end_totals = read_cpu_microseconds(cluster) - start_cpu, read_io_totals(cluster)
    read_count, read_milliseconds = end_totals[0] - start_totals[0], end_totals[1] - start_totals[1]
    print(
        f"  {title:6} {run.format_summary()}; {read_count / run.commit_count:.2f} page reads per"
        f" commit, mean {1000 * read_milliseconds / max(read_count, 1):.0f} µs\n"
        f"    {format_cpu_per_commit(used_cpu, run.commit_count)}"
    )
    return run.commits_per_second


def prepare_ledger(cluster: Cluster, loan_count: int) -> None:
    load_ledger(cluster.dsn, loan_count, loan_count // 4)
    cluster.flush(image_all_stripes=True)
    warm_buffers(cluster.dsn)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--loans", type=int, default=20_000_000)
    parser.add_argument("--seconds", type=int, default=15, help="duration of each write mix")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--clients", type=int, nargs="+", default=[128])
    parser.add_argument("--rate", type=int, default=15_000, help="of a last, open-loop run")
    arguments, extra_options = parser.parse_known_args()
    options = ["--readers=0", "--retention=30s", "--set=track_io_timing=on", *extra_options]
    warm_size = f"{max(arguments.loans * WARM_BYTES_PER_LOAN >> 20, 1024)}MB"
    with ExitStack() as stack:
        cluster, warm_cluster = (
            stack.enter_context(run_temporary_cluster(f"--set=shared_buffers={size}", *options))
            for size in ["128MB", warm_size]
        )
        with ThreadPoolExecutor() as executor:
            list(executor.map(prepare_ledger, [cluster, warm_cluster], [arguments.loans] * 2))
        measure_reads(cluster, "Before writes")
        for client_count in arguments.clients:
            print(f"Write mix, {client_count} clients")
            load = Load(arguments.loans, arguments.seconds, client_count, write_rate=None)
            measure_write_mix(cluster, "warm-up", load)
            ratios = [
                measure_write_mix(cluster, "128MB", load)
                / measure_write_mix(warm_cluster, warm_size, load)
                for _ in range(arguments.rounds)
            ]
            print(f"  median ratio of the rates: {statistics.median(ratios):.2f}")
            print(f"  with {arguments.rate:,} commits/s offered")
            measure_write_mix(cluster, "128MB", replace(load, write_rate=arguments.rate))
        measure_reads(cluster, "After writes")
        cluster.flush()
        cluster.restart_from_empty_disks()
        measure_reads(cluster, "From empty disks")
        with cluster.connect(columnar="off") as connection:
            [(difference,)] = connection.execute(QUERIES["reconciliation"])
        if difference != 0:
            raise SystemExit(f"reconciliation returned {difference}, expected 0")


if __name__ == "__main__":
    main()
