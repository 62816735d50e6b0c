"""The CPU time of a repeated query after a given number of commits, with and without the cache."""

import argparse
import random
import statistics
from collections import defaultdict
from collections.abc import Sequence

from bench.analyst_mix.agent_queries import SLIDING_TEMPLATE
from bench.analyst_mix.agents import read_scan_cpu_milliseconds
from bench.analyst_mix.clients import connect_analyst
from bench.analyst_mix.queries import Template
from harness.cluster import Cluster, Connection
from harness.differential.compare import list_columnar_scans
from harness.ledger import run_write_mix

# The first of these runs loads columns, and the second stores a state.
WARM_UP_RUN_COUNT = 3


def run_query(connection: Connection, sql: str, aggregate_cache: str) -> tuple[str, float]:
    """Returns the rows as text, and the milliseconds of CPU time on scan nodes."""
    connection.execute(f"SET lakeshared.aggregate_cache = {aggregate_cache}")
    previous_milliseconds = read_scan_cpu_milliseconds(connection)
    rows = repr(connection.execute(sql, prepare=False).fetchall())
    return rows, read_scan_cpu_milliseconds(connection, previous_milliseconds)


def measure_repeats(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> int:
    """Returns the number of answers that differ from the uncached ones."""
    queries = {
        item.name: item.draw_query(random.Random(f"{arguments.seed} {item.name}"), arguments.loans)
        for item in [*templates, SLIDING_TEMPLATE]
    }
    times: dict[tuple[str, str], list[float]] = defaultdict(list)
    client_count, wrong_count = arguments.write_clients, 0
    options = [
        f"--client={client_count}",
        f"--transactions={arguments.commits // client_count + 1}",
    ]
    with connect_analyst(cluster, arguments) as connection:
        for sql in list(queries.values()) * WARM_UP_RUN_COUNT:
            run_query(connection, sql, "on")
        for _ in range(arguments.runs):
            with run_write_mix(cluster.dsn, arguments.loans, *options) as write_mix:
                write_mix.wait_for_result()
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            for name, sql in queries.items():
                answers = set()
                for setting in ("on", "off"):
                    rows, milliseconds = run_query(connection, sql, setting)
                    answers.add(rows)
                    times[name, setting].append(milliseconds)
                if len(answers) > 1:
                    print(f"  WRONG ANSWER of {name}")
                    wrong_count += 1
            connection.execute("COMMIT")
        print(f"  {'ms of scan CPU time':36} uncached   cached    worst  ratio")
        connection.execute("SET lakeshared.aggregate_cache = on")
        for name, sql in queries.items():
            cached, uncached = (statistics.median(times[name, value]) for value in ("on", "off"))
            notes = [
                scan.get("Aggregate Cache", "") for scan in list_columnar_scans(connection, sql)
            ]
            print(
                f"  {name:36} {uncached:8.1f} {cached:8.1f} {max(times[name, 'on']):8.1f}"
                f" {uncached / (cached or 1):6.1f}  {'; '.join(filter(None, notes))}"
            )
    return wrong_count
