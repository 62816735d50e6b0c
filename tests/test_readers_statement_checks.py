"""Every message that can run user code on a reader passes the checks of a new statement."""

import os
import socket
import struct
from datetime import timedelta, timezone

import psycopg
import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.wire_protocol import exchange_messages
from harness.writer import pause_processes
from tests.test_readers_privileges import BEGIN_SNAPSHOT, GRANT_AS_OF, cluster, scenario

__all__ = ["cluster", "scenario"]

READ_COUNTER = """
    CREATE FUNCTION read_counter() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (TABLE {user}.counter); END';
    CREATE DOMAIN checked_id int CHECK (read_counter() IS NOT NULL)
"""
# The last call names its domain only in a value, so that no plan shows the function.
COUNTER_CALLS = [
    "read_counter()",
    "query_to_xml('TABLE counter', true, true, '')",
    "pg_input_is_valid(id::text, 'checked_id')",
]
ROWS = "FROM generate_series(1, 9) id"


def get_lsn(writer):
    [(lsn,)] = writer.execute("SELECT lakeshared.snapshot_lsn()::text")
    return lsn


def send_messages(connection, *messages):
    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as stream:
        stream.settimeout(120)
        return exchange_messages(stream, *messages)


def bind_portal(connection, sql):
    parse, bind = f"\0{sql}\0\0\0".encode(), b"portal\0\0" + bytes(6)
    assert b"E" not in send_messages(connection, (b"P", parse), (b"B", bind))


def execute_portal(connection, row_count=0):
    return send_messages(connection, (b"E", b"portal\0" + struct.pack("!i", row_count)))


@pytest.mark.parametrize("statement", [b"", b"SHOW work_mem", b"SET work_mem = '8MB'", b"BEGIN"])
def test_parameter_of_any_statement_has_current_privileges(scenario, statement):
    scenario.run_on_writer(READ_COUNTER)
    [(type_oid,)] = scenario.reader.execute("SELECT 'checked_id'::regtype::oid")

    def get_sqlstate():
        result = scenario.reader.pgconn.exec_params(statement, [b"1"], [type_oid])
        return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)

    assert get_sqlstate() is None
    scenario.run_on_writer("REVOKE SELECT ON counter FROM {group}")
    assert get_sqlstate() == b"42501"


@pytest.mark.parametrize("begin", ["BEGIN", BEGIN_SNAPSHOT])
@pytest.mark.parametrize("call", COUNTER_CALLS)
@pytest.mark.parametrize("statement", ["FETCH values", "MOVE values", "COMMIT"])
def test_query_of_a_cursor_has_current_privileges(scenario, begin, call, statement):
    scenario.run_on_writer(READ_COUNTER)
    scenario.reader.execute(f"{begin}; DECLARE values CURSOR WITH HOLD FOR SELECT {call} {ROWS}")
    scenario.run_on_writer("REVOKE SELECT ON counter FROM {group}")
    with pytest.raises((errors.InsufficientPrivilege, errors.SerializationFailure)):
        scenario.reader.execute(statement)


@pytest.mark.parametrize("begin", ["BEGIN", BEGIN_SNAPSHOT])
def test_query_of_a_cursor_survives_unrelated_changes(scenario, begin):
    scenario.run_on_writer(READ_COUNTER)
    query = f"SELECT read_counter() {ROWS}"
    scenario.reader.execute(f"{begin}; DECLARE values CURSOR WITH HOLD FOR {query}")
    scenario.run_on_writer("CREATE ROLE {user}_other; CREATE INDEX ON counter (value)")
    assert scenario.reader.execute("FETCH values").fetchall() == [(0,)]
    scenario.run_on_writer("ANALYZE counter")
    scenario.reader.execute("COMMIT")
    assert scenario.reader.execute("FETCH ALL values").fetchall() == [(0,)] * 8


@pytest.mark.parametrize("sql", [f"SELECT read_counter() {ROWS}", "COPY counter TO STDOUT"])
def test_bound_portal_has_the_privileges_of_its_execution(scenario, sql):
    scenario.run_on_writer(READ_COUNTER)
    scenario.reader.execute("BEGIN")
    bind_portal(scenario.reader, sql)
    scenario.run_on_writer("REVOKE SELECT ON counter FROM {group}")
    assert b"C42501" in execute_portal(scenario.reader, 1).get(b"E", b"")


