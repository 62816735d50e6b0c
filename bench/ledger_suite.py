"""Times analysts' queries on a reader under writes, beside DuckDB: `python -m bench.ledger_suite`.

The reader, the scan nodes and DuckDB run on the cores of this process. A query named NAME_in_duckdb
is DuckDB's spelling of NAME. After a query's timed runs, the writes pause, DuckDB receives
them, and the two answers are compared.
"""

import argparse
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import replace
from pathlib import Path

from psycopg import Cursor
from psycopg.errors import QueryCanceled

from bench.duckdb_peer import DuckdbPeer
from bench.options import create_parser
from bench.query_suite import (
    SESSION_SETTINGS,
    Timing,
    pin_nodes,
    report_comparisons,
    start_cluster,
    time_alternately,
)
from bench.scans.loading import load_ledger_concurrently
from bench.scans.oracle import Oracle, get_answer
from harness.cluster import Cluster, Row, wait_until
from harness.ledger import LEDGER_DIRECTORY, run_write_mix
from harness.tpch import read_named_queries

DUCKDB_SUFFIX = "_in_duckdb"
QUERY_GROUPS = {
    name: read_named_queries(LEDGER_DIRECTORY / f"{name}.sql")
    for name in ["operators", "expressions"]
}
QUERIES = {name: sql for group in QUERY_GROUPS.values() for name, sql in group.items()}
# `notes` has one TOASTed value.
CREATE_EXTRA_TABLES = """
    CREATE TABLE mixed_scales AS SELECT trim_scale(amount) AS amount, channel FROM payments;
    CREATE TABLE notes AS SELECT borrower_name AS note FROM loans;
    INSERT INTO notes SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) series (i)"""
COUNT_WRITERS = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'"


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = create_parser("python -m bench.ledger_suite", __doc__)
    add_option = parser.add_argument
    add_option("--loans", type=int, default=5_000_000, help="rows of loans in a new cluster")
    add_option("--payments", type=int, default=20_000_000, help="rows of payments in a new cluster")
    add_option("--write-rate", type=int, default=2000, help="commits a second, or 0")
    add_option("--runs", type=int, default=5, help="timed runs of each query in each system")
    add_option("--timeout", type=int, default=15, help="seconds after which a run is cancelled")
    add_option("--mode", default="auto", help="the value of lakeshared.columnar")
    add_option("--data-dir", type=Path, help="keep the cluster running here, and reuse its data")
    choices, groups = [*QUERY_GROUPS, *QUERIES], list(QUERY_GROUPS)
    add_option("--queries", nargs="+", choices=choices, default=groups, metavar="NAME_OR_GROUP")
    arguments, cluster_options = parser.parse_known_args(command_line)
    counts = [arguments.loans, arguments.payments, arguments.runs, arguments.timeout]
    if min(counts) < 1 or arguments.write_rate < 0:
        parser.error("--write-rate must not be negative, and the other numbers must be positive")
    names = [name for choice in arguments.queries for name in QUERY_GROUPS.get(choice, [choice])]
    arguments.queries = list(dict.fromkeys(name.removesuffix(DUCKDB_SUFFIX) for name in names))
    arguments.cluster_options = ["--retention=30s", "--readers=1", *cluster_options]
    return arguments


def load_tables(cluster: Cluster, arguments: argparse.Namespace) -> None:
    if cluster.query("SELECT to_regclass('notes')") == [(None,)]:
        load_ledger_concurrently(cluster.dsn, arguments.loans, arguments.payments, seed=1)
        cluster.query(f"{CREATE_EXTRA_TABLES}; ANALYZE mixed_scales, notes")
        cluster.flush(image_all_stripes=True)


@contextmanager
def run_writes(cluster: Cluster, commits_per_second: int) -> Iterator[None]:
    [(loan_count,)] = cluster.query("SELECT max(loan_id) FROM loans")
    options = ["--client=8", "--time=86400", f"--rate={commits_per_second}"]
    with run_write_mix(cluster.dsn, loan_count, *options) as writes:
        yield
        if not writes.is_running():
            raise RuntimeError(f"the writes ended early: {writes.wait_for_result()}")
    wait_until(lambda: cluster.query(COUNT_WRITERS) == [(0,)], "the writes have ended")


def compare_query(
    name: str, arguments: argparse.Namespace, cluster: Cluster, oracle: Oracle
) -> tuple[Timing, Timing, bool]:
    """A cancelled run counts with the time of --timeout. Having no answer counts as a wrong one."""
    peer_sql = QUERIES.get(name + DUCKDB_SUFFIX, QUERIES[name])
    scan_pids = [node.pid for node in cluster.list_nodes("scan") if node.pid]
    with cluster.connect_to_reader(columnar=arguments.mode) as connection:
        connection.execute(SESSION_SETTINGS)
        connection.execute(f"SET statement_timeout = '{arguments.timeout}s'".encode())

        def run_query() -> Cursor[Row] | None:
            with suppress(QueryCanceled):
                return connection.execute(QUERIES[name].encode(), prepare=False)
            return None

        contenders: list[tuple[Callable[[], object], list[int]]] = [
            (run_query, [*scan_pids, connection.info.backend_pid]),
            (lambda: oracle.peer.time_query(peer_sql), [os.getpid()]),
        ]
        with run_writes(cluster, arguments.write_rate) if arguments.write_rate else nullcontext():
            time_alternately(contenders, 1)
            own_timing, peer_timing = time_alternately(contenders, arguments.runs)
        if (cursor := run_query()) is None:
            print(f"  {name} exceeded --timeout")
            return own_timing, peer_timing, False
        # Nothing writes now, so the writer's snapshot equals the reader's.
        answer = replace(get_answer(oracle.connection, "SELECT 1"), sql=peer_sql, rows=list(cursor))
    return own_timing, peer_timing, oracle.count_wrong_answers([answer]) == 0


def run_benchmark(command_line: list[str]) -> int:
    """Returns the exit code."""
    arguments = parse_arguments(command_line)
    cpus = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, arguments.cluster_options)
        other_cpus = [cpu for cpu in range(os.cpu_count() or 1) if cpu not in cpus]
        pin_nodes(cluster, ["store", "writer", "log", "storage"], other_cpus or cpus)
        pin_nodes(cluster, ["reader", "scan"], cpus)
        load_tables(cluster, arguments)
        peer = stack.enter_context(closing(DuckdbPeer(cpus)))
        oracle = stack.enter_context(closing(Oracle(cluster.dsn, peer)))
        # Payments that were added after the load have other channels.
        peer.fetch_rows(
            f"""CREATE MACRO trim_scale(amount) AS amount; {CREATE_EXTRA_TABLES};
                DELETE FROM mixed_scales WHERE channel <> 'import'"""
        )
        [counts] = peer.fetch_rows("SELECT (SELECT count(*) FROM loans), count(*) FROM payments")
        print(
            f"{counts[0]:,} loans, {counts[1]:,} payments,"
            f" {arguments.write_rate} commits a second, {len(cpus)} cores"
        )
        is_correct = report_comparisons(
            arguments.queries, lambda name: compare_query(name, arguments, cluster, oracle)
        )
        return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(run_benchmark(sys.argv[1:]))
