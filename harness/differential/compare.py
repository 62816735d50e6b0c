"""Runs a query on pages and on scan nodes, and compares the text that PostgreSQL returns."""

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any

import psycopg

from harness.cluster import Connection
from harness.differential.queries import Query

BPCHAR_OID = 1042
INTERVAL_OID = 1186
DAYS_PER_UNIT = {"year": 360, "mon": 30, "day": 1}
REQUIRE_ERROR_PREFIX = 'lakeshared.columnar is "require"'


@dataclass(frozen=True)
class Outcome:
    # The type OID and type modifier of each column.
    column_types: tuple[tuple[int, int], ...] = ()
    rows: Counter[tuple[bytes | None, ...]] = field(default_factory=Counter)
    sqlstate: str | None = None
    message: str = ""


def count_interval_seconds(text: str) -> Decimal:
    """Returns the length by which PostgreSQL compares a finite interval in its default style."""
    fields = re.findall(r"([-+]?\d+) (year|mon|day)", text)
    total = Decimal(86400 * sum(int(count) * DAYS_PER_UNIT[unit] for count, unit in fields))
    for sign, hours, minutes, seconds in re.findall(r"(-?)(\d+):(\d+):([\d.]+)", text):
        total += int(f"{sign}1") * (int(hours) * 3600 + int(minutes) * 60 + Decimal(seconds))
    return total


def normalize_value(text: bytes | None, type_oid: int) -> bytes | None:
    """Returns the same text for all equal values of a `char`, interval, float or numeric type."""
    if text is None or type_oid == BPCHAR_OID:
        return text and text.rstrip(b" ")
    is_finite_interval = type_oid == INTERVAL_OID and not text.endswith(b"infinity")
    number = (count_interval_seconds if is_finite_interval else Decimal)(text.decode())
    return str(number.as_integer_ratio()).encode() if number.is_finite() else text


def get_outcome(connection: Connection, sql: str, ambiguous_column_indexes: set[int]) -> Outcome:
    """Runs `sql` in a transaction, or in a savepoint if one is open."""
    try:
        with connection.transaction():
            result = connection.execute(sql.encode(), prepare=False).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return Outcome(sqlstate=error.sqlstate, message=str(error))
    assert result is not None
    indexes = range(result.nfields)

    def get_value(row_index: int, index: int) -> bytes | None:
        value = result.get_value(row_index, index)
        is_ambiguous = index in ambiguous_column_indexes
        return normalize_value(value, result.ftype(index)) if is_ambiguous else value

    rows = (tuple(get_value(row, index) for index in indexes) for row in range(result.ntuples))
    return Outcome(tuple((result.ftype(i), result.fmod(i)) for i in indexes), Counter(rows))


def describe_difference(query: Query, expected: Outcome, actual: Outcome) -> str | None:
    """Returns None if SQL allows `actual` where the page path gives `expected`."""
    if expected.sqlstate or actual.sqlstate:
        sqlstates = {expected.sqlstate, actual.sqlstate}
        is_allowed = (
            len(sqlstates) == 1
            # Which error comes first depends on the order of the rows.
            or sqlstates <= query.possible_sqlstates
        )
        messages = [outcome.message or "no error" for outcome in (expected, actual)]
        return None if is_allowed else f"pages: {messages[0]}; columnar: {messages[1]}"
    if expected.column_types != actual.column_types:
        return f"column types {actual.column_types}, expected {expected.column_types}"
    if expected.rows != actual.rows:
        missing, extra = expected.rows - actual.rows, actual.rows - expected.rows
        return f"missing rows {list(missing)[:3]!s:.600}, extra rows {list(extra)[:3]!s:.600}"
    return None


def walk_plan(node: dict[str, Any]) -> Iterator[dict[str, Any]]:
    yield node
    for child in node.get("Plans", []):
        yield from walk_plan(child)


def list_columnar_scans(connection: Connection, sql: str) -> list[dict[str, Any]]:
    """Runs `sql` and returns the EXPLAIN ANALYZE properties of its ColumnarScans, in preorder."""
    explain = f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}".encode()
    [([result],)] = connection.execute(explain, prepare=False).fetchall()
    nodes = walk_plan(result["Plan"])
    return [node for node in nodes if node.get("Custom Plan Provider") == "ColumnarScan"]
