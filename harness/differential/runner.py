"""One round of the differential test: a new schema, then writes and queries in turn."""

import random
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace

import psycopg

from harness.cluster import Cluster, Connection, wait_until
from harness.differential.compare import (
    REQUIRE_ERROR_PREFIX,
    Outcome,
    describe_difference,
    get_outcome,
    list_columnar_scans,
)
from harness.differential.large_tables import LargeTableGenerator, create_large_table
from harness.differential.migrations import generate_migration
from harness.differential.operators import generate_query
from harness.differential.queries import TIME_ZONES, Query
from harness.differential.schema import CREATE_TYPES_SQL, DATABASE_LOCALES, Table
from harness.differential.scripts import CREATE_FUNCTIONS_SQL, Script, generate_scripts
from harness.differential.shapes import KEYED_TABLE_NAME

STEP_COUNT = 12
# One round in this many has a large table.
LARGE_TABLE_INTERVAL = 7
MAX_LARGE_QUERY_COUNT = 100
OUT_OF_MEMORY = "53000"
# Scan nodes then evict columns, bases and tails, and rebase stripes, while GC deletes their files.
EVICTION_OPTIONS = [
    "--retention=2s",
    "--store-latency-ms=0..2",
    "--config=shard_map.blocks_per_stripe=16",
    "--config=storage.flush_interval=200ms",
    "--config=storage.reimage_percent=1",
    "--config=scan.table_memory_mib=1",
    "--config=scan.file_cache_mib=1",
    "--config=scan.column_cache_mib=1",
]
# Only `fan_out` makes nodes exchange the rows of small tables.
CLUSTER_OPTIONS = [
    # A loaded machine can stall all nodes for longer than the default lease.
    ["--config=log.lease=20s", f"--config=scan.placement={placement}", *options]
    for placement, options in [("fan_out", []), ("adaptive", []), ("fan_out", EVICTION_OPTIONS)]
]
TAKE_SNAPSHOT_SQL = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1"
# A sort below a join evaluates its keys for more rows, and a sorted input lets LIMIT stop early.
OTHER_PLAN_SETTINGS = [
    ["enable_incremental_sort"],
    ["enable_incremental_sort", "enable_sort", "enable_presorted_aggregate"],
    ["enable_incremental_sort", "enable_nestloop", "enable_mergejoin", "enable_indexscan"],
]
# How EXPLAIN shows each kind of plan.
SHAPE_PATTERNS = {
    "subquery in FROM": r"\) t\d",
    "subquery in an expression": r"\) subplan_",
    "NOT IN": "NULL AWARE MARK",
    "right join": "RIGHT",
    "outer values": r"\) outer_values",
    "local input": r"\(InitPlan \d+\) ",
    "extremes": r"\) extremes",
    "UNION ALL": "UNION ALL",
    "grouping sets": "Pushed Grouping Sets",
    "semi-join reduction": r"\) keys",
    "partial aggregation": "PARTIALLY AGGREGATED",
    "first rows of each group": "KEEP",
    "unnest": "UNNEST",
    "window function": "COMPUTE",
    "set operation": r"\) operands",
}


def create_database(cluster: Cluster, name: str) -> None:
    """Creates one of DATABASE_LOCALES, unless it exists."""
    if not cluster.query("SELECT 1 FROM pg_database WHERE datname = %s", [name]):
        cluster.query(f"CREATE DATABASE {name} TEMPLATE template0 {DATABASE_LOCALES[name]}")


def create_keyed_table(connection: Connection, model: Table) -> Table:
    """Creates a copy of some rows of `model` with a primary key. Nothing changes it afterwards."""
    name = KEYED_TABLE_NAME
    connection.execute(f"CREATE TABLE {name} AS SELECT * FROM {model.name} WHERE id < 200".encode())
    connection.execute(f"ALTER TABLE {name} ADD PRIMARY KEY (id); ANALYZE {name}".encode())
    return replace(model, name=name, columns=dict(model.columns))


def is_possible_one_sided_error(query: Query, expected: Outcome, actual: Outcome) -> bool:
    """Returns whether exactly one outcome is an error, and is in `query.possible_sqlstates`."""
    sqlstates = [outcome.sqlstate for outcome in (expected, actual) if outcome.sqlstate]
    return len(sqlstates) == 1 and sqlstates[0] in query.possible_sqlstates


def matches_other_row_plan(connection: Connection, query: Query, sql: str, actual: Outcome) -> bool:
    """Which rows reach a failing expression depends on the plan, in PostgreSQL too."""
    for settings in OTHER_PLAN_SETTINGS:
        with connection.transaction(force_rollback=True):
            for name in ["lakeshared.columnar", *settings]:
                connection.execute(f"SET LOCAL {name} = off".encode())
            expected = get_outcome(connection, sql, query.ambiguous_column_indexes)
        if not describe_difference(query, expected, actual):
            return True
    return False


