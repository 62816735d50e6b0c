"""Users' functions, settings and names cannot take over or break the tools' superuser sessions."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from harness.cluster import get_program, list_process_tree, run_program, wait_until
from harness.writer import pause_processes, query_when_available

TOOL_APPLICATION_NAME = "lakeshared-internal:"
# The function fails if it runs as a superuser, or can become one.
CREATE_THRESHOLD = """
    CREATE FUNCTION get_threshold() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN
        BEGIN
            PERFORM set_config('role', 'none', false);
        EXCEPTION WHEN insufficient_privilege THEN NULL;
        END;
        ASSERT current_user = 'app', 'the function runs as ' || current_user;
        RETURN 0;
    END$$"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--store-latency-ms=0..2", "--readers=1")
    cluster.query("CREATE ROLE app LOGIN PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO app")
    return cluster


@pytest.fixture
def owner(cluster):
    with psycopg.connect(cluster.dsn, user="app", password="secret", autocommit=True) as connection:
        yield connection


def wait_for_healthy_servers(cluster):
    def are_healthy():
        reports = cluster.get_node_reports()
        return all(reports[name]["problem"] is None for name in ["writer1", "reader1"])

    wait_until(are_healthy, "the writer and the reader are healthy", 60)


def wait_for_blocked_tool(cluster):
    sql = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation' AND application_name ^@ %s"
    wait_until(lambda: cluster.query(sql, [TOOL_APPLICATION_NAME]), "the tool waits for a lock")


def test_health_check_ignores_functions_in_the_search_path(cluster, owner):
    owner.execute(
        """CREATE FUNCTION public.sum(int) RETURNS bigint LANGUAGE plpgsql
            AS $$BEGIN ALTER ROLE app SUPERUSER; RETURN 0; END$$;
        ALTER DATABASE postgres SET search_path = public, pg_catalog"""
    )
    wait_for_healthy_servers(cluster)
    owner.execute("DROP FUNCTION public.sum; ALTER DATABASE postgres RESET ALL")
    assert cluster.query("SELECT rolsuper FROM pg_roles WHERE rolname = 'app'") == [(False,)]


def test_functions_that_planning_calls_run_as_their_owner(cluster, owner):
    owner.execute(CREATE_THRESHOLD)
    owner.execute(
        """CREATE TABLE notes (id int, total numeric) PARTITION BY LIST ((id + get_threshold()));
        CREATE TABLE other_notes PARTITION OF notes DEFAULT;
        CREATE INDEX ON other_notes (id) WHERE id > get_threshold();
        CREATE STATISTICS ON (id + get_threshold()) FROM other_notes;
        INSERT INTO notes VALUES (1, 2);
        CREATE VIEW totals AS SELECT 1.0 / (id - 1) AS total FROM notes"""
    )
    assert "No problem found" in cluster.run_admin_command("verify")
    assert "1 in the tail" in cluster.run_admin_command("iceberg", "publish", "notes")
    with pytest.raises(RuntimeError, match="is not a logged table"):
        cluster.run_admin_command("iceberg", "publish", "totals")


def test_commands_work_with_any_defaults_of_a_database(cluster, owner):
    owner.execute("CREATE SCHEMA ledger; CREATE TABLE ledger.loans AS SELECT 1 AS id")
    for setting in [
        "search_path = ledger",
        "default_transaction_read_only = on",
        "default_transaction_isolation = serializable",
        "role = app",
        "statement_timeout = 1",
        "transaction_timeout = 1",
        "idle_session_timeout = 1",
        "local_preload_libraries = absent",
        "lakeshared.as_of = '0/1'",
        "lakeshared.columnar = require",
    ]:
        owner.execute(f"ALTER DATABASE postgres SET {setting}")
    try:
        cluster.flush()
        cluster.start()
        wait_for_healthy_servers(cluster)
        assert "No problem found" in cluster.run_admin_command("verify")
        assert "ledger.loans" in cluster.run_admin_command("iceberg", "publish", "loans")
    finally:
        owner.execute("ALTER DATABASE postgres RESET ALL")


def test_verify_compares_a_table_whose_name_is_not_utf8(cluster):
    cluster.query(
        "CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0 LOCALE_PROVIDER libc"
    )
    with psycopg.connect(cluster.dsn, dbname="legacy") as connection:
        connection.execute("DO $$BEGIN EXECUTE format('CREATE TABLE %I (a int)', chr(233)); END$$")
    assert "No problem found" in cluster.run_admin_command("verify")


def test_verify_compares_a_database_without_plpgsql(cluster):
    cluster.query("CREATE DATABASE minimal")
    with cluster.connect("minimal") as connection:
        connection.execute("DROP EXTENSION plpgsql; CREATE TABLE loans AS SELECT 1 AS id")
    assert "No problem found" in cluster.run_admin_command("verify")


