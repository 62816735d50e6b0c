"""Queries that compete for the cores and the memory of scan nodes."""

import operator
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from itertools import chain

import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from harness.cluster import Cluster, Connection, open_connection, wait_until

ROW_COUNT = 500_000
QUERY_MEMORY_BYTES = 64 << 20
SETUP_SQL = f"""CREATE TABLE loans AS
        SELECT id, id % 10 AS state, id % 9973 AS balance, md5(id::text) AS name
        FROM generate_series(1, {ROW_COUNT}) id;
    ANALYZE loans;
    GRANT SELECT ON loans TO PUBLIC;
    CREATE ROLE agent LOGIN PASSWORD 'agent';
    CREATE ROLE analyst LOGIN PASSWORD 'analyst'"""
SHORT_SQL = "SELECT count(*) FROM loans WHERE balance >= 0"
RUNAWAY_SQL = (
    "SELECT count(*) FROM loans a JOIN loans b USING (state) WHERE (a.id + b.balance) % 7 = 0"
)
# RUNAWAY_SQL can wait for the other node only in its build stages, which take far less than this.
MAX_BUILD_CPU_SECONDS = 0.5
GROUPING_SQL = (
    "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM loans GROUP BY name) AS groups"
)
JOIN_SQL = "SELECT a.id, a.name, b.name FROM loans a JOIN loans b ON a.id = b.id + 1"


