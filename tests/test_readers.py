"""Freshness, snapshots and cursors on a reader while the writer changes data and definitions."""

import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors, pq

from harness.cluster import run_program, wait_until
from harness.ledger import QUERIES, compare_scan_paths, load_ledger, run_write_mix

LOAN_COUNT = 20_000
# A value that is stored out of line.
LONG_TEXT = "(SELECT string_agg(md5(g || '-' || n), '') FROM generate_series(1, 200) n)"
PARALLEL_SETTINGS = """
    SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1")
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    return cluster


@pytest.fixture
def reader(cluster):
    with cluster.connect_to_reader(columnar="off") as connection:
        yield connection


@pytest.fixture
def write_load(cluster):
    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=2000", "--time=600"):
        yield


def get_value(connection, sql, parameters=None, **options):
    [(value,)] = connection.execute(sql, parameters, **options).fetchall()
    return value


@pytest.mark.usefixtures("write_load")
@pytest.mark.parametrize("is_in_transaction", [False, True])
def test_every_statement_sees_the_last_acknowledged_commit(writer, reader, is_in_transaction):
    writer.execute("DROP TABLE IF EXISTS counter")
    writer.execute("CREATE TABLE counter (id int PRIMARY KEY, value int)")
    writer.execute("INSERT INTO counter VALUES (1, 0)")
    reader.execute("PREPARE read_counter AS SELECT value FROM counter WHERE id = 1")
    reader.execute("SET enable_seqscan = off")
    if is_in_transaction:
        reader.execute("BEGIN")

    def scan_columns():
        reader.execute("SET lakeshared.columnar = require; SET enable_seqscan = on")
        writer.execute("UPDATE counter SET value = value")
        value = get_value(reader, "SELECT sum(value) FROM counter")
        reader.execute("SET lakeshared.columnar = off; SET enable_seqscan = off")
        return value

    point_read = "SELECT value FROM counter WHERE id = %s"
    reads = [
        lambda: get_value(reader, "SELECT value FROM counter", prepare=False),
        lambda: get_value(reader, "EXECUTE read_counter", prepare=False),
        lambda: get_value(reader, point_read, [1], prepare=False),
        lambda: get_value(reader, point_read, [1], prepare=True),
        scan_columns,
    ]
    for value in range(1, 1001):
        writer.execute("UPDATE counter SET value = %s", [value])
        assert reads[value % len(reads)]() == value


@pytest.mark.parametrize("first_statement", ["SELECT 1", "DEALLOCATE ALL", "CLOSE ALL"])
def test_snapshot_of_a_transaction_is_fresh(writer, reader, first_statement):
    for _ in range(300):
        lsn = get_value(
            writer, "SELECT pg_logical_emit_message(true, 'mark', repeat('x', 100000))::text"
        )
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {first_statement}")
        assert get_value(reader, "SELECT lakeshared.snapshot_lsn() > %s", [lsn])
        reader.execute("COMMIT")


def test_value_seen_on_reader_is_visible_on_writer(cluster, writer, reader):
    writer.execute("CREATE TABLE ascending AS SELECT 0 AS value")

    def increment_value():
        with cluster.connect() as connection:
            for _ in range(2000):
                connection.execute("UPDATE ascending SET value = value + 1")

    with ThreadPoolExecutor() as executor:
        increments = executor.submit(increment_value)
        while not increments.done():
            value = get_value(reader, "SELECT value FROM ascending")
            assert get_value(writer, "SELECT value FROM ascending") >= value
        increments.result()
    assert get_value(reader, "SELECT value FROM ascending") == 2000


def test_new_definitions_and_grants_apply_to_the_next_statement(cluster, writer, reader):
    for index in range(20):
        name = f"report_{index}"
        writer.execute(f"CREATE TABLE {name} AS SELECT 1 AS a; CREATE ROLE {name}")
        assert reader.execute(f"SELECT * FROM {name}").fetchall() == [(1,)]
        writer.execute(f"ALTER TABLE {name} ADD b int DEFAULT 2")
        assert reader.execute(f"SELECT * FROM {name}").fetchall() == [(1, 2)]
        reader.execute(f"SET ROLE {name}")
        writer.execute(f"GRANT SELECT ON {name} TO {name}")
        assert get_value(reader, f"SELECT a FROM {name}", prepare=True) == 1
        writer.execute(f"REVOKE SELECT ON {name} FROM {name}")
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute(f"SELECT a FROM {name}", prepare=True)
        reader.execute("RESET ROLE")
        writer.execute(f"DROP TABLE {name}")
        with pytest.raises(errors.UndefinedTable):
            reader.execute(f"SELECT * FROM {name}")
    writer.execute("CREATE ROLE newcomer LOGIN PASSWORD 'secret'")
    with psycopg.connect(cluster.reader_dsn, user="newcomer", password="secret") as connection:
        assert get_value(connection, "SELECT current_user") == "newcomer"


@pytest.mark.parametrize("columnar", ["off", "prefer"])
def test_sql_function_is_planned_again_after_a_change_in_its_transaction(cluster, writer, columnar):
    writer.execute("""
        DROP TABLE IF EXISTS receipts, old_receipts;
        CREATE TABLE receipts (amount bigint) PARTITION BY LIST (amount);
        CREATE OR REPLACE FUNCTION find_receipt() RETURNS text STABLE LANGUAGE sql
            AS 'SELECT concat(max(amount)) FROM receipts';
        CREATE OR REPLACE FUNCTION get_receipt() RETURNS text STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN find_receipt(); END'
    """)
    changes = {
        "": "SELECT",
        "1": "CREATE TABLE others PARTITION OF receipts DEFAULT; INSERT INTO receipts VALUES (1)",
        "2": "ALTER TABLE receipts RENAME TO old_receipts; SELECT 2 AS amount INTO receipts",
        "2.50": "ALTER TABLE receipts ALTER amount TYPE numeric USING amount + 0.50",
    }
    with cluster.connect_to_reader(columnar=columnar) as reader, reader.transaction():
        for expected, change in changes.items():
            writer.execute(change)
            assert get_value(reader, "SELECT get_receipt()") == expected


def test_function_state_follows_a_new_column_in_its_transaction(writer, reader):
    writer.execute("""
        CREATE TABLE charges (id int);
        CREATE FUNCTION parse_charge(input jsonb) RETURNS jsonb LANGUAGE plpgsql
            AS 'BEGIN RETURN to_jsonb(jsonb_populate_record(NULL::charges, input)); END'
    """)
    sql = """SELECT parse_charge('{"id": 1, "fee": 3}')"""
    reader.execute(f"BEGIN; TABLE charges; {sql}")
    writer.execute("ALTER TABLE charges ADD fee int DEFAULT 9")
    assert get_value(reader, sql) == {"id": 1, "fee": 3}


@pytest.mark.parametrize("command", ["COMMIT", "ROLLBACK", "COMMIT AND CHAIN"])
def test_each_transaction_of_a_procedure_is_fresh(writer, reader, command):
    writer.execute("DROP TABLE IF EXISTS balances; CREATE TABLE balances AS SELECT 1000 AS amount")
    procedure = f"""DO $$ BEGIN
        ASSERT (TABLE balances) = 1000;
        RAISE NOTICE 'started';
        WHILE (TABLE balances) <> 750 LOOP {command}; END LOOP;
    END $$"""
    reader.add_notice_handler(lambda _: writer.execute("UPDATE balances SET amount = 750"))
    reader.execute("SET statement_timeout = '30s'")
    reader.execute(procedure)


def test_imported_snapshot_ends_with_its_transaction_in_a_procedure(cluster, writer, reader):
    writer.execute("CREATE TABLE payoffs AS SELECT 1000 AS amount")
    with cluster.connect_to_reader() as exporter, exporter.transaction():
        name = get_value(exporter, "SELECT pg_export_snapshot()")
        writer.execute("UPDATE payoffs SET amount = 750")
        reader.execute(f"""DO $$ BEGIN
            COMMIT;
            SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}';
            ASSERT (TABLE payoffs) = 1000;
            COMMIT;
            ASSERT (TABLE payoffs) = 750;
        END $$""")


def test_databases_and_rewritten_catalogs_are_followed(cluster, writer):
    writer.execute("CREATE DATABASE second")
    other_writer = cluster.connect("second")
    other_writer.execute("CREATE TABLE t AS SELECT 1 AS a")
    idle, held = cluster.connect_to_reader("second"), cluster.connect_to_reader("second")
    assert get_value(idle, "SELECT a FROM t") == 1
    held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    other_writer.execute("UPDATE t SET a = 2")
    other_writer.execute("VACUUM FULL")
    other_writer.execute("CREATE TABLE u AS SELECT 3 AS b")
    other_writer.close()
    assert get_value(idle, "SELECT a + b FROM t, u") == 5
    assert get_value(held, "SELECT a FROM t") == 1
    with cluster.connect_to_reader("second") as connection:
        assert get_value(connection, "SELECT a + b FROM t, u") == 5

    writer.execute("DROP DATABASE second")
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        cluster.connect_to_reader("second")
    with pytest.raises(psycopg.Error):
        idle.execute("SELECT 1")
    assert idle.closed
    held.close()


def test_session_that_connects_during_the_drop_of_its_database_ends(cluster, writer):
    writer.execute("CREATE DATABASE dropped")
    connection = pq.PGconn.connect_start(f"{cluster.reader_dsn} dbname=dropped".encode())

    def poll_connection():
        status = connection.connect_poll()
        assert status != pq.PollingStatus.FAILED, connection.error_message
        if status == pq.PollingStatus.READING:
            select.select([connection.socket], [], [])
        return status

    # The session selects its first view before it requests the password.
    while not connection.used_password:
        assert poll_connection() != pq.PollingStatus.OK
    writer.execute("DROP DATABASE dropped")
    cluster.connect_to_reader().close()
    while connection.status != pq.ConnStatus.OK:
        poll_connection()
    with pytest.raises(errors.DatabaseDropped), psycopg.Connection(connection) as reader:
        reader.execute("SELECT count(*) FROM pg_class")


def test_new_tablespace_is_followed(writer, reader):
    writer.execute("SET allow_in_place_tablespaces = on")
    writer.execute("CREATE TABLESPACE extra LOCATION ''")
    writer.execute("CREATE TABLE relocated TABLESPACE extra AS SELECT 1 AS a")
    sql = """SELECT a, pg_tablespace_location(oid), pg_relation_size('relocated')
             FROM relocated, pg_tablespace WHERE spcname = 'extra'"""
    assert reader.execute(sql).fetchall() == writer.execute(sql).fetchall()


def test_open_transaction_blocks_neither_replay_nor_its_own_reads(cluster, writer, reader):
    writer.execute("CREATE TABLE replaced AS SELECT generate_series(1, 50000) AS id")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM replaced LIMIT 1")
    with cluster.connect_to_reader() as other_reader:
        with writer.transaction():
            writer.execute("TRUNCATE replaced")
            assert get_value(other_reader, "SELECT count(*) FROM replaced") == 50000
        assert get_value(other_reader, "SELECT count(*) FROM replaced") == 0
    writer.execute("DROP TABLE replaced")
    assert get_value(reader, "SELECT sum(id) FROM replaced") == 50000 * 50001 // 2


@pytest.mark.parametrize(
    ("index", "condition"),
    [
        ("btree (id)", "id > 0"),
        ("hash (bucket)", "bucket = 7"),
        ("gin (tags)", "tags @> ARRAY[7]"),
        ("gist (span)", "span && int4range(0, 100000)"),
        ("spgist (span)", "span && int4range(0, 100000)"),
        ("brin (id)", "id > 0"),
    ],
)
@pytest.mark.parametrize("disabled_scan", ["bitmapscan", "indexscan"])
def test_cursor_keeps_its_snapshot_while_later_statements_are_fresh(
    writer, reader, index, condition, disabled_scan
):
    insert = "INSERT INTO items SELECT g, g % 10, ARRAY[g % 10], int4range(g, g + 1) FROM "
    writer.execute("DROP TABLE IF EXISTS items")
    writer.execute("CREATE TABLE items (id int, bucket int, tags int[], span int4range)")
    writer.execute(f"CREATE INDEX ON items USING {index}")
    writer.execute(insert + "generate_series(1, 300) g")
    writer.execute("VACUUM ANALYZE items")
    sql = f"SELECT id FROM items WHERE {condition}"
    expected_rows = sorted(writer.execute(sql))
    reader.execute(f"SET enable_seqscan = off; SET enable_{disabled_scan} = off; BEGIN")
    reader.execute(f"DECLARE started CURSOR FOR {sql}; DECLARE unstarted CURSOR FOR {sql}")
    rows = reader.execute("FETCH 5 FROM started").fetchall()

    for change in ["DELETE FROM items", insert + "generate_series(1001, 20000) g"]:
        writer.execute(change)
        writer.execute("VACUUM ANALYZE items")
        assert sorted(reader.execute(sql)) == sorted(writer.execute(sql))
        rows += reader.execute("FETCH 5 FROM started").fetchall()
    assert sorted(rows + reader.execute("FETCH ALL FROM started").fetchall()) == expected_rows
    assert sorted(reader.execute("FETCH ALL FROM unstarted")) == expected_rows


def test_cursor_returns_toasted_values_that_were_vacuumed(writer, reader):
    writer.execute(f"CREATE TABLE notes AS SELECT {LONG_TEXT} FROM generate_series(1, 50) g")
    expected_rows = writer.execute("TABLE notes").fetchall()
    reader.execute("BEGIN; DECLARE old_notes CURSOR FOR TABLE notes")
    writer.execute("DELETE FROM notes")
    writer.execute("VACUUM notes")
    assert reader.execute("TABLE notes").fetchall() == []
    assert reader.execute("FETCH ALL FROM old_notes").fetchall() == expected_rows


def test_catalog_lookup_during_old_cursor_caches_the_current_definition(writer, reader):
    writer.execute("CREATE TABLE probes AS SELECT 'late_table' AS name")
    reader.execute("BEGIN; DECLARE probe CURSOR FOR SELECT to_regclass(name)::text FROM probes")
    writer.execute("CREATE TABLE late_table AS SELECT 1 AS a")
    reader.execute("SELECT 1")
    assert get_value(reader, "FETCH probe") == "late_table"
    assert get_value(reader, "SELECT a FROM late_table") == 1


@pytest.mark.parametrize("change", ["TRUNCATE {}", "VACUUM FULL {}", "DROP TABLE {}"])
def test_only_rewrite_of_a_table_in_use_fails_a_transaction_with_a_cursor(writer, reader, change):
    for name in ["used", "unused"]:
        writer.execute(f"DROP TABLE IF EXISTS {name}; CREATE TABLE {name} AS VALUES (1), (2)")
    reader.execute("BEGIN; DECLARE held CURSOR FOR TABLE used; TABLE unused")
    writer.execute(change.format("unused"))
    writer.execute("ALTER TABLE used ADD extra int")
    assert reader.execute("TABLE used").fetchall() == [(1, None), (2, None)]
    assert get_value(reader, "FETCH held") == 1
    writer.execute(change.format("used"))
    assert get_value(reader, "FETCH held") == 2
    with pytest.raises(errors.SerializationFailure, match='"used" was dropped or rewritten'):
        reader.execute("SELECT 1")
    reader.execute("ROLLBACK")
    assert get_value(reader, "SELECT 1") == 1


def test_subtransactions_row_locks_and_sequences(cluster, writer, reader):
    writer.execute("CREATE TABLE locked (id serial PRIMARY KEY, value int)")
    writer.execute("INSERT INTO locked (value) SELECT 0 FROM generate_series(1, 200)")
    with cluster.connect() as locker:
        locker.execute("BEGIN; SELECT FROM locked FOR KEY SHARE")
        with writer.transaction():
            for row_id in range(1, 201):
                with writer.transaction(force_rollback=row_id % 2 == 0):
                    writer.execute("UPDATE locked SET value = 1 WHERE id = %s", [row_id])
            locker.execute("SELECT pg_logical_emit_message(false, 'flush', '', true)")
            assert get_value(reader, "SELECT sum(value) FROM locked") == 0
        assert reader.execute("SELECT count(*), sum(value) FROM locked").fetchall() == [(200, 100)]
    assert get_value(reader, "SELECT last_value FROM locked_id_seq") >= 200


@pytest.mark.usefixtures("write_load")
def test_columns_pages_and_parallel_workers_agree_under_load(reader):
    assert compare_scan_paths(reader, QUERIES) == []
    reader.execute(PARALLEL_SETTINGS)
    plan = reader.execute("EXPLAIN ANALYZE SELECT sum(balance) FROM loans").fetchall()
    assert "Workers Launched: 2" in str(plan)
    for _ in range(5):
        assert compare_scan_paths(reader, QUERIES) == []


@pytest.mark.usefixtures("write_load")
def test_parallel_dump_uses_an_exported_snapshot(cluster, reader, tmp_path):
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot = get_value(reader, "SELECT pg_export_snapshot()")
    payment_count = get_value(reader, "SELECT count(*) FROM payments")
    wait_until(lambda: cluster.query("SELECT count(*) FROM payments")[0][0] > payment_count, "load")
    options = ["--format=d", "--jobs=2", "--compress=0", f"--snapshot={snapshot}", "-t", "payments"]
    run_program("pg_dump", *options, f"--file={tmp_path / 'dump'}", cluster.reader_dsn)
    [data_path] = (tmp_path / "dump").glob("[0-9]*.dat")
    assert sum("\t" in line for line in data_path.read_text().splitlines()) == payment_count


def test_unsupported_statements_fail_clearly(writer, reader):
    writer.execute("CREATE UNLOGGED TABLE scratch (id int)")
    for sql, error in [
        ("DELETE FROM loans", errors.ReadOnlySqlTransaction),
        ("SELECT FROM loans FOR UPDATE", errors.ReadOnlySqlTransaction),
        ("CREATE TABLE t ()", errors.ReadOnlySqlTransaction),
        ("TABLE scratch", errors.FeatureNotSupported),
        ("SELECT pg_current_snapshot()", errors.FeatureNotSupported),
    ]:
        with pytest.raises(error):
            reader.execute(sql)


def test_agent_acts_only_on_rows_that_did_not_change_since_its_scan(cluster, writer):
    """The pattern in docs/readers.md."""
    with cluster.connect_to_reader(columnar="require") as reader:
        quotes = reader.execute(
            "SELECT loan_id, balance FROM loans WHERE balance > 0 ORDER BY balance DESC, 1 LIMIT 3"
        ).fetchall()
    loan_ids, balances = map(list, zip(*quotes, strict=True))
    writer.execute("UPDATE loans SET balance = balance - 1 WHERE loan_id = %s", [loan_ids[0]])

    def settle_loans():
        with cluster.connect() as agent:
            return agent.execute(
                """UPDATE loans SET balance = 0
                   FROM unnest(%s::bigint[], %s::numeric[]) AS quote (loan_id, balance)
                   WHERE loans.loan_id = quote.loan_id AND loans.balance = quote.balance
                   RETURNING loans.loan_id""",
                [loan_ids, balances],
            ).fetchall()

    with ThreadPoolExecutor() as executor:
        with writer.transaction():
            writer.execute("UPDATE loans SET balance = 5 WHERE loan_id = %s", [loan_ids[1]])
            settlement = executor.submit(settle_loans)
            waiters = "SELECT 1 FROM pg_locks WHERE NOT granted"
            wait_until(lambda: cluster.query(waiters), "the agent waits for the open payment")
        assert settlement.result() == [(loan_ids[2],)]
    assert settle_loans() == []


@pytest.mark.parametrize("truncation", ["", "TRUNCATE moved_fees;"])
def test_writes_after_a_change_of_tablespace_stay_out_of_the_old_indexes(
    cluster, writer, reader, truncation
):
    writer.execute("SET allow_in_place_tablespaces = on")
    writer.execute("CREATE TABLESPACE fee_archive LOCATION ''")
    writer.execute("CREATE TABLE moved_fees (id int PRIMARY KEY)")
    writer.execute("INSERT INTO moved_fees SELECT generate_series(1, 100)")
    writer.execute("VACUUM moved_fees")
    sql = "SELECT count(*), max(id) FROM moved_fees WHERE id > 0"
    for connection in (writer, reader):
        connection.execute("SET enable_seqscan = off; SET lakeshared.columnar = off")
    try:
        with writer.transaction(force_rollback=True):
            writer.execute(f"""ALTER TABLE moved_fees SET TABLESPACE fee_archive; {truncation}
                               INSERT INTO moved_fees SELECT generate_series(101, 1000)""")
            # A commit moves the reader past the open transaction's records.
            cluster.query("SELECT pg_logical_emit_message(true, '', '')")
            assert reader.execute(sql).fetchall() == [(100, 100)]
        writer.execute("INSERT INTO moved_fees VALUES (102), (101)")
        assert writer.execute(sql).fetchall() == reader.execute(sql).fetchall() == [(102, 102)]
    finally:
        writer.execute("DROP TABLE moved_fees")
        writer.execute("DROP TABLESPACE fee_archive")
