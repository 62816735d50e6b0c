"""Agents' sessions, which send queries at a fixed offered rate, and the check of their answers."""

import argparse
import itertools
import math
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from queue import SimpleQueue

import psycopg

from bench.analyst_mix.agent_queries import ROLE_POLICIES, AgentQueries, AgentQuery
from bench.analyst_mix.clients import Execution, connect_analyst, print_groups, time_query
from bench.analyst_mix.queries import Template
from harness.cluster import Cluster, Connection

# One query in this many is run again, with and without the aggregate cache in one snapshot.
CHECK_INTERVAL = 100


@dataclass(frozen=True)
class AgentExecution(Execution):
    """Its latency counts from the query's scheduled start."""

    kind: str
    cpu_milliseconds: float
    is_checked: bool


@dataclass(frozen=True)
class Request:
    query: AgentQuery
    # Of time.perf_counter.
    start_time: float
    is_checked: bool


def add_agent_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--agent-rate", type=float, help="run the agent mix at these queries per second")
    add_option("--agent-warm-up-seconds", type=int, default=60, help="its unreported start")


def create_roles(cluster: Cluster) -> None:
    for role, policy in ROLE_POLICIES.items():
        if cluster.query("SELECT to_regrole(%s)", [role]) == [(None,)]:
            cluster.query(
                f"""CREATE ROLE {role} {"" if policy else "BYPASSRLS"};
                    GRANT SELECT ON loans, payments, dealers TO {role};
                    ALTER TABLE loans ENABLE ROW LEVEL SECURITY;"""
                + (f"CREATE POLICY {role} ON loans TO {role} USING ({policy})" if policy else "")
            )


def compare_with_uncached_answer(connection: Connection, sql: str) -> str:
    """Returns an error message, or nothing if values and display scales are identical."""
    try:
        with connection.transaction():
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            actual = repr(connection.execute(sql, prepare=False).fetchall())
            connection.execute("SET LOCAL lakeshared.aggregate_cache = off")
            expected = repr(connection.execute(sql, prepare=False).fetchall())
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"
    return "" if actual == expected else f"WRONG ANSWER of {' '.join(sql.split())}"


def read_scan_cpu_milliseconds(connection: Connection, previous_milliseconds: float = 0) -> float:
    """A statement that runs no scan leaves the setting at `previous_milliseconds`."""
    [(micros,)] = connection.execute("SHOW lakeshared.last_scan_cpu_us")
    return 0 if int(micros) / 1000 == previous_milliseconds else int(micros) / 1000


def run_request(
    connection: Connection, request: Request, previous_cpu_milliseconds: float
) -> AgentExecution:
    query = request.query
    run = time_query(connection, query.template, query.sql)
    error, cpu_milliseconds = run.error, 0.0
    if not error:
        cpu_milliseconds = read_scan_cpu_milliseconds(connection, previous_cpu_milliseconds)
        error = compare_with_uncached_answer(connection, query.sql) if request.is_checked else ""
    milliseconds = run.milliseconds + (run.start_time - request.start_time) * 1000
    return AgentExecution(
        *(query.template, request.start_time, milliseconds, run.wait_milliseconds, error),
        *(query.kind, cpu_milliseconds, request.is_checked),
    )


@contextmanager
def run_agents(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> Iterator[list[Execution]]:
    """Like `run_analysts`. A wrong answer counts as a failed query."""
    create_roles(cluster)
    queries = AgentQueries(templates, arguments.loans, arguments.seed)
    queues = {role: SimpleQueue[Request | None]() for role in ROLE_POLICIES}
    roles = list(itertools.islice(itertools.cycle(queues), max(arguments.clients, len(queues))))
    executions: list[Execution] = []
    report_start_time = math.inf
    is_done = threading.Event()

    def run_session(role: str, connection: Connection) -> None:
        connection.execute(f"SET ROLE {role}")
        cpu_milliseconds = 0.0
        while request := queues[role].get():
            execution = run_request(connection, request, cpu_milliseconds)
            if execution.error or execution.start_time >= report_start_time:
                executions.append(execution)
            cpu_milliseconds = read_scan_cpu_milliseconds(connection)

    def send_requests() -> None:
        generator, start_time = random.Random(arguments.seed), time.perf_counter()
        for index in itertools.count():
            start_time += generator.expovariate(arguments.agent_rate)
            if is_done.wait(start_time - time.perf_counter()):
                break
            query = queries.draw_query()
            queues[query.role].put(Request(query, start_time, index % CHECK_INTERVAL == 0))

    with ExitStack() as stack:
        connections = [stack.enter_context(connect_analyst(cluster, arguments)) for _ in roles]
        executor = stack.enter_context(ThreadPoolExecutor(len(roles) + 1))
        sessions = executor.map(run_session, roles, connections)
        sender = executor.submit(send_requests)
        try:
            time.sleep(arguments.agent_warm_up_seconds)
            report_start_time = time.perf_counter()
            yield executions
        finally:
            is_done.set()
            for role in roles:
                queues[role].put(None)
        sender.result()
        list(sessions)
    print_kinds([item for item in executions if isinstance(item, AgentExecution)])


def print_kinds(executions: Sequence[AgentExecution]) -> None:
    cpu_milliseconds = Counter[str]()
    for item in executions:
        cpu_milliseconds[f"{item.kind}, {item.template.query_class}"] += round(
            item.cpu_milliseconds
        )
    for kind in sorted({item.kind for item in executions}):
        print(f"  {kind}:")
        selected = [item for item in executions if item.kind == kind]
        print_groups(selected, lambda item: f"  {item.template.query_class}")
    total = max(cpu_milliseconds.total(), 1)
    print(f"  scan CPU time: {total / max(len(executions), 1):.1f} ms for the mean query")
    for label, milliseconds in cpu_milliseconds.most_common():
        print(f"    {label}: {milliseconds / total:.1%}")
    print(f"  {sum(item.is_checked for item in executions)} answers compared with uncached ones")
