"""History below the manifest window: `as_of`, restore, snapshots, branches and backups."""

import json
import os
import re
import select
import socket
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.cluster import (
    DIST_DIRECTORY,
    REPOSITORY_ROOT,
    get_program,
    list_paths,
    run_program,
    wait_until,
)
from harness.data_directory import XIDS_PER_SEGMENT, create_data_directory
from harness.hosts import prepare_deployment
from harness.suites import check_databases
from harness.transfers import create_accounts, read_transfer_count, run_load

FAST_STORE = "--store-latency-ms=0..2"
OPTIONS = [
    FAST_STORE,
    "--readers=1",
    "--config=storage.manifest_window=1s",
    "--config=storage.flush_interval=500ms",
]
CREATE_LOANS = """CREATE TABLE {0} (id int PRIMARY KEY, balance int, note text)
    WITH (fillfactor = 50);
    INSERT INTO {0} SELECT id, 100, '' FROM generate_series(1, 50000) id"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    with create_data_directory() as directory:
        directory.advance_counters(2**32 - 3000, 2**32 - 3000, 2**32 - 3000)
        return start_module_cluster(*OPTIONS, f"--import={directory.path}")


def read_position(cluster):
    return cluster.query("SELECT lakeshared.snapshot_lsn()::text, clock_timestamp()::text")[0]


def wait_until_archived(cluster, lsn):
    query = "SELECT min(horizon_lsn) > %s FROM lakeshared.shards"
    cluster.wait_for_deletion(lambda: cluster.query(query, [lsn])[0][0], f"{lsn} is archived")


def read_as_of(cluster, position, sql):
    with cluster.connect_to_reader() as connection:
        connection.execute("SELECT set_config('lakeshared.as_of', %s, false)", [position])
        return connection.execute(sql).fetchall()


def read_each_way(connection):
    """Reads `loans` by a sequential, a parallel, an index, an index-only and a bitmap scan."""
    checksum = "SELECT count(*), sum(hashtext(loans::text)) FROM loans"
    parallel = "SET LOCAL parallel_setup_cost = 0; SET LOCAL min_parallel_table_scan_size = 0"
    results = []
    for settings, sql in [
        ("SET LOCAL max_parallel_workers_per_gather = 0", checksum),
        (parallel, checksum),
        ("SET LOCAL enable_bitmapscan = off", f"{checksum} WHERE id < 20"),
        ("SET LOCAL enable_bitmapscan = off", "SELECT sum(id) FROM loans WHERE id < 20"),
        ("SET LOCAL enable_indexscan = off", f"{checksum} WHERE id < 20"),
    ]:
        with connection.transaction():
            connection.execute(f"SET LOCAL lakeshared.columnar = off; {settings}")
            results.append(connection.execute(sql).fetchall())
    return results


def test_as_of_survives_vacuum_wraparound_and_empty_disks(cluster, start_cluster):
    cluster.query(CREATE_LOANS.format("loans"))
    long_text = "SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) i"
    lock_and_update = """BEGIN; SELECT FROM loans WHERE id = {0} FOR KEY SHARE; SAVEPOINT child;
        UPDATE loans SET balance = 0 WHERE id = {0}"""
    with cluster.connect() as running, cluster.connect() as writer:
        for balance in range(3):
            writer.execute(f"UPDATE loans SET balance = {balance} WHERE id = 1")
        writer.execute(f"UPDATE loans SET note = ({long_text}) WHERE id = 2")
        writer.execute("DELETE FROM loans WHERE id = 3")
        writer.execute("BEGIN; DELETE FROM loans WHERE id = 4; INSERT INTO loans VALUES (0); ABORT")
        writer.execute(lock_and_update.format(5) + "; COMMIT")
        writer.execute(lock_and_update.format(6) + "; PREPARE TRANSACTION 'pending'")
        running.execute(lock_and_update.format(7))
        expected = read_each_way(writer)
        lsn, time = read_position(cluster)
        running.execute("COMMIT")
        writer.execute("COMMIT PREPARED 'pending'")
        writer.execute("DROP TABLE loans")
        writer.execute("DO $$BEGIN WHILE txid_current() < 2^32 + 9 LOOP ROLLBACK; END LOOP; END$$")
        writer.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
        writer.execute("VACUUM FULL pg_class, pg_database")

    def freeze_and_check_truncation():
        for (database,) in cluster.query("SELECT datname FROM pg_database"):
            with cluster.connect(database) as connection:
                connection.execute("VACUUM FREEZE")
        last_segment = f"{2**32 // XIDS_PER_SEGMENT - 1:04X}"
        return (last_segment,) not in cluster.query("SELECT pg_ls_dir('pg_xact')")

    wait_until(freeze_and_check_truncation, "the transaction status is truncated")
    wait_until_archived(cluster, read_position(cluster)[0])
    cluster.restart_from_empty_disks()
    for position in [lsn, time]:
        with cluster.connect_to_reader() as reader:
            reader.execute(f"SET lakeshared.as_of = '{position}'")
            assert read_each_way(reader) == expected
            reader.execute("RESET lakeshared.as_of")
            assert reader.execute("SELECT to_regclass('loans')").fetchone() == (None,)
    restored = start_cluster(FAST_STORE, f"--restore={cluster.config_path}", f"--to-time={time}")
    with restored.connect() as connection:
        assert read_each_way(connection) == expected
    assert "No problem found" in cluster.run_admin_command("verify")


def test_scan_nodes_read_an_archived_position(cluster):
    cluster.query(CREATE_LOANS.format("scanned"))
    sql = "SELECT count(*), sum(id * balance) FROM scanned"
    with cluster.connect() as running, cluster.connect(columnar="off") as writer:
        running.execute("BEGIN; DELETE FROM scanned WHERE id % 100 = 0")
        cluster.flush(image_all_stripes=True)
        writer.execute("UPDATE scanned SET balance = 7 WHERE id % 100 = 1")
        expected = writer.execute(sql).fetchall()
        lsn, _ = read_position(cluster)
        running.execute("UPDATE scanned SET balance = 0; COMMIT")
    cluster.flush(image_all_stripes=True)
    wait_until_archived(cluster, read_position(cluster)[0])
    cluster.kill_nodes("scan1", "scan2", empty_disks=True)
    cluster.start()
    with cluster.connect_to_reader(columnar="require") as reader:
        reader.execute(f"SET lakeshared.as_of = '{lsn}'")
        assert reader.execute(sql).fetchall() == expected


def test_concurrent_sessions_read_archived_positions(cluster):
    lsn, _ = read_position(cluster)
    wait_until_archived(cluster, lsn)
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(partial(read_as_of, cluster, lsn), ["SELECT 1"] * 100)
        assert list(results) == [[(1,)]] * 100


def test_history_view_lists_readable_positions(cluster):
    cluster.run_admin_command("snapshot", "create", "listed", "--expires-in=1h")
    query = """SELECT kind, name, oldest_lsn::text, oldest_time::text, expiry_time > now()
        FROM lakeshared.history"""
    rows = cluster.query(query)
    assert [(*row[:2], row[4]) for row in rows] == [
        ("retention", None, None),
        ("snapshot", "listed", True),
    ]
    for position in [*rows[0][2:4], *rows[1][1:4]]:
        assert read_as_of(cluster, position, query) == rows
    cluster.run_admin_command("snapshot", "delete", "listed")


def test_time_keeps_the_zone_in_which_it_was_set(reader):
    reader.execute("SET timezone = 'Asia/Tokyo'; SET datestyle = 'German'")
    reader.execute("SET lakeshared.as_of = '02.01.2020 09:00'")
    assert reader.execute("SHOW lakeshared.as_of").fetchone() == ("2020-01-02T00:00:00+00:00",)
    with pytest.raises(psycopg.Error, match="timestamp is outside retention"):
        reader.execute("SELECT 1")


def run_recipe(cluster, name, reader_dsn, time, directory):
    """Runs the commands of docs/history.md, and returns their exit code."""
    manual = (REPOSITORY_ROOT / "docs" / "history.md").read_text()
    recipes = dict(re.findall(r"(?ms)^# (UPDATE|DROP) .*?\n(.*?)\n(?:\n|```)", manual))
    environment = os.environ | {
        "PATH": f"{DIST_DIRECTORY / 'bin'}:{os.environ['PATH']}",
        "PAST": make_conninfo(reader_dsn, options=f"-c lakeshared.as_of={time.replace(' ', 'T')}"),
        "WRITER_DSN": cluster.dsn,
    }
    return subprocess.run(["bash", "-c", recipes[name]], env=environment, cwd=directory).returncode


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_recipes_undo_an_update_and_a_drop(cluster, tmp_path, is_partitioned):
    cluster.query(CREATE_LOANS.format("fees"))
    if is_partitioned:
        cluster.query(
            """ALTER TABLE fees RENAME TO all_fees;
            CREATE TABLE fees (LIKE all_fees) PARTITION BY RANGE (id);
            ALTER TABLE fees ATTACH PARTITION all_fees DEFAULT"""
        )
    _, time = read_position(cluster)
    cluster.query("UPDATE fees SET balance = 0")
    assert run_recipe(cluster, "UPDATE", cluster.reader_dsn, time, tmp_path) == 0
    assert cluster.query("SELECT sum(balance) FROM fees") == [(5_000_000,)]
    cluster.query("DROP TABLE fees")
    wait_until_archived(cluster, read_position(cluster)[0])
    assert run_recipe(cluster, "DROP", cluster.reader_dsn, time, tmp_path) == 0
    assert cluster.query("SELECT sum(balance) FROM fees") == [(5_000_000,)]
    cluster.query("DROP TABLE fees")


@contextmanager
def interrupt_first_copy(dsn):
    """Yields a DSN for one connection, which ends after 100 kB of a COPY's rows."""
    options = conninfo_to_dict(dsn)

    def relay_messages():
        server = socket.create_connection((options["host"], options["port"]))
        with server, listener.accept()[0] as client:
            is_copying, byte_count = False, 0
            while byte_count < 100_000:
                [source, *_], _, _ = select.select([client, server], [], [])
                data = source.recv(4096)
                assert data, "the connection ended before its COPY"
                (server if source is client else client).sendall(data)
                is_copying |= b"TO STDOUT" in data.upper()
                byte_count += len(data) * is_copying

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(60)
        task = executor.submit(relay_messages)
        yield make_conninfo(dsn, port=listener.getsockname()[1], sslmode="disable")
        task.result()


