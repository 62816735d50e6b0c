"""Neither an earlier LSN nor an open transaction on a reader restores access that was removed."""

import contextlib
import itertools

import psycopg
import pytest
from psycopg import errors

SCHEMA = """
    CREATE ROLE {group}; CREATE ROLE {user} LOGIN PASSWORD 'secret' IN ROLE {group};
    CREATE SCHEMA {user}; GRANT USAGE ON SCHEMA {user} TO {group}; SET search_path = {user};
    CREATE TABLE secrets (id int, salary int) PARTITION BY LIST (id);
    CREATE TABLE first_secrets PARTITION OF secrets FOR VALUES IN (1);
    INSERT INTO secrets VALUES (1, 500);
    CREATE TABLE allowed_ids AS SELECT 1 AS id;
    CREATE TABLE counter AS SELECT 0 AS value;
    CREATE FUNCTION is_open() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible ON secrets USING (is_open() AND id IN (TABLE allowed_ids));
    CREATE ROLE {user}_restricted;
    CREATE POLICY hidden ON secrets AS RESTRICTIVE TO {user}_restricted USING (id = 2);
    GRANT SELECT ON secrets, allowed_ids, counter TO {group};
"""
SECRET_QUERY = "SELECT salary FROM secrets"
# Each restriction, with the SQLSTATE that it causes in an open transaction, or None for no rows.
RESTRICTIONS = {
    "REVOKE SELECT ON secrets FROM {group}": "42501",
    "REVOKE {group} FROM {user}": "42P01",
    "REVOKE USAGE ON SCHEMA {user} FROM {group}": "42P01",
    "REVOKE EXECUTE ON FUNCTION is_open FROM PUBLIC": "42501",
    "CREATE OR REPLACE FUNCTION is_open() RETURNS bool RETURN false": None,
    "ALTER POLICY visible ON secrets USING (id = 2)": "40001",
    "REVOKE SELECT ON secrets FROM {group}; DROP TABLE secrets": "42P01",
    "GRANT {user}_restricted TO {user}": None,
    "ALTER TABLE secrets DROP salary": "42703",
    "ALTER TABLE secrets DETACH PARTITION first_secrets": "40001",
}
GRANT_AS_OF = "GRANT SET ON PARAMETER lakeshared.as_of TO {user}"
BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ"
ROLE_NUMBERS = itertools.count()


class Scenario:
    """A new role with its own schema, and its session on the reader."""

    def __init__(self, cluster, stack: contextlib.ExitStack) -> None:
        self.user = f"analyst{next(ROLE_NUMBERS)}"
        self.group = f"{self.user}_group"
        self.writer = stack.enter_context(cluster.connect())
        self.run_on_writer(SCHEMA)
        [(self.lsn,)] = self.writer.execute("SELECT lakeshared.snapshot_lsn()::text")
        self.reader = stack.enter_context(
            psycopg.connect(cluster.reader_dsn, user=self.user, password="secret", autocommit=True)
        )

    def run_on_writer(self, template: str) -> None:
        self.writer.execute(template.format(user=self.user, group=self.group))

    def set_as_of(self) -> None:
        self.reader.execute(f"SET lakeshared.as_of = '{self.lsn}'")

    def read_secret(self) -> list[tuple[int]]:
        return self.reader.execute(SECRET_QUERY).fetchall()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1", "--retention=30m")


@pytest.fixture
def scenario(cluster):
    with contextlib.ExitStack() as stack:
        yield Scenario(cluster, stack)


@pytest.mark.parametrize("restriction", [*RESTRICTIONS, "DELETE FROM allowed_ids"])
def test_earlier_position_needs_a_grant(scenario, restriction):
    scenario.run_on_writer(restriction)
    scenario.set_as_of()
    with pytest.raises(errors.InsufficientPrivilege, match="GRANT SET ON PARAMETER"):
        scenario.read_secret()
    scenario.run_on_writer(GRANT_AS_OF)
    assert scenario.read_secret() == [(500,)]


