"""Logins through a proxy, and connections whose other host stops answering."""

import ctypes
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import wait_until
from harness.writer import wait_for_wait_event

MAX_CONNECTIONS = 30
SYS_PIDFD_GETFD = 438
SO_ATTACH_FILTER = 26
# Linux 6.15 has added it, with the socket option.
HAS_PROBE_LIMIT = Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists()
# A socket filter with one instruction, which returns a length of zero.
DROP_PROGRAM = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--proxies=2",
        f"--set=max_connections={MAX_CONNECTIONS}",
        f"--config=proxy.max_server_connections={2 * MAX_CONNECTIONS}",
    )
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'secret'")
    return cluster


@pytest.fixture
def connect(cluster):
    """Uses `proxy1`."""
    dsn, address = cluster.get_status()["proxy_writer_dsn"], cluster.get_node("proxy1").address
    host, port = address.split(":")
    options = {"host": host, "port": port, "connect_timeout": 120, "autocommit": True}
    with ExitStack() as stack:
        yield lambda **parameters: stack.enter_context(
            closing(psycopg.connect(dsn, **options, **parameters))
        )


def get_pid(session):
    return session.execute("SELECT pg_backend_pid()").fetchone()[0]


def duplicate_socket(pid, proxy_port):
    """Returns the socket of the process `pid` on the proxy's connection from `proxy_port`."""
    libc, streams = ctypes.CDLL(None), []
    with closing(os.fdopen(os.pidfd_open(pid))) as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if not os.readlink(path).startswith("socket:"):
                    continue
                descriptor = libc.syscall(SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
                if descriptor < 0:
                    continue
                with socket.socket(fileno=descriptor) as stream:
                    if ("127.0.0.1", proxy_port) in (stream.getsockname(), stream.getpeername()):
                        streams.append(socket.socket(fileno=os.dup(descriptor)))
    [stream] = streams
    return stream


def drop_incoming_packets(pid, proxy_port):
    with duplicate_socket(pid, proxy_port) as stream:
        program = struct.pack("HP", 1, ctypes.addressof(DROP_PROGRAM))
        stream.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def read_backoff_count(pid, proxy_port):
    """Returns `tcpi_backoff`, which counts the probes of a full window."""
    with duplicate_socket(pid, proxy_port) as stream:
        return stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[4]


def test_each_side_ends_a_connection_whose_peer_does_not_answer(cluster, writer, connect):
    idle, replying, waiting, requesting, slow = sessions = [connect() for _ in range(5)]
    pids = [get_pid(session) for session in sessions]
    ports = dict(writer.execute("SELECT pid, client_port FROM pg_stat_activity"))
    # This client reads nothing meanwhile, but its host answers.
    slow.pgconn.send_query(b"SELECT repeat('x', 1000000) FROM generate_series(1, 100)")
    wait_for_wait_event(writer, pids[4], "ClientWrite")
    writer.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    idle.execute("BEGIN")
    for session, pid, key in [(replying, pids[1], 1), (waiting, pids[2], 2)]:
        session.pgconn.send_query(f"SELECT pg_advisory_lock({key})".encode())
        wait_for_wait_event(writer, pid, "advisory")
    for pid in pids[:3]:
        drop_incoming_packets(pid, ports[pid])
    writer.execute("SELECT pg_advisory_unlock(1)")
    drop_incoming_packets(cluster.get_node("proxy1").pid, ports[pids[3]])
    with ThreadPoolExecutor(1) as pool:
        request = pool.submit(requesting.execute, "SELECT")
        query = "SELECT FROM pg_stat_activity WHERE pid = ANY (%s)"
        wait_until(lambda: not writer.execute(query, [pids[:3]]).rowcount, "the backends end", 90)
        assert request.exception().sqlstate == "08007"
    assert slow.pgconn.get_result().ntuples == 100


@pytest.mark.xfail(not HAS_PROBE_LIMIT, reason="probes back off to 2 minutes", strict=False)
def test_each_side_ends_a_connection_whose_peer_is_lost_with_a_full_window(
    cluster, writer, connect
):
    """Without a limit, the second probe after the seventh takes another 77 s."""
    replying, requesting, slow = sessions = [connect() for _ in range(3)]
    pids = [get_pid(session) for session in sessions]
    ports = dict(writer.execute("SELECT pid, client_port FROM pg_stat_activity"))
    writer.execute("CREATE TABLE uploads (body text); SELECT pg_advisory_lock(3)")
    writer.execute("ALTER TABLE uploads ADD CHECK (pg_advisory_lock(3) IS NULL)")
    for session in [replying, slow]:
        session.pgconn.send_query(b"SELECT repeat('x', 1000000) FROM generate_series(1, 100)")

    def upload_rows():
        with requesting.cursor().copy("COPY uploads FROM STDIN") as copy:
            for _ in range(100):
                copy.write("x" * 1_000_000 + "\n")

    senders = [(pids[0], ports[pids[0]]), (cluster.get_node("proxy1").pid, ports[pids[1]])]
    with ThreadPoolExecutor(1) as pool:
        request = pool.submit(upload_rows)
        try:
            wait_until(
                lambda: all(read_backoff_count(*sender) >= 7 for sender in senders),
                "both windows have been probed seven times",
                120,
            )
            for sender in senders:
                drop_incoming_packets(*sender)
            query = "SELECT FROM pg_stat_activity WHERE pid = %s"
            wait_until(
                lambda: request.done() and not writer.execute(query, [pids[0]]).rowcount,
                "both connections end",
                60,
            )
        finally:
            writer.execute("SELECT pg_advisory_unlock(3)")
        assert isinstance(request.exception(), psycopg.OperationalError)
    assert slow.pgconn.get_result().ntuples == 100


def test_slow_client_gets_the_result_of_a_backend_that_has_exited(writer, connect):
    """Each result is 1 MB larger, so that some end in the send buffer of their backend."""
    sessions = {row_count: connect() for row_count in range(100, 1700, 100)}
    pids = [get_pid(session) for session in sessions.values()]
    for row_count, session in sessions.items():
        query = f"""SET idle_session_timeout = 1; SELECT pg_sleep(3);
            SELECT repeat('x', 10000) FROM generate_series(1, {row_count})"""
        session.pgconn.send_query(query.encode())
    query = """SELECT FROM pg_stat_activity
        WHERE pid = ANY (%s) AND wait_event IS DISTINCT FROM 'ClientWrite'"""
    wait_until(lambda: not writer.execute(query, [pids]).rowcount, "each backend exits or blocks")
    # With frequent probes, the kernel resets a closed socket after about 6 s.
    time.sleep(12)
    for row_count, session in sessions.items():
        results = [session.pgconn.get_result() for _ in range(3)]
        assert results[2].ntuples == row_count, results[2].error_message


def test_idle_clients_share_connections_when_the_server_is_full(connect):
    sessions = [connect(user="clerk", password="secret") for _ in range(MAX_CONNECTIONS + 10)]
    assert {session.execute("SELECT 1").fetchone() for session in sessions} == {(1,)}


def test_tls_1_2_is_accepted(connect):
    options = {"ssl_max_protocol_version": "TLSv1.2", "channel_binding": "require"}
    assert connect(sslmode="require", **options).execute("SELECT 1").fetchone() == (1,)


def test_attempts_of_the_printed_connection_string_last_for_the_wait_timeout(cluster):
    parameters = conninfo_to_dict(cluster.get_status()["proxy_writer_dsn"])
    ports = parameters["port"].split(",")
    assert len(set(ports)) == 2
    assert int(parameters["connect_timeout"]) <= 5
    assert int(parameters["connect_timeout"]) * len(ports) >= 60
    psycopg.connect(**parameters).close()


def test_member_of_many_roles_logs_in(writer, connect):
    writer.execute("CREATE ROLE authenticator LOGIN NOINHERIT PASSWORD 'secret'")
    for start in range(0, 80_000, 1000):
        names = (f"tenant_{index}" for index in range(start, start + 1000))
        writer.execute(";".join(f"CREATE ROLE {name} ROLE authenticator" for name in names))
    connect(user="authenticator", password="secret").execute("SET ROLE tenant_79999")


def send_large_queries(connect, suffix=""):
    """Returns unread sessions by row count and PID. Some results end in a backend's send buffer."""
    sessions = {}
    for row_count in range(100, 1700, 100):
        session = connect()
        sessions[row_count, get_pid(session)] = session
        query = f"SELECT repeat('x', 10000) FROM generate_series(1, {row_count}); {suffix}"
        session.pgconn.send_query(query.encode())
    return sessions


@pytest.mark.xfail(
    reason="the kernel resets a closed socket after 10 probes", raises=AssertionError, strict=False
)
def test_slow_client_gets_its_result_after_a_long_transaction(writer, connect):
    sessions = send_large_queries(connect, "SELECT pg_sleep(35); SET idle_session_timeout = 1")
    pids = [pid for _, pid in sessions]
    query = """SELECT FROM pg_stat_activity
        WHERE pid = ANY (%s) AND wait_event IS DISTINCT FROM 'ClientWrite'"""
    wait_until(lambda: not writer.execute(query, [pids]).rowcount, "each backend exits or blocks")
    # The reset replaces the next probe, which is due within 5 s.
    time.sleep(7)
    query = "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ANY (%s)"
    blocked_pids = {pid for pid, _ in writer.execute(query, [pids])}
    for (row_count, pid), session in sessions.items():
        assert pid in blocked_pids or session.pgconn.get_result().ntuples == row_count


@pytest.mark.xfail(
    reason="probes back off to 2 minutes outside a transaction", raises=TimeoutError, strict=False
)
def test_idle_backend_ends_if_its_proxy_is_lost_with_a_full_window(writer, connect):
    """The second probe after the sixth takes another 38 s."""
    pids = [pid for _, pid in send_large_queries(connect)]
    query = "SELECT pid, client_port FROM pg_stat_activity WHERE pid = ANY (%s) AND state = 'idle'"

    def find_idle_sender():
        senders = writer.execute(query, [pids]).fetchall()
        return next((sender for sender in senders if read_backoff_count(*sender) >= 6), None)

    try:
        pid, port = wait_until(find_idle_sender, "an idle backend has sent six probes", 20)
        drop_incoming_packets(pid, port)
        wait_until(lambda: not writer.execute(query, [[pid]]).rowcount, "the backend ends", 30)
    finally:
        writer.execute("SELECT pg_terminate_backend(pid) FROM unnest(%s::int[]) pid", [pids])
