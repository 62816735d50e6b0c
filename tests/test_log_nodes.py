"""Log nodes that lose their disks or are replaced while the ledger runs."""

import re
from contextlib import ExitStack, closing
from functools import partial

import psycopg
import pytest

from harness.cluster import reserve_port_range, wait_until
from harness.ledger import FreshnessChecker, load_ledger, run_write_mix
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.writer import list_postgres_pids, pause_processes, query_when_available

LOAN_COUNT = 10_000
LOG_NODES = ["log1", "log2", "log3"]


def wait_until_verified(cluster, name):
    def is_verified():
        return cluster.get_node_reports()[name].get("log", {}).get("is_verified")

    wait_until(is_verified, f"{name} is verified")


def check_freshness(checker):
    for _ in range(20):
        checker.commit_payment()
        assert checker.find_violations() == []


def test_every_log_node_loses_its_disk_in_turn_under_load(start_cluster):
    # A small tail makes the emptied node copy from its peers' files.
    cluster = start_cluster("--config=log.tail_bytes=1048576")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with (
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--time=600") as write_mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        for name in LOG_NODES:
            cluster.kill_nodes(name, empty_disks=True)
            check_freshness(checker)
            cluster.start_node(name)
            wait_until_verified(cluster, name)
        assert write_mix.is_running()

    cluster.restart_from_empty_disks()
    sql = "SELECT count(*) FROM payments WHERE channel = %s"
    assert cluster.query(sql, [checker.channel]) == [(checker.payment_count,)]


def test_commits_survive_a_crash_of_all_nodes_with_one_log_disk_emptied(start_cluster):
    cluster = start_cluster()
    cluster.query("CREATE TABLE receipts (name text)")
    for name in LOG_NODES:
        cluster.query("INSERT INTO receipts VALUES (%s)", [name])
        cluster.kill_nodes(*[node.name for node in cluster.list_nodes()])
        cluster.kill_nodes(name, empty_disks=True)
        cluster.start()
        wait_until_verified(cluster, name)
    assert cluster.query("SELECT name FROM receipts ORDER BY 1") == [(n,) for n in LOG_NODES]


def test_log_node_is_replaced_under_load(start_cluster):
    cluster = start_cluster()
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with (
        reserve_port_range() as port,
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--time=600") as write_mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        cluster.kill_nodes("log1")
        with cluster.config_path.open("a") as config:
            config.write(f'[[nodes]]\nname = "log4"\nrole = "log"\naddress = "127.0.0.1:{port}"\n')
        cluster.start_node("log4")
        cluster.run_admin_command("set-log-members", "log2", "log3", "log4")

        # The remaining majority includes the new node.
        cluster.kill_nodes("log2")
        check_freshness(checker)
        assert write_mix.is_running()


def get_log_lsn(cluster, name, field):
    return cluster.get_node_reports()[name].get("log", {}).get(field, 0)


def commit_without_log3(start_cluster, prepare_cluster=lambda _: None):
    """Returns a cluster in which only log1, log2 and running nodes have the last payment."""
    cluster = start_cluster(
        "--readers=1", "--set=autovacuum=off", "--config=storage.flush_interval=1h"
    )
    cluster.query("CREATE TABLE payments AS SELECT 1 AS amount")
    prepare_cluster(cluster)
    lsn = cluster.flush()
    wait_until(
        lambda: get_log_lsn(cluster, "log3", "flush_lsn") >= lsn,
        "log3 has the published WAL",
    )
    cluster.kill_nodes("log3")
    cluster.query("INSERT INTO payments SELECT 10 FROM generate_series(1, 2000)")
    for columnar in ["off", "require"]:
        assert read_total(cluster.connect_to_reader, columnar) == 20001
    return cluster


def read_total(connect, columnar):
    try:
        with connect(columnar=columnar) as connection:
            return connection.execute("SELECT sum(amount) FROM payments").fetchone()[0]
    except psycopg.Error:
        return None


def prepare_forced_election(cluster):
    cluster.kill_nodes("writer1", "log1", "log2")
    cluster.kill_nodes("log2", empty_disks=True)
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        text.replace("unverified_nodes = false", "unverified_nodes = true")
    )
    for name in ["log2", "log3"]:
        cluster.start_node(name)


def test_forced_election_keeps_the_wal_that_storage_has_not_published_yet(start_cluster):
    cluster = commit_without_log3(start_cluster)
    prepare_forced_election(cluster)
    wait_until(lambda: "log" in cluster.get_node_reports()["log3"], "log3 has started")

    def is_log_below_storage():
        status = cluster.wait_for_report_field("log3", "log")
        return status["required_lsn"] > status["flush_lsn"]

    wait_until(is_log_below_storage, "a storage node has reconnected", 60)
    cluster.start_node("writer1")
    wait_until(
        lambda: "but storage has the WAL through" in cluster.read_log("writer1"),
        "the election is refused",
        60,
    )
    cluster.start_node("log1")
    assert query_when_available(cluster, "SELECT sum(amount) FROM payments") == [(20001,)]


def test_nodes_stop_serving_the_wal_that_a_forced_election_discarded(start_cluster):
    cluster = commit_without_log3(start_cluster)
    cluster.kill_nodes("storage1", "storage2")
    prepare_forced_election(cluster)
    cluster.start_node("writer1")
    wait_until(lambda: not any(n.pid for n in cluster.list_nodes("scan")), "scan nodes exit", 60)
    wait_until(lambda: "discarded the WAL" in cluster.read_log("reader1"), "the reader restarts")
    for node in cluster.list_nodes("storage", "scan"):
        cluster.start_node(node.name)
    query_when_available(cluster, "SELECT 1")
    cluster.query("INSERT INTO payments VALUES (1000000)")
    for connect in [cluster.connect, cluster.connect_to_reader]:
        for columnar in ["off", "require"]:
            total = wait_until(partial(read_total, connect, columnar), "the total is readable")
            assert total == 1000001


@pytest.mark.parametrize(
    ("isolated_name", "client_role"),
    [
        ("reader1", "reader"),
        ("scan1", "writer"),
        ("scan1", "reader"),
    ],
)
def test_node_that_reaches_no_log_node_serves_no_discarded_wal(
    start_cluster, isolated_name, client_role
):
    faults = LinkFaults()
    with ExitStack() as stack:

        def restart_behind_proxies(cluster):
            cluster.kill_nodes(isolated_name)
            stack.enter_context(run_node_behind_proxies(cluster, isolated_name, LOG_NODES, faults))
            wait_until(
                lambda: cluster.get_node_reports()[isolated_name]["health"] == "healthy",
                f"{isolated_name} has started",
            )
            # This snapshot makes the scan node keep the LSNs that the next writer uses again.
            holder = stack.enter_context(closing(cluster.connect(columnar="require")))
            holder.execute(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(amount) FROM payments"
            )

        cluster = commit_without_log3(
            partial(start_cluster, "--scan-nodes=1"), restart_behind_proxies
        )
        faults.is_blocked = True
        cluster.kill_nodes("storage1", "storage2")
        prepare_forced_election(cluster)
        for name in ["storage1", "storage2", "writer1"]:
            cluster.start_node(name)
        query_when_available(cluster, "SELECT 1")
        cluster.query("INSERT INTO payments VALUES (1000000)")
        connect = cluster.connect if client_role == "writer" else cluster.connect_to_reader

        def has_detected_fork():
            total = read_total(connect, "require" if isolated_name == "scan1" else "off")
            assert total in [None, 1000001]
            return "discarded the WAL" in cluster.read_log(isolated_name)

        wait_until(has_detected_fork, f"{isolated_name} stops", 60)


@pytest.mark.parametrize("passes_backup_lsn", [False, True])
def test_reader_drops_a_base_backup_that_an_election_discarded(start_cluster, passes_backup_lsn):
    cluster = commit_without_log3(start_cluster)
    write_message = "SELECT pg_logical_emit_message(false, 'x', %s::text, true)"
    cluster.query(write_message, [""])
    assert read_total(cluster.connect_to_reader, "off") == 20001
    cluster.kill_nodes("writer1", "log1", "log2", "reader1")
    log_length = len(cluster.read_log("reader1"))
    cluster.start_node("reader1")
    pattern = re.compile(r"following the log from ([0-9A-F/]+)")
    match = wait_until(lambda: pattern.search(cluster.read_log("reader1"), log_length), "it starts")
    with pause_processes(list_postgres_pids(cluster, "reader1")):
        cluster.kill_nodes("storage1", "storage2")
        prepare_forced_election(cluster)
        for name in ["storage1", "storage2", "writer1"]:
            cluster.start_node(name)
        query_when_available(cluster, "SELECT 1")
        with cluster.connect() as writer:
            get_distance = f"SELECT ('{match[1]}'::pg_lsn - pg_current_wal_insert_lsn())::int"
            # Records of 56 and 64 bytes end the new log at the same boundary.
            while (
                passes_backup_lsn and (distance := writer.execute(get_distance).fetchone()[0]) > 0
            ):
                writer.execute(
                    write_message, ["x" * (2000 if distance > 4000 else 8 * bool(distance % 56))]
                )
            writer.execute("INSERT INTO payments VALUES (1000000)")
    wait_until(lambda: read_total(cluster.connect_to_reader, "off") == 1000001, "it answers", 30)
    assert "discarded the WAL" in cluster.read_log("reader1")
