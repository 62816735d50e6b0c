"""Each placement of shards on scan nodes, and the change from one to another."""

from collections import Counter

import pytest

from harness.cluster import wait_until
from harness.writer import pause_processes

ROW_COUNT = 300_000
SCAN_NODES = ["scan1", "scan2", "scan3", "scan4"]
ID_SUM = ROW_COUNT * (ROW_COUNT + 1) // 2
EXPECTED_ROWS = {
    "SELECT count(*), sum(id) FROM items": [(ROW_COUNT, ID_SUM)],
    "SELECT sum(b.id) FROM items a JOIN items b USING (code)": [(ID_SUM,)],
    "SELECT count(DISTINCT code) FROM items": [(ROW_COUNT,)],
    "SELECT id FROM items WHERE id % 100000 = 7 ORDER BY 1": [(7,), (100_007,), (200_007,)],
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(f"--scan-nodes={len(SCAN_NODES)}", "--config=scan.group_size=2")
    cluster.query(
        f"""CREATE TABLE items AS
            SELECT id, hashint8extended(id, 0) AS code, repeat(md5(id::text), 8) AS note
            FROM generate_series(1, {ROW_COUNT}) id; ANALYZE items"""
    )
    return cluster


def count_copies(cluster) -> set[int]:
    statuses = [cluster.wait_for_report_field(name, "scan") for name in SCAN_NODES]
    shards = [shard["shard"] for status in statuses for shard in status["shards"]]
    return set(Counter(shards).values())


def check_queries(cluster) -> None:
    """New sessions start at different coordinators."""
    for sql, expected_rows in EXPECTED_ROWS.items():
        for _ in SCAN_NODES:
            with cluster.connect(columnar="require") as connection:
                assert connection.execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("placement", "copy_count"),
    [("fan_out", 2), ("largest_table", 4), ("groups", 2), ("adaptive", 4)],
)
def test_placement_answers_while_a_node_is_paused_or_killed(cluster, placement, copy_count):
    cluster.stop()
    cluster.start(f"--config=scan.placement={placement}")
    cluster.run_admin_command("rebalance")
    wait_until(lambda: count_copies(cluster) == {copy_count}, "the shards have moved")
    check_queries(cluster)
    with pause_processes([cluster.get_node("scan2").pid]):
        check_queries(cluster)
    cluster.kill_nodes("scan3", empty_disks=True)
    check_queries(cluster)


def test_rows_of_a_stream_count_once(cluster):
    sql = "EXPLAIN (ANALYZE, FORMAT JSON) SELECT id FROM items WHERE id % 1000 = 0"
    with cluster.connect(columnar="require") as connection:
        [([report],)] = connection.execute(sql)
    scan = report["Plan"]
    while "Tail Rows" not in scan:
        scan = scan["Plans"][0]
    assert scan["Image Rows"] + scan["Tail Rows"] == ROW_COUNT


def test_rebalance_changes_the_copies_of_a_running_cluster(cluster):
    cluster.start("--config=scan.placement=adaptive", "--config=scan.max_copies=3")
    cluster.run_admin_command("rebalance")
    wait_until(lambda: count_copies(cluster) == {3}, "the shards have moved")
    check_queries(cluster)


def test_restarted_node_decodes_the_columns_that_other_nodes_have_scanned(cluster):
    def get_table_bytes(name: str) -> int:
        return cluster.wait_for_report_field(name, "scan")["table_memory_bytes"]

    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", empty_disks=True)
    with cluster.connect(columnar="require") as connection:
        assert connection.execute(
            "SELECT count(*) FROM items WHERE note LIKE '%z%'"
        ).fetchone() == (0,)
    cluster.start_node("scan1")
    wait_until(lambda: "scan" in cluster.get_node_reports()["scan1"], "scan1 has started")
    note_bytes = ROW_COUNT * 8 * 32
    wait_until(lambda: get_table_bytes("scan1") > note_bytes / 4, "scan1 has decoded the notes")


def test_column_that_exceeds_the_memory_of_one_node_is_divided_among_the_nodes(cluster):
    cluster.flush(image_all_stripes=True)
    cluster.stop()
    settings = ["placement=adaptive", "max_copies=8", "table_memory_mib=64", "log_subscriptions=3"]
    cluster.start(*(f"--config=scan.{setting}" for setting in settings))
    cluster.run_admin_command("rebalance")
    wait_until(lambda: count_copies(cluster) == {4}, "the shards have moved")
    check_queries(cluster)
    for _ in SCAN_NODES:
        with cluster.connect(columnar="require") as connection:
            sql = "SELECT count(*) FROM items WHERE note NOT LIKE '%z%'"
            assert connection.execute(sql).fetchall() == [(ROW_COUNT,)]
    wait_until(
        lambda: all("limits the copies" in cluster.read_log(name) for name in SCAN_NODES),
        "every node has reduced the copies of the notes",
    )
    check_queries(cluster)
