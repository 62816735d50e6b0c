"""Starts a small local cluster, runs payments and scans together, and leaves it running."""

import os
import sys
from contextlib import ExitStack
from pathlib import Path

from bench.load import Load, run_load
from bench.measurement import format_latencies
from bench.query_suite import start_cluster
from harness.cluster import get_program
from harness.ledger import QUERIES, compare_scan_paths, load_ledger

LOAD = Load(
    500_000, 10, write_client_count=16, write_rate=2000, scan_client_count=2, queries=QUERIES
)
PAYMENT_COUNT = 1_000_000


def main(data_directory: Path) -> int:
    with ExitStack() as stack:
        cluster = start_cluster(stack, data_directory, [])
    print(
        f"Started {len(cluster.list_nodes())} nodes. All roles share this machine's"
        f" {len(os.sched_getaffinity(0))} cores and its disk, so scans compete with commits."
    )
    if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
        print(f"Loading {LOAD.loan_count:,} loans and {PAYMENT_COUNT:,} payments.")
        load_ledger(cluster.dsn, LOAD.loan_count, PAYMENT_COUNT)
    print(f"Running {LOAD.write_rate:,} commits a second and two analysts for {LOAD.seconds} s.\n")
    result = run_load(cluster, LOAD)
    scan_latencies = [latency for values in result.scan_latencies.values() for latency in values]
    with cluster.connect_to_reader() as connection:
        differing_names = compare_scan_paths(connection, QUERIES)
    problems = result.violations + [f"{name} differs from pages" for name in differing_names]
    print(
        f"Commits:  {result.commits_per_second:,.0f}/s, {format_latencies(result.commit_latencies)}"
    )
    print(
        f"Scans:    {len(scan_latencies) / LOAD.seconds:,.0f}/s, {format_latencies(scan_latencies)}"
    )
    print(f"Checks:   {'; '.join(problems) or 'scans were fresh, and equal to page reads'}\n")
    print(f'Writer:   {get_program("psql")} "{cluster.dsn}"')
    print(f'Reader:   {get_program("psql")} "{cluster.reader_dsn}"')
    print(f"Stop:     {get_program('lakeshared')} local down --data-dir {cluster.directory}")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
