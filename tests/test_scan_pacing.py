"""A load that scan nodes cannot follow is slowed, and a paused scan node slows none."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from harness.cluster import parse_lsn, wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.writer import pause_processes, wait_for_wait_event

COLUMN_COUNT = 1000
ROW_COUNT = 600_000
LINK_BYTES_PER_SECOND = 4 << 20
UPDATE_LOAN = "UPDATE loans SET balance = balance + 1"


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
    return min((shard["applied_lsn"] for shard in shards), default=0)


@pytest.mark.parametrize("transaction_row_count", [ROW_COUNT, 2000, 500])
def test_scan_node_has_applied_most_of_a_wide_load_at_its_end(cluster, transaction_row_count):
    start_lsn = get_insert_lsn(cluster)
    with cluster.connect() as connection:
        load_rows(connection, transaction_row_count)
        end_lsn = get_insert_lsn(cluster)
        assert get_applied_lsn(cluster) - start_lsn > 0.6 * (end_lsn - start_lsn)


def wait_until_delays_end(observer, pid):
    undelayed_count = 0

    def has_run_without_delays():
        nonlocal undelayed_count
        sql = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s"
        is_delayed = observer.execute(sql, [pid]).fetchone() == ("WalThrottle",)
        undelayed_count = 0 if is_delayed else undelayed_count + 1
        return undelayed_count == 30

    wait_until(has_run_without_delays, "the load is no longer delayed")


def test_delays_end_when_the_scan_node_is_paused(cluster):
    start_lsn = get_insert_lsn(cluster)
    with (
        cluster.connect() as loader,
        cluster.connect() as observer,
        ThreadPoolExecutor() as executor,
        ExitStack() as stack,
    ):
        pid = loader.info.backend_pid
        load = executor.submit(
            loader.execute,
            "INSERT INTO features (id) SELECT generate_series(1, 100000000)",
        )
        stack.callback(loader.cancel)
        wait_until(lambda: get_insert_lsn(cluster) > start_lsn + (25 << 20), "the load has begun")
        wait_for_wait_event(observer, pid, "WalThrottle")
        stack.enter_context(pause_processes([cluster.get_node("scan1").pid]))
        wait_until_delays_end(observer, pid)
        assert not load.done()


@contextmanager
def start_with_slow_link(start_cluster, freshness_timeout):
    """The scan node receives WAL at `LINK_BYTES_PER_SECOND`, whatever the machine's speed."""
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=repair.enabled=false",
        f"--config=scan.freshness_timeout={freshness_timeout}",
    )
    cluster.query("CREATE TABLE loans AS SELECT 0 AS balance; CREATE TABLE branches ()")
    cluster.kill_nodes("scan1")
    faults = LinkFaults(bytes_per_second=LINK_BYTES_PER_SECOND)
    with run_node_behind_proxies(cluster, "scan1", ["log1", "log2", "log3"], faults):
        cluster.wait_for_node_reports("scan1")
        lsn = get_insert_lsn(cluster)
        wait_until(lambda: get_applied_lsn(cluster) >= lsn, "scan1 follows the log")
        yield cluster


def start_load(connection, message_bytes=256 << 10, session_count=1, commits_each_message=False):
    """Without delays, `session_count` of these loads write up to five times the link's rate."""
    interval = message_bytes * session_count / (5 * LINK_BYTES_PER_SECOND)
    sql = f"""DO $$ BEGIN LOOP
        PERFORM pg_logical_emit_message(true, '', repeat('x', {message_bytes}));
        {"COMMIT;" if commits_each_message else ""} PERFORM pg_sleep({interval});
    END LOOP; END $$"""
    connection.pgconn.send_query(sql.encode())


def is_load_running(connection):
    connection.pgconn.consume_input()
    return connection.pgconn.is_busy()


def open_session(cluster, stack):
    """`stack` terminates the backend, which can be running a query."""
    connection = cluster.connect()
    stack.callback(connection.close)
    stack.callback(cluster.query, f"SELECT pg_terminate_backend({connection.info.backend_pid})")
    return connection


def start_lock_wait(cluster, stack, sql):
    waiter = open_session(cluster, stack)
    waiter.pgconn.send_query(sql.encode())
    with cluster.connect() as observer:
        events = ["advisory", "relation", "transactionid", "virtualxid"]
        wait_for_wait_event(observer, waiter.info.backend_pid, *events)


def wait_until_load_is_paced(cluster, timeout=60):
    samples = []

    def has_paced_interval():
        applied_lsn, insert_lsn = get_applied_lsn(cluster), get_insert_lsn(cluster)
        samples.append((applied_lsn, insert_lsn))
        return any(
            applied_lsn - old_applied_lsn >= 4 * LINK_BYTES_PER_SECOND
            and insert_lsn - old_insert_lsn < 1.5 * (applied_lsn - old_applied_lsn)
            for old_applied_lsn, old_insert_lsn in samples
        )

    wait_until(has_paced_interval, "the load has about the rate of the scan node", timeout)


