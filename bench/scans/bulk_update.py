"""Scans during and right after one transaction that updates every loan."""

import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from bench.measurement import format_latencies, read_resident_bytes
from bench.scans.oracle import Answer, get_answer
from bench.scans.setup import Setup
from harness.ledger import warm_buffers

INCREMENT = Decimal("0.001")
TOTALS_SQL = "SELECT count(*), sum(apr), sum(balance) FROM loans"
SCAN_INTERVAL_SECONDS = 0.05
SECONDS_AFTER_COMMIT = 10
MIB = 1 << 20


def measure_bulk_update(setup: Setup) -> None:
    warm_buffers(setup.dsn)
    [old_row] = setup.query(TOTALS_SQL)
    row_count, total_apr, total_balance = old_row
    new_row = (row_count, total_apr + row_count * INCREMENT, total_balance)
    answers: dict[bool, list[Answer]] = {False: [], True: []}
    wrong_count = peak_bytes = 0

    def update_every_loan() -> float:
        setup.query(f"UPDATE loans SET apr = apr + {INCREMENT}")
        return time.monotonic()

    with ThreadPoolExecutor() as executor, setup.connect() as connection:
        connection.execute(TOTALS_SQL)
        start_time = time.monotonic()
        update = executor.submit(update_every_loan)
        while not update.done() or time.monotonic() < update.result() + SECONDS_AFTER_COMMIT:
            is_new_row_required = update.done() or bool(answers[True])
            answer = get_answer(connection, TOTALS_SQL)
            answers[answer.rows == [new_row]].append(answer)
            is_right = answer.rows == [new_row] or (
                answer.rows == [old_row] and not is_new_row_required
            )
            wrong_count += not is_right
            peak_bytes = max([peak_bytes, *map(read_resident_bytes, setup.scan_pids)])
            time.sleep(SCAN_INTERVAL_SECONDS)

    print(f"  the update took {update.result() - start_time:.0f} s")
    for title, group in zip(["during", "after"], answers.values(), strict=True):
        print(f"  scans {title}: {format_latencies(answer.milliseconds for answer in group)}")
        waits = (answer.freshness_wait_milliseconds for answer in group)
        print(f"    freshness wait: {format_latencies(waits)}")
    print(f"  peak resident memory of a scan node: {peak_bytes / MIB:,.0f} MiB")
    setup.report_checks(sum(map(len, answers.values())), wrong_count)
