"""pgaudit, pg_cron and pg_partman, built by scripts/build-extension.sh."""

import shutil

import pytest

import harness.cluster
from harness.cluster import REPOSITORY_ROOT, wait_until
from harness.suites import REGRESSION_DRIVER, copy_suite, create_public_directory, run_suite
from harness.writer import get_active_writer

PACKAGES = ["pgaudit-17", "pg-cron", "pg-partman"]
# The suite of pgaudit logs in as its own roles without their passwords.
ACCESS_RULES = "host all postgres all scram-sha-256\nhost all all 127.0.0.1/32 trust\n"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A cluster that runs from a copy of the release tree with the extensions installed."""
    with create_public_directory() as directory, pytest.MonkeyPatch.context() as patch:
        shutil.copytree(harness.cluster.DIST_DIRECTORY, directory, dirs_exist_ok=True)
        for package in PACKAGES:
            for name in ["lib", "share"]:
                source = REPOSITORY_ROOT / "build" / package / name
                shutil.copytree(source, directory / name, dirs_exist_ok=True)
        patch.setattr(harness.cluster, "DIST_DIRECTORY", directory)
        (directory / "pg_hba.conf").write_text(ACCESS_RULES)
        cluster = start_module_cluster(
            f"--set=hba_file={directory}/pg_hba.conf",
            "--readers=1",
            "--standby-writers=1",
            "--set=shared_preload_libraries=pgaudit,pg_cron",
            "--set=cron.use_background_workers=on",
        )
        yield cluster
        cluster.stop()


def test_pgaudit_regression_suite(cluster):
    with copy_suite(REPOSITORY_ROOT / "build/pgaudit-17/test") as directory:
        arguments = ["--dbname=contrib_regression", "pgaudit"]
        assert run_suite(cluster, REGRESSION_DRIVER, directory, arguments, ["pgaudit"]) == {}


def test_columnar_scans_are_audited_and_counted(cluster):
    cluster.query("CREATE EXTENSION pg_stat_statements; CREATE TABLE loans AS SELECT 7 AS rate")
    for connect in (cluster.connect, cluster.connect_to_reader):
        with connect() as session:
            messages = []
            session.add_notice_handler(
                lambda notice, to=messages: to.append(notice.message_primary)
            )
            session.execute(
                """SET lakeshared.columnar = require; SET pgaudit.log_relation = on;
                SET pgaudit.log_level = notice; SET pgaudit.log_client = on;
                SET pgaudit.log = read"""
            )
            assert session.execute("SELECT sum(rate) FROM loans").fetchone() == (7,)
            assert "READ,SELECT,TABLE,public.loans,SELECT sum(rate) FROM loans" in messages[-1]
            query = (
                "SELECT calls FROM pg_stat_statements WHERE query = 'SELECT sum(rate) FROM loans'"
            )
            assert session.execute(query).fetchall() == [(1,)]


def test_scheduled_partition_maintenance_continues_after_a_failover(cluster):
    cluster.query(
        """CREATE EXTENSION pg_cron; CREATE SCHEMA partman;
        CREATE EXTENSION pg_partman SCHEMA partman;
        CREATE TABLE payments (id bigint NOT NULL) PARTITION BY RANGE (id);
        SELECT partman.create_parent('public.payments', 'id', '100', p_premake => 2);
        SELECT cron.schedule('1 second', 'CALL partman.run_maintenance_proc()')"""
    )

    def insert_and_wait_for_partition(payment_id):
        cluster.query("INSERT INTO payments VALUES (%s)", [payment_id])
        query = f"SELECT to_regclass('payments_p{payment_id + 200}') IS NOT NULL"
        wait_until(lambda: cluster.query(query) == [(True,)], "the job has added partitions")

    insert_and_wait_for_partition(200)
    with cluster.connect() as connection:
        name = get_active_writer(cluster, connection)
    cluster.kill_nodes(name)
    cluster.start()
    insert_and_wait_for_partition(400)
    with cluster.connect_to_reader() as reader:
        reader.execute("SET lakeshared.columnar = require")
        assert reader.execute("SELECT sum(id) FROM payments").fetchone() == (600,)
