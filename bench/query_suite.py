"""Times a suite of queries through SQL and in DuckDB, on the same cores, and compares answers."""

import argparse
import math
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import duckdb

from bench.measurement import pin_process, read_cpu_seconds
from bench.options import create_parser
from harness.cluster import (
    Cluster,
    Connection,
    Row,
    list_process_tree,
    reserve_port_range,
    run_temporary_cluster,
)
from harness.ledger import run_write_mix

MAX_WRITE_SECONDS = 86_400
# DuckDB computes averages and quotients of decimals in floating point.
RELATIVE_TOLERANCE = 1e-9
SESSION_SETTINGS = b"SET lakeshared.aggregate_cache = off; SET TimeZone = 'UTC'"


@dataclass(frozen=True)
class Suite:
    name: str
    # The relation that `load_cluster` creates last, which shows that a kept cluster is loaded.
    last_relation: str
    queries: Mapping[str, str]
    # Fills DuckDB for a scale factor, and leaves CSV files in the directory for `load_cluster`.
    load_duckdb: Callable[[duckdb.DuckDBPyConnection, Path, float], None]
    load_cluster: Callable[[Connection, Path], None]
    # A pgbench script that creates row versions with unchanged values, so DuckDB needs no copy.
    write_script: Path


@dataclass(frozen=True)
class Timing:
    """Medians, in milliseconds."""

    elapsed: float
    cpu: float


def parse_arguments(suite: Suite) -> argparse.Namespace:
    parser = create_parser(
        None, f"Times {suite.name} beside in-memory DuckDB, on the cores of this process."
    )
    add_option = parser.add_argument
    add_option("--scale-factor", type=float, default=1, help="size of the generated data")
    add_option("--runs", type=int, default=5, help="timed runs of each query in each system")
    add_option("--queries", nargs="+", choices=list(suite.queries), metavar="NAME")
    add_option("--mode", default="auto", help="the value of lakeshared.columnar")
    add_option("--rates", type=int, nargs="+", default=[0], help="commits/s in each comparison")
    add_option("--reader", action="store_true", help="run the queries on a reader")
    add_option("--data-dir", type=Path, help="keep the cluster running here, and reuse its data")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.runs < 1 or arguments.scale_factor <= 0:
        parser.error("--runs and --scale-factor must be positive")
    if min(arguments.rates) < 0:
        parser.error("--rates must not be negative")
    readers = f"--readers={int(arguments.reader)}"
    arguments.cluster_options = ["--retention=30s", readers, *cluster_options]
    return arguments


def start_cluster(stack: ExitStack, data_directory: Path | None, options: list[str]) -> Cluster:
    if data_directory is None:
        return stack.enter_context(run_temporary_cluster(*options))
    cluster = Cluster(data_directory)
    if not cluster.config_path.exists() and not any("--base-port" in text for text in options):
        options = [f"--base-port={stack.enter_context(reserve_port_range())}", *options]
    cluster.start(*options)
    return cluster


def load_suite(
    suite: Suite, scale_factor: float, cluster: Cluster, peer: duckdb.DuckDBPyConnection
) -> None:
    """Leaves the cluster's rows in Parquet images, from which its scan nodes will read them."""
    with tempfile.TemporaryDirectory() as directory:
        suite.load_duckdb(peer, Path(directory), scale_factor)
        if cluster.query("SELECT to_regclass(%s)", [suite.last_relation]) != [(None,)]:
            return
        with cluster.connect() as connection:
            suite.load_cluster(connection, Path(directory))
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes("scan")), empty_disks=True)
    cluster.start()


def is_value_equal(actual: object, expected: object) -> bool:
    if isinstance(actual, str) and isinstance(expected, str):
        # DuckDB does not pad char(n).
        return actual.rstrip(" ") == expected.rstrip(" ")
    if isinstance(actual, int | float | Decimal) and isinstance(expected, float):
        return math.isclose(actual, expected, rel_tol=RELATIVE_TOLERANCE)
    if isinstance(actual, list) and isinstance(expected, list):
        return are_rows_equal([tuple(actual)], [tuple(expected)])
    return actual == expected


def are_rows_equal(actual_rows: Sequence[Row], expected_rows: Sequence[Row]) -> bool:
    """Each query of a suite has a total order."""
    return len(actual_rows) == len(expected_rows) and all(
        len(actual) == len(expected) and all(map(is_value_equal, actual, expected))
        for actual, expected in zip(actual_rows, expected_rows, strict=True)
    )


def time_alternately(
    contenders: Sequence[tuple[Callable[[], object], list[int]]], run_count: int
) -> list[Timing]:
    """Each contender is a function and the processes that work for it. CPU time is the mean."""
    latencies: list[list[float]] = [[] for _ in contenders]
    cpu_seconds = [0.0] * len(contenders)
    for _ in range(run_count):
        for index, (run_query, pids) in enumerate(contenders):
            cpu_seconds[index] -= read_cpu_seconds(pids)
            start_time = time.perf_counter()
            run_query()
            latencies[index].append(time.perf_counter() - start_time)
            cpu_seconds[index] += read_cpu_seconds(pids)
    return [
        Timing(statistics.median(seconds) * 1000, total / run_count * 1000)
        for seconds, total in zip(latencies, cpu_seconds, strict=True)
    ]


