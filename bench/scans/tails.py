"""What changes since the last images cost a scan: scattered ones, and those of one hot row."""

import random
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.scans.loading import run_concurrently
from bench.scans.oracle import get_answer
from bench.scans.setup import Setup
from harness.cluster import wait_until
from harness.ledger import QUERIES, compare_scan_paths, warm_buffers

SCAN_NAME = "delinquency_by_dealer"
# It reads only payments, so its time shows how the machine's speed has changed.
CONTROL_NAME = "monthly_collections"
PRUNED_SQL = "SELECT count(*), sum(balance) FROM loans WHERE originated_on = '2023-05-05'"
CHANGES_PER_STATEMENT = 1000
MEASUREMENT_SECONDS = 6
SETTLING_SECONDS = 2
HOT_UPDATES_PER_SECOND = 5000 / 60


def update_random_loans(setup: Setup, change_count: int) -> None:
    """Each statement updates loans with another remainder, so concurrent ones cannot deadlock."""
    modulus = 1009
    max_quotient = setup.loan_count // modulus - 1
    statements = (
        f"""UPDATE loans SET days_past_due = (days_past_due + 1) % 150 WHERE loan_id = ANY (ARRAY(
              SELECT {modulus} * random(0, {max_quotient}) + {1 + index % modulus}
              FROM generate_series(1, {CHANGES_PER_STATEMENT})))"""
        for index in range(change_count // CHANGES_PER_STATEMENT)
    )
    run_concurrently(setup.dsn, statements)


def time_scans(setup: Setup, seconds: float) -> list[float]:
    """Returns the median milliseconds of the scan, the pruned query and the control, alternated."""
    queries = [QUERIES[SCAN_NAME], PRUNED_SQL, QUERIES[CONTROL_NAME]]
    rounds: list[list[float]] = []
    with setup.connect() as connection:
        for sql in queries:
            connection.execute(sql)
        end_time = time.monotonic() + seconds
        while not rounds or time.monotonic() < end_time:
            rounds.append([get_answer(connection, sql).milliseconds for sql in queries])
    return [statistics.median(times) for times in zip(*rounds, strict=True)]


def print_times(title: str, times: list[float], base_times: list[float]) -> None:
    columns = (
        f"{name} {time:.1f} ms ({time / base_time - 1:+.0%})"
        for name, time, base_time in zip(
            ["scan", "pruned", "control"], times, base_times, strict=True
        )
    )
    print(f"  {title}: {', '.join(columns)}")


def check_scans(setup: Setup) -> None:
    queries = {SCAN_NAME: QUERIES[SCAN_NAME], "pruned": PRUNED_SQL}
    with setup.connect() as connection:
        connection.execute("SET max_parallel_workers_per_gather = 7")
        setup.report_checks(len(queries), len(compare_scan_paths(connection, queries)))


def wait_for_idle_scan_nodes(setup: Setup) -> None:
    def is_idle() -> bool:
        start_milliseconds = setup.read_scan_cpu_milliseconds()
        time.sleep(SETTLING_SECONDS)
        return setup.read_scan_cpu_milliseconds() - start_milliseconds < SETTLING_SECONDS * 200

    wait_until(is_idle, "loading and compaction have finished", timeout=600)


def measure_tails(setup: Setup) -> None:
    warm_buffers(setup.dsn)
    setup.remove_tail()
    time_scans(setup, 0)
    wait_for_idle_scan_nodes(setup)
    base_times = time_scans(setup, MEASUREMENT_SECONDS)
    print_times(f"no changes, {setup.describe_loans()}", base_times, base_times)
    previous_count = 0
    for change_count in sorted(setup.arguments.tails):
        start_cpu_milliseconds = setup.read_scan_cpu_milliseconds()
        update_random_loans(setup, change_count - previous_count)
        wait_for_idle_scan_nodes(setup)
        cpu_milliseconds = setup.read_scan_cpu_milliseconds() - start_cpu_milliseconds
        times = time_scans(setup, MEASUREMENT_SECONDS)
        print_times(f"{change_count:,} changes, {setup.describe_loans()}", times, base_times)
        microseconds = cpu_milliseconds * 1000 / (change_count - previous_count)
        print(f"    ingest and compaction on all scan nodes: {microseconds:.1f} core-us per change")
        previous_count = change_count
    check_scans(setup)


def time_scans_beside_updates(setup: Setup, choose_loan: Callable[[], int]) -> list[float]:
    is_done = threading.Event()

    def update_loans() -> None:
        sql = "UPDATE loans SET days_past_due = (days_past_due + 1) %% 150 WHERE loan_id = %s"
        next_time = time.monotonic()
        with setup.connect("auto") as connection:
            while not is_done.wait(next_time - time.monotonic()):
                connection.execute(sql, [choose_loan()])
                next_time += 1 / HOT_UPDATES_PER_SECOND

    with ThreadPoolExecutor() as executor:
        updater = executor.submit(update_loans)
        try:
            times = time_scans(setup, setup.arguments.seconds / 2)
        finally:
            is_done.set()
        updater.result()
    return times


def measure_hot_row(setup: Setup) -> None:
    cold_times = time_scans_beside_updates(setup, lambda: random.randint(1, setup.loan_count))
    print_times("5,000 rows updated each minute", cold_times, cold_times)
    hot_times = time_scans_beside_updates(setup, lambda: setup.loan_count // 2)
    print_times("one row updated 5,000 times a minute", hot_times, cold_times)
    check_scans(setup)
