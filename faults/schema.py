"""The workload's tables and statements.

Each write client owns a *lane* and commits the entries (lane, 1), (lane, 2) and so on. After an
unknown outcome it tries the same sequence number again, and the primary key admits one attempt. So
the last sequence number of each lane identifies all the transactions in a snapshot.
"""

from faults.history import Rows, Write

ACCOUNT_COUNT = 10_000
HOT_ACCOUNT_COUNT = 4
INITIAL_BALANCE = 1_000_000
# Each transaction deletes its lane's row from this many transactions ago in `recent_entries`.
RECENT_ENTRY_COUNT = 100
MAX_LANE_COUNT = 16

ENTRY_COLUMNS = "lane, sequence, token, source, target, amount, source_version, target_version"
ACCOUNT_COLUMNS = "account_id, balance, version"

CREATE_TABLES = f"""
    CREATE TABLE accounts (
        account_id int PRIMARY KEY, balance bigint NOT NULL, version bigint NOT NULL, holder text);
    CREATE TABLE entries (
        lane int, sequence int, token bigint, source int, target int, amount int,
        source_version bigint, target_version bigint, PRIMARY KEY (lane, sequence));
    CREATE TABLE recent_entries (lane int, sequence int, token bigint, memo text);
    CREATE INDEX ON recent_entries (lane, sequence);
    INSERT INTO accounts
    SELECT account_id, {INITIAL_BALANCE}, 0, repeat(md5(account_id::text), 4)
    FROM generate_series(1, {ACCOUNT_COUNT}) account_id
"""

READ_PATHS = ("index", "pages", "columnar", "auto", "join")
# Each snapshot, branch and backup is read by these.
COPY_PATHS = ("index", "pages", "columnar")
# Reads only the snapshot's LSN. It needs no page, so a writer that is cut off can still run it.
LSN_PATH = "lsn"
# Uses the value indexes of scan nodes, and a CTE with two readers.
EQUALITY_PATH = "equality"
# Reads balances from a temporary table. It needs a REPEATABLE READ transaction.
TEMP_TABLE_PATH = "temp_table"
# Uses outer joins, subqueries, windows and distinct aggregates.
SUBQUERY_PATH = "subqueries"
# Scans the uncommitted changes of its own transaction. Only the writer runs it.
OWN_WRITES_PATH = "own_writes"
# Computes the totals of `accounts` from the rows of a cursor.
CURSOR_PATH = "cursor"
COLUMNAR_SETTINGS = {
    "index": "off",
    "pages": "off",
    "columnar": "require",
    "auto": "auto",
    "join": "require",
    EQUALITY_PATH: "require",
    TEMP_TABLE_PATH: "prefer",
    SUBQUERY_PATH: "prefer",
    OWN_WRITES_PATH: "prefer",
    CURSOR_PATH: "prefer",
}

# Each query returns an array of integers for each row. Those that start with `lane` and the lane's
# last sequence number identify the snapshot. The aggregate cache applies to all of them.
SCAN_QUERIES = {
    "lanes": """SELECT ARRAY[lane, max(sequence), count(*), sum(token)]
                FROM entries GROUP BY lane""",
    "account_totals": """SELECT ARRAY[count(*), sum(balance), sum(balance * account_id),
                                      sum(version)] FROM accounts""",
    "recent_totals": "SELECT ARRAY[count(*), coalesce(sum(token), 0)] FROM recent_entries",
}
# These return the same totals as `SCAN_QUERIES` only if each row has exactly one match.
JOIN_QUERIES = {
    **SCAN_QUERIES,
    "account_totals": """SELECT ARRAY[count(*), sum(a.balance), sum(b.balance * a.account_id),
                                      sum(b.version)]
                         FROM accounts a JOIN accounts b USING (holder)""",
    "recent_totals": """SELECT ARRAY[count(*), coalesce(sum(entries.token), 0)]
                        FROM recent_entries JOIN entries USING (lane, sequence)""",
}
SHARED_CTE_QUERIES = {
    **SCAN_QUERIES,
    "recent_totals": """WITH totals AS (SELECT lane, count(*) AS entry_count, sum(token) AS tokens
                                        FROM recent_entries GROUP BY lane)
                        SELECT ARRAY[coalesce(sum(a.entry_count), 0), coalesce(sum(b.tokens), 0)]
                        FROM totals a JOIN totals b USING (lane)""",
}
TEMP_TABLE_QUERIES = {
    **SCAN_QUERIES,
    "account_totals": """SELECT ARRAY[count(*), sum(c.balance), sum(c.balance * account_id),
                                      sum(version)]
                         FROM accounts JOIN account_copies c USING (account_id, version)""",
}
# Unchanged rows remain from the session's earlier transactions.
REFRESH_TEMP_TABLE = """
    CREATE TEMP TABLE IF NOT EXISTS account_copies (LIKE accounts INCLUDING ALL);
    MERGE INTO account_copies c USING accounts a ON a.account_id = c.account_id
    WHEN MATCHED AND a.version <> c.version THEN UPDATE SET balance = a.balance, version = a.version
    WHEN NOT MATCHED THEN INSERT VALUES (a.*);
    SAVEPOINT attempt; UPDATE account_copies SET balance = 0 WHERE account_id % 500 = 1;
    ROLLBACK TO attempt;
"""
SUBQUERY_QUERIES = {
    "lanes": """SELECT ARRAY[lane, max(sequence), count(DISTINCT sequence), sum(token)]
                FROM entries GROUP BY lane""",
    "account_totals": """SELECT ARRAY[count(*), sum(b.balance), sum(a.balance * b.account_id),
                                      sum(b.version)]
                         FROM accounts a LEFT JOIN accounts b USING (account_id, version)
                         WHERE a.holder IN (SELECT holder FROM accounts)""",
    "recent_totals": f"""SELECT ARRAY[count(*), coalesce(sum(token), 0)]
                         FROM (SELECT *, rank() OVER (PARTITION BY lane ORDER BY sequence DESC)
                               FROM entries) ranked
                         WHERE rank <= {RECENT_ENTRY_COUNT} AND EXISTS (
                             SELECT FROM recent_entries WHERE token = ranked.token)""",
}
# The changes add 1 to one balance, and leave 30 rows whose tokens add up to 465.
OWN_WRITES = """
    BEGIN; UPDATE accounts SET balance = balance + 1 WHERE account_id = {account_id};
    INSERT INTO recent_entries SELECT -1, token, token FROM generate_series(1, 50) token;
    SAVEPOINT attempt; DELETE FROM recent_entries WHERE lane = -1; ROLLBACK TO attempt;
    DELETE FROM recent_entries WHERE lane = -1 AND token > 30;
"""
INDEX_QUERIES = {
    "last_entries": f"""SELECT ARRAY[last_entry.lane, sequence, token]
                        FROM generate_series(0, {MAX_LANE_COUNT - 1}) lane_index,
                        LATERAL (SELECT * FROM entries WHERE lane = lane_index
                                 ORDER BY sequence DESC LIMIT 1) last_entry""",
}
QUERIES_BY_PATH = {
    "index": INDEX_QUERIES,
    "join": JOIN_QUERIES,
    EQUALITY_PATH: SHARED_CTE_QUERIES,
    TEMP_TABLE_PATH: TEMP_TABLE_QUERIES,
    SUBQUERY_PATH: SUBQUERY_QUERIES,
}


