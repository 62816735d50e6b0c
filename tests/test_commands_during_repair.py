"""The operator's commands neither block a repair nor wait for the nodes that it has replaced."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import run_program, wait_for_node_reports, wait_until
from tests.test_repair import check_status
from tests.test_stale_placement import route_through_store_proxy, start_waiting_command

CREATE_LOANS = "CREATE TABLE loans AS SELECT generate_series(1, 1000) AS id"


def test_waiting_command_does_not_block_the_repair_of_a_degraded_node(start_cluster):
    cluster = start_cluster(
        "--readers=1",
        "--storage-nodes=3",
        "--config=repair.delay=10s",
        "--config=storage.flush_interval=2s",
    )
    cluster.query(CREATE_LOANS)

    def count_repairs():
        lines = (cluster.read_log("storage1") + cluster.read_log("storage2")).splitlines()
        return sum("moving the shards" in line and "storage3" not in line for line in lines)

    def write_and_count_repairs():
        connection.execute("UPDATE loans SET id = id WHERE id = 1")
        return count_repairs()

    with (
        route_through_store_proxy(cluster, "storage3") as is_storage_cut_off,
        route_through_store_proxy(cluster, "reader1") as is_reader_cut_off,
        cluster.connect() as connection,
    ):
        # A slow restart causes a repair, and a move back.
        wait_until(
            lambda: (
                "storage3" in wait_for_node_reports(cluster.config_path)
                and check_status(cluster).returncode == 0
            ),
            "storage3 follows shards",
            300,
        )
        repair_count = write_and_count_repairs()
        is_reader_cut_off.set()
        with start_waiting_command(cluster, ["remove-nodes", "scan2"], "reader1"):
            is_storage_cut_off.set()
            wait_until(
                lambda: write_and_count_repairs() > repair_count, "the shards of storage3 move", 300
            )
        is_storage_cut_off.clear()


def test_commands_follow_the_shards_of_two_lost_nodes(start_cluster):
    cluster = start_cluster(
        "--readers=1", "--storage-nodes=3", "--config=storage.request_timeout=20min"
    )
    cluster.query(CREATE_LOANS)
    wait_until(
        lambda: "every follower is present" in cluster.read_log("storage3"),
        "storage3 has seen the other nodes",
    )
    cluster.kill_nodes("storage1", "storage2")

    def run_command(arguments):
        run_program("lakeshared", *arguments, "--config", cluster.config_path, timeout=300)

    commands = [["flush"], ["snapshot", "create", "first"], ["iceberg", "publish", "loans"]]
    with ThreadPoolExecutor() as executor:
        list(executor.map(run_command, commands))
    assert "first" in cluster.run_admin_command("snapshot", "list")
