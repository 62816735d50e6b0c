"""One open-loop write load, during which a bulk transaction is switched off and on."""

import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.commits.runs import run_pgbench
from bench.load import Load
from bench.measurement import get_percentile
from harness.cluster import Connection, run_program
from harness.ledger import connect_to_dsn
from harness.suites import create_public_directory

COPIED_ROW_COUNT = 2_000_000
UPDATED_ROW_COUNT = 500_000
BASELINE_SECONDS = 5
# Storage nodes are still imaging the table in this time after a bulk transaction.
TRANSITION_SECONDS = 2


def copy_loans(path: Path, connection: Connection) -> None:
    with connection.transaction():
        connection.execute("CREATE TABLE bulk_loans (LIKE loans) WITH (autovacuum_enabled = off)")
        connection.execute(f"COPY bulk_loans FROM '{path}'")
    connection.execute("DROP TABLE bulk_loans")


def update_loans(wal_rate: str, connection: Connection) -> None:
    connection.execute("SELECT set_config('lakeshared.bulk_wal_rate', %s, false)", [wal_rate])
    connection.execute("UPDATE other_loans SET days_past_due = days_past_due + 1")


def measure_interference(
    dsn: str, run_bulk_transaction: Callable[[Connection], None], load: Load
) -> str:
    """Alternates a period without a bulk transaction and one such transaction until `load` ends."""
    rounds = []
    with ThreadPoolExecutor() as executor, connect_to_dsn(dsn, columnar="off") as connection:
        deadline = time.time() + load.seconds
        future = executor.submit(run_pgbench, dsn, load)
        while (start_time := time.time() + TRANSITION_SECONDS) + BASELINE_SECONDS < deadline:
            time.sleep(TRANSITION_SECONDS + BASELINE_SECONDS)
            bulk_start_time = time.time()
            run_bulk_transaction(connection)
            if time.time() < deadline:
                rounds.append((start_time, bulk_start_time, time.time()))
    if not rounds:
        return f"finished no bulk transaction within {load.seconds} s"
    ratios, summaries = [], []
    for start_time, bulk_start_time, end_time in rounds:
        p99 = get_percentile(future.result().list_latencies(start_time, bulk_start_time), 99)
        bulk_p99 = get_percentile(future.result().list_latencies(bulk_start_time, end_time), 99)
        ratios.append(bulk_p99 / p99)
        summaries.append(f"{p99:.2f} to {bulk_p99:.2f} ms for {end_time - bulk_start_time:.1f} s")
    return f"p99 {'; '.join(summaries)}; median ratio {statistics.median(ratios):.2f}"


def compare_interference(dsn: str, stock_dsn: str, load: Load) -> None:
    with create_public_directory() as directory:
        path = directory / "loans.tsv"
        sql = f"COPY (TABLE loans LIMIT {COPIED_ROW_COUNT}) TO STDOUT"
        run_program("psql", "-X", "-c", sql, "-o", path, stock_dsn)
        print(f"  Lakeshared {measure_interference(dsn, partial(copy_loans, path), load)}")
        print(f"  PostgreSQL {measure_interference(stock_dsn, partial(copy_loans, path), load)}")


def compare_wal_rates(dsn: str, load: Load) -> None:
    """Updates a copy of some loans under a fixed, the default and no `lakeshared.bulk_wal_rate`."""
    with connect_to_dsn(dsn, columnar="off") as connection:
        for wal_rate in ["16MB", "-1", "0"]:
            connection.execute(
                f"""CREATE TABLE other_loans (LIKE loans INCLUDING INDEXES)
                    WITH (fillfactor = 90, autovacuum_enabled = off);
                INSERT INTO other_loans TABLE loans LIMIT {UPDATED_ROW_COUNT}"""
            )
            result = measure_interference(dsn, partial(update_loans, wal_rate), load)
            print(f"  bulk_wal_rate {wal_rate}: {result}")
            connection.execute("DROP TABLE other_loans")
