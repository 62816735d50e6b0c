"""Clients of a proxy share few server connections, and keep their sessions through a switchover."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import run_program, wait_until
from harness.transfers import create_accounts, read_transfer_count, run_load
from harness.writer import pause_processes

POOL_SIZE = 3
SESSION_STATE = """SELECT current_user, current_setting('app.tenant', true),
    current_setting('search_path'), current_setting('client_encoding')"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--proxies=1",
        "--readers=2",
        "--standby-writers=1",
        f"--config=proxy.max_server_connections={POOL_SIZE}",
        "--config=proxy.drain_timeout=2m",
        "--config=proxy.wait_timeout=5m",
    )
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'sécret'; CREATE ROLE auditor ROLE clerk")
    with cluster.connect() as connection:
        create_accounts(connection)
    return cluster


@pytest.fixture
def connect(cluster):
    status = cluster.get_status()
    with ExitStack() as stack:

        def connect(role="writer", **parameters):
            connection = psycopg.connect(status[f"proxy_{role}_dsn"], autocommit=True, **parameters)
            return stack.enter_context(closing(connection))

        yield connect


def get_pid(connection):
    return connection.execute("SELECT pg_backend_pid()").fetchone()[0]


def query_every_backend(connect, query="SELECT"):
    """Takes all server connections at once. Returns the row of `query` by process ID."""
    with ExitStack() as stack:
        rows = {}
        for _ in range(POOL_SIZE):
            connection = stack.enter_context(closing(connect()))
            connection.execute("BEGIN")
            rows[get_pid(connection)] = connection.execute(query).fetchone()
        return rows


def get_server_name(cluster, connection):
    [(port,)] = connection.execute("SHOW port")
    return next(node.name for node in cluster.list_nodes() if node.address.endswith(f":{port}"))


def test_login_needs_the_current_password_and_privileges(cluster, connect, tmp_path):
    (tmp_path / "ca.crt").write_text(cluster.run_admin_command("ca-certificate"))
    cluster.query("CREATE ROLE temporary LOGIN PASSWORD 'first'")
    log_in = partial(connect, user="temporary", password="first")
    log_in(sslmode="verify-full", sslrootcert=tmp_path / "ca.crt", channel_binding="require")
    for change, expected_text in [
        ("VALID UNTIL '2000-01-01'", "password authentication failed"),
        ("NOLOGIN", "password authentication failed"),
        ("PASSWORD 'second'", "password authentication failed"),
    ]:
        # These leave server connections that the next login could use.
        for _ in range(POOL_SIZE):
            log_in(sslmode="disable")
        cluster.query(f"ALTER ROLE temporary {change}")
        with pytest.raises(psycopg.OperationalError, match=expected_text):
            log_in()
        cluster.query("ALTER ROLE temporary LOGIN VALID UNTIL 'infinity'")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect(user="nobody'; --")
    with pytest.raises(psycopg.OperationalError, match='database "missing" does not exist'):
        connect(dbname="missing")


@pytest.mark.parametrize("role", ["writer", "reader"])
def test_settings_and_role_follow_their_client_and_reach_no_other(connect, role):
    log_in = partial(connect, role, user="clerk", password="sécret")

    def check_next_clients():
        session = log_in()
        initial_state = session.execute(SESSION_STATE).fetchone()
        session.execute("SET client_encoding = LATIN1")
        session.execute(
            """SET ROLE auditor; SET app.tenant = 'd''é'; SET search_path = "a, b", c"""
        )
        pid = get_pid(session)
        other_sessions = []
        for _ in range(POOL_SIZE * (2 if role == "reader" else 1)):
            other_sessions.append(log_in())
            other_sessions[-1].execute("BEGIN")
            assert other_sessions[-1].execute(SESSION_STATE).fetchone() == initial_state
        is_reused = pid in map(get_pid, other_sessions)
        for other in other_sessions:
            other.execute("SET app.tenant = 'other'; COMMIT")
        assert session.execute(SESSION_STATE).fetchone() == (
            "auditor",
            "d'é",
            '"a, b", c',
            "LATIN1",
        )
        return is_reused

    # The proxy replaces a connection whose previous client is slow to leave it.
    wait_until(check_next_clients, "another client has got the session's backend")


