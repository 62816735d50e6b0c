"""The rules that a history must satisfy. Each yields one message for each violation."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial

from faults.feature_rules import (
    check_copies,
    check_schema_changes,
    check_sequences,
    check_slots,
    check_unlogged_tables,
)
from faults.history import History, Publication, Read, Write
from faults.model import (
    EMPTY_POSITIONS,
    Entry,
    Model,
    Positions,
    Timeline,
    build_positions,
    find_missing_entries,
    get_positions,
    merge_positions,
)
from faults.outages import (
    WRITERS,
    find_outages,
    is_majority,
    is_refusal,
    is_unreachable,
    list_log_members,
    list_refusal_outages,
    measure_refusal_delay,
)
from faults.schema import ACCOUNT_COUNT, LSN_PATH, READ_PATHS

# Liveness bounds in seconds. They detect hangs, and hold on an overloaded machine.
RECOVERY_TIMEOUT = 120
REFUSAL_TIMEOUT = 30

REFUSAL_STATES = ("57P03", "08007")
LEASE_SECONDS = 2  # The default of `log.lease`.
EXPIRED_SNAPSHOT_ERROR = "is older than the table's columnar data"
# The kinds of operations that must succeed again after faults.
RECOVERING_KINDS = ("write", *READ_PATHS, "reader", "as_of")
FINAL_STATE_SOURCES = ("pages", "columnar", "parquet")
PROXY = "proxy1"
Messages = Iterator[str]


def get_read_kind(read: Read) -> str:
    if read.as_of:
        return read.copy_kind or "as_of"
    if read.server == PROXY:
        return "proxy"
    return read.path if read.server in WRITERS or read.path not in READ_PATHS else "reader"


class Evidence:
    """A history, and the values derived from it that several rules use."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.acknowledged_writes = history.list_acknowledged_writes()
        self.writes_by_token = {write.token: write for write in history.writes}
        self.snapshots = [
            (read, get_positions(read))
            for read in history.list_successful_reads()
            if read.path != LSN_PATH
        ]
        self.acknowledgements = Timeline(
            (write.completed_at, build_positions(write.lane, write.sequence))
            for write in self.acknowledged_writes
        )
        # Without a final state, the rules that need one are skipped and `final_states` fails.
        self.model = Model(history.final_states[0].entries) if history.final_states else None

    def list_committed_writes(self) -> list[tuple[Entry, Write]]:
        return [
            (entry, self.writes_by_token[entry.token])
            for entry in (self.model.entries.values() if self.model else [])
            if entry.token in self.writes_by_token
        ]


def check_durability(evidence: Evidence) -> Messages:
    """Every acknowledged commit is in every final state."""
    for state in evidence.history.final_states:
        tokens = {Entry(*row).token for row in state.entries}
        for write in evidence.acknowledged_writes:
            if write.token not in tokens:
                yield f"the final state from {state.source} lacks {write}"


def check_prepared_transactions(evidence: Evidence) -> Messages:
    """A transaction whose PREPARE was acknowledged survives until its client commits it."""
    committed_tokens = {write.token for _, write in evidence.list_committed_writes()}
    for write in evidence.history.writes if evidence.model else []:
        if write.is_prepared and write.token not in committed_tokens:
            yield f"the final state lacks {write}"


def check_provenance(evidence: Evidence) -> Messages:
    """Every stored entry is what a client sent in a transaction that did not fail."""
    for state in evidence.history.final_states:
        for entry in map(Entry._make, state.entries):
            write = evidence.writes_by_token.get(entry.token)
            if write is None or write.outcome == "failed":
                yield f"the final state from {state.source} has {entry}, but the write is {write}"
                continue
            sent = (write.lane, write.sequence, write.token, write.source, write.target)
            if entry[:6] != (*sent, write.amount):
                yield f"the final state from {state.source} has {entry}, unlike {write}"


