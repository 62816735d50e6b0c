"""DuckDB on given cores, with in-memory copies of the cluster's tables."""

import os
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import duckdb

from bench.measurement import format_latencies
from harness.cluster import Row, run_program
from harness.ledger import connect_to_dsn

TABLE_NAMES = ["dealers", "loans", "payments"]
# Returns the table's partitions, or the table itself, with their page counts.
PAGE_COUNTS_SQL = """SELECT oid::regclass::text, pg_relation_size(oid) / 8192 FROM pg_class
                     WHERE relkind = 'r' AND (oid = %(name)s::text::regclass OR oid IN
                         (SELECT relid FROM pg_partition_tree(%(name)s::text::regclass)))
                     ORDER BY 1"""
# A table is copied in ranges of this many pages, of which this many are on disk at once.
PAGES_PER_FILE = 4096
FILES_PER_STEP = 16
MIN_RUN_COUNT = 5
SECONDS_PER_QUERY = 5


class DuckdbPeer:
    def __init__(self, cpus: Sequence[int], *, is_compressed: bool = False) -> None:
        self.cpus = cpus
        settings = {"threads": len(cpus), "autoinstall_known_extensions": False}
        with self.pin_thread():
            self.database = duckdb.connect(":memory:", config=dict(settings))
        self.database.execute("SET TimeZone = 'UTC'")
        if is_compressed:
            self.database.execute("ATTACH ':memory:' AS ledger (COMPRESS); USE ledger")

    def close(self) -> None:
        self.database.close()

    @contextmanager
    def pin_thread(self) -> Iterator[None]:
        """DuckDB's threads inherit the calling thread's cores, and it runs part of each query."""
        previous_cpus = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.cpus)
        try:
            yield
        finally:
            os.sched_setaffinity(0, previous_cpus)

    def fetch_rows(self, sql: str) -> list[Row]:
        return self.database.execute(sql).fetchall()

    def time_query(self, sql: str) -> tuple[float, float]:
        """Returns the elapsed time and this process's CPU time, in milliseconds."""
        with self.pin_thread():
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            self.database.sql(sql).to_arrow_table()
            seconds = time.perf_counter() - start_time
            return seconds * 1000, (time.process_time() - start_cpu_time) * 1000

    def copy_ledger(self, dsn: str, setup: str = "") -> None:
        """Keeps the physical order of the rows. Each session first runs `setup`.

        Nothing may write meanwhile, unless `setup` selects a snapshot.
        """
        for name in TABLE_NAMES:
            with connect_to_dsn(dsn, "off") as connection:
                connection.execute(setup)
                page_counts = connection.execute(PAGE_COUNTS_SQL, {"name": name}).fetchall()
            queries = [
                f"SELECT * FROM {relation} WHERE ctid >= '({page},0)'"
                f" AND ctid < '({page + PAGES_PER_FILE},0)'"
                for relation, page_count in page_counts
                for page in range(0, page_count + 1, PAGES_PER_FILE)
            ]
            self.copy_rows(dsn, name, queries, setup)

    def copy_rows(self, dsn: str, name: str, queries: Sequence[str], setup: str = "") -> None:
        """Replaces the table `name` with the rows that `queries` read from pages."""
        with connect_to_dsn(dsn, "off") as connection:
            description = connection.execute(f"{queries[0]} LIMIT 0").description or []
        columns = ", ".join(f"{column.name} {column.type_display}" for column in description)
        self.database.execute(f"CREATE OR REPLACE TABLE {name} ({columns})")

        def export_rows(sql: str, path: Path) -> Path:
            settings = f"SET lakeshared.columnar = off; {setup}"
            commands = ["-c", settings, "-c", f"COPY ({sql}) TO STDOUT CSV"]
            run_program("psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-o", path, *commands, dsn)
            return path

        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
            paths = [Path(directory, f"{index}.csv") for index in range(FILES_PER_STEP)]
            for start in range(0, len(queries), FILES_PER_STEP):
                for path in executor.map(export_rows, queries[start:], paths):
                    options = "FORMAT csv, HEADER false, AUTO_DETECT false"
                    self.database.execute(f"COPY {name} FROM ? ({options})", [str(path)])
                self.database.execute("CHECKPOINT")


def time_duckdb(dsn: str, queries: Mapping[str, str], cpus: list[int]) -> None:
    """Prints each query's latency for one client, with DuckDB's threads on `cpus`."""
    with closing(DuckdbPeer(cpus)) as peer:
        peer.copy_ledger(dsn)
        for name, sql in queries.items():
            peer.time_query(sql)
            timings: list[tuple[float, float]] = []
            end_time = time.monotonic() + SECONDS_PER_QUERY
            while len(timings) < MIN_RUN_COUNT or time.monotonic() < end_time:
                timings.append(peer.time_query(sql))
            latencies, cpu_times = zip(*timings, strict=True)
            core_seconds = sum(cpu_times) / len(cpu_times) / 1000
            print(f"  {name}: {format_latencies(latencies)}, {core_seconds:.3f} core-s per scan")
