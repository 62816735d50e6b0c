"""Temporary tables on a reader behave as on the writer, and are private to their session."""

import random
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness.cluster import REPOSITORY_ROOT, wait_until
from harness.data_directory import create_data_directory
from harness.suites import create_public_directory

SETUP_SQL = """
    CREATE TABLE payments AS SELECT n AS id, n % 1000 AS loan_id, n % 97 AS amount
    FROM generate_series(1, 300000) n;
    CREATE TABLE parents (id int PRIMARY KEY);
    CREATE TABLE children () INHERITS (parents);
    INSERT INTO parents VALUES (1);
    CREATE TYPE pair AS (x int, y int);
    CREATE DOMAIN pairs AS pair[];
    CREATE SEQUENCE numbers;
    CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;
    CREATE ROLE analyst;
    ANALYZE payments
"""
LONG_TEXT = "(SELECT string_agg(md5(n || '-{number}'), '') FROM generate_series(1, 150) n)"
SERIES = "FROM generate_series({number}, {number} + 30) n"
# Each statement has its weight. Every table has at least the columns `id`, `value` and `note`.
STATEMENTS = {
    "BEGIN": 4,
    "BEGIN ISOLATION LEVEL REPEATABLE READ": 2,
    "COMMIT": 4,
    "ROLLBACK": 2,
    "SAVEPOINT s": 5,
    "ROLLBACK TO s": 4,
    "RELEASE s": 1,
    "CREATE TEMP TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, value int, note text)": 5,
    "CREATE TEMP TABLE IF NOT EXISTS {table} (id int UNIQUE, value serial, note text DEFAULT 'x',"
    " CHECK (value <> 77)) ON COMMIT {action}": 3,
    "CREATE TEMP TABLE IF NOT EXISTS {table} (id int PRIMARY KEY REFERENCES {other} (id)"
    " ON DELETE CASCADE ON UPDATE CASCADE, value int, note text)": 1,
    "CREATE TEMP TABLE IF NOT EXISTS {table} (LIKE {other} INCLUDING ALL)": 1,
    "CREATE TEMP TABLE IF NOT EXISTS {table} ON COMMIT {action} AS SELECT loan_id AS id,"
    " sum(amount)::int AS value, '' AS note FROM payments WHERE loan_id < {number} GROUP BY 1"
    " ORDER BY 1": 1,
    "SELECT id, value, note INTO TEMP {table} FROM {other} ORDER BY 1, 2, 3": 1,
    f"INSERT INTO {{table}} (id, value) SELECT n, n % 7 {SERIES} ON CONFLICT DO NOTHING": 8,
    f"INSERT INTO {{table}} (id, value) SELECT n, 1 {SERIES}"
    " ON CONFLICT (id) DO UPDATE SET value = {table}.value + 1": 3,
    "INSERT INTO {table} (id) VALUES ({number} + 200) RETURNING id, value, note": 2,
    f"MERGE INTO {{table}} USING (SELECT n {SERIES}) s ON id = n WHEN MATCHED THEN DELETE"
    " WHEN NOT MATCHED THEN INSERT (id, value) VALUES (n, 0)": 2,
    "UPDATE {table} SET value = value + 1 WHERE id < {number}": 6,
    "UPDATE {table} SET id = id + 1000 WHERE id = {number}": 1,
    f"UPDATE {{table}} SET note = {LONG_TEXT} WHERE id % 20 = {{number}} % 20": 2,
    "DELETE FROM {table} WHERE id % 5 = {number} % 5": 3,
    "SELECT id FROM {table} WHERE id < {number} FOR {lock}": 2,
    "DO $$ BEGIN UPDATE {table} SET value = -1; DROP TABLE {other} CASCADE; PERFORM 1 / 0;"
    " EXCEPTION WHEN OTHERS THEN NULL; END $$": 2,
    "TRUNCATE {table} RESTART IDENTITY CASCADE": 1,
    "ANALYZE {table}": 2,
    "CREATE INDEX ON {table} USING {method} (value)": 2,
    "REINDEX TABLE {table}": 1,
    "DROP INDEX IF EXISTS {table}_value_idx": 1,
    "ALTER TABLE {table} ADD IF NOT EXISTS extra int DEFAULT {number}": 1,
    "ALTER TABLE {table} DROP IF EXISTS extra": 1,
    "ALTER TABLE {table} ALTER value TYPE bigint": 1,
    "ALTER TABLE {table} RENAME TO {other}": 0.3,
    "DROP TABLE IF EXISTS {table} CASCADE": 1,
    "DISCARD TEMP": 0.3,
    "SELECT md5(t::text) FROM {table} t": 8,
    "SET enable_seqscan = off; SELECT id FROM {table} WHERE value = {number} % 7 OR id = {number};"
    " SELECT count(id) FROM {table} WHERE id > {number}; RESET enable_seqscan": 5,
    "SELECT sum(amount * value) FROM payments p JOIN {table} t ON t.id = p.loan_id": 1,
    "SELECT relname, attname, atttypid::regtype FROM pg_class c JOIN pg_attribute"
    " ON attrelid = c.oid WHERE relnamespace = pg_my_temp_schema() AND attnum > 0": 2,
}
STATEMENT_COUNT = 1500
PRIVATE_OIDS = range(0x7000_0000, 0x8000_0000)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1")
    cluster.query(SETUP_SQL)
    return cluster