def build_path_settings(path: str) -> str:
    uses_indexes = path == "index"
    return (
        f"SET lakeshared.columnar = {COLUMNAR_SETTINGS[path]};"
        f"SET enable_seqscan = {not uses_indexes}; SET enable_indexscan = {uses_indexes};"
        f"SET enable_bitmapscan = {uses_indexes};"
    )


def build_account_query(path: str, account_ids: list[int]) -> str:
    prefix = f"SELECT ARRAY[{ACCOUNT_COLUMNS}] FROM accounts WHERE account_id"
    if path == EQUALITY_PATH:
        return " UNION ALL ".join(f"{prefix} = {account_id}" for account_id in account_ids)
    return f"{prefix} IN ({', '.join(map(str, account_ids))})"


def subtract_own_writes(results: dict[str, Rows], account_id: int) -> None:
    """Makes `results` those of the snapshot without `OWN_WRITES`."""
    for totals in results["account_totals"]:
        totals[1:3] = totals[1] - 1, totals[2] - account_id
    for totals in results["recent_totals"]:
        totals[:] = totals[0] - 30, totals[1] - 465
    for account in results["accounts"]:
        account[1] -= account[0] == account_id


def build_read(path: str, account_ids: list[int]) -> str:
    """Returns SQL for one row: the snapshot's LSN and a JSON object of results by query name."""
    if path == LSN_PATH:
        return "SELECT lakeshared.snapshot_lsn(), '{}'"
    queries = {
        **QUERIES_BY_PATH.get(path, SCAN_QUERIES),
        "accounts": build_account_query(path, account_ids),
    }
    results = ", ".join(
        f"'{name}', (SELECT coalesce(json_agg(item), '[]') FROM ({query}) items (item))"
        for name, query in queries.items()
    )
    statement = f"SELECT lakeshared.snapshot_lsn(), json_build_object({results})"
    preparation = REFRESH_TEMP_TABLE if path == TEMP_TABLE_PATH else ""
    # Half of the reads scan the tables, which a cached aggregate would not.
    cache_setting = f"SET lakeshared.aggregate_cache = {sum(account_ids) % 2 == 0};"
    return build_path_settings(path) + cache_setting + preparation + statement


def build_write(write: Write) -> str:
    """Returns SQL for all of the transaction but its end. The result is the WAL insert position."""
    statements = ["BEGIN"]
    if write.mode == "asynchronous":
        statements.append("SET LOCAL synchronous_commit = off")
    if write.mode == "subtransactions":
        statements += [
            "SAVEPOINT attempt",
            f"INSERT INTO recent_entries VALUES ({write.lane}, 0, {write.token})",
            "ROLLBACK TO attempt",
        ]
    # Locking the accounts in ID order prevents deadlocks.
    changes = [(write.source, -write.amount), (write.target, write.amount)] if write.amount else []
    statements += [
        f"UPDATE accounts SET balance = balance + {change}, version = version + 1 "
        f"WHERE account_id = {account_id}"
        for account_id, change in sorted(changes)
    ]
    versions = ", ".join(
        f"coalesce((SELECT version FROM accounts WHERE account_id = {account_id}), 0)"
        for account_id in (write.source, write.target)
    )
    key = f"{write.lane}, {write.sequence}, {write.token}"
    statements += [
        f"INSERT INTO entries VALUES ({key}, {write.source}, {write.target}, {write.amount}, "
        f"{versions})",
        f"INSERT INTO recent_entries VALUES ({key}, repeat('{write.token}', 30))",
        f"DELETE FROM recent_entries "
        f"WHERE lane = {write.lane} AND sequence = {write.sequence - RECENT_ENTRY_COUNT}",
        "SELECT pg_current_wal_insert_lsn()",
    ]
    return ";".join(statements)
