"""A session that moves keeps its state or ends, and a reused connection admits no other login."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial

import psycopg
import pytest
from psycopg import errors, pq

from harness.cluster import wait_until
from harness.wire_protocol import (
    SYNC,
    TERMINATE,
    build_execution,
    build_parse,
    build_query,
    read_message,
    send_messages,
)
from harness.writer import pause_processes, wait_for_wait_event

ALLOW_RULE = "host all all all scram-sha-256\n"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        "--proxies=1", "--readers=1", "--config=proxy.max_server_connections=1"
    )


@pytest.fixture
def role(cluster):
    name = f"role_{cluster.query('SELECT count(*) FROM pg_roles')[0][0]}"
    cluster.query(f"CREATE ROLE {name} LOGIN NOINHERIT PASSWORD 'secret'")
    return name


@pytest.fixture
def connect(cluster, role):
    status = cluster.get_status()
    with ExitStack() as stack:

        def connect(address="writer", **parameters):
            parameters = {"user": role, "password": "secret", "autocommit": True, **parameters}
            connection = psycopg.connect(status[f"proxy_{address}_dsn"], **parameters)
            return stack.enter_context(closing(connection))

        yield connect


def close_server_connection(connect, address="writer"):
    connect(address, application_name="other client").close()


def fetch_row(session, query):
    return session.execute(query).fetchone()


def test_session_keeps_the_defaults_of_its_login(cluster, connect, role):
    cluster.query(f"ALTER ROLE {role} SET search_path = blue; ALTER ROLE {role} SET work_mem = 700")
    session = connect()
    session.execute("SET work_mem = 800")
    cluster.query(f"ALTER ROLE {role} RESET ALL; ALTER ROLE {role} SET DateStyle = German")
    close_server_connection(connect)
    session.execute("RESET work_mem")
    query = """SELECT current_setting('search_path'), current_setting('work_mem'),
        current_setting('DateStyle')"""
    assert fetch_row(session, query) == ("blue", "700kB", "ISO, MDY")


@pytest.mark.parametrize(
    ("name", "value", "parameters", "expected_value"),
    [
        ("standard_conforming_strings", "off", {}, "off"),
        # The login has completed this value with the order of its time.
        ("DateStyle", "'ISO, DMY'", {"options": "-c DateStyle=SQL"}, "SQL, MDY"),
    ],
)
def test_reload_during_a_move_applies_as_to_a_direct_session(
    writer, connect, name, value, parameters, expected_value
):
    def change_setting(action):
        previous_row = fetch_row(writer, f"SHOW {name}")
        writer.execute(f"ALTER SYSTEM {action}")
        writer.execute("SELECT pg_reload_conf()")
        wait_until(lambda: fetch_row(writer, f"SHOW {name}") != previous_row, "it is reloaded")

    session = connect(**parameters)
    close_server_connection(connect)
    change_setting(f"SET {name} = {value}")
    try:
        assert fetch_row(session, f"SHOW {name}") == (expected_value,)
        assert session.info.parameter_status(name) == expected_value
    finally:
        change_setting(f"RESET {name}")


def test_custom_setting_moves_after_a_reload_with_another_spelling(cluster, writer, connect):
    session, query = connect(), "SELECT current_setting('app.region', true)"
    session.execute("SELECT set_config('app.Region', 'north', false)")
    close_server_connection(connect)
    writer.execute("SET app.region = south")
    writer.execute("ALTER SYSTEM SET app.region = south")
    try:
        writer.execute("SELECT pg_reload_conf()")
        wait_until(lambda: cluster.query(query) == [("south",)], "it is reloaded")
        assert fetch_row(session, query) == ("north",)
    finally:
        writer.execute("ALTER SYSTEM RESET app.region")
        writer.execute("SELECT pg_reload_conf()")
        wait_until(lambda: cluster.query(query) != [("south",)], "it is reloaded")


def test_session_ends_if_its_database_name_has_another_meaning(cluster, connect):
    cluster.query("CREATE DATABASE ledger")
    session = connect(dbname="ledger")
    close_server_connection(connect)
    cluster.query("ALTER DATABASE ledger RENAME TO old_ledger")
    cluster.query("CREATE DATABASE ledger")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="another database"):
        session.execute("SELECT")
    assert session.closed


def test_session_ends_if_its_current_role_name_has_another_meaning(cluster, connect, role):
    cluster.query(f"CREATE ROLE teller ROLE {role}")
    session = connect()
    session.execute("SET ROLE teller")
    close_server_connection(connect)
    cluster.query(f"ALTER ROLE teller RENAME TO old_teller; CREATE ROLE teller ROLE {role}")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="role or database"):
        session.execute("SELECT")


def test_login_trigger_runs_once_for_a_session(cluster, connect):
    cluster.query("CREATE DATABASE audited")
    with cluster.connect("audited") as owner:
        owner.execute(
            """CREATE TABLE logins (id serial);
            CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN INSERT INTO logins DEFAULT VALUES; SET app.tenant = restricted; END';
            CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login()"""
        )
        session = connect(dbname="audited")
        session.execute("RESET app.tenant")
        close_server_connection(connect)
        assert fetch_row(session, "SHOW app.tenant") == ("",)
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="lastval is not yet defined"):
            session.execute("SELECT lastval()")
        assert fetch_row(owner, "SELECT count(*) FROM logins") == (1,)


def test_setting_of_a_library_keeps_all_digits(cluster, connect):
    cluster.query("CREATE EXTENSION pg_trgm")
    session, query = connect(), "SELECT 'Smith' % 'Smith Jr'"
    session.execute(f"{query}; SET pg_trgm.similarity_threshold = 0.6666666666666666")
    close_server_connection(connect)
    assert fetch_row(session, "SHOW pg_trgm.word_similarity_threshold") == ("0.6",)
    assert fetch_row(session, query) == (True,)


@pytest.mark.parametrize("last_command", ["SELECT", "RESET ROLE"])
def test_setting_that_needed_another_role_moves(cluster, connect, role, last_command):
    owner = f"{role}_owner"
    cluster.query(
        f"""CREATE ROLE {owner} ROLE {role}; CREATE SCHEMA AUTHORIZATION {owner};
        CREATE TEXT SEARCH CONFIGURATION {owner}.words (COPY = english)"""
    )
    session, query = connect(), "SELECT current_user, current_setting('default_text_search_config')"
    session.execute(f"SET ROLE {owner}; SET default_text_search_config = '{owner}.words'")
    session.execute(last_command)
    expected_row = fetch_row(session, query)
    close_server_connection(connect)
    assert fetch_row(session, query) == expected_row


@pytest.mark.parametrize("address", ["writer", "reader"])
def test_escaped_application_name_moves(connect, address):
    session, query = connect(address), "SHOW application_name"
    for _ in range(2):
        # The second value shows that the move has left the limit of 63 bytes in force.
        session.execute(f"SET application_name = '{'я' * 40}'")
        close_server_connection(connect, address)
        assert fetch_row(session, query) == (r"\xd1\x8f" * 31,)


@pytest.mark.parametrize("has_default_role", [False, True])
def test_reset_role_under_another_session_user_moves(cluster, connect, role, has_default_role):
    cluster.query(f"ALTER ROLE {role} SUPERUSER; CREATE ROLE {role}_user; CREATE ROLE {role}_group")
    if has_default_role:
        cluster.query(f"ALTER ROLE {role} SET role = {role}_group")
    session, query = connect(), "SELECT session_user, current_user"
    session.execute(f"SET SESSION AUTHORIZATION {role}_user; RESET ROLE")
    expected_row = (f"{role}_user", f"{role}_group" if has_default_role else f"{role}_user")
    assert fetch_row(session, query) == expected_row
    close_server_connection(connect)
    assert fetch_row(session, query) == expected_row
    connect().close()
    assert fetch_row(session, query) == expected_row


def test_session_that_overrode_a_revoked_default_role_moves(cluster, connect, role):
    cluster.query(f"CREATE ROLE {role}_group ROLE {role}")
    cluster.query(f"ALTER ROLE {role} SET role = {role}_group")
    session = connect()
    session.execute("SET ROLE NONE")
    cluster.query(f"REVOKE {role}_group FROM {role}")
    close_server_connection(connect)
    assert fetch_row(session, "SELECT current_user") == (role,)


@pytest.mark.parametrize("address", ["writer", "reader"])
def test_moves_to_a_reused_connection_leak_no_memory(cluster, connect, role, address):
    cluster.query(f"ALTER ROLE {role} SUPERUSER; ALTER ROLE {role} SET work_mem = 700")
    sessions = [connect(address, prepare_threshold=0) for _ in range(2)]
    for assignment in ("app.tenant = 1", "TimeZone = 'Asia/Tokyo'", "LOCAL app.unset = 1"):
        sessions[0].execute(f"SET {assignment}")

    def measure_memory(round_count):
        for session in sessions * round_count:
            session.execute("SELECT 1")
        query = "SELECT pg_backend_pid(), sum(used_bytes) FROM pg_backend_memory_contexts"
        return fetch_row(sessions[0], query)

    measure_memory(1)
    (start_pid, start_bytes), (end_pid, end_bytes) = measure_memory(10), measure_memory(500)
    assert end_pid == start_pid
    assert end_bytes - start_bytes < 100_000


@pytest.mark.parametrize("is_startup_option", [False, True])
def test_relative_position_is_resolved_for_each_login(cluster, connect, role, is_startup_option):
    cluster.query(f"ALTER ROLE {role} SUPERUSER")
    parameters = {"options": "-c lakeshared.as_of=now()"} if is_startup_option else {}
    if not is_startup_option:
        cluster.query(f"ALTER ROLE {role} SET lakeshared.as_of = 'now()'")
    query = "SHOW lakeshared.as_of"
    first_session = connect("reader", **parameters)
    first_row = fetch_row(first_session, query)
    second_session = connect("reader", **parameters)
    second_row = fetch_row(second_session, query)
    assert second_row != first_row
    second_session.execute("SET lakeshared.as_of = ''")
    assert fetch_row(first_session, query) == first_row
    second_session.execute("RESET lakeshared.as_of")
    assert fetch_row(second_session, query) == second_row


def test_reader_session_moves_under_a_serializable_default(cluster, connect, role):
    cluster.query(f"ALTER ROLE {role} SET default_transaction_isolation = serializable")
    session = connect("reader")
    close_server_connection(connect, "reader")
    session.execute("SET default_transaction_isolation = 'repeatable read'")
    close_server_connection(connect, "reader")
    assert fetch_row(session, "SELECT current_setting('transaction_isolation')") == (
        "repeatable read",
    )


def test_reader_session_keeps_its_earlier_position(cluster, connect, role):
    cluster.query(f"ALTER ROLE {role} SUPERUSER; CREATE TABLE rates AS SELECT 1 AS rate")
    [(lsn,)] = cluster.query("SELECT pg_current_wal_insert_lsn()")
    cluster.query("UPDATE rates SET rate = 2")
    session = connect("reader", prepare_threshold=0)
    session.execute(f"SET lakeshared.as_of = '{lsn}'")
    for _ in range(2):
        assert fetch_row(session, "TABLE rates") == (1,)
        assert fetch_row(connect("reader"), "TABLE rates") == (2,)


def test_idle_deferrable_session_gives_its_connection_up(writer, connect):
    session = connect()
    mode = "ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE"
    session.execute(f"SET SESSION CHARACTERISTICS AS TRANSACTION {mode}")
    writer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
    close_server_connection(connect)
    assert fetch_row(session, "SHOW default_transaction_deferrable") == ("on",)


@pytest.mark.parametrize("address", ["writer", "reader"])
def test_session_is_pinned_only_while_it_has_a_temporary_object(connect, address):
    session, query = connect(address), "SHOW lakeshared.session_state"
    session.execute("CREATE TEMP TABLE batch (id int)")
    assert fetch_row(session, query) == ("pinned",)
    session.execute("DROP TABLE batch")
    assert fetch_row(session, query) != ("pinned",)
    close_server_connection(connect, address)
    session.execute("CREATE TEMP TABLE batch (id int)")


@pytest.mark.parametrize("name", [b"", b"n" * 70])
def test_statement_keeps_its_literals_and_result_columns(cluster, connect, role, name):
    cluster.query(f"CREATE TABLE {role} (fee int, balance int); GRANT ALL ON {role} TO {role}")
    session = connect()
    client = session.pgconn
    client.prepare(
        b"literals", r"SELECT 'Zürich\n', timestamptz '2027-01-01' AT TIME ZONE 'UTC'".encode()
    )
    session.execute("SET TimeZone = 'Asia/Tokyo'; SET standard_conforming_strings = off")
    session.execute("SET client_encoding = LATIN1")
    client.prepare(name, f"TABLE {role}".encode())
    cluster.query(f"ALTER TABLE {role} DROP fee, ADD fee int")
    close_server_connection(connect)
    close_server_connection(connect)
    assert client.exec_prepared(name, []).error_field(pq.DiagnosticField.SQLSTATE) == b"0A000"
    close_server_connection(connect)
    result = client.exec_prepared(b"literals", [])
    assert result.get_value(0, 0) == r"Zürich\n".encode("latin1")
    assert result.get_value(0, 1) == b"2027-01-01 00:00:00"
    assert fetch_row(session, "SHOW TimeZone") == ("Asia/Tokyo",)


@pytest.mark.parametrize(
    ("source", "command", "expected_hour"),
    [
        ("", "SET search_path = public", b"15"),
        ("", "SET search_path = pg_catalog, public", b"0"),
        ("", "SET ROLE {role}_owner", b"0"),
        ("", "SET ROLE {role}_group", b"15"),
        ("FROM {role}", "SET ROLE {role}_group", b"0"),
        ("FROM {role}", "SET search_path = public", b"15"),
    ],
)
def test_literal_changes_only_if_postgresql_analyzes_again(
    cluster, connect, role, source, command, expected_hour
):
    cluster.query(
        f"""CREATE ROLE {role}_group ROLE {role}; CREATE ROLE {role}_owner ROLE {role};
        CREATE SCHEMA AUTHORIZATION {role}_owner; CREATE TABLE {role} AS SELECT 1 AS id;
        GRANT SELECT ON {role} TO PUBLIC; ALTER TABLE {role} ENABLE ROW LEVEL SECURITY;
        CREATE POLICY all_rows ON {role} USING (true)"""
    )
    query = f"SELECT extract(hour FROM timestamptz '2027-01-01' AT TIME ZONE 'UTC') {source}"
    with psycopg.connect(cluster.dsn, user=role, password="secret", autocommit=True) as direct:
        for session in (direct, connect()):
            session.execute("SET TimeZone = 'Asia/Tokyo'")
            session.pgconn.prepare(b"hour", query.format(role=role).encode())
            session.execute(f"SET TimeZone = UTC; {command.format(role=role)}")
            close_server_connection(connect)
            session.execute("SELECT")
            close_server_connection(connect)
            assert session.pgconn.exec_prepared(b"hour", []).get_value(0, 0) == expected_hour


@pytest.mark.parametrize("has_later_move", [False, True])
def test_discarded_plans_take_the_current_time_zone_after_a_move(connect, has_later_move):
    session = connect()
    session.execute("SET TimeZone = 'Asia/Tokyo'")
    query = b"SELECT extract(hour FROM timestamptz '2027-01-01' AT TIME ZONE 'UTC')"
    session.pgconn.prepare(b"hour", query)
    session.pgconn.prepare(b"utility", b"SHOW TimeZone")
    session.execute("SET TimeZone = UTC")
    close_server_connection(connect)
    session.execute("DISCARD PLANS")
    if has_later_move:
        close_server_connection(connect)
    assert session.pgconn.exec_prepared(b"hour", []).get_value(0, 0) == b"0"
    assert session.pgconn.exec_prepared(b"utility", []).get_value(0, 0) == b"UTC"


def test_failed_deallocation_keeps_a_moved_statement(connect):
    client = connect().pgconn
    client.prepare(b"kept", b"SELECT 7")
    close_server_connection(connect)
    for query in (b"BEGIN; SELECT 1 / 0", b"DEALLOCATE kept", b"ROLLBACK"):
        client.exec_(query)
    assert client.exec_prepared(b"kept", []).ntuples == 1


def test_counters_follow_their_client(connect):
    session, query = connect("reader"), "SHOW lakeshared.last_reader_wait_us"
    session.execute("SELECT")
    expected_row = fetch_row(session, query)
    assert fetch_row(connect("reader"), query) == ("0",)
    assert fetch_row(session, query) == expected_row


@pytest.mark.parametrize("address", ["writer", "reader"])
def test_default_of_a_connection_reaches_no_later_login(cluster, connect, role, address):
    session = connect(address)
    cluster.query(
        f"CREATE ROLE {role}_group ROLE {role}; ALTER ROLE {role} SET role = {role}_group"
    )
    close_server_connection(connect, address)
    session.execute("SELECT")
    cluster.query(f"REVOKE {role}_group FROM {role}; ALTER ROLE {role} RESET role")
    assert fetch_row(connect(address), "SELECT current_user") == (role,)


def test_revoked_connect_privilege_applies_to_a_reused_connection(cluster, connect, role):
    cluster.query("CREATE DATABASE restricted")
    connect(dbname="restricted")
    cluster.query("REVOKE CONNECT ON DATABASE restricted FROM PUBLIC")
    with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
        connect(dbname="restricted")


@pytest.mark.parametrize("value", ["false", "OFF"])
def test_disabled_replication_parameter_does_not_pin(connect, value):
    session = connect(replication=value)
    close_server_connection(connect)
    assert fetch_row(session, "SELECT 1") == (1,)


def exchange_until_closed(session, messages, ends_stream=False):
    with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        stream.settimeout(120)
        send_messages(stream, messages)
        if ends_stream:
            stream.shutdown(socket.SHUT_WR)
        with stream.makefile("rb") as input_file:
            return list(iter(partial(read_message, input_file), None))


def test_requests_before_the_end_of_the_stream_are_answered(connect):
    requests = [build_query("SELECT 1")] * 50
    replies = exchange_until_closed(connect(sslmode="disable"), requests, ends_stream=True)
    assert b"".join(kind for kind, _ in replies) == b"TDCZ" * 50


def test_waiting_request_does_not_run_after_its_client_has_given_up(writer, connect, role):
    writer.execute(f"CREATE TABLE {role} (id int); GRANT INSERT ON {role} TO {role}")
    session, blocker = connect(sslmode="disable"), connect()
    blocker.execute("BEGIN")
    with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        send_messages(stream, [build_query(f"INSERT INTO {role} VALUES (1)")])
        # This is the driver's timeout.
        time.sleep(3)
    [(kind, body)] = exchange_until_closed(session, [TERMINATE], ends_stream=True)
    assert kind == b"E" and b"the client disconnected" in body
    blocker.close()
    connect().close()
    assert writer.execute(f"TABLE {role}").fetchall() == []


def test_waiting_request_that_is_pipelined_with_the_end_of_the_stream_runs(connect):
    session, blocker = connect(sslmode="disable"), connect()
    blocker.execute("BEGIN")
    with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        # The request and the end of the stream leave in one segment.
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        send_messages(stream, [build_query("SELECT 1"), TERMINATE])
        stream.shutdown(socket.SHUT_WR)
        blocker.execute("SELECT pg_sleep(2); COMMIT")
        stream.settimeout(120)
        with stream.makefile("rb") as input_file:
            replies = list(iter(partial(read_message, input_file), None))
    assert b"".join(kind for kind, _ in replies) == b"TDCZ"


@pytest.mark.xfail(reason="the server has an open transaction until a Sync", strict=False)
@pytest.mark.parametrize("name", ["", "named"])
def test_session_moves_after_a_preparation_without_a_sync(connect, name):
    """These are the messages of asyncpg's `prepare()`."""
    session = connect(sslmode="disable")
    with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        stream.settimeout(120)
        describe = (b"D", f"S{name}\0".encode())
        send_messages(stream, [build_parse(name, "SELECT 1"), describe, (b"H", b"")])
        with stream.makefile("rb") as input_file:
            assert [read_message(input_file)[0] for _ in range(3)] == [b"1", b"t", b"T"]
    connect(application_name="other client", connect_timeout=10).close()
    replies = exchange_until_closed(session, [*build_execution(name), SYNC, TERMINATE])
    assert b"".join(kind for kind, _ in replies) == b"2DCZ"


