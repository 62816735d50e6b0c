"""`lakeshared set-shard-count`. The history checker runs it under faults."""

import subprocess

import pytest

from harness.cluster import get_program, list_paths, wait_until
from harness.transfers import create_accounts, read_transfer_count, run_load

SMALL_STRIPES = "--config=shard_map.blocks_per_stripe=64"
OPTIONS = [
    "--store-latency-ms=0..2",
    "--readers=1",
    "--storage-nodes=3",
    "--config=shard_map.shard_count=1",
    SMALL_STRIPES,
    "--config=storage.manifest_window=1s",
    "--config=storage.flush_interval=500ms",
    "--config=log.segment_bytes=1048576",
    "--set=shared_buffers=8MB",
]
CREATE_LOANS = """CREATE TABLE {0} WITH (autovacuum_enabled = off) AS
    SELECT id, md5(id::text) AS note FROM generate_series(1, 50000) id"""
TOTALS = "SELECT count(*), sum(id) FROM {0}"
COUNT_SHARDS = "SELECT count(DISTINCT shard), count(DISTINCT node) FROM lakeshared.shards"
EXPECTED_TOTALS = [(50_000, 1_250_025_000)]


def check_totals(connection, table):
    for columnar in ["off", "require"]:
        connection.execute(f"SET lakeshared.columnar = {columnar}")
        assert connection.execute(TOTALS.format(table)).fetchall() == EXPECTED_TOTALS


def check_position(cluster, position, table):
    with cluster.connect_to_reader() as reader:
        reader.execute(f"SET lakeshared.as_of = '{position}'")
        check_totals(reader, table)


def kill_doubling_command(cluster, shard_count):
    command = [get_program("lakeshared"), "set-shard-count", str(shard_count)]
    command.append(f"--config={cluster.config_path}")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr.readline() == "Loading 2 new shards\n"
        process.kill()


def test_doubling_under_load_copies_nothing_and_keeps_the_history(start_cluster):
    cluster = start_cluster(*OPTIONS)
    tables = ["unchanged", "held", "archived", "published", "emptied"]
    for table in tables:
        cluster.query(CREATE_LOANS.format(table))
    cluster.query("VACUUM FREEZE unchanged")
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("iceberg", "publish", "published")
    paths = {table: cluster.list_parquet_files(table) for table in tables}
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()::text")
    cluster.query("DELETE FROM archived; DROP TABLE published")
    cluster.flush(image_all_stripes=True)
    cluster.run_admin_command("snapshot", "create", "before")
    cluster.query("DELETE FROM held")
    cluster.flush(image_all_stripes=True)
    with pytest.raises(RuntimeError, match=r"must be one of \[1, 2, 4, "):
        cluster.run_admin_command("set-shard-count", 3)

    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        create_accounts(writer)
        for connection in [writer, reader]:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("DELETE FROM emptied")
        with run_load(cluster.connect, cluster.connect_to_reader) as load:
            kill_doubling_command(cluster, 4)
            load.wait_for_progress()
            cluster.run_admin_command("set-shard-count", 4)
        for connection in [writer, reader]:
            check_totals(connection, "emptied")
    assert cluster.query(COUNT_SHARDS) == [(4, 3)]
    assert set(cluster.list_parquet_files("unchanged")) <= set(paths["unchanged"])

    cluster.restart_from_empty_disks()
    check_position(cluster, lsn, "archived")
    check_position(cluster, "before", "held")
    assert "No problem found" in cluster.run_admin_command("verify")

    def count_files(table):
        return sum(path.exists() for path in paths[table])

    cluster.stop()
    cluster.start("--retention=1s")
    cluster.wait_for_deletion(lambda: not count_files("archived"), "the history has expired")
    assert count_files("published")
    options = [f"--branch={cluster.config_path}", "--branch-name=old", "--to-snapshot=before"]
    branch = start_cluster(SMALL_STRIPES, *options)
    with branch.connect() as connection:
        check_totals(connection, "held")
    branch.stop()
    cluster.run_admin_command("branch", "delete", "old")
    cluster.run_admin_command("snapshot", "delete", "before")
    cluster.run_admin_command("iceberg", "expire", "--keep=0", "--min-age=0s")
    cluster.wait_for_deletion(
        lambda: not count_files("held") + count_files("published"), "the held files are deleted"
    )
    cluster.wait_for_deletion(
        lambda: not list_paths(cluster.bucket_directory, "shards/10001/metadata/*"),
        "the archives of a retired shard are deleted",
    )
    with cluster.connect() as writer:
        check_totals(writer, "unchanged")
        assert read_transfer_count(writer, "require") == load.transfer_count
    assert "No problem found" in cluster.run_admin_command("verify")


def test_storage_nodes_finish_the_doubling_of_a_killed_command(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.query(CREATE_LOANS.format("loans"))
    kill_doubling_command(cluster, 2)
    wait_until(lambda: cluster.query(COUNT_SHARDS) == [(2, 3)], "all nodes have shards", 300)
    with cluster.connect() as writer:
        check_totals(writer, "loans")
