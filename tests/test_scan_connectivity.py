"""A scan node that answers, but cannot reach nodes that it needs, leaves its work to the others."""

import pytest

from harness.cluster import wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies

# More than the scan nodes, so that each is the first choice of a new session.
SESSION_COUNT = 6


@pytest.mark.parametrize(
    ("placement", "target_names"),
    [
        ("adaptive", ["storage1", "storage2"]),
        ("fan_out", ["storage1", "storage2"]),
        ("fan_out", ["scan2", "scan3"]),
    ],
)
def test_scans_avoid_a_partly_isolated_node(start_cluster, placement, target_names):
    cluster = start_cluster(
        "--scan-nodes=3",
        f"--config=scan.placement={placement}",
        "--config=storage.request_timeout=1h",
    )
    cluster.query(
        """CREATE TABLE notes (id int, body text STORAGE external);
        INSERT INTO notes SELECT id, repeat('a', CASE WHEN id % 1000 = 0 THEN 9000 ELSE 200 END)
        FROM generate_series(1, 100000) id"""
    )

    def run_scans():
        for _ in range(SESSION_COUNT):
            with cluster.connect(columnar="require") as connection:
                # TOAST pages are cached for one LSN.
                connection.execute(
                    "INSERT INTO notes VALUES (0, ''); SET statement_timeout = '90s'"
                )
                rows = connection.execute("SELECT sum(length(body)) FROM notes").fetchall()
                assert rows == [(100 * 9000 + 99_900 * 200,)]
        return cluster.get_node_reports()["scan1"]

    cluster.kill_nodes("scan1")
    faults = LinkFaults()
    with run_node_behind_proxies(cluster, "scan1", target_names, faults):
        wait_until(lambda: run_scans()["health"] == "healthy", "scan1 has started")
        faults.is_blocked = True
        wait_until(lambda: "reaches no" in (run_scans().get("problem") or ""), "scan1 reports it")
        run_scans()
        faults.is_blocked = False
        wait_until(lambda: run_scans()["health"] == "healthy", "scan1 has recovered")
