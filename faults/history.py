"""The records of one run, stored as JSON lines. All times are CLOCK_MONOTONIC seconds."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, get_args

Outcome = Literal["ok", "failed", "unknown"]
Rows = list[list[int]]


@dataclass
class Write:
    """One attempt to commit the entry (lane, sequence). It is recorded before and after."""

    token: int  # Unique to the attempt, and stored in the entry.
    lane: int
    sequence: int
    invoked_at: float
    mode: str = "plain"
    # An append has no accounts. It conflicts with nothing, so it can commit in any order.
    source: int = 0
    target: int = 0
    amount: int = 0
    outcome: Outcome = "unknown"
    commit_sent_at: float = math.inf
    completed_at: float = math.inf
    writer: str = ""
    writer_start_time: str = ""  # Distinguishes successive PostgreSQL instances on `writer`.
    wal_lsn: int = 0  # The WAL insert position before COMMIT, so below the commit record's LSN.
    is_prepared: bool = False  # PREPARE TRANSACTION succeeded, so the transaction has to commit.
    error: str = ""


@dataclass
class Read:
    """One statement. The statements of a REPEATABLE READ transaction share a `snapshot_id`."""

    snapshot_id: str
    path: str
    snapshot_requested_at: float
    invoked_at: float
    account_ids: list[int] = field(default_factory=list)
    outcome: Outcome = "unknown"
    completed_at: float = math.inf
    server: str = ""  # A writer or a reader.
    server_start_time: str = ""
    as_of: int = 0  # The requested LSN, if any. `snapshot_requested_at` is then 0.
    lsn: int = 0
    results: dict[str, Rows] = field(default_factory=dict)  # By the names in `faults.schema`.
    error: str = ""
    copy_kind: str = ""  # That of the `Copy` whose name is `snapshot_id`, if any.


@dataclass
class Copy:
    """A snapshot, branch or backup whose creation succeeded. It is recorded after each change."""

    kind: str
    name: str
    lsn: int
    requested_at: float  # It has the commits that were acknowledged before this.
    is_kept: bool = True
    deleted_at: float = math.inf  # When its deletion succeeded.


@dataclass
class Fault:
    """A fault that was fully in force from `started_at` to `ended_at`."""

    kind: str
    nodes: list[str]
    started_at: float
    ended_at: float = math.inf
    scenario: str = ""
    stopped_nodes: list[str] = field(default_factory=list)
    dropped_links: list[list[str]] = field(default_factory=list)  # [sender, receiver] pairs.


@dataclass
class Recovery:
    """From `started_at`, the cluster has to resume writes and every kind of read."""

    started_at: float
    # Faults stay in force that leave a log majority and one follower of each shard.
    is_during_faults: bool = False


@dataclass
class Incident:
    """A crash or a stuck node, which clients cannot see."""

    occurred_at: float
    description: str


@dataclass
class Activity:
    """Evidence that the run exercised a mechanism that clients cannot see."""

    kind: str


@dataclass
class FinalState:
    """All rows after the last client stopped, with the columns in `faults.schema`."""

    source: str
    entries: Rows
    accounts: Rows


@dataclass
class Ticket:
    """The result of a committed `nextval`."""

    value: int
    completed_at: float


@dataclass
class Delivery:
    """The (lane, sequence, token) rows that one call read from a logical slot."""

    entries: Rows
    received_at: float


@dataclass
class Revision:
    """A committed schema change, or a read of the changed table. See `faults.feature_schema`."""

    kind: str
    server: str
    number: int
    invoked_at: float
    completed_at: float
    totals: list[int] = field(default_factory=list)  # Empty for a schema change.


@dataclass
class UnloggedRead:
    """A read of an unlogged table, in a transaction that then fills or changes all its rows."""

    revision: int  # From a logged table. It determines the rows, unless there are none.
    totals: Rows  # The row count and the sum, from the heap and through the index.
    server_start_time: str
    invoked_at: float
    completed_at: float
    is_committed: bool


@dataclass
class LogMembers:
    """Log nodes that may have been the members in an interval. During a change, two overlap."""

    nodes: list[str]
    started_at: float = 0
    ended_at: float = math.inf


@dataclass
class Publication:
    """One version of a shard's manifest in the object store."""

    shard: int
    sequence_number: int
    owner: str
    generation: int
    covered_lsn: int


Record = (
    Write
    | Read
    | Fault
    | Recovery
    | Incident
    | Activity
    | FinalState
    | Ticket
    | Delivery
    | Revision
    | UnloggedRead
    | LogMembers
    | Publication
    | Copy
)
RECORD_TYPES = {record_type.__name__: record_type for record_type in get_args(Record)}


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    recoveries: list[Recovery] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)
    activities: list[Activity] = field(default_factory=list)
    final_states: list[FinalState] = field(default_factory=list)
    tickets: list[Ticket] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    revisions: list[Revision] = field(default_factory=list)
    unlogged_reads: list[UnloggedRead] = field(default_factory=list)
    log_members: list[LogMembers] = field(default_factory=list)
    publications: list[Publication] = field(default_factory=list)
    copies: list[Copy] = field(default_factory=list)

    def list_acknowledged_writes(self) -> list[Write]:
        return [write for write in self.writes if write.outcome == "ok"]

    def list_successful_reads(self) -> list[Read]:
        return [read for read in self.reads if read.outcome == "ok"]


class Recorder:
    """Appends records to `directory`/`name`.jsonl. Each thread needs its own."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.file = (directory / f"{name}.jsonl").open("a", buffering=1)

    def append(self, record: Record) -> None:
        self.file.write(json.dumps({"type": type(record).__name__, **vars(record)}) + "\n")


def load_history(directory: Path) -> History:
    """Reads every file in `directory`. An operation's completion replaces its invocation."""
    history = History()
    writes: dict[int, Write] = {}
    reads: dict[tuple[str, float], Read] = {}
    log_members: dict[float, LogMembers] = {}
    copies: dict[str, Copy] = {}
    for path in sorted(directory.glob("*.jsonl")):
        for line in path.read_text().splitlines():
            fields = json.loads(line)
            match record := RECORD_TYPES[fields.pop("type")](**fields):
                case Write():
                    writes[record.token] = record
                case Read():
                    reads[record.snapshot_id, record.invoked_at] = record
                case Fault():
                    history.faults.append(record)
                case Recovery():
                    history.recoveries.append(record)
                case Incident():
                    history.incidents.append(record)
                case Activity():
                    history.activities.append(record)
                case FinalState():
                    history.final_states.append(record)
                case Ticket():
                    history.tickets.append(record)
                case Delivery():
                    history.deliveries.append(record)
                case Revision():
                    history.revisions.append(record)
                case UnloggedRead():
                    history.unlogged_reads.append(record)
                case LogMembers():
                    log_members[record.started_at] = record
                case Publication():
                    history.publications.append(record)
                case Copy():
                    copies[record.name] = record
    history.copies = list(copies.values())
    history.log_members = list(log_members.values())
    history.writes = sorted(writes.values(), key=lambda write: write.invoked_at)
    history.reads = sorted(reads.values(), key=lambda read: read.invoked_at)
    return history
