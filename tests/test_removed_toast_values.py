"""Rewrites and index builds over recently dead rows whose TOAST values have been removed."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.features.checks import fetch_rows_if_imaged

# Each value has seven chunks, of which the first four fill a page.
SCHEMA = """
    DROP TABLE IF EXISTS notes;
    CREATE TABLE notes (id int PRIMARY KEY, amount int, body text);
    ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
    CREATE INDEX notes_digest ON notes (md5(body));
    INSERT INTO notes SELECT id, 0, repeat(id::text, 12000) FROM generate_series(1, 3) id"""
# `get_key` waits while another session holds advisory lock 1.
FUNCTIONS = """
    CREATE FUNCTION wait_for_lock() RETURNS void LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); PERFORM 1; END';
    CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM public.wait_for_lock(); RETURN id; END'"""
SORTING = "SET enable_indexscan = off"
PARALLEL_BUILD = "ALTER TABLE notes SET (parallel_workers = 2); SET maintenance_work_mem = '256MB'"
STATEMENTS = {
    "vacuum_full": ["VACUUM FULL notes", "VACUUM FULL notes"],
    "cluster_by_index": ["SET enable_sort = off", "CLUSTER notes USING notes_pkey"],
    "cluster_by_sort": [SORTING, "CLUSTER notes USING notes_pkey"],
    "cluster_by_value": [SORTING, "CLUSTER notes USING notes_digest"],
    "reindex": ["REINDEX TABLE notes"],
    "hash_index": ["CREATE INDEX ON notes USING hash (body)"],
    "partial_index": ["CREATE INDEX ON notes (id) WHERE body LIKE '%2'"],
    "whole_row_index": ["CREATE INDEX ON notes (hash_record(notes))"],
    "parallel_build": [PARALLEL_BUILD, "CREATE INDEX ON notes (length(body))"],
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1", "--set=autovacuum=off")
    cluster.query("CREATE EXTENSION pageinspect; CREATE EXTENSION pg_surgery")
    cluster.query("CREATE DATABASE other")
    cluster.query(FUNCTIONS)
    return cluster


@pytest.fixture
def writer(cluster):
    with cluster.connect(columnar="off") as connection:
        connection.execute(SCHEMA)
        yield connection


@pytest.fixture
def other_database(cluster):
    with closing(cluster.connect("other")) as connection:
        yield connection


def get_toast_table(connection):
    query = "SELECT reltoastrelid::regclass::text FROM pg_class WHERE oid = 'notes'::regclass"
    return connection.execute(query).fetchone()[0]


def count_tuples(connection, table, block):
    query = "SELECT count(t_xmin) FROM heap_page_items(get_raw_page(%s, %s))"
    return connection.execute(query, [table, block]).fetchone()[0]


def remove_first_value(writer, other_database):
    """`VACUUM` ignores a transaction of another database, but the xmin of a snapshot does not."""
    other_database.execute("BEGIN; SELECT pg_current_xact_id()")
    writer.execute("DELETE FROM notes WHERE id = 1")

    def vacuum_and_check():
        writer.execute("VACUUM (PROCESS_MAIN false) notes")
        return count_tuples(writer, get_toast_table(writer), 0) == 0

    wait_until(vacuum_and_check, "the deleted row's chunks are removed")
    assert count_tuples(writer, "notes", 0) == 3


def wait_for_blocked_session(cluster):
    query = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    wait_until(lambda: cluster.query(query), "a session waits for the advisory lock")


def destroy_first_chunk(connection):
    connection.execute(
        "SELECT heap_force_kill(%s::regclass, ARRAY['(0,1)'::tid])", [get_toast_table(connection)]
    )


def check_live_rows(cluster, value_length=12000):
    expected_rows = [(row_id, str(row_id) * value_length) for row_id in [2, 3]]
    query = "SELECT id, body FROM notes WHERE body LIKE '%' || id ORDER BY id"
    for connect in [cluster.connect, cluster.connect_to_reader]:
        with connect(columnar="off") as connection:
            assert connection.execute(query).fetchall() == expected_rows
    with cluster.connect() as connection:
        rows = wait_until(lambda: fetch_rows_if_imaged(connection, query), "notes has columns")
    assert rows == expected_rows


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_succeeds_after_the_horizon_moves_backwards(
    cluster, writer, other_database, name
):
    remove_first_value(writer, other_database)
    for statement in STATEMENTS[name]:
        writer.execute(statement)
    check_live_rows(cluster)


def test_cluster_succeeds_if_a_later_version_has_an_older_xmax(cluster, writer, other_database):
    """Both versions of the row share a value, whose first page `CLUSTER` itself prunes."""
    writer.execute("BEGIN; SELECT pg_current_xact_id()")
    other_database.execute("BEGIN; SELECT pg_current_xact_id()")
    writer.execute("SAVEPOINT step; UPDATE notes SET amount = 1 WHERE id = 1; RELEASE step")
    writer.execute("DELETE FROM notes WHERE id = 1; COMMIT")
    writer.execute(f"{SORTING}; CLUSTER notes USING notes_pkey")
    check_live_rows(cluster)


def test_cluster_succeeds_if_the_horizon_advances_meanwhile(cluster, writer, other_database):
    """The index expression pauses `CLUSTER`, and takes a snapshot that lets it prune more."""
    writer.execute("CREATE INDEX notes_key ON notes (get_key(id))")
    with ThreadPoolExecutor(1) as pool, closing(cluster.connect()) as old_session:
        old_session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        old_session.execute("SELECT pg_advisory_xact_lock(1)")
        writer.execute("DELETE FROM notes WHERE id = 1")
        other_database.execute("BEGIN; SELECT pg_current_xact_id()")
        rewrite = pool.submit(writer.execute, f"{SORTING}; CLUSTER notes USING notes_key")
        wait_for_blocked_session(cluster)
        other_database.execute("COMMIT")
        old_session.execute("COMMIT")
        rewrite.result()
    check_live_rows(cluster)


def test_rewrites_succeed_after_one_drops_the_toast_table(cluster, writer, other_database):
    writer.execute(
        """DROP TABLE notes;
        CREATE TABLE notes (id int, body varchar(400) STORAGE EXTERNAL, padding text STORAGE PLAIN);
        INSERT INTO notes SELECT id, repeat(id::text, 400), repeat('p', 2000)
        FROM generate_series(1, 3) id;
        ALTER TABLE notes DROP padding"""
    )
    toast_table = get_toast_table(writer)
    other_database.execute("BEGIN; SELECT pg_current_xact_id()")
    writer.execute("DELETE FROM notes WHERE id = 1")

    def vacuum_and_check():
        writer.execute("VACUUM (PROCESS_MAIN false) notes")
        return count_tuples(writer, toast_table, 0) == 2

    wait_until(vacuum_and_check, "the deleted row's chunk is removed")
    for _ in range(2):
        writer.execute("VACUUM FULL notes")
        assert get_toast_table(writer) == "-"
    check_live_rows(cluster, value_length=400)


def test_brin_range_is_summarized_later(writer, other_database):
    writer.execute("CREATE INDEX notes_lengths ON notes USING brin (length(body))")
    writer.execute("SELECT brin_desummarize_range('notes_lengths', 0)")
    remove_first_value(writer, other_database)
    summarize = "SELECT brin_summarize_new_values('notes_lengths')"
    assert writer.execute(summarize).fetchall() == [(0,)]
    other_database.execute("ROLLBACK")
    wait_until(lambda: writer.execute(summarize).fetchall() == [(1,)], "the range is summarized")
    writer.execute("SET enable_seqscan = off")
    query = "SELECT id FROM notes WHERE length(body) = 12000 ORDER BY id"
    assert writer.execute(query).fetchall() == [(2,), (3,)]


def test_vacuum_summarizes_a_row_that_loses_its_value_meanwhile(cluster, writer):
    writer.execute(
        """INSERT INTO notes SELECT id, 0, '' FROM generate_series(4, 600) id;
        CREATE INDEX notes_lengths ON notes USING brin (get_key(id), length(body))
            WITH (pages_per_range = 1);
        SELECT brin_desummarize_range('notes_lengths', 0)"""
    )
    toast_table = get_toast_table(writer)

    def vacuum_and_check():
        deleter.execute(f"VACUUM {toast_table}")
        return count_tuples(deleter, toast_table, 0) == 0

    with ThreadPoolExecutor(1) as pool, closing(cluster.connect()) as deleter:
        deleter.execute("SELECT pg_advisory_lock(1)")
        vacuum = pool.submit(writer.execute, "VACUUM notes")
        wait_for_blocked_session(cluster)
        deleter.execute("DELETE FROM notes WHERE id = 1")
        wait_until(vacuum_and_check, "the deleted row's chunks are removed")
        deleter.execute("SELECT pg_advisory_unlock(1)")
        vacuum.result()


def test_summarization_reports_a_corrupt_value_of_a_live_row(writer):
    writer.execute("CREATE INDEX notes_lengths ON notes USING brin (length(body))")
    writer.execute("SELECT brin_desummarize_range('notes_lengths', 0)")
    destroy_first_chunk(writer)
    with pytest.raises(errors.DataCorrupted, match="chunk number"):
        writer.execute("SELECT brin_summarize_new_values('notes_lengths')")


@pytest.mark.parametrize("definition", ["(id) WHERE body IS NOT NULL", "(md5(body)) WHERE id > 1"])
def test_index_that_does_not_read_the_value_stays_usable(writer, other_database, definition):
    writer.execute(f"CREATE INDEX notes_partial ON notes {definition}")
    remove_first_value(writer, other_database)
    writer.execute("REINDEX INDEX notes_partial")
    query = "SELECT indcheckxmin FROM pg_index WHERE indexrelid = 'notes_partial'::regclass"
    assert writer.execute(query).fetchall() == [(False,)]


def test_cluster_sorts_deleted_rows_whose_key_is_inline(cluster, writer):
    """An unsorted version would stay in memory until the sort returns its successor."""
    with cluster.connect(columnar="off") as old_session:
        old_session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("DELETE FROM notes WHERE id = 3")
        writer.execute(f"{SORTING}; CLUSTER notes USING notes_pkey")
        rows = old_session.execute("SELECT id FROM notes ORDER BY ctid").fetchall()
    assert rows == [(1,), (2,), (3,)]


@pytest.mark.parametrize("name", STATEMENTS)
def test_older_snapshot_keeps_a_deleted_row_and_its_value(cluster, writer, name):
    with cluster.connect(columnar="off") as old_session:
        old_session.execute("SET enable_seqscan = off")
        old_session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute("DELETE FROM notes WHERE id = 1")
        for statement in STATEMENTS[name]:
            writer.execute(statement)
        query = "SELECT id, body FROM notes WHERE md5(body) = md5(repeat('1', 12000))"
        assert "notes_digest" in str(old_session.execute(f"EXPLAIN {query}").fetchall())
        assert old_session.execute(query).fetchall() == [(1, "1" * 12000)]


@pytest.mark.parametrize("name", STATEMENTS)
def test_corrupt_value_of_a_live_row_is_reported(writer, name):
    destroy_first_chunk(writer)
    writer.execute("BEGIN; DELETE FROM notes WHERE id = 1; ROLLBACK")
    with pytest.raises(errors.DataCorrupted, match="chunk number"):
        for statement in STATEMENTS[name]:
            writer.execute(statement)


@pytest.mark.parametrize(
    "statements",
    [["VACUUM FULL notes"], ["REINDEX TABLE notes"], [PARALLEL_BUILD, "REINDEX TABLE notes"]],
    ids=["vacuum_full", "reindex", "parallel_reindex"],
)
def test_corrupt_value_of_a_deleted_row_is_reported_to_older_snapshots(cluster, writer, statements):
    with closing(cluster.connect(columnar="off")) as old_session:
        old_session.execute("SET enable_seqscan = off")
        old_session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        destroy_first_chunk(writer)
        writer.execute("DELETE FROM notes WHERE id = 1")
        for statement in statements:
            writer.execute(statement)
        assert old_session.execute("SELECT count(*) FROM notes").fetchall() == [(3,)]
        with pytest.raises(errors.DataCorrupted, match="chunk number"):
            old_session.execute("SELECT id FROM notes WHERE md5(body) = md5(repeat('1', 12000))")
