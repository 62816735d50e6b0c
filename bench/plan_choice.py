"""The performance differential: `auto` must be nearly as fast as the better of `off` and `prefer`.

It generates queries with and without LIMIT, over skewed keys and rows that the statistics do not
know, and fails for each one that takes over twice the better time plus 50 ms, or whose answer
depends on the mode. The queries run on a reader, while one client updates rows on the writer.
"""

import random
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from psycopg import errors

from bench.options import create_parser
from bench.query_suite import start_cluster
from harness.cluster import Cluster, Connection, Row

MAX_RATIO = 2
SLACK_MILLISECONDS = 50
# Half of the accounts and of the entries have the owner 0. The last quarter of the entries, with
# the days from 1000 on and the kind 'late', is inserted after ANALYZE.
LOAD_SQL = """
    CREATE TABLE branches WITH (autovacuum_enabled = off) AS
    SELECT n AS branch_id, n % 7 AS region, n * 37 % 1000 AS quota FROM generate_series(1, 40000) n;
    CREATE TABLE rates WITH (autovacuum_enabled = off) AS
    SELECT n % 1200 AS day, n % 997 AS rate FROM generate_series(1, 170000) n;
    CREATE TABLE accounts WITH (autovacuum_enabled = off) AS
    SELECT n AS account_id, n % 2 * n AS owner_id, 1 + abs(hashint4(n) % 40000) AS branch_id,
           (abs(hashint4(-n) % 100000) / 100.0)::numeric(12, 2) AS balance
    FROM generate_series(1, {accounts}) n;
    CREATE VIEW all_entries AS
    SELECT n AS entry_id, 1 + abs(hashint4(n) % {accounts}) AS account_id, n % 2 * n AS owner_id,
           (n * 1000::int8 / (3 * {accounts}))::int AS day,
           CASE WHEN n > 3 * {accounts} THEN 'late' WHEN n % 5 = 0 THEN 'fee' ELSE 'payment' END
               AS kind,
           (abs(hashint4(-n) % 100000) / 100.0)::numeric(12, 2) AS amount
    FROM generate_series(1, 4 * {accounts}) n;
    CREATE TABLE entries WITH (autovacuum_enabled = off) AS
    SELECT * FROM all_entries WHERE kind <> 'late';
    ALTER TABLE branches ADD PRIMARY KEY (branch_id);
    ALTER TABLE accounts ADD PRIMARY KEY (account_id);
    ALTER TABLE entries ADD PRIMARY KEY (entry_id);
    CREATE INDEX ON entries (account_id); CREATE INDEX ON entries (kind);
    CREATE INDEX ON entries (day); CREATE INDEX ON accounts (owner_id);
    ANALYZE branches, rates, accounts, entries;
    INSERT INTO entries SELECT * FROM all_entries WHERE kind = 'late'
"""
ENTRY_FILTERS = [
    "true",
    "e.kind = 'late'",
    "e.kind = 'fee'",
    "e.day = {number}",
    "e.day BETWEEN {number} AND {number} + 90",
    "e.day > 1100",
    "e.entry_id < {number}",
    "e.amount * 2 = {number}",
    "e.entry_id % 1 = 0 AND e.account_id % 1 = 0",
]
ACCOUNT_FILTERS = [
    "true",
    "a.account_id = {number}",
    "a.account_id < {number}",
    "a.owner_id = (SELECT 0)",
    "a.branch_id = {number}",
    "a.balance + 1 < 0",
    "a.account_id % 1 = 0 AND a.branch_id % 1 = 0",
]
JOIN = "accounts a JOIN entries e USING (account_id)"
OF_ACCOUNT = "FROM entries e WHERE e.account_id = a.account_id AND {entries}"
TOTALS = "SELECT account_id, sum(amount) AS total FROM entries e WHERE {entries} GROUP BY 1"
# Each has two columns, of which the first is a unique key.
SHAPES = {
    "filter": "SELECT entry_id, amount FROM entries e WHERE {entries} AND amount + 0 > 999.9",
    "grouping": TOTALS,
    "join": f"SELECT entry_id, balance FROM {JOIN} WHERE {{entries}} AND {{accounts}}",
    "star_join": f"SELECT region, sum(amount) FROM {JOIN} JOIN branches USING (branch_id)"
    " WHERE {entries} AND {accounts} GROUP BY 1",
    "reconciliation": f"SELECT account_id, total FROM accounts a LEFT JOIN ({TOTALS}) t"
    " USING (account_id) WHERE {accounts} AND balance > coalesce(total, 0) + 999.98",
    "anti_join": "SELECT account_id, balance FROM accounts a WHERE {accounts}"
    f" AND NOT EXISTS (SELECT {OF_ACCOUNT})",
    "scalar_subquery": "SELECT account_id, balance FROM accounts a WHERE {accounts}"
    f" AND balance > (SELECT sum(amount) {OF_ACCOUNT})",
    "small_subquery": "SELECT branch_id, (SELECT max(rate) FROM rates WHERE day = quota)"
    " FROM branches WHERE branch_id < {number} / 4",
    "cte": f"WITH t AS MATERIALIZED ({TOTALS}) SELECT x.account_id, y.total FROM t x JOIN t y"
    " ON y.account_id = x.account_id + 1 WHERE x.total * 0 = 0 AND y.total * 0 = 0",
    "set_operation": "SELECT account_id, balance FROM accounts a JOIN (SELECT account_id"
    " FROM entries e WHERE {entries} EXCEPT SELECT branch_id FROM branches) s USING (account_id)"
    " WHERE {accounts}",
    "all": "SELECT account_id, balance FROM accounts a WHERE {accounts}"
    " AND account_id <= ALL (SELECT branch_id + 5 FROM branches)",
    "skewed_exists": "SELECT account_id, balance FROM accounts a WHERE {accounts} AND EXISTS"
    " (SELECT FROM entries e WHERE e.owner_id = a.owner_id AND e.account_id <> a.account_id)",
    "extreme": "SELECT min(entry_id), max(day) FROM entries e WHERE {entries} AND amount + 1 < 1",
    "id_list": "SELECT entry_id, amount FROM entries e JOIN generate_series(1, (SELECT {number}"
    " * 20)) account_id USING (account_id) WHERE {entries}",
}
ENDINGS = [
    "SELECT count(*), sum(value) FROM ({}) q (key, value)",
    "SELECT * FROM ({}) q (key, value) ORDER BY 1 LIMIT 5",
    "SELECT count(*) FROM ({} LIMIT 5) q",
]
# Shapes whose row plans are far slower than estimated, each with its ending. They run unfiltered.
EXAMPLES = {
    "reconciliation": ENDINGS[2],
    **dict.fromkeys(["cte", "set_operation", "small_subquery", "all", "skewed_exists"], ENDINGS[0]),
}
# It creates a row version and changes no answer.
WRITE_SQL = "UPDATE entries SET amount = amount WHERE entry_id = %s"
WRITE_INTERVAL_SECONDS = 0.001


