"""`lakeshared.bulk_wal_rate` delays a bulk transaction only while others commit often."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.ledger import load_ledger, run_write_mix

# A transaction with 2 MiB of WAL is below every other limit. At the test's rate, it takes 17 min.
WRITE_BULK_WAL = """SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 18))
                    FROM generate_series(1, 8)"""
LIST_DELAYED_PIDS = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'WalThrottle'"


def test_bulk_transaction_waits_until_it_is_cancelled_or_other_commits_stop(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--set=lakeshared.bulk_wal_rate=0")
    load_ledger(cluster.dsn, 5000, 1)
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        connection.execute("SET lakeshared.bulk_wal_rate = '1kB'")
        with pytest.raises(errors.InvalidParameterValue):
            connection.execute("SET lakeshared.bulk_wal_rate = -2")
        expected_pids = [(connection.info.backend_pid,)]
        futures = []

        def is_bulk_transaction_delayed():
            if not futures or futures[-1].done():
                futures.append(executor.submit(connection.execute, WRITE_BULK_WAL))
            return cluster.query(LIST_DELAYED_PIDS) == expected_pids

        def cancel_delayed_transaction():
            wait_until(is_bulk_transaction_delayed, "a bulk transaction is delayed")
            connection.cancel()
            return isinstance(futures[-1].exception(), errors.QueryCanceled)

        with run_write_mix(cluster.dsn, 5000, "--client=16", "--time=3600"):
            wait_until(cancel_delayed_transaction, "a delayed transaction is cancelled")
            wait_until(is_bulk_transaction_delayed, "the next one is delayed")
        assert futures[-1].result().rowcount == 8


def test_bulk_transaction_is_not_delayed_while_it_blocks_a_session(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--set=lakeshared.bulk_wal_rate=0")
    load_ledger(cluster.dsn, 5000, 1)
    cluster.query("CREATE TABLE counters AS SELECT 0 AS value")
    increment_sql = "UPDATE counters SET value = value + 1 RETURNING value"
    with (
        cluster.connect() as connection,
        ThreadPoolExecutor() as executor,
        run_write_mix(cluster.dsn, 5000, "--client=16", "--time=3600"),
    ):
        # The commit rate is unsteady while the clients start, and a low one also ends a delay.
        count_sql = "SELECT count(*) > 1000 FROM payments"
        wait_until(lambda: cluster.query(count_sql)[0][0], "the clients have started")
        connection.execute("SET lakeshared.bulk_wal_rate = '1kB'")
        futures = []

        def is_bulk_transaction_delayed():
            if not futures or futures[-1].done():
                sql = f"{increment_sql}; {WRITE_BULK_WAL}"
                futures.append(executor.submit(connection.execute, sql))
            return cluster.query(LIST_DELAYED_PIDS) == [(connection.info.backend_pid,)]

        wait_until(is_bulk_transaction_delayed, "a bulk transaction is delayed")
        blocked_update = executor.submit(cluster.query, increment_sql)
        wait_until(blocked_update.done, "the blocked update completes")
        assert blocked_update.result() == [(len(futures) + 1,)]


def test_batch_is_delayed_after_its_commit_and_holds_no_lock(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--set=lakeshared.bulk_wal_rate=0")
    load_ledger(cluster.dsn, 5000, 1)
    cluster.query("CREATE TABLE counters AS SELECT 0 AS value")
    # Its 256 KiB of WAL are below the size of a bulk transaction.
    batch_sql = """UPDATE counters SET value = value + 1;
                   SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 18))"""
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        connection.execute("SET lakeshared.bulk_wal_rate = '1kB'")
        # The wait event is read before and after the locks, so they belong to one delay.
        state_sql = f"""SELECT wait_event, query_start FROM pg_stat_activity
                        WHERE pid = {connection.info.backend_pid}"""
        lock_sql = f"""SELECT count(*) FROM pg_locks WHERE pid = {connection.info.backend_pid}
                       AND locktype IN ('relation', 'transactionid')"""
        futures = []

        def check_delayed_batch():
            if not futures or futures[-1].done():
                futures.append(executor.submit(connection.execute, batch_sql))
            [state] = cluster.query(state_sql)
            results = [cluster.query(lock_sql), cluster.query("TABLE counters")]
            if state[0] != "WalThrottle" or cluster.query(state_sql) != [state]:
                return False
            assert results == [[(0,)], [(len(futures),)]]
            return True

        with run_write_mix(cluster.dsn, 5000, "--client=16", "--time=3600"):
            wait_until(check_delayed_batch, "a batch is delayed")
        assert not any(future.exception() for future in futures)
