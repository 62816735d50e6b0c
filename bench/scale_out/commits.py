"""Commit latency, and whether acknowledged commits survive faults that the operator causes."""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from bench.commits.runs import run_pgbench
from bench.load import Load
from harness.cluster import Cluster

RECONNECT_DELAY_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 2
# A connection to a host that has stopped answering fails after this long.
TCP_TIMEOUT_MILLISECONDS = 3000


def build_write_load(arguments: argparse.Namespace) -> Load:
    return Load(arguments.loans, arguments.seconds, arguments.write_clients, arguments.rate)


def measure_commits(cluster: Cluster, arguments: argparse.Namespace) -> int:
    print(f"  writes: {run_pgbench(cluster.dsn, build_write_load(arguments)).format_summary()}")
    return 0


def insert_receipts(dsn: str, client_id: int, end_time: float) -> dict[tuple[int, int], float]:
    """Returns the time of each acknowledgement by the row's key. Reconnects after errors."""
    acknowledgement_times = {}
    numbers = itertools.count()
    while time.monotonic() < end_time:
        try:
            with psycopg.connect(
                dsn,
                autocommit=True,
                connect_timeout=CONNECT_TIMEOUT_SECONDS,
                tcp_user_timeout=TCP_TIMEOUT_MILLISECONDS,
                keepalives_idle=1,
                keepalives_interval=1,
            ) as connection:
                while time.monotonic() < end_time:
                    key = (client_id, next(numbers))
                    connection.execute("INSERT INTO receipts VALUES (%s, %s)", key)
                    acknowledgement_times[key] = time.monotonic()
        except psycopg.OperationalError:
            time.sleep(RECONNECT_DELAY_SECONDS)
    return acknowledgement_times


def check_durability(cluster: Cluster, arguments: argparse.Namespace) -> int:
    cluster.query("DROP TABLE IF EXISTS receipts; CREATE TABLE receipts (client int, number int)")
    end_time = time.monotonic() + arguments.seconds
    acknowledgement_times: dict[tuple[int, int], float] = {}
    with ThreadPoolExecutor(arguments.write_clients) as executor:
        for client_times in executor.map(
            lambda client_id: insert_receipts(cluster.dsn, client_id, end_time),
            range(arguments.write_clients),
        ):
            acknowledgement_times |= client_times
    with cluster.connect(columnar="off") as connection:
        lost_keys = acknowledgement_times.keys() - connection.execute("TABLE receipts").fetchall()
    times = sorted([*acknowledgement_times.values(), end_time])
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(
        f"  {len(acknowledgement_times):,} commits acknowledged, {len(lost_keys)} lost;"
        f" at most {gap:.2f} s without an acknowledgement"
    )
    return len(lost_keys)
