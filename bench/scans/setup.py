"""The cluster that the scenarios run on, and what they share."""

import argparse
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import cached_property

from bench.duckdb_peer import DuckdbPeer
from bench.load import Load
from bench.measurement import pin_process, read_cpu_seconds
from bench.query_suite import pin_nodes
from bench.scans.loading import load_ledger_concurrently
from bench.scans.oracle import Oracle
from harness.cluster import Cluster, Connection, Row, wait_until
from harness.ledger import connect_to_dsn, run_write_mix, warm_buffers

WRITE_WARM_UP_SECONDS = 3
# Longer than any scenario, which stops the writes itself.
WRITE_TIMEOUT_SECONDS = 86_400


class Setup:
    """`cluster` is None for an existing cluster, whose nodes cannot be restarted or measured."""

    def __init__(
        self,
        stack: ExitStack,
        arguments: argparse.Namespace,
        cluster: Cluster | None,
        scan_cpus: list[int],
    ) -> None:
        self.stack = stack
        self.arguments = arguments
        self.cluster = cluster
        self.scan_cpus = scan_cpus
        self.dsn: str = cluster.dsn if cluster else arguments.dsn
        self.scan_pids: list[int] = []
        self.wrong_count = 0
        self.oracle: Oracle | None = None
        stack.callback(self.close_oracle)
        self.load_missing_ledger()
        [(self.loan_count,)] = self.query("SELECT max(loan_id) FROM loans")
        other_cpus = sorted(os.sched_getaffinity(0) - set(scan_cpus)) or scan_cpus
        os.sched_setaffinity(0, other_cpus)
        if cluster:
            pin_nodes(cluster, [], other_cpus)
        self.pin_scan_nodes()

    def connect(self, columnar: str = "require", aggregate_cache: str = "off") -> Connection:
        connection = connect_to_dsn(self.dsn, columnar)
        connection.execute(
            f"SET lakeshared.aggregate_cache = {aggregate_cache}; SET TimeZone = UTC"
        )
        return connection

    def query(self, sql: str) -> list[Row]:
        with self.connect("off") as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else []

    def load_missing_ledger(self) -> None:
        """Leaves the rows in Parquet images, which restarted scan nodes then read."""
        arguments = self.arguments
        if self.query("SELECT to_regclass('payments_loan_id_idx')") != [(None,)]:
            return
        start_time = time.monotonic()
        self.stop_scan_nodes()
        load_ledger_concurrently(self.dsn, arguments.loans, arguments.payments, arguments.seed)
        self.remove_tail()
        print(
            f"Loaded {arguments.loans:,} loans and {arguments.payments:,} payments"
            f" in {time.monotonic() - start_time:.0f} s"
        )

    def stop_scan_nodes(self) -> None:
        if self.cluster:
            names = [node.name for node in self.cluster.list_nodes("scan")]
            self.cluster.kill_nodes(*names, empty_disks=True)

    def restart_scan_nodes(self, **settings: object) -> None:
        """Empties their disks. `settings` are keys of the `scan` section, and they persist."""
        if self.cluster:
            self.stop_scan_nodes()
            self.cluster.start(*(f"--config=scan.{key}={value}" for key, value in settings.items()))
            self.pin_scan_nodes()

    def remove_tail(self) -> None:
        if self.cluster:
            self.cluster.flush(image_all_stripes=True)
            self.restart_scan_nodes()

    def pin_scan_nodes(self) -> None:
        nodes = self.cluster.list_nodes("scan") if self.cluster else []
        self.scan_pids = [node.pid for node in nodes if node.pid]
        # A node orders its own work, which the kernel would undo if two nodes shared a core.
        node_count, cpus = len(self.scan_pids), self.scan_cpus
        for index, pid in enumerate(self.scan_pids):
            share = cpus[index * len(cpus) // node_count : (index + 1) * len(cpus) // node_count]
            pin_process(pid, share or cpus)

    def read_scan_cpu_milliseconds(self) -> float:
        return read_cpu_seconds(self.scan_pids) * 1000

    def describe_loans(self) -> str:
        [(tail_count, dead_count)] = self.query(
            """SELECT tail_row_count, dead_row_count FROM lakeshared.tables
               WHERE table_name = 'loans'::regclass"""
        )
        return f"{tail_count:,} tail rows, {dead_count:,} dead"

    def report_checks(self, check_count: int, wrong_count: int) -> None:
        print(f"  {check_count} answers checked, {wrong_count} wrong")
        self.wrong_count += wrong_count

    @cached_property
    def peer(self) -> DuckdbPeer:
        return self.stack.enter_context(closing(DuckdbPeer(self.scan_cpus)))

    def get_oracle(self) -> Oracle:
        if self.oracle is None:
            warm_buffers(self.dsn)
            self.oracle = Oracle(self.dsn, self.peer)
        return self.oracle

    def close_oracle(self) -> None:
        if self.oracle:
            self.oracle.close()
            self.oracle = None

    @contextmanager
    def run_writes(self) -> Iterator[None]:
        """Runs the write mix at the offered rate, and then prints the rate that it achieved."""
        arguments = self.arguments
        load = Load(self.loan_count, WRITE_TIMEOUT_SECONDS, arguments.write_clients, arguments.rate)
        count_xids = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
        with run_write_mix(self.dsn, self.loan_count, *load.list_pgbench_options()) as write_mix:
            time.sleep(WRITE_WARM_UP_SECONDS)
            start_time, [(first_xid,)] = time.monotonic(), self.query(count_xids)
            yield
            seconds, [(last_xid,)] = time.monotonic() - start_time, self.query(count_xids)
            if not write_mix.is_running():
                write_mix.wait_for_result()
        print(f"  writes: {(last_xid - first_xid) / seconds:,.0f} commits/s")
        self.wait_for_pgbench_exit()

    def wait_for_pgbench_exit(self) -> None:
        sql = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pgbench'"
        wait_until(lambda: not self.query(sql), "the write clients have exited")
