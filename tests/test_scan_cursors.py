"""Open cursors take bounded memory on a scan node, and neither fail nor block other queries."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.writer import wait_for_wait_event

ROW_COUNT = 500_000
QUERY_MEMORY_MIB = 128
# Its result exceeds all buffers between the scan node and the backend.
ROWS_SQL = "SELECT id, name, name FROM loans"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--scan-nodes=1",
        "--readers=1",
        "--config=scan.worker_threads=2",
        f"--config=scan.total_query_memory_mib={QUERY_MEMORY_MIB}",
        "--set=cursor_tuple_fraction=1",
        "--set=statement_timeout=2min",
    )
    cluster.query(f"""CREATE TABLE loans AS
        SELECT id, md5(id::text) AS name, id % 2 AS region, id / 2 % 50 AS due_day
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    return cluster


def open_cursors(connection, cursor_count):
    connection.execute("BEGIN")
    for index in range(cursor_count):
        connection.execute(
            f"DECLARE rows_{index} NO SCROLL CURSOR FOR {ROWS_SQL}; FETCH rows_{index}"
        )


def test_cursors_beyond_the_memory_limit_take_the_row_path(cluster):
    cursor_count = 2 * QUERY_MEMORY_MIB
    with (
        cluster.connect_to_reader(columnar="prefer") as owner,
        cluster.connect(columnar="require") as other,
    ):
        open_cursors(owner, cursor_count)
        status = cluster.wait_for_report_field("scan1", "scan")
        assert status["query_memory_bytes"] <= QUERY_MEMORY_MIB << 20
        assert len(status["queries"]) > QUERY_MEMORY_MIB // 4
        assert other.execute(ROWS_SQL).rowcount == ROW_COUNT
        for index in (0, cursor_count - 1):
            assert owner.execute(f"MOVE ALL rows_{index}").rowcount == ROW_COUNT - 1


def test_cursor_limit_refuses_only_results_of_several_batches(cluster):
    with cluster.connect_to_reader(columnar="prefer") as connection:
        open_cursors(connection, QUERY_MEMORY_MIB)
        connection.execute("SET lakeshared.columnar = require")
        assert connection.execute("SELECT count(*) FROM loans").fetchall() == [(ROW_COUNT,)]
        with pytest.raises(errors.InsufficientResources, match="open cursors"):
            connection.execute(ROWS_SQL)


@pytest.mark.parametrize(("starts_at_limit", "scan_count"), [(False, 1), (True, 1), (True, 2)])
def test_cursor_limit_changes_no_choice_within_a_statement(cluster, starts_at_limit, scan_count):
    # The first and the last row choose among the same ties. The second one waits for the lock.
    step_sql = """SELECT (SELECT md5(array_agg(id)::text)
                     FROM (SELECT id FROM loans WHERE region = steps.region
                           ORDER BY due_day LIMIT 22000) first_loans),
                    pg_advisory_xact_lock_shared(lock_key)
             FROM (VALUES {}) steps (region, lock_key)"""
    sql = step_sql.format("(1, 1), (0, 2), (1, 3)")
    if scan_count == 2:
        # Unlike a rescan, the last row's own scan does not inherit the row path.
        sql = f"{step_sql.format('(1, 1), (0, 2)')} UNION ALL {step_sql.format('(1, 3)')}"

    def wait_for_idle_node():
        wait_until(
            lambda: not cluster.wait_for_report_field("scan1", "scan")["queries"],
            "no cursor is open",
        )

    def reach_cursor_limit():
        for cursor_count in [64, 4, 4, 4]:
            open_cursors(
                owners.enter_context(cluster.connect_to_reader(columnar="prefer")), cursor_count
            )

    wait_for_idle_node()
    with (
        cluster.connect(columnar="prefer") as analyst,
        ThreadPoolExecutor() as executor,
        cluster.connect() as locker,
        ExitStack() as owners,
    ):
        locker.execute("SELECT pg_advisory_lock(2)")
        if starts_at_limit:
            reach_cursor_limit()
        result = executor.submit(lambda: analyst.execute(sql).fetchall())
        wait_for_wait_event(locker, analyst.info.backend_pid, "advisory")
        if starts_at_limit:
            owners.close()
            wait_for_idle_node()
        else:
            reach_cursor_limit()
        locker.execute("SELECT pg_advisory_unlock(2)")
        if starts_at_limit:
            assert result.result()[0] == result.result()[2]
        else:
            with pytest.raises(errors.InsufficientResources, match="open cursors"):
                result.result()


def test_query_that_needs_memory_fails_no_cursor_of_another_session(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=scan.total_query_memory_mib=64",
        "--config=scan.spill_mib=256",
        "--set=statement_timeout=2min",
    )
    cluster.query("""CREATE TABLE loans AS SELECT id, id % 5000 AS key, md5(id::text) AS name
        FROM generate_series(1, 500000) id; ANALYZE loans""")
    cursor_names = ["first_pairs", "second_pairs"]
    # The build side has one key, so it cannot be partitioned. Two probe rows have that key.
    sql = """SELECT count(*) FROM loans a JOIN loans b
        ON a.id / 499999 + 1 = b.id / 1000000 + 2 AND a.name <> b.name WHERE b.id <= 330000"""
    with cluster.connect(columnar="require") as owner, cluster.connect(columnar="prefer") as other:
        owner.execute("BEGIN; SET cursor_tuple_fraction = 1")
        for name in cursor_names:
            owner.execute(f"""DECLARE {name} NO SCROLL CURSOR FOR SELECT a.name, b.name
                FROM loans a JOIN loans b USING (key) WHERE b.id <= 120000; FETCH {name}""")
        assert other.execute(sql).fetchall() == [(660_000,)]
        other.execute("SET lakeshared.columnar = require")
        with pytest.raises(errors.InsufficientResources, match="cannot spill"):
            other.execute(sql)
        for name in cursor_names:
            assert owner.execute(f"MOVE ALL {name}").rowcount == 11_999_999
        assert other.execute(sql).fetchall() == [(660_000,)]


