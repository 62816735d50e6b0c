"""Runs the writing, maintaining and checking sessions concurrently, through node restarts."""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from random import Random

import psycopg
from psycopg import errors

from harness.cluster import Cluster, Connection, wait_until
from harness.features import accounts
from harness.features.checks import (
    check_accounts,
    check_node_logs,
    check_table,
    check_visibility_maps,
)
from harness.features.steps import create_tablespace
from harness.features.tables import ModelTable, build_tables, build_template_table
from harness.suites import check_databases

# Tables span several stripes and shards, and pages, files and images are replaced all the time.
CLUSTER_OPTIONS = [
    "--retention=3s",
    "--store-latency-ms=2..10",
    "--config=shard_map.blocks_per_stripe=16",
    "--config=storage.flush_interval=700ms",
    "--config=storage.reimage_percent=10",
    # A loaded machine can stall all nodes for longer than the default.
    "--config=writer.majority_timeout=120s",
    "--set=shared_buffers=4MB",
    "--set=lakeshared.relation_cache_entries=100",
    "--set=autovacuum_naptime=2s",
    "--set=deadlock_timeout=200ms",
]
POSTING_SESSION_COUNT = 3
TEMPLATE_NAME = "workload_template"
COPY_NAME = "workload_copy"
PROGRESS_TIMEOUT = 300

Action = Callable[[Connection, Random, Counter[str]], None]


