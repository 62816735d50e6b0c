"""One round of the differential test: a new schema, then writes and queries in turn."""

import os
import random
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from itertools import pairwise

import psycopg

from harness.cluster import Cluster, Connection, wait_until
from harness.differential.compare import (
    REQUIRE_ERROR_PREFIX,
    describe_difference,
    get_outcome,
    list_columnar_scans,
)
from harness.differential.queries import TIME_ZONES, Query
from harness.differential.schema import CREATE_TYPES_SQL, DATABASE_LOCALES, Table
from harness.differential.shapes import KEYED_TABLE_NAME, generate_query

STEP_COUNT = 12
QUERIES_PER_STEP = int(os.environ.get("DIFFERENTIAL_QUERIES_PER_STEP", 12))
# How EXPLAIN shows each kind of plan.
SHAPE_PATTERNS = {
    "subquery in FROM": r"\) t\d",
    "subquery in an expression": r"\) subplan_",
    "NOT IN": "NULL AWARE MARK",
    "right join": "RIGHT",
    "UNION ALL": "UNION ALL",
    "grouping sets": "Pushed Grouping Sets",
    "semi-join reduction": r"\) keys",
    "partial aggregation": "PARTIALLY AGGREGATED",
    "DISTINCT ON": r"\) groups",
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


def has_limit_node(connection: Connection, sql: str) -> bool:
    """The planner adds a Limit when any one row gives the answer, as in `min` of a constant."""
    connection.execute("SET lakeshared.columnar = off")
    with suppress(psycopg.DataError, psycopg.NotSupportedError), connection.transaction():
        lines = [line for (line,) in connection.execute(f"EXPLAIN {sql}".encode())]
        # A Limit directly above a full Sort still reads every row.
        return any(
            "Limit" in line and "->  Sort" not in following for line, following in pairwise(lines)
        )
    return False


@dataclass
class Report:
    differences: list[str] = field(default_factory=list)
    # How many queries had each kind of outcome.
    counts: Counter[str] = field(default_factory=Counter)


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

    def run(self) -> None:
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
            reader.execute("SET plan_cache_mode = force_generic_plan")
            writer.execute(CREATE_TYPES_SQL)
            for table in self.tables:
                writer.execute(table.generate_create().encode())
                writer.execute(table.generate_insert(self.rng.choice([0, 30, 300, 3000])).encode())
            query_tables = [*self.tables, create_keyed_table(writer, self.tables[0])]
            for _ in range(STEP_COUNT):
                self.change_storage(writer, reader)
                with self.write_concurrently(writer, reader):
                    for _ in range(QUERIES_PER_STEP):
                        self.check_query(reader, generate_query(self.rng, query_tables))
            writer.execute(f"DROP SCHEMA {schema} CASCADE")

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
                reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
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

    def check_query(self, reader: Connection, query: Query) -> None:
        time_zone = self.rng.choice(TIME_ZONES)
        sql = query.sql
        reader.execute(f"SET lakeshared.columnar = off; SET TimeZone = '{time_zone}'")
        if query.parameters:
            reader.execute(f"DEALLOCATE ALL; PREPARE statement AS {sql}".encode())
            sql = f"EXECUTE statement ({', '.join(query.parameters)})"
        expected = get_outcome(reader, sql, query.ambiguous_column_indexes)
        reader.execute(f"SET lakeshared.columnar = require; {self.columnar_setup_sql}".encode())
        actual = get_outcome(reader, sql, query.ambiguous_column_indexes)
        if actual.message.startswith(REQUIRE_ERROR_PREFIX):
            self.count_outcome("refused", actual.message.partition("pages: ")[2])
        elif actual.sqlstate in query.possible_sqlstates and has_limit_node(reader, sql):
            self.count_outcome("error", "beyond the rows that the page path reads")
        elif difference := describe_difference(query, expected, actual):
            self.report.differences.append(
                f"seed {self.seed}, time zone {time_zone}: {query.sql:.2000}"
                f" with {query.parameters!s:.600}\n  {difference}"
            )
        elif actual.sqlstate:
            self.count_outcome("error", actual.sqlstate)
        else:
            self.count_plan(reader, sql)
        self.report.counts["queries"] += 1

    def count_outcome(self, kind: str, detail: str) -> None:
        self.report.counts[kind] += 1
        self.report.counts[f"{kind}: {re.sub(r'[0-9]+/[0-9/]+', 'N', detail)}"] += 1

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
        self.report.counts["tail"] += any(scan.get("Tail Rows") for scan in scans)
