"""What a writer keeps across a clean stop, a switchover, a crash and an import."""

import os
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

import psycopg
import pytest

from harness.cluster import get_program, list_paths, wait_until, watch_processes
from harness.data_directory import create_data_directory
from harness.store_proxy import record_store_requests
from harness.suites import create_public_directory
from harness.writer import get_active_writer, pause_processes, query_when_available

FAST_STORE = "--store-latency-ms=0..2"
CREATE_SCRATCH = """
    CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, location point, note text);
    CREATE INDEX ON scratch USING gist (location)"""
FILL_SCRATCH = """
    INSERT INTO scratch (location, note)
    SELECT point(i, i), repeat(md5(i::text), CASE i WHEN 1 THEN 50000 ELSE 30 END)
    FROM generate_series(1, 40000) i"""
SUMMARIZE_SCRATCH = "SELECT count(*), max(id), sum(hashtext(note)) FROM scratch"


def count_by_indexes(cluster):
    """A GiST scan repeats rows if the counter for unlogged page LSNs went back."""
    with cluster.connect() as connection:
        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        return [
            connection.execute(f"SELECT count(*) FROM scratch WHERE {condition}").fetchone()[0]
            for condition in ["id > 0", "location <@ box '(0,0),(1e6,1e6)'"]
        ]


def list_saved_objects(cluster):
    return list_paths(cluster.bucket_directory, "writer/*/*")


def crash_writers(cluster):
    cluster.kill_nodes(*[node.name for node in cluster.list_nodes("writer")], empty_disks=True)
    cluster.start()