@pytest.mark.parametrize("begin", ["SELECT", BEGIN_SNAPSHOT])
@pytest.mark.parametrize(
    "revocation",
    ["REVOKE SET ON PARAMETER lakeshared.as_of FROM {group}", "REVOKE {group} FROM {user}"],
)
def test_revoked_grant_applies_to_the_next_statement(scenario, begin, revocation):
    scenario.run_on_writer("GRANT SET ON PARAMETER lakeshared.as_of TO {group}")
    [(scenario.lsn,)] = scenario.writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    scenario.set_as_of()
    scenario.reader.execute(begin)
    assert scenario.read_secret() == [(500,)]
    scenario.run_on_writer(revocation)
    with pytest.raises(errors.InsufficientPrivilege):
        scenario.read_secret()


@pytest.mark.parametrize(
    "revocation",
    [
        "REVOKE {user}_auditors FROM {group}",
        "GRANT {user}_auditors TO {group} WITH INHERIT FALSE",
        "DROP OWNED BY {group}; DROP ROLE {group}",
    ],
)
def test_only_a_change_of_its_memberships_interrupts_an_as_of_cursor(scenario, revocation):
    scenario.run_on_writer("CREATE ROLE {user}_auditors ROLE {group}")
    scenario.run_on_writer(GRANT_AS_OF + "_auditors")
    scenario.set_as_of()
    scenario.run_on_writer("TRUNCATE counter")
    scenario.reader.execute("BEGIN; DECLARE counts CURSOR FOR TABLE counter")
    scenario.run_on_writer("""CREATE ROLE {user}_other IN ROLE {group}, {user}_auditors;
        ALTER ROLE {group} CONNECTION LIMIT 1; DROP ROLE {user}_other""")
    assert scenario.read_secret() == [(500,)]
    assert scenario.reader.execute("FETCH counts").fetchall() == [(0,)]
    scenario.reader.execute("CLOSE counts")
    scenario.run_on_writer(revocation)
    with pytest.raises(errors.InsufficientPrivilege, match="GRANT SET ON PARAMETER"):
        scenario.read_secret()


# Each grant on `lakeshared.as_of` that does not name the user, with its revocation.
INDIRECT_GRANTS = {
    "GRANT SET ON PARAMETER lakeshared.as_of TO {group}": [
        "GRANT {group} TO {user} WITH INHERIT FALSE",
        "REVOKE SET ON PARAMETER lakeshared.as_of FROM {group};"
        "GRANT ALTER SYSTEM ON PARAMETER lakeshared.as_of TO {group}",
    ],
    "ALTER ROLE {user} SUPERUSER": ["ALTER ROLE {user} NOSUPERUSER"],
    "GRANT SET ON PARAMETER lakeshared.as_of TO PUBLIC": [
        "REVOKE SET ON PARAMETER lakeshared.as_of FROM PUBLIC"
    ],
    "GRANT SET ON PARAMETER lakeshared.as_of TO pg_database_owner;"
    "ALTER DATABASE postgres OWNER TO {group}": ["ALTER DATABASE postgres OWNER TO CURRENT_USER"],
}


@pytest.mark.parametrize("begin", ["BEGIN", BEGIN_SNAPSHOT])
@pytest.mark.parametrize(
    ("grant", "revocation"),
    [(grant, revocation) for grant, others in INDIRECT_GRANTS.items() for revocation in others],
)
def test_only_a_revocation_stops_a_cursor_on_a_truncated_table(scenario, begin, grant, revocation):
    scenario.run_on_writer("INSERT INTO counter VALUES (1), (2)")
    [(scenario.lsn,)] = scenario.writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    scenario.run_on_writer(grant)
    try:
        scenario.set_as_of()
        scenario.run_on_writer("TRUNCATE counter")
        scenario.reader.execute(f"{begin}; DECLARE counts CURSOR FOR TABLE counter")
        for value, change in enumerate(
            ["ALTER ROLE {user} CONNECTION LIMIT 9", "GRANT SET ON PARAMETER work_mem TO {user}"]
        ):
            scenario.run_on_writer(change)
            assert scenario.read_secret() == [(500,)]
            assert scenario.reader.execute("FETCH counts").fetchall() == [(value,)]
        scenario.run_on_writer(revocation)
        with pytest.raises((errors.InsufficientPrivilege, errors.SerializationFailure)):
            scenario.read_secret()
    finally:
        scenario.run_on_writer("""ALTER DATABASE postgres OWNER TO CURRENT_USER;
            REVOKE SET ON PARAMETER lakeshared.as_of FROM PUBLIC, pg_database_owner""")


