"""No snapshot from before a change by pg_surgery sees that change."""

import pytest
from psycopg import errors

ROW_COUNT = 300_000
COUNT = "SELECT count(*) FROM loans"
KILL = "SELECT heap_force_kill('loans', ARRAY[tid '(0,1)'])"
CONFLICT = 'pg_surgery changed "loans"'


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1", "--scan-nodes=1")
    cluster.query("CREATE EXTENSION pg_surgery; CREATE TABLE fees AS SELECT 1 AS id")
    return cluster


@pytest.fixture
def session(cluster):
    cluster.query(f"""DROP TABLE IF EXISTS loans;
        CREATE TABLE loans WITH (autovacuum_enabled = off) AS
            SELECT generate_series(1, {ROW_COUNT}) AS id;
        CREATE INDEX ON loans (id); ANALYZE loans""")
    with cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("is_own_change", [False, True])
@pytest.mark.parametrize(
    ("change", "new_count"),
    [(KILL, ROW_COUNT - 2), (KILL.replace("kill", "freeze").replace("0,1", "0,2"), ROW_COUNT)],
    ids=["kill", "freeze"],
)
def test_older_snapshot_is_refused_on_every_path(
    cluster, session, change, new_count, is_own_change
):
    with cluster.connect() as holder, cluster.connect_to_reader() as reader:
        # The snapshot keeps the deleted row for heap_force_freeze.
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.query("DELETE FROM loans WHERE id = 2")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        [(lsn,)] = session.execute("SELECT lakeshared.snapshot_lsn()")
        assert {session.execute(COUNT).fetchone() for _ in range(4)} == {(ROW_COUNT - 1,)}
        (session if is_own_change else holder).execute(change)
        for mode in ["prefer", "off"]:
            session.execute(f"SET lakeshared.columnar = {mode}")
            for sql in [COUNT, f"{COUNT} WHERE id < 3", f"INSERT INTO fees {COUNT}"]:
                with (
                    pytest.raises(errors.SerializationFailure, match=CONFLICT),
                    session.transaction(),
                ):
                    session.execute(sql)
        assert session.execute("TABLE fees").fetchall() == [(1,)]
        with (
            pytest.raises(errors.SerializationFailure, match=CONFLICT),
            session.cursor().copy("COPY loans TO STDOUT") as copy,
        ):
            list(copy)
        session.execute("ROLLBACK")
        for connection in [session, reader]:
            for mode in ["prefer", "off"]:
                connection.execute(f"SET lakeshared.columnar = {mode}")
                assert connection.execute(COUNT).fetchall() == [(new_count,)]
        reader.execute(f"SET lakeshared.as_of = '{lsn}'")
        assert reader.execute(COUNT).fetchall() == [(ROW_COUNT - 1,)]


def test_running_cursor_is_refused(cluster, session):
    session.execute("SET lakeshared.columnar = off")
    session.execute("BEGIN; DECLARE ids CURSOR FOR TABLE loans; FETCH ids")
    cluster.query(KILL.replace("0,1", "9,1"))
    with pytest.raises(errors.SerializationFailure, match=CONFLICT):
        session.execute("FETCH ALL ids")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT heap_force_kill('loans', ARRAY(SELECT ctid FROM loans WHERE id % 1000 = 0))",
        """SELECT heap_force_kill('loans', ARRAY[ctid])
            FROM (SELECT ctid FROM loans WHERE id % 1000 = 0 ORDER BY -id) AS sorted""",
        """DO $$ DECLARE row_id tid; BEGIN
            FOR row_id IN SELECT ctid FROM loans WHERE id % 1000 = 0 ORDER BY -id LOOP
                PERFORM heap_force_kill('loans', ARRAY[row_id]);
            END LOOP;
        END $$""",
    ],
    ids=["subquery", "scan", "loop"],
)
def test_query_can_supply_the_tids_of_its_own_changes(session, statement):
    """The sort releases the scan's buffers, which pg_surgery must lock for cleanup."""
    session.execute(statement)
    assert session.execute(COUNT).fetchall() == [(ROW_COUNT - ROW_COUNT // 1000,)]
