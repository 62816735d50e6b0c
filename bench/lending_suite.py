"""The SQL of agents, BI tools, dbt models and batch jobs, beside DuckDB and plans on pages.

Each answer is compared with that from pages. `bench/lending/README.md` describes the columns.
"""

import argparse
import functools
import math
import re
import shelve
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, MutableMapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
from psycopg import errors

from bench.measurement import read_tree_cpu_seconds
from bench.options import create_parser
from bench.query_suite import SESSION_SETTINGS, Timing, are_rows_equal, start_cluster
from harness.cluster import Cluster, Connection, Row
from harness.tpch import copy_csv_files, read_named_queries

SQL_DIRECTORY = Path(__file__).with_name("lending")
SMALL_TABLES = ["dealers", "dealer_access", "fx_rates"]
LARGE_TABLES = ["borrowers", "applications", "loans", "payments", "loan_events", "collection_calls"]
DIALECT_PATTERN = re.compile(r"/\*pg\*/.*?/\*duckdb:(.*?)\*/", re.DOTALL)
ROLE_PATTERN = re.compile(r"^-- role: (\w+)$", re.MULTILINE)
# For DuckDB, and for the only scan node.
THREAD_COUNT = 4
CLUSTER_OPTIONS = [
    "--retention=30s",
    "--scan-nodes=1",
    f"--config=scan.worker_threads={THREAD_COUNT}",
]
# A query is columnar if PostgreSQL reads at most this many rows more than twice those it returns.
MAX_BACKEND_ROW_COUNT = 20_000
GROWTH_FACTOR = 10
SET_NUMBERS = [1, 2, 3, 4]


@dataclass(frozen=True)
class Query:
    name: str
    sql: str
    role: str | None


def read_sql(name: str) -> str:
    return (SQL_DIRECTORY / f"{name}.sql").read_text()


def read_queries(set_number: int) -> Iterator[Query]:
    for name, sql in read_named_queries(SQL_DIRECTORY / f"set{set_number}.sql").items():
        role_match = ROLE_PATTERN.search(sql)
        yield Query(name, sql, role_match[1] if role_match else None)


def build_view_sql() -> str:
    statements = [read_sql("role_views")]
    for schema in ["tenant_analyst", "dealer_agent", "public"]:
        statements += [f"SET search_path = {schema};", read_sql("views")]
    return "".join(statements).replace("JOIN dealers", "JOIN public.dealers")


@functools.cache
def load_duckdb(loan_count: int) -> duckdb.DuckDBPyConnection:
    settings = {"threads": THREAD_COUNT, "autoinstall_known_extensions": False}
    peer = duckdb.connect(config=dict(settings))
    peer.execute("SET TimeZone = 'UTC'; SET VARIABLE loan_count = ?::bigint", [loan_count])
    for name in ["duckdb_macros", "schema", "data"]:
        peer.execute(read_sql(name))
    return peer.execute(build_view_sql())


def export_table(peer: duckdb.DuckDBPyConnection, table: str, path: Path) -> None:
    """Writes a CSV file with PostgreSQL's syntax for arrays."""
    columns = [
        f"translate({name}::text, '[]', '{{}}') AS {name}" if type_name.endswith("[]") else name
        for name, type_name, *_ in peer.sql(f"DESCRIBE public.{table}").fetchall()
    ]
    peer.execute(f"COPY (SELECT {', '.join(columns)} FROM public.{table}) TO ?", [str(path)])


def load_database(cluster: Cluster, loan_count: int) -> str:
    """Returns the name of the database for `loan_count`. A kept cluster may have it already."""
    name, tables = f"lending_{loan_count}", [*SMALL_TABLES, *LARGE_TABLES]
    if cluster.query("SELECT 1 FROM pg_database WHERE datname = %s", [name]):
        return name
    cluster.query("DROP DATABASE IF EXISTS lending_load")
    cluster.query("CREATE DATABASE lending_load")
    with tempfile.TemporaryDirectory() as directory, cluster.connect("lending_load") as connection:
        for table in tables:
            export_table(load_duckdb(loan_count), table, Path(directory, f"{table}.csv"))
        connection.execute(read_sql("schema").encode())
        copy_csv_files(connection, Path(directory), tables)
        connection.execute((build_view_sql() + read_sql("keys_and_policies")).encode())
        connection.execute("VACUUM ANALYZE")
    cluster.query(f"ALTER DATABASE lending_load RENAME TO {name}")
    cluster.flush(image_all_stripes=True)
    return name


def time_runs(
    run_query: Callable[[], object], read_cpu_seconds: Callable[[], float], run_count: int
) -> Timing:
    latencies, cpu_times = [], []
    for _ in range(run_count):
        start_cpu_time, start_time = read_cpu_seconds(), time.perf_counter()
        run_query()
        latencies.append(time.perf_counter() - start_time)
        cpu_times.append(read_cpu_seconds() - start_cpu_time)
    return Timing(1000 * statistics.median(latencies), 1000 * statistics.median(cpu_times))


