"""Recovery from the object store and a majority of the log."""

import itertools
import threading
from datetime import date
from decimal import Decimal

import psycopg
import pyarrow
import pyarrow.compute
import pyarrow.parquet

from harness.cluster import wait_until
from harness.ledger import QUERIES, compare_scan_paths, load_ledger, read_text_rows, run_write_mix

LOAN_COUNT = 50_000
SURVIVORS = {"store", "log1", "log3"}


def destroy_all_but_survivors(cluster):
    names = [node.name for node in cluster.list_nodes() if node.name not in SURVIVORS]
    cluster.kill_nodes(*names, empty_disks=True)


def insert_until_disconnected(cluster, client_index, acknowledged_ids):
    connection = cluster.connect()
    try:
        for receipt_id in itertools.count(client_index, 100):
            connection.execute("INSERT INTO receipts VALUES (%s)", [receipt_id])
            acknowledged_ids.append(receipt_id)
    except psycopg.OperationalError:
        connection.close()


def read_tables(cluster, columnar):
    with cluster.connect(columnar=columnar) as connection:
        tables = ["loans", "payments", "dealers"]
        return [read_text_rows(connection, f"SELECT * FROM {table} ORDER BY 1") for table in tables]


def test_acknowledged_commits_survive_the_loss_of_all_but_two_log_nodes(start_cluster):
    cluster = start_cluster()
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    cluster.query("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
    acknowledged_ids = []

    for round_index in range(3):
        clients = [
            threading.Thread(
                target=insert_until_disconnected,
                args=(cluster, round_index * 4 + index, acknowledged_ids),
            )
            for index in range(4)
        ]
        target_count = len(acknowledged_ids) + 10_000
        with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--time=600"):
            for client in clients:
                client.start()
            wait_until(lambda count=target_count: len(acknowledged_ids) > count, "commits flow")
            destroy_all_but_survivors(cluster)
        for client in clients:
            client.join()

        cluster.start()
        for columnar in ["off", "require"]:
            with cluster.connect(columnar=columnar) as connection:
                stored_ids = [row[0] for row in connection.execute("SELECT * FROM receipts")]
                assert read_text_rows(connection, QUERIES["reconciliation"]) == [[b"0.00"]]
            assert set(acknowledged_ids) <= set(stored_ids)
            assert len(stored_ids) == len(set(stored_ids))
            # Each client had at most one commit with an unknown outcome.
            assert len(stored_ids) <= len(acknowledged_ids) + (round_index + 1) * len(clients)
        with cluster.connect() as connection:
            assert compare_scan_paths(connection, QUERIES) == []