@dataclass
class Report:
    differences: list[str] = field(default_factory=list)
    # How many queries had each kind of outcome.
    counts: Counter[str] = field(default_factory=Counter)

    def add_report(self, other: "Report") -> None:
        self.differences += other.differences
        self.counts += other.counts

    def format_counts(self) -> str:
        return "\n".join(f"{count:7} {kind}" for kind, count in sorted(self.counts.items()))


class Round:
    """`columnar_setup_sql` runs before each columnar query, so that a test can seed a bug."""

    def __init__(self, cluster: Cluster, seed: int, report: Report, columnar_setup_sql: str = ""):
        self.cluster = cluster
        self.seed = seed
        self.report = report
        self.columnar_setup_sql = columnar_setup_sql
        self.rng = random.Random(seed)
        self.tables = [
            Table(f"table{n}", self.rng, self.rng.choice([0, 0.15]), self.rng.choice([0, 0.15]))
            for n in range(3)
        ]

    def run(self, queries_per_step: int = 12) -> None:
        schema = f"round_{self.seed}"
        database = list(DATABASE_LOCALES)[self.seed % len(DATABASE_LOCALES)]
        create_database(self.cluster, database)
        with (
            self.cluster.connect(database, "off") as writer,
            self.cluster.connect(database) as reader,
        ):
            writer.execute(f"DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}")
            for connection in (writer, reader):
                # Otherwise psycopg deallocates all prepared statements after a rollback.
                connection.prepare_threshold = None
                connection.execute(f"SET search_path = {schema}")
            reader.execute(
                "SET plan_cache_mode = force_generic_plan; SET lakeshared.columnar_startup_cost = 0"
            )
            writer.execute(CREATE_TYPES_SQL)
            for table in self.tables:
                writer.execute(table.generate_create().encode())
                writer.execute(table.generate_insert(self.rng.choice([0, 30, 300, 3000])).encode())
            keyed_table = create_keyed_table(writer, self.tables[0])
            query_tables = [*self.tables, keyed_table]
            for _ in range(STEP_COUNT):
                self.change_storage(writer, reader)
                with self.write_concurrently(writer, reader):
                    for _ in range(queries_per_step):
                        mode = "auto" if self.rng.random() < 0.03 else "require"
                        self.check_query(reader, generate_query(self.rng, query_tables), mode)
            self.check_migration(writer, reader)
            large_table = None
            if self.seed % LARGE_TABLE_INTERVAL == 0:
                large_table = self.check_large_table(
                    writer, reader, min(2 * queries_per_step, MAX_LARGE_QUERY_COUNT)
                )
            writer.execute(CREATE_FUNCTIONS_SQL)
            reader.execute("SET lakeshared.scan_memory_limit = 0")
            for _ in range(1 + queries_per_step // STEP_COUNT):
                for script in generate_scripts(self.rng, self.tables, keyed_table, large_table):
                    self.check_script(reader, script)
            writer.execute(f"DROP SCHEMA {schema} CASCADE")

    def check_script(self, reader: Connection, script: Script) -> None:
        def run_script(mode: str) -> list[Outcome]:
            reader.execute(f"SET lakeshared.columnar = {mode}".encode())
            with reader.transaction(force_rollback=True):
                return [get_outcome(reader, sql, set()) for sql in script.statements]

        for expected, actual in zip(run_script("off"), run_script("prefer"), strict=True):
            if difference := describe_difference(Query(), expected, actual) or expected.message:
                self.report.differences.append(
                    f"seed {self.seed}, {script.kind}: {'; '.join(script.statements):.2000}"
                    f"\n  {difference}"
                )
                break
        self.report.counts[f"script: {script.kind}"] += 1

    def check_large_table(self, writer: Connection, reader: Connection, query_count: int) -> Table:
        table = create_large_table(writer, self.rng)
        if self.rng.random() < 0.5:
            self.reload_scan_nodes()
        writer.execute(f"UPDATE {table.name} SET c0 = c0 WHERE id % 101 = 0".encode())
        for _ in range(query_count):
            self.check_query(reader, LargeTableGenerator(self.rng, [table]).generate_query())
            self.report.counts["large table"] += 1
        return table

    def check_migration(self, writer: Connection, reader: Connection) -> None:
        """Queries a snapshot whose rows violate constraints that were added after it."""
        migration = generate_migration(self.rng)
        writer.execute(migration.setup_sql.encode())
        with reader.transaction():
            reader.execute(TAKE_SNAPSHOT_SQL)
            for statement in migration.statements:
                writer.execute(statement.encode())
            for query in migration.queries:
                self.check_query(reader, query, mode="prefer")
                self.report.counts["after a migration"] += 1

    def change_storage(self, writer: Connection, reader: Connection) -> None:
        table, choice = self.rng.choice(self.tables), self.rng.random()
        if choice < 0.4:
            writer.execute(table.generate_schema_change().encode())
        elif choice < 0.6:
            writer.execute(f"VACUUM ANALYZE {table.name}")
        elif choice < 0.7:
            self.reload_scan_nodes()
        # Scan nodes refuse a rewritten table until it has a Parquet image.
        reader.execute("SET lakeshared.columnar = require")
        wait_until(
            lambda: not get_outcome(reader, f"SELECT count(*) FROM {table.name}", set()).sqlstate,
            f"scan nodes accept {table.name} in round {self.seed}",
        )

    def reload_scan_nodes(self) -> None:
        """Makes the scan nodes read the tables from Parquet images or from log files."""
        self.cluster.flush(image_all_stripes=self.rng.random() < 0.7)
        names = [node.name for node in self.cluster.list_nodes("scan")]
        self.cluster.kill_nodes(*names)
        for name in names:
            self.cluster.start_node(name)

    @contextmanager
    def write_concurrently(self, writer: Connection, reader: Connection) -> Iterator[None]:
        """The reader's snapshot may be older than the writes, and some may not be committed."""
        with ExitStack() as stack:
            if self.rng.random() < 0.3:
                stack.enter_context(reader.transaction())
                reader.execute(TAKE_SNAPSHOT_SQL)
                if self.rng.random() < 0.5:
                    writer.execute(self.rng.choice(self.tables).generate_schema_change().encode())
            for _ in range(self.rng.randint(1, 3)):
                with writer.transaction(force_rollback=self.rng.random() < 0.2):
                    self.write_in_savepoints(writer)
            if self.rng.random() < 0.3:
                stack.enter_context(writer.transaction())
                self.write_in_savepoints(writer)
            yield

    def write_in_savepoints(self, writer: Connection) -> None:
        for _ in range(self.rng.randint(1, 3)):
            with writer.transaction(force_rollback=self.rng.random() < 0.2):
                writer.execute(self.rng.choice(self.tables).generate_write().encode())

    def check_query(self, reader: Connection, query: Query, mode: str = "require") -> None:
        time_zone = self.rng.choice(TIME_ZONES)
        sql = query.sql
        reader.execute(
            f"SET lakeshared.columnar = off; SET TimeZone = '{time_zone}';"
            f" SET lakeshared.scan_memory_limit = '{query.memory_limit}'"
        )
        if query.parameters:
            reader.execute(f"DEALLOCATE ALL; PREPARE statement AS {sql}".encode())
            sql = f"EXECUTE statement ({', '.join(query.parameters)})"
        expected = get_outcome(reader, sql, query.ambiguous_column_indexes)
        reader.execute(f"SET lakeshared.columnar = {mode}; {self.columnar_setup_sql}".encode())
        actual = get_outcome(reader, sql, query.ambiguous_column_indexes)
        if actual.message.startswith(REQUIRE_ERROR_PREFIX):
            self.count_outcome("refused", actual.message.partition("pages: ")[2])
        elif actual.sqlstate == OUT_OF_MEMORY and query.memory_limit != "0":
            self.count_outcome("refused", f"more memory than {query.memory_limit}")
        elif is_possible_one_sided_error(query, expected, actual) and matches_other_row_plan(
            reader, query, sql, actual
        ):
            self.count_outcome("error", "in only some of PostgreSQL's own plans")
        elif difference := describe_difference(query, expected, actual):
            self.report.differences.append(
                f"seed {self.seed}, time zone {time_zone}, memory {query.memory_limit}:"
                f" {query.sql:.2000} with {query.parameters!s:.600}\n  {difference}"
            )
        elif actual.sqlstate:
            self.count_outcome("error", actual.sqlstate)
        else:
            # Whether a query fits a small memory limit depends on how its threads share the rows.
            is_limited = query.memory_limit != "0"
            with suppress(*[psycopg.errors.InsufficientResources] * is_limited):
                self.count_plan(reader, sql)
        self.report.counts["queries"] += 1

    def count_outcome(self, kind: str, detail: str) -> None:
        self.report.counts[kind] += 1
        self.report.counts[
            f"{kind}: {re.sub(r'[0-9]+/[0-9/]+|(?<=about )[0-9]+', 'N', detail)}"
        ] += 1

    def count_plan(self, reader: Connection, sql: str) -> None:
        """A fallback gives the right answer without testing the scan nodes, so it is counted."""
        scans = list_columnar_scans(reader, sql)
        if reasons := [scan["Row Path Reason"] for scan in scans if "Row Path Reason" in scan]:
            self.count_outcome("fallback", reasons[0])
            return
        self.report.counts["columnar"] += bool(scans)
        self.report.counts["aggregation"] += any("Pushed Aggregates" in scan for scan in scans)
        self.report.counts["join"] += any("JOIN" in scan["Relations"] for scan in scans)
        self.report.counts["top-N"] += any("Pushed Limit" in scan for scan in scans)
        for shape, pattern in SHAPE_PATTERNS.items():
            self.report.counts[shape] += bool(re.search(pattern, str(scans)))
        self.report.counts["image"] += any(scan.get("Image Rows") for scan in scans)
        for tier in ("Disk", "Object Store"):
            self.report.counts[tier.lower()] += any(scan.get(f"{tier} Bytes") for scan in scans)
        self.report.counts["tail"] += any(scan.get("Tail Rows") for scan in scans)