@pytest.mark.xfail(reason="the current privileges are read in the newest view")
def test_current_privileges_keep_a_cursor_on_a_truncated_table(scenario):
    scenario.run_on_writer("GRANT SET ON PARAMETER lakeshared.current_privileges TO {user}")
    scenario.run_on_writer(GRANT_AS_OF + "; TRUNCATE counter")
    scenario.reader.execute("SET lakeshared.current_privileges = on")
    scenario.set_as_of()
    scenario.reader.execute("BEGIN; DECLARE counts CURSOR FOR TABLE counter")
    scenario.run_on_writer("ALTER ROLE {user} CONNECTION LIMIT 9")
    assert scenario.read_secret() == [(500,)]
    assert scenario.reader.execute("FETCH counts").fetchall() == [(0,)]


@pytest.mark.xfail(reason="a newer role's privileges are read in the newest view", strict=False)
def test_role_that_is_newer_than_the_lsn_keeps_a_cursor_on_a_truncated_table(cluster, scenario):
    scenario.run_on_writer("CREATE ROLE {user}_new LOGIN PASSWORD 'secret' IN ROLE {group}")
    scenario.run_on_writer("GRANT SET ON PARAMETER lakeshared.current_privileges TO {user}_new")
    scenario.run_on_writer(GRANT_AS_OF + "_new; TRUNCATE counter")
    with psycopg.connect(
        cluster.reader_dsn, user=f"{scenario.user}_new", password="secret", autocommit=True
    ) as reader:
        reader.execute(f"SET statement_timeout = '20s'; SET search_path = {scenario.user}")
        reader.execute("SET lakeshared.current_privileges = on")
        reader.execute(f"SET lakeshared.as_of = '{scenario.lsn}'")
        reader.execute("BEGIN; DECLARE counts CURSOR FOR TABLE counter")
        scenario.run_on_writer("CREATE TABLE unrelated ()")
        assert reader.execute("TABLE allowed_ids").fetchall() == [(1,)]
        assert reader.execute("FETCH counts").fetchall() == [(0,)]


def test_role_of_an_earlier_position_is_not_kept(scenario):
    scenario.run_on_writer(GRANT_AS_OF + "; REVOKE {group} FROM {user}")
    scenario.set_as_of()
    scenario.reader.execute("SELECT set_config('role', %s, false)", [scenario.group])
    with pytest.raises(psycopg.Error, match="role that was set under"):
        scenario.reader.execute("RESET lakeshared.as_of")


@pytest.mark.parametrize("has_grant", [False, True])
def test_cursor_does_not_read_new_rows_with_earlier_privileges(scenario, has_grant):
    scenario.run_on_writer(
        """GRANT USAGE ON SCHEMA {user} TO {user};
           CREATE FUNCTION fetch_text(source refcursor, OUT value text) LANGUAGE plpgsql
               AS 'BEGIN FETCH source INTO value; END'"""
    )
    [(scenario.lsn,)] = scenario.writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    scenario.run_on_writer("REVOKE {group} FROM {user}; UPDATE counter SET value = 1")
    if has_grant:
        scenario.run_on_writer(GRANT_AS_OF)
    function_error = errors.ActiveSqlTransaction if has_grant else errors.InsufficientPrivilege
    for fetch, error in [
        ("FETCH current", errors.InsufficientPrivilege),
        ("SELECT fetch_text('current')", function_error),
    ]:
        scenario.reader.execute(
            "BEGIN; DECLARE current CURSOR FOR SELECT query_to_xml('TABLE counter', true, true, '')"
        )
        scenario.set_as_of()
        scenario.reader.execute("SAVEPOINT attempt")
        with contextlib.suppress(errors.InsufficientPrivilege):
            scenario.reader.execute("SELECT 1")
        scenario.reader.execute("ROLLBACK TO attempt")
        with pytest.raises(error):
            scenario.reader.execute(fetch)
        scenario.reader.execute("ROLLBACK")


