"""Faults that leave a log majority running, but still prevent an election."""

from contextlib import suppress

import psycopg
import pytest

from harness.cluster import wait_until
from harness.writer import query_when_available

FAST_STORE = "--store-latency-ms=0..2"
COMMIT = "SELECT pg_current_xact_id()"


def wait_for_commit(cluster):
    def try_commit():
        with suppress(psycopg.OperationalError):
            return cluster.query(COMMIT)

    wait_until(try_commit, "a writer commits", 10)


@pytest.mark.xfail(reason="each term is registered in the object store", strict=False)
def test_standby_takes_over_while_the_object_store_refuses_uploads(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1")
    cluster.kill_nodes("writer2")
    query_when_available(cluster, COMMIT)
    cluster.start_node("writer2")
    cluster.set_store_faults(block_uploads=True)
    try:
        cluster.kill_nodes("writer1")
        wait_for_commit(cluster)
    finally:
        cluster.set_store_faults()


@pytest.mark.xfail(
    reason="a restarted log node cannot prove that its disk is current", strict=False
)
def test_writer_is_elected_after_clean_restarts_while_a_log_node_is_down(start_cluster):
    cluster = start_cluster(FAST_STORE)
    cluster.kill_nodes("log3")
    cluster.query(COMMIT)
    for name in ["writer1", "log2"]:
        cluster.run_local_command("stop", name)
    for name in ["log2", "writer1"]:
        cluster.start_node(name)
    wait_for_commit(cluster)
