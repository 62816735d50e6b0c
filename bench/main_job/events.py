"""The batch job and the machine losses that can accompany the load."""

import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from bench.measurement import pin_process
from harness.cluster import Cluster
from harness.writer import get_active_writer, query_when_available

# The update is last, because it can take many minutes.
EVENT_NAMES = ["lose-scan", "lose-storage", "lose-log", "lose-writer", "bulk-update"]
# One transaction would hold the row lock of every payment's loan until it commits.
LOANS_PER_TRANSACTION = 10_000


@dataclass(frozen=True)
class Event:
    name: str
    # Unix times.
    start_time: float
    end_time: float


def update_every_loan(cluster: Cluster, loan_count: int) -> None:
    sql = "UPDATE loans SET apr = apr + 0.001 WHERE loan_id >= %s AND loan_id < %s"
    with cluster.connect() as connection:
        for loan_id in range(1, loan_count + 1, LOANS_PER_TRANSACTION):
            connection.execute(sql, [loan_id, loan_id + LOANS_PER_TRANSACTION])


def replace_node(cluster: Cluster, role: str, outage_seconds: float) -> None:
    """Kills a node, and starts it with an empty disk after `outage_seconds`."""
    name = f"{role}1"
    if role == "writer":
        with cluster.connect() as connection:
            name = get_active_writer(cluster, connection)
    cpus = os.sched_getaffinity(cluster.get_node(name).pid or 0)
    cluster.kill_nodes(name, empty_disks=True)
    time.sleep(outage_seconds)
    cluster.start_node(name)
    if pid := cluster.get_node(name).pid:
        pin_process(pid, cpus)
    query_when_available(cluster, "SELECT pg_current_xact_id()")


def run_events(
    cluster: Cluster, names: Sequence[str], loan_count: int, seconds: float
) -> Iterator[Event]:
    """Spreads the events evenly over `seconds`. One that takes longer delays the others."""
    first_time, spacing_seconds = time.time(), seconds / (len(names) + 1)
    for index, name in enumerate(names, 1):
        time.sleep(max(first_time + index * spacing_seconds - time.time(), 0))
        start_time = time.time()
        if name == "bulk-update":
            update_every_loan(cluster, loan_count)
        else:
            replace_node(cluster, name.removeprefix("lose-"), min(spacing_seconds / 4, 30))
        print(f"{name} took {time.time() - start_time:.0f} s", flush=True)
        yield Event(name, start_time, time.time())
