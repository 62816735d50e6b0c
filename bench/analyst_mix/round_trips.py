"""Counts a query's sequential round trips from a reader to storage nodes."""

import argparse
import random
from collections.abc import Sequence

from bench.analyst_mix.clients import connect_analyst
from bench.analyst_mix.queries import Template
from harness.cluster import Cluster, Connection

FIRST_USER_OID = 16384


def evict_user_pages(connection: Connection) -> None:
    """Needs the extension pg_buffercache."""
    connection.execute(
        "SELECT count(pg_buffercache_evict(bufferid)) FROM pg_buffercache"
        f" WHERE relfilenode >= {FIRST_USER_OID}"
    )


def count_round_trips(connection: Connection, sql: str) -> int:
    [(start_count,)] = connection.execute("SHOW lakeshared.storage_round_trips")
    connection.execute(sql, prepare=False)
    [(end_count,)] = connection.execute("SHOW lakeshared.storage_round_trips")
    return int(end_count) - int(start_count)


def measure_round_trips(
    cluster: Cluster, arguments: argparse.Namespace, templates: Sequence[Template]
) -> int:
    """Runs each template in a session that has planned it before, with no user page in buffers."""
    cluster.query("CREATE EXTENSION IF NOT EXISTS pg_buffercache")
    with connect_analyst(cluster, arguments) as connection:
        for template in templates:
            generator, counts, planning_times = random.Random(arguments.seed), [], []
            for _ in range(arguments.runs):
                sql = template.draw_query(generator, arguments.loans)
                [([report],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")
                planning_times.append(report["Planning Time"])
                evict_user_pages(connection)
                counts.append(count_round_trips(connection, sql))
            print(f"  {template.name:28} planning {min(planning_times):.1f} ms, storage {counts}")
    return 0