def test_bound_command_does_not_run_in_the_view_of_a_held_cursor(writer, reader):
    writer.execute("CREATE TYPE state AS ENUM ('open'); SELECT 100, 'open'::state INTO balances")
    reader.execute(f"SET lakeshared.as_of = '{get_lsn(writer)}'")
    writer.execute("DELETE FROM balances")
    reader.execute("DECLARE past CURSOR WITH HOLD FOR SELECT state FROM balances")
    reader.execute("RESET lakeshared.as_of; BEGIN")
    bind_portal(reader, "COPY balances TO STDOUT")
    reader.execute("FETCH past")
    assert execute_portal(reader)[b"C"] == b"COPY 0\0"


def test_write_that_is_bound_in_the_past_does_not_run_in_the_present(scenario):
    scenario.run_on_writer(GRANT_AS_OF)
    scenario.reader.execute("CREATE TEMP TABLE copies (salary int)")
    scenario.reader.execute("BEGIN")
    scenario.set_as_of()
    bind_portal(scenario.reader, "INSERT INTO copies SELECT salary FROM secrets")
    scenario.run_on_writer("GRANT {user}_restricted TO {user}")
    scenario.reader.execute("RESET lakeshared.as_of")
    assert b"C40001" in execute_portal(scenario.reader).get(b"E", b"")


@pytest.mark.parametrize("table", ["counter", "new_counter"])
@pytest.mark.parametrize("option", ["", "WITH HOLD"])
def test_earlier_cursor_with_a_function_does_not_disturb_a_current_one(scenario, table, option):
    scenario.run_on_writer(
        f"{GRANT_AS_OF}; SELECT 0 INTO new_counter; GRANT SELECT ON new_counter TO {{user}}"
    )
    scenario.reader.execute("BEGIN")
    scenario.set_as_of()
    scenario.reader.execute(f"DECLARE past CURSOR {option} FOR SELECT is_open() {ROWS}")
    scenario.reader.execute("RESET lakeshared.as_of")
    scenario.reader.execute(f"DECLARE present CURSOR WITH HOLD FOR TABLE {table}")
    assert scenario.reader.execute("FETCH past").fetchall() == [(True,)]
    scenario.reader.execute("COMMIT")
    assert scenario.reader.execute("FETCH present").fetchall() == [(0,)]


@pytest.mark.parametrize("call", COUNTER_CALLS)
def test_earlier_cursor_does_not_read_with_later_memberships(scenario, call):
    scenario.run_on_writer(READ_COUNTER)
    scenario.run_on_writer("GRANT USAGE ON SCHEMA {user} TO {user}; REVOKE {group} FROM {user}")
    scenario.lsn = get_lsn(scenario.writer)
    scenario.run_on_writer(f"{GRANT_AS_OF}; GRANT {{group}} TO {{user}}")
    scenario.set_as_of()
    scenario.reader.execute(f"BEGIN; DECLARE values CURSOR FOR SELECT {call} {ROWS}")
    scenario.reader.execute("RESET lakeshared.as_of")
    with pytest.raises((errors.InsufficientPrivilege, errors.ActiveSqlTransaction)):
        scenario.reader.execute("FETCH values")


def test_earlier_cursor_needs_the_grant_after_a_reset(scenario):
    scenario.run_on_writer(GRANT_AS_OF)
    scenario.set_as_of()
    scenario.reader.execute("BEGIN; DECLARE salaries CURSOR FOR SELECT salary FROM secrets")
    scenario.run_on_writer("REVOKE SET ON PARAMETER lakeshared.as_of FROM {user}")
    scenario.reader.execute("RESET lakeshared.as_of")
    with pytest.raises(errors.InsufficientPrivilege):
        scenario.reader.execute("FETCH salaries")