def measure_non_table_memory_bytes(cluster, node_name):
    """Returns the node's resident anonymous memory, without its `table_memory_bytes`."""
    table_memory_bytes = cluster.wait_for_report_field(node_name, "scan")["table_memory_bytes"]
    process_status = Path(f"/proc/{cluster.get_node(node_name).pid}/status").read_text()
    return (int(re.search(r"RssAnon:\s+(\d+) kB", process_status)[1]) << 10) - table_memory_bytes


def test_cursors_of_other_coordinators_take_bounded_memory(start_cluster):
    memory_limit_mib = 64
    cluster = start_cluster(
        "--log-nodes=1",
        "--storage-nodes=1",
        "--scan-nodes=4",
        "--readers=1",
        "--config=scan.placement=fan_out",
        "--config=scan.worker_threads=2",
        f"--config=scan.total_query_memory_mib={memory_limit_mib}",
        "--set=cursor_tuple_fraction=1",
        "--set=statement_timeout=30s",
    )
    cluster.query(f"""CREATE TABLE loans AS SELECT id, md5(id::text) AS name
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    with cluster.connect_to_reader(columnar="require") as connection:
        connection.execute(ROWS_SQL)
        initial_bytes = measure_non_table_memory_bytes(cluster, "scan1")
        connection.execute("SET lakeshared.columnar = prefer")
        open_cursors(connection, 2 * memory_limit_mib)
        growth_mib = (measure_non_table_memory_bytes(cluster, "scan1") - initial_bytes) >> 20
        # The factor of 2 allows for freed memory that the allocator retains.
        assert growth_mib <= 2 * memory_limit_mib


def test_cursors_over_a_large_aggregation_take_bounded_memory(start_cluster):
    memory_limit_mib = 64
    cluster = start_cluster(
        "--log-nodes=1",
        "--storage-nodes=1",
        "--scan-nodes=1",
        "--readers=0",
        "--config=scan.worker_threads=2",
        f"--config=scan.total_query_memory_mib={memory_limit_mib}",
        "--set=cursor_tuple_fraction=1",
        "--set=statement_timeout=30s",
    )
    cluster.query(f"""CREATE TABLE loans AS SELECT id, md5(id::text) AS name
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("BEGIN")
        for index in range(memory_limit_mib // 2):
            connection.execute(f"""DECLARE groups_{index} NO SCROLL CURSOR FOR
                SELECT name, count(*) FROM loans GROUP BY name; FETCH groups_{index}""")
            status = cluster.wait_for_report_field("scan1", "scan")
            assert status["query_memory_bytes"] <= memory_limit_mib << 20, f"cursor {index}"
        assert status["queries"]


@pytest.mark.xfail(reason="cursor buffers get at least 64 MiB", raises=AssertionError, strict=False)
def test_cursor_buffers_fit_a_memory_limit_below_their_minimum(start_cluster):
    memory_limit_mib = 16
    cluster = start_cluster(
        "--scan-nodes=1",
        "--readers=1",
        f"--config=scan.total_query_memory_mib={memory_limit_mib}",
        "--set=cursor_tuple_fraction=1",
    )
    cluster.query(f"""CREATE TABLE loans AS SELECT id, md5(id::text) AS name
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    with cluster.connect_to_reader(columnar="prefer") as connection:
        open_cursors(connection, 2 * memory_limit_mib)
        status = cluster.wait_for_report_field("scan1", "scan")
        assert status["queries"]
        assert status["query_memory_bytes"] <= memory_limit_mib << 20


@pytest.mark.xfail(reason="cursor buffers recall no join", raises=AssertionError, strict=False)
def test_join_cursor_beside_other_cursors_takes_bounded_memory(start_cluster):
    memory_limit_mib = 64
    cluster = start_cluster(
        "--scan-nodes=1",
        "--readers=1",
        "--config=scan.worker_threads=2",
        f"--config=scan.total_query_memory_mib={memory_limit_mib}",
        "--set=cursor_tuple_fraction=1",
    )
    cluster.query(f"""CREATE TABLE loans AS SELECT id, id % 5000 AS key, md5(id::text) AS name
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    with cluster.connect_to_reader(columnar="prefer") as connection:
        connection.execute("""BEGIN; DECLARE pairs NO SCROLL CURSOR FOR SELECT a.name, b.name
            FROM loans a JOIN loans b USING (key) WHERE b.id <= 250000; FETCH pairs""")
        open_cursors(connection, 48)
        status = cluster.wait_for_report_field("scan1", "scan")
        assert status["query_memory_bytes"] <= memory_limit_mib << 20
