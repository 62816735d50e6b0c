"""Open cursors take bounded memory on a scan node, and neither fail nor block other queries."""

import pytest
from psycopg import errors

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
    cluster.query(f"""CREATE TABLE loans AS SELECT id, md5(id::text) AS name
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
        with pytest.raises(errors.FeatureNotSupported, match="open cursors"):
            connection.execute(ROWS_SQL)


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
