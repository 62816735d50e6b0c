"""Loads the ledger of bench/ledger/schema.sql through many sessions."""

import queue
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.ledger import LEDGER_DIRECTORY

SESSION_COUNT = 16
# Sessions take batches in order, so the tables stay nearly in the order of their identifiers.
BATCH_ROW_COUNT = 10_000
GENERATED_SERIES = re.compile(r"generate_series\(1::bigint, (\d+)\)")


def run_concurrently(dsn: str, statements: Iterable[str], setup: Sequence[str] = ()) -> None:
    """Runs each of `statements` in its own transaction, in sessions that first run `setup`."""
    remaining_statements: queue.SimpleQueue[str | None] = queue.SimpleQueue()
    for statement in [*statements, *[None] * SESSION_COUNT]:
        remaining_statements.put(statement)

    def run_session() -> None:
        with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
            for statement in setup:
                connection.execute(statement)
            for statement in iter(remaining_statements.get, None):
                connection.execute(statement)

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        for session in [executor.submit(run_session) for _ in range(SESSION_COUNT)]:
            session.result()


def list_schema_statements(variables: dict[str, int]) -> list[str]:
    lines = (LEDGER_DIRECTORY / "schema.sql").read_text().splitlines()
    script = "\n".join(line for line in lines if not line.startswith(("--", "\\")))
    script = re.sub(rf":({'|'.join(variables)})\b", lambda name: str(variables[name[1]]), script)
    return [statement.strip() for statement in script.split(";") if statement.strip()]


def split_insert(statement: str, row_count: int) -> Iterable[str]:
    for first_id in range(1, row_count + 1, BATCH_ROW_COUNT):
        last_id = min(first_id + BATCH_ROW_COUNT - 1, row_count)
        yield GENERATED_SERIES.sub(f"generate_series({first_id}::bigint, {last_id})", statement)


def load_ledger_concurrently(dsn: str, loan_count: int, payment_count: int, seed: int) -> None:
    """Loads the same rows as `harness.ledger.load_ledger`."""
    variables = {"loans": loan_count, "payments": payment_count, "seed": seed}
    create_function, *statements = list_schema_statements(variables)
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("SET maintenance_work_mem = '2GB'")
        connection.execute("SET max_parallel_maintenance_workers = 7")
        for statement in statements:
            if series := GENERATED_SERIES.search(statement):
                run_concurrently(dsn, split_insert(statement, int(series[1])), [create_function])
            else:
                connection.execute(statement)
