"""Measures storage nodes on a ledger that is 16 times as large as shared buffers.

Usage: build/venv/bin/python -m bench.storage SCENARIO... [--loans N] [OPTION_OF_LOCAL_UP...]

  curve    the write mix's throughput with disk caches from 4 down to 0.1 times the data
  headroom the same with caches of a quarter of the data, and disk caches on the writer
  faults   latency at a fixed rate while storage nodes fail, and throughput after a restart
  readers  the writer's point reads beside readers that scan pages
  shards   threads, CPU time, latency and manifest polls with 16 and with 256 shards
"""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench.commits.runs import format_transactions
from bench.storage.failover import measure_failover
from bench.storage.faults import measure_faults
from bench.storage.headroom import measure_headroom
from bench.storage.workload import (
    LOAN_EXPRESSIONS,
    POINT_READS,
    SAMPLE_INTERVAL_SECONDS,
    WRITE_MIX,
    Ledger,
    compute_p99,
    count_threads,
    run_ledger,
    select_interval,
    sleep_until,
)

STORAGE_NODE_COUNT = 4


def measure_curve(ledger: Ledger, arguments: argparse.Namespace) -> None:
    warm_up, seconds = arguments.warm_up_seconds, arguments.seconds
    print("cache ratio, keys: commits/s, p99, storage CPU and downloads per commit; waits")
    for ratio in arguments.ratios:
        ledger.set_cache_ratio(ratio)
        # Uniform keys come last, because their rate does not depend on which stripes are cached.
        for keys in reversed(LOAN_EXPRESSIONS):
            with ThreadPoolExecutor() as executor:
                run = executor.submit(
                    ledger.run_clients, WRITE_MIX, keys, warm_up + seconds, arguments.clients
                )
                start_time = time.time() + warm_up
                sleep_until(start_time)
                cpu_seconds = -ledger.read_cpu_seconds("storage")
                request_count = -ledger.count_store_requests(r"\.parquet|\.pages|\.log")
                miss_count = -ledger.count_remote_reads()
                activity = ledger.sample_activity(start_time + seconds)
                cpu_seconds += ledger.read_cpu_seconds("storage")
                request_count += ledger.count_store_requests(r"\.parquet|\.pages|\.log")
                miss_count += ledger.count_remote_reads()
            commits = select_interval(run.result(), start_time, seconds)
            count = max(len(commits), 1)
            print(
                f"{ratio}x {keys}: {len(commits) / seconds:.0f}/s, {compute_p99(commits):.1f} ms,"
                f" {cpu_seconds / count * 1e6:.0f} us, {request_count / count:.3f};"
                f" {miss_count} reads waited for the store; {activity}"
            )


def measure_readers(ledger: Ledger, arguments: argparse.Namespace) -> None:
    ledger.set_cache_ratio(arguments.fault_ratio)
    ledger.run_clients(POINT_READS, arguments.keys, arguments.warm_up_seconds, arguments.clients)

    def scan_pages(end_time: float) -> int:
        scan_count = 0
        with ledger.cluster.connect_to_reader(columnar="off") as connection:
            connection.execute("SET max_parallel_workers_per_gather = 0")
            while time.time() < end_time:
                connection.execute("SELECT sum(days_past_due) FROM loans")
                scan_count += 1
        return scan_count

    for session_count in [0, arguments.reader_sessions]:
        start_time = time.time() + 1
        with ThreadPoolExecutor(session_count + 1) as executor:
            scans = executor.map(scan_pages, [start_time + arguments.seconds] * session_count)
            reads = ledger.run_clients(
                POINT_READS, arguments.keys, 1 + arguments.seconds, 32, arguments.rate // 2
            )
        p99 = compute_p99(select_interval(reads, start_time, arguments.seconds))
        print(f"{session_count} scanning sessions, {sum(scans)} scans: point read p99 {p99:.2f} ms")


