"""A small version of the main job: transfers between accounts, and scans that must see them."""

import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from harness.cluster import Connection, wait_until

ACCOUNT_COUNT = 40_000
TRANSFER = """
    UPDATE account SET change_count = change_count + 1,
        balance = balance + CASE id WHEN %(source)s THEN -%(amount)s ELSE %(amount)s END
    WHERE id IN (%(source)s, %(target)s)"""
TOTALS = "SELECT count(*), sum(balance), sum(change_count) / 2 FROM account"


def create_accounts(connection: Connection) -> None:
    """The table has about 20 MB."""
    connection.execute(
        "CREATE TABLE account (id int PRIMARY KEY, balance int, change_count int, note text)"
    )
    connection.execute(
        "INSERT INTO account SELECT id, 0, 0, repeat('x', 450) FROM generate_series(1, %s) id",
        [ACCOUNT_COUNT],
    )


def read_transfer_count(connection: Connection, columnar: str) -> int:
    """Checks the totals, from columns or from pages, and returns how many transfers they hold."""
    connection.execute(f"SET lakeshared.columnar = {columnar}")
    [(row_count, balance, transfer_count)] = connection.execute(TOTALS)
    assert (row_count, balance) == (ACCOUNT_COUNT, 0)
    return int(transfer_count)


class Load:
    """Each client keeps one connection, and stops at its first error or wrong answer."""

    def __init__(self, transfer_count: int) -> None:
        self.transfer_count = transfer_count
        self.stop_event = threading.Event()
        self.clients: list[Future[None]] = []
        self.operation_counts: list[int] = []

    def run_transfer(self, connection: Connection) -> None:
        source, target = random.sample(range(1, ACCOUNT_COUNT + 1), 2)
        connection.execute(TRANSFER, {"source": source, "target": target, "amount": source % 100})
        self.transfer_count += 1

    def check_totals(self, connection: Connection, columnar: str) -> None:
        acknowledged_count = self.transfer_count
        # One transfer can be committed without being counted yet.
        transfer_count = read_transfer_count(connection, columnar)
        assert acknowledged_count <= transfer_count <= self.transfer_count + 1

    def repeat_operation(self, index: int, operation: Callable[[], None]) -> None:
        while not self.stop_event.wait(0.005):
            operation()
            self.operation_counts[index] += 1

    def wait_for_progress(self, operation_count: int = 5) -> None:
        """Waits for more operations of each client, or raises a client's error."""
        targets = [count + operation_count for count in self.operation_counts]

        def has_progressed() -> bool:
            for client in filter(Future.done, self.clients):
                client.result()
            return all(map(int.__ge__, self.operation_counts, targets))

        wait_until(has_progressed, "every client has made progress", 300)


@contextmanager
def run_load(
    connect_to_writer: Callable[[], Connection], *connect_functions: Callable[[], Connection]
) -> Iterator[Load]:
    """Runs transfers, and scans of columns and of pages on the writer and on other servers."""
    with ExitStack() as stack:
        writer = stack.enter_context(connect_to_writer())
        load = Load(read_transfer_count(writer, "off"))
        operations = [partial(load.run_transfer, writer)]
        for connect in (connect_to_writer, *connect_functions):
            for columnar in ("require", "off"):
                connection = stack.enter_context(connect())
                operations.append(partial(load.check_totals, connection, columnar))
        load.operation_counts = [0] * len(operations)
        executor = stack.enter_context(ThreadPoolExecutor(len(operations)))
        stack.callback(load.stop_event.set)
        load.clients = [
            executor.submit(load.repeat_operation, *item) for item in enumerate(operations)
        ]
        load.wait_for_progress()
        yield load
        load.wait_for_progress()
    for client in load.clients:
        client.result()
