"""WAL boundaries, visibility map truncation, copied pages, lost caches and lost statistics."""

import shutil
from contextlib import ExitStack

import pytest

from harness.cluster import parse_lsn, wait_until
from harness.features.checks import check_node_logs, check_visibility_maps, fetch_rows
from harness.features.steps import TABLESPACE_NAME, create_tablespace

WAL_SEGMENT_BYTES = 16 << 20


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        "--store-latency-ms=0", "--set=shared_buffers=4MB", "--set=autovacuum=off"
    )


def check_row_count(cluster, table, row_count):
    with cluster.connect() as connection, connection.transaction():
        for mode in ["off", "require"]:
            rows = fetch_rows(connection, mode, f"SELECT count(*) FROM {table}")
            assert rows == [(row_count,)], f"{table} with columnar = {mode}"


def fill_segment(connection, free_bytes):
    """Leaves `free_bytes` in the WAL segment, unless a background process logs a record."""

    def count_excess_bytes():
        [(lsn,)] = connection.execute("SELECT pg_current_wal_insert_lsn()::text")
        return -(parse_lsn(lsn) + free_bytes) % WAL_SEGMENT_BYTES

    # A message record has 55 bytes of headers, or 58 with a long payload. Page headers add 0.3%.
    query = "SELECT pg_logical_emit_message(false, 'p', repeat('x', %s), true)"
    while (excess_bytes := count_excess_bytes()) > 200:
        connection.execute(query, [excess_bytes // 2 - 55])
    connection.execute(query, [max(excess_bytes - 56, 0)])


@pytest.mark.parametrize("free_bytes", [None, 0, 8, 64], ids=["switch", "0", "8", "64"])
def test_restart_with_the_log_ending_at_a_segment_boundary(cluster, free_bytes):
    """The new term's first record then starts a segment, or spans two."""
    table = f"boundary_{free_bytes}"
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
        if free_bytes is None:
            connection.execute("SELECT pg_switch_wal()")
        else:
            fill_segment(connection, free_bytes)
    cluster.flush()
    cluster.kill_nodes("log1", "log2", "log3")
    cluster.restart_from_empty_disks()
    cluster.query(f"INSERT INTO {table} VALUES (2)")
    check_row_count(cluster, table, 2)
    check_node_logs(cluster)


def test_truncation_keeps_the_visibility_bits_of_remaining_pages(cluster):
    cluster.query(
        """CREATE EXTENSION IF NOT EXISTS pg_visibility;
        CREATE TABLE shrinking WITH (fillfactor = 10) AS SELECT generate_series(1, 30000) AS id"""
    )
    cluster.query("VACUUM FREEZE shrinking")
    # The last remaining page shares its byte of the map with removed ones.
    cluster.query("DELETE FROM shrinking WHERE ctid >= '(301,0)'")
    cluster.query("VACUUM FREEZE shrinking")
    cluster.query("INSERT INTO shrinking SELECT generate_series(1, 1000)")
    query = "SELECT blkno, all_visible, all_frozen FROM pg_visibility_map('shrinking')"
    expected = cluster.query(query)
    assert [block for block, _, is_frozen in expected if is_frozen] == list(range(301))
    for image_all_stripes in [False, True]:
        cluster.flush(image_all_stripes=image_all_stripes)
        cluster.restart_from_empty_disks()
        assert cluster.query(query) == expected
    check_visibility_maps(cluster)


def test_rows_copied_by_a_subtransaction_without_an_xid_get_their_commit(cluster):
    """The transaction's other records go to other shards, for some of the tables."""
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(16)]
        create_tablespace(connections[0])
        for index, connection in enumerate(connections):
            connection.execute(f"CREATE TABLE moved{index} (id int)")
            connection.execute(
                f"""BEGIN; LOCK TABLE moved{index}; INSERT INTO moved{index} VALUES (1);
                SAVEPOINT moving; ALTER TABLE moved{index} SET TABLESPACE {TABLESPACE_NAME}"""
            )
        cluster.query("CREATE TABLE flushing_commit ()")
        cluster.flush(image_all_stripes=True)
        for connection in connections:
            connection.execute("COMMIT")
    cluster.flush()
    cluster.restart_from_empty_disks()
    for index in range(len(connections)):
        check_row_count(cluster, f"moved{index}", 1)


def test_cache_files_are_deleted_under_running_nodes(cluster):
    cluster.query("CREATE TABLE uncached AS SELECT generate_series(1, 300000) AS id")
    for row_count in [299_000, 298_000]:
        cluster.flush()
        for node in cluster.list_nodes("storage", "scan"):
            for path in node.data_directory.iterdir():
                if path.is_dir():
                    shutil.rmtree(path, ignore_errors=True)
        cluster.query("DELETE FROM uncached WHERE id > %s", [row_count])
        cluster.flush(image_all_stripes=True)
        check_row_count(cluster, "uncached", row_count)


def test_autovacuum_resumes_without_the_statistics_of_the_previous_writer(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--set=autovacuum_naptime=1s")
    for table in ["recounted", "modified"]:
        cluster.query(f"CREATE TABLE {table} AS SELECT generate_series(1, 100000) AS id")
        cluster.query(f"VACUUM ANALYZE {table}")
        cluster.query(f"DELETE FROM {table} WHERE id > 50000")
    cluster.kill_nodes("writer1")
    cluster.start()
    cluster.query("ANALYZE recounted")
    cluster.query("DELETE FROM modified; SELECT pg_stat_force_next_flush()")
    # A concurrent autovacuum could overwrite those counts, or be cancelled before its truncation.
    cluster.query("ALTER SYSTEM SET autovacuum = on")
    cluster.query("SELECT pg_reload_conf()")
    query = """SELECT pg_relation_size('modified') = 0
        AND pg_relation_size('recounted') < 2 ^ 21"""
    wait_until(lambda: cluster.query(query) == [(True,)], "autovacuum has truncated both tables")
