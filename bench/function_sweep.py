"""Reports the cost for each row of every built-in function: `python -m bench.function_sweep`.

The cost is the CPU time of the scan nodes, their child processes and the backend.
"""

import re
import statistics
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg

from bench.measurement import get_percentile
from bench.options import create_parser
from bench.query_suite import SESSION_SETTINGS, start_cluster
from harness.cluster import Cluster, Connection, list_process_tree
from harness.function_sweep import Call, create_table, find_fallback_reason, list_calls


def read_thread_nanoseconds(root_pids: list[int]) -> dict[Path, int]:
    """Returns the CPU time of each thread of the processes and their descendants."""
    nanoseconds = {}
    for pid in (pid for root_pid in root_pids for pid in list_process_tree(root_pid)):
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            with suppress(FileNotFoundError, ProcessLookupError):
                nanoseconds[path] = int(path.read_text().split()[0])
    return nanoseconds


def list_query_pids(cluster: Cluster, connection: Connection) -> list[int]:
    scan_pids = [node.pid for node in cluster.list_nodes("scan") if node.pid]
    return [connection.info.backend_pid, *scan_pids]


def measure_cpu_nanoseconds(connection: Connection, sql: str, pids: list[int]) -> int:
    before = read_thread_nanoseconds(pids)
    connection.execute(sql.encode(), prepare=False)
    after = read_thread_nanoseconds(pids)
    return sum(time - before.get(path, 0) for path, time in after.items())


def measure_call(
    connection: Connection, call: Call, table: str, pids: list[int]
) -> tuple[int, str | None]:
    """Returns the CPU nanoseconds of the second run, and why it is not pushed down."""
    sql = f"SELECT {call.sql if call.is_aggregate else f'count({call.sql})'} IS NULL FROM {table}"
    reason = find_fallback_reason(connection, sql)
    return measure_cpu_nanoseconds(connection, sql, pids), reason


def run_benchmark() -> None:
    parser = create_parser(None, __doc__)
    parser.add_argument("--rows", type=int, default=1_000_000, help="rows of the table")
    parser.add_argument("--functions", default="", help="a regular expression for signatures")
    parser.add_argument("--data-dir", type=Path, help="keep the cluster running here")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.rows < 1:
        parser.error("--rows must be positive")
    table, results = f"sweep_{arguments.rows}", []
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, cluster_options)
        connection = stack.enter_context(cluster.connect(columnar="prefer"))
        connection.execute(SESSION_SETTINGS + b"; SET max_parallel_workers_per_gather = 0")
        if cluster.query("SELECT to_regclass(%s)", [table]) == [(None,)]:
            create_table(connection, table, arguments.rows)
        calls, skipped_signatures = list_calls(connection)
        pids = list_query_pids(cluster, connection)
        for call in (call for call in calls if re.search(arguments.functions, call.signature)):
            try:
                nanoseconds, reason = measure_call(connection, call, table, pids)
                results.append((nanoseconds / arguments.rows, call.signature, reason))
            except (psycopg.DataError, psycopg.errors.ProgramLimitExceeded):
                skipped_signatures.append(call.signature)
    for title, is_pushed in [("On scan nodes", True), ("In the backend", False)]:
        group = sorted(result for result in results if (result[2] is None) == is_pushed)
        print(f"{title}: {len(group)} functions, in nanoseconds for each row")
        if costs := [cost for cost, _, _ in group]:
            print(f"  median {statistics.median(costs):.0f}, p90 {get_percentile(costs, 90):.0f}")
        for cost, signature, reason in reversed(group):
            print(f"{cost:10.1f}  {signature}  {reason or ''}".rstrip())
    print(f"Without valid arguments: {', '.join(skipped_signatures)}")


if __name__ == "__main__":
    run_benchmark()