@pytest.fixture(scope="module")
def cluster(start_module_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_module_cluster(
        "--readers=1",
        # Queries compete only on the nodes that they share.
        "--config=scan.placement=fan_out",
        "--config=scan.worker_threads=2",
        f"--config=scan.total_query_memory_mib={QUERY_MEMORY_BYTES >> 20}",
        "--config=scan.max_queued_queries=1",
        "--config=scan.queue_timeout=5m",
        "--set=lakeshared.aggregate_cache=off",
        "--set=statement_timeout=150s",
    )
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture(autouse=True)
def check_that_queries_free_their_memory(cluster: Cluster) -> Iterator[None]:
    yield
    cluster.query("ALTER ROLE agent RESET ALL; ALTER ROLE analyst RESET ALL")
    wait_for_idle_nodes(cluster)


def wait_for_idle_nodes(cluster: Cluster) -> None:
    def are_nodes_idle() -> bool:
        statuses = [report.get("scan") for report in cluster.get_node_reports().values()]
        return not any(
            status["query_memory_bytes"] or status["fragments"] or status["queries"]
            for status in filter(None, statuses)
        )

    wait_until(are_nodes_idle, "all queries have ended and have freed their memory")


def connect_as(dsn: str, role: str, columnar: str = "require") -> Connection:
    return open_connection(make_conninfo(dsn, user=role, password=role), "postgres", columnar)


@contextmanager
def run_runaway_joins(cluster: Cluster, sessions: Sequence[tuple[str, str]]) -> Iterator[list[int]]:
    """Runs a join that does not end for each DSN and role in `sessions`, and yields their PIDs."""
    with ExitStack() as stack:
        connections = [stack.enter_context(connect_as(*session)) for session in sessions]
        executor = stack.enter_context(ThreadPoolExecutor(len(connections)))
        results = [executor.submit(connection.execute, RUNAWAY_SQL) for connection in connections]
        try:
            sql = "SELECT count(*) FROM lakeshared.scans WHERE cpu_time > '100 ms'"
            wait_until(lambda: cluster.query(sql) == [(len(sessions),)], "all joins are probing")
            yield [connection.info.backend_pid for connection in connections]
        finally:
            for connection in connections:
                connection.cancel()
        assert all(isinstance(result.exception(), errors.QueryCanceled) for result in results)


def test_runaway_joins_block_no_query_of_their_role(cluster: Cluster) -> None:
    with (
        run_runaway_joins(cluster, [(cluster.dsn, "agent")] * 2),
        connect_as(cluster.dsn, "agent") as connection,
    ):
        for _ in range(20):
            assert connection.execute(SHORT_SQL).fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize(
    "condition",
    [
        "note LIKE '%' || repeat('x_', 500) || 'y%'",
        "length(btrim(note, repeat('y', 30000) || 'x')) = 0",
    ],
)
def test_cancellation_stops_an_expensive_expression(cluster: Cluster, condition: str) -> None:
    cluster.query("""CREATE TABLE IF NOT EXISTS notes AS
                     SELECT id || repeat('x', 100000) AS note FROM generate_series(1, 4000) id""")
    with cluster.connect(columnar="require") as connection, ThreadPoolExecutor() as executor:
        result = executor.submit(
            connection.execute, f"SELECT count(*) FROM notes WHERE {condition}"
        )
        sql = "SELECT 1 FROM lakeshared.scans WHERE state = 'running' AND age > '1 s'"
        wait_until(lambda: cluster.query(sql), "the scan is running")
        connection.cancel()
        assert isinstance(result.exception(), errors.QueryCanceled)
    wait_for_idle_nodes(cluster)


@pytest.mark.parametrize("node_name", ["scan1", "scan2"])
def test_cpu_time_follows_the_shares_of_roles_and_of_the_writer(
    cluster: Cluster, node_name: str
) -> None:
    cluster.query("ALTER ROLE analyst SET lakeshared.scan_share = 300")
    sessions = [(cluster.reader_dsn, "agent")] * 2 + [(cluster.reader_dsn, "analyst")]
    sessions.append((cluster.dsn, "agent"))

    def read_cpu_seconds(pids: list[int]) -> list[list[float]]:
        """Returns the CPU time on the node of each share's joins that do not wait for memory."""
        fragments = cluster.get_node_reports()[node_name].get("scan", {}).get("fragments", [])
        seconds = dict.fromkeys(pids, 0.0)
        # A hedged call has its own time, but a coordinator's fragments all report its total.
        entries = {
            entry["query"]["backend_pid"] if entry["is_in_query_totals"] else -index: entry
            for index, entry in enumerate(fragments)
            if entry["query"]["backend_pid"] in pids and not entry["is_waiting_for_memory"]
        }
        for entry in entries.values():
            cpu_time = entry["cpu_time"]
            seconds[entry["query"]["backend_pid"]] += cpu_time["secs"] + cpu_time["nanos"] / 1e9
        return [[seconds[pid] for pid in group] for group in (pids[:2], pids[2:3], pids[3:])]

    def measure_cpu_seconds() -> list[float] | None:
        """Returns None unless each share has a join that probes on the node the whole time."""
        with run_runaway_joins(cluster, sessions) as pids:
            while min(map(max, start := read_cpu_seconds(pids))) < MAX_BUILD_CPU_SECONDS:
                if not all(map(any, start)):
                    return None
                time.sleep(0.1)
            end = start
            while sum(chain(*end)) < sum(chain(*start)) + 3:
                time.sleep(0.1)
                previous, end = end, read_cpu_seconds(pids)
                if any(map(operator.lt, chain(*end), chain(*previous))):
                    return None
            return [sum(last) - sum(first) for first, last in zip(start, end, strict=True)]

    # Shares apply on each node, and a query leaves out a node that it observes to be slow.
    used_seconds = wait_until(measure_cpu_seconds, f"each share has a join on {node_name}", 300)
    fractions = [seconds / sum(used_seconds) for seconds in used_seconds]
    assert fractions == pytest.approx([1 / 8, 3 / 8, 1 / 2], abs=0.07), used_seconds


def test_queries_that_each_need_most_of_the_memory_all_finish(cluster: Cluster) -> None:
    def run_query(sql: str) -> list[tuple[object, ...]]:
        with connect_as(cluster.dsn, "agent") as connection:
            return connection.execute(sql).fetchall()

    join_sql = f"SELECT count(*) FROM ({JOIN_SQL} WHERE a.name <> b.name) AS pairs"
    queries = [GROUPING_SQL, join_sql, SHORT_SQL] * 15
    with ThreadPoolExecutor(len(queries)) as executor:
        results = list(executor.map(run_query, queries))
    assert results == [[(ROW_COUNT, 1)], [(ROW_COUNT - 1,)], [(ROW_COUNT,)]] * 15


def test_groups_of_one_joined_segment_spill_beyond_the_memory_limit(cluster: Cluster) -> None:
    cluster.query("ALTER ROLE agent SET lakeshared.scan_memory_limit = '32MB'")
    with connect_as(cluster.dsn, "agent") as connection:
        rows = connection.execute(
            """SELECT count(*), max(n) FROM (
                   SELECT count(*) AS n FROM loans a JOIN loans b USING (state)
                   WHERE a.id <= 4000 AND b.id <= 4000 GROUP BY a.name || b.name) AS groups"""
        ).fetchall()
    assert rows == [(1_600_000, 1)]


def test_idle_cursors_block_nobody_and_lose_no_row(cluster: Cluster) -> None:
    id_sum = ROW_COUNT * (ROW_COUNT + 1) // 2
    expected_sums = {
        "SELECT id, name, name FROM loans": id_sum,
        "SELECT min(id), name, name FROM loans GROUP BY name": id_sum,
        JOIN_SQL: id_sum - 1,
    }
    with connect_as(cluster.dsn, "agent") as connection, connection.transaction():
        connection.execute("SET cursor_tuple_fraction = 1")
        for index, sql in enumerate(list(expected_sums) * 6):
            connection.execute(f"DECLARE rows_{index} NO SCROLL CURSOR FOR {sql}")
        first_ids = [
            connection.execute(f"FETCH rows_{index}").fetchall()[0][0] for index in range(18)
        ]
        with connect_as(cluster.dsn, "agent") as other_connection:
            assert other_connection.execute(SHORT_SQL).fetchall() == [(ROW_COUNT,)]
            assert other_connection.execute(GROUPING_SQL).fetchall() == [(ROW_COUNT, 1)]
        for index, expected in enumerate(expected_sums.values()):
            rows = connection.execute(f"FETCH ALL rows_{index}").fetchall()
            assert first_ids[index] + sum(row[0] for row in rows) == expected


def test_role_cannot_change_its_own_limits(cluster: Cluster) -> None:
    names = ["scan_share", "scan_memory_limit", "scan_cpu_limit", "max_running_scans"]
    with connect_as(cluster.dsn, "agent") as connection:
        for name in names:
            cluster.query(f"ALTER ROLE agent SET lakeshared.{name} = 7")
            for prefix in ("", "ALTER ROLE agent "):
                for command in (f"SET lakeshared.{name} = 9", f"RESET lakeshared.{name}"):
                    with pytest.raises(errors.InsufficientPrivilege):
                        connection.execute(prefix + command)
        connection.execute("ALTER ROLE agent RESET ALL")
    with connect_as(cluster.reader_dsn, "agent") as connection:
        sql = "SELECT setting FROM pg_settings WHERE substr(name, 12) = ANY(%s)"
        assert connection.execute(sql, [names]).fetchall() == [("7",)] * len(names)


def test_query_beyond_a_limit_fails_without_the_row_path(cluster: Cluster) -> None:
    cluster.query("ALTER ROLE agent SET lakeshared.scan_cpu_limit = '300ms'")
    cluster.query("ALTER ROLE analyst SET lakeshared.scan_memory_limit = '1MB'")
    # No partitioning can split the rows of the only key.
    skewed_sql = (
        "SELECT count(*) FROM loans a JOIN loans b"
        " ON a.state / 10 = b.state / 10 AND a.name <> b.name"
    )
    for role, sql, message in [
        ("agent", RUNAWAY_SQL, "scan_cpu_limit"),
        ("analyst", skewed_sql, "memory limit of 1048576 bytes"),
    ]:
        with connect_as(cluster.dsn, role, columnar="prefer") as connection:
            with pytest.raises(errors.InsufficientResources, match=message):
                connection.execute(sql)
            assert connection.execute(SHORT_SQL).fetchall() == [(ROW_COUNT,)]


def test_role_at_its_scan_count_queues_without_delaying_other_roles(cluster: Cluster) -> None:
    cluster.query("ALTER ROLE agent SET lakeshared.max_running_scans = 1")
    with ExitStack() as stack:
        # Each of the two nodes runs one and queues one.
        connections = [stack.enter_context(connect_as(cluster.dsn, "agent")) for _ in range(5)]
        executor = stack.enter_context(ThreadPoolExecutor(len(connections)))
        results = [executor.submit(connection.execute, RUNAWAY_SQL) for connection in connections]
        try:
            [rejected, *_] = wait_until(
                lambda: [item for item in results if item.done()], "one fails"
            )
            with pytest.raises(errors.InsufficientResources, match="max_queued_queries"):
                rejected.result()
            sql = (
                "SELECT DISTINCT state, count(*) FROM lakeshared.scans GROUP BY node, 1 ORDER BY 1"
            )
            rows = wait_until(lambda: cluster.query(sql), "a scan node reports its status")
            assert rows == [("queued", 1), ("running", 1)]
            with connect_as(cluster.dsn, "analyst") as connection:
                assert connection.execute(SHORT_SQL).fetchall() == [(ROW_COUNT,)]
        finally:
            while not all(result.done() for result in results):
                for connection in connections:
                    connection.cancel()
                time.sleep(0.05)


def test_full_queue_fails_without_the_row_path_and_queued_query_returns(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.max_running_queries=1",
        "--config=scan.max_queued_queries=1",
        "--config=scan.queue_timeout=5m",
        "--config=scan.worker_threads=1",
    )
    cluster.query(SETUP_SQL)

    def count_rows(columnar: str) -> list[tuple[object, ...]]:
        with connect_as(cluster.dsn, "analyst", columnar) as connection:
            return connection.execute(SHORT_SQL).fetchall()

    with ThreadPoolExecutor() as executor:
        with run_runaway_joins(cluster, [(cluster.dsn, "agent")]):
            queued_result = executor.submit(count_rows, "require")
            sql = "SELECT state FROM lakeshared.scans ORDER BY 1"
            wait_until(
                lambda: cluster.query(sql) == [("queued",), ("running",)], "a query is queued"
            )
            with pytest.raises(errors.InsufficientResources, match="max_queued_queries"):
                count_rows("prefer")
        assert queued_result.result() == [(ROW_COUNT,)]
    assert cluster.wait_for_report_field("scan1", "scan")["counters"]["overload_count"] == 1


def test_view_shows_the_session_and_follows_the_rules_for_query_texts(cluster: Cluster) -> None:
    cluster.query(
        """GRANT SELECT ON lakeshared.scans TO agent, analyst;
           GRANT EXECUTE ON FUNCTION lakeshared.fetch_status TO agent, analyst"""
    )
    with run_runaway_joins(cluster, [(cluster.reader_dsn, "agent")]) as [pid]:
        # The view omits a node whose status request times out.
        sql = "SELECT usename, server, pid, query, cpu_time, memory_bytes FROM lakeshared.scans"
        [(*session, cpu_time, memory_bytes)] = wait_until(
            lambda: cluster.query(sql), "the scan is listed"
        )
        assert session == ["agent", "reader1", pid, RUNAWAY_SQL]
        assert cpu_time > timedelta(milliseconds=100)
        assert ROW_COUNT < memory_bytes < 2 * QUERY_MEMORY_BYTES
        for role, expected in [("agent", RUNAWAY_SQL), ("analyst", "<insufficient privilege>")]:
            with connect_as(cluster.dsn, role) as connection:
                rows = wait_until(
                    lambda: connection.execute("SELECT query FROM lakeshared.scans").fetchall(),
                    "the scan is listed",
                )
                assert rows == [(expected,)]