def get_value(connection, sql):
    [(value,)] = connection.execute(sql).fetchall()
    return value


def get_outcome(connection, sql):
    """Returns the SQLSTATE of `sql`, or the command tag and the rows of each of its statements."""
    try:
        cursor = connection.execute(sql, prepare=False)
    except psycopg.DatabaseError as error:
        assert not connection.closed, sql
        return error.sqlstate
    results = []
    while not results or cursor.nextset():
        results.append((cursor.statusmessage, Counter(cursor if cursor.description else [])))
    return results


@pytest.mark.parametrize("seed", range(3))
def test_random_statements_have_the_writers_outcome(writer, reader, seed):
    generator, success_count, history = random.Random(seed), 0, []
    templates = generator.choices(list(STATEMENTS), list(STATEMENTS.values()), k=STATEMENT_COUNT)
    while templates:
        table, other = generator.sample(["a", "b", "c"], 2)
        sql = templates.pop().format(
            table=table,
            other=other,
            number=generator.randrange(100),
            action=generator.choice(["PRESERVE ROWS", "DELETE ROWS", "DROP"]),
            method=generator.choice(["btree", "hash", "brin"]),
            lock=generator.choice(["UPDATE", "KEY SHARE"]),
        )
        history.append(sql)
        expected = get_outcome(writer, sql)
        assert get_outcome(reader, sql) == expected, "\n".join(history[-20:])
        success_count += isinstance(expected, list)
        if writer.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
            templates.append("ROLLBACK" if sql == "ROLLBACK TO s" else "ROLLBACK TO s")
    assert success_count > STATEMENT_COUNT / 2


def test_copy_loads_and_returns_rows(reader):
    reader.execute("BEGIN; CREATE TEMP TABLE watch (id int PRIMARY KEY)")
    with reader.cursor().copy("COPY watch FROM STDIN (FREEZE)") as copy:
        copy.write("1\n2\n")
    reader.execute("COMMIT")
    with (
        pytest.raises(errors.UniqueViolation),
        reader.cursor().copy("COPY watch FROM STDIN") as copy,
    ):
        copy.write("3\n2\n")
    with reader.cursor().copy("COPY watch TO STDOUT") as copy:
        assert list(copy.rows()) == [("1",), ("2",)]


def test_table_larger_than_local_buffers_reuses_its_pages(reader):
    reader.execute("SET temp_buffers = 100; CREATE TEMP TABLE watch AS TABLE payments")
    reader.execute("CREATE INDEX ON watch (id); DELETE FROM watch WHERE id > 100")
    size = get_value(reader, "SELECT pg_relation_size('watch')")
    for _ in range(1000):
        reader.execute("UPDATE watch SET amount = amount + 1 WHERE id = 1")
    assert get_value(reader, "SELECT amount FROM watch WHERE id = 1") == 1001
    assert get_value(reader, "SELECT pg_relation_size('watch')") == size > 100 * 8192


