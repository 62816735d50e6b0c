"""Joins and row streams that span scan nodes, exceed their memory, or lose one of them."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.writer import pause_processes

ROW_COUNT = 600_000
SCAN_NODES = ["scan1", "scan2", "scan3"]

# Both inputs, and the distinct pairs, exceed the memory of a query.
LARGE_JOIN = """SELECT count(*), count(DISTINCT b.id), sum(a.id - b.id)
                FROM items a JOIN items b ON {key} = b.code"""
# A scanned key is joined in passes, and a computed one in hash partitions.
LARGE_JOIN_KEYS = ["a.code", "a.code + 0"]
LARGE_JOIN_ROW = (ROW_COUNT, ROW_COUNT, 0)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--scan-nodes=3", "--config=scan.query_memory_mib=16", "--config=scan.placement=fan_out"
    )
    cluster.query(
        f"""CREATE TABLE items AS
            SELECT id, hashint8extended(id, 0) AS code, repeat(md5(id::text), 5) AS note
            FROM generate_series(1, {ROW_COUNT}) id"""
    )
    cluster.query("ANALYZE items")
    return cluster


def has_spill_file(pid):
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if descriptor.readlink().parent.name == "spill":
                return True
    return False


def list_coordinators(cluster):
    reports = cluster.wait_for_node_reports(*SCAN_NODES)
    return [name for name in SCAN_NODES if reports[name]["scan"]["queries"]]


def wait_until_spill_files_close(cluster):
    pids = [cluster.get_node(name).pid for name in SCAN_NODES]
    wait_until(lambda: not any(map(has_spill_file, pids)), "the stored rows are freed")


def run_large_join(cluster, key):
    with cluster.connect(columnar="require") as connection:
        # The stored rows of each fragment exceed a quarter of this, and so spill.
        connection.execute("SET lakeshared.scan_memory_limit = '6MB'")
        return connection.execute(LARGE_JOIN.format(key=key)).fetchone()


@pytest.mark.parametrize("key", LARGE_JOIN_KEYS)
def test_join_and_distinct_count_larger_than_memory(cluster, key):
    assert run_large_join(cluster, key) == LARGE_JOIN_ROW
    wait_until_spill_files_close(cluster)


def test_broadcast_join_finds_rows_that_moved_to_other_shards(cluster):
    cluster.query("UPDATE items SET note = note WHERE id % 1000 = 0")
    sql = """SELECT count(*), sum(a.id) FROM items a JOIN items b ON a.id = b.id
             WHERE b.id % 5 = 0"""
    ids = range(5, ROW_COUNT + 1, 5)
    with cluster.connect(columnar="require") as connection:
        assert connection.execute(sql).fetchone() == (len(ids), sum(ids))


def test_large_outer_join_returns_each_row_once(cluster):
    sql = "SELECT a.id, b.id FROM items a FULL JOIN items b ON a.id = b.id + 10"
    with cluster.connect(columnar="require") as connection:
        rows = connection.execute(sql).fetchall()
    ids = [None] * 10 + list(range(1, ROW_COUNT + 1)) + [None] * 10
    expected_rows = set(zip(ids[10:], ids, strict=False))
    assert (len(rows), set(rows)) == (len(expected_rows), expected_rows)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("key", LARGE_JOIN_KEYS)
def test_joins_survive_the_loss_of_a_node_that_holds_their_rows(cluster, fault, key):
    wait_until_spill_files_close(cluster)
    pid = cluster.get_node("scan2").pid
    results = []
    with ThreadPoolExecutor(3) as executor:

        def is_holding_rows():
            if sum(not result.done() for result in results) < 3:
                results.append(executor.submit(run_large_join, cluster, key))
            return has_spill_file(pid)

        wait_until(is_holding_rows, "scan2 holds intermediate rows")
        if fault == "kill":
            os.kill(pid, signal.SIGKILL)
            rows = [result.result() for result in results]
        else:
            with pause_processes([pid]):
                rows = [result.result() for result in results]
    cluster.start()
    assert set(rows) == {LARGE_JOIN_ROW}
    wait_until_spill_files_close(cluster)


def test_row_stream_continues_after_a_peer_is_killed(cluster):
    wait_until(lambda: not list_coordinators(cluster), "earlier queries have ended")
    wait_until_spill_files_close(cluster)
    with cluster.connect(columnar="require") as connection, connection.transaction():
        connection.execute("DECLARE all_items NO SCROLL CURSOR FOR SELECT id, note FROM items")
        ids = []

        def fetch_rows():
            rows = connection.execute("FETCH 10000 FROM all_items").fetchall()
            ids.extend(row[0] for row in rows)
            return bool(rows)

        assert fetch_rows()
        (coordinator,) = list_coordinators(cluster)
        # The coordinator keeps a copy on disk of the rows that it has from an unfinished peer.
        pid = cluster.get_node(coordinator).pid
        while not has_spill_file(pid):
            assert fetch_rows()
        # More bytes have then been delivered than fit in the query's memory.
        assert all(fetch_rows() for _ in range(15))
        cluster.kill_nodes(next(name for name in SCAN_NODES if name != coordinator))
        while fetch_rows():
            pass
    cluster.start()
    assert sorted(ids) == list(range(1, ROW_COUNT + 1))
