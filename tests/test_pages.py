"""A page that leaves shared buffers comes back from storage with everything PostgreSQL needs."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness.cluster import run_program, wait_until
from harness.ledger import QUERIES, load_ledger, run_write_mix
from harness.pages import list_pages_changed_by_eviction
from harness.writer import pause_processes, wait_for_wait_event

EXTENSIONS = ["amcheck", "bloom", "pageinspect", "pg_buffercache", "pg_prewarm", "pg_visibility"]
ALL_VISIBLE_PAGE_FLAG = 4
SPECULATIVE_TOKEN_OFFSET = 0xFFFE

# The column, the access method, and a predicate that the index can evaluate.
INDEXES = [
    ("number", "btree", "number BETWEEN 100 AND 4000"),
    ("label", "hash", "label = md5('77')"),
    ("tags", "gin", "tags @> ARRAY[7]"),
    ("location", "gist", "location <@ box '(10,10),(400,400)'"),
    ("path", "spgist", "path ^@ 'a'"),
    ("serial_number", "brin", "serial_number BETWEEN 5000 AND 25000"),
    ("code", "bloom", "code = 12"),
]


def start_pages_cluster(start, *options):
    """Autovacuum is off, so that only the test pins buffers and sets visibility bits."""
    cluster = start("--set=autovacuum=off", "--set=max_prepared_transactions=4", *options)
    for extension in EXTENSIONS:
        cluster.query(f"CREATE EXTENSION {extension}")
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_pages_cluster(start_module_cluster, "--set=shared_buffers=32MB")


@pytest.fixture(scope="module")
def tiny_cluster(start_module_cluster):
    return start_pages_cluster(
        start_module_cluster,
        "--set=shared_buffers=2MB",
        "--set=lakeshared.relation_cache_entries=20",
        "--set=lakeshared.written_lsn_slots=4096",
    )


@pytest.fixture
def connection(cluster):
    with cluster.connect(columnar="off") as connection:
        yield connection


def fetch_value(connection, sql):
    return connection.execute(sql).fetchone()[0]


def count_buffers(cluster, relation):
    sql = "SELECT count(*) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode(%s)"
    return cluster.query(sql, [relation])[0][0]


def evict_relation(cluster, relation, pinned_count=0):
    """Evicts all but `pinned_count` buffers. A background process can pin one briefly."""
    sql = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
             WHERE relfilenode = pg_relation_filenode(%s)"""

    def try_eviction():
        cluster.query(sql, [relation])
        return count_buffers(cluster, relation) <= pinned_count

    wait_until(try_eviction, f"{relation} is evicted")


def wait_for_event(connection, pid, event):
    sql = "SELECT 1 FROM pg_stat_get_activity(%s) WHERE wait_event = %s"
    wait_until(lambda: connection.execute(sql, [pid, event]).fetchall(), f"{pid} waits on {event}")


def pause_storage_nodes(cluster):
    return pause_processes(node.pid for node in cluster.list_nodes("storage"))


def test_command_ids_survive_eviction(cluster, connection):
    connection.execute("CREATE TABLE versions (id int, version int)")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO versions SELECT generate_series(1, 500), 0")
    for version in range(4):
        connection.execute(f"DECLARE cursor_{version} CURSOR FOR SELECT version FROM versions")
        connection.execute("SELECT FROM versions FOR UPDATE")
        connection.execute("UPDATE versions SET version = version + 1")
    with connection.cursor().copy("COPY versions FROM STDIN") as copy:
        copy.write("0\t99\n" * 300)
    connection.execute("DELETE FROM versions")
    sql = "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = "
    assert all(row[0] for row in connection.execute(sql + "pg_relation_filenode('versions')"))
    for version in range(4):
        assert connection.execute(f"FETCH ALL cursor_{version}").fetchall() == [(version,)] * 500
    connection.execute("COMMIT")
    assert cluster.query("SELECT count(*) FROM versions") == [(0,)]