@pytest.mark.parametrize("prefix", ["", "CREATE TEMP TABLE totals AS", "INSERT INTO watch"])
def test_join_to_a_large_table_runs_on_scan_nodes(reader, prefix):
    reader.execute("CREATE TEMP TABLE watch AS SELECT generate_series(1, 20) AS loan_id")
    sql = "SELECT sum(amount) FROM payments JOIN watch USING (loan_id)"
    node = get_value(reader, f"EXPLAIN (ANALYZE, FORMAT JSON) {prefix} {sql}")[0]["Plan"]
    while node["Node Type"] != "Custom Scan":
        node = node["Plans"][-1]
    assert node["Actual Rows"] == 1
    assert not {"Row Path Reason", "Not Pushed Down"} & node.keys()


def test_sessions_have_separate_tables(cluster, writer):
    writer.execute("CREATE TEMP TABLE watch AS SELECT -1 AS id")

    def run_session(index):
        with cluster.connect_to_reader() as reader:
            for _ in range(30):
                assert get_value(reader, "SELECT to_regclass('watch')") is None
                reader.execute(f"CREATE TEMP TABLE watch AS SELECT {index} AS private_{index}")
                reader.execute("ANALYZE watch")
                assert get_value(reader, "TABLE watch") == index
                sql = "SELECT attname FROM pg_attribute WHERE attname LIKE 'private%'"
                assert get_value(reader, sql) == f"private_{index}"
                reader.execute("DISCARD ALL")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_session, range(4)))


def test_other_session_cannot_open_a_table_by_name_or_oid(cluster, reader):
    reader.execute("CREATE TEMP TABLE watch AS SELECT 1")
    schema = get_value(reader, "SELECT pg_my_temp_schema()::regnamespace")
    oid = get_value(reader, "SELECT 'watch'::regclass::oid")
    with cluster.connect_to_reader() as other:
        assert get_value(other, f"SELECT pg_relation_size({oid})") is None
        with pytest.raises(errors.UndefinedTable):
            other.execute(f"TABLE {schema}.watch")


def test_private_xids_do_not_affect_permanent_rows(cluster, writer, reader):
    writer.execute("CREATE TABLE outcomes AS SELECT 'committed' AS outcome")
    writer.execute("BEGIN; INSERT INTO outcomes VALUES ('aborted'); ROLLBACK")
    writer.execute("BEGIN; INSERT INTO outcomes VALUES ('running')")
    first_xid = int(get_value(reader, "SELECT xmin FROM outcomes"))
    last_xid = int(get_value(writer, "SELECT pg_current_xact_id()"))
    # One private XID for each of the writer's is current at first, and then aborted or committed.
    for ending, expected_count in [("ROLLBACK", 0), ("COMMIT", last_xid)]:
        with cluster.connect_to_reader() as session:
            session.execute("CREATE TEMP TABLE watch (id int)")
            session.execute(f"""
                BEGIN; DO $$ BEGIN FOR n IN 1..{last_xid} LOOP
                    BEGIN INSERT INTO watch VALUES (n); EXCEPTION WHEN OTHERS THEN RAISE; END;
                END LOOP; END $$
            """)
            xids = {int(xid) for (xid,) in session.execute("SELECT xmin FROM watch")}
            assert xids >= set(range(first_xid, last_xid + 1))
            assert get_value(session, "TABLE outcomes") == "committed"
            session.execute(ending)
            assert get_value(session, "TABLE outcomes") == "committed"
            assert get_value(session, "SELECT count(*) FROM watch") == expected_count


