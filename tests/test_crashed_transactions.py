"""Storage drops the relations and databases of transactions that a crash interrupted."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg

from harness.cluster import list_paths, wait_until
from harness.features.checks import check_node_logs
from harness.suites import check_databases
from harness.writer import (
    pause_log_majority,
    pause_processes,
    query_when_available,
    wait_for_lease_expiry,
    wait_for_wait_event,
)

# The space in the database that no relation of its catalog accounts for.
UNLISTED_BYTES = """SELECT pg_database_size(current_database()) - sum(pg_relation_size(oid, fork))
    FROM pg_class, unnest('{main,fsm,vm,init}'::text[]) AS fork WHERE NOT relisshared"""
# The relation map and the relation cache's file take less than this.
MAX_METADATA_BYTES = 256 << 10
ROWS = "SELECT generate_series(1, 50000) AS id"


def test_interrupted_creations_are_dropped_and_all_others_kept(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=2s", "--store-latency-ms=0..2")
    for table in ["rewritten", "indexed"]:
        cluster.query(f"CREATE TABLE {table} AS {ROWS}")
    cluster.query(
        f"""BEGIN; CREATE TABLE prepared AS {ROWS}; SAVEPOINT nested;
        CREATE TABLE prepared_nested AS {ROWS}; PREPARE TRANSACTION 'creation'"""
    )
    with closing(cluster.connect()) as first, closing(cluster.connect()) as second:
        first.execute("SET allow_in_place_tablespaces = on")
        first.execute("CREATE TABLESPACE archive LOCATION ''")
        first.execute(
            f"""BEGIN; CREATE TABLE interrupted TABLESPACE archive AS {ROWS};
            ALTER TABLE rewritten ALTER id TYPE bigint;
            SAVEPOINT nested; TRUNCATE rewritten; INSERT INTO rewritten {ROWS}"""
        )
        for index in range(40):
            first.execute(f"CREATE UNLOGGED TABLE unlogged{index} (id int PRIMARY KEY)")
        [(number,)] = first.execute("SELECT pg_relation_filenode('interrupted')")
        second.execute("BEGIN; CREATE INDEX ON indexed (id)")
        cluster.query(f"BEGIN; SAVEPOINT nested; CREATE TABLE committed AS {ROWS}; COMMIT")
        cluster.flush(image_all_stripes=True)
        pattern = f"shards/*/tables/*/*/{number}/*.parquet"
        assert list_paths(cluster.bucket_directory, pattern)
        cluster.restart_from_empty_disks()

    cluster.query("COMMIT PREPARED 'creation'")
    assert cluster.query(UNLISTED_BYTES)[0][0] < MAX_METADATA_BYTES
    cluster.query("DROP TABLESPACE archive")
    wait_until(
        lambda: not list_paths(cluster.bucket_directory, pattern), "the table's files are deleted"
    )
    for connect in [cluster.connect, cluster.connect_to_reader]:
        for columnar in ["off", "require"]:
            with connect(columnar=columnar) as connection:
                for table in ["rewritten", "indexed", "prepared", "prepared_nested", "committed"]:
                    assert list(connection.execute(f"SELECT count(*) FROM {table}")) == [(50000,)]
    check_databases(cluster)
    check_node_logs(cluster)


def test_interrupted_database_is_dropped(start_cluster):
    cluster = start_cluster("--readers=1", "--set=autovacuum=off")
    tablespace_size = "SELECT pg_tablespace_size('pg_default')"
    cluster.query("CREATE DATABASE source")
    with cluster.connect("source") as connection:
        connection.execute("CREATE TABLE sparse (id int, padding text) WITH (fillfactor = 10)")
        connection.execute("INSERT INTO sparse SELECT generate_series(1, 8000), repeat('x', 500)")
    # The copy then has to read each page from storage.
    names = [node.name for node in cluster.list_nodes("writer", "reader", "storage", "scan")]
    cluster.kill_nodes(*names, empty_disks=True)
    cluster.start("--config=writer.bulk_publication_lag_mib=6")
    [(initial_size,)] = cluster.query(tablespace_size)
    # Backpressure then stops the copy after 6 MiB of WAL, so it cannot commit before the kill.
    cluster.flush()
    cluster.set_store_faults(block_uploads=True)
    with (
        ThreadPoolExecutor() as executor,
        closing(cluster.connect()) as creator,
        closing(cluster.connect()) as observer,
    ):
        backend_pid = creator.info.backend_pid
        creation = executor.submit(creator.execute, "CREATE DATABASE copy TEMPLATE source")
        while observer.execute(tablespace_size).fetchone()[0] < initial_size + (4 << 20):
            assert not creation.done()
        os.kill(backend_pid, signal.SIGKILL)
    cluster.set_store_faults()
    assert isinstance(creation.exception(), psycopg.OperationalError)
    wait_until(lambda: "starting over" in cluster.read_log("writer1"), "the writer restarts")
    [(final_size,)] = query_when_available(cluster, tablespace_size)
    assert final_size < initial_size + 2 * MAX_METADATA_BYTES
    cluster.query("CREATE DATABASE copy TEMPLATE source")
    with cluster.connect_to_reader("copy") as connection:
        assert connection.execute("SELECT count(*) FROM sparse").fetchall() == [(8000,)]


def test_database_whose_commit_is_refused_is_dropped(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--set=autovacuum=off")
    with cluster.connect("template1") as template:
        template.execute("SET allow_in_place_tablespaces = on")
        template.execute("CREATE TABLESPACE archive LOCATION ''")
        template.execute("CREATE TABLE notes TABLESPACE archive AS SELECT 1 AS id")
    with (
        ThreadPoolExecutor() as executor,
        closing(cluster.connect()) as creator,
        closing(cluster.connect()) as observer,
        ExitStack() as storage_outage,
    ):
        # After this, a copy needs storage only for the descriptor of the template's last table.
        creator.execute("CREATE DATABASE copy")
        creator.execute("DROP DATABASE copy")
        pid = creator.info.backend_pid
        wait_for_wait_event(observer, pid, "ClientRead")
        storage_pids = [node.pid for node in cluster.list_nodes("storage")]
        storage_outage.enter_context(pause_processes(storage_pids))
        creation = executor.submit(creator.execute, "CREATE DATABASE copy")
        wait_for_wait_event(observer, pid, "DataFileRead")
        with pause_log_majority(cluster):
            wait_for_lease_expiry(cluster)
            storage_outage.close()
            assert creation.exception(60).sqlstate == "57P03"
    with cluster.connect("template1") as template:
        template.execute("DROP TABLE notes")
    cluster.query("DROP TABLESPACE archive")