class Workload:
    """The seed fixes each session's random choices, but not how the sessions interleave."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.seed = seed
        self.tables = build_tables()
        self.template_table = build_template_table()
        self.session_counts: list[Counter[str]] = []
        self.failures: list[BaseException] = []
        self.is_stopping = threading.Event()
        self.builds_indexes = True
        # Odd while nodes restart.
        self.restart_phase = 0
        with cluster.connect() as connection:
            create_tablespace(connection)
            connection.execute(accounts.SCHEMA)
            connection.execute(f"CREATE DATABASE {TEMPLATE_NAME}")
            for table in self.tables:
                table.create(connection)
        with cluster.connect(TEMPLATE_NAME) as connection:
            self.template_table.create(connection)

    def get_counts(self) -> Counter[str]:
        return sum((Counter(dict(counts)) for counts in self.session_counts), Counter())

    @contextmanager
    def run_sessions(self, *, builds_indexes: bool = True) -> Iterator[None]:
        """A concurrent index build waits for every older snapshot, including the caller's."""
        self.builds_indexes = builds_indexes
        actions: list[Action] = [self.post_amount] * POSTING_SESSION_COUNT
        actions += [self.check_accounts, self.copy_database]
        for table in self.tables:
            actions += [table.run_transaction, partial(self.check_table, table)]
            actions.append(partial(self.maintain_table, table))
        threads = [
            threading.Thread(target=self.run_session, args=[action, index], daemon=True)
            for index, action in enumerate(actions, len(self.session_counts))
        ]
        self.is_stopping.clear()
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self.is_stopping.set()
        wait_until(
            lambda: self.failures or not any(thread.is_alive() for thread in threads),
            "all sessions have ended",
            PROGRESS_TIMEOUT,
        )
        self.raise_failure()

    def raise_failure(self) -> None:
        if self.failures:
            raise self.failures[0]

    def run_session(self, action: Action, index: int) -> None:
        counts: Counter[str] = Counter()
        self.session_counts.append(counts)
        random = Random(f"{self.seed} {index}")
        while not self.is_stopping.is_set():
            restart_phase = self.restart_phase
            try:
                with self.cluster.connect(columnar="off") as connection:
                    while not self.is_stopping.is_set() and restart_phase == self.restart_phase:
                        action(connection, random, counts)
                        time.sleep(0.02)
            except errors.DeadlockDetected:
                counts["deadlock"] += 1
            except BaseException as error:
                overlaps_restart = restart_phase % 2 == 1 or restart_phase != self.restart_phase
                if not (overlaps_restart and is_outage(error)):
                    self.failures.append(error)
                    return
                counts["outage"] += 1
                time.sleep(0.2)

    def post_amount(self, connection: Connection, random: Random, counts: Counter[str]) -> None:
        accounts.post_amount(connection, random)
        counts["posting"] += 1

    def check_accounts(self, connection: Connection, random: Random, counts: Counter[str]) -> None:
        check_accounts(connection, random)
        counts["compared accounts"] += 1
        time.sleep(0.1)

    def check_table(
        self, table: ModelTable, connection: Connection, random: Random, counts: Counter[str]
    ) -> None:
        outcome = "compared" if check_table(connection, random, table) else "refused"
        counts[f"{outcome} {table.name}"] += 1
        time.sleep(0.2)

    def maintain_table(
        self, table: ModelTable, connection: Connection, random: Random, counts: Counter[str]
    ) -> None:
        name = table.name
        choices = [
            [f"VACUUM {name}, {random.choice(accounts.TABLE_NAMES)}"],
            [f"VACUUM (FREEZE, ANALYZE) {name}"],
        ]
        # PostgreSQL unlocks the table before it commits a concurrent index build. A rewrite in that
        # interval fails with "tuple concurrently updated".
        if self.builds_indexes and not table.schema_steps:
            drop_index = f"DROP INDEX CONCURRENTLY IF EXISTS {name}_amount"
            create_index = f"CREATE INDEX CONCURRENTLY {name}_amount ON {name} (amount)"
            choices += [[drop_index, create_index]]
        if table.is_rewritten:
            choices += [[f"VACUUM FULL {name}"], [f"CLUSTER {name} USING {name}_pkey"]]
        for statement in random.choice(choices):
            connection.execute(statement)
            counts[statement.partition(name)[0].strip()] += 1
        self.is_stopping.wait(random.uniform(0.5, 3))

    def copy_database(self, connection: Connection, random: Random, counts: Counter[str]) -> None:
        self.finish_prepared_transactions(random, [TEMPLATE_NAME, COPY_NAME])
        connection.execute(f"DROP DATABASE IF EXISTS {COPY_NAME} (FORCE)")
        self.write_and_check(TEMPLATE_NAME, self.template_table, random, counts)
        try:
            connection.execute(f"CREATE DATABASE {COPY_NAME} TEMPLATE {TEMPLATE_NAME}")
        except errors.ObjectInUse:
            # PostgreSQL waits only 5 s for the template's last session to exit.
            return
        self.write_and_check(COPY_NAME, self.template_table.copy(), random, counts)
        counts["compared copied database"] += 1

    def write_and_check(
        self, database: str, table: ModelTable, random: Random, counts: Counter[str]
    ) -> None:
        with self.cluster.connect(database, columnar="off") as connection:
            for _ in range(3):
                table.run_transaction(connection, random, counts)
            wait_for_columnar_check(connection, random, table)

    def finish_prepared_transactions(self, random: Random, databases: list[str]) -> None:
        query = "SELECT database, gid FROM pg_prepared_xacts WHERE database = ANY (%s)"
        for database, name in self.cluster.query(query, [databases]):
            with self.cluster.connect(database) as connection:
                connection.execute(f"{random.choice(['COMMIT', 'ROLLBACK'])} PREPARED '{name}'")

    def wait_for_progress(self, required_counts: dict[str, int]) -> None:
        """Waits until each counter has grown by its number in `required_counts`."""
        target_counts = Counter(required_counts) + self.get_counts()
        deadline = time.monotonic() + PROGRESS_TIMEOUT
        while remaining_counts := target_counts - self.get_counts():
            self.raise_failure()
            if time.monotonic() > deadline:
                raise TimeoutError(f"still missing after {PROGRESS_TIMEOUT} s: {remaining_counts}")
            time.sleep(0.1)

    def wait_for_comparisons(self, comparison_count: int) -> None:
        names = ["accounts", *(table.name for table in self.tables)]
        required_counts = {f"compared {name}": comparison_count for name in names}
        self.wait_for_progress(required_counts | {"COMMIT": 3 * comparison_count})

    def restart_nodes(self, *names: str) -> None:
        """Kills the nodes, and starts them with empty disks."""
        self.restart_phase += 1
        self.cluster.kill_nodes(*names, empty_disks=True)
        self.cluster.start()
        self.restart_phase += 1

    def clean_up(self) -> None:
        """Removes what sessions that a restart interrupted have left."""
        self.finish_prepared_transactions(Random(self.seed), ["postgres", TEMPLATE_NAME, COPY_NAME])
        self.cluster.query(f"DROP DATABASE IF EXISTS {COPY_NAME} (FORCE)")

    def check_final_state(self) -> None:
        """Checks what the object store and the log alone hold, after imaging every stripe."""
        random = Random(self.seed)
        self.clean_up()
        self.cluster.flush(image_all_stripes=True)
        self.cluster.restart_from_empty_disks()
        with self.cluster.connect(columnar="off") as connection:
            check_accounts(connection, random)
            for table in self.tables:
                wait_for_columnar_check(connection, random, table)
        check_databases(self.cluster)
        check_visibility_maps(self.cluster)
        check_node_logs(self.cluster)


def wait_for_columnar_check(connection: Connection, random: Random, table: ModelTable) -> None:
    wait_until(lambda: check_table(connection, random, table), f"{table.name} has columns")


def is_outage(error: BaseException) -> bool:
    """Whether `error` is a lost connection, a server shutdown or unreachable scan nodes."""
    if not isinstance(error, psycopg.OperationalError):
        return False
    return error.sqlstate in [None, "57P01", "57P02", "57P03", "58000"]