def test_revoked_default_role_reaches_no_new_client(cluster, connect):
    cluster.query(
        """CREATE ROLE deputy LOGIN PASSWORD 'secret' IN ROLE auditor;
        ALTER ROLE deputy SET role = auditor"""
    )
    log_in = partial(connect, user="deputy", password="secret")
    for _ in range(POOL_SIZE):
        assert log_in().execute("SELECT current_user").fetchone() == ("auditor",)
    cluster.query("REVOKE auditor FROM deputy")
    assert log_in().execute("SELECT current_user").fetchone() == ("deputy",)


def test_login_trigger_applies_to_every_client(cluster, connect):
    cluster.query("CREATE DATABASE triggered")
    connect(dbname="triggered").execute(
        """CREATE FUNCTION set_tenant() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN SET app.tenant = restricted; END';
        CREATE EVENT TRIGGER set_tenant ON login EXECUTE FUNCTION set_tenant()"""
    )
    for session in [connect(dbname="triggered") for _ in range(2 * POOL_SIZE)]:
        assert session.execute("SHOW app.tenant").fetchone() == ("restricted",)


def test_prepared_statements_follow_their_client(cluster, connect):
    cluster.query("CREATE TABLE rates AS SELECT 7 AS rate")
    session = connect().pgconn
    session.prepare(b"rate", b"SELECT rate FROM rates WHERE rate > $1")
    session.prepare(b"", b"SELECT 'unnamed'")
    query_every_backend(connect)
    assert session.exec_prepared(b"", []).get_value(0, 0) == b"unnamed"
    assert session.exec_prepared(b"rate", [b"1"]).get_value(0, 0) == b"7"
    counts = query_every_backend(connect, "SELECT count(*) FROM pg_prepared_statements")
    assert set(counts.values()) == {(0,)}
    cluster.query("ALTER TABLE rates ALTER rate TYPE real")
    assert b"must not change result type" in session.exec_prepared(b"rate", [b"1"]).error_message


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TEMP TABLE notes ()",
        "SELECT pg_advisory_lock(1)",
        "LISTEN payments",
        "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
        "PREPARE one AS SELECT 1",
        "SET log_statement = ddl",
        "SELECT setseed(0.5)",
        "LOAD 'isn'",
        "SELECT pg_create_physical_replication_slot('own', temporary => true)",
        "SELECT pg_replication_origin_create('own'), pg_replication_origin_session_setup('own')",
    ],
)
def test_session_with_state_that_cannot_move_keeps_its_connection(connect, statement):
    session = connect()
    session.execute(statement)
    pid = get_pid(session)
    assert pid not in [get_pid(connect()) for _ in range(2 * POOL_SIZE)]
    assert get_pid(session) == pid


def test_name_of_a_custom_setting_follows_its_client_and_reaches_no_other(connect):
    session, query = connect(), "SELECT current_setting('app.tenant_7', true)"
    session.execute("SELECT set_config('app.tenant_7', 'on', true)")
    assert set(query_every_backend(connect, query).values()) == {(None,)}
    assert session.execute(query).fetchone() == ("",)
    with pytest.raises(errors.InvalidParameterValue):
        session.execute("SELECT set_config('lakeshared.complete_discard', 'on', false)")


@pytest.fixture(scope="module")
def tenant_schemas(cluster):
    """Each object in `public` depends on the `search_path` with which it is first used."""
    for name, number in [("first", 1), ("second", 2)]:
        cluster.query(
            f"""CREATE SCHEMA {name}; CREATE DOMAIN {name}.amount AS numeric(9, {number});
            CREATE FUNCTION {name}.get_number() RETURNS int IMMUTABLE RETURN {number}"""
        )
    cluster.query(
        """SET search_path = public, first;
        CREATE FUNCTION get_scale() RETURNS int LANGUAGE plpgsql
            AS 'DECLARE value amount = 0; BEGIN RETURN scale(value); END';
        CREATE FUNCTION add_number(int) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT $1 + get_number()';
        CREATE DOMAIN offset_number AS int CHECK (add_number(VALUE) = 2);
        CREATE TABLE routed (id int) PARTITION BY LIST (add_number(id));
        CREATE TABLE "1" PARTITION OF routed FOR VALUES IN (1);
        CREATE TABLE "2" PARTITION OF routed FOR VALUES IN (2);
        CREATE FUNCTION is_second() RETURNS bool IMMUTABLE
            RETURN current_setting('search_path') = 'public, second';
        CREATE TABLE indexed (id int); CREATE UNIQUE INDEX ON indexed (id) WHERE is_second()"""
    )


