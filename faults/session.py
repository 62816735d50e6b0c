"""A connection to one writer or reader whose statements time out on the client side."""

import contextlib
import select
import time
from dataclasses import dataclass

import psycopg
from psycopg import pq

# SQLSTATEs transaction_resolution_unknown and statement_completion_unknown.
UNKNOWN_OUTCOME_STATES = ("08007", "40003")


@dataclass(frozen=True)
class Endpoint:
    server: str
    dsn: str


class StatementError(Exception):
    """The server reported that the statement failed, and the session is still usable."""


class SessionError(Exception):
    """The session ended or timed out, so the outcome of its statement is unknown."""


class Session:
    def __init__(self, endpoint: Endpoint, timeout: float) -> None:
        self.server = endpoint.server
        self.timeout = timeout
        try:
            self.connection = psycopg.connect(endpoint.dsn, autocommit=True, connect_timeout=2)
        except psycopg.Error as error:
            raise SessionError(str(error)) from error
        try:
            [[self.server_start_time]] = self.execute("SELECT pg_postmaster_start_time()")
        except (StatementError, SessionError) as error:
            self.close()
            raise SessionError(str(error)) from error

    def close(self) -> None:
        self.connection.close()

    def execute(self, sql: str, cancel_after: float | None = None) -> list[list[str]]:
        """Returns the rows of the last statement in `sql`, which is sent as one message.

        Sends a cancel request if there is no reply within `cancel_after` seconds.
        """
        results: list[pq.abc.PGresult] = []
        try:
            self.connection.pgconn.send_query(sql.encode())
            if cancel_after is not None and not self.wait_for_input(cancel_after):
                with contextlib.suppress(psycopg.OperationalError):
                    self.connection.cancel_safe(timeout=1)
            self.receive_results(results)
        except psycopg.OperationalError as error:
            raise_first_error(results)
            raise SessionError(str(error)) from error
        raise_first_error(results)
        result = results[-1]
        return [
            [(result.get_value(row, column) or b"").decode() for column in range(result.nfields)]
            for row in range(result.ntuples)
        ]

    def wait_for_input(self, timeout: float) -> bool:
        return bool(select.select([self.connection.pgconn.socket], [], [], max(timeout, 0))[0])

    def receive_results(self, results: list[pq.abc.PGresult]) -> None:
        connection = self.connection.pgconn
        deadline = time.monotonic() + self.timeout
        while True:
            while connection.flush() or connection.is_busy():
                if not self.wait_for_input(deadline - time.monotonic()):
                    raise SessionError(f"no reply within {self.timeout} s")
                connection.consume_input()
            if (result := connection.get_result()) is None:
                return
            results.append(result)


def raise_first_error(results: list[pq.abc.PGresult]) -> None:
    for result in results:
        if result.status != pq.ExecStatus.FATAL_ERROR:
            continue
        diagnostic = psycopg.errors.Diagnostic(result)
        message = f"{diagnostic.sqlstate}: {diagnostic.message_primary}"
        is_definite = diagnostic.sqlstate not in (None, *UNKNOWN_OUTCOME_STATES)
        if is_definite and diagnostic.severity_nonlocalized == "ERROR":
            raise StatementError(message)
        raise SessionError(message)
