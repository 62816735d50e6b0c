"""A scan that outlasts the retention period. LAKESHARED_HOLD_SECONDS=1200 holds it 20 minutes."""

import os
import time
from decimal import Decimal

from harness.cluster import parse_lsn, wait_until
from harness.ledger import QUERIES, load_ledger, read_text_rows, run_write_mix
from harness.link_proxy import LinkFaults, run_node_behind_proxies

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
    wait_until(lambda: not held_images & list_loan_images(cluster), "the images are deleted")


def test_scan_node_without_the_log_pins_only_the_oldest_snapshot(start_cluster):
    cluster = start_cluster("--retention=2s", "--set=autovacuum=off")
    faults = LinkFaults()

    def list_history_floors():
        cluster.query("INSERT INTO ticks DEFAULT VALUES")
        cluster.flush()
        shards = wait_until(
            lambda: cluster.get_node_reports()["storage1"].get("shards"), "storage1 answers"
        )
        return [shard["gc_horizon"] for shard in shards]

    def has_health(health):
        list_history_floors()
        return cluster.get_node_reports()["scan2"]["health"] == health

    def has_applied_log(lsn):
        shards = cluster.get_node_reports()["scan2"].get("scan", {}).get("shards")
        return shards and all(shard["applied_lsn"] > lsn for shard in shards)

    cluster.query("CREATE TABLE ticks ()")
    cluster.kill_nodes("scan2")
    with run_node_behind_proxies(cluster, "scan2", ["log1", "log2", "log3"], faults):
        wait_until(lambda: has_health("healthy"), "scan2 is healthy")
        start_lsn = cluster.flush()
        cluster.query("INSERT INTO ticks DEFAULT VALUES")
        wait_until(lambda: has_applied_log(start_lsn), "scan2 follows the log")
        faults.is_blocked = True
        with cluster.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            [text] = connection.execute("SELECT lakeshared.snapshot_lsn()::text").fetchone()
            snapshot_lsn = parse_lsn(text)
            wait_until(lambda: has_health("degraded"), "scan2 is degraded")
            wait_until(lambda: min(list_history_floors()) >= snapshot_lsn, "history expires")
            assert max(list_history_floors()) == snapshot_lsn
        end_lsn = cluster.flush()
        wait_until(lambda: min(list_history_floors()) > end_lsn, "the snapshot's history expires")
        faults.is_blocked = False
        wait_until(lambda: has_health("healthy"), "scan2 is healthy again")