def test_client_cannot_send_the_message_of_a_move(connect):
    [(kind, body)] = exchange_until_closed(connect(sslmode="disable"), [(b"M", b"\0")])
    assert kind == b"E"
    assert b"invalid frontend message type" in body


def test_fatal_error_of_the_server_is_the_only_one(connect):
    requests = [build_query("SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)"), SYNC]
    replies = exchange_until_closed(connect(sslmode="disable"), requests)
    assert [b"C57P01" in body for kind, body in replies if kind == b"E"] == [True]


def test_group_rule_applies_to_a_superuser_on_a_reused_connection(cluster, connect, role, tmp_path):
    def is_rejected(connect):
        try:
            connect().close()
        except psycopg.OperationalError as error:
            return "pg_hba.conf" in str(error)
        return False

    def set_rules(text):
        (tmp_path / "rules.conf").write_text(text)
        cluster.run_admin_command("set-access-rules", "--hba-file", tmp_path / "rules.conf")

    cluster.query(f"CREATE ROLE on_call; ALTER ROLE {role} SUPERUSER")
    set_rules(f"host all +on_call all scram-sha-256\nhost all {role} all reject\n" + ALLOW_RULE)
    connect_directly = partial(psycopg.connect, cluster.dsn, user=role, password="secret")
    wait_until(lambda: is_rejected(connect_directly), "the rules apply")
    cluster.query(f"GRANT on_call TO {role}")
    for _ in range(3):
        connect()
    cluster.query(f"REVOKE on_call FROM {role}")
    assert is_rejected(connect)
    assert is_rejected(partial(connect, password="wrong"))


def test_request_at_a_crash_has_an_unknown_outcome(cluster, writer, connect):
    """It must be last, because it stops the writer."""
    session = connect()
    session.execute("BEGIN")
    [pid] = fetch_row(session, "SELECT pg_backend_pid()")
    writer.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as pool:
        request = pool.submit(session.execute, "SELECT pg_advisory_xact_lock(1); COMMIT")
        wait_for_wait_event(writer, pid, "advisory")
        with pause_processes([pid]):
            cluster.kill_nodes("writer1")
        assert request.exception().sqlstate == "08007"
