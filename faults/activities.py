"""Detects whether a run exercises the mechanisms that its workload is meant to check."""

import os
from collections.abc import Iterator
from contextlib import suppress

from faults import schema
from faults.cluster import EVICTING_NODES, IsolatedCluster
from faults.feature_clients import CATALOG_REWRITE
from faults.final_state import connect_to_writer
from faults.session import Endpoint

CACHE_HITS = "scan node with aggregate cache hits after a scenario"
EVICTED_COLUMNS = "scan node with evicted columns after a scenario"
PLACEMENT_CHANGE = "completed placement change"
PUSHED_JOINS = "run whose joins are pushed down"
LOG_REPLACEMENT = "replaced log node"
# By kind, a pattern for the nodes' logs.
LOGGED_ACTIVITIES = {
    "writer that prewarmed its buffers": "finished prewarming",
    "automatic checkpoint": "checkpoint starting: (wal|time)",
}
# The kinds that every seed can produce.
ACTIVITY_KINDS = (
    CATALOG_REWRITE,
    LOG_REPLACEMENT,
    CACHE_HITS,
    EVICTED_COLUMNS,
    PLACEMENT_CHANGE,
    PUSHED_JOINS,
)


def list_scan_activities(cluster: IsolatedCluster) -> Iterator[str]:
    for report in cluster.get_reports("scan"):
        if report.get("scan", {}).get("cached_row_count"):
            yield CACHE_HITS
    for name in EVICTING_NODES:
        # A starting node deletes the directory.
        with suppress(FileNotFoundError):
            if os.listdir(cluster.nodes[name].disk.directory / "columns"):
                yield EVICTED_COLUMNS


def are_joins_pushed_down(writers: list[Endpoint]) -> bool:
    session = connect_to_writer(writers)
    settings = schema.build_path_settings("join")
    plans = [
        session.execute(f"{settings} EXPLAIN {query}")
        for query in schema.JOIN_QUERIES.values()
        if "JOIN" in query
    ]
    session.close()
    return all(any("INNER JOIN" in line for [line] in plan) for plan in plans)
