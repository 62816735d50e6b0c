"""Analysts' sessions on the readers, and the report of their latencies."""

import argparse
import random
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import psycopg

from bench.analyst_mix.queries import Template, choose_template
from bench.measurement import format_latencies
from harness.cluster import Cluster, Connection

CONCURRENT_CONNECT_COUNT = 16
REPORTED_ERROR_COUNT = 5
# Fills a new session's catalog caches, as its earlier queries would have.
WARM_UP_SQL = (
    "EXPLAIN SELECT count(*) FROM payments JOIN loans USING (loan_id) NATURAL JOIN dealers"
)


@dataclass(frozen=True)
class Execution:
    template: Template
    # Of time.perf_counter.
    start_time: float
    # For a failed query, the time until its error.
    milliseconds: float
    # By label. The round trip is that of a statement without work, and shows the machines' noise.
    wait_milliseconds: dict[str, float]
    error: str


def connect_analyst(cluster: Cluster, arguments: argparse.Namespace) -> Connection:
    connection = cluster.connect_to_reader(columnar=arguments.mode)
    connection.execute(
        f"SET lakeshared.aggregate_cache = {arguments.aggregate_cache}; SET TimeZone = 'UTC';"
        f"SET statement_timeout = '{arguments.timeout_seconds}s'; {WARM_UP_SQL}"
    )
    return connection


def time_query(connection: Connection, template: Template, sql: str) -> Execution:
    start_time = time.perf_counter()
    try:
        connection.execute(sql, prepare=False)
        milliseconds = (time.perf_counter() - start_time) * 1000
        [(reader_wait,)] = connection.execute("SHOW lakeshared.last_reader_wait_us")
        round_trip_milliseconds = (time.perf_counter() - start_time) * 1000 - milliseconds
        [(scan_wait,)] = connection.execute("SHOW lakeshared.last_freshness_wait_us")
        wait_milliseconds = {
            "freshness wait": (int(reader_wait) + int(scan_wait)) / 1000,
            "of it on scan nodes": int(scan_wait) / 1000,
            "round trip to the reader": round_trip_milliseconds,
        }
        return Execution(template, start_time, milliseconds, wait_milliseconds, "")
    except psycopg.Error as error:
        milliseconds = (time.perf_counter() - start_time) * 1000
        return Execution(template, start_time, milliseconds, {}, f"{error.sqlstate} {error}")


@contextmanager
def run_analysts(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> Iterator[list[Execution]]:
    """Runs the clients during the block. The list is complete once their last queries end."""
    executions: list[Execution] = []
    is_done = threading.Event()

    def run_client(index: int, connection: Connection) -> None:
        generator = random.Random(f"{arguments.seed} {index}")
        while not is_done.wait(arguments.think_seconds * generator.expovariate(1)):
            template = choose_template(templates, generator)
            sql = template.draw_query(generator, arguments.loans)
            executions.append(time_query(connection, template, sql))
            if connection.closed:
                return

    with ExitStack() as stack:
        with ThreadPoolExecutor(CONCURRENT_CONNECT_COUNT) as executor:
            opened = executor.map(
                lambda _: connect_analyst(cluster, arguments), range(arguments.clients)
            )
            connections = [stack.enter_context(connection) for connection in opened]
        executor = stack.enter_context(ThreadPoolExecutor(arguments.clients))
        clients = [executor.submit(run_client, *item) for item in enumerate(connections)]
        try:
            yield executions
        finally:
            is_done.set()
        for client in clients:
            client.result()


def print_groups(executions: Sequence[Execution], get_label: Callable[[Execution], str]) -> None:
    groups = defaultdict(list)
    for execution in executions:
        groups[get_label(execution)].append(execution.milliseconds)
    for label, latencies in sorted(groups.items()):
        print(f"  {label}: {len(latencies)} queries, {format_latencies(latencies)}")


def print_executions(executions: Sequence[Execution], arguments: argparse.Namespace) -> None:
    """The latencies include failed queries."""
    if arguments.by_template:
        print_groups(executions, lambda item: f"{item.template.query_class} {item.template.name}")
    if arguments.interval and executions:
        start_time = min(execution.start_time for execution in executions)

        def get_interval_label(execution: Execution) -> str:
            index = int((execution.start_time - start_time) // arguments.interval)
            return f"from {index * arguments.interval:4} s, {execution.template.query_class}"

        print_groups(executions, get_interval_label)
    held_out = [execution for execution in executions if execution.template.is_held_out]
    print_groups(held_out, lambda item: f"held-out {item.template.query_class}")
    print_groups(executions, lambda item: item.template.query_class)
    waits = [item.wait_milliseconds for item in executions if not item.error]
    errors = Counter(f"{item.template.name}: {item.error}" for item in executions if item.error)
    for label in waits[0] if waits else []:
        print(f"  {label}: {format_latencies(wait[label] for wait in waits)}")
    print(f"  {len(executions) / arguments.seconds:.1f} queries/s, {errors.total()} failed")
    for message, count in errors.most_common(REPORTED_ERROR_COUNT):
        print(f"    {count} times {message.splitlines()[0]}")
