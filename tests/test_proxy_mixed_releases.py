"""Sessions move from and to a server that cannot confirm their state, as during an upgrade."""

from contextlib import closing, suppress

import psycopg
import pytest
from psycopg import errors, pq

from harness.cluster import wait_until
from harness.link_proxy import LinkFaults, run_node_behind_proxies

# The server then treats the connection as one of the previous release.
PREVIOUS_VERSION = (b" moves=1", b" moves=0")
STATE_QUERY = """SELECT 'Zürich', current_user, current_setting('app.tenant'),
    current_setting('app.unset'), date '2027-01-02' + $1::int"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--proxies=1", "--config=proxy.max_server_connections=1")
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE auditor ROLE clerk")
    return cluster


@pytest.fixture(scope="module")
def connect(cluster):
    """Its first parameter tells whether new server connections have the previous version."""
    faults, dsn = LinkFaults(), cluster.get_status()["proxy_writer_dsn"]

    def connect(is_previous, **parameters):
        faults.request_replacement = PREVIOUS_VERSION if is_previous else None
        parameters = {"user": "clerk", **parameters}
        return psycopg.connect(dsn, password="secret", autocommit=True, **parameters)

    def is_listening():
        with suppress(psycopg.OperationalError), connect(False):
            return True

    cluster.kill_nodes("proxy1")
    with run_node_behind_proxies(cluster, "proxy1", ["writer1"], faults):
        wait_until(is_listening, "the proxy has started")
        yield connect


def close_server_connection(connect, is_previous):
    connect(is_previous, application_name="other client").close()


def test_session_moves_between_releases_in_each_direction(connect):
    with closing(connect(True)) as session:
        session.execute("SET LOCAL app.unset = 1; SET app.tenant = 'é'; SET DateStyle = German")
        session.execute("SET ROLE auditor; SET client_encoding = LATIN1")
        client = session.pgconn
        for name in (b"state", b""):
            client.prepare(name, STATE_QUERY.encode("latin1"))
        for is_previous in (True, False, False, True, True):
            close_server_connection(connect, is_previous)
            for name in (b"state", b""):
                result = client.exec_prepared(name, [b"1"])
                values = [result.get_value(0, index).decode("latin1") for index in range(5)]
                assert values == ["Zürich", "auditor", "é", "", "03.01.2027"]


@pytest.mark.parametrize("starts_on_previous", [False, True])
def test_statement_with_changed_columns_is_closed(cluster, connect, starts_on_previous):
    cluster.query(
        """DROP TABLE IF EXISTS loans; CREATE TABLE loans (fee int, balance int);
        GRANT SELECT ON loans TO clerk"""
    )
    with closing(connect(starts_on_previous)) as session:
        session.pgconn.prepare(b"loans", b"TABLE loans")
        close_server_connection(connect, not starts_on_previous)
        cluster.query("ALTER TABLE loans DROP fee, ADD fee int")
        result = session.pgconn.exec_prepared(b"loans", [])
        assert result.error_field(pq.DiagnosticField.SQLSTATE) == b"26000"


def test_default_role_moves_under_another_session_user(cluster, connect):
    cluster.query("CREATE ROLE manager LOGIN SUPERUSER PASSWORD 'secret'")
    cluster.query("ALTER ROLE manager SET role = auditor")
    with closing(connect(True, user="manager")) as session:
        session.execute("SET SESSION AUTHORIZATION clerk; RESET ROLE")
        for is_previous in (True, False, False, True):
            close_server_connection(connect, is_previous)
            row = session.execute("SELECT session_user, current_user").fetchone()
            assert row == ("clerk", "auditor")


def test_session_with_changed_defaults_ends(cluster, connect):
    with closing(connect(True)) as session:
        close_server_connection(connect, False)
        cluster.query("ALTER ROLE clerk SET search_path = green")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="default settings"):
            session.execute("SELECT")
