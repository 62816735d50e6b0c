"""Memory and scan latency under constant updates beside an old snapshot, and then a restart."""

import random
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from bench.measurement import MIB, read_resident_bytes
from bench.scans.oracle import get_answer
from bench.scans.setup import Setup
from bench.scans.tails import PRUNED_SQL, SCAN_NAME, check_scans
from harness.cluster import Connection
from harness.ledger import QUERIES, warm_buffers

SQL = QUERIES[SCAN_NAME]
UPDATER_COUNT = 4
CHANGES_PER_STATEMENT = 100
# Half of the updates go to this part of the loans.
HOT_LOAN_DIVISOR = 1000
INTERVAL_COUNT = 6
SCANS_PER_SECOND = 5


def update_loans(setup: Setup, remainder: int, is_done: threading.Event) -> None:
    """Each updater has loans with another remainder, so they cannot deadlock."""
    generator, quotient_count = random.Random(remainder), setup.loan_count // UPDATER_COUNT
    sql = "UPDATE loans SET days_past_due = (days_past_due + 1) %% 150 WHERE loan_id = ANY (%s)"
    next_time = time.monotonic()
    with setup.connect("off") as connection:
        while not is_done.wait(next_time - time.monotonic()):
            steps = [1, HOT_LOAN_DIVISOR] * (CHANGES_PER_STATEMENT // 2)
            quotients = [generator.randrange(0, quotient_count, step) for step in steps]
            connection.execute(sql, [[value * UPDATER_COUNT + remainder for value in quotients]])
            next_time += CHANGES_PER_STATEMENT * UPDATER_COUNT / (setup.arguments.rate or 1e12)


@contextmanager
def run_updates(setup: Setup) -> Iterator[None]:
    is_done = threading.Event()
    with ThreadPoolExecutor() as executor:
        remainders = range(UPDATER_COUNT)
        updaters = [executor.submit(update_loans, setup, value, is_done) for value in remainders]
        try:
            yield
        finally:
            is_done.set()
        for updater in updaters:
            updater.result()


def measure_interval(setup: Setup, connection: Connection, title: str) -> None:
    """Offers scans at a fixed rate, so each latency includes the wait for the previous scan."""
    scan_count = max(setup.arguments.seconds * SCANS_PER_SECOND // INTERVAL_COUNT, 1)
    start_time, start_cpu_milliseconds = time.monotonic(), setup.read_scan_cpu_milliseconds()
    latencies = []
    for index in range(scan_count):
        due_time = start_time + index / SCANS_PER_SECOND
        time.sleep(max(due_time - time.monotonic(), 0))
        connection.execute(SQL)
        latencies.append((time.monotonic() - due_time) * 1000)
    cpu_milliseconds = (setup.read_scan_cpu_milliseconds() - start_cpu_milliseconds) / scan_count
    [(table_bytes,)] = setup.query(
        "SELECT memory_bytes FROM lakeshared.tables WHERE table_name = 'loans'::regclass"
    )
    resident_bytes = max(map(read_resident_bytes, setup.scan_pids), default=0)
    print(
        f"  {title}: median {statistics.median(latencies):.0f} ms, max {max(latencies):.0f} ms,"
        f" {cpu_milliseconds:.1f} core-ms a scan with upkeep; {setup.describe_loans()},"
        f" {table_bytes / MIB:,.0f} MiB, {resident_bytes / MIB:,.0f} MiB resident",
        flush=True,
    )


def measure_restart(setup: Setup) -> None:
    for title, sql in [("one day", PRUNED_SQL), ("all loans", SQL)]:
        setup.restart_scan_nodes()
        with setup.connect() as connection:
            connection.execute(f"EXPLAIN {sql}")
            start_milliseconds = get_answer(connection, "SELECT count(*) FROM dealers").milliseconds
            start_cpu_milliseconds = setup.read_scan_cpu_milliseconds()
            milliseconds = get_answer(connection, sql).milliseconds
            cpu_milliseconds = setup.read_scan_cpu_milliseconds() - start_cpu_milliseconds
        print(
            f"  empty nodes: a small table {start_milliseconds:.0f} ms, then {title}"
            f" {milliseconds:.0f} ms and {cpu_milliseconds:.0f} core-ms; {setup.describe_loans()}"
        )


def measure_stripes(setup: Setup) -> None:
    """`--rate` is the number of updated rows a second."""
    warm_buffers(setup.dsn)
    setup.remove_tail()
    with setup.connect() as connection, setup.connect() as old_connection:
        old_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        old_rows = old_connection.execute(SQL).fetchall()
        measure_interval(setup, connection, "no updates")
        with run_updates(setup):
            for index in range(INTERVAL_COUNT):
                measure_interval(setup, connection, f"interval {index + 1}")
            start_time = time.monotonic()
            is_wrong = old_connection.execute(SQL).fetchall() != old_rows
            print(f"  the old snapshot: {(time.monotonic() - start_time) * 1000:.0f} ms")
            setup.report_checks(1, int(is_wrong))
            old_connection.execute("COMMIT")
            measure_interval(setup, connection, "after the snapshot")
            measure_restart(setup)
    check_scans(setup)