def test_speculative_insertion_keeps_its_token(cluster, connection):
    connection.execute("""
        CREATE FUNCTION wait_for_lock(key int) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT pg_advisory_xact_lock_shared(1); SELECT key';
        CREATE TABLE upserts (key int PRIMARY KEY);
        CREATE INDEX ON upserts (wait_for_lock(key));
        SELECT pg_advisory_lock(1)""")
    with cluster.connect() as inserter, ThreadPoolExecutor() as executor:
        sql = "INSERT INTO upserts VALUES (1) ON CONFLICT (key) DO NOTHING"
        insertion = executor.submit(inserter.execute, sql)
        try:
            wait_for_event(connection, inserter.info.backend_pid, "advisory")
            evict_relation(cluster, "upserts", pinned_count=1)
            sql = "SELECT t_ctid::text FROM heap_page_items(get_raw_page('upserts', 0))"
            assert fetch_value(connection, sql).endswith(f",{SPECULATIVE_TOKEN_OFFSET})")
        finally:
            connection.execute("SELECT pg_advisory_unlock(1)")
        assert insertion.result().rowcount == 1
    evict_relation(cluster, "upserts")
    assert connection.execute("SELECT ctid::text, key FROM upserts").fetchall() == [("(0,1)", 1)]


def test_all_visible_flag_survives_eviction(cluster, connection):
    connection.execute("CREATE TABLE visible AS SELECT generate_series(1, 101) AS id")
    connection.execute("CREATE INDEX ON visible (id)")
    evict_relation(cluster, "visible")
    connection.execute("BEGIN")
    # The prefetched page stands for what a lagging storage node would return.
    connection.execute("SELECT pg_prewarm('visible', 'prefetch')")
    cluster.flush()
    cluster.query("VACUUM visible")
    evict_relation(cluster, "visible")
    flags = fetch_value(connection, "SELECT flags FROM page_header(get_raw_page('visible', 0))")
    assert flags & ALL_VISIBLE_PAGE_FLAG
    connection.execute("COMMIT")
    connection.execute("DELETE FROM visible WHERE id <= 50")
    assert cluster.query("SELECT * FROM pg_check_visible('visible')") == []
    connection.execute("SET enable_seqscan = off")
    assert fetch_value(connection, "SELECT count(id) FROM visible WHERE id > 0") == 51


def test_row_lock_clears_all_frozen_bit_in_storage(cluster):
    cluster.query("CREATE TABLE frozen AS SELECT generate_series(1, 100) AS id")
    cluster.query("VACUUM FREEZE frozen")
    cluster.query("CHECKPOINT")
    assert cluster.query("SELECT all_frozen FROM pg_visibility_map('frozen')") == [(True,)]
    cluster.query("SELECT FROM frozen WHERE id = 1 FOR SHARE")
    cluster.restart_from_empty_disks()
    assert cluster.query("SELECT * FROM pg_visibility_map('frozen')") == [(0, True, False)]
    assert cluster.query("SELECT * FROM pg_check_frozen('frozen')") == []


def test_vacuum_follows_btree_split_of_evicted_page(cluster, connection):
    connection.execute("""
        CREATE TABLE splits (id int);
        CREATE INDEX splits_index ON splits (id);
        INSERT INTO splits SELECT generate_series(10, 200000, 10);
        DELETE FROM splits WHERE id < 80000""")
    # Deleted index pages become reusable once their transaction ID horizon has passed.
    for _ in range(3):
        connection.execute("VACUUM (INDEX_CLEANUP on) splits")
        connection.execute("SELECT pg_current_xact_id()")
    connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
    connection.execute("DELETE FROM splits WHERE id > 150000 AND id % 20 = 0")
    index_size = fetch_value(connection, "SELECT pg_relation_size('splits_index')")
    with cluster.connect() as vacuum, cluster.connect() as reader, ThreadPoolExecutor() as executor:
        # An index-only scan pins a leaf, which stops VACUUM behind the reusable pages.
        reader.execute("BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off")
        reader.execute("DECLARE pin CURSOR FOR SELECT id FROM splits WHERE id > 100000 ORDER BY id")
        reader.execute("FETCH pin")
        result = executor.submit(vacuum.execute, "VACUUM (INDEX_CLEANUP on) splits")
        try:
            wait_for_event(connection, vacuum.info.backend_pid, "BufferPin")
            connection.execute("INSERT INTO splits SELECT generate_series(150001, 190000, 50)")
            assert fetch_value(connection, "SELECT pg_relation_size('splits_index')") == index_size
            evict_relation(cluster, "splits_index", pinned_count=1)
        finally:
            reader.execute("COMMIT")
        result.result()
    # After the heap pages become all-visible, an index-only scan counts any leftover entry.
    connection.execute("VACUUM splits")
    assert fetch_value(connection, "SELECT count(id) FROM splits WHERE id > 150000") == 2500 + 800