def check_freshness(evidence: Evidence) -> Messages:
    """A snapshot contains every commit that was acknowledged or read before it was requested."""
    reads = Timeline((read.completed_at, positions) for read, positions in evidence.snapshots)
    for read, positions in evidence.snapshots:
        for verb, timeline in (("acknowledged", evidence.acknowledgements), ("read", reads)):
            expected = timeline.get_positions_before(read.snapshot_requested_at)
            if missing := find_missing_entries(expected, positions):
                yield f"entries {missing} were {verb} earlier, but are not in {read}"
                break


def check_lsn_freshness(evidence: Evidence) -> Messages:
    """A snapshot's LSN is past every commit that was acknowledged before it was requested."""
    writes = sorted(evidence.acknowledged_writes, key=lambda write: write.completed_at)
    max_lsns = list(itertools.accumulate((write.wal_lsn for write in writes), max))
    completion_times = [write.completed_at for write in writes]
    for read in evidence.history.list_successful_reads():
        write_count = bisect.bisect_left(completion_times, read.snapshot_requested_at)
        if write_count and read.lsn <= (lsn := max_lsns[write_count - 1]):
            yield f"a commit above LSN {lsn} was acknowledged before {read}"


def check_snapshot_order(evidence: Evidence) -> Messages:
    """The LSN determines a snapshot's commits, and a higher LSN only adds commits."""
    snapshots = sorted(evidence.snapshots, key=lambda snapshot: snapshot[0].lsn)
    for (earlier, earlier_positions), (later, later_positions) in itertools.pairwise(snapshots):
        if missing := find_missing_entries(earlier_positions, later_positions):
            yield f"entries {missing} are in {earlier}, but not in {later}"
        elif earlier.lsn == later.lsn and earlier_positions != later_positions:
            yield f"two reads at one LSN contain different entries: {earlier} and {later}"


def check_repeatable_reads(evidence: Evidence) -> Messages:
    """The reads of one transaction have one LSN."""
    first_reads: dict[str, Read] = {}
    for read, _ in evidence.snapshots:
        first_read = first_reads.setdefault(read.snapshot_id, read)
        if read.lsn != first_read.lsn:
            yield f"the LSN changed between {first_read} and {read}"


def check_as_of(evidence: Evidence) -> Messages:
    """A read as of an LSN is at that LSN. The other rules then check its contents."""
    for read, _ in evidence.snapshots:
        if read.as_of not in (0, read.lsn):
            yield f"the LSN is not the requested one in {read}"


def compute_dependencies(evidence: Evidence) -> dict[tuple[int, int], Positions]:
    """Returns, by (lane, sequence), the entries that committed before the entry for certain."""
    committed_writes = evidence.list_committed_writes()
    version_authors = {
        (account_id, version): build_positions(entry.lane, entry.sequence)
        for entry, _ in committed_writes
        for account_id, _, version in entry.list_account_changes()
    }
    dependencies: dict[tuple[int, int], Positions] = {}
    for entry, write in committed_writes:
        sent_at = write.commit_sent_at if write.completed_at < float("inf") else write.invoked_at
        positions = merge_positions(
            evidence.acknowledgements.get_positions_before(sent_at),
            dependencies.get((entry.lane, entry.sequence - 1), EMPTY_POSITIONS),
        )
        for account_id, _, version in entry.list_account_changes():
            previous_author = version_authors.get((account_id, version - 1), EMPTY_POSITIONS)
            positions = merge_positions(positions, previous_author)
        dependencies[entry.lane, entry.sequence] = positions
    return dependencies


def check_commit_order(evidence: Evidence) -> Messages:
    """A snapshot with a commit has all earlier commits, and is not before it in time or WAL."""
    dependencies = compute_dependencies(evidence)
    writes = {entry[:2]: write for entry, write in evidence.list_committed_writes()}
    for read, positions in evidence.snapshots:
        for key in enumerate(positions):
            if (write := writes.get(key)) is None:
                continue
            if missing := find_missing_entries(dependencies[key], positions):
                yield f"entries {missing} committed before {write}, which alone is in {read}"
            elif read.lsn <= write.wal_lsn or read.completed_at < write.commit_sent_at:
                yield f"{write} had not committed, but is in {read}"


