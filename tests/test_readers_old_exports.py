"""Every reader imports an open snapshot, also after retention has passed it."""

import pytest
from psycopg import errors

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
TOTAL = "SELECT sum(balance) FROM loans"


@pytest.fixture(scope="module", params=["1s", "5s"], ids=["archives", "no-archives"])
def cluster(start_module_cluster, request):
    return start_module_cluster(
        "--store-latency-ms=0..2",
        "--readers=2",
        "--log-nodes=1",
        "--storage-nodes=1",
        "--scan-nodes=1",
        "--retention=5s",
        f"--config=storage.manifest_window={request.param}",
        "--config=storage.flush_interval=500ms",
    )


def replace_images(cluster):
    """Returns once retention has passed all earlier versions of the table `loans`."""
    cluster.query("UPDATE loans SET balance = balance + 1")
    cluster.flush(image_all_stripes=True)
    [(lsn,)] = cluster.query("SELECT lakeshared.snapshot_lsn()::text")
    query = "SELECT oldest_lsn > %s FROM lakeshared.history WHERE kind = 'retention'"
    cluster.wait_for_deletion(lambda: cluster.query(query, [lsn])[0][0], f"{lsn} has expired")


@pytest.mark.parametrize("uses_as_of", [False, True])
def test_import_outside_retention_outlasts_its_exporter(cluster, uses_as_of):
    cluster.query(
        """DROP TABLE IF EXISTS loans;
        CREATE TABLE loans AS SELECT generate_series(1, 1000) AS id, 100 AS balance"""
    )
    with (
        cluster.connect_to_reader(name="reader1") as holder,
        cluster.connect_to_reader(name="reader1") as exporter,
        cluster.connect_to_reader(name="reader2") as importer,
    ):
        holder.execute(BEGIN)
        [(lsn,)] = holder.execute("SELECT lakeshared.snapshot_lsn()::text")
        if uses_as_of:
            exporter.execute(f"SET lakeshared.as_of = '{lsn}'")
        exporter.execute(BEGIN)
        [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
        holder.execute("COMMIT")
        replace_images(cluster)
        importer.execute(BEGIN)
        importer.execute(f"SET TRANSACTION SNAPSHOT '{name}'")
        exporter.execute("COMMIT")
        replace_images(cluster)
        for columnar in ["off", "require"]:
            importer.execute(f"SET LOCAL lakeshared.columnar = {columnar}")
            assert importer.execute(TOTAL).fetchone() == (100_000,)
        importer.execute("COMMIT")
        importer.execute(f"SET lakeshared.as_of = '{lsn}'")
        with pytest.raises(errors.SnapshotTooOld):
            importer.execute(TOTAL)
