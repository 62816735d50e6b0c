"""What the aggregate cache costs where it cannot help: without repeats, and after bulk updates."""

import argparse
import random
from collections.abc import Sequence

from bench.analyst_mix.clients import connect_analyst
from bench.analyst_mix.queries import Template
from bench.analyst_mix.repeats import WARM_UP_RUN_COUNT, run_query
from bench.measurement import read_cpu_seconds
from harness.cluster import Cluster

QUERIES_PER_RUN = 200
# No state can answer another value of `number`.
UNIQUE_QUERIES = [
    "SELECT state, sum(balance + {number}) FROM loans GROUP BY 1",
    "SELECT channel, sum(amount * {number}) FROM payments GROUP BY 1",
    "SELECT region, sum(balance - {number}) FROM loans JOIN dealers USING (dealer_id) GROUP BY 1",
    "SELECT count(*) FROM loans WHERE loan_id BETWEEN {number} AND {number} + 1000",
]
BULK_ROW_COUNT = 1_000_000
BULK_QUERY = "SELECT state, sum(balance) FROM bulk_loans GROUP BY 1 ORDER BY 1"


def measure_unique_queries(
    cluster: Cluster, arguments: argparse.Namespace, _templates: Sequence[Template]
) -> int:
    """Alternates the setting for each query. The processes' time includes background work."""
    generator = random.Random(arguments.seed)
    pids = [node.pid for node in cluster.list_nodes("scan") if node.pid and not arguments.cluster]
    with connect_analyst(cluster, arguments) as connection:
        for text in UNIQUE_QUERIES:
            run_query(connection, text.format(number=0), "off")
        for _ in range(arguments.runs):
            totals, start_seconds = {"on": 0.0, "off": 0.0}, read_cpu_seconds(pids)
            for text in generator.choices(UNIQUE_QUERIES, k=QUERIES_PER_RUN):
                sql = text.format(number=generator.randint(1, arguments.loans))
                for setting in generator.sample(list(totals), 2):
                    totals[setting] += run_query(connection, sql, setting)[1]
            print(
                f"  ms of scan CPU time: {totals['on']:.0f} with the cache, {totals['off']:.0f}"
                f" without ({totals['on'] / totals['off'] - 1:+.1%});"
                f" {(read_cpu_seconds(pids) - start_seconds) * 1000:.0f} in the processes"
            )
    return 0


def measure_bulk_updates(
    cluster: Cluster, arguments: argparse.Namespace, _templates: Sequence[Template]
) -> int:
    """Times the first query after each update. Returns the number of wrong answers."""
    cluster.query(
        f"""DROP TABLE IF EXISTS bulk_loans;
            CREATE TABLE bulk_loans AS SELECT loan_id, state, balance FROM loans
            WHERE loan_id <= {BULK_ROW_COUNT}; ANALYZE bulk_loans"""
    )
    wrong_count = 0
    with connect_analyst(cluster, arguments) as connection:
        for _ in range(arguments.runs):
            times = {}
            for setting in ("on", "off"):
                for _ in range(WARM_UP_RUN_COUNT):
                    run_query(connection, BULK_QUERY, setting)
                cluster.query("UPDATE bulk_loans SET balance = balance + 1")
                rows, times[setting] = run_query(connection, BULK_QUERY, setting)
                wrong_count += rows != run_query(connection, BULK_QUERY, "off")[0]
            print(
                f"  ms of scan CPU time: {times['on']:.1f} with the cache,"
                f" {times['off']:.1f} without"
            )
    cluster.query("DROP TABLE bulk_loans")
    return wrong_count
