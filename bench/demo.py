"""Starts a small local cluster, shows scans, history and a branch, and leaves it running."""

import os
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from bench.load import Load, run_load
from bench.measurement import format_latencies
from bench.query_suite import start_cluster
from harness.cluster import Cluster, get_program, run_temporary_cluster
from harness.ledger import QUERIES, compare_scan_paths, load_ledger

LOAD = Load(
    500_000, 10, write_client_count=16, write_rate=2000, scan_client_count=2, queries=QUERIES
)
PAYMENT_COUNT = 1_000_000
TOTAL_SQL = "SELECT sum(days_past_due) FROM loans"
UPDATE_SQL = "UPDATE loans SET days_past_due = days_past_due + 1 WHERE loan_id <= 100"
REPEATED_SQL = "SELECT state, sum(balance * days_past_due) FROM loans GROUP BY 1"


def show_repeated_query(cluster: Cluster) -> None:
    print(f"Repeat:   {REPEATED_SQL}, after updates of 100 loans")
    with cluster.connect_to_reader() as connection:
        for _ in range(4):
            cluster.query(UPDATE_SQL)
            [([root],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {REPEATED_SQL}")
            plan = root["Plan"]
            print(
                f"{root['Execution Time']:15.1f} ms, {plan['Aggregate Cache Rows']:,} rows reused,"
                f" {plan['Aggregate Cache Changes']:,} changes applied"
            )


def show_history(cluster: Cluster) -> None:
    [(lsn, total)] = cluster.query(f"SELECT lakeshared.snapshot_lsn()::text, ({TOTAL_SQL})")
    cluster.query(UPDATE_SQL)
    with cluster.connect_to_reader() as connection:
        [(new_total,)] = connection.execute(TOTAL_SQL)
        connection.execute("SELECT set_config('lakeshared.as_of', %s, false)", [lsn])
        [(past_total,)] = connection.execute(TOTAL_SQL)
    print(f"Past:     An update raised the total days past due from {total:,} to {new_total:,}.")
    print(f"          With SET lakeshared.as_of = '{lsn}', it is {past_total:,}.")
    name, start_time = f"demo-{lsn.replace('/', '-')}", time.monotonic()
    options = f"--branch={cluster.config_path}", f"--branch-name={name}", "--readers=0"
    with run_temporary_cluster(*options) as branch:
        print(f"Branch:   A writable copy started in {time.monotonic() - start_time:.1f} s.")
        branch.query(UPDATE_SQL)
        [(branch_total,)], [(parent_total,)] = branch.query(TOTAL_SQL), cluster.query(TOTAL_SQL)
    cluster.run_admin_command("branch", "delete", name)
    print(f"          An update there gave {branch_total:,}. The parent has {parent_total:,}.\n")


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
    show_repeated_query(cluster)
    show_history(cluster)
    print(f'Writer:   {get_program("psql")} "{cluster.dsn}"')
    print(f'Reader:   {get_program("psql")} "{cluster.reader_dsn}"')
    print(f"Stop:     {get_program('lakeshared')} local down --data-dir {cluster.directory}")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
