"""Checks answers that were computed under write load, with DuckDB.

A trigger records each update of a loan in an unlogged table, which adds no WAL. DuckDB's copy of
the ledger is advanced to each answer's snapshot with the changes that it sees, and must then give
the same rows. The copy and the changes are read from pages, so scan nodes have no part in them.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass

from bench.duckdb_peer import DuckdbPeer
from bench.query_suite import are_rows_equal
from harness.cluster import Connection, Row, parse_lsn
from harness.ledger import connect_to_dsn

CHANGED_COLUMNS = ["balance", "status", "days_past_due", "last_payment_at"]
REMOVE_TRIGGER = """DROP FUNCTION IF EXISTS record_loan_change CASCADE;
                    DROP TABLE IF EXISTS loan_changes"""
# The row lock orders the change numbers of one loan.
CREATE_TRIGGER = f"""
    CREATE UNLOGGED TABLE loan_changes AS SELECT loan_id, {", ".join(CHANGED_COLUMNS)}
    FROM loans WITH NO DATA;
    ALTER TABLE loan_changes ADD change_number bigint GENERATED ALWAYS AS IDENTITY;
    CREATE FUNCTION record_loan_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO loan_changes
      VALUES (NEW.loan_id, {", ".join(f"NEW.{column}" for column in CHANGED_COLUMNS)});
      RETURN NULL;
    END $$;
    CREATE TRIGGER record_loan_change AFTER UPDATE ON loans
    FOR EACH ROW EXECUTE FUNCTION record_loan_change()"""
XID_COUNT = 1 << 32


@dataclass(frozen=True)
class Answer:
    sql: str
    rows: list[Row]
    # Of time.perf_counter.
    start_time: float
    milliseconds: float
    freshness_wait_milliseconds: float
    lsn: int
    # In the text form of pg_snapshot.
    snapshot: str


def get_answer(connection: Connection, sql: str) -> Answer:
    """Times `sql` as the first statement of a transaction, which takes the snapshot."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    try:
        start_time = time.perf_counter()
        cursor = connection.execute(sql, prepare=False)
        milliseconds = (time.perf_counter() - start_time) * 1000
        [(wait, lsn, snapshot)] = connection.execute(
            """SELECT current_setting('lakeshared.last_freshness_wait_us')::int,
                      lakeshared.snapshot_lsn()::text, pg_current_snapshot()::text"""
        )
    finally:
        connection.execute("ROLLBACK")
    rows = cursor.fetchall()
    return Answer(sql, rows, start_time, milliseconds, wait / 1000, parse_lsn(lsn), snapshot)


class Oracle:
    """Nothing may write while it is created, or while it checks answers."""

    def __init__(self, dsn: str, peer: DuckdbPeer) -> None:
        self.dsn = dsn
        self.peer = peer
        self.connection = connect_to_dsn(dsn, "off")
        self.connection.execute(REMOVE_TRIGGER)
        self.connection.execute(CREATE_TRIGGER)
        peer.copy_ledger(dsn)
        [(self.last_payment_id,)] = peer.fetch_rows("SELECT max(payment_id) FROM payments")

    def close(self) -> None:
        self.connection.execute(REMOVE_TRIGGER)
        self.connection.close()

    def count_wrong_answers(self, answers: Iterable[Answer]) -> int:
        """Prints each wrong answer's query. The answers must follow those of earlier calls."""
        columns = "xmin::text::bigint AS xid, *"
        new_payments = f"SELECT {columns} FROM payments WHERE payment_id > {self.last_payment_id}"
        self.peer.copy_rows(self.dsn, "new_payments", [new_payments])
        self.peer.copy_rows(self.dsn, "loan_changes", [f"SELECT {columns} FROM loan_changes"])
        self.connection.execute("TRUNCATE loan_changes")
        wrong_count = 0
        for answer in sorted(answers, key=lambda answer: answer.lsn):
            _, first_unassigned, running = answer.snapshot.split(":")
            running_xids = [int(xid) % XID_COUNT for xid in running.split(",") if xid]
            limit = int(first_unassigned) % XID_COUNT
            self.apply_changes(f"xid < {limit} AND xid NOT IN {(0, 1, *running_xids)}")
            if not are_rows_equal(answer.rows, self.peer.fetch_rows(answer.sql)):
                print(f"  WRONG ANSWER at LSN {answer.lsn:X}: {answer.sql}")
                wrong_count += 1
        self.apply_changes("true")
        [(self.last_payment_id,)] = self.peer.fetch_rows("SELECT max(payment_id) FROM payments")
        return wrong_count

    def apply_changes(self, condition: str) -> None:
        assignments = ", ".join(f"{column} = latest.{column}" for column in CHANGED_COLUMNS)
        self.peer.fetch_rows(
            f"""UPDATE loans SET {assignments}
                FROM (SELECT DISTINCT ON (loan_id) * FROM loan_changes WHERE {condition}
                      ORDER BY loan_id, change_number DESC) latest
                WHERE loans.loan_id = latest.loan_id;
                DELETE FROM loan_changes WHERE {condition};
                INSERT INTO payments SELECT * EXCLUDE (xid) FROM new_payments WHERE {condition};
                DELETE FROM new_payments WHERE {condition}"""
        )
