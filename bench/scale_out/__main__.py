"""Runs ledger scenarios on a deployed cluster, or on a temporary local one with many nodes."""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from bench.options import add_analyst_options, add_ledger_options, create_parser
from bench.scale_out.clients import compare_with_pages, measure_clients
from bench.scale_out.commits import check_durability, measure_commits
from bench.scale_out.objects import measure_objects
from bench.scans.clients import CLASS_WEIGHTS
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster, open_deployed_cluster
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
    parser = create_parser("python -m bench.scale_out", __doc__)
    add_ledger_options(parser, row_count=2_000_000, rate=0)
    add_analyst_options(parser, list(CLASS_WEIGHTS))
    add_option = parser.add_argument
    add_option("scenarios", nargs="+", choices=list(SCENARIOS), help="run in the given order")
    add_option("--seconds", type=int, default=60, help="duration of each scenario")
    add_option("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    add_option("--store-log", type=Path, help="the log of a deployed test store, for `objects`")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.cluster and cluster_options:
        parser.error(f"unrecognized arguments: {' '.join(cluster_options)}")
    return arguments, cluster_options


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
