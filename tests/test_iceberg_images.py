"""Iceberg snapshots do not reuse an image that would expose or misrepresent values."""

import pytest
from pyarrow.parquet import read_table

from harness.iceberg import open_table


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--store-latency-ms=0..2", "--readers=1", "--set=autovacuum=off")


def publish_table(cluster, name):
    cluster.run_admin_command("iceberg", "publish", name)
    return open_table(cluster, name)


def read_stored_notes(table):
    """Ignores position deletes."""
    paths = [task.file.file_path for task in table.scan().plan_files()]
    files = [read_table(table.io.new_input(path).open()) for path in paths]
    return {note for file in files for note in file["note"].to_pylist()}


@pytest.mark.parametrize("ending", ["ROLLBACK", "SELECT", "DELETE FROM {} WHERE id = 0; COMMIT"])
def test_files_have_no_row_that_was_never_visible(cluster, ending):
    name = f"loans_{ending.split()[0].lower()}"
    cluster.query(f"CREATE TABLE {name} AS SELECT generate_series(1, 1000) AS id, 'kept' AS note")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; INSERT INTO {name} VALUES (0, 'hidden'); {ending.format(name)}")
        cluster.query(f"INSERT INTO {name} VALUES (1001, 'kept')")
        cluster.flush(image_all_stripes=True)
        table = publish_table(cluster, name)
    assert read_stored_notes(table) == {"kept"}
    assert table.scan().to_arrow().num_rows == 1001


def test_text_that_becomes_bpchar_loses_its_padding(cluster):
    cluster.query("CREATE TABLE retyped AS SELECT unnest('{\"late \",paid}'::text[]) AS status")
    cluster.flush(image_all_stripes=True)
    cluster.query("ALTER TABLE retyped ALTER status TYPE bpchar")
    statuses = publish_table(cluster, "retyped").scan().to_arrow()["status"].to_pylist()
    assert sorted(statuses) == ["late", "paid"]


def test_later_column_does_not_read_a_further_column_of_a_partition(cluster):
    cluster.query(
        """CREATE TABLE payments (id int) PARTITION BY RANGE (id);
        CREATE TABLE staged AS SELECT generate_series(1, 100) AS id, 7 AS batch_id"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.query(
        "ALTER TABLE staged DROP batch_id; ALTER TABLE payments ATTACH PARTITION staged DEFAULT"
    )
    snapshot_id = publish_table(cluster, "payments").current_snapshot().snapshot_id
    cluster.query("ALTER TABLE payments ADD reversal_id int")
    table = publish_table(cluster, "payments")
    assert table.scan("reversal_id = 7", snapshot_id=snapshot_id).to_arrow().num_rows == 0
