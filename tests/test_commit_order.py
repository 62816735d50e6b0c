"""Commits become visible in WAL order, and each snapshot is one LSN."""

import fcntl
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.cluster import parse_lsn, run_program, wait_until
from harness.writer import query_when_available

WRITER_COUNT = 12
READER_COUNT = 4
COMMITS_PER_WRITER = 300


def find_non_prefix_snapshots(snapshots, commit_starts):
    """Returns the LSNs of snapshots that differ from the commits whose record starts below them.

    A snapshot lists one counter for each writer, and `commit_starts` that writer's commit records.
    """
    return [
        lsn
        for lsn, counters in snapshots
        if counters != [sum(start < lsn for start in starts) for starts in commit_starts]
    ]


def test_checker_reports_a_long_fork():
    assert find_non_prefix_snapshots([(15, [1, 0]), (25, [0, 1])], [[10], [20]]) == [25]


def read_commit_starts(cluster, start_lsn):
    """Returns the start of each commit record since `start_lsn`, by XID."""
    rows = cluster.query(
        """SELECT xid::text, start_lsn::text, record_type, description
           FROM pg_get_wal_records_info(%s, pg_current_wal_lsn())
           WHERE record_type IN ('COMMIT', 'COMMIT_PREPARED')""",
        [start_lsn],
    )
    return {
        xid if record_type == "COMMIT" else re.split(":", description)[0]: parse_lsn(lsn)
        for xid, lsn, record_type, description in rows
    }


def increment_counter(cluster, index):
    """Commits in one of three ways, and returns the XIDs in order."""
    xids = []
    with cluster.connect() as connection:
        connection.execute(f"SET synchronous_commit = {'off' if index % 3 == 1 else 'on'}")
        for _ in range(COMMITS_PER_WRITER):
            connection.execute("BEGIN; SAVEPOINT s")
            xids += connection.execute(
                f"""UPDATE counters SET value = value + 1 WHERE id = {index}
                    RETURNING pg_current_xact_id()::xid::text"""
            ).fetchone()
            if index % 3 == 2:
                connection.execute(f"PREPARE TRANSACTION '{index}'", prepare=False)
                connection.execute(f"COMMIT PREPARED '{index}'", prepare=False)
            else:
                connection.execute("COMMIT")
    return xids


def take_snapshots(cluster, is_finished):
    sql = "SELECT lakeshared.snapshot_lsn()::text, array_agg(value ORDER BY id) FROM counters"
    snapshots = []
    with cluster.connect(columnar="off") as connection:
        while not is_finished.is_set():
            lsn, counters = connection.execute(sql).fetchone()
            snapshots.append((parse_lsn(lsn), counters))
    return snapshots


def test_every_snapshot_is_the_wal_prefix_at_its_lsn(cluster):
    cluster.query(
        f"""CREATE EXTENSION pg_walinspect;
            CREATE TABLE counters AS SELECT generate_series(0, {WRITER_COUNT - 1}) id, 0 AS value"""
    )
    [(start_lsn,)] = cluster.query("SELECT pg_current_wal_lsn()::text")
    is_finished = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as pool:
        readers = [pool.submit(take_snapshots, cluster, is_finished) for _ in range(READER_COUNT)]
        try:
            xid_lists = list(pool.map(lambda i: increment_counter(cluster, i), range(WRITER_COUNT)))
        finally:
            is_finished.set()
    snapshots = [snapshot for reader in readers for snapshot in reader.result()]
    starts_by_xid = read_commit_starts(cluster, start_lsn)
    commit_starts = [[starts_by_xid[xid] for xid in xids] for xids in xid_lists]
    assert len({lsn for lsn, _ in snapshots}) > 1
    assert find_non_prefix_snapshots(snapshots, commit_starts) == []


@pytest.mark.parametrize("times_out", [False, True])
def test_commit_waits_for_an_earlier_one_that_has_not_updated_the_clog(start_cluster, times_out):
    cluster = start_cluster("--set=transaction_buffers=16", "--set=autovacuum=off")
    cluster.query("CREATE TABLE events (id int)")
    earlier, later, observer = (cluster.connect(columnar="off") for _ in range(3))
    earlier.execute("BEGIN; INSERT INTO events VALUES (1)")
    observer.execute("SELECT count(*) FROM events")
    # Each subtransaction takes an XID, and 17 pages of them evict the first CLOG page.
    cluster.query(
        """DO $$ BEGIN FOR i IN 1..17 * 32768 LOOP
               BEGIN PERFORM pg_logical_emit_message(true, '', '');
               EXCEPTION WHEN division_by_zero THEN NULL; END;
           END LOOP; END $$"""
    )
    later.execute("BEGIN; INSERT INTO events VALUES (2)")
    clog_path = cluster.get_node("writer1").data_directory / "pgdata/pg_xact/0000"
    with ThreadPoolExecutor(2) as pool, clog_path.open("rb") as clog_file:
        # A file lease blocks other processes in open(), and notifies with an ignored signal.
        fcntl.fcntl(clog_file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(clog_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        commits = [pool.submit(earlier.execute, "COMMIT")]
        wait_until(
            lambda: fcntl.fcntl(clog_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
            "the earlier commit opens the CLOG",
        )
        commits.append(pool.submit(later.execute, "COMMIT"))
        assert not wait(commits, timeout=1).done
        assert observer.execute("SELECT count(*) FROM events").fetchone() == (0,)
        if times_out:
            assert commits.pop().exception(40).sqlstate == "08007"
    assert [commit.exception() for commit in commits] == [None] * len(commits)
    if times_out:
        query_when_available(cluster, "SELECT pg_current_xact_id()")
    assert observer.execute("SELECT count(*) FROM events").fetchone() == (2,)
    for connection in [earlier, later, observer]:
        connection.close()


def test_imported_snapshot_keeps_its_lsn_in_scans_and_parallel_workers(cluster):
    cluster.query("CREATE TABLE exported AS SELECT 1 AS id")
    with cluster.connect() as exporter, cluster.connect(columnar="require") as importer:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        sql = "SELECT pg_export_snapshot(), lakeshared.snapshot_lsn()"
        snapshot_name, lsn = exporter.execute(sql).fetchone()
        cluster.query("UPDATE exported SET id = 2")
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        exporter.execute("COMMIT")
        cluster.query("UPDATE exported SET id = 3")
        cluster.flush(image_all_stripes=True)
        assert importer.execute("SELECT sum(id) FROM exported").fetchone() == (1,)
        importer.execute("SET debug_parallel_query = on")
        assert importer.execute("SELECT lakeshared.snapshot_lsn()").fetchone() == (lsn,)


def test_dump_omits_the_built_in_schema(cluster):
    assert "lakeshared" not in run_program("pg_dump", "--schema-only", cluster.dsn)


@pytest.mark.parametrize("wal_buffers", ["64kB", "64MB"])
def test_records_larger_than_an_entry_or_the_wal_buffers_are_streamed(start_cluster, wal_buffers):
    cluster = start_cluster(f"--set=wal_buffers={wal_buffers}")
    cluster.query("SELECT pg_logical_emit_message(true, 'test', repeat('x', 40 << 20))")
    cluster.query("CREATE TABLE bulk AS SELECT generate_series(1, 500000) AS id")
    cluster.restart_from_empty_disks()
    assert cluster.query("SELECT count(DISTINCT id) FROM bulk") == [(500000,)]