def check_slot_order(evidence: Evidence) -> Messages:
    """A slot delivers an entry only after all that committed before it."""
    dependencies = compute_dependencies(evidence)
    positions = EMPTY_POSITIONS
    for delivery in sorted(evidence.history.deliveries, key=lambda item: item.received_at):
        for lane, sequence, _ in delivery.entries:
            expected = dependencies.get((lane, sequence), EMPTY_POSITIONS)
            if missing := find_missing_entries(expected, positions):
                yield f"entry {lane, sequence} was delivered before {missing}"
            positions = merge_positions(positions, build_positions(lane, sequence))


def check_snapshot_contents(evidence: Evidence) -> Messages:
    """Every row and total that a read returns is the effect of exactly its snapshot's commits."""
    if evidence.model is None:
        return
    for read, positions in evidence.snapshots:
        expected = evidence.model.compute_results(read.path, positions, read.account_ids)
        if differences := {
            name: rows for name, rows in expected.items() if rows != read.results[name]
        }:
            yield f"expected {differences} in {read}"


def check_account_versions(evidence: Evidence) -> Messages:
    """Each update of an account is based on the previous one, and the final balances agree."""
    if (model := evidence.model) is None:
        return
    versions: dict[int, list[int]] = defaultdict(list)
    final_positions = EMPTY_POSITIONS
    for entry in model.entries.values():
        final_positions = merge_positions(final_positions, build_positions(*entry[:2]))
        for account_id, _, version in entry.list_account_changes():
            versions[account_id].append(version)
    for account_id, account_versions in versions.items():
        for expected_version, version in enumerate(sorted(account_versions), start=1):
            if version != expected_version:
                yield f"update {expected_version} of account {account_id} wrote version {version}"
                break
    if sum(final_positions) != len(evidence.history.final_states[0].entries):
        yield f"the final entries up to {final_positions} have gaps or duplicates"
    expected_accounts = model.compute_accounts(final_positions, range(1, ACCOUNT_COUNT + 1))
    accounts = sorted(evidence.history.final_states[0].accounts)
    for expected_account, account in itertools.zip_longest(expected_accounts, accounts):
        if account != expected_account:
            yield f"the final state has account {account}, expected {expected_account}"
            break


def check_path_agreement(evidence: Evidence) -> Messages:
    """Scans and point reads at one LSN return the same entries, accounts and totals."""
    first_observations: dict[tuple[int, str], tuple[Read, object]] = {}
    for read, positions in evidence.snapshots:
        values: dict[str, object] = {"positions": positions, **read.results}
        del values["accounts"]
        values.update({f"account {row[0]}": row for row in read.results["accounts"]})
        for name, value in values.items():
            first_read, first_value = first_observations.setdefault((read.lsn, name), (read, value))
            if value != first_value and read.path != first_read.path:
                yield f"{name} differs between {first_read} and {read}"
                break


def check_single_writer(evidence: Evidence) -> Messages:
    """A PostgreSQL instance acknowledges no COMMIT sent after its successor acknowledged one."""
    writes_by_instance: dict[tuple[str, str], list[Write]] = defaultdict(list)
    for write in evidence.acknowledged_writes:
        writes_by_instance[write.writer, write.writer_start_time].append(write)
    spans = [
        (
            min(writes, key=lambda write: write.completed_at),
            max(writes, key=lambda write: write.commit_sent_at),
        )
        for writes in writes_by_instance.values()
    ]
    # Which instance is the successor is unknown, so only an overlap in both directions counts.
    for (first, last), (other_first, other_last) in itertools.combinations(spans, 2):
        if (
            last.commit_sent_at > other_first.completed_at
            and other_last.commit_sent_at > first.completed_at
        ):
            yield f"one instance committed {first} and {last}, and another {other_first}"


