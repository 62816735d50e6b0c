"""Times bulk operations on a cluster and on PostgreSQL with local files, alternately.

Usage: build/venv/bin/python -m bench.bulk_operations [--loans N] [OPTION_OF_LOCAL_UP...]
"""

import argparse
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.commits.comparisons import STOCK_SETTINGS
from harness.cluster import run_program, run_temporary_cluster
from harness.ledger import connect_to_dsn, load_ledger, warm_buffers
from harness.stock import run_stock_server
from harness.suites import create_public_directory

CREATE_TABLE = "CREATE TABLE bulk_loans (LIKE loans)"
DROP_TABLE = "DROP TABLE bulk_loans"
SCAN = "SELECT count(*), sum(dealer_id) FROM {table}"
# COPY, CREATE INDEX and VACUUM bypass shared buffers, so each step reads the table from storage.
OPERATIONS = {
    "COPY": "COPY bulk_loans FROM '{path}'",
    "first scan": SCAN.format(table="bulk_loans"),
    "second scan": SCAN.format(table="bulk_loans"),
    "CREATE INDEX": "CREATE INDEX ON bulk_loans (loan_id)",
    "DELETE of 10%": "DELETE FROM bulk_loans WHERE loan_id % 10 = 0",
    "VACUUM": "VACUUM bulk_loans",
    # About a quarter of the pages get a dead row.
    "DELETE of 0.5%": "DELETE FROM bulk_loans WHERE hashint8(loan_id) % 200 = 0",
    "sparse VACUUM": "VACUUM (INDEX_CLEANUP ON) bulk_loans",
}


def time_operations(dsn: str, path: Path) -> dict[str, float]:
    """Returns the seconds that each operation took."""
    durations = {}
    with connect_to_dsn(dsn, columnar="off") as connection:
        expected_rows = connection.execute(SCAN.format(table="loans")).fetchall()
        connection.execute(CREATE_TABLE + " WITH (autovacuum_enabled = off)")
        for name, sql in OPERATIONS.items():
            start_time = time.monotonic()
            cursor = connection.execute(sql.format(path=path))
            durations[name] = time.monotonic() - start_time
            if cursor.description and (rows := cursor.fetchall()) != expected_rows:
                raise RuntimeError(f"the {name} returned {rows}, expected {expected_rows}")
        connection.execute(DROP_TABLE)
    return durations


def compare_operations(dsns: list[str], path: Path, round_count: int) -> None:
    samples = defaultdict(list)
    for _ in range(round_count):
        cluster_durations, stock_durations = (time_operations(dsn, path) for dsn in dsns)
        for name in OPERATIONS:
            samples[name].append((cluster_durations[name], stock_durations[name]))
    for name, pairs in samples.items():
        ratio = statistics.median(seconds / stock_seconds for seconds, stock_seconds in pairs)
        runs = ", ".join(f"{seconds:.2f} / {stock_seconds:.2f}" for seconds, stock_seconds in pairs)
        print(f"  {name:14} {runs}; median ratio {ratio:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--loans", type=int, default=2_000_000, help="rows of the copied table")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--shared-buffers", default="1GB")
    arguments, extra_options = parser.parse_known_args()
    buffers = f"shared_buffers={arguments.shared_buffers}"
    options = ["--readers=0", "--retention=10s", f"--set={buffers}", *extra_options]
    with ExitStack() as stack:
        cluster = stack.enter_context(run_temporary_cluster(*options))
        dsns = [cluster.dsn, stack.enter_context(run_stock_server(*STOCK_SETTINGS, buffers))]
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda dsn: load_ledger(dsn, arguments.loans, 1), dsns))
            list(executor.map(warm_buffers, dsns))
        path = stack.enter_context(create_public_directory()) / "loans.tsv"
        run_program("psql", "-X", "-c", "COPY loans TO STDOUT", "-o", path, dsns[1])
        cluster.flush(image_all_stripes=True)
        print("Seconds, Lakeshared / PostgreSQL")
        compare_operations(dsns, path, arguments.rounds)


if __name__ == "__main__":
    main()