@pytest.mark.usefixtures("tenant_schemas")
@pytest.mark.parametrize(
    ("role", "query"),
    [
        ("writer", "SELECT get_scale()"),
        ("reader", "SELECT get_scale()"),
        ("writer", "SELECT 1 + pg_input_is_valid('0', 'offset_number')::int"),
        ("reader", "SELECT 1 + pg_input_is_valid('0', 'offset_number')::int"),
        ("writer", "INSERT INTO routed VALUES (0) RETURNING tableoid::regclass::name::text"),
        (
            "writer",
            """WITH rows AS (INSERT INTO indexed VALUES (0), (0) ON CONFLICT DO NOTHING RETURNING 1)
            SELECT 3 - count(*) FROM rows""",
        ),
    ],
)
def test_code_compiled_with_a_search_path_reaches_no_other_client(connect, role, query):
    def run_on_every_backend(schema):
        sessions = [connect(role) for _ in range(POOL_SIZE * (2 if role == "reader" else 1))]
        results = {}
        for session in sessions:
            session.execute(f"BEGIN; SET LOCAL search_path = public, {schema}")
            session.execute("SAVEPOINT before_query")
            results[get_pid(session)] = str(session.execute(query).fetchone()[0]).strip('"')
            session.execute("ROLLBACK TO before_query")
        for session in sessions:
            session.execute("ROLLBACK")
        return results

    def check_both_schemas():
        first_results, second_results = map(run_on_every_backend, ["first", "second"])
        assert set(first_results.values()) == {"1"}
        assert set(second_results.values()) == {"2"}
        return first_results.keys() == second_results.keys()

    # The proxy replaces a connection whose previous client is slow to leave it.
    wait_until(check_both_schemas, "the same backends have served both schemas")


@pytest.mark.usefixtures("tenant_schemas")
def test_function_compiled_by_its_creation_reaches_no_other_client(connect):
    connect().execute(
        """SET search_path = public, first;
        CREATE FUNCTION get_new_scale() RETURNS int LANGUAGE plpgsql
            AS 'DECLARE value amount = 0; BEGIN RETURN scale(value); END'"""
    )
    query = "SELECT set_config('search_path', 'public, second', true), get_new_scale()"
    assert {scale for _, scale in query_every_backend(connect, query).values()} == {2}


def test_state_of_an_extension_stays_with_its_client(cluster, connect):
    cluster.query("CREATE EXTENSION dblink; CREATE EXTENSION hstore")
    session, query = connect(), "SELECT dblink_get_connections()"
    session.execute("DO 'BEGIN PERFORM hstore(''a'', ''b''); END'")
    assert get_pid(session) in query_every_backend(connect)
    session.execute("SELECT dblink_connect('remote', %s)", [cluster.get_status()["writer_dsn"]])
    for other_session in [connect() for _ in range(2 * POOL_SIZE)]:
        assert other_session.execute(query).fetchone() == (None,)
        other_session.close()
    assert session.execute(query).fetchone() == (["remote"],)


def test_connection_with_an_unknown_preloaded_library_is_not_shared(cluster, connect):
    log_in = partial(connect, options="-c session_preload_libraries=isn")

    def is_shared():
        pids = [get_pid(log_in()) for _ in range(POOL_SIZE + 1)]
        return len(set(pids)) < len(pids)

    assert not is_shared()
    cluster.query("ALTER SYSTEM SET lakeshared.stateless_libraries = 'other, isn'")
    cluster.query("SELECT pg_reload_conf()")
    wait_until(is_shared, "the library counts as stateless")


def test_cancellation_reaches_only_its_client(cluster, connect):
    idle_session, pids = connect(), set()
    sessions = [connect() for _ in range(POOL_SIZE)]
    for session in sessions:
        session.execute("BEGIN")
        pids.add(get_pid(session))
    with ThreadPoolExecutor(POOL_SIZE) as pool, cluster.connect() as blocker:
        blocker.execute("SELECT pg_advisory_lock(2)")
        statement = "SELECT pg_advisory_xact_lock_shared(2)"
        requests = [pool.submit(session.execute, statement) for session in sessions]
        list_waiters = "SELECT pid FROM pg_locks WHERE NOT granted"
        wait_until(lambda: {pid for (pid,) in blocker.execute(list_waiters)} == pids, "all wait")
        idle_session.cancel_safe()
        sessions[-1].cancel_safe()
        assert isinstance(requests[-1].exception(), errors.QueryCanceled)
        blocker.execute("SELECT pg_advisory_unlock(2)")
        assert [request.exception() for request in requests[:-1]] == [None] * (POOL_SIZE - 1)


