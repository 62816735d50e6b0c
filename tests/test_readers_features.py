"""Readers against the model of the feature workload, while XIDs and multixact IDs wrap around."""

from collections import Counter
from random import Random

from psycopg import errors

from harness.cluster import run_program, wait_until
from harness.data_directory import create_data_directory
from harness.features.checks import check_accounts, check_node_logs, check_table
from harness.features.workload import CLUSTER_OPTIONS, Workload
from tests.test_wraparound import (
    MEMBER_DISTANCE,
    MULTIXACT_DISTANCE,
    SEED,
    XID_DISTANCE,
    begin_spanning_transaction,
    check_spanning_rows,
    consume_ids,
    count_passed_counters,
    freeze_databases,
    list_segments,
)

BOUNDARY = 2**32


class ReaderChecker:
    """Compares fresh snapshots with the model, and later the same LSNs again."""

    def __init__(self, workload):
        self.workload = workload
        self.random = Random(SEED)
        self.lsns = []
        self.counts = Counter()

    def run_checks(self, round_count):
        with self.workload.cluster.connect_to_reader(columnar="off") as connection:
            for _ in range(round_count):
                connection.execute("RESET lakeshared.as_of")
                self.lsns += connection.execute("SELECT lakeshared.snapshot_lsn()::text").fetchone()
                self.check_tables(connection)
                connection.execute(f"SET lakeshared.as_of = '{self.random.choice(self.lsns)}'")
                self.check_tables(connection)

    def check_tables(self, connection):
        check_accounts(connection, self.random)
        for table in self.workload.tables:
            try:
                is_compared = check_table(connection, self.random, table)
            except errors.FeatureNotSupported:
                # A reader's lock does not keep the writer from replacing the table's file.
                assert table.can_change_relfilenode()
                connection.execute("ROLLBACK")
                is_compared = False
            self.counts["columns" if is_compared else "pages only"] += 1


def test_reader_equals_the_model_across_wraparound_and_restarts(start_cluster):
    with create_data_directory() as directory:
        distances = [XID_DISTANCE, MULTIXACT_DISTANCE, MEMBER_DISTANCE]
        directory.advance_counters(*(BOUNDARY - distance for distance in distances))
        options = ["--readers=1", "--retention=30m", f"--import={directory.path}"]
        cluster = start_cluster(*CLUSTER_OPTIONS, *options)
    cluster.query("CREATE EXTENSION amcheck")
    workload = Workload(cluster, SEED)
    checker = ReaderChecker(workload)
    with workload.run_sessions():
        checker.run_checks(2)
        workload.restart_nodes("reader1")
        while count_passed_counters(cluster, BOUNDARY) < 3:
            consume_ids(cluster)
        for names in [["writer1", "storage1"], ["reader1", "scan1"]]:
            checker.run_checks(2)
            workload.restart_nodes(*names)
        checker.run_checks(2)
        run_program("pg_amcheck", "--heapallindexed", "--schema=public", cluster.reader_dsn)
    assert checker.counts["columns"] > checker.counts["pages only"]
    check_node_logs(cluster)


def test_snapshot_outlasts_truncation_of_its_transaction_status(start_cluster):
    with create_data_directory() as directory:
        directory.advance_counters(*[BOUNDARY - 1000] * 3)
        cluster = start_cluster("--readers=1", "--retention=3s", f"--import={directory.path}")
    cluster.query("CREATE TABLE spanning AS SELECT generate_series(1, 4) AS id, 'old' AS value")
    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        begin_spanning_transaction(writer, 1)
        writer.execute("COMMIT")
        begin_spanning_transaction(writer, 2)
        cluster.query("CREATE TABLE flushing ()")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("COMMIT")
        old_segments = list_segments(cluster)
        consume_ids(cluster)
        wait_until(
            lambda: freeze_databases(cluster) or old_segments.isdisjoint(list_segments(cluster)),
            "vacuum has truncated the CLOG and the multixacts",
        )
        with cluster.connect_to_reader() as fresh_reader:
            check_spanning_rows(fresh_reader, [1, 2])
            check_spanning_rows(reader, [1])
            reader.execute("COMMIT")

            def has_truncated_status():
                cluster.query("UPDATE spanning SET id = id")
                [(status,)] = fresh_reader.execute(f"SELECT pg_xact_status('{BOUNDARY - 999}')")
                return status is None

            wait_until(has_truncated_status, "the reader has truncated its CLOG")
            check_spanning_rows(fresh_reader, [1, 2])
