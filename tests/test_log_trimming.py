"""Log nodes delete the WAL that the object store has held for the manifest window, or earlier."""

import time

from harness.cluster import wait_until

RETENTION_SECONDS = 8


def test_node_that_restarts_more_often_than_retention_trims(start_cluster):
    cluster = start_cluster(
        f"--retention={RETENTION_SECONDS}s", "--config=log.segment_bytes=1048576"
    )
    initial_start_lsn = cluster.wait_for_report_field("log1", "log")["start_lsn"]
    cluster.query("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 8000000))")
    cluster.flush()

    def restart_and_check_start_lsn():
        cluster.kill_nodes("log1")
        cluster.start_node("log1")
        time.sleep(RETENTION_SECONDS / 4)
        status = cluster.get_node_reports()["log1"].get("log")
        return status and status["start_lsn"] > initial_start_lsn

    wait_until(restart_and_check_start_lsn, "log1 trims", timeout=60)


def test_long_retention_does_not_fill_the_log(start_cluster):
    cluster = start_cluster("--config=log.max_bytes=200000000")
    for _ in range(25):
        cluster.query("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 10000000))")
        end_lsn = cluster.flush()
    wait_until(
        lambda: end_lsn - cluster.wait_for_report_field("log1", "log")["start_lsn"] < 100_000_000,
        "log1 trims",
        timeout=60,
    )