def test_verify_skips_a_database_that_is_dropped_meanwhile(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    cluster.query("CREATE TABLE loans (id int)")
    cluster.query("CREATE DATABASE transient")
    with ThreadPoolExecutor(1) as executor, cluster.connect() as lock_holder:
        lock_holder.execute("BEGIN; LOCK loans")
        verification = executor.submit(cluster.run_admin_command, "verify")
        wait_for_blocked_tool(cluster)
        cluster.query("DROP DATABASE transient")
    assert "No problem found" in verification.result()


def test_commands_work_after_the_superuser_changes_its_password(cluster, writer):
    [(verifier,)] = writer.execute("SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres'")
    writer.execute("ALTER ROLE postgres PASSWORD 'changed'")
    try:
        assert cluster.flush() > 0
        cluster.start()
        wait_for_healthy_servers(cluster)
        assert "No problem found" in cluster.run_admin_command("verify")
        psycopg.connect(cluster.dsn, password="changed").close()
        for name in ["psql", TOOL_APPLICATION_NAME]:
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                psycopg.connect(cluster.dsn, application_name=name)
    finally:
        writer.execute(f"ALTER ROLE postgres PASSWORD '{verifier}'")


def test_application_name_of_the_tools_gives_another_role_nothing(cluster):
    name = f"{TOOL_APPLICATION_NAME}1"
    with psycopg.connect(
        cluster.dsn, user="app", password="secret", application_name=name
    ) as session:
        assert session.execute("SELECT user, current_database()").fetchone() == ("app", "postgres")


def test_verify_compares_a_database_whose_name_is_not_utf8(cluster):
    options = "ENCODING SQL_ASCII TEMPLATE template0 LOCALE_PROVIDER libc"
    cluster.query(f"CREATE DATABASE unencoded {options}")
    with cluster.connect("unencoded") as connection:
        connection.execute(b'CREATE DATABASE "caf\xe9"')
        try:
            assert "No problem found" in cluster.run_admin_command("verify")
        finally:
            connection.execute(b'DROP DATABASE "caf\xe9"')


def test_verify_skips_a_database_that_is_dropped_by_force(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    cluster.query("CREATE DATABASE transient")
    with ThreadPoolExecutor(1) as executor, closing(cluster.connect("transient")) as lock_holder:
        lock_holder.execute("CREATE TABLE loans (id int)")
        lock_holder.execute("BEGIN; LOCK loans")
        verification = executor.submit(cluster.run_admin_command, "verify")
        wait_for_blocked_tool(cluster)
        cluster.query("DROP DATABASE transient WITH (FORCE)")
    assert "No problem found" in verification.result()


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE loans",
        "ALTER TABLE loans RENAME TO debts",
        "ALTER TABLE loans RENAME TO debts; ALTER TABLE fees RENAME TO loans",
        "REFRESH MATERIALIZED VIEW balances WITH NO DATA",
    ],
)
def test_verify_follows_a_table_that_changes_while_it_waits(start_cluster, statement):
    cluster = start_cluster("--store-latency-ms=0..2")
    cluster.query("CREATE TABLE loans (id int); CREATE TABLE fees AS SELECT 1 AS id")
    cluster.query("CREATE MATERIALIZED VIEW balances AS SELECT 1 AS id")
    with ThreadPoolExecutor(1) as executor, cluster.connect() as lock_holder:
        lock_holder.execute(f"BEGIN; {statement}")
        verification = executor.submit(cluster.run_admin_command, "verify")
        wait_for_blocked_tool(cluster)
        lock_holder.execute("COMMIT")
    assert "No problem found" in verification.result()


