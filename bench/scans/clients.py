"""Many clients with think time and varied parameters, under write load."""

import os
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta

import psycopg

from bench.measurement import format_latencies, report_core_usage
from bench.scans.oracle import Answer, get_answer
from bench.scans.setup import Setup
from harness.cluster import Connection
from harness.ledger import QUERIES

CLASS_WEIGHTS = {"aggregate": 45, "selective": 45, "large join": 10}
STATES = ["CA", "TX", "FL", "NY", "PA", "IL", "OH", "GA", "NC", "MI"]
CHECKED_ANSWERS_PER_CLASS = 12
REPORTED_SLOWEST_COUNT = 3
WARM_UP_SQL = """SELECT count(*) FROM payments JOIN loans USING (loan_id)
                 WHERE paid_at < '2000-01-01' AND originated_on < '2000-01-01'"""


def vary_query(name: str, replacements: dict[str, str]) -> str:
    sql = QUERIES[name]
    for old_text, new_text in replacements.items():
        if old_text not in sql:
            raise ValueError(f"{name} does not contain {old_text!r}")
        sql = sql.replace(old_text, new_text)
    return sql


def draw_query(query_class: str, generator: random.Random) -> str:
    draw = generator.randint
    payment_day = date(2024, 1, 1) + timedelta(draw(0, 1090))
    origination_day = date(2020, 1, 1) + timedelta(draw(0, 2490))
    join_day = date(2026, 12, 1) - timedelta(draw(0, 30))
    choices = {
        "aggregate": [
            vary_query("delinquency_by_dealer", {">= 30": f">= {draw(1, 120)}"}),
            vary_query("aging_by_region", {"GROUP": f"WHERE l.apr >= {draw(30, 100) / 10} GROUP"}),
            vary_query("monthly_collections", {"GROUP": f"WHERE amount >= {draw(50, 300)} GROUP"}),
        ],
        "selective": [
            vary_query(
                "dealer_exposure",
                {
                    "417": str(draw(1, 5000)),
                    "('TX', 'FL')": str(tuple(generator.sample(STATES, 2))),
                },
            ),
            f"""SELECT state, count(*), sum(principal) FROM loans
                WHERE originated_on BETWEEN '{origination_day}'
                AND '{origination_day + timedelta(6)}' GROUP BY 1 ORDER BY 1""",
            f"""SELECT channel, count(*), sum(amount) FROM payments WHERE paid_at >= '{payment_day}'
                AND paid_at < '{payment_day + timedelta(1)}' GROUP BY 1 ORDER BY 1""",
        ],
        "large join": [vary_query("collections_by_dealer", {"2026-12-01": str(join_day)})],
    }
    return generator.choice(choices[query_class])


class ClientPool:
    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.is_done = threading.Event()
        self.connections = [setup.connect() for _ in range(setup.arguments.clients)]
        for connection in self.connections:
            # A session's first scan also fills its catalog caches and connects to a scan node.
            connection.execute(WARM_UP_SQL)
        self.answers: dict[str, list[Answer]] = defaultdict(list)
        self.refused_classes: list[str] = []

    def run_client(self, connection: Connection, seed: int) -> None:
        generator = random.Random(seed)
        think_seconds = self.setup.arguments.think_seconds
        with connection:
            while not self.is_done.wait(think_seconds * generator.expovariate(1)):
                [query_class] = generator.choices(*zip(*CLASS_WEIGHTS.items(), strict=True))
                try:
                    answer = get_answer(connection, draw_query(query_class, generator))
                    self.answers[query_class].append(answer)
                except psycopg.errors.InsufficientResources:
                    self.refused_classes.append(query_class)

    def run_clients(self) -> None:
        arguments = self.setup.arguments
        with ThreadPoolExecutor(arguments.clients) as executor:
            clients = [
                executor.submit(self.run_client, connection, seed)
                for seed, connection in enumerate(self.connections, arguments.seed * 10_000)
            ]
            try:
                time.sleep(arguments.seconds)
            finally:
                self.is_done.set()
            for client in clients:
                client.result()


def warm_columns(setup: Setup) -> None:
    """Loads every column that the clients read."""
    with setup.connect() as connection:
        for sql in QUERIES.values():
            connection.execute(sql)
        connection.execute("SELECT max(originated_on) FROM loans")
        connection.execute("SELECT max(loan_id) FROM payments")


def describe_slowest(answers: list[Answer], start_time: float) -> str:
    slowest = sorted(answers, key=lambda answer: -answer.milliseconds)[:REPORTED_SLOWEST_COUNT]
    return ", ".join(
        f"{answer.milliseconds:.0f} ms at {answer.start_time - start_time:.0f} s"
        f" (wait {answer.freshness_wait_milliseconds:.0f})"
        for answer in slowest
    )


def measure_clients(setup: Setup) -> None:
    oracle = setup.get_oracle()
    warm_columns(setup)
    pool = ClientPool(setup)
    with setup.run_writes():
        start_cpu_milliseconds = setup.read_scan_cpu_milliseconds()
        start_time = time.perf_counter()
        with report_core_usage({"scan": setup.scan_cpus, "other": os.sched_getaffinity(0)}):
            pool.run_clients()
        cpu_seconds = (setup.read_scan_cpu_milliseconds() - start_cpu_milliseconds) / 1000
    checked_answers: list[Answer] = []
    waits: list[float] = []
    for query_class in CLASS_WEIGHTS:
        answers = pool.answers[query_class]
        latencies = format_latencies(answer.milliseconds for answer in answers)
        print(f"  {len(answers)} {query_class}: {latencies}")
        print(f"    slowest: {describe_slowest(answers, start_time)}")
        checked_answers += random.sample(answers, min(CHECKED_ANSWERS_PER_CLASS, len(answers)))
        waits += (answer.freshness_wait_milliseconds for answer in answers)
    print(f"  freshness wait: {format_latencies(waits)}")
    core_count = cpu_seconds / setup.arguments.seconds
    print(f"  {len(pool.refused_classes)} refused; scan nodes used {core_count:.1f} cores")
    setup.report_checks(len(checked_answers), oracle.count_wrong_answers(checked_answers))
