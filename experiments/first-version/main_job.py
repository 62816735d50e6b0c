"""Runs `bench.main_job` on b7cfa4f, which lacks some of the settings and views that it reads.

LAKESHARED_DIST=OLD/dist PYTHONPATH=. python experiments/first-version/main_job.py --short
"""

import argparse
import sys
import time
from typing import Any

import psycopg

from bench.analyst_mix import clients
from bench.analyst_mix.queries import Template
from bench.main_job import __main__ as main_job
from harness.cluster import Cluster, Connection

get_current_status = Cluster.get_status


def get_status(cluster: Cluster) -> dict[str, Any]:
    status = get_current_status(cluster)
    return status | {"nodes": [{"metrics_address": None} | node for node in status["nodes"]]}


def connect_analyst(cluster: Cluster, arguments: argparse.Namespace) -> Connection:
    connection = cluster.connect_to_reader(columnar=arguments.mode)
    connection.execute(
        f"SET TimeZone = 'UTC'; SET statement_timeout = '{arguments.timeout_seconds}s';"
        f"{clients.WARM_UP_SQL}"
    )
    return connection


def time_query(connection: Connection, template: Template, sql: str) -> clients.Execution:
    start_time, message = time.perf_counter(), ""
    try:
        connection.execute(sql, prepare=False)
    except psycopg.Error as error:
        message = f"{error.sqlstate} {error}"
    milliseconds = (time.perf_counter() - start_time) * 1000
    return clients.Execution(template, start_time, milliseconds, {}, message)


Cluster.get_status = get_status
clients.connect_analyst, clients.time_query = connect_analyst, time_query
main_job.measure_resources = lambda cluster: {}
sys.exit(main_job.main())
