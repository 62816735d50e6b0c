"""Comparisons of the columnar path, the page path and the model, in one snapshot."""

import re
import time
from collections import Counter
from collections.abc import Callable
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
TRUNCATED_STATUS_WARNING = re.compile(r"WARN .*status is truncated.* of \d+/(\d+)/(\d+)\b")

# Takes a database OID and a relfilenumber.
RelationFilter = Callable[[int, int], bool]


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


def build_orphan_filter(cluster: Cluster) -> RelationFilter:
    """Matches the relations that were created before this call and that no catalog has now.

    Storage images one of them later only if a crashed transaction left it. No transaction may be
    running. Of the existing databases, only `postgres` is considered.
    """
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TEMPORARY TABLE oid_marker ()")
        [(next_oid,)] = connection.execute("SELECT 'oid_marker'::regclass::oid")
        rows = connection.execute("SELECT oid, datname FROM pg_database")
        databases = {row[0]: row[1] for row in rows}
        rows = connection.execute("SELECT pg_relation_filenode(oid) FROM pg_class")
        live_numbers = {number for (number,) in rows}

    def is_orphaned(database_oid: int, relfilenumber: int) -> bool:
        if database_oid not in databases:
            return bool(database_oid < next_oid)
        is_unlisted = relfilenumber < next_oid and relfilenumber not in live_numbers
        return bool(databases[database_oid] == "postgres" and is_unlisted)

    return is_orphaned


def is_orphan_warning(line: str, is_orphaned: RelationFilter | None) -> bool:
    match = TRUNCATED_STATUS_WARNING.search(line)
    return bool(match and is_orphaned and is_orphaned(int(match[1]), int(match[2])))


def check_node_logs(cluster: Cluster, is_orphaned: RelationFilter | None = None) -> None:
    """A node recovers from some of its own bugs by loading again, which only its log shows.

    Vacuum never freezes an orphaned relation, so its transaction status can be truncated.
    """
    for node in cluster.list_nodes():
        lines = LOGGED_ERROR.findall(cluster.read_log(node.name))
        lines = [line for line in lines if not is_orphan_warning(line, is_orphaned)]
        assert not lines, f"{node.name} logged {len(lines)} errors, first {lines[0]}"
