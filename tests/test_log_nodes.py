"""Log nodes that lose their disks or are replaced while the ledger runs."""

from contextlib import closing

from harness.cluster import reserve_port_range, wait_until
from harness.ledger import FreshnessChecker, load_ledger, run_write_mix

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
        wait_until(lambda: "log" in cluster.get_node_reports()["log4"], "log4 answers")
        cluster.run_admin_command("set-log-members", "log2", "log3", "log4")

        # The remaining majority includes the new node.
        cluster.kill_nodes("log2")
        check_freshness(checker)
        assert write_mix.is_running()
