"""A round of the differential test for deferred constants, failing rows and rechecks."""

import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from harness.cluster import Cluster, Connection, wait_until
from harness.differential.compare import (
    Outcome,
    describe_difference,
    get_outcome,
    list_columnar_scans,
)
from harness.differential.deferred_queries import (
    DeferredQueryGenerator,
    generate_setup_sql,
    list_safe_variants,
)
from harness.differential.queries import Query
from harness.differential.runner import Report

DIVISION_BY_ZERO = "22012"
SCHEMA = ROLE = "deferred_round"
# Pages need hash tables for joins whose keys have no statistics.
SETTINGS_SQL = f"""
    SET search_path = {SCHEMA}; SET lakeshared.columnar_startup_cost = 0; SET jit = off;
    SET enable_nestloop = off; SET work_mem = '64MB'; SET max_parallel_workers_per_gather = 0;
    SET statement_timeout = '120s'
"""


class DeferredRound:
    def __init__(self, cluster: Cluster, seed: int, report: Report) -> None:
        self.cluster = cluster
        self.seed = seed
        self.report = report
        self.rng = random.Random(seed)

    def run(self, query_count: int) -> None:
        """Checks `query_count` queries, and half as many policies and modifications."""
        with self.cluster.connect() as session, self.cluster.connect(columnar="off") as other:
            for connection in (session, other):
                connection.prepare_threshold = None
                connection.execute(SETTINGS_SQL)
            other.execute(
                f"""DROP SCHEMA IF EXISTS {SCHEMA} CASCADE; CREATE SCHEMA {SCHEMA};
                DROP ROLE IF EXISTS {ROLE}; CREATE ROLE {ROLE} IN ROLE pg_read_all_data;
                {generate_setup_sql(self.rng)};
                ALTER TABLE targets ENABLE ROW LEVEL SECURITY;
                CREATE POLICY generated ON targets USING (true)""".encode()
            )
            for _ in range(query_count):
                self.check_query(session, "query", "", self.create_generator().generate_query())
            for _ in range(query_count // 2):
                policy = self.create_generator().generate_policy()
                setup_sql = f"ALTER POLICY generated ON targets USING ({policy}); SET ROLE {ROLE}"
                outputs = self.rng.choice(["id, amount", "count(*), sum(id)"])
                self.check_query(session, "policy", setup_sql, f"SELECT {outputs} FROM targets")
            for _ in range(query_count // 2):
                self.check_modification(session, other)

    def create_generator(self) -> DeferredQueryGenerator:
        return DeferredQueryGenerator(self.rng, allows_errors=self.rng.random() < 0.4)

    def add_difference(self, kind: str, sql: str, expected: Outcome, actual: Outcome) -> bool:
        """Returns whether the outcomes differ. `expected` must be no error."""
        difference = describe_difference(Query(), expected, actual) or expected.message
        if difference:
            self.report.differences.append(f"seed {self.seed}, {kind}: {sql}\n  {difference}")
        return bool(difference)

    def check_query(self, session: Connection, kind: str, setup_sql: str, sql: str) -> None:
        """A query that succeeds has the same result for any values of the failing expressions."""

        def run_script(mode: str, script: str) -> Outcome:
            setup_sql, _, sql = script.rpartition(";")
            with session.transaction(force_rollback=True):
                session.execute(f"SET lakeshared.columnar = {mode}; {setup_sql}".encode())
                outcome = get_outcome(session, sql, set())
                if mode != "off" and not outcome.sqlstate:
                    scans = list_columnar_scans(session, sql)
                    is_columnar = any("Row Path Reason" not in scan for scan in scans)
                    self.report.counts[f"{kind} on scan nodes"] += is_columnar
                return outcome

        script = f"{setup_sql};{sql}"
        actual, variants = run_script("prefer", script), list_safe_variants(script)
        self.report.counts[kind] += 1
        # Which rows reach a failing expression depends on the plan.
        if actual.sqlstate == DIVISION_BY_ZERO and variants != [script]:
            self.report.counts[f"{kind} that fails"] += 1
            return
        self.report.counts[f"{kind} that excludes failing rows"] += variants != [script]
        for variant in variants:
            if self.add_difference(kind, script, run_script("off", variant), actual):
                break

    def check_modification(self, session: Connection, other: Connection) -> None:
        """The statement waits for rows that another transaction changes, and then rechecks them."""
        sql = DeferredQueryGenerator(self.rng, allows_errors=False).generate_modification()
        change = self.rng.choice(["rare = rare", "amount = 100 - amount", "amount = 200"])
        concurrent_sql = f"UPDATE targets SET {change} WHERE id % {self.rng.choice([2, 9])} = 0"
        blocked_sql = f"SELECT cardinality(pg_blocking_pids({session.info.backend_pid})) > 0"

        def run_statement(mode: str) -> Outcome:
            other.execute("DELETE FROM targets; INSERT INTO targets TABLE accounts")
            session.execute(f"SET lakeshared.columnar = {mode}".encode())
            with ThreadPoolExecutor(1) as executor, other.transaction():
                other.execute(concurrent_sql.encode())
                future = executor.submit(get_outcome, session, sql, set())
                wait_until(
                    lambda: future.done() or other.execute(blocked_sql.encode()).fetchall()[0][0],
                    "the modification waits for a row lock",
                )
                self.report.counts["recheck"] += mode != "off" and not future.done()
            table = get_outcome(other, "TABLE targets", set())
            return replace(future.result(), rows=future.result().rows + table.rows)

        expected, actual = run_statement("off"), run_statement("prefer")
        self.add_difference("modification", f"{sql} behind {concurrent_sql}", expected, actual)
        self.report.counts["modification"] += 1