def test_unlogged_relations_survive_a_switchover_and_a_clean_stop(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1", "--config=log.lease=1s")
    # A running standby would take over, and lose the rows, if the load delayed a renewal by 1 s.
    with cluster.connect() as connection:
        [standby_name] = {"writer1", "writer2"} - {get_active_writer(cluster, connection)}
    cluster.kill_nodes(standby_name)
    cluster.query(f"{CREATE_SCRATCH}; {FILL_SCRATCH}; CREATE SEQUENCE logged_counter")
    assert cluster.query("SELECT nextval('logged_counter')") == [(1,)]
    expected_summary = cluster.query(SUMMARIZE_SCRATCH)

    unfinished = cluster.connect()
    unfinished.execute("BEGIN; DELETE FROM scratch")
    cluster.start_node(standby_name)
    wait_until(
        lambda: cluster.get_node_reports()[standby_name]["health"] == "standby",
        f"{standby_name} is a standby",
    )
    # The upload outlasts the lease, and the standby must still wait for it.
    # It is blocked during the shutdown, because an earlier outage would postpone the stop.
    with closing(cluster.connect()) as observer, pause_processes([unfinished.info.backend_pid]):
        has_begun = watch_processes([observer.info.backend_pid])
        has_exited = watch_processes([unfinished.info.backend_pid])
        os.kill(cluster.get_node(get_active_writer(cluster, unfinished)).pid, signal.SIGTERM)
        wait_until(has_begun, "the shutdown begins")
        cluster.set_store_faults(block_uploads=True)
    wait_until(has_exited, "the last session has ended")
    time.sleep(3)
    cluster.set_store_faults()
    unfinished.close()
    assert query_when_available(cluster, SUMMARIZE_SCRATCH) == expected_summary
    assert cluster.query("SELECT nextval('logged_counter')") == [(2,)]

    cluster.query(FILL_SCRATCH)
    cluster.stop()
    cluster.start()
    assert cluster.query(SUMMARIZE_SCRATCH) == [(80000, 80000, 2 * expected_summary[0][2])]
    assert count_by_indexes(cluster) == [80000, 80000]
    wait_until(lambda: not list_saved_objects(cluster), "the saved files are deleted")


def test_unlogged_rows_survive_a_stop_signal_to_all_nodes(start_cluster):
    cluster = start_cluster(FAST_STORE)
    cluster.query(f"{CREATE_SCRATCH}; {FILL_SCRATCH}")
    expected_summary = cluster.query(SUMMARIZE_SCRATCH)
    has_exited = watch_processes([node.pid for node in cluster.list_nodes()])
    # The worst order: the writer is signalled after every node that does not wait has exited.
    have_followers_exited = watch_processes(
        [node.pid for node in cluster.list_nodes("storage", "scan")]
    )
    writer_pid = cluster.get_node("writer1").pid
    for node in cluster.list_nodes("store", "log", "storage", "scan"):
        os.kill(node.pid, signal.SIGTERM)
    wait_until(have_followers_exited, "the storage and scan nodes have exited")
    os.kill(writer_pid, signal.SIGTERM)
    wait_until(has_exited, "all nodes have exited")
    # Other threads can hold a node's lock after its main thread has exited.
    wait_until(lambda: not any(node.pid for node in cluster.list_nodes()), "all locks are free")
    cluster.start()
    assert cluster.query(SUMMARIZE_SCRATCH) == expected_summary


def test_saved_files_are_not_used_after_a_later_crash(start_cluster):
    cluster = start_cluster(FAST_STORE)
    cluster.query(f"{CREATE_SCRATCH}; INSERT INTO scratch (note) VALUES ('old')")
    # An upload that fails and is stored later would repair the corrupted object.
    cluster.set_store_faults(failure_rate=0)
    cluster.run_local_command("stop", "writer1")
    cluster.set_store_faults()
    path = max(list_saved_objects(cluster))
    content = path.read_bytes()

    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(RuntimeError, match=r"to start with empty unlogged tables.*checksum"):
        cluster.start()
    path.write_bytes(content)
    cluster.start()
    assert cluster.query("UPDATE scratch SET note = 'new' RETURNING id") == [(1,)]

    wait_until(lambda: not list_saved_objects(cluster), "the saved files are deleted")
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    crash_writers(cluster)
    assert cluster.query("SELECT * FROM scratch") == []


def test_import_keeps_unlogged_rows(start_cluster):
    with create_data_directory() as directory:
        directory.run_sql("postgres", f"{CREATE_SCRATCH}; {FILL_SCRATCH}")
        cluster = start_cluster(FAST_STORE, f"--import={directory.path}")
    cluster.query(FILL_SCRATCH)
    assert cluster.query("SELECT count(*), max(id) FROM scratch") == [(80000, 80000)]
    assert count_by_indexes(cluster) == [80000, 80000]


def test_alter_system_survives_a_crash_and_can_be_ignored(start_cluster):
    cluster = start_cluster(FAST_STORE, "--readers=1")
    with cluster.connect_to_reader() as connection:
        connection.execute("ALTER SYSTEM SET work_mem = '55MB'")
    for statement in ["SET work_mem = '77MB'", "SET lock_timeout = '1h'", "RESET lock_timeout"]:
        cluster.query(f"ALTER SYSTEM {statement}")
    cluster.query("ALTER SYSTEM SET shared_preload_libraries = auto_explain, pg_stat_statements")
    cluster.query("ALTER SYSTEM SET wal_level = logical")
    with pytest.raises(psycopg.errors.CantChangeRuntimeParam, match='must be "logical"'):
        cluster.query("ALTER SYSTEM SET wal_level = replica")
    crash_writers(cluster)
    [(libraries,)] = cluster.query("SHOW shared_preload_libraries")
    assert libraries == "lakeshared,auto_explain, pg_stat_statements"
    query = "SELECT current_setting('work_mem'), current_setting('lock_timeout')"
    assert cluster.query(query) == [("77MB", "0")]

    cluster.query("ALTER SYSTEM SET superuser_reserved_connections = 9999")
    cluster.stop()
    with pytest.raises(RuntimeError, match=r"writer\.ignored_system_settings"):
        cluster.start()
    cluster.stop()
    cluster.start('--config=writer.ignored_system_settings=["superuser_reserved_connections"]')
    assert cluster.query(query) == [("77MB", "0")]
    with cluster.connect_to_reader() as connection:
        assert connection.execute(query).fetchall() == [("55MB", "0")]


def test_statistics_survive_a_clean_stop_and_vacuum_finds_its_work_after_a_crash(start_cluster):
    cluster = start_cluster(
        FAST_STORE,
        "--set=autovacuum=off",
        "--set=autovacuum_naptime=1s",
    )
    cluster.query(
        """CREATE EXTENSION pg_stat_statements;
        CREATE TABLE changed AS SELECT generate_series(1, 300000) AS id;
        CREATE TABLE unchanged AS TABLE changed"""
    )
    cluster.query("VACUUM ANALYZE changed, unchanged")
    cluster.query("DELETE FROM changed WHERE id <= 200000")
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query("SELECT pg_stat_get_dead_tuples('changed'::regclass)") == [(200000,)]
    query = "SELECT rows FROM pg_stat_statements WHERE starts_with(query, 'DELETE')"
    assert cluster.query(query) == [(200000,)]

    crash_writers(cluster)
    cluster.query("ALTER SYSTEM SET autovacuum = on")
    # A clean restart after the crash must not pass the empty counters off as complete.
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    query = """SELECT relname, autovacuum_count > 0 FROM pg_stat_user_tables
        WHERE autovacuum_count + autoanalyze_count > 0"""
    wait_until(lambda: ("changed", True) in cluster.query(query), "autovacuum has run")
    assert cluster.query(query) == [("changed", True)]


def test_vacuum_finds_dead_rows_that_outnumber_the_live_ones_after_a_crash(start_cluster):
    cluster = start_cluster(FAST_STORE, "--set=autovacuum_naptime=1s")
    cluster.query("CREATE TABLE purged AS SELECT generate_series(1, 100040) AS id")
    old_snapshot = cluster.connect()
    old_snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    cluster.query("DELETE FROM purged WHERE id > 40")
    cluster.query("VACUUM ANALYZE purged")
    cluster.flush()
    crash_writers(cluster)
    old_snapshot.close()
    query = "SELECT pg_stat_get_autovacuum_count('purged'::regclass) > 0"
    wait_until(lambda: cluster.query(query) == [(True,)], "autovacuum has run")


def test_standby_deletes_a_partial_download_before_it_campaigns(start_cluster):
    cluster = start_cluster(FAST_STORE, "--standby-writers=1")
    with cluster.connect() as connection:
        [name] = {"writer1", "writer2"} - {get_active_writer(cluster, connection)}
    cluster.kill_nodes(name)
    path = cluster.get_node(name).data_directory / "saved_files" / "partial"
    path.parent.mkdir(exist_ok=True)
    path.touch()
    cluster.start_node(name)
    wait_until(lambda: not path.exists(), "the partial download is deleted", 60)


def test_clients_that_do_not_read_cannot_block_a_clean_stop(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=60s")
    cluster.query("CREATE UNLOGGED TABLE staging AS SELECT 1 AS id")
    cluster.query("SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')")
    command = [get_program("pg_recvlogical"), f"--dbname={cluster.dsn}", "--slot=consumer"]
    count_blocked = """SELECT count(*) FROM pg_stat_activity
                       WHERE wait_event IN ('WalSenderWriteData', 'ClientWrite')"""
    # The consumer stops reading once the pipe is full.
    with (
        subprocess.Popen([*command, "--start", "--file=-"], stdout=subprocess.PIPE) as consumer,
        closing(cluster.connect()) as client,
    ):
        try:
            cluster.query(
                "CREATE TABLE notes AS SELECT repeat('x', 100000) FROM generate_series(1, 600)"
            )
            client.pgconn.send_query(
                b"SET log_min_messages = fatal; SELECT repeat('x', 60000000)::int"
            )
            wait_until(lambda: cluster.query(count_blocked) == [(2,)], "both sockets are full")
            cluster.run_local_command("stop", "writer1")
        finally:
            consumer.kill()
    cluster.start()
    assert cluster.query("TABLE staging") == [(1,)]


def test_temporary_table_does_not_block_a_stop_during_a_storage_outage(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=60s")
    cluster.query("CREATE UNLOGGED TABLE staging AS SELECT 1 AS id")
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    with ExitStack() as stack:
        for _ in range(80):
            session = stack.enter_context(closing(cluster.connect()))
            session.execute("CREATE TEMPORARY TABLE notes (id text PRIMARY KEY)")
        cluster.kill_nodes("storage1", "storage2")
        cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query("TABLE staging") == [(1,)]


def test_autovacuum_launcher_does_not_block_a_stop_during_a_storage_outage(start_cluster):
    cluster = start_cluster(
        FAST_STORE, "--config=writer.shutdown_timeout=60s", "--set=autovacuum_naptime=1d"
    )
    cluster.query(
        "CREATE EXTENSION pg_buffercache; CREATE UNLOGGED TABLE staging AS SELECT 1 AS id"
    )
    with closing(cluster.connect()) as observer:
        find_launcher = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'AutovacuumMain'"
        [(launcher_pid,)] = wait_until(lambda: cluster.query(find_launcher), "the launcher is idle")
        # Unlike pg_stat_activity, the function does not read pg_database.
        get_wait_event = f"SELECT wait_event FROM pg_stat_get_activity({launcher_pid})"
        observer.execute(get_wait_event)
        evict_databases = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
                             WHERE relfilenode = pg_relation_filenode('pg_database')"""
        wait_until(lambda: not observer.execute(evict_databases).rowcount, "the page is evicted")
        cluster.kill_nodes("storage1", "storage2")
        # The launcher lists the databases after it has reloaded its settings.
        os.kill(launcher_pid, signal.SIGHUP)
        wait_until(
            lambda: observer.execute(get_wait_event).fetchone() == ("DataFileRead",),
            "the launcher waits for storage",
        )
    cluster.run_local_command("stop", "writer1")
    cluster.start()
    assert cluster.query("TABLE staging") == [(1,)]


def test_stalled_upload_ends_at_the_shutdown_timeout(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=writer.shutdown_timeout=10s")
    has_test_ended = threading.Event()

    def stall_saved_files(request):
        is_stalled = request.method == "PUT" and "/writer/" in request.path
        return not (is_stalled and has_test_ended.wait())

    cluster.kill_nodes("writer1")
    with ExitStack() as stack:
        config_path, _ = stack.enter_context(record_store_requests(cluster, stall_saved_files))
        stack.callback(has_test_ended.set)
        writer = stack.enter_context(cluster.run_node_process("writer1", config_path))
        query_when_available(cluster, "SELECT 1")
        # For this many incompressible bytes, the timeouts of two attempts add up to over a minute.
        cluster.query(
            "CREATE UNLOGGED TABLE ids AS SELECT gen_random_uuid() FROM generate_series(1, 700000)"
        )
        writer.terminate()
        writer.wait(timeout=35)


def test_unreadable_entry_in_a_tablespace_location_keeps_unlogged_rows(start_cluster):
    cluster = start_cluster(FAST_STORE, "--config=log.lease=30s")
    with tempfile.TemporaryDirectory() as location:
        with cluster.connect() as connection:
            os.chown(location, os.stat(f"/proc/{connection.info.backend_pid}").st_uid, -1)
        # Unlike the mode of `lost+found`, a dangling link also fails a listing as root.
        os.mkdir(f"{location}/lost+found", mode=0)
        os.symlink("absent", f"{location}/dangling")
        cluster.query(f"CREATE TABLESPACE archive LOCATION '{location}'")
        cluster.query("CREATE UNLOGGED TABLE staging AS SELECT 1")
        cluster.query("CREATE UNLOGGED TABLE archived TABLESPACE archive AS SELECT 2")
        for _ in range(2):
            cluster.run_local_command("stop", "writer1")
            cluster.start()
            assert cluster.query("SELECT * FROM staging, archived") == [(1, 2)]


def test_alter_system_checks_only_the_value_that_it_sets(start_cluster):
    cluster = start_cluster(FAST_STORE)
    with tempfile.NamedTemporaryFile(suffix=".so") as library:
        for name in ["session_preload_libraries", "shared_preload_libraries"]:
            cluster.query(f"ALTER SYSTEM SET {name} = '{library.name}'")
    cluster.query("ALTER SYSTEM SET work_mem = '5MB'")
    cluster.query("ALTER SYSTEM RESET session_preload_libraries")
    cluster.query("ALTER SYSTEM RESET shared_preload_libraries")
    crash_writers(cluster)
    assert cluster.query("SHOW work_mem") == [("5MB",)]


def test_alter_system_refuses_a_library_path_whose_search_fails(start_cluster):
    cluster = start_cluster(FAST_STORE)
    with create_public_directory() as directory:
        (directory / "cycle").symlink_to("cycle")
        (directory / "lakeshared").touch()
        (directory / "lib").mkdir()
        (directory / "lib/lakeshared.so").touch()
        for path in [
            f"/{'x' * 5000}:$libdir",
            f"$libdir:{'/x' * 2500}",
            f"$libdir:$libdir/{'x' * 256}",
            f"$libdir:/nonexistent/{'x' * 256}",
            f"$libdir:{directory}/cycle",
            f"$libdir:{directory}",
            f"{directory}/lib:$libdir",
        ]:
            with pytest.raises(psycopg.errors.CantChangeRuntimeParam, match="can search"):
                cluster.query(f"ALTER SYSTEM SET dynamic_library_path = '{path}'")
    long_path = f"/{'x' * 255}:" * 20 + "/dev/null:$libdir"
    cluster.query(f"ALTER SYSTEM SET dynamic_library_path = '{long_path}'")
    crash_writers(cluster)
    assert cluster.query("SHOW dynamic_library_path") == [(long_path,)]


def test_alter_system_refuses_values_that_disable_every_writer(start_cluster):
    cluster = start_cluster(FAST_STORE)
    for setting, message in [
        ("listen_addresses = '127.0.0.2'", "must be"),
        ("unix_socket_directories = '/nonexistent'", "must be"),
        ("hba_file = '/nonexistent'", "must be"),
        ("ident_file = '/nonexistent'", "must be"),
        ("port = 1", "must be"),
        ("dynamic_library_path = '/nonexistent'", "must be"),
        ("dynamic_library_path = ''", "must be"),
        ("dynamic_library_path = '$libdir/plugins'", "must be"),
        ("dynamic_library_path = '$libdir:'", "must be"),
        ("dynamic_library_path = '$libdir:relative'", "must be"),
        ("dynamic_library_path = '$libdir:$libdirs'", "must be"),
        ("\"HBA_FILE\" = '/nonexistent'", "must be"),
        ("shared_preload_libraries = 'pg_stat_statements,auto_explain'", "is not installed"),
        ("session_preload_libraries = absent", "is not installed"),
        ("local_preload_libraries = '$libdir/auto_explain'", "is not installed"),
        ("local_preload_libraries = auto_explain", "is not installed"),
        ("shared_preload_libraries = auto_explain, absent", '"absent" is not installed'),
    ]:
        with pytest.raises(psycopg.OperationalError, match=message):
            cluster.query(f"ALTER SYSTEM SET {setting}")
    cluster.query("ALTER SYSTEM SET dynamic_library_path = '/nonexistent:$libdir/plugins:$libdir/'")
    cluster.query("ALTER SYSTEM SET session_preload_libraries = auto_explain")
    cluster.query("ALTER SYSTEM SET shared_preload_libraries = ''")
    cluster.query("ALTER SYSTEM SET shared_preload_libraries = '$libdir/auto_explain.so'")
    crash_writers(cluster)
    assert cluster.query("SHOW auto_explain.log_analyze") == [("off",)]


def test_database_with_an_invalid_unlogged_index_is_copied_after_a_restart(start_cluster):
    cluster = start_cluster(FAST_STORE)
    cluster.query("CREATE DATABASE source")
    with cluster.connect("source") as connection:
        connection.execute("CREATE UNLOGGED TABLE staging (id) AS VALUES (1), (1)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("CREATE UNIQUE INDEX CONCURRENTLY ON staging (id)")
    crash_writers(cluster)
    cluster.query("CREATE DATABASE copy TEMPLATE source")
    with cluster.connect("copy") as connection:
        connection.execute("REINDEX TABLE staging")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO staging VALUES (1), (1)")


def test_tablespace_location_is_reused_after_a_restart(start_cluster):
    cluster = start_cluster(FAST_STORE)
    with tempfile.TemporaryDirectory() as location:
        try:
            os.setxattr(location, "user.test", b"")
        except OSError as error:
            pytest.skip(f"{location} has no extended attributes: {error}")
        with cluster.connect() as connection:
            os.chown(location, os.stat(f"/proc/{connection.info.backend_pid}").st_uid, -1)
        create_sql = f"CREATE TABLESPACE archive LOCATION '{location}'"
        cluster.query(create_sql)
        cluster.query("CREATE UNLOGGED TABLE archived TABLESPACE archive AS SELECT 1")
        crash_writers(cluster)
        with pytest.raises(psycopg.errors.ObjectInUse):
            cluster.query(f"CREATE TABLESPACE other LOCATION '{location}'")
        cluster.query("DROP TABLE archived")
        cluster.query("DROP TABLESPACE archive")
        with pytest.raises(psycopg.errors.ObjectInUse):
            start_cluster(FAST_STORE).query(create_sql)
        cluster.query(create_sql)
        assert not list_paths(Path(location), "*/*")
