"""Times the ledger queries in DuckDB, on a static in-memory copy of the cluster's tables."""

import os
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path

import duckdb

from bench.measurement import format_latencies
from harness.cluster import Cluster, run_program

TABLE_NAMES = ["dealers", "loans", "payments"]
MIN_RUN_COUNT = 5
SECONDS_PER_QUERY = 5


def copy_table(cluster: Cluster, peer: duckdb.DuckDBPyConnection, name: str) -> None:
    columns = cluster.query(
        """SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
           WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum""",
        [name],
    )
    peer.execute(f"CREATE TABLE {name} ({', '.join(' '.join(column) for column in columns)})")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "table.csv")
        run_program("psql", "-Xq", "-o", path, "-c", f"COPY {name} TO STDOUT CSV", cluster.dsn)
        peer.execute(f"COPY {name} FROM ? (FORMAT csv, HEADER false)", [str(path)])


def time_duckdb(cluster: Cluster, queries: Mapping[str, str], cpus: list[int]) -> None:
    """Prints each query's latency for one client, with DuckDB's threads on `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    settings = {"threads": len(cpus), "autoinstall_known_extensions": False}
    with duckdb.connect(":memory:", config=dict(settings)) as peer:
        peer.execute("SET TimeZone = 'UTC'")
        for name in TABLE_NAMES:
            copy_table(cluster, peer, name)
        for name, sql in queries.items():
            peer.sql(sql).to_arrow_table()
            latencies: list[float] = []
            start_cpu_seconds = time.process_time()
            while len(latencies) < MIN_RUN_COUNT or sum(latencies) < SECONDS_PER_QUERY * 1000:
                start_time = time.perf_counter()
                peer.sql(sql).to_arrow_table()
                latencies.append((time.perf_counter() - start_time) * 1000)
            core_seconds = (time.process_time() - start_cpu_seconds) / len(latencies)
            print(f"  {name}: {format_latencies(latencies)}, {core_seconds:.3f} core-s per scan")
    os.sched_setaffinity(0, previous_cpus)