def count_backend_rows(plan: dict[str, Any]) -> int:
    """Returns the rows that PostgreSQL took from scan nodes and from the pages of large tables."""
    row_count = sum(map(count_backend_rows, plan.get("Plans", [])))
    if plan["Node Type"] == "Custom Scan" or plan.get("Relation Name") in LARGE_TABLES:
        rows_per_loop = plan["Actual Rows"] + plan.get("Rows Removed by Filter", 0)
        row_count += max(rows_per_loop, 1) * plan["Actual Loops"]
    return row_count


@dataclass(frozen=True)
class Runner:
    cluster: Cluster
    arguments: argparse.Namespace
    database_name: str

    def connect(self, query: Query, mode: str, *, uses_policies: bool = True) -> Connection:
        connection = self.cluster.connect(self.database_name, columnar=mode)
        connection.execute(SESSION_SETTINGS + b"; SET app.tenant_id = 'tenant-0'")
        connection.execute(f"SET statement_timeout = '{self.arguments.timeout}s'".encode())
        if query.role:
            # The default search path would find the views in the schema of the role's name.
            settings = "role = {}; SET search_path =" if uses_policies else "search_path = {},"
            connection.execute(f"SET {settings.format(query.role)} public".encode())
        return connection

    def time_query(
        self, connection: Connection, query: Query, run_count: int
    ) -> tuple[Timing, list[Row] | None]:
        """Returns the last run's rows in a canonical order, or None if no run met the timeout."""
        pids = [node.pid for node in self.cluster.list_nodes("writer", "scan") if node.pid]
        cursors = []

        def run_query() -> None:
            with suppress(errors.QueryCanceled):
                cursors.append(connection.execute(query.sql.encode(), prepare=False))

        timing = time_runs(run_query, lambda: read_tree_cpu_seconds(pids), run_count)
        return timing, sorted(cursors[-1].fetchall(), key=repr) if cursors else None

    def explain_query(self, connection: Connection, query: Query) -> dict[str, Any] | None:
        """Executes `query`, which also warms the caches. Returns None after the timeout."""
        with suppress(errors.QueryCanceled):
            sql = f"EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) {query.sql}"
            [([explanation],)] = connection.execute(sql.encode())
            return dict(explanation)
        return None

    def measure_warm_cpu(self, query: Query, *, uses_policies: bool = True) -> float:
        with self.connect(query, self.arguments.mode, uses_policies=uses_policies) as connection:
            run_count = self.arguments.runs if self.explain_query(connection, query) else 1
            return self.time_query(connection, query, run_count)[0].cpu

    def measure_references(self, query: Query) -> tuple[Timing, Timing, list[Row] | None]:
        """Returns the timings of DuckDB and of a plan on pages, and the rows from pages."""
        peer = load_duckdb(self.arguments.loans)
        peer.execute(f"SET search_path = '{query.role or 'public'},public'")
        peer_sql = DIALECT_PATTERN.sub(lambda match: match[1], query.sql)
        peer_row_count = peer.sql(peer_sql).to_arrow_table().num_rows
        peer_timing = time_runs(
            lambda: peer.sql(peer_sql).to_arrow_table(), time.process_time, self.arguments.runs
        )
        with self.connect(query, "off") as connection:
            page_timing, rows = self.time_query(connection, query, 1)
        if rows is not None and len(rows) != peer_row_count:
            print(f"{query.name}: DuckDB returns {peer_row_count} rows, and pages {len(rows)}")
        return peer_timing, page_timing, rows


def report_ratios(title: str, ratios: dict[str, float], limit: float) -> None:
    excess = [f"{name} {ratio:.1f}" for name, ratio in ratios.items() if ratio > limit]
    print(
        f"{title}: geometric mean {statistics.geometric_mean(ratios.values()):.2f},"
        f" maximum {max(ratios.values()):.2f}; above {limit}: {', '.join(excess) or 'none'}"
    )