def start_blocking_loads(cluster, stack):
    """Each transaction holds one row's lock for a quarter of a second, and writes 5 MiB."""
    sql = f"""DO $$ BEGIN LOOP {UPDATE_LOAN}; FOR number IN 1..20 LOOP
        PERFORM pg_logical_emit_message(true, '', repeat('x', 256 << 10)), pg_sleep(0.0125);
    END LOOP; COMMIT; END LOOP; END $$"""
    for connection in [open_session(cluster, stack) for _ in range(24)]:
        connection.pgconn.send_query(sql.encode())


def test_short_transactions_of_one_session_are_paced(start_cluster):
    with start_with_slow_link(start_cluster, "6s") as cluster, ExitStack() as stack:
        loader = open_session(cluster, stack)
        start_load(loader, 64 << 10, commits_each_message=True)
        wait_until_load_is_paced(cluster)
        assert is_load_running(loader)


@pytest.mark.xfail(reason="each session keeps 256 KiB/s", raises=TimeoutError, strict=False)
def test_short_transactions_of_many_sessions_are_paced(start_cluster):
    with start_with_slow_link(start_cluster, "6s") as cluster, ExitStack() as stack:
        for connection in [open_session(cluster, stack) for _ in range(48)]:
            start_load(connection, 32 << 10, session_count=48, commits_each_message=True)
        wait_until_load_is_paced(cluster, timeout=10)


@pytest.mark.xfail(reason="each yields to the others' waits", raises=TimeoutError, strict=False)
def test_loads_that_block_one_another_are_paced(start_cluster):
    with start_with_slow_link(start_cluster, "6s") as cluster, ExitStack() as stack:
        start_blocking_loads(cluster, stack)
        wait_until_load_is_paced(cluster, timeout=10)


def test_session_within_its_allowance_is_not_delayed_beside_loads(start_cluster):
    with start_with_slow_link(start_cluster, "6s") as cluster, ExitStack() as stack:
        session, observer = open_session(cluster, stack), open_session(cluster, stack)
        # It commits 200 KiB a second.
        start_load(session, 64 << 10, session_count=100, commits_each_message=True)
        end_lsn = get_insert_lsn(cluster) + 6 * LINK_BYTES_PER_SECOND
        start_blocking_loads(cluster, stack)

        def check_session():
            sql = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s"
            assert observer.execute(sql, [session.info.backend_pid]).fetchone() != ("WalThrottle",)
            return get_applied_lsn(cluster) > end_lsn

        wait_until(check_session, "the scan node has lagged for several seconds")
        assert is_load_running(session)


def test_load_is_paced_while_sessions_wait_for_the_locks_of_another(start_cluster):
    with start_with_slow_link(start_cluster, "1h") as cluster, ExitStack() as stack:
        holder, loader = open_session(cluster, stack), open_session(cluster, stack)
        holder.execute(f"BEGIN; {UPDATE_LOAN}; SELECT pg_advisory_lock(1); ANALYZE branches")
        # The second statement waits for a table that the loader also has locked.
        for sql in ["SELECT pg_advisory_lock(1)", "ANALYZE branches", UPDATE_LOAN]:
            start_lock_wait(cluster, stack, sql)
        start_lock_wait(cluster, stack, "CREATE INDEX CONCURRENTLY ON loans (balance)")
        loader.execute("BEGIN; INSERT INTO branches DEFAULT VALUES")
        start_load(loader)
        wait_until_load_is_paced(cluster)
        assert is_load_running(loader)


@pytest.mark.parametrize(
    "sql",
    [
        UPDATE_LOAN,
        "SELECT pg_advisory_lock(1)",
        "TRUNCATE loans",
        "CREATE INDEX CONCURRENTLY ON loans (balance)",
    ],
)
def test_load_that_blocks_a_session_is_not_paced_at_a_harmless_lag(start_cluster, sql):
    with start_with_slow_link(start_cluster, "1h") as cluster, ExitStack() as stack:
        loader = open_session(cluster, stack)
        loader.execute(f"BEGIN; {UPDATE_LOAN}; SELECT pg_advisory_lock(1)")
        start_load(loader)
        observer, pid = open_session(cluster, stack), loader.info.backend_pid
        wait_for_wait_event(observer, pid, "WalThrottle")
        start_lock_wait(cluster, stack, sql)
        wait_until_delays_end(observer, pid)
        wait_until(
            lambda: get_insert_lsn(cluster) - get_applied_lsn(cluster) > 12 * LINK_BYTES_PER_SECOND,
            "the load is far ahead of the scan node",
        )
        assert is_load_running(loader)


def test_load_that_blocks_a_session_is_paced_before_scans_time_out(start_cluster):
    with start_with_slow_link(start_cluster, "6s") as cluster, ExitStack() as stack:
        loader = open_session(cluster, stack)
        loader.execute(f"BEGIN; {UPDATE_LOAN}")
        start_lock_wait(cluster, stack, UPDATE_LOAN)
        start_load(loader)
        wait_until_load_is_paced(cluster)
        assert is_load_running(loader)
