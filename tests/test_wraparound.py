"""The feature workload while XIDs, multixact IDs and member offsets pass 2^31 or 2^32."""

import os
from contextlib import ExitStack, closing

import pytest

from harness.cluster import run_program, wait_until
from harness.data_directory import MULTIXACTS_PER_SEGMENT, XIDS_PER_SEGMENT, create_data_directory
from harness.features.checks import check_node_logs, compare_rows, fetch_rows
from harness.features.workload import CLUSTER_OPTIONS, Workload

SEED = int(os.environ.get("FEATURES_SEED", 1))
ALL_NODES = ["writer1", "storage1", "storage2", "scan1", "scan2"]
# How far below the boundary each counter starts. The workload alone covers much less.
XID_DISTANCE = 40_000
MULTIXACT_DISTANCE = 40_000
MEMBER_DISTANCE = 80_000
SLRU_DIRECTORIES = ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"]
PREPARED_ENDINGS = {1: "COMMIT PREPARED", 2: "ROLLBACK PREPARED"}


def read_counters(cluster):
    """Returns the next XID, multixact ID and member offset, each modulo 2^32."""
    cluster.query("CHECKPOINT")
    [(xid, *others)] = cluster.query(
        "SELECT next_xid, next_multixact_id, next_multi_offset FROM pg_control_checkpoint()"
    )
    return [int(xid.partition(":")[2]), *map(int, others)]


def count_passed_counters(cluster, boundary):
    return sum((counter - boundary) % 2**32 < 2**30 for counter in read_counters(cluster))


def consume_ids(cluster):
    """Each iteration takes two XIDs, and a multixact of a locker and an updater."""
    cluster.query(
        """DO $$ BEGIN
            CREATE TABLE consumed AS SELECT generate_series(1, 2000) AS id;
            CREATE INDEX ON consumed (id);
            PERFORM FROM consumed FOR KEY SHARE;
            FOR next_id IN 1..2000 LOOP
                BEGIN UPDATE consumed SET id = id WHERE id = next_id;
                EXCEPTION WHEN raise_exception THEN END;
                BEGIN UPDATE consumed SET id = id WHERE id = next_id; RAISE 'undo';
                EXCEPTION WHEN raise_exception THEN END;
            END LOOP;
            DROP TABLE consumed;
        END $$"""
    )


def begin_spanning_transaction(connection, row_id):
    """Leaves the old row with a multixact whose updater is in progress."""
    connection.execute(
        f"""BEGIN; SELECT FROM spanning WHERE id = {row_id} FOR KEY SHARE; SAVEPOINT updating;
        UPDATE spanning SET value = 'new' WHERE id = {row_id}"""
    )


def check_spanning_rows(connection, updated_ids):
    expected = [(id, "new" if id in updated_ids else "old") for id in range(1, 5)]
    with connection.transaction():
        for mode in ["off", "require"]:
            actual = fetch_rows(connection, mode, "SELECT * FROM spanning")
            compare_rows(f"spanning with columnar = {mode}", actual, expected)


def list_segments(cluster):
    query = "SELECT %(path)s || '/' || pg_ls_dir(%(path)s)"
    return {name for path in SLRU_DIRECTORIES for (name,) in cluster.query(query, {"path": path})}


def freeze_databases(cluster):
    cluster.query("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    for (database,) in cluster.query("SELECT datname FROM pg_database"):
        with cluster.connect(database) as connection:
            connection.execute("VACUUM FREEZE")


@pytest.mark.parametrize("boundary", [2**31, 2**32], ids=["2^31", "2^32"])
def test_counters_pass_the_boundary(start_cluster, boundary):
    with create_data_directory() as directory:
        distances = [XID_DISTANCE, MULTIXACT_DISTANCE, MEMBER_DISTANCE]
        directory.advance_counters(*(boundary - distance for distance in distances))
        cluster = start_cluster(*CLUSTER_OPTIONS, f"--import={directory.path}")
    cluster.query("CREATE TABLE spanning AS SELECT generate_series(1, 4) AS id, 'old' AS value")
    workload = Workload(cluster, SEED)

    with workload.run_sessions():
        workload.wait_for_comparisons(3)
        workload.restart_nodes(*ALL_NODES)
        workload.wait_for_comparisons(3)
    old_segments = list_segments(cluster)

    with ExitStack() as stack:
        committing, crashing, snapshot = (stack.enter_context(cluster.connect()) for _ in range(3))
        for row_id in PREPARED_ENDINGS:
            begin_spanning_transaction(committing, row_id)
            committing.execute(f"PREPARE TRANSACTION 'spanning {row_id}'")
        begin_spanning_transaction(committing, 3)
        begin_spanning_transaction(crashing, 4)
        snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        check_spanning_rows(snapshot, [])
        assert count_passed_counters(cluster, boundary) == 0

        with workload.run_sessions(builds_indexes=False):
            while count_passed_counters(cluster, boundary) < 3:
                consume_ids(cluster)
            cluster.flush(image_all_stripes=True)
            workload.restart_nodes("storage1", "storage2", "scan1", "scan2")
            committing.execute("COMMIT")
            check_spanning_rows(snapshot, [])
            check_spanning_rows(committing, [3])
            workload.wait_for_comparisons(3)
            workload.restart_nodes(*ALL_NODES)
            for connection in [committing, crashing, snapshot]:
                connection.close()
            workload.wait_for_comparisons(3)

    assert count_passed_counters(cluster, boundary) == 3
    with cluster.connect() as connection:
        check_spanning_rows(connection, [3])
        for row_id, ending in PREPARED_ENDINGS.items():
            connection.execute(f"{ending} 'spanning {row_id}'")
        check_spanning_rows(connection, [1, 3])

    workload.clean_up()
    wait_until(
        lambda: freeze_databases(cluster) or old_segments.isdisjoint(list_segments(cluster)),
        "vacuum has truncated the CLOG and the multixacts",
    )
    with workload.run_sessions():
        workload.wait_for_comparisons(3)
    workload.check_final_state()
    assert old_segments.isdisjoint(list_segments(cluster))
    with cluster.connect() as connection:
        check_spanning_rows(connection, [1, 3])


def test_table_of_a_crashed_transaction_is_gone_before_clog_truncation(start_cluster):
    """No catalog refers to the table, so vacuum would never freeze it."""
    with create_data_directory() as directory:
        directory.advance_counters(XIDS_PER_SEGMENT - 1000, MULTIXACTS_PER_SEGMENT - 1000, 1000)
        cluster = start_cluster(f"--import={directory.path}")
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN; CREATE TABLE spanning AS SELECT 1 AS id, 'old' AS value")
        begin_spanning_transaction(connection, 1)
        # This commit flushes the WAL.
        cluster.query("CREATE TABLE committed ()")
        cluster.kill_nodes("writer1")
    cluster.start()
    consume_ids(cluster)
    wait_until(
        lambda: freeze_databases(cluster) or "pg_xact/0000" not in list_segments(cluster),
        "vacuum has truncated the CLOG",
    )
    run_program("lakeshared", "flush", "--image", "--config", cluster.config_path, timeout=120)
    check_node_logs(cluster)