def test_recipes_change_nothing_if_the_reader_fails(cluster, tmp_path):
    cluster.query(CREATE_LOANS.format("fees"))
    _, time = read_position(cluster)
    cluster.query("UPDATE fees SET balance = 0")
    with interrupt_first_copy(cluster.reader_dsn) as dsn:
        assert run_recipe(cluster, "UPDATE", dsn, time, tmp_path) != 0
    assert cluster.query("SELECT sum(balance) FROM fees") == [(0,)]
    cluster.query("DROP TABLE fees")
    with interrupt_first_copy(cluster.reader_dsn) as dsn:
        assert run_recipe(cluster, "DROP", dsn, time, tmp_path) != 0
    assert cluster.query("SELECT to_regclass('fees')") == [(None,)]


def test_bad_arguments_change_nothing(cluster):
    cluster.run_admin_command("snapshot", "create", "taken")
    listing = cluster.run_admin_command("snapshot", "list")
    for arguments, message in [
        (["snapshot", "create", "../up"], "expected a letter"),
        (["snapshot", "create", "taken"], "already exists"),
        (["snapshot", "create", "old", "--to-time=2001-01-01 00:00:00Z"], "outside retention"),
        (["snapshot", "create", "copy", "--to-snapshot=absent"], "does not exist"),
        (["snapshot", "delete", "absent"], "does not exist"),
        (["branch", "delete", "absent"], "does not exist"),
        (["branch", "create", "own", f"--branch-config={cluster.config_path}"], "branches/own"),
        (["backup", f"--to={cluster.config_path}"], "is not empty"),
    ]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_admin_command(*arguments)
    assert cluster.run_admin_command("snapshot", "list") == listing
    assert cluster.run_admin_command("branch", "list") == ""
    cluster.run_admin_command("snapshot", "delete", "taken")