def find_writes_without_majority(
    evidence: Evidence, get_interval: Callable[[Write], tuple[float, float]]
) -> Messages:
    """Reports acknowledged writes for which most log nodes were unreachable for a whole interval.

    The writer need not reach the nodes of its majority at the same time.
    """
    log_nodes = sorted({node for members in evidence.history.log_members for node in members.nodes})
    outages = {
        (writer, node): find_outages(evidence.history.faults, partial(is_unreachable, writer, node))
        for writer in WRITERS
        for node in log_nodes
    }
    for write in evidence.acknowledged_writes:
        start, end = get_interval(write)
        reachable_nodes = [
            node
            for node in log_nodes
            if not any(
                outage.started_at <= start and end <= outage.ended_at
                for outage in outages[write.writer, node]
            )
        ]
        memberships = list_log_members(evidence.history, start, end)
        if not any(is_majority(reachable_nodes, members) for members in memberships):
            yield f"only {reachable_nodes} were reachable from {start} to {end} for {write}"


def check_majority(evidence: Evidence) -> Messages:
    """Between a COMMIT and its acknowledgement, its writer could reach a majority of log nodes."""
    return find_writes_without_majority(
        evidence, lambda write: (write.commit_sent_at, write.completed_at)
    )


def check_lease(evidence: Evidence) -> Messages:
    """An acknowledged transaction's statements did not all run a lease after the last majority."""
    return find_writes_without_majority(
        evidence, lambda write: (write.invoked_at - LEASE_SECONDS, write.commit_sent_at)
    )


def check_refusal(evidence: Evidence) -> Messages:
    """Without a log majority, writes get the documented error, and none hangs."""
    for outage in list_refusal_outages(evidence.history):
        if outage.ended_at - outage.started_at >= REFUSAL_TIMEOUT:
            delay = measure_refusal_delay(outage, evidence.history.writes)
            if delay is None or delay > REFUSAL_TIMEOUT:
                yield f"no write was refused in the first {REFUSAL_TIMEOUT} s of {outage}"
        for write in evidence.history.writes:
            start_time = max(write.invoked_at, outage.started_at)
            if min(write.completed_at, outage.ended_at) - start_time > REFUSAL_TIMEOUT:
                yield f"no reply for {REFUSAL_TIMEOUT} s of {outage}: {write}"
    for write in evidence.history.writes:
        # libpq reports no SQLSTATE for a refused connection, which has no `writer`.
        if write.writer and is_refusal(write.error) and not write.error.startswith(REFUSAL_STATES):
            yield f"the SQLSTATE is not one of {REFUSAL_STATES}: {write}"


def check_snapshot_retention(evidence: Evidence) -> Messages:
    """A scan is refused for the age of its snapshot only after its writer's last commit."""
    last_commit_times: dict[tuple[str, str], float] = defaultdict(float)
    for write in evidence.acknowledged_writes:
        instance = (write.writer, write.writer_start_time)
        last_commit_times[instance] = max(last_commit_times[instance], write.commit_sent_at)
    for read in evidence.history.reads:
        last_commit_time = last_commit_times[read.server, read.server_start_time]
        if EXPIRED_SNAPSHOT_ERROR in read.error and read.completed_at < last_commit_time:
            yield f"the data of a live snapshot was not kept: {read}"


def check_final_states(evidence: Evidence) -> Messages:
    """After all caches are lost, pages, columnar scans and the Parquet files have the same rows."""
    states = evidence.history.final_states
    for source in FINAL_STATE_SOURCES:
        if all(state.source != source for state in states):
            yield f"the final state could not be read from {source}"
    for state in states[1:]:
        for table in ("entries", "accounts"):
            rows, first_rows = sorted(getattr(state, table)), sorted(getattr(states[0], table))
            for row, first_row in itertools.zip_longest(rows, first_rows):
                if row != first_row:
                    yield f"{table} has {row} in {state.source}, {first_row} in {states[0].source}"
                    break