def compare_with_peers(
    runner: Runner, queries: list[Query], references: MutableMapping[str, Any]
) -> bool:
    """Returns whether no answer was wrong."""
    cpu_ratios, page_ratios, columnar_count, is_correct = {}, {}, 0, True
    print(f"{'Query':30} {'ms':>7} {'pages':>7} {'CPU ms':>7} {'DuckDB':>7} {'ratio':>6} rows read")
    for query in queries:
        key = f"{runner.database_name} {query.sql}"
        if key not in references:
            references[key] = runner.measure_references(query)
        peer_timing, page_timing, expected_rows = references[key]
        with runner.connect(query, runner.arguments.mode) as connection:
            explanation = runner.explain_query(connection, query)
            run_count = runner.arguments.runs if explanation else 1
            timing, rows = runner.time_query(connection, query, run_count)
        backend_row_count = count_backend_rows(explanation["Plan"]) if explanation else math.inf
        is_columnar = backend_row_count <= 2 * len(rows or []) + MAX_BACKEND_ROW_COUNT
        columnar_count += is_columnar
        notes = [] if is_columnar else [str((explanation or {}).get("Runs in PostgreSQL", ""))]
        if rows is None or expected_rows is None:
            notes.append("TIMEOUT" if rows is None else "unchecked: timeout on pages")
        elif not are_rows_equal(rows, expected_rows):
            notes.append("WRONG ANSWER")
            is_correct = False
        cpu_ratios[query.name] = timing.cpu / peer_timing.cpu
        page_ratios[query.name] = timing.elapsed / page_timing.elapsed
        print(
            f"{query.name:30} {timing.elapsed:7.0f} {page_timing.elapsed:7.0f} {timing.cpu:7.0f}"
            f" {peer_timing.cpu:7.0f} {cpu_ratios[query.name]:6.2f} {backend_row_count:9}",
            *notes,
            flush=True,
        )
    print(f"Columnar: {columnar_count} of {len(queries)}")
    report_ratios("CPU time relative to DuckDB", cpu_ratios, 3)
    report_ratios("Time relative to pages", page_ratios, 2)
    return is_correct


def compare_cpu_times(
    title: str, queries: list[Query], measure: Callable[[Query], tuple[float, float]], limit: float
) -> None:
    ratios = {}
    for query in queries:
        base_cpu_time, cpu_time = measure(query)
        ratios[query.name] = ratio = cpu_time / base_cpu_time
        print(f"{query.name:30} {base_cpu_time:7.0f} {cpu_time:7.0f} {ratio:6.2f}", flush=True)
    if ratios:
        report_ratios(title, ratios, limit)


def measure_policies(runner: Runner, queries: list[Query]) -> None:
    def measure_pair(query: Query) -> tuple[float, float]:
        return runner.measure_warm_cpu(query, uses_policies=False), runner.measure_warm_cpu(query)

    restricted_queries = [query for query in queries if query.role]
    compare_cpu_times("CPU time relative to plain views", restricted_queries, measure_pair, 1.3)


def measure_growth(runner: Runner, queries: list[Query]) -> None:
    database_name = load_database(runner.cluster, runner.arguments.loans // GROWTH_FACTOR)
    small_runner = Runner(runner.cluster, runner.arguments, database_name)

    def measure_pair(query: Query) -> tuple[float, float]:
        return small_runner.measure_warm_cpu(query), runner.measure_warm_cpu(query)

    title = f"CPU time at {GROWTH_FACTOR} times the size"
    compare_cpu_times(title, queries, measure_pair, 2 * GROWTH_FACTOR)


def main() -> int:
    parser = create_parser("python -m bench.lending_suite", __doc__)
    add_option = parser.add_argument
    add_option("--sets", type=int, nargs="+", choices=SET_NUMBERS, default=SET_NUMBERS, metavar="N")
    add_option("--queries", nargs="+", metavar="NAME", help="run only these queries of the sets")
    add_option("--measure", choices=["peers", "policies", "growth"], default="peers")
    add_option("--loans", type=int, default=200_000, help="rows; all tables have 26 times as many")
    add_option("--runs", type=int, default=3, help="timed runs of each query")
    add_option("--mode", default="auto", help="the value of lakeshared.columnar")
    add_option("--timeout", type=int, default=60, help="statement timeout in seconds")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    add_option("--references", type=Path, help="keep and reuse the results of DuckDB and pages")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.loans < 1000 or arguments.runs < 1 or arguments.timeout < 1:
        parser.error("--loans must be at least 1000, and --runs and --timeout at least 1")
    queries = [query for set_number in arguments.sets for query in read_queries(set_number)]
    if arguments.queries:
        if unknown_names := set(arguments.queries) - {query.name for query in queries}:
            parser.error(f"--queries: not in the selected sets: {', '.join(sorted(unknown_names))}")
        queries = [query for query in queries if query.name in arguments.queries]
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, [*CLUSTER_OPTIONS, *cluster_options])
        runner = Runner(cluster, arguments, load_database(cluster, arguments.loans))
        if arguments.measure == "peers":
            references: MutableMapping[str, Any] = {}
            if arguments.references:
                references = stack.enter_context(shelve.open(str(arguments.references)))
            return 0 if compare_with_peers(runner, queries, references) else 1
        {"policies": measure_policies, "growth": measure_growth}[arguments.measure](runner, queries)
        return 0


if __name__ == "__main__":
    sys.exit(main())