def test_stale_prefetch_is_not_used(cluster, connection):
    connection.execute("CREATE TABLE prefetched AS SELECT generate_series(1, 50000) AS id, 0 AS v")
    evict_relation(cluster, "prefetched")
    connection.execute("BEGIN")
    # This prefetches later blocks, which stay queued until the transaction ends.
    connection.execute("SELECT get_raw_page('prefetched', n) FROM generate_series(0, 63) n")
    sql = "SELECT count(*) FROM prefetched WHERE ctid >= '(64,0)' AND ctid < '(90,0)'"
    assert cluster.query(sql)[0][0] > 0
    cluster.query("DELETE FROM prefetched WHERE ctid >= '(64,0)' AND ctid < '(90,0)'")
    evict_relation(cluster, "prefetched")
    assert fetch_value(connection, sql) == 0


def test_parallel_scan_and_sparse_vacuum_visit_every_page(cluster, connection):
    connection.execute("CREATE TABLE sparse (id int PRIMARY KEY) WITH (fillfactor = 10)")
    connection.execute("INSERT INTO sparse SELECT generate_series(1, 100000)")
    deleted_ids = [*range(97, 90000, 97), *range(90001, 95000)]
    connection.execute("DELETE FROM sparse WHERE id = ANY (%s)", [deleted_ids])
    evict_relation(cluster, "sparse")
    connection.execute("VACUUM (INDEX_CLEANUP ON) sparse")
    evict_relation(cluster, "sparse")
    dead_item_sql = """SELECT count(*) FROM
        generate_series(0, pg_relation_size('sparse') / 8192 - 1) block,
        heap_page_items(get_raw_page('sparse', block)) WHERE lp_flags = 3"""
    assert fetch_value(connection, dead_item_sql) == 0

    evict_relation(cluster, "sparse")
    connection.execute("SET parallel_setup_cost = 0; SET enable_indexonlyscan = off")
    sql = "SELECT sum(id) FROM sparse"
    assert "Parallel Seq Scan" in str(connection.execute(f"EXPLAIN {sql}").fetchall())
    assert fetch_value(connection, sql) == sum(range(100001)) - sum(deleted_ids)


def test_sequence_neither_skips_on_eviction_nor_repeats_after_crash(cluster):
    cluster.query("CREATE SEQUENCE counter")
    for expected_value in range(1, 6):
        assert cluster.query("SELECT nextval('counter')") == [(expected_value,)]
        evict_relation(cluster, "counter")
    last_value = max(cluster.query("SELECT nextval('counter') FROM generate_series(1, 10)"))[0]
    cluster.restart_from_empty_disks()
    assert cluster.query("SELECT nextval('counter')")[0][0] > last_value


