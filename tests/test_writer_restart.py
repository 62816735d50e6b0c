"""The writer's start from storage, and the supervision of PostgreSQL."""

import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import (
    DIST_DIRECTORY,
    Cluster,
    get_program,
    reserve_port_range,
    wait_until,
    watch_processes,
)
from harness.link_proxy import LinkFaults, run_node_behind_proxies
from harness.writer import (
    find_streamer_pid,
    list_postgres_pids,
    pause_processes,
    query_when_available,
)


def restart_writer(cluster):
    cluster.kill_nodes("writer1", empty_disks=True)
    cluster.start()


def test_transactions_in_flight_abort_and_prepared_ones_survive(cluster):
    cluster.query("CREATE TABLE outcomes (label text)")
    unfinished = cluster.connect()
    unfinished.execute("BEGIN; INSERT INTO outcomes VALUES ('unfinished')")
    for label in ["commit", "rollback"]:
        cluster.query(
            f"""BEGIN; SAVEPOINT s; INSERT INTO outcomes VALUES ('{label}');
                PREPARE TRANSACTION '{label}'"""
        )
    [(last_xid,)] = cluster.query(
        "INSERT INTO outcomes VALUES ('plain') RETURNING pg_current_xact_id()::text::bigint"
    )
    restart_writer(cluster)
    unfinished.close()

    assert cluster.query("SELECT label FROM outcomes") == [("plain",)]
    assert cluster.query("SELECT pg_current_xact_id()::text::bigint")[0][0] > last_xid
    cluster.query("COMMIT PREPARED 'commit'")
    cluster.query("ROLLBACK PREPARED 'rollback'")
    restart_writer(cluster)
    assert cluster.query("SELECT * FROM pg_prepared_xacts") == []
    for mode in ["off", "require"]:
        with cluster.connect(columnar=mode) as connection:
            rows = connection.execute("SELECT label FROM outcomes ORDER BY 1").fetchall()
            assert rows == [("commit",), ("plain",)]


def test_multixacts_survive(cluster):
    """Each row gets its own multixact, so offsets and members fill several pages."""
    row_count = 3000
    cluster.query(
        f"""CREATE TABLE shared_rows (id int PRIMARY KEY, value int);
            INSERT INTO shared_rows SELECT generate_series(1, {row_count}), 0"""
    )
    with cluster.connect() as locker:
        locker.execute("BEGIN; SELECT FROM shared_rows FOR KEY SHARE")
        cluster.query(
            f"""DO $$ BEGIN FOR i IN 1..{row_count} LOOP
                    BEGIN UPDATE shared_rows SET value = 1 WHERE id = i;
                    EXCEPTION WHEN division_by_zero THEN NULL; END;
                END LOOP; END $$"""
        )
    members = (
        f"SELECT pg_get_multixact_members(m::text::xid) FROM generate_series(1, {row_count}) m"
    )
    expected_members = cluster.query(members)
    restart_writer(cluster)
    assert cluster.query(members) == expected_members
    assert cluster.query("SELECT count(*), sum(value) FROM shared_rows") == [(row_count, row_count)]


def test_writer_and_reader_start_from_a_base_backup_of_many_parts(start_cluster):
    cluster = start_cluster("--readers=1", "--set=max_prepared_transactions=200")
    size_sql = "SELECT count(*) * 262144 FROM pg_ls_dir('pg_multixact/members')"
    lock_sql = "SELECT count(*) FROM (SELECT FROM dealers FOR KEY SHARE) locked"
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE dealers AS SELECT generate_series(1, 500) AS id")
        for index in range(200):
            connection.execute(
                f"""BEGIN; SELECT FROM dealers WHERE random() < 0.5 FOR KEY SHARE;
                    PREPARE TRANSACTION '{index}'"""
            )
        while connection.execute(size_sql).fetchone()[0] < 48 << 20:
            connection.execute(lock_sql)
    cluster.restart_from_empty_disks()
    assert cluster.query(size_sql)[0][0] >= 48 << 20
    assert cluster.query(lock_sql) == [(500,)]
    assert cluster.query("SELECT id FROM dealers FOR UPDATE SKIP LOCKED") == []
    with cluster.connect_to_reader() as reader:
        assert reader.execute("SELECT count(*) FROM dealers").fetchall() == [(500,)]

    # Each part arrives within the request timeout of 30 s, but the whole base backup does not.
    cluster.kill_nodes("writer1")
    faults, log_length = LinkFaults(bytes_per_second=2.5e5), len(cluster.read_log("writer1"))
    with run_node_behind_proxies(cluster, "writer1", ["storage1", "storage2"], faults):
        time.sleep(36)
        assert "starting PostgreSQL" not in cluster.read_log("writer1")[log_length:]
        faults.bytes_per_second = float("inf")
        assert query_when_available(cluster, lock_sql) == [(500,)]
    assert "cannot fetch the base backup" not in cluster.read_log("writer1")[log_length:]


