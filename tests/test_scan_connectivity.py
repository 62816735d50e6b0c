"""A scan node that answers, but cannot reach nodes that it needs, leaves its work to the others."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.cluster import list_process_tree, wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.writer import pause_processes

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


def test_scan_fails_over_if_storage_returns_before_its_error_is_reported(start_cluster):
    """One worker fails to read a TOAST value. Another waits for a paused function process, which
    delays the fragment's error until the node reaches storage again."""
    cluster = start_cluster(
        "--scan-nodes=2",
        "--config=shard_map.shard_count=1",
        "--config=scan.worker_threads=4",
        "--config=scan.aggregate_cache_mib=0",
        "--config=storage.request_timeout=1h",
    )
    cluster.query(
        """CREATE TABLE notes (id int, body text STORAGE external);
        INSERT INTO notes VALUES (0, repeat('a', 9000));
        INSERT INTO notes SELECT id, '' FROM generate_series(1, 300000) id; ANALYZE notes"""
    )
    sql = """SELECT sum(CASE WHEN id < 299000 THEN length(body)
        ELSE length(quote_ident('a' || id)) END) FROM notes"""
    is_finished = threading.Event()

    def run_scan():
        with cluster.connect(columnar="require") as connection:
            # TOAST pages are cached for one LSN.
            connection.execute("INSERT INTO notes VALUES (0, ''); SET statement_timeout = '90s'")
            assert connection.execute(sql).fetchall() == [(9000 + 1001 * 7,)]

    def repeat_scans():
        while not is_finished.is_set():
            run_scan()

    def list_function_pids():
        pids = []
        for pid in list_process_tree(cluster.get_node("scan1").pid):
            with suppress(OSError):
                if b" locale_" in Path(f"/proc/{pid}/cmdline").read_bytes():
                    pids.append(pid)
        return pids

    def is_storage_unreachable():
        report = cluster.wait_for_node_reports("scan1")["scan1"]
        return "reaches no storage" in (report.get("problem") or "")

    cluster.kill_nodes("scan1")
    faults = LinkFaults()
    with (
        run_node_behind_proxies(cluster, "scan1", ["storage1", "storage2"], faults),
        ThreadPoolExecutor() as executor,
    ):
        cluster.wait_for_node_reports("scan1")
        wait_until(lambda: run_scan() or list_function_pids(), "scan1 has run a scan")
        with ExitStack() as stack:
            stack.enter_context(pause_processes(list_function_pids()))
            stack.callback(is_finished.set)
            faults.is_blocked = True
            scans = executor.submit(repeat_scans)
            wait_until(is_storage_unreachable, "scan1 reports the outage")
            faults.is_blocked = False
            wait_until(lambda: not is_storage_unreachable(), "scan1 has recovered")
        scans.result()