def test_large_messages_copy_and_pipelines_pass(connect):
    session, text = connect(), "x" * 5_000_000
    assert session.execute("SELECT %s::text", [text]).fetchone() == (text,)
    session.execute("CREATE TABLE numbers (value int)")
    with (
        pytest.raises(errors.InvalidTextRepresentation),
        session.cursor().copy("COPY numbers FROM STDIN") as copy,
    ):
        copy.write("x\n" * 100_000)
    with session.cursor().copy("COPY numbers FROM STDIN") as copy:
        copy.write("1\n" * 100_000)
    session.cursor().executemany("SELECT %s::text", [[text[:10_000]]] * 2000)
    query_every_backend(connect)
    assert session.execute("SELECT sum(value) FROM numbers").fetchone() == (100_000,)


def test_many_clients_share_few_connections(cluster, tmp_path):
    script = """
        SELECT coalesce(nullif(current_setting('app.client', true), ''), :client_id::text)
            AS value \\gset
        SELECT 1 / (:value::int = :client_id::int)::int,
            set_config('app.client', :client_id::text, false);
        SELECT 1 / (current_setting('app.client') = :client_id::text)::int;"""
    (tmp_path / "script.sql").write_text(script)
    options = ["--client=200", "--transactions=3", "--protocol=prepared", "--no-vacuum"]
    dsn = cluster.get_status()["proxy_writer_dsn"]
    output = run_program("pgbench", *options, f"--file={tmp_path}/script.sql", dsn)
    assert "actually processed: 600/600" in output


@pytest.mark.parametrize(
    ("packet", "expected_text"),
    [
        (struct.pack("!II", 1 << 30, 3 << 16), b""),
        (struct.pack("!II", 12, 3 << 16) + b"user", b"invalid startup packet layout"),
        (struct.pack("!II", 9, 3 << 16) + b"\0", b"no user name"),
        (struct.pack("!II", 8, 2 << 16), b"protocol version"),
    ],
)
def test_malformed_startup_packet_ends_only_its_connection(cluster, connect, packet, expected_text):
    port = conninfo_to_dict(cluster.get_status()["proxy_writer_dsn"])["port"]
    response = b""
    with (
        socket.create_connection(("127.0.0.1", port), 60) as client,
        suppress(ConnectionResetError),
    ):
        client.sendall(packet)
        response = client.makefile("rb").read()
    assert expected_text in response
    assert connect().execute("SELECT 1").fetchone() == (1,)


def test_readers_are_balanced(cluster, connect):
    def has_both_readers():
        with closing(connect("reader")) as first, closing(connect("reader")) as second:
            return {get_server_name(cluster, session) for session in (first, second)} == {
                "reader1",
                "reader2",
            }

    wait_until(has_both_readers, "two clients get different readers")


def test_planned_stops_fail_no_transaction(cluster, connect):
    session = connect()
    session.execute("SET app.tenant = 'kept'")
    with run_load(connect, partial(connect, "reader")) as load:
        for name in (get_server_name(cluster, session), "reader1"):
            cluster.run_local_command("stop", name)
            load.wait_for_progress()
    assert session.execute("SHOW app.tenant").fetchone() == ("kept",)
    cluster.start()


def test_crash_of_the_writer_ends_its_sessions_and_repeats_no_commit(cluster, connect):
    session = connect()
    transfer_count = read_transfer_count(session, "off")
    session.execute("BEGIN; UPDATE account SET change_count = change_count + 2 WHERE id = 1")
    name = get_server_name(cluster, session)
    with ThreadPoolExecutor(1) as pool, pause_processes([get_pid(session)]):
        commit = pool.submit(session.execute, "COMMIT")
        cluster.kill_nodes(name)
        assert isinstance(commit.exception(), psycopg.OperationalError)
    assert read_transfer_count(connect(), "off") == transfer_count
    cluster.start()
