"""The sizes that must not grow without bound."""

from contextlib import suppress

import psycopg

from bench.measurement import measure_directory, measure_memory, read_cpu_seconds
from harness.cluster import Cluster

MEASURED_ROLES = ["writer", "reader", "log", "storage", "scan"]


class CpuMeter:
    def __init__(self, cluster: Cluster, role: str) -> None:
        self.cluster, self.role = cluster, role
        self.seconds_by_pid: dict[int, float] = {}
        self.take_seconds()

    def take_seconds(self) -> float:
        """Returns the CPU time of the role's running nodes since the previous call."""
        previous_seconds = sum(self.seconds_by_pid.values())
        for node in self.cluster.list_nodes(self.role):
            with suppress(FileNotFoundError, ProcessLookupError):
                if node.pid:
                    self.seconds_by_pid[node.pid] = read_cpu_seconds([node.pid])
        return sum(self.seconds_by_pid.values()) - previous_seconds


def measure_resources(cluster: Cluster) -> dict[str, float]:
    """Memory is the anonymous memory of each role's largest node."""
    values: dict[str, float] = {}
    nodes = cluster.list_nodes()
    for role in MEASURED_ROLES:
        sizes = (measure_memory(node.pid) for node in nodes if node.role == role and node.pid)
        values[f"{role} MiB"] = max(sizes, default=0)
    # A reader answers no query while there is no writer.
    with suppress(psycopg.OperationalError), cluster.connect_to_reader() as connection:
        sql = "SELECT sum(tail_row_count), sum(dead_row_count) FROM lakeshared.tables"
        [counts] = connection.execute(sql)
        values["tail rows"], values["dead rows"] = (float(count or 0) for count in counts)
    # A new writer counts from 0.
    with suppress(psycopg.OperationalError):
        [(count,)] = cluster.query("SELECT sum(autovacuum_count) FROM pg_stat_user_tables")
        values["vacuums"] = float(count)
    values["objects"], values["bucket MiB"] = measure_directory(cluster.bucket_directory)
    return values