def test_databases_tablespaces_relation_maps_and_unlogged_tables_survive(cluster):
    with cluster.connect() as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        connection.execute("CREATE TABLESPACE other_space LOCATION ''")
        connection.execute("CREATE DATABASE other TEMPLATE template0 TABLESPACE other_space")
    with cluster.connect("other") as connection:
        connection.execute("CREATE TABLE logged TABLESPACE pg_default AS SELECT 1 AS id")
        connection.execute("CREATE UNLOGGED TABLE unlogged (id serial PRIMARY KEY, note text)")
        connection.execute("INSERT INTO unlogged (note) VALUES ('lost')")
        connection.execute("VACUUM FULL pg_class, pg_database")
    restart_writer(cluster)
    with cluster.connect("other") as connection:
        assert connection.execute("SELECT id FROM logged").fetchall() == [(1,)]
        connection.execute("INSERT INTO unlogged (note) VALUES ('new')")
        assert connection.execute("SELECT * FROM unlogged").fetchall() == [(1, "new")]
        assert connection.execute("SELECT lakeshared.snapshot_lsn() > '0/0'").fetchone() == (True,)


@pytest.mark.parametrize("process", ["backend", "postmaster"])
def test_crash_restarts_postgres_within_the_same_node(cluster, process):
    node_pid = cluster.get_node("writer1").pid
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {process} AS SELECT 1 AS id")
        connection.execute("SELECT pg_switch_wal()")
        postgres_pids = list_postgres_pids(cluster, "writer1")
        pid = connection.info.backend_pid if process == "backend" else postgres_pids[0]
        have_exited = watch_processes(postgres_pids)
        os.kill(pid, signal.SIGKILL)
    wait_until(have_exited, "PostgreSQL has exited")
    assert query_when_available(cluster, f"SELECT id FROM {process}") == [(1,)]
    assert cluster.get_node("writer1").pid == node_pid


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_postgres_and_its_shared_memory_end_with_the_node(cluster, signal_number):
    node = cluster.get_node("writer1")
    postgres_pids = list_postgres_pids(cluster, "writer1")
    lock_file_lines = (node.data_directory / "pgdata" / "postmaster.pid").read_text().splitlines()
    segment_id = lock_file_lines[6].split()[1]

    def has_segment():
        lines = Path("/proc/sysvipc/shm").read_text().splitlines()
        return any(line.split()[1] == segment_id for line in lines)

    assert has_segment()
    have_exited = watch_processes([node.pid, *postgres_pids])
    os.kill(node.pid, signal_number)
    wait_until(have_exited, "all have exited")
    assert not has_segment()
    cluster.start()


def test_client_needs_the_password(cluster):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(cluster.dsn, password="wrong")


@pytest.mark.parametrize(
    ("setting", "expected_message"),
    [
        ("shared_bufers=1GB", 'unrecognized configuration parameter "shared_bufers"'),
        ("work_mem=much", 'invalid value for parameter "work_mem"'),
        ("shared_preload_libraries=missing", 'could not access file "missing"'),
        ("wal_level=minimal", "wal_level must be"),
        ("summarize_wal=on", "summarize_wal must be"),
    ],
)
def test_wrong_setting_stops_the_node_with_a_message(start_cluster, setting, expected_message):
    with pytest.raises(RuntimeError, match=expected_message):
        start_cluster(f"--set={setting}")


def test_setting_that_the_startup_process_rejects_stops_the_node(start_cluster):
    cluster = start_cluster("--set=max_prepared_transactions=10")
    cluster.query("BEGIN; CREATE TABLE payments (id int); PREPARE TRANSACTION 'pending'")
    cluster.stop()
    with pytest.raises(RuntimeError, match="PostgreSQL could not start"):
        cluster.start("--set=max_prepared_transactions=0")
    assert "maximum number of prepared transactions" in cluster.read_log("writer1")


