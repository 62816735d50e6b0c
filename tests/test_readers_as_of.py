"""Reads as of an LSN, and the lookup of an LSN by time."""

import shutil
import time
from datetime import timedelta

import pytest
from psycopg import errors

from harness.cluster import REPOSITORY_ROOT, run_program, wait_until
from harness.ledger import QUERIES, load_ledger, read_text_rows, run_write_mix
from harness.suites import create_public_directory

LOAN_COUNT = 5_000
POINT_READS = [
    "SELECT * FROM loans WHERE loan_id IN (1, 2, 3, 50, 4000) ORDER BY loan_id",
    "SELECT * FROM payments WHERE loan_id BETWEEN 1 AND 20 ORDER BY payment_id",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1", "--retention=30m")


def commit_change(writer, sql):
    """Returns an LSN that includes the change."""
    writer.execute(sql)
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    return lsn


def query_as_of(reader, lsn, sql):
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    return reader.execute(sql).fetchall()


def restart_reader(cluster):
    cluster.kill_nodes("reader1", empty_disks=True)
    cluster.start()


def test_scan_with_snapshot_self_ignores_a_later_commit(cluster, writer, reader):
    with create_public_directory() as directory:
        path = shutil.copy(REPOSITORY_ROOT / "build/other_library.so", directory)
        writer.execute(
            f"""CREATE FUNCTION count_self_visible_rows(oid) RETURNS bigint LANGUAGE c
                    AS '{path}', 'count_self_visible_rows_wrapper';
                CREATE TABLE chunks AS SELECT generate_series(1, 10) AS id"""
        )
        with writer.transaction():
            writer.execute("DELETE FROM chunks WHERE id > 3")
            with cluster.connect() as other_writer:
                lsn = commit_change(other_writer, "INSERT INTO chunks VALUES (11)")
            writer.execute("DELETE FROM chunks WHERE id = 1")
        sql = "SELECT count_self_visible_rows('chunks'::regclass)"
        assert reader.execute(sql).fetchall() == [(3,)]
        assert query_as_of(reader, lsn, sql) == [(11,)]


def test_tuple_statistics_ignore_a_later_commit(cluster, writer, reader):
    """The first function uses `SnapshotDirty`, and the second `HeapTupleSatisfiesVacuum`."""
    sql = """SELECT tuple_count, dead_tuple_count FROM pgstattuple('samples') UNION ALL
             SELECT approx_tuple_count, dead_tuple_count FROM pgstattuple_approx('samples')"""
    writer.execute("""
        CREATE EXTENSION pgstattuple;
        CREATE TABLE samples WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10) AS id
    """)
    with writer.transaction():
        # The row lock and the subtransaction's deletion form a multixact.
        writer.execute("""
            INSERT INTO samples VALUES (0); SELECT FROM samples WHERE id = 4 FOR KEY SHARE;
            SAVEPOINT deletion; DELETE FROM samples WHERE id > 3
        """)
        with cluster.connect() as other_writer:
            lsn = commit_change(other_writer, "DELETE FROM samples WHERE id = 2")
            expected = other_writer.execute(sql).fetchall()
        assert reader.execute(sql).fetchall() == expected == [(10, 1), (9, 2)]
        writer.execute("DELETE FROM samples WHERE id = 1")
    assert reader.execute(sql).fetchall() == [(2, 9), (2, 9)]
    assert query_as_of(reader, lsn, sql) == expected


def test_writer_snapshots_under_load_are_reproduced_on_both_paths(cluster, writer):
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    writer.execute("SET lakeshared.columnar = off")
    queries, samples = [*QUERIES.values(), *POINT_READS], {}
    with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=8", "--rate=3000", "--time=600"):
        for index in range(9):
            wait_until(lambda: commit_change(writer, "SELECT") not in samples, "a write commits")
            with writer.transaction():
                lsn = commit_change(writer, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                samples[lsn] = {sql: read_text_rows(writer, sql) for sql in queries}
            writer.execute("VACUUM (FREEZE) loans, payments")
            if index % 3 == 0:
                cluster.flush(image_all_stripes=True)
            if index == 4:
                restart_reader(cluster)
        assert len(samples) == 9
        with cluster.connect_to_reader() as reader:
            for lsn in sorted(samples, key=hash):
                assert query_as_of(reader, lsn, "SELECT lakeshared.snapshot_lsn()::text") == [
                    (lsn,)
                ]
                for mode, mode_queries in [("off", queries), ("require", QUERIES.values())]:
                    reader.execute(f"SET lakeshared.columnar = {mode}")
                    for sql in mode_queries:
                        assert read_text_rows(reader, sql) == samples[lsn][sql], (lsn, mode, sql)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_earlier_definitions_and_dropped_tables_are_served(cluster, writer, is_restarted):
    changes = [
        "CREATE TABLE shapes AS SELECT id, NULLIF(id % 3, 0) AS a FROM generate_series(1, 900) id",
        "UPDATE shapes SET a = 9 WHERE a IS NULL; ALTER TABLE shapes ALTER a SET NOT NULL",
        "ALTER TABLE shapes ADD b text DEFAULT 'new'",
        "CREATE UNIQUE INDEX ON shapes (id)",
        "ALTER TABLE shapes ALTER a TYPE numeric USING a / 2.0",
        "ALTER TABLE shapes DROP b",
        "VACUUM FULL shapes",
        "TRUNCATE shapes",
        "DROP TABLE shapes; CREATE TABLE shapes AS SELECT 7 AS id, 1 AS a",
    ]
    queries = [
        "SELECT * FROM shapes ORDER BY id",
        "SELECT * FROM shapes WHERE id = 7",
        "SELECT count(*), sum(id) FROM shapes WHERE a IS NOT NULL",
    ]
    samples = {}
    for change in changes:
        lsn = commit_change(writer, change)
        samples[lsn] = [read_text_rows(writer, sql) for sql in queries]
    writer.execute("DROP TABLE shapes")
    if is_restarted:
        restart_reader(cluster)
    with cluster.connect_to_reader() as reader:
        reader.execute("SET lakeshared.min_columnar_table_size = 0")
        reader.execute("SET lakeshared.columnar_startup_cost = 0")
        for lsn in [*samples, *reversed(samples)]:
            reader.execute(f"SET lakeshared.as_of = '{lsn}'")
            assert [read_text_rows(reader, sql) for sql in queries] == samples[lsn]
        reader.execute("RESET lakeshared.as_of")
        with pytest.raises(errors.UndefinedTable):
            reader.execute("TABLE shapes")


@pytest.mark.parametrize("table", ["vacuumed1", "vacuumed2", "vacuumed3"])
def test_table_is_loaded_again_for_a_position_before_its_truncation(cluster, writer, table):
    count = f"SELECT count(*) FROM {table}"
    full_lsn = commit_change(writer, f"CREATE TABLE {table} AS SELECT generate_series(1, 1000)")
    writer.execute("SET lakeshared.columnar = prefer")
    assert writer.execute(count).fetchall() == [(1000,)]
    writer.execute(f"DELETE FROM {table}")

    def truncate_table():
        writer.execute(f"VACUUM {table}")
        return writer.execute(f"SELECT pg_relation_size('{table}')").fetchall() == [(0,)]

    wait_until(truncate_table, "VACUUM has truncated the table")
    empty_lsn = commit_change(writer, "SELECT pg_logical_emit_message(true, '', '')")
    # The floor of the loaded table passes `empty_lsn` meanwhile, so the next scan loads it again.
    for _ in range(3):
        writer.execute("SELECT pg_logical_emit_message(true, '', '')")
        cluster.flush()
    with cluster.connect_to_reader(columnar="require") as reader:
        assert query_as_of(reader, empty_lsn, count) == [(0,)]
        assert query_as_of(reader, full_lsn, count) == [(1000,)]


def test_cached_plans_and_functions_follow_the_position(writer, reader):
    lsn = commit_change(
        writer,
        """CREATE TABLE fees AS SELECT 10 AS amount; CREATE TABLE rates AS TABLE fees;
           CREATE TABLE old_fees () INHERITS (fees); INSERT INTO old_fees VALUES (100);
           CREATE SCHEMA tenant; CREATE TABLE tenant.rates AS SELECT 100 AS amount;
           CREATE TABLE limits AS TABLE rates; CREATE TABLE prices (amount int);
           CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS
           'DECLARE price prices.amount%TYPE := 1.25; BEGIN RETURN price; END'""",
    )
    writer.execute("""
        DROP TABLE old_fees, tenant.rates; CREATE TABLE tenant.limits AS SELECT 100 AS amount;
        ALTER TABLE prices ALTER amount TYPE numeric
    """)
    reader.execute("SET search_path = tenant, public")
    queries = ["SELECT sum(amount) FROM fees", "TABLE rates", "TABLE limits", "SELECT get_price()"]
    for as_of, expected in [("", [10, 10, 100, "1.25"]), (lsn, [110, 100, 10, "1"])] * 2:
        reader.execute(f"SET lakeshared.as_of = '{as_of}'")
        assert [reader.execute(sql, prepare=True).fetchone()[0] for sql in queries] == expected


def test_cursor_at_an_earlier_position_survives_a_setting(writer, reader):
    lsn = commit_change(writer, "CREATE TABLE closed_loans AS SELECT 7 AS id")
    writer.execute("DROP TABLE closed_loans")
    reader.execute(f"""
        BEGIN; SET lakeshared.as_of = '{lsn}';
        DECLARE ids CURSOR FOR SELECT query_to_xml('TABLE closed_loans', true, true, '')
            FROM closed_loans;
        SET LOCAL statement_timeout = '1min'
    """)
    assert "<id>7</id>" in reader.execute("FETCH ids").fetchone()[0]


def test_held_cursor_formats_rows_with_the_types_of_its_position(writer, reader):
    lsn = commit_change(
        writer, "CREATE TYPE state AS ENUM ('open'); SELECT 'open'::state, 5 AS fee INTO states"
    )
    writer.execute("ALTER TYPE state RENAME VALUE 'open' TO 'late'; ALTER TABLE states DROP fee")
    for as_of, expected in [(lsn, "(open,5)"), ("", "(late)")]:
        reader.execute(f"CLOSE ALL; SET lakeshared.as_of = '{as_of}'")
        reader.execute("DECLARE held CURSOR WITH HOLD FOR SELECT states FROM states")
        assert reader.execute("FETCH held").fetchall() == [(expected,)]


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_view_is_restored_after_a_held_cursor_fetch(writer, reader, isolation_level, is_prepared):
    def fetch_rows(cursor_name):
        return reader.execute(f"FETCH {cursor_name}", prepare=is_prepared).fetchall()

    writer.execute("DROP TABLE IF EXISTS phases; DROP TYPE IF EXISTS phase")
    writer.execute("CREATE TYPE phase AS ENUM ('old')")
    lsn = commit_change(writer, "SELECT 'old'::phase INTO phases FROM generate_series(1, 3)")
    writer.execute("ALTER TYPE phase RENAME VALUE 'old' TO 'new'")
    for as_of, cursor_name in [(lsn, "earlier_rows"), ("", "current_rows")]:
        reader.execute(f"SET lakeshared.as_of = '{as_of}'")
        reader.execute(f"DECLARE {cursor_name} CURSOR WITH HOLD FOR TABLE phases")
    reader.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    reader.execute("DECLARE transaction_rows CURSOR WITH HOLD FOR TABLE phases")
    writer.execute("UPDATE phases SET phase = phase")
    assert fetch_rows("earlier_rows") == [("old",)]
    assert fetch_rows("current_rows") == [("new",)]
    assert fetch_rows("earlier_rows") == [("old",)]
    assert reader.execute("SELECT 1 FROM pg_class WHERE relname = 'phases'").fetchall() == [(1,)]
    assert fetch_rows("earlier_rows") == [("old",)]
    reader.execute("COMMIT")
    assert fetch_rows("transaction_rows") == [("new",)]


def test_login_trigger_reads_the_present(cluster, writer):
    writer.execute("CREATE DATABASE guarded")
    with cluster.connect("guarded") as connection:
        lsn = commit_change(connection, "CREATE TABLE logins AS SELECT 'old' AS state")
        connection.execute("""
            UPDATE logins SET state = 'new';
            CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql
                AS $$ BEGIN ASSERT (TABLE logins) = 'new'; END $$;
            CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()
        """)
    dsn = f"{cluster.reader_dsn} dbname=guarded options='-c lakeshared.as_of={lsn}'"
    assert run_program("psql", "-XAtc", "TABLE logins", dsn) == "old\n"


def test_parallel_dump_reads_an_earlier_position(cluster, writer, tmp_path):
    lsn = commit_change(writer, "CREATE TABLE dumped AS SELECT 'old value' AS value")
    writer.execute("DROP TABLE dumped")
    dsn = f"{cluster.reader_dsn} options='-c lakeshared.as_of={lsn}'"
    run_program("pg_dump", "--format=d", "--jobs=2", "--table=dumped", f"--file={tmp_path}", dsn)
    assert "old value" in run_program("pg_restore", "--file=-", tmp_path)


def test_timestamp_finds_the_commits_before_it(cluster, writer):
    writer.execute("CREATE TABLE ticks AS SELECT 0 AS value")
    times = []
    for value in range(1, 101):
        times += writer.execute("SELECT clock_timestamp()").fetchone()
        writer.execute("UPDATE ticks SET value = %s", [value])
        if value == 50:
            restart_reader(cluster)
    with cluster.connect_to_reader() as reader:
        find_lsn = "SELECT lakeshared.lsn_at(%s)::text"
        for value, timestamp in enumerate(times):
            [(lsn,)] = reader.execute(find_lsn, [timestamp])
            assert query_as_of(reader, lsn, "TABLE ticks") == [(value,)]
        [(lsn,)] = reader.execute("SELECT lakeshared.lsn_at(now())::text")
        assert query_as_of(reader, lsn, "TABLE ticks") == [(100,)]
        with pytest.raises(errors.InvalidParameterValue, match="future"):
            reader.execute(find_lsn, [times[0] + timedelta(days=1)])
        with pytest.raises(errors.DatabaseError, match="outside retention"):
            reader.execute(find_lsn, [times[0] - timedelta(days=1)])


def test_invalid_positions_fail_clearly(cluster, writer, reader):
    lsn = commit_change(writer, "CREATE TABLE positions ()")
    for value, sqlstate in [("FFFF/0", "22023"), ("0/1", "72000"), ("yesterday", "22023")]:
        with pytest.raises(errors.DatabaseError) as failure:
            query_as_of(reader, value, "SELECT 1")
        assert failure.value.sqlstate == sqlstate
    assert query_as_of(reader, "", "TABLE positions") == []
    with pytest.raises(errors.FeatureNotSupported, match="as_of"):
        query_as_of(writer, lsn, "SELECT 1")
    with pytest.raises(errors.FeatureNotSupported, match="only on readers"):
        writer.execute("SELECT lakeshared.lsn_at(now())")

    with pytest.raises(errors.ActiveSqlTransaction):
        reader.execute(
            f"DO $$ BEGIN SET lakeshared.as_of = '{lsn}'; PERFORM FROM positions; END $$"
        )
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE positions")
    with pytest.raises(errors.ActiveSqlTransaction):
        query_as_of(reader, lsn, "TABLE positions")

    writer.execute("CREATE DATABASE later")
    with cluster.connect_to_reader("later") as connection:
        with pytest.raises(errors.InvalidCatalogName):
            query_as_of(connection, lsn, "SELECT 1")
        assert query_as_of(connection, "", "SELECT 1") == [(1,)]


@pytest.mark.parametrize(
    "rewrite",
    ["VACUUM FULL pg_database", "VACUUM FULL pg_authid", "REINDEX SYSTEM", "VACUUM FULL"],
)
def test_position_before_a_catalog_rewrite_is_served(writer, reader, rewrite):
    lsn = commit_change(writer, "DROP TABLE IF EXISTS kept; CREATE TABLE kept AS SELECT 1 AS id")
    writer.execute("UPDATE kept SET id = 2")
    writer.execute(rewrite)
    assert query_as_of(reader, lsn, "TABLE kept") == [(1,)]
    assert query_as_of(reader, "", "TABLE kept") == [(2,)]


def test_cursor_on_pg_database_survives_a_refused_position_before_its_rewrite(writer, reader):
    lsn = commit_change(writer, "SELECT")
    writer.execute("VACUUM FULL pg_database")
    reader.execute("BEGIN; DECLARE databases CURSOR FOR SELECT oid FROM pg_database")
    reader.execute("SAVEPOINT attempt")
    with pytest.raises(errors.SerializationFailure, match="dropped or rewritten"):
        query_as_of(reader, lsn, "SELECT 1")
    reader.execute("ROLLBACK TO attempt")
    expected_rows = sorted(writer.execute("SELECT oid FROM pg_database"))
    assert sorted(reader.execute("FETCH ALL databases")) == expected_rows
    reader.execute("CLOSE databases")
    assert query_as_of(reader, lsn, "SELECT 1") == [(1,)]


@pytest.mark.parametrize(
    "change",
    [
        "CREATE ROLE unrelated_to_cursor",
        "ALTER ROLE CURRENT_USER CONNECTION LIMIT -1",
    ],
    ids=["other", "own"],
)
def test_cursor_on_a_truncated_table_survives_an_unrelated_role_change(writer, reader, change):
    writer.execute("DROP TABLE IF EXISTS truncated_ids")
    lsn = commit_change(writer, "CREATE TABLE truncated_ids AS SELECT generate_series(1, 3)")
    writer.execute("TRUNCATE truncated_ids")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("DECLARE ids CURSOR FOR TABLE truncated_ids")
    assert reader.execute("FETCH ids").fetchall() == [(1,)]
    writer.execute(change)
    reader.execute("SELECT 1")
    assert reader.execute("FETCH ids").fetchall() == [(2,)]


def test_position_before_a_catalog_rewrite_is_readable_after_a_restart(cluster, writer, reader):
    lsn = commit_change(writer, "CREATE TABLE survivors AS SELECT 1")
    writer.execute("VACUUM FULL pg_class")
    assert query_as_of(reader, lsn, "TABLE survivors") == [(1,)]
    restart_reader(cluster)
    with cluster.connect_to_reader() as connection:
        assert query_as_of(connection, lsn, "TABLE survivors") == [(1,)]


def test_position_is_exact_until_it_leaves_retention(start_cluster):
    cluster = start_cluster("--readers=1", "--retention=3s")
    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        lsn = commit_change(writer, "CREATE TABLE expiring AS SELECT 0 AS value")

        def find_sqlstate():
            writer.execute("UPDATE expiring SET value = value + 1")
            cluster.flush(image_all_stripes=True)
            # A position that is in use when the reader renews its pin stays available.
            time.sleep(1)
            try:
                assert query_as_of(reader, lsn, "TABLE expiring") == [(0,)]
            except errors.DatabaseError as error:
                return error.sqlstate
            return None

        assert wait_until(find_sqlstate, "the position has expired") == "72000"


def test_transaction_at_the_end_of_retention_keeps_its_position(start_cluster):
    cluster = start_cluster(
        "--readers=1", "--retention=8s", "--config=storage.flush_interval=200ms"
    )
    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        lsns = [commit_change(writer, "CREATE TABLE counter AS SELECT 0 AS value")]

        def update_counter(duration_seconds: float) -> None:
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                lsns.append(commit_change(writer, "UPDATE counter SET value = value + 1"))
                time.sleep(0.05)

        def begin_transaction(lsn: str) -> bool:
            reader.execute(f"SET lakeshared.as_of = '{lsn}'")
            try:
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            except errors.DatabaseError as error:
                if error.sqlstate != "72000":
                    raise
                reader.execute("ROLLBACK")
                return False
            return True

        update_counter(10)
        for _ in range(2):
            value = next(index for index, lsn in enumerate(lsns) if begin_transaction(lsn))
            update_counter(3)
            assert reader.execute("TABLE counter").fetchall() == [(value,)]
            reader.execute("COMMIT")
            update_counter(3)


def test_current_held_cursor_keeps_its_enum_labels_under_as_of(writer, reader):
    writer.execute("CREATE TYPE held_phase AS ENUM ('old')")
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()")
    writer.execute("ALTER TYPE held_phase RENAME VALUE 'old' TO 'new'")
    reader.execute("DECLARE phases CURSOR WITH HOLD FOR SELECT 'new'::held_phase")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    assert reader.execute("FETCH phases").fetchall() == [("new",)]
    assert reader.execute("SELECT enum_first(NULL::held_phase)").fetchall() == [("old",)]


def test_domain_check_uses_the_function_of_the_current_view(writer, reader):
    function_sql = "CREATE OR REPLACE FUNCTION is_fee(value int) RETURNS bool RETURN value < {}"
    lsn = commit_change(
        writer, f"{function_sql.format(100)}; CREATE DOMAIN fee_amount int CHECK (is_fee(VALUE))"
    )
    writer.execute(function_sql.format(10))
    for _ in range(2):
        assert query_as_of(reader, lsn, "SELECT 50::fee_amount") == [(50,)]
        reader.execute("RESET lakeshared.as_of")
        with pytest.raises(errors.CheckViolation):
            reader.execute("SELECT 50::fee_amount")


def test_held_cursor_with_unchanged_types_keeps_the_earlier_view(writer, reader):
    lsn = commit_change(
        writer,
        """CREATE TYPE grade AS ENUM ('prime'); SELECT ARRAY['prime'::grade] INTO grades;
        SELECT 1 AS id INTO refunds""",
    )
    writer.execute("DROP TABLE refunds")
    reader.execute("DECLARE current_rows CURSOR WITH HOLD FOR SELECT grades FROM grades")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE ids CURSOR FOR TABLE refunds")
    assert reader.execute("FETCH current_rows").fetchall() == [("({prime})",)]
    assert reader.execute("FETCH ids").fetchall() == [(1,)]


def test_held_cursor_prints_the_current_names_of_objects(writer, reader):
    lsn = commit_change(writer, "CREATE SCHEMA old_branch; CREATE TABLE old_branch.fees ()")
    writer.execute("ALTER SCHEMA old_branch RENAME TO new_branch")
    reader.execute(
        """DECLARE names CURSOR WITH HOLD FOR
           SELECT 'new_branch'::regnamespace, '{new_branch.fees}'::regclass[]"""
    )
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT 1")
    assert reader.execute("FETCH names").fetchall() == [("new_branch", ["new_branch.fees"])]


@pytest.mark.parametrize("is_cursor_earlier", [False, True])
@pytest.mark.parametrize(
    "fetch",
    [
        "FETCH source INTO label",
        "EXECUTE 'FETCH ' || source INTO label",
        "label := (xpath('//tier/text()', cursor_to_xml(source, 1, true, true, '')))[1]",
    ],
)
def test_function_fetches_a_held_cursor_only_with_its_labels(
    writer, reader, fetch, is_cursor_earlier
):
    lsn = commit_change(
        writer,
        f"""DROP TYPE IF EXISTS tier; CREATE TYPE tier AS ENUM ('old');
        CREATE OR REPLACE FUNCTION fetch_label(source refcursor, OUT label text) LANGUAGE plpgsql
            AS $$BEGIN {fetch}; END$$""",
    )
    writer.execute("ALTER FUNCTION fetch_label COST 5")
    cursor_as_of, function_as_of = (lsn, "") if is_cursor_earlier else ("", lsn)
    reader.execute(f"SET lakeshared.as_of = '{cursor_as_of}'")
    reader.execute(
        "DECLARE tiers CURSOR WITH HOLD FOR SELECT 'old'::tier FROM generate_series(1, 4)"
    )
    sql = "SELECT fetch_label('tiers')"
    assert query_as_of(reader, function_as_of, sql) == [("old",)]
    writer.execute("ALTER TYPE tier RENAME VALUE 'old' TO 'new'")
    with pytest.raises(errors.ActiveSqlTransaction, match="top-level FETCH"):
        reader.execute(sql)
    reader.execute("DO $$DECLARE source refcursor := 'tiers'; BEGIN MOVE source; END$$")
    expected_label = "old" if is_cursor_earlier else "new"
    assert reader.execute("FETCH ALL tiers").fetchall() == [(expected_label,)] * 2


def test_function_compares_the_types_of_a_held_cursor_once(writer, reader):
    row_count = 1000
    lsn = commit_change(writer, f"CREATE TABLE quotes AS SELECT generate_series(1, {row_count})")
    writer.execute("CREATE TABLE later_quotes ()")
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("DECLARE quotes CURSOR WITH HOLD FOR SELECT quotes FROM quotes")
    reader.execute("RESET lakeshared.as_of")
    with reader.transaction():
        reader.execute("""DO $$DECLARE source refcursor := 'quotes'; quote record;
            BEGIN LOOP FETCH source INTO quote; EXIT WHEN NOT FOUND; END LOOP; END$$""")
        [(scan_count,)] = reader.execute(
            "SELECT pg_stat_get_xact_numscans('pg_attribute'::regclass)"
        )
    assert 0 < scan_count < row_count


def test_held_statistics_have_the_current_labels(writer, reader):
    lsn = commit_change(
        writer,
        """CREATE TYPE rating AS ENUM ('old');
        CREATE TABLE ratings AS SELECT 'old'::rating FROM generate_series(1, 9); ANALYZE ratings""",
    )
    writer.execute("ALTER TYPE rating RENAME VALUE 'old' TO 'new'")
    reader.execute("""DECLARE ratings CURSOR WITH HOLD FOR
        SELECT most_common_vals FROM pg_stats WHERE tablename = 'ratings'
    """)
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    assert reader.execute("FETCH ratings").fetchall() == [("{new}",)]


def test_held_whole_rows_of_statistics_have_the_current_labels(writer, reader):
    lsn = commit_change(
        writer,
        """CREATE TYPE outlook AS ENUM ('old');
        CREATE TABLE outlooks AS SELECT 'old'::outlook FROM generate_series(1, 9);
        ANALYZE outlooks""",
    )
    writer.execute("ALTER TYPE outlook RENAME VALUE 'old' TO 'new'")
    expressions = {"whole_rows": "pg_stats", "row_arrays": "ARRAY[pg_stats]"}
    for name, expression in expressions.items():
        reader.execute(f"""DECLARE {name} CURSOR WITH HOLD FOR
            SELECT {expression} FROM pg_stats WHERE tablename = 'outlooks'
        """)
    reader.execute(f"SET lakeshared.as_of = '{lsn}'")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    for name in expressions:
        [(text,)] = reader.execute(f"FETCH {name}")
        assert "{new}" in text


def test_procedure_loop_continues_after_commit_only_with_its_labels(writer, reader):
    lsn = commit_change(writer, "CREATE TYPE stage AS ENUM ('old')")
    writer.execute("CREATE TABLE stages AS SELECT 'old'::stage FROM generate_series(1, 2)")
    sql = f"""DO $$DECLARE item record; BEGIN FOR item IN TABLE stages LOOP
        INSERT INTO labels VALUES (item.stage); SET lakeshared.as_of = '{lsn}'; COMMIT;
        END LOOP; END$$"""
    reader.execute("CREATE TEMP TABLE labels (label text)")
    reader.execute(sql)
    assert reader.execute("DELETE FROM labels RETURNING label").fetchall() == [("old",)] * 2
    writer.execute("ALTER TYPE stage RENAME VALUE 'old' TO 'new'")
    reader.execute("RESET lakeshared.as_of")
    with pytest.raises(errors.ActiveSqlTransaction, match="cannot fetch"):
        reader.execute(sql)
    assert reader.execute("TABLE labels").fetchall() == [("new",)]