def test_writer_ddl_stays_visible(writer, reader):
    reader.execute("CREATE TEMP TABLE watch AS SELECT generate_series(1, 3) AS id")
    reader.execute("BEGIN; DECLARE ids CURSOR FOR TABLE watch")
    assert get_value(reader, "FETCH ids") == 1
    writer.execute("CREATE TABLE later AS SELECT 2 AS id")
    reader.execute("DELETE FROM watch WHERE id NOT IN (TABLE later)")
    assert reader.execute("FETCH ALL ids").fetchall() == [(2,), (3,)]
    reader.execute("COMMIT")
    writer.execute("ALTER TABLE later ADD label text DEFAULT 'new'")
    writer.execute("VACUUM FULL pg_class, pg_attribute, pg_type, pg_depend, pg_namespace")
    assert get_value(reader, "SELECT label FROM watch JOIN later USING (id)") == "new"
    reader.execute("DROP TABLE watch")


def test_table_is_the_same_at_an_earlier_lsn(writer, reader):
    writer.execute("CREATE TABLE balances AS SELECT 10 AS balance")
    lsn = get_value(writer, "SELECT lakeshared.snapshot_lsn()")
    writer.execute("UPDATE balances SET balance = 7")
    reader.execute("CREATE TEMP TABLE newer AS TABLE balances")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("SELECT b.balance - n.balance AS paid INTO TEMP change FROM balances b, newer n")
    reader.execute("RESET lakeshared.as_of")
    assert get_value(reader, "TABLE change") == 3


def test_deferred_foreign_key_is_checked_at_an_earlier_lsn(writer, reader):
    reader.execute("""
        CREATE TEMP TABLE watch (id int PRIMARY KEY);
        CREATE TEMP TABLE remarks (id int REFERENCES watch INITIALLY DEFERRED)
    """)
    lsn = get_value(writer, "SELECT lakeshared.snapshot_lsn()")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    with reader.transaction():
        reader.execute("INSERT INTO remarks VALUES (1); INSERT INTO watch VALUES (1)")
    with pytest.raises(errors.ForeignKeyViolation), reader.transaction():
        reader.execute("INSERT INTO remarks VALUES (2)")
    assert get_value(reader, "TABLE remarks") == 1


def test_table_is_created_from_a_query_under_a_utility_hook_like_timescaledbs(reader):
    with create_public_directory() as directory:
        path = shutil.copy(REPOSITORY_ROOT / "build/other_library.so", directory)
        reader.execute(f"LOAD '{path}'")
    reader.execute("CREATE TEMP TABLE results AS SELECT 1; ANALYZE results")
    assert get_value(reader, "TABLE results") == 1
    for statement in [
        "ANALYZE results, pg_class",
        "CREATE TABLE permanent_results AS SELECT 1",
        "CREATE TEMP TABLE locked_results AS SELECT FROM pg_class FOR UPDATE",
    ]:
        with pytest.raises(errors.ReadOnlySqlTransaction):
            reader.execute(statement)


def test_commit_under_as_of_can_use_objects_that_are_newer_than_its_lsn(writer, reader):
    writer.execute("CREATE TYPE risk AS ENUM ('low', 'high')")
    lsn = get_value(writer, "SELECT lakeshared.snapshot_lsn()")
    writer.execute("ALTER TYPE risk ADD VALUE 'medium' BEFORE 'high'")
    reader.execute("""
        CREATE TEMP TABLE risks (risk risk PRIMARY KEY);
        INSERT INTO risks VALUES ('low'), ('medium'), ('high');
        CREATE TEMP TABLE results (risk risk REFERENCES risks INITIALLY DEFERRED)
    """)
    with reader.transaction():
        reader.execute("INSERT INTO results VALUES ('medium')")
        reader.execute(f"SET LOCAL lakeshared.as_of = '{lsn}'")
        reader.execute("INSERT INTO results VALUES ('low')")
    assert reader.execute("TABLE results").fetchall() == [("medium",), ("low",)]