def test_backends_of_a_killed_postmaster_are_ended_before_the_restart(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    backend_pid = connection.info.backend_pid
    has_exited = watch_processes([backend_pid])
    # Like one that is busy writing temporary files, a paused backend does not notice the crash.
    with pause_processes([backend_pid]):
        os.kill(list_postgres_pids(cluster, "writer1")[0], signal.SIGKILL)
        wait_until(lambda: "starting over" in cluster.read_log("writer1"), "the writer restarts")
        assert has_exited()
    connection.close()
    assert query_when_available(cluster, "SELECT 1") == [(1,)]


def test_restart_keeps_the_log_collector_of_a_start_script(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.kill_nodes("writer1")
    directory, log_path = cluster.get_node("writer1").data_directory, tmp_path / "writer.log"
    command = ["bash", "-c", 'exec "$@" &> >(cat > "$0")', log_path, get_program("lakeshared")]
    command += ["node", "writer1", "--config", cluster.config_path, "--data-dir", directory]
    with subprocess.Popen(command) as process:
        try:
            query_when_available(cluster, "SELECT 1")
            postmaster_pid = (directory / "pgdata/postmaster.pid").read_text().split()[0]
            os.kill(int(postmaster_pid), signal.SIGKILL)
            wait_until(lambda: "starting over" in log_path.read_text(), "the restart is logged", 60)
        finally:
            process.terminate()


def test_release_tree_and_data_below_a_private_directory(tmp_path):
    tmp_path.chmod(0o700)
    shutil.copytree(DIST_DIRECTORY, tmp_path / "dist", ignore=shutil.ignore_patterns("include"))
    cluster = Cluster(tmp_path / "cluster")
    command = [tmp_path / "dist/bin/lakeshared", "local", "up", "--data-dir", cluster.directory]
    with reserve_port_range() as base_port:
        try:
            subprocess.run([*command, f"--base-port={base_port}"], check=True)
            cluster.start()
            assert cluster.query("DO $$ BEGIN END $$") == []
            postmaster = Path(f"/proc/{list_postgres_pids(cluster, 'writer1')[0]}")
            assert postmaster.stat().st_uid != 0
        finally:
            cluster.stop()
    assert tmp_path.stat().st_mode & 0o777 == 0o700
    shutil.rmtree(tmp_path)


def test_idle_connection_does_not_delay_an_immediate_shutdown(start_cluster):
    cluster = start_cluster("--set=authentication_timeout=600")
    writer = cluster.get_node("writer1")
    host, _, port = writer.address.rpartition(":")
    have_exited = watch_processes(list_postgres_pids(cluster, "writer1"))
    connection = cluster.connect()
    # The postmaster accepts connections for the 5 s until it kills the paused backend.
    with pause_processes([connection.info.backend_pid]), socket.socket() as idle_socket:
        os.kill(writer.pid, signal.SIGKILL)
        wait_until(
            lambda: "immediate shutdown request" in cluster.read_log("writer1"),
            "the shutdown has begun",
        )
        with suppress(ConnectionRefusedError):
            idle_socket.connect((host, int(port)))
        wait_until(have_exited, "PostgreSQL has exited")
    connection.close()


@pytest.mark.parametrize("page_offset", [1000, 3], ids=["record", "page_flags"])
def test_damaged_local_wal_is_not_committed(start_cluster, page_offset):
    cluster = start_cluster("--set=wal_buffers=256kB", "--config=log.lease=10s")
    cluster.query("CREATE TABLE payments AS SELECT 1 AS id")
    streamer_pid = find_streamer_pid(cluster, "writer1")
    sql = """SELECT * FROM pg_walfile_name_offset(
                 pg_logical_emit_message(false, '', repeat('x', 800000)) - 600000)"""
    with cluster.connect() as connection:
        connection.execute(sql)
        # The message overflows `wal_buffers`, so the streamer must read it from the file.
        with pause_processes([streamer_pid]):
            file_name, offset = connection.execute(sql).fetchone()
            path = cluster.get_node("writer1").data_directory / "pgdata" / "pg_wal" / file_name
            with path.open("r+b") as segment:
                segment.seek(offset - offset % 8192 + page_offset)
                segment.write(b"\x01")
        with pytest.raises(psycopg.OperationalError):
            connection.execute("INSERT INTO payments VALUES (2)")
    assert query_when_available(cluster, "SELECT id FROM payments") == [(1,)]
    assert all(node.pid for node in cluster.list_nodes())


def test_prepared_transactions_cannot_fill_the_lock_table(start_cluster):
    cluster = start_cluster()
    lock_count, batch_size = 0, 65536
    for index in range(40):
        try:
            cluster.query(
                f"""BEGIN;
                    SELECT pg_advisory_xact_lock({index}, generate_series(1, {batch_size}));
                    PREPARE TRANSACTION '{index}'"""
            )
            lock_count += batch_size
        except psycopg.errors.OutOfMemory:
            batch_size = max(batch_size // 2, 1)
    restart_writer(cluster)
    assert lock_count > 20000
    assert cluster.query("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'") == [
        (lock_count,)
    ]


def test_reader_starts_with_lower_limits_than_the_writer(start_cluster):
    limits = {
        "max_connections": 20,
        "max_locks_per_transaction": 64,
        "max_prepared_transactions": 2,
        "max_replication_slots": 2,
        "max_worker_processes": 16,
    }
    options = [f"--set={name}={limit}" for name, limit in limits.items()]
    cluster = start_cluster("--readers=1", *options)
    for name, limit in limits.items():
        cluster.query(f"ALTER SYSTEM SET {name} = {limit * 2}")
    cluster.kill_nodes("writer1")
    cluster.start()
    for index in range(4):
        cluster.query(f"SELECT pg_replication_origin_create('origin_{index}')")
        cluster.query(f"SELECT pg_replication_origin_advance('origin_{index}', '0/1')")
        cluster.query(f"SELECT pg_create_logical_replication_slot('slot_{index}', 'pgoutput')")
    for index in range(4):
        cluster.query(f"BEGIN; CREATE TABLE table_{index} (); PREPARE TRANSACTION '{index}'")
    cluster.flush()
    cluster.kill_nodes("reader1")
    cluster.start()
    with cluster.connect_to_reader() as reader:
        assert reader.execute("SELECT count(*) FROM pg_replication_origin").fetchone() == (4,)
        assert reader.execute("TABLE pg_replication_origin_status").fetchall() == []
