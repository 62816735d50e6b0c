"""A load that scan nodes cannot follow is slowed, and a paused scan node slows none."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import parse_lsn, wait_until
from harness.writer import pause_processes

COLUMN_COUNT = 1000
ROW_COUNT = 600_000


@pytest.fixture
def cluster(start_cluster):
    """A scan node stores each NULL of this table, so it is several times slower than the writer."""
    cluster = start_cluster(
        "--scan-nodes=1", "--config=repair.enabled=false", "--config=scan.freshness_timeout=6s"
    )
    columns = ", ".join(f"feature_{index} text" for index in range(COLUMN_COUNT))
    cluster.query(f"CREATE TABLE features (id int, {columns})")
    return cluster


def load_rows(connection, transaction_row_count):
    connection.execute(f"""DO $$ BEGIN FOR number IN 1..{ROW_COUNT // transaction_row_count} LOOP
        INSERT INTO features (id) SELECT generate_series(1, {transaction_row_count}); COMMIT;
    END LOOP; END $$""")


def get_insert_lsn(cluster):
    return parse_lsn(cluster.query("SELECT pg_current_wal_insert_lsn()::text")[0][0])


def get_applied_lsn(cluster):
    shards = cluster.wait_for_report_field("scan1", "scan")["shards"]
    return min(shard["applied_lsn"] for shard in shards)


@pytest.mark.parametrize("transaction_row_count", [ROW_COUNT, 2000, 500])
def test_scan_node_has_applied_most_of_a_wide_load_at_its_end(cluster, transaction_row_count):
    start_lsn = get_insert_lsn(cluster)
    with cluster.connect() as connection:
        load_rows(connection, transaction_row_count)
        end_lsn = get_insert_lsn(cluster)
        assert get_applied_lsn(cluster) - start_lsn > 0.6 * (end_lsn - start_lsn)


def test_load_finishes_while_a_lagging_scan_node_is_paused(cluster):
    start_lsn = get_insert_lsn(cluster)
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        # At the lowest rate for scan nodes, the rest of the load would take five minutes.
        connection.execute("SET statement_timeout = '2min'")
        load = executor.submit(load_rows, connection, ROW_COUNT)
        wait_until(lambda: get_insert_lsn(cluster) > start_lsn + (25 << 20), "the load has begun")
        with pause_processes([cluster.get_node("scan1").pid]):
            load.result()