@pytest.mark.xfail(reason="COMMIT checks constraints in the current catalogs", strict=False)
def test_deferred_constraints_use_the_catalogs_of_an_earlier_lsn(writer, reader):
    writer.execute("""
        CREATE DOMAIN watch_id AS int;
        CREATE FUNCTION negate_id(id int) RETURNS int IMMUTABLE SET search_path = '' RETURN -id
    """)
    lsn = get_value(writer, "SELECT lakeshared.snapshot_lsn()")
    writer.execute("DROP DOMAIN watch_id; DROP FUNCTION negate_id")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("""
        CREATE TEMP TABLE watch (id watch_id PRIMARY KEY);
        CREATE TEMP TABLE remarks (
            id watch_id REFERENCES watch INITIALLY DEFERRED, is_draft bool,
            EXCLUDE (negate_id(id) WITH =) INITIALLY DEFERRED)
    """)
    with reader.transaction():
        reader.execute("INSERT INTO remarks VALUES (1, true), (1, false)")
        reader.execute("DELETE FROM remarks WHERE is_draft; INSERT INTO watch VALUES (1)")
    assert reader.execute("TABLE remarks").fetchall() == [(1, False)]


def test_cached_and_parallel_plans_see_private_catalog_rows(reader):
    reader.execute("SET debug_parallel_query = on")
    reader.execute("PREPARE count_tables AS SELECT count(*) FROM pg_class WHERE relname = 'mine'")
    assert get_value(reader, "EXECUTE count_tables") == 0
    reader.execute("CREATE TEMP TABLE mine AS SELECT 1")
    assert get_value(reader, "EXECUTE count_tables") == 1


def test_privileges_and_row_security_apply(writer, reader):
    writer.execute("""
        CREATE TABLE notes AS SELECT generate_series(1, 5) AS id;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY first_only ON notes USING (id = 1);
        GRANT SELECT ON notes TO analyst
    """)
    reader.execute("CREATE TEMP TABLE secret AS SELECT 1 AS id; SET ROLE analyst")
    reader.execute("CREATE TEMP TABLE watch AS TABLE notes")
    assert get_value(reader, "TABLE watch") == 1
    denied_statements = ["TABLE secret", "DROP TABLE secret", "TRUNCATE secret"]
    for sql in [*denied_statements, "CREATE TEMP TABLE copy AS TABLE payments"]:
        assert get_outcome(reader, sql) == errors.InsufficientPrivilege.sqlstate, sql
    writer.execute("REVOKE TEMP ON DATABASE postgres FROM PUBLIC")
    outcome = get_outcome(reader, "CREATE TEMP TABLE denied ()")
    writer.execute("GRANT TEMP ON DATABASE postgres TO PUBLIC")
    assert outcome == errors.InsufficientPrivilege.sqlstate


@pytest.mark.parametrize(
    ("sql", "expected_sqlstate"),
    [
        ("CREATE TABLE permanent ()", "25006"),
        ("SELECT 1 INTO permanent", "25006"),
        ("EXPLAIN ANALYZE CREATE TABLE permanent AS SELECT 1", "25006"),
        ("CREATE TEMP TABLE t AS WITH d AS (DELETE FROM parents RETURNING id) TABLE d", "25006"),
        ("CREATE TEMP TABLE t AS SELECT id FROM parents FOR UPDATE", "25006"),
        ("INSERT INTO watch VALUES (nextval('numbers'))", "25006"),
        ("CREATE INDEX ON parents (id)", "25006"),
        ("DROP TABLE watch, parents", "25006"),
        ("TRUNCATE watch, parents", "25006"),
        ("ANALYZE watch, parents", "25006"),
        ("ANALYZE", "25006"),
        ("VACUUM watch", "25006"),
        ("CREATE TEMP VIEW v AS TABLE watch", "25006"),
        ("DELETE FROM pg_class WHERE relname = 'watch'", "25006"),
        ("SELECT lo_create(0)", "25006"),
        ("SELECT pg_current_xact_id()", "25006"),
        ("CREATE TEMP TABLE t () INHERITS (parents)", "55000"),
        ("ALTER TABLE watch INHERIT parents", "55000"),
        ("CREATE TEMP TABLE t AS SELECT parents FROM parents", "0A000"),
        ("CREATE TEMP TABLE t OF pair", "0A000"),
        ("CREATE TEMP TABLE t () USING other_heap", "0A000"),
        ("ALTER TABLE watch SET ACCESS METHOD other_heap", "0A000"),
        ("ALTER TABLE watch ADD points pairs", "0A000"),
        ("SELECT FROM pg_class WHERE ctid = '(4026531840,4)'", "0A000"),
        ("SELECT FROM pg_class TABLESAMPLE bernoulli (100)", "0A000"),
        ("DECLARE c SCROLL CURSOR FOR TABLE pg_class; MOVE ALL c; FETCH PRIOR c", "0A000"),
    ],
)
def test_unsupported_statement_fails(reader, sql, expected_sqlstate):
    reader.execute("CREATE TEMP TABLE watch AS SELECT 1 AS id")
    assert get_outcome(reader, sql) == expected_sqlstate
    assert get_value(reader, "SELECT id FROM watch JOIN parents USING (id)") == 1


