"""Checks one answer of each template, computed under load, against the pages of its snapshot."""

import argparse
import math
import os
import random
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from decimal import Decimal

import psycopg

from bench.analyst_mix.clients import connect_analyst
from bench.analyst_mix.queries import Template
from bench.duckdb_peer import DuckdbPeer
from harness.cluster import Cluster, Row

# DuckDB divides decimals in floating point, so it can round a tie in a row the other way.
DUCKDB_RELATIVE_TOLERANCE = 1e-7
# The sum of floats depends on the order of the rows.
FLOAT_RELATIVE_TOLERANCE = 1e-9
DUCKDB_SETUP = """
    SET integer_division = true;
    CREATE MACRO to_char(value, format) AS
    strftime(value, replace(replace(replace(format, 'YYYY', '%Y'), 'MM', '%m'), 'DD', '%d'))"""


@dataclass(frozen=True)
class Answer:
    name: str
    sql: str
    rows: list[Row]


def equals_postgres_value(actual: object, expected: object) -> bool:
    """A different display scale is a difference."""
    if isinstance(actual, float) and isinstance(expected, float):
        return math.isclose(actual, expected, rel_tol=FLOAT_RELATIVE_TOLERANCE)
    return repr(actual) == repr(expected)


def equals_duckdb_value(actual: object, expected: object) -> bool:
    if not isinstance(expected, float) or not isinstance(actual, Decimal | float):
        return actual == expected
    exponent = int(actual.as_tuple().exponent) if isinstance(actual, Decimal) else 0
    last_digit = 1.01 * 10.0**exponent if exponent < 0 else 0
    return math.isclose(actual, expected, rel_tol=DUCKDB_RELATIVE_TOLERANCE, abs_tol=last_digit)


def find_difference(
    rows: Sequence[Row], expected_rows: Sequence[Row], is_equal: Callable[[object, object], bool]
) -> str | None:
    if len(rows) != len(expected_rows):
        return f"{len(rows)} rows, expected {len(expected_rows)}"
    for row, expected_row in zip(rows, expected_rows, strict=True):
        if len(row) != len(expected_row) or not all(map(is_equal, row, expected_row)):
            return f"{row}, expected {expected_row}"
    return None


class AnswerSample:
    """Answers in one snapshot, which stays open until they are checked."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.connection = connect_analyst(cluster, arguments)
        self.answers: list[Answer] = []
        self.errors: list[str] = []

    def close(self) -> None:
        self.connection.close()

    def collect_answers(self, templates: Sequence[Template]) -> None:
        generator = random.Random(f"{self.arguments.seed} sample")
        self.connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT sample")
        for template in templates:
            sql = template.draw_query(generator, self.arguments.loans)
            try:
                self.answers.append(Answer(template.name, sql, self.fetch_rows(sql)))
            except psycopg.Error as error:
                self.errors.append(f"{template.name} failed: {error.sqlstate} {error}")
                self.connection.execute("ROLLBACK TO sample")

    def fetch_rows(self, sql: str) -> list[Row]:
        return self.connection.execute(sql, prepare=False).fetchall()

    def list_problems(self) -> list[str]:
        """Returns a message for each failed query and each wrong answer."""
        if self.arguments.check == "pages":
            self.connection.execute("SET lakeshared.columnar = off; SET statement_timeout = 0")
            return self.errors + self.compare_answers(self.fetch_rows, equals_postgres_value)
        [(lsn,)] = self.fetch_rows("SELECT lakeshared.snapshot_lsn()::text")
        with closing(DuckdbPeer(sorted(os.sched_getaffinity(0)), is_compressed=True)) as peer:
            start_time = time.monotonic()
            peer.copy_ledger(self.cluster.reader_dsn, f"SET lakeshared.as_of = '{lsn}'")
            print(f"  copied the snapshot to DuckDB in {time.monotonic() - start_time:.0f} s")
            peer.fetch_rows(DUCKDB_SETUP)
            return self.errors + self.compare_answers(peer.fetch_rows, equals_duckdb_value)

    def compare_answers(
        self, fetch_expected: Callable[[str], list[Row]], is_equal: Callable[[object, object], bool]
    ) -> list[str]:
        return [
            f"WRONG ANSWER of {answer.name}: {difference}\n{answer.sql}"
            for answer in self.answers
            if (difference := find_difference(answer.rows, fetch_expected(answer.sql), is_equal))
        ]