@dataclass(frozen=True)
class Timing:
    milliseconds: float
    # It is None after a timeout.
    rows: list[Row] | None

    def __str__(self) -> str:
        return "cancelled" if self.rows is None else f"{self.milliseconds:.0f} ms"


def generate_query(generator: random.Random, shape: str) -> str:
    filters = {
        "entries": generator.choice(ENTRY_FILTERS),
        "accounts": generator.choice(ACCOUNT_FILTERS),
    }
    body = SHAPES[shape].format(number="{number}", **filters)
    return generator.choice(ENDINGS).format(body.format(number=generator.randint(1, 900)))


def time_query(connection: Connection, sql: str, mode: str, timeout_milliseconds: float) -> Timing:
    connection.execute(f"SET lakeshared.columnar = {mode}")
    timer = threading.Timer(timeout_milliseconds / 1000, connection.cancel)
    timer.start()
    start_time = time.perf_counter()
    try:
        rows = connection.execute(sql, prepare=False).fetchall()
    except errors.QueryCanceled:
        rows = None
    finally:
        milliseconds = (time.perf_counter() - start_time) * 1000
        timer.cancel()
        timer.join()
    return Timing(milliseconds, rows)


def time_modes(
    connection: Connection, sql: str, run_count: int, timeout_milliseconds: float
) -> dict[str, Timing]:
    """Returns the fastest of alternating runs. A run ends once it cannot change the verdict."""
    timings = dict.fromkeys(["auto", "prefer", "off"], Timing(timeout_milliseconds, None))
    for _ in range(run_count):
        for mode, previous in timings.items():
            best = min(timing.milliseconds for timing in timings.values())
            limit = timeout_milliseconds if mode == "auto" else best + SLACK_MILLISECONDS
            timing = time_query(connection, sql, mode, limit)
            if timing.rows is not None and timing.milliseconds < previous.milliseconds:
                timings[mode] = timing
    return timings


