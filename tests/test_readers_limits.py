"""A session that exhausts a reader's disk or its range of XIDs ends no other session."""

import os
import subprocess

import psycopg
import pytest

from harness.cluster import wait_until

DISK_MIB = 128
INSERT_MEBIBYTE = "INSERT INTO scratch SELECT repeat('x', 1000) FROM generate_series(1, 900)"

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")


def consume_xids(cluster, xid_count):
    cluster.query(f"""DO $$ BEGIN FOR number IN 1..{xid_count} LOOP
        BEGIN INSERT INTO events DEFAULT VALUES; EXCEPTION WHEN data_exception THEN END;
    END LOOP; END $$""")


def wait_for_exit(observer, pid):
    query = f"SELECT FROM pg_stat_activity WHERE pid = {pid}"
    wait_until(lambda: observer.execute(query).rowcount == 0, f"backend {pid} has exited")


@pytest.fixture
def small_disk_cluster(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1")
    cluster.query("CREATE TABLE events ()")
    directory = cluster.get_node("reader1").data_directory
    cluster.kill_nodes("reader1")
    options = f"size={DISK_MIB}m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.kill_nodes("reader1")
        subprocess.run(["umount", "--lazy", directory], check=True)


@needs_root
@pytest.mark.parametrize(
    "statement",
    [
        INSERT_MEBIBYTE,
        """DECLARE notes{index} CURSOR WITH HOLD FOR
            SELECT repeat('x', 1000) FROM generate_series(1, 900)""",
    ],
    ids=["table", "file"],
)
def test_temporary_data_that_fills_the_disk_ends_no_session(small_disk_cluster, statement):
    cluster = small_disk_cluster
    with cluster.connect_to_reader() as analyst, cluster.connect_to_reader() as other:
        analyst.execute("SET work_mem = '64kB'; CREATE TEMP TABLE scratch (note text)")
        other.execute("CREATE TEMP TABLE batch (id int PRIMARY KEY) ON COMMIT DELETE ROWS")
        with pytest.raises(psycopg.errors.DiskFull):
            for index in range(2 * DISK_MIB):
                analyst.execute(statement.format(index=index))
        assert index > DISK_MIB // 2
        consume_xids(cluster, 150_000)
        assert other.execute("SELECT count(*) FROM events").fetchall() == [(150_000,)]
        # Its commit rebuilds the index.
        assert other.execute("TABLE batch").fetchall() == []
        analyst.execute("SELECT count(*) FROM scratch; CLOSE ALL; DROP TABLE scratch")
        assert other.execute("INSERT INTO batch VALUES (1)").rowcount == 1


@needs_root
def test_exhausted_reserve_ends_only_the_session_with_the_most_temporary_data(small_disk_cluster):
    cluster = small_disk_cluster
    directory = cluster.get_node("reader1").data_directory
    with cluster.connect_to_reader() as analyst, cluster.connect_to_reader() as other:
        for connection, mebibyte_count in [(other, 4), (analyst, 40)]:
            connection.execute("CREATE TEMP TABLE scratch (note text)")
            connection.execute(";".join([INSERT_MEBIBYTE] * mebibyte_count))
        # The file stands for transaction status. It leaves a quarter of the reserve.
        status = os.statvfs(directory)
        filler_bytes = status.f_bavail * status.f_frsize - (DISK_MIB << 20) // 32
        (directory / "filler").write_bytes(bytes(filler_bytes))
        wait_for_exit(other, analyst.info.backend_pid)
        assert other.execute("SELECT count(*) FROM scratch").fetchall() == [(3600,)]


def test_snapshot_at_the_xid_age_limit_ends_only_its_session(start_cluster):
    cluster = start_cluster(
        "--readers=1", "--scan-nodes=1", "--set=lakeshared.max_snapshot_xid_age=50000"
    )
    cluster.query("CREATE TABLE events ()")
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()")
    begin_snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
    count = "SELECT count(*) FROM events"
    transaction, cursor, recent, idle = (cluster.connect_to_reader() for _ in range(4))
    transaction.execute(begin_snapshot)
    cursor.execute("BEGIN; DECLARE rows CURSOR FOR TABLE events")
    consume_xids(cluster, 30_000)
    assert recent.execute(count).fetchall() == [(30_000,)]
    recent.execute(begin_snapshot)
    assert transaction.execute(count).fetchall() == [(0,)]
    consume_xids(cluster, 30_000)
    with cluster.connect_to_reader() as observer:
        for connection in [transaction, cursor]:
            wait_for_exit(observer, connection.info.backend_pid)
    assert "exceeds lakeshared.max_snapshot_xid_age" in cluster.read_log("reader1")
    assert recent.execute(count).fetchall() == [(30_000,)]
    assert idle.execute(count).fetchall() == [(60_000,)]
    idle.execute(f"SET lakeshared.as_of = '{lsn}'")
    assert idle.execute(count).fetchall() == [(0,)]
    for connection in [transaction, cursor, recent, idle]:
        connection.close()