def test_failed_initial_script_is_reported(cluster, start_cluster, tmp_path):
    (tmp_path / "mask.sql").write_text("UPDATE absent SET name = ''")
    with pytest.raises(RuntimeError, match=r'initial script failed: .*"absent" does not exist'):
        start_cluster(f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/mask.sql")


def test_snapshot_and_branch_outlast_retention(start_cluster, tmp_path):
    parent = start_cluster(*OPTIONS, "--retention=2s")
    parent.query(CREATE_LOANS.format("loans"))
    parent.query("CREATE ROLE application LOGIN PASSWORD 'production'")
    parent.flush(image_all_stripes=True)
    parent.query("UPDATE loans SET note = 'personal' WHERE id <= 10")
    parent.run_admin_command("snapshot", "create", "year-end")
    [(file_number,)] = parent.query("SELECT pg_relation_filenode('loans')")
    image_pattern = f"shards/*/tables/*/*/{file_number}/*.parquet"
    parent.query("DROP TABLE loans; CREATE TABLE later AS SELECT generate_series(1, 9999) AS id")
    parent.flush(image_all_stripes=True)
    later_paths = parent.list_parquet_files("later")
    parent.query("DROP TABLE later")
    parent.wait_for_deletion(
        lambda: later_paths and not any(path.exists() for path in later_paths), "GC has passed"
    )
    totals = "SELECT sum(balance), count(*) FILTER (WHERE note = 'personal') FROM loans"
    assert read_as_of(parent, "year-end", totals) == [(5_000_000, 10)]

    (tmp_path / "mask.sql").write_text("UPDATE loans SET note = '' WHERE note <> '';\r\n")
    branch = start_cluster(
        "--readers=1",
        f"--branch={parent.config_path}",
        "--branch-name=staging",
        "--to-snapshot=year-end",
        f"--init-sql={tmp_path}/mask.sql",
    )
    name, start_lsn, _ = parent.run_admin_command("branch", "list").split()
    assert name == "staging"
    parent_password = tomllib.loads(parent.config_path.read_text())["writer"]["superuser_password"]
    for user, password in [("application", "production"), ("postgres", parent_password)]:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(branch.dsn, user=user, password=password)
    with pytest.raises(psycopg.Error, match="outside retention"):
        read_as_of(branch, start_lsn, totals)
    [(oldest_lsn,)] = branch.query("SELECT oldest_lsn::text FROM lakeshared.history")
    assert read_as_of(branch, oldest_lsn, totals) == [(5_000_000, 0)]
    branch.query("UPDATE loans SET balance = 0 WHERE id = 1")
    assert read_as_of(parent, "year-end", totals) == [(5_000_000, 10)]
    branch.stop()

    parent.run_admin_command("snapshot", "delete", "year-end")
    with pytest.raises(errors.InvalidParameterValue, match="no snapshot has that name"):
        read_as_of(parent, "year-end", totals)
    wait_until_archived(parent, read_position(parent)[0])
    branch.restart_from_empty_disks()
    for columnar in ["off", "require"]:
        with branch.connect_to_reader(columnar=columnar) as connection:
            assert connection.execute(totals).fetchall() == [(4_999_900, 0)]
    with pytest.raises(RuntimeError, match="runs or has crashed"):
        parent.run_admin_command("branch", "delete", "staging")
    assert "No problem found" in branch.run_admin_command("verify")
    branch.stop()
    assert list_paths(parent.bucket_directory, image_pattern)
    parent.run_admin_command("branch", "delete", "staging")
    directory = parent.bucket_directory / "branches"
    remaining_paths = [path for path in directory.rglob("*") if path.is_file()]
    assert remaining_paths == [directory / "staging" / "cluster"]
    parent.wait_for_deletion(
        lambda: not list_paths(parent.bucket_directory, image_pattern), "the images are deleted"
    )


def test_backup_and_branch_under_load(start_cluster, tmp_path):
    source = start_cluster(*OPTIONS, "--retention=2s")
    with prepare_deployment() as deployment, source.connect() as connection:
        deployment.write_config(f"--test-store={deployment.allocate_address()}", "--prefix=copy")
        deployment.start_node("store")
        store = deployment.read_config()["object_store"]
        section = "".join(f"{key} = {json.dumps(value)}\n" for key, value in store.items())
        backup_path = tmp_path / "backup.toml"
        text = source.config_path.read_text()
        backup_path.write_text(re.sub(r"(?<=\[object_store\]\n)[^[]*", section, text))
        create_accounts(connection)
        connection.execute(CREATE_LOANS.format("loans"))
        source.flush(image_all_stripes=True)
        command = [get_program("lakeshared"), "backup", f"--to={backup_path}", "--interval=0s"]
        command.append(f"--config={source.config_path}")
        with run_load(source.connect) as load:
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                lines = [process.stdout.readline() for _ in range(3)]
                process.kill()
            assert all(line.startswith("Backed up") for line in lines)
            min_count = load.transfer_count
            branch = start_cluster(f"--branch={source.config_path}", "--branch-name=live")
        with branch.connect() as branch_connection:
            assert read_transfer_count(branch_connection, "off") >= min_count
        with run_load(branch.connect) as branch_load:
            branch_load.wait_for_progress(2)
        with branch.connect() as branch_connection:
            count = read_transfer_count(branch_connection, "off")
            assert count == branch_load.transfer_count
            assert read_transfer_count(branch_connection, "require") == count
        check_databases(branch)
        source.run_admin_command("branch", "delete", "live", "--force")
        assert source.run_admin_command("branch", "list") == ""
        wait_until(lambda: not any(node.pid for node in branch.list_nodes()), "its nodes exit")
        expected_count = read_transfer_count(connection, "off")
        source.run_admin_command("backup", f"--to={backup_path}")
        with pytest.raises(RuntimeError, match="holds backups"):
            run_program("lakeshared", "snapshot", "create", "lost", f"--config={backup_path}")
        source.kill_nodes(*(node.name for node in source.list_nodes()), empty_disks=True)
        restored = start_cluster(FAST_STORE, f"--restore={backup_path}")
    with restored.connect() as connection:
        assert read_transfer_count(connection, "require") == expected_count
    assert "No problem found" in restored.run_admin_command("verify")


def test_new_auditor_reads_the_past_with_current_privileges(cluster, reader):
    cluster.query(
        """CREATE SCHEMA books; SET search_path = books;
        CREATE TABLE granted AS SELECT generate_series(1, 9999) AS id;
        CREATE TABLE hidden AS SELECT 1; CREATE TABLE filtered AS SELECT 1;
        CREATE TABLE dropped AS SELECT 1; ALTER TABLE granted ENABLE ROW LEVEL SECURITY"""
    )
    lsn, _ = read_position(cluster)
    cluster.query(
        """SET search_path = books; CREATE ROLE auditor; DELETE FROM granted; DROP TABLE dropped;
        ALTER TABLE granted DISABLE ROW LEVEL SECURITY;
        ALTER TABLE filtered ENABLE ROW LEVEL SECURITY;
        GRANT USAGE ON SCHEMA books TO auditor; GRANT SELECT ON granted, filtered TO auditor;
        GRANT SET ON PARAMETER lakeshared.as_of TO auditor"""
    )

    def count_rows():
        """Returns None for each table that is denied."""
        counts = dict.fromkeys(["granted", "hidden", "filtered", "dropped"])
        for table in counts:
            with suppress(errors.InsufficientPrivilege):
                query = f"SELECT count(*) FROM books.{table}"
                [(counts[table],)] = reader.execute(query, prepare=True)
        return list(counts.values())

    reader.execute("SET debug_parallel_query = on; SET lakeshared.columnar = off; SET ROLE auditor")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'; SET lakeshared.current_privileges = on")
    grant = "SET ON PARAMETER lakeshared.current_privileges"
    assert count_rows() == [None] * 4
    for execute, sql, expected in [
        (cluster.query, f"GRANT {grant} TO auditor", [9999, None, None, None]),
        (reader.execute, "SET lakeshared.current_privileges = off", [None] * 4),
        (reader.execute, "SET lakeshared.current_privileges = on", [9999, None, None, None]),
        (cluster.query, "REVOKE SELECT ON books.granted FROM auditor", [None] * 4),
        (cluster.query, "GRANT pg_read_all_data TO auditor", [9999, 1, None, None]),
        (cluster.query, "ALTER ROLE auditor BYPASSRLS", [9999, 1, 1, 1]),
        (cluster.query, f"REVOKE {grant} FROM auditor", [None] * 4),
    ]:
        execute(sql)
        assert count_rows() == expected, sql


def test_current_and_earlier_privileges_do_not_combine(cluster, reader):
    cluster.query(
        """CREATE SCHEMA opened; CREATE SCHEMA closed;
        CREATE TABLE opened.revoked AS SELECT 1; GRANT SELECT ON opened.revoked TO PUBLIC;
        CREATE FUNCTION opened.revoked() RETURNS int SECURITY DEFINER RETURN 1;
        CREATE FUNCTION opened.kept() RETURNS int SECURITY DEFINER RETURN 1;
        CREATE VIEW opened.report AS SELECT opened.kept() FROM opened.revoked;
        CREATE TABLE moved AS SELECT 1"""
    )
    lsn, _ = read_position(cluster)
    cluster.query(
        """CREATE ROLE examiner; GRANT USAGE ON SCHEMA opened TO examiner;
        GRANT SET ON PARAMETER lakeshared.as_of, lakeshared.current_privileges TO examiner;
        REVOKE ALL ON opened.revoked FROM PUBLIC; REVOKE ALL ON FUNCTION opened.revoked FROM PUBLIC;
        GRANT SELECT ON moved, opened.report TO examiner; ALTER TABLE moved SET SCHEMA closed"""
    )
    reader.execute("SET ROLE examiner")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'; SET lakeshared.current_privileges = on")
    for sql in ["SELECT opened.revoked()", "TABLE opened.revoked", "TABLE moved"]:
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute(sql)
        assert reader.execute("TABLE opened.report").fetchall() == [(1,)]
