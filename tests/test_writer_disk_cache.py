"""The writer's disk cache returns each page as it was last written out, or nothing."""

import pytest

from harness.cluster import run_program, wait_until
from harness.ledger import QUERIES, load_ledger, run_write_mix
from harness.pages import get_disk_cache_statistic

LOAN_COUNT = 100_000
PAGE_BYTES = 8192


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """The cache has fewer extents than the ledger and the catalogs, so some are replaced."""
    return start_module_cluster(
        "--store-latency-ms=0..2",
        "--set=shared_buffers=2MB",
        "--set=lakeshared.disk_cache_size=64MB",
    )


def test_ledger_stays_exact_while_the_files_are_rolled_back_corrupted_and_truncated(cluster):
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    paths = list((cluster.get_node("writer1").data_directory / "pgdata/disk_cache").iterdir())

    def check_ledger_after_hits():
        expected_count = get_disk_cache_statistic(cluster, "hits") + 3000
        wait_until(
            lambda: get_disk_cache_statistic(cluster, "hits") > expected_count, "the cache has hits"
        )
        for columnar in ["off", "require"]:
            with cluster.connect(columnar=columnar) as connection:
                assert connection.execute(QUERIES["reconciliation"]).fetchone() == (0,)

    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--time=600") as write_mix:
        check_ledger_after_hits()
        old_contents = {path: path.read_bytes() for path in paths}
        check_ledger_after_hits()
        for path, content in old_contents.items():
            path.write_bytes(content)
        check_ledger_after_hits()
        for path in paths:
            content = bytearray(path.read_bytes())
            # Each page moves by one position, or gets a wrong bit in its first tuple.
            middle = len(content) // PAGE_BYTES // 2 * PAGE_BYTES
            del content[middle : middle + PAGE_BYTES]
            for offset in range(PAGE_BYTES - 20, middle, PAGE_BYTES):
                content[offset] ^= 1
            with path.open("r+b") as file:
                file.write(content)
        check_ledger_after_hits()
        cluster.query("VACUUM loans")
        for path in paths:
            path.write_bytes(b"")
        check_ledger_after_hits()
        assert write_mix.is_running()
    run_program("pg_amcheck", "--install-missing", "--heapallindexed", "-s", "public", cluster.dsn)


def test_cached_pages_do_not_return_after_a_truncation(cluster):
    sum_randomly = """SELECT sum((SELECT version FROM notes WHERE id = step * 7919 % 20000))
                      FROM generate_series(1, 20000) step"""
    with cluster.connect(columnar="off") as connection:
        connection.execute(
            """CREATE TABLE notes (id int PRIMARY KEY, version int, padding text)
               WITH (autovacuum_enabled = off)"""
        )

        def is_table_cached(version):
            miss_count = get_disk_cache_statistic(cluster, "misses")
            assert connection.execute(sum_randomly).fetchone() == (20000 * version,)
            return get_disk_cache_statistic(cluster, "misses") < miss_count + 1000

        def is_table_truncated():
            # By default, VACUUM keeps the dead items of a page that an earlier run found pinned.
            connection.execute("VACUUM (INDEX_CLEANUP on) notes")
            return connection.execute("SELECT pg_relation_size('notes')").fetchone() == (0,)

        for version in [1, 2]:
            # COPY extends the table by more blocks than it writes.
            with connection.cursor().copy("COPY notes FROM STDIN") as copy:
                copy.write("".join(f"{key}\t{version}\t{'x' * 300}\n" for key in range(20000)))
            assert connection.execute("SELECT count(*) FROM notes").fetchone() == (20000,)
            wait_until(lambda version=version: is_table_cached(version), "the table is cached")
            connection.execute("DELETE FROM notes")
            wait_until(is_table_truncated, "the table is truncated")


def test_checkpoint_leaves_a_cached_page_to_its_eviction(start_cluster):
    cluster = start_cluster(
        "--set=shared_buffers=4MB",
        "--set=lakeshared.disk_cache_size=256MB",
        "--set=autovacuum=off",
        "--set=bgwriter_lru_maxpages=0",
    )
    sum_randomly = """SELECT sum((SELECT version FROM notes WHERE id = step * 7919 % 20000))
                      FROM generate_series(1, 20000) step"""
    list_buffers = """SELECT bufferid, isdirty FROM pg_buffercache
                      WHERE relfilenode = pg_relation_filenode('notes')
                        AND relforknumber = 0 AND relblocknumber = 0"""
    with cluster.connect(columnar="off") as connection:
        connection.execute(
            """CREATE EXTENSION pg_buffercache;
               CREATE TABLE notes (id int PRIMARY KEY, version int, padding text)
               WITH (fillfactor = 90);
               INSERT INTO notes SELECT id, 1, repeat('x', 300) FROM generate_series(0, 19999) id"""
        )

        def is_table_cached():
            miss_count = get_disk_cache_statistic(cluster, "misses")
            assert connection.execute(sum_randomly).fetchone() == (20000,)
            return get_disk_cache_statistic(cluster, "misses") < miss_count + 20

        wait_until(is_table_cached, "the table is cached")
        # This caches the catalog rows, whose reads could otherwise evict the page.
        connection.execute(list_buffers)
        connection.execute("UPDATE notes SET version = 2 WHERE id = 0")
        connection.execute("CHECKPOINT")
        [(buffer_id, is_dirty)] = connection.execute(list_buffers)
        assert is_dirty
        evict_sql = f"SELECT pg_buffercache_evict({buffer_id})"
        wait_until(lambda: connection.execute(evict_sql).fetchone()[0], "the page is evicted")
        assert connection.execute(sum_randomly).fetchone() == (20001,)