def measure_shards(ledger: Ledger, arguments: argparse.Namespace) -> str:
    ledger.set_cache_ratio(4)
    ledger.run_clients(WRITE_MIX, arguments.keys, arguments.warm_up_seconds, arguments.clients)
    roles = ["log", "storage", "scan"]
    start_time, seconds = time.time(), 2 * arguments.seconds
    start_cpu_seconds = {role: ledger.read_cpu_seconds(role) for role in roles}
    poll_count = -ledger.count_store_requests("/manifest")
    pids = {role: ledger.list_pids(role) for role in roles}
    samples = []
    with ThreadPoolExecutor() as executor:
        run = executor.submit(
            ledger.run_clients,
            WRITE_MIX,
            arguments.keys,
            seconds,
            arguments.clients,
            arguments.rate,
        )
        while wait([run], timeout=SAMPLE_INTERVAL_SECONDS).not_done:
            samples.append({role: count_threads(pids[role]) for role in roles})
    poll_count += ledger.count_store_requests("/manifest")
    latencies = format_transactions(select_interval(run.result(), start_time + 2, seconds))
    parts = [latencies, f"{poll_count / (time.time() - start_time):.0f} manifest GETs/s"]
    for role in roles:
        core_count = (ledger.read_cpu_seconds(role) - start_cpu_seconds[role]) / seconds
        counts = [sample[role] for sample in samples]
        parts.append(
            f"{role} {core_count:.2f} cores and {statistics.mean(counts):.0f} threads"
            f" (at most {max(counts)})"
        )
    return ", ".join(parts)


SCENARIOS = {
    "curve": measure_curve,
    "headroom": measure_headroom,
    "failover": measure_failover,
    "faults": measure_faults,
    "readers": measure_readers,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("scenarios", nargs="+", choices=[*SCENARIOS, "shards"])
    parser.add_argument("--loans", type=int, default=10_000_000)
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--seconds", type=int, default=10, help="the length of each measurement")
    parser.add_argument("--warm-up-seconds", type=int, default=5)
    parser.add_argument("--ratios", type=float, nargs="+", default=[4, 2, 1, 0.5, 0.25, 0.1])
    parser.add_argument("--writer-ratios", type=float, nargs="+", default=[2, 0.5, 0.25, 0])
    parser.add_argument("--writer-cores", type=int, default=12, help="for headroom")
    parser.add_argument("--writer-directory", type=Path, help="for headroom: on another disk")
    parser.add_argument("--evict-writer-files", action="store_true", help="for headroom")
    parser.add_argument("--rounds", type=int, default=3, help="for headroom")
    parser.add_argument("--fault-ratio", type=float, default=1, help="for faults and readers")
    parser.add_argument("--keys", choices=LOAN_EXPRESSIONS, default="uniform")
    parser.add_argument("--rate", type=int, default=10_000, help="offered commits a second")
    parser.add_argument("--reader-sessions", type=int, default=8)
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[16, 256])
    arguments, options = parser.parse_known_args()
    options += [
        f"--storage-nodes={STORAGE_NODE_COUNT}",
        f"--readers={int('readers' in arguments.scenarios)}",
    ]
    if names := [name for name in arguments.scenarios if name in SCENARIOS]:
        with run_ledger(arguments.loans, ["--config=shard_map.shard_count=16", *options]) as ledger:
            print(f"{ledger.size_mib:.0f} MiB")
            for name in names:
                SCENARIOS[name](ledger, arguments)
            ledger.set_cache_ratio(4)
            ledger.check_reconciliation()
    for count in arguments.shard_counts if "shards" in arguments.scenarios else []:
        shard_option = f"--config=shard_map.shard_count={count}"
        with run_ledger(arguments.loans, [shard_option, *options]) as ledger:
            print(f"{count} shards: {measure_shards(ledger, arguments)}")
            ledger.check_reconciliation()


if __name__ == "__main__":
    main()
