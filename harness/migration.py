"""A source database, and the `lakeshared migrate` commands that move it into a cluster."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg
from psycopg import sql
from psycopg.conninfo import make_conninfo

from harness.cluster import Cluster, get_program, wait_until

COUNT_REPLICATION_OBJECTS = """SELECT (SELECT count(*) FROM pg_publication) + count(*)
    FROM pg_replication_slots WHERE database = current_database()"""
# It refreshes only while nobody holds the advisory lock 1 of its database.
BLOCKING_VIEW = (
    "CREATE MATERIALIZED VIEW blocker AS SELECT 1 AS id FROM pg_advisory_xact_lock_shared(1)"
)
WRITABLE_OPTIONS = "-c default_transaction_read_only=off"


def run_sql(dsn: str, statement: str | sql.Composed) -> list[tuple[Any, ...]] | None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


class Migration:
    """Creates the database `name` on the server of `stock_dsn`, and runs `schema` in it."""

    def __init__(self, cluster: Cluster, stock_dsn: str, name: str, schema: str) -> None:
        run_sql(stock_dsn, sql.SQL("CREATE DATABASE {}").format(sql.Identifier(name)))
        self.cluster = cluster
        self.source = make_conninfo(stock_dsn, dbname=name)
        self.target = make_conninfo(cluster.dsn, dbname=name)
        self.writable_source = make_conninfo(self.source, options=WRITABLE_OPTIONS)
        run_sql(self.source, schema)

    def run_command(self, *arguments: str) -> str:
        return self.cluster.run_admin_command("migrate", *arguments, f"--source={self.source}")

    @contextmanager
    def spawn_command(
        self, *arguments: str, program: Path | None = None
    ) -> Iterator[subprocess.Popen[str]]:
        """Kills the command at the end of the block."""
        command = [str(program or get_program("lakeshared")), "migrate", *arguments]
        command += [f"--source={self.source}", f"--config={self.cluster.config_path}"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextmanager
    def block_cut_over(
        self, *arguments: str
    ) -> Iterator[tuple[subprocess.Popen[str], psycopg.Connection[Any]]]:
        """Yields a cut-over that waits in BLOCKING_VIEW until the yielded connection is closed."""
        with psycopg.connect(self.target, autocommit=True) as blocker:
            blocker.execute("SELECT pg_advisory_lock(1)")
            with self.spawn_command("cut-over", *arguments) as process:
                query = "SELECT FROM pg_locks WHERE NOT granted AND (classid, objid) = (0, 1)"
                wait_until(
                    lambda: process.poll() is not None or blocker.execute(query).rowcount,
                    "the cut-over refreshes the view",
                )
                assert process.poll() is None, process.communicate()[0]
                yield process, blocker

    def is_source_read_only(self) -> bool:
        return run_sql(self.source, "SHOW default_transaction_read_only") == [("on",)]

    def check_equal_rows(self, *queries: str) -> None:
        for query in queries:
            expected, actual = run_sql(self.source, query), run_sql(self.target, query)
            assert actual == expected, f"{query}: {actual} instead of {expected}"
