"""Clients that run the workload and record every operation."""

import itertools
import json
import multiprocessing
import random
import time
from abc import ABC, abstractmethod
from collections import deque
from dataclasses import dataclass
from pathlib import Path

from faults import schema
from faults.history import Read, Recorder, Rows, Write
from faults.outages import WRITERS, is_refusal
from faults.rules import RECOVERING_KINDS, get_read_kind
from faults.session import Endpoint, Session, SessionError, StatementError
from harness.cluster import parse_lsn

PROCESS_CONTEXT = multiprocessing.get_context("spawn")
RECONNECT_DELAY = 0.05
AS_OF_LSN_COUNT = 40
UNIQUE_VIOLATION = "23505"
FEATURE_EVENTS = ("nextval", "migration", "documents columnar", "documents pages")
EXTENDED_EVENTS = ("proxy", "unlogged", schema.OWN_WRITES_PATH, schema.CURSOR_PATH)
WRITE_MODES = {"plain": 8, "asynchronous": 4, "cancelled": 3, "subtransactions": 2, "rollback": 1}


class Progress:
    """Shared memory with the invocation time of the latest operation that produced each event."""

    def __init__(self) -> None:
        self.events = ["refusal", *RECOVERING_KINDS, *WRITERS, *FEATURE_EVENTS, *EXTENDED_EVENTS]
        self.latest_writer_lsn = PROCESS_CONTEXT.RawValue("Q", 0)
        self.times = PROCESS_CONTEXT.RawArray("d", len(self.events))
        self.stop_event = PROCESS_CONTEXT.Event()

    def report_event(self, event: str, invoked_at: float) -> None:
        index = self.events.index(event)
        self.times[index] = max(self.times[index], invoked_at)

    def get_event_time(self, event: str) -> float:
        return float(self.times[self.events.index(event)])


@dataclass(frozen=True)
class ClientOptions:
    name: str
    endpoints: list[Endpoint]
    timeout: float
    max_think_time: float


class Client(ABC):
    def __init__(self, options: ClientOptions, seed: int, progress: Progress) -> None:
        self.options = options
        self.random = random.Random(f"{seed} {options.name}")
        self.progress = progress
        self.session: Session | None = None
        self.endpoint_index = 0

    @abstractmethod
    def run_operation(self, recorder: Recorder) -> None: ...

    def run_until_stopped(self, history_directory: Path) -> None:
        recorder = Recorder(history_directory, self.options.name)
        while not self.progress.stop_event.is_set():
            self.run_operation(recorder)
            think_time = self.random.uniform(0, self.options.max_think_time)
            time.sleep(think_time if self.session else RECONNECT_DELAY)
        self.close_session()

    def get_session(self) -> Session:
        if self.session is None:
            endpoints = self.options.endpoints
            self.endpoint_index = (self.endpoint_index + 1) % len(endpoints)
            self.session = Session(endpoints[self.endpoint_index], self.options.timeout)
        return self.session

    def close_session(self) -> None:
        if self.session:
            self.session.close()
        self.session = None

    def reset_session(self, error: Exception) -> None:
        """Ends the transaction. A client with one endpoint keeps its connection if it can."""
        has_alternative = len(self.options.endpoints) > 1 and is_refusal(str(error))
        if self.session and isinstance(error, StatementError) and not has_alternative:
            try:
                self.session.execute("ROLLBACK")
                time.sleep(RECONNECT_DELAY)
                return
            except (StatementError, SessionError):
                pass
        self.close_session()

    def choose_account(self) -> int:
        is_hot = self.random.random() < 0.3
        return self.random.randint(1, schema.HOT_ACCOUNT_COUNT if is_hot else schema.ACCOUNT_COUNT)


class WriteClient(Client):
    def __init__(self, options: ClientOptions, seed: int, progress: Progress, lane: int) -> None:
        super().__init__(options, seed, progress)
        self.lane = lane
        self.sequence = 1
        self.attempt_count = 0

    def generate_write(self) -> Write:
        self.attempt_count += 1
        unique_part = self.attempt_count * schema.MAX_LANE_COUNT + self.lane
        token = self.random.getrandbits(16) << 28 | unique_part
        [mode] = self.random.choices(list(WRITE_MODES), list(WRITE_MODES.values()))
        write = Write(token, self.lane, self.sequence, time.monotonic(), mode)
        source, target = self.choose_account(), self.choose_account()
        if source != target and self.random.random() < 0.6:
            write.source, write.target, write.amount = source, target, self.random.randint(1, 999)
        return write

    def run_operation(self, recorder: Recorder) -> None:
        write = self.generate_write()
        recorder.append(write)
        try:
            self.run_transaction(write)
            write.completed_at = time.monotonic()
        except (StatementError, SessionError) as error:
            write.completed_at = time.monotonic()
            write.error = str(error)
            is_in_doubt = isinstance(error, SessionError) and write.commit_sent_at < float("inf")
            write.outcome = "unknown" if is_in_doubt or write.is_prepared else "failed"
            self.reset_session(error)
        recorder.append(write)

        if write.outcome == "ok":
            self.progress.report_event("write", write.invoked_at)
            self.progress.report_event(write.writer, write.invoked_at)
        elif is_refusal(write.error):
            self.progress.report_event("refusal", write.invoked_at)
        if write.outcome == "ok" or write.error.startswith(UNIQUE_VIOLATION):
            self.sequence += 1

    def run_transaction(self, write: Write) -> None:
        session = self.get_session()
        write.writer, write.writer_start_time = session.server, session.server_start_time
        [[wal_lsn]] = session.execute(schema.build_write(write))
        write.wal_lsn = parse_lsn(wal_lsn)
        self.end_transaction(session, write)

    def end_transaction(self, session: Session, write: Write) -> None:
        if write.mode == "rollback":
            session.execute("ROLLBACK")
            write.outcome = "failed"
            return
        # The short delay races with a normal commit, and the long one interrupts a blocked commit.
        cancel_after = self.random.choice([0, 0.2, 0.2]) if write.mode == "cancelled" else None
        write.commit_sent_at = time.monotonic()
        session.execute("COMMIT", cancel_after)
        write.outcome = "ok"


