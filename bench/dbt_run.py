"""The writer's CPU time for each model of a dbt run, beside that of only inserting its rows.

As in dbt, no model is analyzed before the next one reads it.
"""

from contextlib import ExitStack
from pathlib import Path

from bench.lending_suite import CLUSTER_OPTIONS, SQL_DIRECTORY, load_database, time_runs
from bench.measurement import read_tree_cpu_seconds
from bench.options import create_parser
from bench.query_suite import SESSION_SETTINGS, Timing, start_cluster
from harness.cluster import Connection
from harness.tpch import read_named_queries

SETUP_SQL = b"""; DROP SCHEMA IF EXISTS models CASCADE; CREATE SCHEMA models;
    SET search_path = models, public; SET max_parallel_workers_per_gather = 0"""


def time_statement(connection: Connection, mode: str, sql: str) -> Timing:
    connection.execute(f"SET lakeshared.columnar = {mode}".encode())
    pids = [connection.info.backend_pid]
    return time_runs(
        lambda: connection.execute(sql.encode()), lambda: read_tree_cpu_seconds(pids), 1
    )


def run_models(connection: Connection) -> None:
    model_cpu_time = insert_cpu_time = 0.0
    print(f"{'Model':26} {'ms':>7} {'CPU ms':>7} {'inserts':>7}")
    for name, sql in read_named_queries(SQL_DIRECTORY / "models.sql").items():
        model = time_statement(connection, "auto", f"CREATE TABLE {name} AS {sql}")
        inserts = time_statement(connection, "off", f"CREATE TABLE {name}_copy AS TABLE {name}")
        connection.execute(f"DROP TABLE {name}_copy".encode())
        print(f"{name:26} {model.elapsed:7.0f} {model.cpu:7.0f} {inserts.cpu:7.0f}", flush=True)
        model_cpu_time += model.cpu
        insert_cpu_time += inserts.cpu
    print(f"The writer's CPU time relative to its inserts: {model_cpu_time / insert_cpu_time:.2f}")


def main() -> None:
    parser = create_parser("python -m bench.dbt_run", __doc__)
    add_option = parser.add_argument
    add_option("--loans", type=int, default=200_000, help="rows; all tables have 26 times as many")
    add_option("--one-transaction", action="store_true", help="commit only after the last model")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.loans < 1000:
        parser.error("--loans must be at least 1000")
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, [*CLUSTER_OPTIONS, *cluster_options])
        connection = stack.enter_context(cluster.connect(load_database(cluster, arguments.loans)))
        connection.execute(SESSION_SETTINGS + SETUP_SQL)
        stack.callback(connection.execute, "DROP SCHEMA models CASCADE")
        if arguments.one_transaction:
            stack.enter_context(connection.transaction())
        run_models(connection)


if __name__ == "__main__":
    main()
