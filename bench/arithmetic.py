"""Reports the cost for each row of business arithmetic: `python -m bench.arithmetic`.

The cost is the CPU time of the scan nodes, their child processes and the backend. Each query also
runs on a sample of the loans, where its text must equal that of PostgreSQL's executor.
"""

import re
import statistics
import sys
from contextlib import ExitStack
from pathlib import Path

from bench.function_sweep import list_query_pids, measure_cpu_nanoseconds
from bench.options import create_parser
from bench.query_suite import SESSION_SETTINGS, start_cluster
from bench.scans.loading import load_ledger_concurrently
from harness.cluster import Cluster
from harness.ledger import LEDGER_DIRECTORY
from harness.tpch import read_named_queries

QUERIES = read_named_queries(LEDGER_DIRECTORY / "arithmetic.sql")
SAMPLE = "FROM (SELECT * FROM loans WHERE loan_id <= 10000) loans"


def is_sample_correct(cluster: Cluster, sql: str) -> bool:
    sample_sql = sql.replace("FROM loans", SAMPLE).rstrip("; \n")
    answers = []
    for mode in ["off", "prefer"]:
        with cluster.connect(columnar=mode) as connection:
            answers.append(
                sorted(connection.execute(f"SELECT q::text FROM ({sample_sql}) q".encode()))
            )
    return answers[0] == answers[1]


def run_benchmark() -> int:
    """Returns the exit code."""
    parser = create_parser(None, __doc__)
    parser.add_argument("--loans", type=int, default=5_000_000, help="rows in a new cluster")
    parser.add_argument("--runs", type=int, default=3, help="measured runs of each query")
    parser.add_argument("--queries", default="", help="a regular expression for query names")
    parser.add_argument("--data-dir", type=Path, help="keep the cluster running here")
    arguments, cluster_options = parser.parse_known_args()
    if min(arguments.loans, arguments.runs) < 1:
        parser.error("--loans and --runs must be positive")
    wrong_count = 0
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, ["--retention=30s", *cluster_options])
        if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
            load_ledger_concurrently(cluster.dsn, arguments.loans, payment_count=1, seed=1)
        connection = stack.enter_context(cluster.connect())
        connection.execute(SESSION_SETTINGS)
        [(row_count,)] = connection.execute("SELECT count(*) FROM loans")
        pids = list_query_pids(cluster, connection)
        print(f"{row_count:,} loans. CPU nanoseconds for each row: median, maximum")
        for name, sql in QUERIES.items():
            if not re.search(arguments.queries, name):
                continue
            is_correct = is_sample_correct(cluster, sql)
            wrong_count += not is_correct
            _, *costs = (
                measure_cpu_nanoseconds(connection, sql, pids) / row_count
                for _ in range(arguments.runs + 1)
            )
            print(
                f"{name:24} {statistics.median(costs):8.1f} {max(costs):8.1f}"
                f"{'' if is_correct else '  WRONG ANSWER'}",
                flush=True,
            )
    return 1 if wrong_count else 0


if __name__ == "__main__":
    sys.exit(run_benchmark())
