"""The history checker's reads use the path that they are meant to check."""

import pytest

from faults.schema import COLUMNAR_SETTINGS, CREATE_TABLES, build_read


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    cluster.query(CREATE_TABLES)
    for table in ("entries", "recent_entries"):
        cluster.query(f"INSERT INTO {table} SELECT 1, generate_series(1, 100)")


@pytest.mark.parametrize(
    "path", [path for path, setting in COLUMNAR_SETTINGS.items() if setting == "require"]
)
def test_columnar_reads_take_no_row_path(writer, path):
    settings, _, statement = build_read(path, [1, 2]).rpartition(";")
    writer.execute(settings)
    plan = "\n".join(line for (line,) in writer.execute(f"EXPLAIN ANALYZE {statement}"))
    assert "ColumnarScan" in plan
    assert "Row Path Reason" not in plan and "Seq Scan" not in plan
