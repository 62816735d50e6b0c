"""Closed-loop runs that alternate between a cluster and PostgreSQL on its local disk."""

import operator
import statistics
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial

import psycopg

from bench.commits.cpu_time import (
    format_cpu_per_commit,
    read_cpu_microseconds,
    read_stock_cpu_microseconds,
)
from bench.commits.runs import ORDER_SCRIPTS, ORDERS_DIRECTORY, run_pgbench
from bench.load import Load
from bench.measurement import StealMeter
from harness.cluster import Cluster, get_program, run_program, wait_until
from harness.ledger import WRITE_SCRIPTS, warm_buffers

# The writer's own settings where they apply. No checkpoint runs during a measurement.
STOCK_SETTINGS = [
    "fsync=on",
    "full_page_writes=off",
    "wal_level=replica",
    "wal_buffers=64MB",
    "max_wal_size=32GB",
    "checkpoint_timeout=1h",
    "max_connections=500",
    "maintenance_work_mem=512MB",
    "update_process_title=off",
    "autovacuum_vacuum_cost_limit=2000",
    "autovacuum_naptime=15s",
]
CUSTOMER_COUNT = 1_000_000
WAL_RECEIVER_COUNT = 2


def compare_runs(
    cluster: Cluster,
    stock_dsn: str,
    load: Load,
    round_count: int,
    scripts: Sequence[str] = WRITE_SCRIPTS,
) -> None:
    with psycopg.connect(stock_dsn) as connection:
        [(status,)] = connection.execute("SHOW huge_pages_status")
        [(pid_file,)] = connection.execute("SELECT pg_read_file('postmaster.pid')")
    stock_pid = int(pid_file.split()[0])
    systems = [
        ("Lakeshared", cluster.dsn, partial(read_cpu_microseconds, cluster)),
        ("PostgreSQL", stock_dsn, partial(read_stock_cpu_microseconds, stock_pid)),
    ]
    rates, steal_meter = [], StealMeter()
    for name, dsn, read_cpu in systems * round_count:
        start_cpu = read_cpu()
        run = run_pgbench(dsn, load, scripts)
        print(f"  {name} {run.format_summary()}; {steal_meter.take_fraction():.0%} stolen")
        print(f"    {format_cpu_per_commit(read_cpu() - start_cpu, run.commit_count)}")
        rates.append(run.commits_per_second)
    ratios = map(operator.truediv, rates[::2], rates[1::2])
    print(f"  median ratio of the rates: {statistics.median(ratios):.2f}; huge pages {status}")


@contextmanager
def require_quorum(dsn: str) -> Iterator[None]:
    """Makes each commit also wait until one of two pg_receivewal processes has synced it."""
    with ExitStack() as stack:
        for _ in range(WAL_RECEIVER_COUNT):
            directory = stack.enter_context(tempfile.TemporaryDirectory())
            command = [get_program("pg_receivewal"), "--synchronous", "-D", directory, "-d", dsn]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        connection = stack.enter_context(psycopg.connect(dsn, autocommit=True))
        connection.execute("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
        stack.callback(connection.execute, "SELECT pg_reload_conf()")
        stack.callback(connection.execute, "ALTER SYSTEM RESET synchronous_standby_names")
        connection.execute("SELECT pg_reload_conf()")
        sql = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        wait_until(
            lambda: connection.execute(sql).fetchall() == [(WAL_RECEIVER_COUNT,)],
            "the WAL receivers form a quorum",
        )
        yield


def load_orders(dsn: str) -> None:
    variables = ["--variable=ON_ERROR_STOP=1", f"--variable=customers={CUSTOMER_COUNT}"]
    run_program("psql", "-X", "-q", *variables, "-f", ORDERS_DIRECTORY / "schema.sql", dsn)
    warm_buffers(dsn)


def compare_orders(cluster: Cluster, stock_dsn: str, load: Load, round_count: int) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(load_orders, [cluster.dsn, stock_dsn]))
    cluster.flush(image_all_stripes=True)
    with require_quorum(stock_dsn):
        order_load = replace(load, loan_count=CUSTOMER_COUNT)
        compare_runs(cluster, stock_dsn, order_load, round_count, ORDER_SCRIPTS)