class ReadClient(Client):
    """Runs single statements, and REPEATABLE READ transactions of up to `max_snapshot_age`."""

    def __init__(
        self,
        options: ClientOptions,
        seed: int,
        progress: Progress,
        paths: tuple[str, ...],
        max_snapshot_age: float = 0,
    ) -> None:
        super().__init__(options, seed, progress)
        self.paths = paths
        self.max_snapshot_age = max_snapshot_age
        self.snapshot_count = 0

    def run_operation(self, recorder: Recorder) -> None:
        self.snapshot_count += 1
        snapshot_id = f"{self.options.name}/{self.snapshot_count}"
        account_ids = sorted({self.choose_account() for _ in range(8)})
        paths = self.random.sample(self.paths, len(self.paths))
        try:
            session = self.get_session()
            now = time.monotonic()
            first_read = Read(snapshot_id, paths[0], now, now, account_ids, server=session.server)
            first_read.server_start_time = session.server_start_time
            self.prepare_snapshot(session, first_read)
            if self.max_snapshot_age:
                self.run_transaction(recorder, session, first_read, paths)
            else:
                self.run_read(recorder, session, first_read)
        except (StatementError, SessionError) as error:
            self.reset_session(error)

    def prepare_snapshot(self, session: Session, read: Read) -> None:
        """A subclass can choose another snapshot than the current one."""

    def run_transaction(
        self, recorder: Recorder, session: Session, template: Read, paths: list[str]
    ) -> None:
        deadline = template.invoked_at + self.random.uniform(0, self.max_snapshot_age)
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT reading")
        for index, path in enumerate(itertools.cycle(paths)):
            if index >= len(paths):
                if time.monotonic() > deadline or self.progress.stop_event.is_set():
                    break
                time.sleep(self.random.uniform(0, self.options.max_think_time))
            read = Read(**{**vars(template), "path": path, "invoked_at": time.monotonic()})
            try:
                self.run_read(recorder, session, read)
            except StatementError:
                session.execute("ROLLBACK TO reading")
        session.execute("COMMIT")

    def fetch_results(self, session: Session, read: Read) -> tuple[int, dict[str, Rows]]:
        """Returns `read.lsn` and `read.results`."""
        [[lsn, results]] = session.execute(schema.build_read(read.path, read.account_ids))
        return parse_lsn(lsn), {name: sorted(rows) for name, rows in json.loads(results).items()}

    def run_read(self, recorder: Recorder, session: Session, read: Read) -> None:
        recorder.append(read)
        try:
            lsn, results = self.fetch_results(session, read)
        except (StatementError, SessionError) as error:
            read.outcome, read.error = "failed", str(error)
            raise
        else:
            read.outcome, read.lsn, read.results = "ok", lsn, results
        finally:
            read.completed_at = time.monotonic()
            recorder.append(read)
        if (kind := get_read_kind(read)) in (*RECOVERING_KINDS, *EXTENDED_EVENTS):
            self.progress.report_event(kind, read.invoked_at)
        if read.server in WRITERS and read.path != schema.LSN_PATH:
            self.progress.latest_writer_lsn.value = read.lsn


class AsOfClient(ReadClient):
    """Reads on a reader at LSNs at which other clients have recently read on a writer."""

    def __init__(self, options: ClientOptions, seed: int, progress: Progress) -> None:
        super().__init__(options, seed, progress, schema.READ_PATHS)
        self.recent_lsns: deque[int] = deque(maxlen=AS_OF_LSN_COUNT)

    def prepare_snapshot(self, session: Session, read: Read) -> None:
        if lsn := self.progress.latest_writer_lsn.value:
            self.recent_lsns.append(lsn)
            read.as_of, read.snapshot_requested_at = self.random.choice(self.recent_lsns), 0
            session.execute(
                f"SET lakeshared.as_of = '{read.as_of >> 32:X}/{read.as_of & 0xFFFFFFFF:X}'"
            )
