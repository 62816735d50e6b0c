"""Measures the proxy: added latency, many clients, and the gaps of a switchover and a failover.

Usage: build/venv/bin/python -m bench.proxy [--pgbouncer PROGRAM] [OPTION_OF_LOCAL_UP...]
"""

import argparse
import itertools
import resource
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.cluster import (
    Cluster,
    is_port_free,
    reserve_port_range,
    run_program,
    run_temporary_cluster,
    wait_until,
)
from harness.suites import create_public_directory
from harness.writer import get_active_writer

POOL_SIZE = 100
RUN_COUNT = 3
PGBOUNCER_CONFIG = """
[databases]
postgres = host=127.0.0.1 port={server_port}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = scram-sha-256
auth_file = {directory}/users
pool_mode = transaction
default_pool_size = {pool_size}
max_client_conn = 20000
"""


@contextmanager
def run_pgbouncer(program: str, cluster: Cluster) -> Iterator[str]:
    """Yields a connection string. It needs root, to run the program as `nobody`."""
    with reserve_port_range() as port, create_public_directory() as directory:
        with cluster.connect() as connection:
            server_port = connection.info.port
        (directory / "users").write_text(
            f'"postgres" "{conninfo_to_dict(cluster.dsn)["password"]}"'
        )
        (directory / "config").write_text(
            PGBOUNCER_CONFIG.format(
                server_port=server_port, port=port, directory=directory, pool_size=POOL_SIZE
            )
        )
        with subprocess.Popen(
            [program, "--quiet", "--user=nobody", f"{directory}/config"]
        ) as process:
            try:
                wait_until(lambda: not is_port_free(port), "PgBouncer listens")
                yield make_conninfo(cluster.get_status()["proxy_writer_dsn"], port=port)
            finally:
                process.kill()


def measure_latency(dsn: str, client_count: int, rate: int, seconds: int) -> str:
    """Runs `SELECT 1` at `rate` a second. Latencies count from the scheduled start."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "script").write_text("SELECT 1")
        options = [f"--client={client_count}", f"--rate={rate}", f"--time={seconds}", "--no-vacuum"]
        options += [f"--file={directory}/script", "--log", f"--log-prefix={directory}/log"]
        run_program("pgbench", *options, make_conninfo(dsn, sslmode="disable"))
        lines = [
            line for path in Path(directory).glob("log*") for line in path.read_text().splitlines()
        ]
    percentiles = statistics.quantiles((int(line.split()[2]) for line in lines), n=100)
    return f"p50 {percentiles[49]:.0f} µs, p99 {percentiles[98]:.0f} µs"


def measure_many_clients(dsn: str, client_count: int) -> str:
    """Each client sets a value and later reads it, so each statement needs another's connection."""

    def open_client(index: int) -> psycopg.Connection[tuple[str, ...]]:
        client = psycopg.connect(dsn, autocommit=True, sslmode="disable")
        client.execute(f"SET app.client = {index}")
        return client

    with ThreadPoolExecutor(4) as pool:
        clients = list(pool.map(open_client, range(client_count)))
    durations, wrong_count = [], 0
    for index, client in enumerate(clients):
        start_time = time.perf_counter()
        result = client.pgconn.exec_(b"SELECT current_setting('app.client', true)")
        durations.append(time.perf_counter() - start_time)
        wrong_count += result.get_value(0, 0) != str(index).encode()
    for client in clients:
        client.close()
    return f"p50 {statistics.median(durations) * 1e6:.0f} µs, {wrong_count} wrong settings"


def measure_gap(cluster: Cluster, stop_writer: Callable[[str], object]) -> str:
    """Returns the longest time between two commits of a client that reconnects after an error."""
    dsn, stop_event = cluster.get_status()["proxy_writer_dsn"], threading.Event()
    commit_times: list[float] = []

    def count_errors() -> int:
        for error_count in itertools.count():
            try:
                with psycopg.connect(dsn, autocommit=True) as connection:
                    while not stop_event.wait(0.005):
                        connection.execute("SELECT pg_logical_emit_message(true, '', '')")
                        commit_times.append(time.monotonic())
                    return error_count
            except psycopg.OperationalError:
                continue
        raise AssertionError("the loop is endless")

    def wait_for_commits() -> None:
        expected_count = len(commit_times) + 20
        wait_until(lambda: len(commit_times) > expected_count, "the client commits")

    with cluster.connect() as connection:
        name = get_active_writer(cluster, connection)
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        client = pool.submit(count_errors)
        wait_for_commits()
        stop_writer(name)
        wait_for_commits()
    cluster.start()
    gap = max(end - start for start, end in itertools.pairwise(commit_times))
    return f"{gap:.1f} s, {client.result()} errors"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pgbouncer", help="also measures this program, with transaction pooling")
    parser.add_argument("--clients", type=int, default=10_000)
    arguments, options = parser.parse_known_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options += ["--proxies=1", "--standby-writers=1", "--readers=0"]
    options += [f"--config=proxy.max_server_connections={POOL_SIZE}"]
    with run_temporary_cluster(*options) as cluster, ExitStack() as stack:
        poolers = {"proxy": cluster.get_status()["proxy_writer_dsn"]}
        if arguments.pgbouncer:
            poolers["PgBouncer"] = stack.enter_context(run_pgbouncer(arguments.pgbouncer, cluster))
        for _ in range(RUN_COUNT):
            for name, dsn in {"direct": cluster.dsn, **poolers}.items():
                print(f"{name}, 8 clients, 2,000/s: {measure_latency(dsn, 8, 2000, 3)}", flush=True)
        for name, dsn in poolers.items():
            result = measure_many_clients(dsn, arguments.clients)
            print(f"{name}, {arguments.clients} clients: {result}", flush=True)
        for _ in range(RUN_COUNT):
            gap = measure_gap(cluster, lambda name: cluster.run_local_command("stop", name))
            print(
                f"switchover: {gap}; failover: {measure_gap(cluster, cluster.kill_nodes)}",
                flush=True,
            )


if __name__ == "__main__":
    main()
