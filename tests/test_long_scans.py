"""A scan that outlasts the retention period. LAKESHARED_HOLD_SECONDS=1200 holds it 20 minutes."""

import os
import time
from decimal import Decimal

from harness.ledger import QUERIES, load_ledger, read_text_rows, run_write_mix

LOAN_COUNT = 100_000
HOLD_SECONDS = int(os.environ.get("LAKESHARED_HOLD_SECONDS", "30"))
TOTAL_QUERY = "SELECT sum(balance) FROM loans"


def list_loan_images(cluster):
    return set(cluster.list_parquet_files("loans"))


def test_held_scan_is_exact_and_its_files_are_deleted_afterwards(start_cluster):
    cluster = start_cluster("--retention=3s", "--config=storage.target_log_file_count=4")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    cluster.flush(image_all_stripes=True)

    def churn_files(seconds):
        options = ["--client=4", "--rate=1000", f"--time={seconds}"]
        with run_write_mix(cluster.dsn, LOAN_COUNT, *options) as write_mix:
            while write_mix.is_running():
                cluster.flush(image_all_stripes=True)
                time.sleep(HOLD_SECONDS / 30)
            write_mix.wait_for_result()
        # On a saturated machine, the last flush in the loop can precede most of the writes.
        cluster.flush(image_all_stripes=True)

    with cluster.connect(columnar="off") as connection, connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        [(expected_total,)] = connection.execute(TOTAL_QUERY)
        expected_rows = {name: read_text_rows(connection, sql) for name, sql in QUERIES.items()}
        initial_images = list_loan_images(cluster)
        connection.execute("SET lakeshared.columnar = require")

        with connection.cursor(name="held") as cursor:
            cursor.execute("SELECT balance FROM loans")
            rows = cursor.fetchmany(10)
            churn_files(HOLD_SECONDS)
            rows += cursor.fetchall()
        assert sum((balance for (balance,) in rows), Decimal(0)) == expected_total
        assert cluster.query(TOTAL_QUERY) != [(expected_total,)]

        # Only pinned files can give empty scan nodes this snapshot again.
        cluster.kill_nodes("scan1", "scan2", empty_disks=True)
        cluster.start()
        for name, sql in QUERIES.items():
            assert read_text_rows(connection, sql) == expected_rows[name], name
        assert initial_images & list_loan_images(cluster)
        held_images = list_loan_images(cluster)

    churn_files(5)
    cluster.wait_for_deletion(
        lambda: not held_images & list_loan_images(cluster), "the images are deleted"
    )
