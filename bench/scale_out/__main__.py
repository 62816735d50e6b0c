"""Runs ledger scenarios on a deployed cluster, or on a temporary local one with many nodes."""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from bench.scale_out.clients import compare_with_pages, measure_clients
from bench.scale_out.commits import check_durability, measure_commits
from bench.scale_out.objects import measure_objects
from bench.scans.clients import CLASS_WEIGHTS
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster
from harness.ledger import QUERIES

# Each returns the number of wrong answers, failed scans and lost commits.
SCENARIOS = {
    "clients": measure_clients,
    "compare": compare_with_pages,
    "commits": measure_commits,
    "durability": check_durability,
    "objects": measure_objects,
}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        prog="python -m bench.scale_out",
        description=__doc__,
        epilog="Other options, such as --scan-nodes=64, go to `lakeshared local up`.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        allow_abbrev=False,
    )
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), help="run in the given order")
    add_option("--cluster", type=Path, help="cluster.toml of a cluster with a reader, to modify")
    add_option("--loans", type=int, default=2_000_000, help="rows to load if there is no ledger")
    add_option("--payments", type=int, default=2_000_000, help="likewise")
    add_option("--seed", type=int, default=1, help="seed of the rows and the query parameters")
    add_option("--seconds", type=int, default=60, help="duration of each scenario")
    add_option("--write-clients", type=int, default=128, help="connections that write, or 0")
    add_option("--rate", type=int, help="offered commits per second; a closed loop without it")
    add_option("--clients", type=int, default=300, help="scan clients")
    add_option("--think-seconds", type=float, default=10, help="mean pause between their scans")
    add_option("--classes", nargs="+", choices=list(CLASS_WEIGHTS), default=list(CLASS_WEIGHTS))
    add_option("--aggregate-cache", choices=["on", "off"], default="off", help="of scan clients")
    add_option("--interval", type=int, help="also print latencies for intervals of these seconds")
    add_option("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    add_option("--store-log", type=Path, help="the log of a deployed test store, for `objects`")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.cluster and cluster_options:
        parser.error(f"unrecognized arguments: {' '.join(cluster_options)}")
    return arguments, cluster_options


def open_deployed_cluster(config_path: Path) -> Cluster:
    """The result supports SQL and administration commands, but cannot start or stop nodes."""
    cluster = Cluster(config_path.parent)
    cluster.config_path = config_path
    cluster.dsn = cluster.run_admin_command("dsn").strip()
    cluster.reader_dsn = cluster.run_admin_command("dsn", "--reader").strip()
    return cluster


def main() -> int:
    arguments, cluster_options = parse_arguments()
    with ExitStack() as stack:
        if arguments.cluster:
            cluster = open_deployed_cluster(arguments.cluster)
        else:
            # Many nodes need more ports than `run_temporary_cluster` reserves.
            cluster = Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory())))
            stack.callback(cluster.stop)
            cluster.start(*cluster_options)
        if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
            counts = (arguments.loans, arguments.payments)
            load_ledger_concurrently(cluster.dsn, *counts, arguments.seed)
        with cluster.connect(columnar="off") as connection:
            [(arguments.loans,)] = connection.execute("SELECT max(loan_id) FROM loans")
        problem_count = 0
        for name in arguments.scenarios:
            print(f"{name}: {arguments.loans:,} loans", flush=True)
            problem_count += SCENARIOS[name](cluster, arguments)
    return 1 if problem_count else 0


if __name__ == "__main__":
    sys.exit(main())