def check_manifest_order(evidence: Evidence) -> Messages:
    """No manifest replaces a newer one, and each new owner has a higher generation."""
    publications: dict[int, Publication] = {}
    rollback_counts: Counter[int] = Counter()
    power_loss_count = sum(
        fault.kind == "power_loss" and "store" in fault.nodes for fault in evidence.history.faults
    )
    for publication in evidence.history.publications:
        previous = publications.get(publication.shard, publication)
        publications[publication.shard] = publication
        if publication != previous and publication.sequence_number <= previous.sequence_number:
            # Each power loss can undo a PUT that the store had not acknowledged.
            rollback_counts[publication.shard] += 1
            if rollback_counts[publication.shard] > power_loss_count:
                yield f"{publication} replaced {previous} without a power loss"
            continue
        min_generation = previous.generation + (publication.owner != previous.owner)
        if (
            publication.covered_lsn < previous.covered_lsn
            or publication.generation < min_generation
        ):
            yield f"{publication} replaced {previous}"


def list_success_intervals(history: History) -> dict[str, list[tuple[float, float]]]:
    """Returns the sorted invocation and completion times, for each of `RECOVERING_KINDS`."""
    intervals: dict[str, list[tuple[float, float]]] = {kind: [] for kind in RECOVERING_KINDS}
    for write in history.list_acknowledged_writes():
        intervals["write"].append((write.invoked_at, write.completed_at))
    for read in history.list_successful_reads():
        if (kind := get_read_kind(read)) in intervals:
            intervals[kind].append((read.invoked_at, read.completed_at))
    return {kind: sorted(kind_intervals) for kind, kind_intervals in intervals.items()}


def measure_recovery_time(intervals: list[tuple[float, float]], started_at: float) -> float:
    """Returns the seconds until the first success of an operation invoked after `started_at`."""
    index = bisect.bisect_left(intervals, (started_at, started_at))
    return min((end for _, end in intervals[index : index + 50]), default=float("inf")) - started_at


def find_late_recoveries(history: History, *, is_during_faults: bool) -> Messages:
    recoveries = [item for item in history.recoveries if item.is_during_faults == is_during_faults]
    for kind, intervals in list_success_intervals(history).items():
        for recovery in recoveries:
            if measure_recovery_time(intervals, recovery.started_at) > RECOVERY_TIMEOUT:
                yield f"no {kind} operation succeeded within {RECOVERY_TIMEOUT} s of {recovery}"


def check_progress(evidence: Evidence) -> Messages:
    """Writes and all read paths resume after the faults end."""
    return find_late_recoveries(evidence.history, is_during_faults=False)


def check_availability(evidence: Evidence) -> Messages:
    """They also succeed while faults leave a log majority and one follower of each shard."""
    return find_late_recoveries(evidence.history, is_during_faults=True)


def check_incidents(evidence: Evidence) -> Messages:
    """No node crashes by itself or fails to rejoin the cluster."""
    yield from map(str, evidence.history.incidents)


RULES: dict[str, Callable[[Evidence], Messages]] = {
    "durability": check_durability,
    "provenance": check_provenance,
    "freshness": check_freshness,
    "lsn_freshness": check_lsn_freshness,
    "snapshot_order": check_snapshot_order,
    "repeatable_reads": check_repeatable_reads,
    "as_of": check_as_of,
    "commit_order": check_commit_order,
    "snapshot_contents": check_snapshot_contents,
    "account_versions": check_account_versions,
    "path_agreement": check_path_agreement,
    "single_writer": check_single_writer,
    "majority": check_majority,
    "lease": check_lease,
    "refusal": check_refusal,
    "snapshot_retention": check_snapshot_retention,
    "final_states": check_final_states,
    "manifest_order": check_manifest_order,
    "prepared_transactions": check_prepared_transactions,
    "sequences": lambda evidence: check_sequences(evidence.history),
    "slots": lambda evidence: check_slots(evidence.history),
    "slot_order": check_slot_order,
    "schema_changes": lambda evidence: check_schema_changes(evidence.history),
    "unlogged_tables": lambda evidence: check_unlogged_tables(evidence.history),
    "copies": lambda evidence: check_copies(evidence.history),
    "progress": check_progress,
    "availability": check_availability,
    "incidents": check_incidents,
}


def check_history(history: History) -> dict[str, list[str]]:
    """Returns the messages of each violated rule."""
    evidence = Evidence(history)
    return {name: messages for name, rule in RULES.items() if (messages := list(rule(evidence)))}