def test_snapshot_imported_in_a_procedure_restores_no_access(cluster, scenario):
    with cluster.connect_to_reader() as exporter, exporter.transaction():
        [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
        scenario.run_on_writer("REVOKE SELECT ON secrets FROM {group}")
        with pytest.raises(errors.InsufficientPrivilege):
            scenario.reader.execute(f"""DO $$ BEGIN
                COMMIT;
                SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}';
                PERFORM salary FROM secrets;
            END $$""")


def test_import_needs_the_grant_only_for_an_earlier_position(cluster, scenario):
    def import_snapshot(as_of: str) -> list[tuple[int]]:
        with cluster.connect_to_reader() as exporter, scenario.reader.transaction():
            exporter.execute(f"SET lakeshared.as_of = '{as_of}'; {BEGIN_SNAPSHOT}")
            [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
            scenario.run_on_writer("UPDATE counter SET value = value + 1")
            scenario.reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            scenario.reader.execute(f"SET TRANSACTION SNAPSHOT '{name}'")
            return scenario.reader.execute("TABLE counter").fetchall()

    assert import_snapshot("") == [(0,)]
    with pytest.raises(errors.InsufficientPrivilege):
        import_snapshot(scenario.lsn)
    scenario.run_on_writer(GRANT_AS_OF)
    assert import_snapshot(scenario.lsn) == [(0,)]


@pytest.mark.parametrize(("restriction", "expected_sqlstate"), RESTRICTIONS.items())
def test_open_transaction_loses_removed_access(scenario, restriction, expected_sqlstate):
    scenario.reader.execute(BEGIN_SNAPSHOT)
    assert scenario.read_secret() == [(500,)]
    scenario.run_on_writer(restriction)
    if expected_sqlstate is None:
        assert scenario.read_secret() == []
        return
    scenario.reader.execute("SAVEPOINT attempt")
    for _ in range(2):
        with pytest.raises(errors.lookup(expected_sqlstate)):
            scenario.read_secret()
        scenario.reader.execute("ROLLBACK TO attempt")


def test_open_transaction_loses_a_dropped_view(scenario):
    create_view = (
        "CREATE VIEW report AS SELECT {} FROM first_secrets; GRANT SELECT ON report TO PUBLIC"
    )
    scenario.run_on_writer(create_view.format("id, salary"))
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1")
    scenario.run_on_writer("DROP VIEW report;" + create_view.format("id"))
    with pytest.raises(errors.UndefinedColumn):
        scenario.reader.execute("SELECT salary FROM report")


def test_open_transaction_loses_roles_and_superuser(scenario):
    scenario.run_on_writer("ALTER ROLE {user} SUPERUSER")
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; TABLE pg_authid; SAVEPOINT attempt")
    scenario.run_on_writer("ALTER ROLE {user} NOSUPERUSER; REVOKE {group} FROM {user}")
    for statement in ["TABLE pg_authid", f"SET ROLE {scenario.group}"]:
        with pytest.raises(errors.InsufficientPrivilege):
            scenario.reader.execute(statement)
        scenario.reader.execute("ROLLBACK TO attempt")


@pytest.mark.parametrize("change", ["TRUNCATE counter", "REVOKE SELECT ON secrets FROM {group}"])
def test_open_transaction_keeps_its_snapshot(scenario, change):
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1")
    scenario.run_on_writer(f"UPDATE counter SET value = 1; {change}")
    for is_parallel in ["off", "on"]:
        scenario.reader.execute(f"SET debug_parallel_query = {is_parallel}")
        assert scenario.reader.execute("TABLE counter").fetchall() == [(0,)]


@pytest.mark.parametrize("change", ["REINDEX TABLE CONCURRENTLY secrets", "DROP TABLE scratch"])
def test_index_partitions_and_temporary_children_do_not_narrow_access(scenario, change):
    scenario.run_on_writer(
        "CREATE INDEX ON secrets (id); CREATE TEMP TABLE scratch () INHERITS (counter)"
    )
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1")
    scenario.run_on_writer(change)
    assert scenario.read_secret() == [(500,)]
    assert scenario.reader.execute("TABLE counter").fetchall() == [(0,)]


def test_copy_after_a_revocation_fails_only_for_a_replaced_table(scenario):
    def copy_rows(table: str) -> list[tuple[str, ...]]:
        with scenario.reader.cursor().copy(f"COPY {table} TO STDOUT") as copy:
            return list(copy.rows())

    scenario.run_on_writer("CREATE TABLE staging (value int); GRANT SELECT ON staging TO {group}")
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1")
    scenario.run_on_writer(
        "INSERT INTO staging VALUES (1); DROP TABLE counter; ALTER TABLE staging RENAME TO counter"
    )
    assert copy_rows("allowed_ids") == [("1",)]
    with pytest.raises(errors.SerializationFailure):
        copy_rows("counter")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT pg_get_indexdef({})",
        "SELECT indexrelid::regclass FROM pg_index WHERE indexrelid = {}",
    ],
)
def test_definitions_are_refused_after_a_revocation(scenario, query):
    scenario.run_on_writer("CREATE INDEX counter_values ON counter (value)")
    scenario.reader.execute(BEGIN_SNAPSHOT)
    [(oid,)] = scenario.reader.execute("SELECT 'counter_values'::regclass::oid")
    scenario.run_on_writer("DROP INDEX counter_values")
    assert "counter_values" in scenario.reader.execute(query.format(oid)).fetchone()[0]
    scenario.run_on_writer("REVOKE SELECT ON secrets FROM {group}")
    with pytest.raises(errors.SerializationFailure):
        scenario.reader.execute(query.format(oid))