def test_former_database_owner_loses_the_grant(cluster, scenario):
    scenario.run_on_writer("CREATE DATABASE owned OWNER {user}")
    scenario.run_on_writer("GRANT SET ON PARAMETER lakeshared.as_of TO pg_database_owner")
    login = {"user": scenario.user, "password": "secret", "dbname": "owned", "autocommit": True}
    with psycopg.connect(cluster.reader_dsn, **login) as reader:
        reader.execute(f"SET lakeshared.as_of = '{get_lsn(scenario.writer)}'")
        reader.execute("SELECT 1")
        scenario.run_on_writer("ALTER DATABASE owned OWNER TO CURRENT_USER")
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute("SELECT 1")


@pytest.mark.parametrize("uses_current_privileges", ["off", "on"])
def test_new_role_lacks_the_revoked_privileges_of_public(writer, reader, uses_current_privileges):
    name = f"revoked_{uses_current_privileges}"
    writer.execute(f"""
        CREATE TABLE {name} AS SELECT 1 AS id FROM generate_series(1, 9); ANALYZE {name};
        CREATE FUNCTION {name}() RETURNS int SECURITY DEFINER RETURN (SELECT max(id) FROM {name});
        GRANT SELECT, SELECT (id) ON {name} TO PUBLIC;
        CREATE SEQUENCE {name}_ids; CREATE FOREIGN DATA WRAPPER {name};
        CREATE SERVER {name} FOREIGN DATA WRAPPER {name};
        GRANT USAGE ON {name}_ids TO PUBLIC; GRANT USAGE ON FOREIGN SERVER {name} TO PUBLIC
    """)
    [(object_oid,)] = writer.execute("SELECT lo_from_bytea(0, 'secret')")
    writer.execute(f"GRANT SELECT ON LARGE OBJECT {object_oid} TO PUBLIC")
    lsn = get_lsn(writer)
    writer.execute(f"""
        REVOKE ALL ON {name} FROM PUBLIC; REVOKE ALL ON FUNCTION {name} FROM PUBLIC;
        REVOKE ALL ON LARGE OBJECT {object_oid} FROM PUBLIC; CREATE ROLE {name};
        GRANT SET ON PARAMETER lakeshared.as_of, lakeshared.current_privileges TO {name}
    """)
    reader.execute(f"SET ROLE {name}; SET lakeshared.as_of = '{lsn}'")
    reader.execute(f"SET lakeshared.current_privileges = {uses_current_privileges}")
    for sql in [f"SELECT id FROM {name}", f"SELECT {name}()", f"SELECT lo_get({object_oid})"]:
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute(sql)
    sql = f"""SELECT has_sequence_privilege('{name}_ids', 'USAGE'),
                     has_server_privilege('{name}', 'USAGE')"""
    assert reader.execute(sql).fetchall() == [(False, False)]
    count_statistics = f"SELECT count(*) FROM pg_stats WHERE tablename = '{name}'"
    assert reader.execute(count_statistics).fetchall() == [(0,)]


