"""Loads the ledger of bench/ledger/schema.sql through many sessions."""

import queue
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import date

import psycopg

from harness.ledger import LEDGER_DIRECTORY

SESSION_COUNT = 16
# Sessions take batches in order, so the tables stay nearly in the order of their identifiers.
BATCH_ROW_COUNT = 10_000
PAYMENT_MONTH_COUNT = 36
PARTITION_KEY = "PRIMARY KEY (payment_id, paid_at)"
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


def get_month_start(month_index: int) -> date:
    """Index 0 is the month of the ledger's first payment."""
    return date(2024 + month_index // 12, 1 + month_index % 12, 1)


def list_partition_bounds() -> dict[str, str]:
    """Returns the range of each partition by its name. The last one takes all later payments."""
    starts = [get_month_start(index) for index in range(PAYMENT_MONTH_COUNT + 1)]
    bounds = [*(f"'{start} 00:00+00'" for start in starts), "MAXVALUE"]
    return {
        f"payments_{start:%Y_%m}": f"FROM ({bounds[index]}) TO ({bounds[index + 1]})"
        for index, start in enumerate(starts)
    }


def partition_payments(create_table: str) -> str:
    return f"{create_table} PARTITION BY RANGE (paid_at);" + "".join(
        f"CREATE TABLE {name} PARTITION OF payments FOR VALUES {bounds};"
        for name, bounds in list_partition_bounds().items()
    )


def index_partitions(dsn: str) -> None:
    """The parent's indexes then attach these, instead of building them one after another."""
    statements = [
        f"ALTER TABLE {name} ADD {PARTITION_KEY}; CREATE INDEX ON {name} (loan_id)"
        for name in list_partition_bounds()
    ]
    run_concurrently(dsn, statements, ["SET maintenance_work_mem = '400MB'"])


def load_ledger_concurrently(
    dsn: str, loan_count: int, payment_count: int, seed: int, is_partitioned: bool = False
) -> None:
    """Loads the same rows as `harness.ledger.load_ledger`."""
    variables = {"loans": loan_count, "payments": payment_count, "seed": seed}
    create_function, *statements = list_schema_statements(variables)
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("SET maintenance_work_mem = '2GB'")
        connection.execute("SET max_parallel_maintenance_workers = 7")
        for statement in statements:
            if series := GENERATED_SERIES.search(statement):
                run_concurrently(dsn, split_insert(statement, int(series[1])), [create_function])
            elif is_partitioned and statement.startswith("CREATE TABLE payments"):
                connection.execute(partition_payments(statement))
            elif is_partitioned and statement.startswith("ALTER TABLE payments ADD PRIMARY KEY"):
                index_partitions(dsn)
                connection.execute(f"ALTER TABLE payments ADD {PARTITION_KEY}")
            else:
                connection.execute(statement)