def test_copied_sequences_repeat_no_value_after_eviction_or_crash(cluster):
    """5 and 28 values together use up one WAL record, and 5 and 10 do not."""
    copy_actions = {"set_logged": "SET LOGGED", "start_with": "START WITH 9", "template": None}
    call_counts = {"eviction": 28, "crash": 10}

    def fetch_last_value(connection, name, call_count):
        sql = f"SELECT max(nextval('{name}')) FROM generate_series(1, {call_count})"
        return fetch_value(connection, sql)

    def create_sequences(connection, method):
        for fault in call_counts:
            persistence = "UNLOGGED" if method == "set_logged" else ""
            connection.execute(f"CREATE {persistence} SEQUENCE {method}_{fault}")
            fetch_last_value(connection, f"{method}_{fault}", 5)
            if copy_actions[method]:
                connection.execute(f"ALTER SEQUENCE {method}_{fault} {copy_actions[method]}")

    def fetch_last_values(fault, call_count):
        with cluster.connect("sequence_copy") as connection:
            names = [f"{method}_{fault}" for method in copy_actions]
            return {name: fetch_last_value(connection, name, call_count) for name in names}

    cluster.query("CREATE DATABASE sequence_template")
    with cluster.connect("sequence_template") as connection:
        connection.execute("CREATE EXTENSION pg_buffercache")
        create_sequences(connection, "template")
    cluster.query("CREATE DATABASE sequence_copy TEMPLATE sequence_template")
    with cluster.connect("sequence_copy") as connection:
        create_sequences(connection, "set_logged")
        create_sequences(connection, "start_with")
        old_values = fetch_last_values("eviction", call_counts["eviction"])
        old_values |= fetch_last_values("crash", call_counts["crash"])
        connection.execute("""SELECT pg_buffercache_evict(bufferid)
            FROM pg_buffercache JOIN pg_class USING (relfilenode) WHERE relname ~ '_eviction$'""")
    new_values = fetch_last_values("eviction", 1)
    cluster.restart_from_empty_disks()
    new_values |= fetch_last_values("crash", 1)
    assert [name for name, value in new_values.items() if value <= old_values[name]] == []


def test_truncated_relation_regrows_without_old_pages_or_visibility_bits(cluster):
    size_sql = "SELECT pg_relation_size('shrinking', f) FROM unnest('{main,fsm,vm}'::text[]) f"
    cluster.query("CREATE TABLE shrinking AS SELECT generate_series(1, 200000) AS id")
    cluster.query("VACUUM shrinking")
    cluster.query("CHECKPOINT")
    cluster.flush(image_all_stripes=True)
    cluster.query("DELETE FROM shrinking WHERE id > 1000")
    cluster.query("VACUUM shrinking")
    sizes = cluster.query(size_sql)
    assert sizes[0] == (5 * 8192,)
    cluster.restart_from_empty_disks()
    assert cluster.query(size_sql) == sizes

    with cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO shrinking SELECT -generate_series(1, 100000)")
        connection.execute("ROLLBACK")
    cluster.query("INSERT INTO shrinking VALUES (0)")
    sizes = cluster.query(size_sql)
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    assert cluster.query(size_sql) == sizes
    assert cluster.query("SELECT count(*), sum(id) FROM shrinking") == [(1001, 500500)]
    assert cluster.query("SELECT all_visible FROM pg_visibility_map_summary('shrinking')") == [(4,)]
    assert cluster.query("SELECT * FROM pg_check_visible('shrinking')") == []


def create_indexed_table(connection, definition):
    connection.execute(f"""CREATE {definition} (serial_number int, number int, label text,
                           tags int[], location point, path text, code int)""")


def insert_indexed_rows(connection, table, first_row, last_row):
    connection.execute(f"""
        INSERT INTO {table}
        SELECT n, n * 7919 % 10007, md5((n % 500)::text), ARRAY[n % 10, n % 1000, n],
               point(n * 31 % 997, n * 17 % 991), md5(n::text), n % 200
        FROM generate_series({first_row}, {last_row}) n""")


def create_all_indexes(connection, table, modifier=""):
    for column, method, _ in INDEXES:
        connection.execute(f"CREATE INDEX {modifier} ON {table} USING {method} ({column})")


