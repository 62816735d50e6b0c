"""A query whose rows do not fit on scan nodes, and cannot spill, takes the row path."""

import pytest
from psycopg import errors

from harness.differential.compare import list_columnar_scans

ROW_COUNT = 20_000
# All rows have the same join key, so no partitioning splits them.
SKEWED_SQL = """SELECT count(*) FROM loans a
    WHERE EXISTS (SELECT FROM loans b WHERE b.state = a.state AND b.memo || a.id <> a.memo)"""


def test_a_join_key_beyond_the_nodes_memory_takes_the_row_path(start_cluster):
    cluster = start_cluster(
        "--readers=0",
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=scan.query_memory_mib=16",
    )
    cluster.query(f"""CREATE TABLE loans AS
        SELECT id, 1 AS state, repeat(md5(id::text), 50) AS memo
        FROM generate_series(1, {ROW_COUNT}) id; ANALYZE loans""")
    with cluster.connect(columnar="prefer") as session:
        assert session.execute(SKEWED_SQL).fetchall() == [(ROW_COUNT,)]
        assert "memory limit" in list_columnar_scans(session, SKEWED_SQL)[0]["Row Path Reason"]
        session.execute("SET lakeshared.scan_memory_limit = '16MB'")
        with pytest.raises(errors.InsufficientResources, match="memory limit"):
            session.execute(SKEWED_SQL)


@pytest.mark.parametrize("storage", ["MAIN", "EXTERNAL"])
def test_own_writes_stay_compressed_or_count_for_the_nodes_memory(start_cluster, storage):
    cluster = start_cluster(
        "--readers=0", "--scan-nodes=1", "--config=scan.total_query_memory_mib=128"
    )
    cluster.query(f"""CREATE TABLE loans (id int, contract text STORAGE {storage});
        INSERT INTO loans SELECT generate_series(1, 100000); ANALYZE loans""")
    sql = "SELECT count(*), max(length(contract)) FROM loans WHERE contract LIKE '%1;%'"
    with cluster.connect(columnar="prefer") as session, session.transaction():
        session.execute("UPDATE loans SET contract = repeat(id % 10 || ';', 48000) WHERE id <= 500")
        assert session.execute(sql).fetchall() == [(50, 96000)]
        reason = list_columnar_scans(session, sql)[0].get("Row Path Reason", "")
        assert ("PostgreSQL has sent" in reason) == bool(reason) == (storage == "EXTERNAL")
