"""The analyst mix, alone and beside one scan of data that no node has read.

Each table is cold only once, so restart the scan nodes with empty disks before another run.
"""

import argparse
import itertools
import queue
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from bench.analyst_mix.clients import Execution, connect_analyst, time_query
from bench.analyst_mix.queries import CLASS_WEIGHTS, choose_template, load_templates
from bench.measurement import format_latencies
from bench.options import create_parser
from bench.query_suite import start_cluster
from bench.scan_tiers import CREATE_SQL, list_event_inserts
from bench.scans.loading import load_ledger_concurrently, run_concurrently
from harness.cluster import Cluster, Connection, open_deployed_cluster
from harness.ledger import run_write_mix

ROWS_PER_PARTITION = 1000
COLD_QUERIES = {
    "history": "SELECT paid_on, sum(cents), max(dealer_id), max(channel) FROM events GROUP BY 1",
    "partitions": "SELECT count(*), sum(cents) FROM statements",
}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser("python -m bench.scan_interference", __doc__)
    add_option = parser.add_argument
    add_option("phases", nargs="+", choices=["alone", *COLD_QUERIES], help="run in this order")
    add_option("--cluster", type=Path, help="cluster.toml of a cluster with a reader, to modify")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    add_option("--loans", type=int, default=2_000_000, help="to load; also the payments")
    add_option("--events", type=int, default=100_000_000, help="rows of history to load")
    add_option("--partitions", type=int, default=5000, help="to create")
    add_option("--query-rate", type=float, default=30, help="queries a second; 0 for a closed loop")
    add_option("--clients", type=int, default=128, help="connections that run them")
    add_option("--rate", type=int, default=2000, help="offered commits a second; 0 for none")
    add_option("--seconds", type=float, default=20, help="duration of `alone`")
    add_option("--skip-templates", nargs="+", default=[], metavar="NAME", help="to leave out")
    parser.set_defaults(mode="auto", aggregate_cache="off", timeout_seconds=30)
    return parser.parse_known_args()


def load_missing_tables(cluster: Cluster, arguments: argparse.Namespace) -> None:
    if cluster.query("SELECT to_regclass('loans')") == [(None,)]:
        load_ledger_concurrently(cluster.dsn, arguments.loans, arguments.loans, 1)
    if cluster.query("SELECT to_regclass('statements')") != [(None,)]:
        return
    cluster.query(CREATE_SQL)
    run_concurrently(cluster.dsn, list_event_inserts(0, arguments.events))
    with cluster.connect(columnar="off") as connection:
        connection.execute("CREATE TABLE statements (day int, cents int) PARTITION BY LIST (day)")
        for day in range(arguments.partitions):
            connection.execute(
                f"CREATE TABLE statements_{day} PARTITION OF statements FOR VALUES IN ({day});"
                f"INSERT INTO statements_{day}"
                f" SELECT {day}, generate_series(1, {ROWS_PER_PARTITION})"
            )
    cluster.flush(image_all_stripes=True)


def run_analysts(
    cluster: Cluster,
    arguments: argparse.Namespace,
    connections: queue.SimpleQueue[Connection],
    is_done: threading.Event,
) -> list[Execution]:
    """Each latency counts from the query's scheduled start."""
    templates = [item for item in load_templates() if item.name not in arguments.skip_templates]
    generator, runs = random.Random(1), []

    def run_query(seed: float, due_time: float) -> Execution:
        template = choose_template(templates, query_generator := random.Random(seed))
        connection = connections.get()
        run = time_query(
            connection, template, template.draw_query(query_generator, arguments.loans)
        )
        connections.put(connect_analyst(cluster, arguments) if connection.closed else connection)
        delay_milliseconds = (run.start_time - due_time) * 1000
        return replace(run, start_time=due_time, milliseconds=run.milliseconds + delay_milliseconds)

    with ThreadPoolExecutor(arguments.clients) as executor:
        due_time, idle_clients = time.perf_counter(), threading.Semaphore(arguments.clients - 1)
        while not is_done.wait(max(due_time - time.perf_counter(), 0)):
            runs.append(executor.submit(run_query, generator.random(), due_time))
            if arguments.query_rate:
                due_time += generator.expovariate(arguments.query_rate)
            else:
                runs[-1].add_done_callback(lambda _: idle_clients.release())
                idle_clients.acquire()
                due_time = time.perf_counter()
    return [run.result() for run in runs]


def print_phase(title: str, executions: list[Execution]) -> None:
    print(f"{title}: {len(executions)} queries, {sum(bool(e.error) for e in executions)} failed")
    for label, classes in [("all", list(CLASS_WEIGHTS)), ("selective", ["selective"])]:
        runs = [run for run in executions if run.template.query_class in classes]
        if runs:
            print(f"  {label}: {format_latencies(run.milliseconds for run in runs)}")


def main() -> int:
    arguments, options = parse_arguments()
    with ExitStack() as stack:
        if arguments.cluster:
            cluster = open_deployed_cluster(arguments.cluster)
        else:
            options = ["--readers=1", "--set=max_connections=400", *options]
            cluster = start_cluster(stack, arguments.data_dir, options)
        load_missing_tables(cluster, arguments)
        [(arguments.loans,)] = cluster.query("SELECT max(loan_id) FROM loans")
        connections: queue.SimpleQueue[Connection] = queue.SimpleQueue()
        for _ in range(arguments.clients + 1):
            connections.put(stack.enter_context(connect_analyst(cluster, arguments)))
        cold_connection, is_done = connections.get(), threading.Event()
        cold_connection.execute("SET statement_timeout = '2min'")
        for name in COLD_QUERIES.keys() & arguments.phases:
            # Fills the catalog caches, so that the phase measures the scan.
            cold_connection.execute(f"EXPLAIN {COLD_QUERIES[name]}")
        if arguments.rate:
            write_options = [f"--rate={arguments.rate}", "--client=64", "--jobs=4", "--time=86400"]
            stack.enter_context(run_write_mix(cluster.dsn, arguments.loans, *write_options))
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_done.set)
        times = [time.perf_counter()]
        analysts = executor.submit(run_analysts, cluster, arguments, connections, is_done)
        print(f"started at {time.strftime('%T')}", flush=True)
        for name in arguments.phases:
            if name in COLD_QUERIES:
                cold_connection.execute(COLD_QUERIES[name])
            else:
                time.sleep(arguments.seconds)
            times.append(time.perf_counter())
        is_done.set()
        executions = analysts.result()
    for name, (start, end) in zip(arguments.phases, itertools.pairwise(times), strict=True):
        runs = [run for run in executions if start <= run.start_time < end]
        print_phase(f"{name}, {end - start:.1f} s", runs)
    errors = {run.error for run in executions if run.error}
    print(*errors, sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
