"""The objects and statements that check sequences, logical decoding and DDL.

Each change of `documents` raises its *revision* by one, and the revision determines all its rows.
"""

import re

from faults.history import Rows
from faults.session import Session

SLOT_NAME = "entry_feed"
DECODED_CHANGE_COUNT = 5000
DECODED_ENTRY_PATTERN = re.compile(
    r"table public\.entries: INSERT: lane\S+:(\d+) sequence\S+:(\d+) token\S+:(\d+)"
)
ROLLBACK_PREFIX = "rollback-"

MODULUS = 7
DOCUMENT_COUNT = 1000 * MODULUS

CREATE_SLOT = f"SELECT pg_create_logical_replication_slot('{SLOT_NAME}', 'test_decoding')"
READ_DOCUMENTS = "SELECT (SELECT revision FROM revisions), count(*), sum(score) FROM documents"
# A writer prewarms only a list of at least 4,096 reused pages. Each row has its own page.
READ_PADDING = """
    CREATE TABLE IF NOT EXISTS padding WITH (fillfactor = 10)
    AS SELECT repeat('x', 450) FROM generate_series(1, 4200);
    SELECT count(*) FROM padding UNION ALL SELECT count(*) FROM padding"""


def build_documents(revision: int) -> str:
    return f"""CREATE TABLE documents AS SELECT id, md5(id::text) AS title, {revision} AS score
               FROM generate_series(1, {DOCUMENT_COUNT}) id"""


def build_score_update(revision: int) -> str:
    return f"UPDATE documents SET score = score + 1 WHERE id % {MODULUS} = {revision % MODULUS}"


def compute_score_sum(revision: int) -> int:
    return DOCUMENT_COUNT * revision + DOCUMENT_COUNT // MODULUS


CREATE_OBJECTS = f"""
    CREATE SEQUENCE tickets CACHE 20;
    CREATE TABLE revisions AS SELECT 0 AS revision;
    {build_documents(0)}; {build_score_update(0)}"""


def list_schema_changes(revision: int) -> dict[str, str]:
    """Returns statements, by kind, that each set every `score` to `revision`."""
    return {
        "add_column": f"ALTER TABLE documents DROP score, ADD score int DEFAULT {revision}",
        "rewrite_table": f"ALTER TABLE documents ALTER score TYPE bigint USING {revision}",
        "recreate_table": f"DROP TABLE documents; {build_documents(revision)}",
    }


def resolve_prepared_transactions(session: Session) -> None:
    """Acts as a transaction manager, whose decision is part of each transaction's name."""
    for [name] in session.execute("SELECT gid FROM pg_prepared_xacts"):
        verb = "ROLLBACK" if name.startswith(ROLLBACK_PREFIX) else "COMMIT"
        session.execute(f"{verb} PREPARED '{name}'")


def peek_entries(session: Session) -> tuple[Rows, str | None]:
    """Returns the slot's next (lane, sequence, token) rows, and the LSN of its last change."""
    changes = session.execute(
        f"SELECT lsn, data FROM pg_logical_slot_peek_changes('{SLOT_NAME}', NULL,"
        f" {DECODED_CHANGE_COUNT}) WHERE data ~ '^(COMMIT|table public.entries)'"
    )
    matches = (DECODED_ENTRY_PATTERN.match(data) for _, data in changes)
    entries = [list(map(int, match.groups())) for match in matches if match]
    return entries, changes[-1][0] if changes else None


def confirm_changes(session: Session, lsn: str) -> None:
    session.execute(f"SELECT pg_replication_slot_advance('{SLOT_NAME}', '{lsn}')")