def test_dropped_column_type_is_reported(writer, reader):
    writer.execute("CREATE TYPE mood AS ENUM ('calm')")
    reader.execute("CREATE TEMP TABLE watch AS SELECT 'calm'::mood AS mood")
    assert get_value(reader, "TABLE watch") == "calm"
    writer.execute("DROP TYPE mood")
    with pytest.raises(errors.UndefinedObject, match='type of column "mood"'):
        reader.execute("TABLE watch")
    reader.execute("DROP TABLE watch")


@pytest.mark.parametrize("tablespace", ["pg_default", "created_later"])
def test_session_end_removes_files(cluster, writer, reader, tablespace):
    if tablespace != "pg_default":
        writer.execute("SET allow_in_place_tablespaces = on")
        writer.execute(f"CREATE TABLESPACE {tablespace} LOCATION ''")
    directory = Path(f"/proc/{reader.info.backend_pid}/cwd").resolve()
    reader.execute(f"CREATE TEMP TABLE watch (id serial UNIQUE, note text) TABLESPACE {tablespace}")
    path = directory / get_value(reader, "SELECT pg_relation_filepath('watch')")
    reader.execute("BEGIN; TRUNCATE watch; CREATE TEMP TABLE uncommitted ()")
    assert path.exists()
    reader.close()
    wait_until(lambda: not list(directory.rglob("t[0-9]*_[0-9]*")), "the removal of the files")


@pytest.fixture
def imported_cluster(start_cluster):
    with create_data_directory() as directory:
        directory.run_program("pg_resetwal", "-o", PRIVATE_OIDS.start + 2, directory.path)
        directory.run_sql("postgres", "CREATE TABLE imported AS SELECT 1 AS id")
        return start_cluster("--readers=1", f"--import={directory.path}")


def test_earlier_lsn_is_refused_if_a_dropped_table_had_a_temp_tables_oid(imported_cluster):
    [(lsn,)] = imported_cluster.query("SELECT lakeshared.snapshot_lsn()")
    imported_cluster.query("DROP TABLE imported")
    imported_cluster.query("VACUUM pg_class")
    with imported_cluster.connect_to_reader() as reader:
        reader.execute("CREATE TEMP TABLE watch AS SELECT 3 AS id")
        # A concurrent snapshot can keep VACUUM from freeing the OID.
        is_reused = get_value(reader, "SELECT tableoid FROM watch") == PRIVATE_OIDS.start + 2
        reader.execute(f"SET lakeshared.as_of = '{lsn}'")
        expected = "55000" if is_reused else [("SELECT 1", {(3,): 1})]
        assert get_outcome(reader, "TABLE watch") == expected
        reader.execute("RESET lakeshared.as_of")
        assert get_value(reader, "TABLE watch") == 3


def test_writer_and_imported_objects_never_share_an_oid_with_a_temp_table(imported_cluster):
    imported_cluster.query("CREATE TABLE created AS SELECT 2 AS id")
    with imported_cluster.connect_to_reader() as reader:
        # The session's two schemas take the first two private OIDs.
        reader.execute("CREATE TEMP TABLE watch AS SELECT 3 AS id")
        sql = "SELECT tableoid, id FROM {}"
        [(imported_oid, _), (created_oid, _), (temp_oid, _)] = rows = [
            reader.execute(sql.format(name)).fetchone() for name in ["imported", "created", "watch"]
        ]
    assert [value for _, value in rows] == [1, 2, 3]
    assert imported_oid == PRIVATE_OIDS.start + 2 < temp_oid < PRIVATE_OIDS.stop <= created_oid