def test_superuser_does_not_continue_while_its_revocation_is_unknown(start_cluster):
    cluster = start_cluster("--readers=1", "--scan-nodes=1")
    cluster.query("CREATE TABLE salaries (); CREATE ROLE operator SUPERUSER LOGIN PASSWORD 'x'")
    login = {"user": "operator", "password": "x", "autocommit": True}
    with psycopg.connect(cluster.reader_dsn, **login) as reader:
        [(pid,)] = reader.execute("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
        reader.execute(f"{BEGIN_SNAPSHOT}; SELECT 1; SET lakeshared.freshness_timeout = '3s'")
        with pause_processes([pid]):
            cluster.query("ALTER ROLE operator NOSUPERUSER")
            cluster.kill_nodes("writer1")
            with pytest.raises(errors.CannotConnectNow):
                reader.execute("TABLE salaries")


@pytest.mark.parametrize("source", ["option", "role"])
def test_initial_time_is_in_the_zone_of_the_session(cluster, scenario, source):
    scenario.run_on_writer(GRANT_AS_OF)
    [(time,)] = scenario.writer.execute("SELECT clock_timestamp()")
    scenario.run_on_writer("UPDATE counter SET value = 1")
    local_time = time.astimezone(timezone(timedelta(hours=-6))).replace(tzinfo=None).isoformat()
    options = f"-c lakeshared.as_of={local_time}" if source == "option" else ""
    if source == "role":
        scenario.run_on_writer(f"ALTER ROLE {{user}} SET lakeshared.as_of = '{local_time}'")
    scenario.run_on_writer("ALTER ROLE {user} SET timezone = 'Etc/GMT+6'")
    login = {"user": scenario.user, "password": "secret", "options": options, "autocommit": True}
    with psycopg.connect(cluster.reader_dsn, **login) as reader:
        reader.execute("BEGIN; ROLLBACK; SET timezone = 'UTC'; RESET lakeshared.as_of")
        assert reader.execute("TABLE counter").fetchall() == [(0,)]


@pytest.mark.parametrize("source", ["option", "role"])
@pytest.mark.parametrize(
    ("order", "date", "expected"),
    [
        ("DMY", "25/01/2020", "2020-01-25"),
        ("DMY", "01/25/2020", "2020-01-25"),
        ("DMY", "02/01/2020", "2020-01-02"),
        ("YMD", "20/01/25", "2020-01-25"),
    ],
)
def test_initial_time_is_in_the_date_order_of_the_session(
    cluster, scenario, source, order, date, expected
):
    scenario.run_on_writer(f"ALTER ROLE {{user}} SET DateStyle = 'ISO, {order}'")
    options = f"-c lakeshared.as_of={date}" if source == "option" else ""
    if source == "role":
        writer_order = "MDY" if date.startswith("01/25") else order
        scenario.run_on_writer(
            f"SET LOCAL DateStyle = 'ISO, {writer_order}';"
            f"ALTER ROLE {{user}} SET lakeshared.as_of = '{date}'"
        )
    login = {"user": scenario.user, "password": "secret", "autocommit": True}
    with psycopg.connect(
        cluster.reader_dsn, options=f"-c TimeZone=UTC {options}", **login
    ) as reader:
        [(value,)] = reader.execute("SHOW lakeshared.as_of")
    assert value == f"{expected}T00:00:00+00:00"
    with pytest.raises(psycopg.OperationalError, match="invalid value"):
        psycopg.connect(cluster.reader_dsn, options="-c lakeshared.as_of=45/45/2020", **login)


def test_transaction_keeps_its_lsn_beyond_retention(start_cluster):
    """Its first query leaves prefetched pages, whose rows a later transaction has changed."""
    cluster = start_cluster("--readers=1", "--retention=30s", "--config=storage.manifest_window=3s")
    totals = "SELECT count(*), sum(balance) FROM loans"
    with (
        cluster.connect() as writer,
        cluster.connect() as updater,
        cluster.connect_to_reader(columnar="off") as reader,
    ):
        writer.execute("""
            CREATE TABLE loans WITH (fillfactor = 40) AS
            SELECT 0 AS balance, repeat('x', 100) FROM generate_series(1, 30000)
        """)
        updater.execute("BEGIN; UPDATE loans SET balance = 1")
        writer.execute("CREATE TABLE events (id int)")
        lsn = get_lsn(writer)
        reader.execute(f"SET lakeshared.as_of = '{lsn}'; BEGIN; SELECT 1")
        updater.execute("COMMIT; UPDATE loans SET balance = 2")
        reader.execute("SELECT sum(balance) FROM (TABLE loans LIMIT 1000) sample")
        [(start_time,)] = writer.execute("SELECT now()")

        def wait_for_writer(condition, parameter):
            def is_true():
                writer.execute("INSERT INTO events VALUES (1)")
                cluster.flush()
                return writer.execute(f"SELECT {condition}", [parameter]).fetchone()[0]

            wait_until(is_true, condition, 300)

        # The reader follows the horizon with a delay, so it must pass twice.
        for _ in range(2):
            wait_for_writer("min(horizon_lsn) > %s FROM lakeshared.shards", get_lsn(writer))
        assert reader.execute(totals).fetchall() == [(30000, 0)]
        wait_for_writer("now() - '45 s'::interval > %s", start_time)
        assert reader.execute(totals).fetchall() == [(30000, 0)]


def test_reader_refuses_a_physical_slot(reader):
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="on a reader"):
        reader.execute("SELECT pg_create_physical_replication_slot('standby', true)")
