"""Comparisons of the columnar path, the page path and the model, in one snapshot."""

import re
import time
from collections import Counter
from random import Random

import psycopg

from harness.cluster import Cluster, Connection, Row
from harness.features import accounts
from harness.features.tables import ModelTable

# After whole pages were logged, a table has no columns until storage has imaged it, and none for a
# snapshot that precedes that image. A scan node that started between the creation of a relfilenode
# and its first descriptor refuses in the same way.
REWRITE_REFUSALS = re.compile("not yet written as Parquet|older than the table's columnar data")
LOGGED_ERROR = re.compile(
    "^.*(?:panicked|PANIC|terminated by signal|Z +ERROR |status is truncated).*$", re.MULTILINE
)


class MismatchError(AssertionError):
    pass


def compare_rows(subject: str, actual: list[Row], expected: list[Row]) -> None:
    if actual != expected:
        unexpected = list(Counter(actual) - Counter(expected))
        missing = list(Counter(expected) - Counter(actual))
        raise MismatchError(
            f"{subject}: {len(unexpected)} unexpected rows {unexpected!s:.600},"
            f" {len(missing)} missing rows {missing!s:.600}"
        )


def fetch_rows(connection: Connection, mode: str, query: str) -> list[Row]:
    """Returns the rows ordered by their first column. Index scans would avoid scan nodes."""
    connection.execute(
        f"""SET LOCAL lakeshared.columnar = {mode}; SET LOCAL enable_indexscan = off;
        SET LOCAL enable_indexonlyscan = off; SET LOCAL enable_bitmapscan = off"""
    )
    return sorted(connection.execute(query, prepare=False), key=lambda row: row[0])


def fetch_rows_if_imaged(connection: Connection, query: str) -> list[Row] | None:
    """Runs `query` on columns in a new transaction. Returns None if a rewrite prevents that."""
    try:
        with connection.transaction():
            return fetch_rows(connection, "require", query)
    except psycopg.errors.FeatureNotSupported as error:
        if REWRITE_REFUSALS.search(str(error)):
            return None
        raise


def begin_snapshot(connection: Connection, random: Random, table_names: list[str]) -> str:
    """Locks the tables first, because `TRUNCATE` and rewrites hide rows from earlier snapshots."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute(f"LOCK TABLE {', '.join(table_names)} IN ACCESS SHARE MODE")
    [(lsn,)] = connection.execute("SELECT lakeshared.snapshot_lsn()")
    time.sleep(random.choice([0] * 12 + [0.1, 0.1, 0.3, 1.5]))
    return str(lsn)


def check_table(connection: Connection, random: Random, table: ModelTable) -> bool:
    """Returns False if scan nodes refused because of a rewrite, so that only pages were checked."""
    lsn = begin_snapshot(connection, random, [table.name])
    results = table.list_expected_results(table.read_state(connection))
    for mode in ["off", "require"]:
        for query, expected in results.items():
            try:
                actual = fetch_rows(connection, mode, query)
            except psycopg.errors.FeatureNotSupported as error:
                if not (table.can_change_relfilenode() and REWRITE_REFUSALS.search(str(error))):
                    raise
                connection.execute("ROLLBACK")
                return False
            compare_rows(f"{query} with columnar = {mode} at {lsn}", actual, expected)
    connection.execute("COMMIT")
    return True


def check_accounts(connection: Connection, random: Random) -> None:
    lsn = begin_snapshot(connection, random, accounts.TABLE_NAMES)
    for queries in accounts.INVARIANTS:
        expected = fetch_rows(connection, "off", queries[0])
        for mode, query in [("off", queries[1]), *(("require", query) for query in queries)]:
            actual = fetch_rows(connection, mode, query)
            compare_rows(f"{query} with columnar = {mode} at {lsn}", actual, expected)
    connection.execute("COMMIT")


def check_visibility_maps(cluster: Cluster) -> None:
    cluster.query("CREATE EXTENSION IF NOT EXISTS pg_visibility")
    wrong_tuples = cluster.query(
        """SELECT relname, address FROM pg_class,
        LATERAL (SELECT pg_check_visible(oid) UNION ALL SELECT pg_check_frozen(oid)) t (address)
        WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p'"""
    )
    compare_rows("tuples that contradict the visibility map", wrong_tuples, [])


def check_node_logs(cluster: Cluster) -> None:
    """A node recovers from some of its own bugs by loading again, which only its log shows."""
    for node in cluster.list_nodes():
        lines = LOGGED_ERROR.findall(cluster.read_log(node.name))
        assert not lines, f"{node.name} logged {len(lines)} errors, first {lines[0]}"