def check_all_indexes(connection, table):
    """Compares each index with a sequential scan, and returns the results."""
    results = []
    for column, _, predicate in INDEXES:
        sql = f"SELECT count(*), sum(serial_number) FROM {table} WHERE {predicate}"
        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = on")
        plan = str(connection.execute(f"EXPLAIN {sql}").fetchall())
        assert f"{table}_{column}_idx" in plan
        index_result = connection.execute(sql).fetchone()
        connection.execute("SET enable_seqscan = on; SET enable_bitmapscan = off")
        connection.execute("SET enable_indexscan = off")
        assert connection.execute(sql).fetchone() == index_result, predicate
        assert index_result[0] > 0, predicate
        results.append(index_result)
    return results


@pytest.mark.parametrize("modifier", ["", "CONCURRENTLY"])
def test_every_index_type_with_tiny_caches(tiny_cluster, modifier):
    table = f"indexed{len(modifier)}"
    with tiny_cluster.connect(columnar="off") as connection:
        create_indexed_table(connection, f"TABLE {table}")
        insert_indexed_rows(connection, table, 1, 30000)
        create_all_indexes(connection, table, modifier)
        check_all_indexes(connection, table)
        insert_indexed_rows(connection, table, 30001, 34000)
        connection.execute(f"UPDATE {table} SET number = number + 1 WHERE number % 23 = 0")
        connection.execute(f"DELETE FROM {table} WHERE serial_number % 3 = 0 OR number > 8000")
        connection.execute(f"VACUUM {table}")
        insert_indexed_rows(connection, table, 34001, 35000)
        results = check_all_indexes(connection, table)
    tiny_cluster.restart_from_empty_disks()
    with tiny_cluster.connect(columnar="off") as connection:
        assert check_all_indexes(connection, table) == results
        connection.execute(f"SELECT bt_index_parent_check('{table}_number_idx', true, true)")


def test_copied_database_has_every_index_type_intact(cluster):
    cluster.query("CREATE DATABASE index_template")
    with cluster.connect("index_template", columnar="off") as connection:
        connection.execute("CREATE EXTENSION bloom")
        create_indexed_table(connection, "TABLE copied")
        insert_indexed_rows(connection, "copied", 1, 6000)
        create_all_indexes(connection, "copied")
        results = check_all_indexes(connection, "copied")
    cluster.query("CREATE DATABASE index_copy TEMPLATE index_template")
    assert list_pages_changed_by_eviction(cluster, "index_copy") == []
    with cluster.connect("index_copy", columnar="off") as connection:
        sql = "SELECT brin_summarize_new_values('copied_serial_number_idx')"
        assert fetch_value(connection, sql) == 0
        assert check_all_indexes(connection, "copied") == results


def test_unlogged_relations_are_empty_and_usable_after_restart(cluster):
    with cluster.connect() as connection:
        create_indexed_table(connection, "UNLOGGED TABLE volatile")
        connection.execute("ALTER TABLE volatile ADD id serial")
        create_all_indexes(connection, "volatile")
        insert_indexed_rows(connection, "volatile", 1, 6000)
        evict_relation(cluster, "volatile")
        results = check_all_indexes(connection, "volatile")
    cluster.restart_from_empty_disks()
    with cluster.connect() as connection:
        assert fetch_value(connection, "SELECT count(*) FROM volatile") == 0
        insert_indexed_rows(connection, "volatile", 1, 6000)
        assert fetch_value(connection, "SELECT min(id) FROM volatile") == 1
        assert check_all_indexes(connection, "volatile") == results
        connection.execute("ALTER TABLE volatile SET LOGGED")
    cluster.restart_from_empty_disks()
    with cluster.connect(columnar="off") as connection:
        assert check_all_indexes(connection, "volatile") == results