def compare_query(
    sql: str,
    connection: Connection,
    peer: duckdb.DuckDBPyConnection,
    scan_pids: list[int],
    run_count: int,
) -> tuple[Timing, Timing, bool]:
    """Returns both timings and whether all answers are equal. Each run includes planning."""
    expected_rows = peer.sql(sql).fetchall()
    cursors = [connection.execute(sql.encode(), prepare=False)]
    own_timing, peer_timing = time_alternately(
        [
            (
                lambda: cursors.append(connection.execute(sql.encode(), prepare=False)),
                [*scan_pids, connection.info.backend_pid],
            ),
            (lambda: peer.sql(sql).to_arrow_table(), [os.getpid()]),
        ],
        run_count,
    )
    is_equal = all(are_rows_equal(cursor.fetchall(), expected_rows) for cursor in cursors)
    return own_timing, peer_timing, is_equal


def report_comparisons(
    names: Iterable[str], compare: Callable[[str], tuple[Timing, Timing, bool]]
) -> bool:
    """Prints a table of the timings from `compare`, and returns whether every answer was right."""
    ratios, cpu_ratios, wrong_names = {}, [], []
    print(f"{'Query':24} {'ms':>8} {'DuckDB':>8} {'ratio':>6} {'CPU ms':>8} {'DuckDB':>8}")
    for name in names:
        own, other, is_equal = compare(name)
        ratios[name] = own.elapsed / other.elapsed
        cpu_ratios.append(max(own.cpu, 1) / max(other.cpu, 1))
        wrong_names += [] if is_equal else [name]
        print(
            f"{name:24} {own.elapsed:8.1f} {other.elapsed:8.1f} {ratios[name]:6.2f}"
            f" {own.cpu:8.0f} {other.cpu:8.0f}{'' if is_equal else '  WRONG ANSWER'}",
            flush=True,
        )
    worst_name = max(ratios, key=lambda name: ratios[name])
    print(
        f"Time relative to DuckDB: geometric mean {statistics.geometric_mean(ratios.values()):.2f}"
        f" (CPU {statistics.geometric_mean(cpu_ratios):.2f}),"
        f" worst {ratios[worst_name]:.2f} ({worst_name})"
    )
    print(f"Wrong answers: {wrong_names}" if wrong_names else "All answers are equal")
    return not wrong_names


@contextmanager
def run_writes(suite: Suite, scale_factor: float, rate: int, cluster: Cluster) -> Iterator[None]:
    """Runs `suite.write_script` at `rate`, and prints the rate of transactions that wrote."""
    if not rate:
        yield
        return
    next_xid_sql = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
    [(first_xid,)], start_time = cluster.query(next_xid_sql), time.monotonic()
    options = [f"--rate={rate}", f"--define=scale_factor={scale_factor}"]
    options += ["--client=32", f"--time={MAX_WRITE_SECONDS}"]
    with run_write_mix(cluster.dsn, 0, *options, scripts=[str(suite.write_script)]) as writes:
        yield
        if not writes.is_running():
            raise RuntimeError(f"the writes ended before the queries: {writes.wait_for_result()}")
    [(last_xid,)] = cluster.query(next_xid_sql)
    print(f"{(last_xid - first_xid) / (time.monotonic() - start_time):.0f} commits/s wrote rows")


def compare_suite(
    suite: Suite, arguments: argparse.Namespace, cluster: Cluster, peer: duckdb.DuckDBPyConnection
) -> bool:
    scan_pids = [node.pid for node in cluster.list_nodes("scan") if node.pid]
    connect = cluster.connect_to_reader if arguments.reader else cluster.connect
    with connect(columnar=arguments.mode) as connection:
        connection.execute(SESSION_SETTINGS)
        # The other scan nodes then decode these columns before the timed runs, not during them.
        for name in arguments.queries or suite.queries:
            connection.execute(suite.queries[name].encode(), prepare=False)
        return report_comparisons(
            arguments.queries or suite.queries,
            lambda name: compare_query(
                suite.queries[name], connection, peer, scan_pids, arguments.runs
            ),
        )


def pin_nodes(cluster: Cluster, roles: Sequence[str], cpus: Sequence[int]) -> None:
    for node in cluster.list_nodes(*roles):
        for pid in list_process_tree(node.pid) if node.pid else []:
            with suppress(FileNotFoundError):
                pin_process(pid, cpus)


def run_suite(suite: Suite) -> int:
    """Runs the command line of a suite, and returns its exit code."""
    arguments = parse_arguments(suite)
    cpus = sorted(os.sched_getaffinity(0))
    settings = {"threads": len(cpus), "autoinstall_known_extensions": False}
    with ExitStack() as stack:
        peer = stack.enter_context(duckdb.connect(":memory:", config=dict(settings)))
        peer.execute("SET TimeZone = 'UTC'")
        cluster = start_cluster(stack, arguments.data_dir, arguments.cluster_options)
        load_suite(suite, arguments.scale_factor, cluster, peer)
        pin_nodes(cluster, ["writer", "reader", "scan"], cpus)
        print(f"{suite.name}, scale factor {arguments.scale_factor:g}, {len(cpus)} cores")
        are_answers_equal = True
        for rate in arguments.rates:
            with run_writes(suite, arguments.scale_factor, rate, cluster):
                are_answers_equal &= compare_suite(suite, arguments, cluster, peer)
        return 0 if are_answers_equal else 1
