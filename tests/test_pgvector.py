"""pgvector, built against unpatched headers by scripts/build-extension.sh, with tiny caches."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import harness.cluster
from harness.suites import (
    REGRESSION_DRIVER,
    TINY_CACHES,
    copy_suite,
    create_public_directory,
    run_suite,
)

PGVECTOR_DIRECTORY = Path(
    os.environ.get("LAKESHARED_PGVECTOR", harness.cluster.REPOSITORY_ROOT / "build" / "pgvector")
)
INSERT_ITEMS = """
    INSERT INTO {table} SELECT id,
        ARRAY(SELECT hashint8(id * 1000 + axis) %% 1000 FROM generate_series(1, 256) axis)
    FROM generate_series(%s::int8, %s) id
"""
# With these search settings, both methods find an indexed vector from itself almost always.
SEARCH_SETTINGS = "SET enable_seqscan = off; SET hnsw.ef_search = 200; SET ivfflat.probes = 3"
INDEXES = {
    "hnsw": "hnsw (embedding vector_l2_ops) WITH (m = 12, ef_construction = 32)",
    "ivfflat": "ivfflat (embedding vector_l2_ops) WITH (lists = 20)",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A cluster that runs from a copy of the release tree with pgvector installed."""
    with create_public_directory() as directory, pytest.MonkeyPatch.context() as patch:
        shutil.copytree(harness.cluster.DIST_DIRECTORY, directory, dirs_exist_ok=True)
        for name in ["lib", "share"]:
            shutil.copytree(PGVECTOR_DIRECTORY / name, directory / name, dirs_exist_ok=True)
        patch.setattr(harness.cluster, "DIST_DIRECTORY", directory)
        # Autovacuum would change a graph between two searches that must be equal.
        cluster = start_module_cluster(*TINY_CACHES, "--set=autovacuum=off")
        cluster.query("CREATE EXTENSION vector")
        yield cluster
        cluster.stop()


def search_neighbors(cluster, table):
    """Returns the IDs of the five nearest items for a sample of the items, by ID."""
    sql = f"""
        SELECT id, ARRAY(SELECT id FROM {table} ORDER BY embedding <-> item.embedding LIMIT 5)
        FROM {table} item WHERE id % 53 = 0"""
    with cluster.connect() as connection:
        connection.execute(SEARCH_SETTINGS)
        assert f"using {table}_index" in str(connection.execute(f"EXPLAIN {sql}").fetchall())
        return dict(connection.execute(sql).fetchall())


def assert_items_are_indexed(neighbors):
    found_ids = [item_id for item_id, ids in neighbors.items() if ids[0] == item_id]
    assert len(found_ids) >= 0.9 * len(neighbors) > 0


def test_regression_suite(cluster):
    with copy_suite(PGVECTOR_DIRECTORY / "test") as directory:
        names = sorted(path.stem for path in directory.glob("sql/*.sql"))
        arguments = ["--load-extension=vector", *names]
        assert run_suite(cluster, REGRESSION_DRIVER, directory, arguments, names) == {}


@pytest.mark.parametrize("method", INDEXES)
def test_index_survives_eviction_and_restart(cluster, method):
    table = f"{method}_items"
    insert_items = INSERT_ITEMS.format(table=table)
    cluster.query(f"CREATE TABLE {table} (id int, embedding vector(256))")
    cluster.query(insert_items, [1, 4000])
    cluster.query(f"CREATE INDEX {table}_index ON {table} USING {INDEXES[method]}")
    is_evicted = f"SELECT pg_relation_size('{table}_index') > pg_size_bytes('4MB')"
    assert cluster.query(is_evicted) == [(True,)]
    cluster.flush(image_all_stripes=True)

    cluster.query(f"DELETE FROM {table} WHERE id > 3990")
    cluster.query(f"VACUUM {table}")
    with ThreadPoolExecutor() as executor:
        id_ranges = [[4001, 4100], [4101, 4200]]
        list(executor.map(lambda id_range: cluster.query(insert_items, id_range), id_ranges))
    neighbors = search_neighbors(cluster, table)
    assert_items_are_indexed(neighbors)

    cluster.restart_from_empty_disks()
    assert search_neighbors(cluster, table) == neighbors
    cluster.query(insert_items, [4201, 4250])
    assert_items_are_indexed(search_neighbors(cluster, table))
    checksum = f"SELECT md5(string_agg(embedding::text, '' ORDER BY id)) FROM {table}"
    with cluster.connect(columnar="require") as columns, cluster.connect(columnar="off") as pages:
        assert columns.execute(checksum).fetchall() == pages.execute(checksum).fetchall()
