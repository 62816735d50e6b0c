"""A load that scan nodes cannot follow is slowed, and a paused scan node slows none."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness.cluster import parse_lsn, wait_until
from harness.writer import pause_processes, wait_for_wait_event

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


@pytest.mark.xfail(reason="a load is not delayed while a session waits for a lock", strict=False)
def test_scan_node_has_applied_most_of_a_wide_load_that_blocks_a_session(cluster):
    cluster.query("CREATE TABLE loans AS SELECT 0 AS balance")
    start_lsn, update = get_insert_lsn(cluster), "UPDATE loans SET balance = balance + 1"
    # `loader` closes first, which releases its row lock before `executor` joins its thread.
    with cluster.connect() as waiter, ThreadPoolExecutor() as executor, cluster.connect() as loader:
        loader.execute(f"BEGIN; {update}")
        waiter_pid = waiter.info.backend_pid
        executor.submit(waiter.execute, update)
        with cluster.connect() as observer:
            wait_for_wait_event(observer, waiter_pid, "transactionid")
        loader.execute(f"INSERT INTO features (id) SELECT generate_series(1, {ROW_COUNT})")
        end_lsn = get_insert_lsn(cluster)
        assert get_applied_lsn(cluster) - start_lsn > 0.6 * (end_lsn - start_lsn)


@pytest.mark.parametrize("event", ["pause", "lock_wait"])
def test_delays_end_when_the_scan_node_is_paused_or_a_session_waits_for_the_load(cluster, event):
    cluster.query("CREATE TABLE loans AS SELECT 0 AS balance")
    start_lsn, update = get_insert_lsn(cluster), "UPDATE loans SET balance = balance + 1"
    with (
        cluster.connect() as loader,
        cluster.connect() as observer,
        ThreadPoolExecutor() as executor,
        ExitStack() as stack,
    ):
        pid, undelayed_count = loader.info.backend_pid, 0

        def has_run_without_delays():
            nonlocal undelayed_count
            sql = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s"
            is_delayed = observer.execute(sql, [pid]).fetchone() == ("WalThrottle",)
            undelayed_count = 0 if is_delayed else undelayed_count + 1
            return undelayed_count == 30

        load = executor.submit(
            loader.execute,
            f"{update}; INSERT INTO features (id) SELECT generate_series(1, 100000000)",
        )
        stack.callback(loader.cancel)
        wait_until(lambda: get_insert_lsn(cluster) > start_lsn + (25 << 20), "the load has begun")
        wait_for_wait_event(observer, pid, "WalThrottle")
        if event == "pause":
            stack.enter_context(pause_processes([cluster.get_node("scan1").pid]))
        else:
            executor.submit(cluster.query, update)
        wait_until(has_run_without_delays, "the load is no longer delayed")
        assert not load.done()
