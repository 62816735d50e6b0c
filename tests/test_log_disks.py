"""Log nodes whose disks hang or are full."""

import os
from contextlib import suppress
from pathlib import Path

from harness.cluster import list_paths, wait_until
from harness.writer import query_when_available

FAST_STORE = "--store-latency-ms=0..2"


def list_commit_threads(pid):
    thread_ids = set()
    for path in list_paths(Path(f"/proc/{pid}"), "task/*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text() == "log-commit\n":
                thread_ids.add(int(path.parent.name))
    return thread_ids


def test_sessions_that_wait_for_a_hung_disk_end(start_cluster):
    cluster = start_cluster(FAST_STORE)
    node = cluster.get_node("log1")
    # The node blocks on the FIFO when it saves the next term.
    os.mkfifo(node.data_directory / "history.tmp")
    cluster.kill_nodes("writer1")
    cluster.start_node("writer1")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    wait_until(lambda: len(list_commit_threads(node.pid)) >= 3, "the writer has reconnected")
    thread_ids = list_commit_threads(node.pid)
    wait_until(
        lambda: len(thread_ids & list_commit_threads(node.pid)) == 1,
        "only the thread that writes remains",
        60,
    )
    cluster.kill_nodes("log1")