def test_role_that_is_newer_than_its_snapshot_has_its_restrictive_policies(cluster, scenario):
    scenario.run_on_writer("""
        GRANT USAGE ON SCHEMA {user} TO PUBLIC; GRANT SELECT ON secrets, allowed_ids TO PUBLIC
    """)
    with cluster.connect_to_reader() as exporter, exporter.transaction():
        [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
        scenario.run_on_writer("CREATE ROLE {user}_new IN ROLE {user}_restricted")
        with cluster.connect_to_reader() as importer:
            importer.execute(f"SET SESSION AUTHORIZATION {scenario.user}_new")
            importer.execute(f"{BEGIN_SNAPSHOT}; SET TRANSACTION SNAPSHOT '{name}'")
            assert importer.execute(f"TABLE {scenario.user}.secrets").fetchall() == []


@pytest.mark.parametrize("statement", ["SET work_mem = '8MB'", "FETCH salaries"])
def test_open_cursor_does_not_outlive_the_grant(cluster, scenario, statement):
    scenario.run_on_writer(GRANT_AS_OF)
    scenario.set_as_of()
    scenario.reader.execute(f"BEGIN; DECLARE salaries CURSOR FOR {SECRET_QUERY}")
    scenario.run_on_writer("REVOKE SET ON PARAMETER lakeshared.as_of FROM {user}")
    # A new session waits for replay.
    cluster.connect_to_reader().close()
    with pytest.raises(errors.InsufficientPrivilege):
        scenario.reader.execute(statement)


def test_open_transaction_fails_on_a_swapped_schema(scenario):
    scenario.run_on_writer("""
        CREATE SCHEMA {user}_staging AUTHORIZATION {user} CREATE TABLE counter (value int)
    """)
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; TABLE counter")
    scenario.run_on_writer("""
        INSERT INTO {user}_staging.counter TABLE counter;
        DROP SCHEMA {user} CASCADE; ALTER SCHEMA {user}_staging RENAME TO {user}
    """)
    with pytest.raises(errors.SerializationFailure):
        scenario.reader.execute("TABLE counter")


def test_open_transaction_loses_the_name_of_its_role(scenario):
    scenario.reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1")
    scenario.run_on_writer("ALTER ROLE {user} RENAME TO former_{user}")
    [(name,)] = scenario.reader.execute("SELECT current_user")
    assert name == f"former_{scenario.user}"


def test_catalog_scan_leaves_no_page_of_an_old_snapshot_in_the_buffers(start_cluster):
    """The scan of `pg_class` for `pg_class_oid_index` ends early, with the next blocks pinned."""
    cluster = start_cluster("--readers=1", "--set=autovacuum=off")
    list_tables = "SELECT relname, relacl::text FROM pg_class WHERE relname ~ 'fees' ORDER BY oid"
    with cluster.connect() as writer:
        writer.execute("CREATE ROLE analyst; CREATE TABLE staging ()")
        writer.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst")
        writer.execute("CREATE TABLE loans (id int)")
        for index in range(200):
            writer.execute(f"CREATE TABLE fees{index} AS SELECT {index} AS amount")
        names = writer.execute("""
            WITH blocks AS (SELECT relname, (ctid::text::point)[0] AS block FROM pg_class)
            SELECT a.relname FROM blocks a JOIN blocks b ON a.block - b.block IN (1, 2)
            WHERE a.relname ~ 'fees' AND b.relname = 'pg_class_oid_index' ORDER BY a.block LIMIT 3
        """).fetchall()
        assert len(names) == 3
        with cluster.connect_to_reader() as reader:
            reader.execute("SET SESSION AUTHORIZATION analyst")
            reader.execute(f"{BEGIN_SNAPSHOT}; SELECT count(*) FROM loans")
            writer.execute("DROP TABLE staging")
            reader.execute("SELECT count(*) FROM loans")
            cluster.connect_to_reader().close()
            for (name,) in names:
                writer.execute(f"REVOKE SELECT ON {name} FROM analyst")
            # This resets the session's caches, and decides which blocks are buffer misses.
            writer.execute("ANALYZE pg_class, pg_shdepend, pg_default_acl")
            reader.execute("SELECT count(*) FROM loans")
    with cluster.connect_to_reader() as reader:
        assert reader.execute(list_tables).fetchall() == cluster.query(list_tables)


def test_end_of_a_catalog_scan_reads_no_block_at_an_old_snapshot_that_lacks_it(start_cluster):
    """The scan of `pg_class` for `pg_class_oid_index` ends early, with a read still pending."""
    cluster = start_cluster("--readers=1", "--set=autovacuum=off")
    with cluster.connect() as writer, cluster.connect_to_reader() as reader:
        writer.execute("""
            CREATE EXTENSION pg_buffercache; CREATE ROLE analyst; CREATE TABLE staging ();
            CREATE TABLE loans AS SELECT 1 AS id; GRANT SELECT ON loans TO analyst
        """)
        # From block 7 on, the pending read starts at block 15, and the snapshot has only 14 blocks.
        move_row = """UPDATE pg_class SET relname = relname WHERE relname = 'pg_class_oid_index'
                      RETURNING ctid < '(7,0)'"""
        with writer.transaction():
            while writer.execute(move_row).fetchone() == (True,):
                pass
        reader.execute("SET SESSION AUTHORIZATION analyst")
        reader.execute(f"{BEGIN_SNAPSHOT}; TABLE loans")
        writer.execute("DROP TABLE staging")
        reader.execute("TABLE loans")
        writer.execute(";".join(f"CREATE VIEW fees{index} AS SELECT" for index in range(500)))
        # ANALYZE resets the session's caches, and the row locks make each block a buffer miss.
        writer.execute("ANALYZE pg_class; SELECT FROM pg_class FOR KEY SHARE")
        assert reader.execute("TABLE loans").fetchall() == [(1,)]
    with cluster.connect_to_reader() as reader:
        reader.execute("TABLE pg_class")
        # A read at the snapshot's LSN would have left a second version of a block, with zeros.
        assert reader.execute("""
            SELECT DISTINCT count(*) FROM pg_buffercache
            WHERE relfilenode = pg_relation_filenode('pg_class') AND relblocknumber >= 15
            GROUP BY relblocknumber
        """).fetchall() == [(1,)]