def test_prepared_transactions_survive_restarts(cluster):
    cluster.query("CREATE TABLE accounts AS SELECT generate_series(1, 2) AS id, 0 AS balance")
    for number, name in enumerate(["committed", "aborted"], start=1):
        cluster.query(f"""
            BEGIN;
            SAVEPOINT nested;
            UPDATE accounts SET balance = 10 WHERE id = {number};
            CREATE TABLE {name}_table AS SELECT {number} AS id;
            PREPARE TRANSACTION '{name}'""")
    for _ in range(2):
        cluster.restart_from_empty_disks()
        assert cluster.query("SELECT sum(balance) FROM accounts") == [(0,)]
    with pytest.raises(psycopg.errors.LockNotAvailable):
        cluster.query("SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
    cluster.query("COMMIT PREPARED 'committed'")
    cluster.query("ROLLBACK PREPARED 'aborted'")
    cluster.restart_from_empty_disks()
    assert cluster.query("SELECT * FROM accounts ORDER BY id") == [(1, 10), (2, 0)]
    assert cluster.query("SELECT id, to_regclass('aborted_table') FROM committed_table") == [
        (1, None)
    ]


def test_read_can_be_cancelled_and_waits_through_storage_restart(cluster, connection):
    connection.execute("CREATE TABLE remote AS SELECT generate_series(1, 1000) AS id")
    sql = "SELECT sum(id) FROM remote"
    assert fetch_value(connection, sql) == 500500
    evict_relation(cluster, "remote")
    connection.execute("SET statement_timeout = '500ms'")
    with pause_storage_nodes(cluster), pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(sql)
    connection.execute("RESET statement_timeout")
    cluster.kill_nodes(*[node.name for node in cluster.list_nodes("storage")], empty_disks=True)
    with ThreadPoolExecutor() as executor:
        total = executor.submit(fetch_value, connection, sql)
        cluster.start()
        assert total.result() == 500500


def test_cancelled_btree_split_leaves_no_unlogged_page(cluster, connection):
    connection.execute("CREATE TABLE receipts (id int PRIMARY KEY)")
    insert_sql = "INSERT INTO receipts SELECT generate_series({}, {})"
    connection.execute(insert_sql.format(1001, 3000))
    # Block 2 is the right sibling of the first leaf.
    evict_sql = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
        WHERE relfilenode = pg_relation_filenode('receipts_pkey') AND relblocknumber = 2"""
    wait_until(lambda: not cluster.query(evict_sql), "the right sibling is evicted")
    backend_pid = connection.info.backend_pid
    with cluster.connect() as observer, ThreadPoolExecutor() as executor:
        # This also loads the catalog entries that the observer needs without storage.
        wait_for_wait_event(observer, backend_pid, "ClientRead")
        with pause_storage_nodes(cluster):
            insertion = executor.submit(connection.execute, insert_sql.format(1, 1000))
            wait_for_wait_event(observer, backend_pid, "DataFileRead")
            connection.cancel()
            assert isinstance(insertion.exception(), psycopg.errors.QueryCanceled)
    connection.execute("DELETE FROM receipts WHERE id % 2 = 0")
    connection.execute("VACUUM receipts")
    item_count_sql = """SELECT count(*)
        FROM generate_series(1, pg_relation_size('receipts_pkey') / 8192 - 1) block,
            bt_page_items('receipts_pkey', block) WHERE htid IS NOT NULL"""
    cached_item_count = fetch_value(connection, item_count_sql)
    evict_relation(cluster, "receipts_pkey")
    assert fetch_value(connection, item_count_sql) == cached_item_count == 1000


def test_read_beyond_the_end_of_an_index_cannot_commit_a_page_there(connection):
    """After a truncation in place, SP-GiST's cache of free pages names blocks that are gone."""
    connection.execute("CREATE TABLE names (name text); CREATE INDEX ON names USING spgist (name)")
    reload_sql = """TRUNCATE names;
        INSERT INTO names SELECT 'a' || md5(generate_series(1, {})::text);"""
    connection.execute(reload_sql.format(20000) + "TRUNCATE names")
    connection.execute("INSERT INTO names SELECT 'a' || md5(generate_series(1, 1000)::text)")
    for _ in range(20):
        connection.execute(reload_sql.format(5000) + reload_sql.format(200))
    connection.execute("DELETE FROM names")
    connection.execute("VACUUM (TRUNCATE off) names")
    connection.execute("INSERT INTO names SELECT NULL FROM generate_series(1, 200)")
    connection.execute("SET enable_seqscan = off")
    assert fetch_value(connection, "SELECT count(*) FROM names WHERE name ^@ 'a'") == 0


def test_read_beyond_the_end_of_a_table_fails_instead_of_returning_zeros(cluster, connection):
    """An index that VACUUM skips keeps its entries for the truncated blocks."""
    connection.execute("CREATE TABLE shrunk (id int) WITH (autovacuum_enabled = off)")
    connection.execute("INSERT INTO shrunk SELECT generate_series(1, 1000)")
    connection.execute("CREATE INDEX shrunk_index ON shrunk (id)")
    # Without a ready index, VACUUM would clear relhasindex.
    connection.execute("CREATE INDEX ON shrunk ((-id))")
    set_ready = "UPDATE pg_index SET indisready = %s WHERE indexrelid = 'shrunk_index'::regclass"
    connection.execute(set_ready, [False])
    connection.execute("DELETE FROM shrunk WHERE id > 1")

    def is_truncated():
        connection.execute("VACUUM (INDEX_CLEANUP on) shrunk")
        return fetch_value(connection, "SELECT pg_relation_size('shrunk')") == 8192

    wait_until(is_truncated, "VACUUM has truncated the table")
    connection.execute(set_ready, [True])
    connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
    storage_pids = [node.pid for node in cluster.list_nodes("storage")]

    def is_refused_by_writer():
        """Storage refuses the read itself unless it has applied later WAL meanwhile."""
        with cluster.connect() as observer, ThreadPoolExecutor(1) as pool:
            write_wal = "SELECT pg_logical_emit_message(false, 'test', '', true)"
            observer.execute(write_wal)
            wait_for_wait_event(observer, backend_pid, "ClientRead")
            with pause_processes(storage_pids):
                read = pool.submit(connection.execute, "SELECT ctid FROM shrunk WHERE id = 1000")
                wait_for_wait_event(observer, backend_pid, "DataFileRead")
                observer.execute(write_wal)
            with pytest.raises(psycopg.errors.IoError, match="could not read block 4") as error:
                read.result()
        return "it has 1 blocks" in str(error.value)

    backend_pid = connection.info.backend_pid
    wait_until(is_refused_by_writer, "the writer's own check refuses the read")
    connection.execute("DROP TABLE shrunk")


def test_session_survives_a_cancelled_catalog_rewrite(start_cluster):
    cluster = start_cluster("--set=autovacuum=off", "--store-latency-ms=0..2")
    with cluster.connect() as connection:

        def try_statement(sql):
            with suppress(psycopg.errors.QueryCanceled):
                return connection.execute(sql)

        for timeout_ms in [*range(1, 40)] * 3:
            try_statement(f"SET statement_timeout = {timeout_ms}")
            try_statement("VACUUM FULL pg_class")
            wait_until(lambda: try_statement("RESET statement_timeout"), "the timeout is reset")
            sql = "SELECT count(*) FROM pg_class WHERE relname = 'pg_class'"
            assert fetch_value(connection, sql) == 1


def test_tablespace_sizes_and_removal(cluster):
    cluster.query("ALTER DATABASE postgres SET allow_in_place_tablespaces = on")
    cluster.query("CREATE TABLESPACE archive LOCATION ''")
    database_size = cluster.query("SELECT pg_database_size('postgres')")[0][0]
    cluster.query("CREATE TABLE archived AS SELECT generate_series(1, 100000) AS id")
    cluster.query("ALTER TABLE archived SET TABLESPACE archive")
    cluster.restart_from_empty_disks()
    table_size = cluster.query("SELECT pg_table_size('archived')")[0][0]
    assert table_size > 100000 * 32
    assert (
        table_size <= cluster.query("SELECT pg_tablespace_size('archive')")[0][0] < table_size * 2
    )
    assert cluster.query("SELECT pg_database_size('postgres')")[0][0] > database_size + 2**21
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is not empty"):
        cluster.query("DROP TABLESPACE archive")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot move a database"):
        cluster.query("ALTER DATABASE template1 SET TABLESPACE archive")
    assert cluster.query("SELECT count(*) FROM archived") == [(100000,)]
    cluster.query("DROP TABLE archived")
    cluster.query("DROP TABLESPACE archive")


def test_base_backups_are_refused(cluster, tmp_path):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot take a base backup"):
        cluster.query("SELECT pg_backup_start('label')")
    with pytest.raises(RuntimeError, match="cannot take a base backup"):
        run_program("pg_basebackup", "--dbname", cluster.dsn, "--pgdata", tmp_path / "backup")


def test_logical_decoding_reads_records_with_command_ids(connection):
    connection.execute("CREATE TABLE decoded (id int PRIMARY KEY)")
    connection.execute("SELECT pg_create_logical_replication_slot('slot', 'test_decoding', true)")
    connection.execute("INSERT INTO decoded VALUES (1); UPDATE decoded SET id = 2")
    sql = "SELECT data FROM pg_logical_slot_get_changes('slot', NULL, NULL) WHERE data ~ '^table'"
    assert connection.execute(sql).fetchall() == [
        ("table public.decoded: INSERT: id[integer]:1",),
        ("table public.decoded: UPDATE: old-key: id[integer]:1 new-tuple: id[integer]:2",),
    ]


def test_ledger_with_tiny_caches(tiny_cluster):
    loan_count = 100_000
    load_ledger(tiny_cluster.dsn, loan_count, payment_count=100_000)
    with (
        tiny_cluster.connect(columnar="off") as connection,
        run_write_mix(tiny_cluster.dsn, loan_count, "--client=8", "--time=10") as write_mix,
    ):
        while write_mix.is_running():
            assert fetch_value(connection, QUERIES["reconciliation"]) == 0
            connection.execute("VACUUM loans")
        assert write_mix.wait_for_result().commit_count > 0
    totals_sql = "SELECT (SELECT sum(balance) FROM loans), (SELECT count(*) FROM payments)"
    with tiny_cluster.connect(columnar="off") as connection:
        totals = connection.execute(totals_sql).fetchall()
    tiny_cluster.restart_from_empty_disks()
    for columnar in ["off", "require"]:
        with tiny_cluster.connect(columnar=columnar) as connection:
            assert connection.execute(totals_sql).fetchall() == totals
            assert fetch_value(connection, QUERIES["reconciliation"]) == 0
    run_program("pg_amcheck", "--heapallindexed", "--parent-check", tiny_cluster.dsn)


@pytest.mark.parametrize("method", ["gist", "spgist"])
def test_index_only_scan_returns_no_row_that_vacuum_removes_meanwhile(start_cluster, method):
    cluster = start_cluster("--set=autovacuum=off")
    cluster.query(
        f"""CREATE TABLE branches AS SELECT id, point(id, id) AS location, repeat('x', 900) AS note
            FROM generate_series(1, 100) id;
        CREATE INDEX ON branches USING {method} (location)"""
    )
    cluster.query("VACUUM branches")
    cluster.query("DELETE FROM branches WHERE id <> 50")
    sql = "SELECT location FROM branches WHERE location <@ box '(0,0,999,999)'"

    def vacuum_and_check():
        cluster.query("VACUUM (TRUNCATE off) branches")
        return cluster.query(
            "SELECT 1 FROM pg_class WHERE relname = 'branches' AND relallvisible > 9"
        )

    with cluster.connect(columnar="off") as connection, connection.transaction():
        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        assert "Index Only Scan" in connection.execute(f"EXPLAIN {sql}").fetchone()[0]
        connection.execute(f"DECLARE locations CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM locations").fetchall() == [("(50,50)",)]
        wait_until(vacuum_and_check, "the emptied pages are all-visible")
        assert connection.execute("FETCH ALL FROM locations").fetchall() == []