def describe_violation(timings: dict[str, Timing]) -> str | None:
    answers = [timing.rows for timing in timings.values() if timing.rows is not None]
    if any(rows != answers[0] for rows in answers):
        return "WRONG"
    best = min(timings["off"].milliseconds, timings["prefer"].milliseconds)
    if timings["auto"].milliseconds > MAX_RATIO * best + SLACK_MILLISECONDS:
        return "SLOW"
    return None if answers else "TIMEOUT"


def load_tables(cluster: Cluster, account_count: int) -> None:
    if cluster.query("SELECT to_regclass('entries')") == [(None,)]:
        cluster.query(LOAD_SQL.format(accounts=account_count))


@contextmanager
def run_writes(cluster: Cluster, entry_count: int) -> Iterator[None]:
    stop_event = threading.Event()

    def update_entries() -> None:
        generator = random.Random(0)
        with cluster.connect() as connection:
            while not stop_event.wait(WRITE_INTERVAL_SECONDS):
                connection.execute(WRITE_SQL, [generator.randint(1, entry_count)])

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(update_entries)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def format_timings(timings: dict[str, Timing]) -> str:
    return ", ".join(f"{mode} {timing}" for mode, timing in timings.items())


def main() -> int:
    parser = create_parser("python -m bench.plan_choice", __doc__)
    add_option = parser.add_argument
    add_option("--accounts", type=int, default=400_000, help="rows; entries are four times as many")
    add_option("--queries", type=int, default=280, help="number of generated queries")
    add_option("--seed", type=int, default=1, help="seed of the queries")
    add_option("--runs", type=int, default=3, help="runs of each query in each mode")
    add_option("--timeout-seconds", type=float, default=5, help="limit for one run")
    add_option("--shapes", nargs="+", choices=list(SHAPES), default=list(SHAPES), metavar="NAME")
    add_option("--session-sql", default="", help="statements that the session runs first")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    arguments, cluster_options = parser.parse_known_args()
    if min(arguments.accounts, arguments.queries, arguments.runs, arguments.timeout_seconds) <= 0:
        parser.error("--accounts, --queries, --runs and --timeout-seconds must be positive")
    violation_count, total_milliseconds = 0, 0.0
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, ["--readers=1", *cluster_options])
        load_tables(cluster, arguments.accounts)
        stack.enter_context(run_writes(cluster, 4 * arguments.accounts))
        connection = stack.enter_context(cluster.connect_to_reader())
        connection.execute(arguments.session_sql)
        for index in range(arguments.queries):
            round_index, shape_index = divmod(index, len(arguments.shapes))
            shape = arguments.shapes[shape_index]
            sql = generate_query(random.Random(f"{arguments.seed} {shape} {round_index}"), shape)
            timings = time_modes(connection, sql, arguments.runs, arguments.timeout_seconds * 1000)
            total_milliseconds += timings["auto"].milliseconds
            if violation := describe_violation(timings):
                violation_count += 1
                print(f"{violation} {shape}: {format_timings(timings)}\n  {sql}")
        for shape in filter(EXAMPLES.__contains__, arguments.shapes):
            body = SHAPES[shape].format(entries="true", accounts="true", number=960)
            sql = EXAMPLES[shape].format(body)
            timings = time_modes(connection, sql, arguments.runs, arguments.timeout_seconds * 1000)
            print(f"example {shape}: {format_timings(timings)}")
    print(
        f"{violation_count} violations in {arguments.queries} queries,"
        f" which took {total_milliseconds / 1000:.1f} s in auto"
    )
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
