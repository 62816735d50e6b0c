"""Clients of two-phase commit, sequences, logical decoding and DDL."""

import time
from abc import abstractmethod

from faults import feature_schema, schema
from faults.clients import Client, WriteClient
from faults.history import Activity, Delivery, Recorder, Revision, Ticket, Write
from faults.session import Session, SessionError, StatementError

SCHEMA_CHANGE_WEIGHTS = {"add_column": 6, "rewrite_table": 1, "recreate_table": 1}
REWRITTEN_CATALOGS = ["pg_class", "pg_attribute", "pg_type", "pg_authid"]
CATALOG_REWRITE = "catalog rewrite"
# Faults are likely to find a transaction that stays prepared for up to this many seconds.
MAX_PREPARED_TIME = 1


class TwoPhaseClient(WriteClient):
    def choose_account(self) -> int:
        """A prepared transaction on a hot account would block most other clients."""
        return self.random.randint(schema.HOT_ACCOUNT_COUNT + 1, schema.ACCOUNT_COUNT)

    def run_transaction(self, write: Write) -> None:
        feature_schema.resolve_prepared_transactions(self.get_session())
        super().run_transaction(write)

    def end_transaction(self, session: Session, write: Write) -> None:
        if write.mode == "rollback":
            session.execute(f"PREPARE TRANSACTION '{feature_schema.ROLLBACK_PREFIX}{write.token}'")
            write.outcome = "failed"
            return
        # From here on, a later call of `resolve_prepared_transactions` can commit it.
        write.commit_sent_at = time.monotonic()
        session.execute(f"PREPARE TRANSACTION '{write.token}'")
        write.is_prepared = True
        time.sleep(self.random.uniform(0, MAX_PREPARED_TIME))
        write.commit_sent_at = time.monotonic()
        session.execute(f"COMMIT PREPARED '{write.token}'")
        write.outcome = "ok"


class FeatureClient(Client):
    """Records only its successful operations."""

    @abstractmethod
    def run_statements(self, session: Session, recorder: Recorder) -> None: ...

    def run_operation(self, recorder: Recorder) -> None:
        try:
            self.run_statements(self.get_session(), recorder)
        except (StatementError, SessionError) as error:
            self.reset_session(error)


class SequenceClient(FeatureClient):
    def run_statements(self, session: Session, recorder: Recorder) -> None:
        if self.random.random() < 0.5:
            # This can fill the session's cache without waiting for the log.
            session.execute("BEGIN; SELECT nextval('tickets'); ROLLBACK")
        [[value]] = session.execute("SELECT nextval('tickets')")
        self.progress.report_event("nextval", time.monotonic())
        recorder.append(Ticket(int(value), time.monotonic()))


class SlotClient(FeatureClient):
    def run_statements(self, session: Session, recorder: Recorder) -> None:
        consume_changes(session, recorder)


def consume_changes(session: Session, recorder: Recorder) -> bool:
    """Returns whether the slot had changes."""
    entries, lsn = feature_schema.peek_entries(session)
    if lsn:
        recorder.append(Delivery(entries, time.monotonic()))
        feature_schema.confirm_changes(session, lsn)
    return bool(lsn)


class MigrationClient(FeatureClient):
    def run_statements(self, session: Session, recorder: Recorder) -> None:
        session.execute("SET lock_timeout = '1s'")
        if self.random.random() < 0.1:
            session.execute(f"VACUUM FULL {self.random.choice(REWRITTEN_CATALOGS)}")
            recorder.append(Activity(CATALOG_REWRITE))
            return
        invoked_at = time.monotonic()
        [[text]] = session.execute(
            "BEGIN; UPDATE revisions SET revision = revision + 1 RETURNING revision"
        )
        revision = int(text)
        [kind] = self.random.choices(*zip(*SCHEMA_CHANGE_WEIGHTS.items(), strict=True))
        change = feature_schema.list_schema_changes(revision)[kind]
        session.execute(f"{change}; {feature_schema.build_score_update(revision)}; COMMIT")
        self.progress.report_event("migration", invoked_at)
        recorder.append(Revision(kind, session.server, revision, invoked_at, time.monotonic()))


class PaddingClient(FeatureClient):
    """Caches enough pages that the next writer prewarms its buffers, also with the other tables."""

    def run_statements(self, session: Session, recorder: Recorder) -> None:
        session.execute(schema.build_path_settings("pages") + feature_schema.READ_PADDING)


class DocumentClient(FeatureClient):
    def run_statements(self, session: Session, recorder: Recorder) -> None:
        path = self.random.choice(["columnar", "columnar", "pages"])
        session.execute(schema.build_path_settings(path))
        invoked_at = time.monotonic()
        [row] = session.execute(feature_schema.READ_DOCUMENTS)
        self.progress.report_event(f"documents {path}", invoked_at)
        revision, *totals = (int(value or 0) for value in row)
        recorder.append(
            Revision(path, session.server, revision, invoked_at, time.monotonic(), totals)
        )