@pytest.mark.parametrize("command", ["DROP TABLE names", "DISCARD ALL", "DROP INDEX names_index"])
@pytest.mark.parametrize(
    ("extension", "definition"),
    [("pg_trgm", "gist (name gist_trgm_ops)"), ("bloom", "bloom (name)")],
)
def test_index_is_dropped_after_its_operator_class(writer, reader, extension, definition, command):
    writer.execute(f"CREATE EXTENSION {extension}")
    reader.execute("CREATE TEMP TABLE names AS SELECT 'first' AS name")
    reader.execute(f"CREATE INDEX names_index ON names USING {definition}")
    directory = Path(f"/proc/{reader.info.backend_pid}/cwd").resolve()
    path = directory / get_value(reader, "SELECT pg_relation_filepath('names_index')")
    writer.execute(f"DROP EXTENSION {extension}")
    # A rewrite of a catalog resets the reader's relation cache.
    writer.execute("VACUUM FULL pg_am")
    reader.execute("BEGIN; DROP TABLE names; ROLLBACK")
    assert path.exists()
    reader.execute(command)
    assert not path.exists()
    expected = [("SELECT 1", {("first",): 1})] if "INDEX" in command else "42P01"
    assert get_outcome(reader, "TABLE names") == expected


def test_index_of_an_open_cursor_is_not_dropped(reader):
    reader.execute("CREATE TEMP TABLE watch (id int); CREATE INDEX watch_ids ON watch (id)")
    reader.execute("SET enable_seqscan = off; BEGIN; DECLARE ids CURSOR FOR TABLE watch ORDER BY 1")
    with pytest.raises(errors.ObjectInUse):
        reader.execute("DROP INDEX watch_ids")


def test_inspection_functions_agree_with_the_writer(writer, reader):
    for extension in ["amcheck", "pgrowlocks", "pgstattuple", "pg_visibility"]:
        writer.execute(f"CREATE EXTENSION IF NOT EXISTS {extension}")
    long_text = LONG_TEXT.format(number=1)
    queries = [
        "SELECT * FROM verify_heapam('notes', check_toast => true)",
        "SELECT bt_index_check('notes_pkey', true, true)::text",
        "SELECT modes, pids = ARRAY[pg_backend_pid()] FROM pgrowlocks('notes')",
        "SELECT approx_tuple_count > 0 FROM pgstattuple_approx('notes')",
        "SELECT pg_check_visible('notes') UNION ALL SELECT pg_check_frozen('notes')",
        # The table's catalog rows are on no page of a reader.
        "SELECT * FROM verify_heapam('pg_class')",
        "SELECT bt_index_check('pg_class_oid_index', true)::text",
        "SELECT * FROM pgrowlocks('pg_class')",
        "SELECT tuple_len < table_len FROM pgstattuple('pg_class')",
    ]
    results = []
    for connection in [reader, writer]:
        connection.execute("CREATE TEMP TABLE notes (id int PRIMARY KEY, note text)")
        connection.execute(f"INSERT INTO notes SELECT generate_series(1, 20), {long_text}")
        connection.execute("BEGIN; UPDATE notes SET note = 'aborted' WHERE id < 5; ROLLBACK")
        connection.execute("DELETE FROM notes WHERE id = 5")
        connection.execute("BEGIN; UPDATE notes SET note = 'current' WHERE id = 6")
        connection.execute("SELECT FROM notes WHERE id = 8 FOR UPDATE")
        connection.execute("SAVEPOINT s; DELETE FROM notes WHERE id = 7; ROLLBACK TO s")
        results.append([connection.execute(query).fetchall() for query in queries])
        connection.execute("ROLLBACK; DROP TABLE notes")
    assert results[0] == results[1]