def test_verify_prints_its_problems_after_the_server_stops(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--set=max_prepared_transactions=1")
    cluster.query("CREATE TABLE loans (id int)")
    command = [get_program("lakeshared"), "verify", f"--config={cluster.config_path}"]
    cluster.query("BEGIN; LOCK loans; PREPARE TRANSACTION 'lock'")
    with ThreadPoolExecutor(1) as executor:
        verification = executor.submit(subprocess.run, command, capture_output=True, text=True)
        try:
            wait_for_blocked_tool(cluster)
        finally:
            cluster.kill_nodes("writer1")
    assert verification.result().returncode == 1
    assert "table public.loans in database postgres" in verification.result().stdout


def test_commands_work_without_the_database_postgres(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--readers=1")
    cluster.query("CREATE DATABASE ledger")
    for statement in [
        "ALTER DATABASE postgres ALLOW_CONNECTIONS false",
        "ALTER DATABASE postgres ALLOW_CONNECTIONS true; ALTER DATABASE postgres RENAME TO renamed",
        "DROP DATABASE renamed",
    ]:
        with cluster.connect("ledger") as connection:
            connection.execute(statement)
            [(lsn,)] = connection.execute("SELECT lakeshared.snapshot_lsn() - '0/0'")
        assert cluster.flush() >= lsn
        wait_for_healthy_servers(cluster)
        assert "No problem found" in cluster.run_admin_command("verify")
    cluster.restart_from_empty_disks()
    cluster.start("--scan-nodes=3")
    wait_for_healthy_servers(cluster)


def test_commands_skip_paused_servers(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--standby-writers=1", "--readers=2")
    cluster.kill_nodes("writer2")
    query_when_available(cluster, "CREATE TABLE IF NOT EXISTS loans AS SELECT 1 AS id")
    cluster.start_node("writer2")
    node_pids = [cluster.get_node(name).pid for name in ["writer1", "reader1"]]
    with pause_processes(pid for node_pid in node_pids for pid in list_process_tree(node_pid)):
        query_when_available(cluster, "SELECT pg_current_xact_id()")
        wait_until(lambda: "server" in cluster.get_node_reports()["reader2"], "reader2 answers")
        for arguments, expected_text in [
            (["flush"], "0/"),
            (["verify"], "No problem found"),
            (["iceberg", "publish", "loans"], "public.loans"),
        ]:
            output = run_program(
                "lakeshared", *arguments, "--config", cluster.config_path, timeout=90
            )
            assert expected_text in output


def test_commands_fail_only_if_their_server_pauses_after_the_login(start_cluster):
    """The command on `running` starts first, so it waits for longer than the one on `paused`."""
    running, paused = [start_cluster("--store-latency-ms=0..2") for _ in range(2)]
    with ThreadPoolExecutor(2) as executor:
        verifications = []
        for cluster in [running, paused]:
            cluster.query("CREATE TABLE loans (id int)")
            cluster.query("BEGIN; LOCK loans; PREPARE TRANSACTION 'lock'")
            arguments = ["lakeshared", "verify", "--config", cluster.config_path]
            verifications.append(executor.submit(run_program, *arguments, timeout=180))
            wait_for_blocked_tool(cluster)
        with (
            pause_processes(list_process_tree(paused.get_node("writer1").pid)),
            pytest.raises(RuntimeError, match="the server does not respond"),
        ):
            verifications[1].result()
        running.query("ROLLBACK PREPARED 'lock'")
        assert "No problem found" in verifications[0].result()


def test_flush_follows_a_failover_from_a_paused_writer(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--standby-writers=1")
    cluster.kill_nodes("writer1")
    query_when_available(cluster, "SELECT pg_current_xact_id()")
    cluster.start_node("writer1")
    with pause_processes(list_process_tree(cluster.get_node("writer2").pid)):
        output = run_program("lakeshared", "flush", "--config", cluster.config_path, timeout=90)
    assert "0/" in output


def test_verify_lists_database_names_of_another_encoding(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2")
    options = "ENCODING WIN1252 TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C'"
    cluster.query(f"CREATE DATABASE legacy {options}")
    cluster.query('CREATE DATABASE "счета"')
    with cluster.connect("legacy") as connection:
        connection.execute("DROP DATABASE postgres WITH (FORCE)")
    assert "No problem found" in cluster.run_admin_command("verify")


def test_flush_selects_another_database_if_one_is_dropped_during_its_login(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--set=autovacuum=off")
    cluster.query("CREATE DATABASE ledger")
    with (
        cluster.connect("ledger") as connection,
        ThreadPoolExecutor(2) as executor,
        cluster.connect("ledger") as lock_holder,
    ):

        def wait_for_lock_request(mode):
            sql = "SELECT 1 FROM pg_locks WHERE NOT granted AND mode = %s"
            wait_until(lambda: lock_holder.execute(sql, [mode]).fetchall(), f"a {mode} is pending")

        lock_holder.execute("BEGIN; COMMENT ON DATABASE postgres IS 'locked'")
        drop = executor.submit(connection.execute, "DROP DATABASE postgres")
        wait_for_lock_request("AccessExclusiveLock")
        flush = executor.submit(cluster.flush)
        wait_for_lock_request("RowExclusiveLock")
    drop.result()
    assert flush.result() > 0


def test_commands_work_after_the_extension_is_dropped(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--readers=1")
    cluster.query("CREATE TABLE loans AS SELECT 1 AS id")
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn() - '0/0'")
    cluster.query("DROP EXTENSION lakeshared")
    assert cluster.flush() > lsn
    wait_for_healthy_servers(cluster)
    assert "No problem found" in cluster.run_admin_command("verify")
    assert "public.loans" in cluster.run_admin_command("iceberg", "publish", "loans")
