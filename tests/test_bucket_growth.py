"""The bucket's size follows the data's, and not the volume of writes."""

from contextlib import suppress

import pytest

from harness.cluster import list_paths, wait_until

REIMAGE_PERCENT = 5
MAX_JITTER = 1.4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        "--store-latency-ms=0..2",
        "--retention=2s",
        "--readers=1",
        "--config=shard_map.shard_count=1",
        "--config=shard_map.blocks_per_stripe=64",
        "--config=storage.flush_interval=500ms",
        "--config=storage.flush_size_mib=1",
        f"--config=storage.reimage_percent={REIMAGE_PERCENT}",
    )


def test_rarely_changed_stripe_keeps_a_bounded_size_of_log_files(cluster):
    cluster.query(
        """CREATE TABLE loans WITH (autovacuum_enabled = off)
            AS SELECT generate_series(1, 50000) AS id;
        CREATE TABLE events (id uuid, parent_id uuid)"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.query("DELETE FROM loans WHERE id = 1")
    batch_count, row_count = 12, 30_000
    for _ in range(batch_count):
        cluster.query(
            f"""TRUNCATE events; INSERT INTO events
            SELECT gen_random_uuid(), gen_random_uuid() FROM generate_series(1, {row_count})"""
        )
    cluster.flush()
    [(data_bytes,)] = cluster.query("SELECT sum(pg_database_size(oid))::int8 FROM pg_database")
    max_bytes = 2 * MAX_JITTER * REIMAGE_PERCENT / 100 * data_bytes
    assert batch_count * row_count * 32 > 2 * max_bytes

    def is_within_bound():
        with suppress(FileNotFoundError):
            paths = list_paths(cluster.bucket_directory, "shards/*/log/*")
            return sum(path.stat().st_size for path in paths) <= max_bytes
        return False

    cluster.wait_for_deletion(is_within_bound, "the log files are within their bound")


@pytest.mark.xfail(reason="a pin keeps the history of every later LSN", strict=False)
def test_reader_snapshot_keeps_no_image_that_was_written_and_replaced_after_it(cluster):
    cluster.query("CREATE TABLE balances AS SELECT 0 AS amount")
    with cluster.connect_to_reader() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE balances")
        cluster.flush(image_all_stripes=True)
        visible_paths = set(cluster.list_parquet_files("balances"))
        cluster.query("UPDATE balances SET amount = 1")
        cluster.flush(image_all_stripes=True)
        later_paths = set(cluster.list_parquet_files("balances")) - visible_paths
        cluster.query("UPDATE balances SET amount = 2")
        cluster.flush(image_all_stripes=True)
        wait_until(
            lambda: not all(path.exists() for path in later_paths), "an image is deleted", 12
        )
        assert connection.execute("TABLE balances").fetchall() == [(0,)]
