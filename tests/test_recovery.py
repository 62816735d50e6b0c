"""Recovery from the object store and a majority of the log."""

import itertools
import threading

import psycopg
import pyarrow
import pyarrow.compute
import pyarrow.parquet
import pytest

from harness.cluster import list_paths, wait_until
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


def read_parquet_table(cluster, table):
    """Reads the newest image of each stripe. A name starts with the stripe index and the LSN."""
    paths = sorted(cluster.list_parquet_files(table), key=lambda path: path.name)
    newest_paths = {path.name.partition("-")[0]: path for path in paths}
    rows = pyarrow.concat_tables(map(pyarrow.parquet.read_table, newest_paths.values()))
    rows = rows.filter(pyarrow.compute.field("_ls_visible"))
    return rows.select([name for name in rows.column_names if not name.startswith("_ls_")])


def remove_covered_history(cluster):
    """Returns once neither the log nodes nor a log file hold any change made before the call."""
    last_change_lsn = cluster.flush(image_all_stripes=True)

    def is_wal_removed():
        # Log nodes trim whole segments, so WAL that changes no page has to close the current one.
        cluster.query("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 500000))")
        cluster.flush()
        logs = [report["log"] for report in cluster.get_node_reports().values() if "log" in report]
        return len(logs) == 3 and all(log["start_lsn"] >= last_change_lsn for log in logs)

    def are_log_files_removed():
        cluster.flush(image_all_stripes=True)
        paths = list_paths(cluster.bucket_directory, "shards/*/log/*")
        return all(int(path.name.partition("-")[0], 16) >= last_change_lsn for path in paths)

    wait_until(is_wal_removed, "the log is trimmed")
    wait_until(are_log_files_removed, "the log files are deleted")


def test_heap_pages_are_rebuilt_from_parquet_alone(start_cluster):
    # A failed upload can be stored 3 s later. That must precede the file's deletion, which takes
    # twice the retention, because only the next owner would delete the file again.
    cluster = start_cluster(
        "--retention=2s", "--config=log.segment_bytes=1048576", "--set=autovacuum=off"
    )
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=8", "--transactions=3000") as write_mix:
        write_mix.wait_for_result()
    expected_tables = read_tables(cluster, "off")
    expected_addresses = cluster.query("SELECT ctid, xmin, loan_id FROM loans ORDER BY loan_id")
    remove_covered_history(cluster)

    destroy_all_but_survivors(cluster)
    cluster.start()
    assert read_tables(cluster, "off") == expected_tables
    assert read_tables(cluster, "require") == expected_tables
    addresses = cluster.query("SELECT ctid, xmin, loan_id FROM loans ORDER BY loan_id")
    assert addresses == expected_addresses

    loans = read_parquet_table(cluster, "loans").sort_by("loan_id")
    assert loans.schema.field("loan_id").type == pyarrow.int64()
    assert loans.schema.field("credit_score").type == pyarrow.int16()
    assert loans.schema.field("status").type == pyarrow.string()
    assert loans.schema.field("balance").type == pyarrow.decimal128(14, 2)
    assert loans.schema.field("originated_on").type == pyarrow.date32()
    assert loans.schema.field("last_payment_at").type == pyarrow.timestamp("us", "UTC")
    parquet_rows = [tuple(row.values()) for row in loans.to_pylist()]
    assert parquet_rows == cluster.query("SELECT * FROM loans ORDER BY loan_id")

    # Without those files the pages cannot be read, so no other copy of them exists.
    parquet_paths = cluster.list_parquet_files("loans")
    destroy_all_but_survivors(cluster)
    for path in parquet_paths:
        path.unlink()
    cluster.start("--config=storage.request_timeout=5s")
    with (
        cluster.connect(columnar="off") as connection,
        pytest.raises(psycopg.Error, match="parquet"),
    ):
        connection.execute("SELECT count(balance) FROM loans")


def test_corrupt_image_is_reported_by_name_on_both_paths(start_cluster):
    cluster = start_cluster("--config=storage.request_timeout=10s")
    # An upload that fails and is stored seconds later would repair the corrupted image.
    cluster.set_store_faults(failure_rate=0)
    cluster.query("CREATE TABLE entries AS SELECT generate_series(1, 10000) AS id")
    cluster.query("VACUUM (FREEZE, ANALYZE) entries")
    cluster.flush(image_all_stripes=True)
    cluster.set_store_faults()
    contents = {path: path.read_bytes() for path in cluster.list_parquet_files("entries")}
    for path, content in contents.items():
        # Each path reads only some ranges. A scan needs the column's chunk, and a page read needs
        # the page index, which precedes the checksum, the footer and its 8-byte trailer.
        metadata = pyarrow.parquet.read_metadata(path)
        damaged_content = bytearray(content)
        damaged_content[metadata.row_group(0).column(0).data_page_offset] ^= 1
        damaged_content[-(4 + metadata.serialized_size + 8) - 1] ^= 1
        path.write_bytes(damaged_content)
    cluster.restart_from_empty_disks()

    def read_total(columnar):
        with cluster.connect(columnar=columnar) as connection:
            try:
                return connection.execute("SELECT sum(id) FROM entries").fetchone()[0]
            except psycopg.Error as error:
                return str(error)

    for columnar in ["off", "require"]:
        message = read_total(columnar)
        assert any(path.name in message for path in contents), message

    for path, content in contents.items():
        path.write_bytes(content)
    for columnar in ["off", "require"]:
        wait_until(lambda mode=columnar: read_total(mode) == 50_005_000, "the image is fetched")
