"""Generated sessions get the same replies through a proxy, which moves them, as directly.

`PROXY_SEED_COUNT` sets the number of sessions.
"""

import os
import random
import socket
from contextlib import ExitStack, closing
from itertools import groupby

import psycopg
import pytest

from harness.wire_protocol import (
    SYNC,
    TERMINATE,
    build_execution,
    build_parse,
    build_query,
    read_message,
    send_messages,
)

SEED_COUNT = int(os.environ.get("PROXY_SEED_COUNT", "12"))
ROUND_COUNT = 60
# The server compares only the first 63 bytes of the last two.
STATEMENT_NAMES = ["", "first", "second", "n" * 63 + "a", "n" * 63 + "b"]
STATE_QUERY = """SELECT current_user, current_schemas(false), date '2027-01-02', interval '1 day',
    current_setting('app.tenant', true), current_setting('work_mem'), current_setting('TimeZone'),
    public.show_limit(), 'Smith' OPERATOR(public.%) 'Smith Jr'"""
STATEMENTS = [
    "TABLE loans",
    "SELECT balance FROM loans",
    "SELECT origin FROM branch",
    "SELECT 1 / (SELECT 0)",
    "SELECT missing",
    "SELECT extract(epoch FROM timestamptz '2027-01-01 00:00'), date '01/02/2027' - date 'epoch'",
    r"SELECT 'Zürich', 'a\nb'",
    "SHOW DateStyle",
    "DEALLOCATE first",
    "ROLLBACK",
    "",
    STATE_QUERY,
]
COMMANDS = [
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "SET ROLE tenant",
    "RESET ROLE",
    "RESET ALL",
    "RESET DateStyle; RESET search_path",
    "DISCARD ALL",
    "SELECT 1; /* comment */ DEALLOCATE second",
    "EXECUTE second",
    "SET app.tenant = 'Zürich'",
    "SET LOCAL app.tenant = local",
    "SET pg_trgm.similarity_threshold = 0.6666666666666666",
    "SET search_path = green, public",
    "SET DateStyle = German",
    "SET TimeZone = 'Asia/Tokyo'",
    "SET client_encoding = LATIN1",
    "SET standard_conforming_strings = off",
    "SET default_transaction_read_only = on",
    "SELECT name, statement, result_types FROM pg_prepared_statements ORDER BY name",
]
# `{role}` is the sessions' role.
CATALOG_CHANGES = [
    "ALTER TABLE loans DROP fee, ADD fee int DEFAULT 5",
    "ALTER TABLE loans DROP balance, ADD balance int DEFAULT 1000",
    "ALTER TABLE loans ALTER balance TYPE real",
    "ALTER TABLE loans ALTER balance TYPE numeric(9, 2)",
    "ALTER ROLE {role} SET search_path = green, public",
    "ALTER ROLE {role} SET DateStyle = 'SQL, DMY'",
    "ALTER ROLE {role} SET work_mem = '7MB'",
    "ALTER ROLE {role} SET role = tenant",
    "ALTER ROLE {role} RESET ALL",
    "GRANT pg_monitor TO {role}",
    "REVOKE pg_monitor FROM {role}",
]
# No other request is answered with only CloseComplete between two ReadyForQuery messages.
BARRIER = [SYNC, (b"C", b"P\0"), SYNC]
BARRIER_REPLY_TYPES = [b"Z", b"3", b"Z"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--proxies=1", "--config=proxy.max_server_connections=1")
    cluster.query(
        """CREATE EXTENSION pg_trgm; CREATE ROLE tenant IN ROLE pg_read_all_data, pg_write_all_data;
        CREATE TABLE loans AS SELECT 1 AS id, 5 AS fee, 1000 AS balance; CREATE TABLE sink (id int);
        CREATE TABLE branch AS SELECT 'public' AS origin;
        CREATE SCHEMA green; CREATE TABLE green.branch AS SELECT 'green' AS origin"""
    )
    return cluster


class RawSession:
    def __init__(self, stack, dsn, **parameters):
        connection = psycopg.connect(dsn, sslmode="disable", **parameters)
        stack.enter_context(closing(connection))
        self.stream = stack.enter_context(socket.socket(fileno=os.dup(connection.fileno())))
        self.stream.settimeout(120)
        self.input_file = stack.enter_context(self.stream.makefile("rb"))

    def exchange_messages(self, requests):
        """Returns the replies up to the end of `BARRIER` or of the stream."""
        send_messages(self.stream, requests)
        replies = []
        while [kind for kind, _ in replies[-3:]] != BARRIER_REPLY_TYPES and (
            reply := read_message(self.input_file)
        ):
            replies.append(reply)
        # Consecutive ParameterStatus messages have no defined order.
        groups = groupby(replies, key=lambda reply: reply[0] == b"S")
        return [reply for is_set, group in groups for reply in (sorted if is_set else list)(group)]


def generate_requests(generator):
    name, query = generator.choice(STATEMENT_NAMES), generator.choice(STATEMENTS)
    copy_query = build_query("COPY public.sink FROM STDIN")
    return generator.choice(
        [
            *[[build_parse(name, query)]] * 3,
            *[build_execution(name)] * 4,
            *[[build_query(generator.choice(COMMANDS))]] * 3,
            *[[SYNC]] * 4,
            [build_query(query)],
            [(b"D", f"S{name}\0".encode())],
            [(b"C", f"S{name}\0".encode()), (b"C", b"P\0")],
            [(b"H", b"")],
            generator.choice(
                [
                    [copy_query, (b"d", b"1\n"), SYNC, (b"c", b"")],
                    [copy_query, (b"d", b"invalid\n"), (b"c", b"")],
                    [copy_query, (b"f", b"canceled\0")],
                ]
            ),
        ]
    )


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_moved_session_gets_the_replies_of_a_direct_one(cluster, writer, seed):
    generator, role = random.Random(seed), f"client_{seed}"
    writer.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'secret' IN ROLE tenant")
    dsns = [cluster.dsn, cluster.get_status()["proxy_writer_dsn"]]
    history = []

    def open_sessions(stack, **parameters):
        return [RawSession(stack, dsn, user=role, password="secret", **parameters) for dsn in dsns]

    def compare_replies(sessions, requests):
        history.append(requests)
        expected, actual = [session.exchange_messages(requests) for session in sessions]
        assert actual == expected, "\n".join(map(str, history))
        return expected

    with ExitStack() as stack, ExitStack() as other_stack:
        sessions = open_sessions(stack)
        for _ in range(ROUND_COUNT):
            requests = [request for _ in range(6) for request in generate_requests(generator)]
            replies = compare_replies(sessions, requests + BARRIER)
            if replies[-1] != (b"Z", b"I"):
                continue
            if generator.random() < 0.3:
                history.append(generator.choice(CATALOG_CHANGES).format(role=role))
                writer.execute(history[-1])
            # A login takes the only server connection. With the same parameters, it can reuse it.
            other_stack.close()
            history.append("another login")
            parameters = generator.choice([{}, {}, {"application_name": "other"}])
            other_requests = [
                *build_execution(""),
                SYNC,
                build_query(STATE_QUERY),
                build_query(generator.choice(COMMANDS[1:])),
                build_parse(generator.choice(STATEMENT_NAMES), "SELECT 'other'"),
            ]
            compare_replies(open_sessions(other_stack, **parameters), other_requests + BARRIER)
        compare_replies(sessions, [build_query(STATE_QUERY)] * 20 + [TERMINATE])
