"""The rules for sequences, logical decoding, DDL, unlogged tables and copies of the cluster."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator

from faults.feature_schema import DOCUMENT_COUNT, compute_score_sum
from faults.history import History
from faults.schema import COPY_PATHS

SWITCHOVER_SCENARIO = "switch_writer"
EMPTY_TOTALS = [[0, 0], [0, 0]]


def check_sequences(history: History) -> Iterator[str]:
    """No two committed calls of `nextval` return the same value."""
    tickets = sorted(history.tickets, key=lambda ticket: ticket.value)
    for ticket, next_ticket in itertools.pairwise(tickets):
        if ticket.value == next_ticket.value:
            yield f"{ticket} and {next_ticket} are equal"


def check_slots(history: History) -> Iterator[str]:
    """A slot delivers exactly the committed entries. Repetitions aside, each lane is in order."""
    last_sequences: Counter[int] = Counter()
    delivered_entries = set()
    for delivery in sorted(history.deliveries, key=lambda delivery: delivery.received_at):
        for lane, sequence, token in delivery.entries:
            if sequence > last_sequences[lane] + 1:
                yield (
                    f"at {delivery.received_at}, entry {sequence} of lane {lane}"
                    f" followed entry {last_sequences[lane]}"
                )
            last_sequences[lane] = max(last_sequences[lane], sequence)
            delivered_entries.add((lane, sequence, token))
    if history.final_states:
        committed_entries = {(row[0], row[1], row[2]) for row in history.final_states[0].entries}
        if entries := committed_entries - delivered_entries:
            yield f"{len(entries)} committed entries were not delivered, such as {min(entries)}"
        if entries := delivered_entries - committed_entries:
            yield f"{len(entries)} delivered entries were not committed, such as {min(entries)}"


def check_schema_changes(history: History) -> Iterator[str]:
    """A read returns the rows of its revision, and no revision is lost or read stale."""
    revisions = sorted(history.revisions, key=lambda item: item.completed_at)
    completion_times = [item.completed_at for item in revisions]
    max_numbers = [0, *itertools.accumulate((item.number for item in revisions), max)]
    for item in revisions:
        known_number = max_numbers[bisect.bisect_left(completion_times, item.invoked_at)]
        if item.number < known_number + (0 if item.totals else 1):
            yield f"revision {known_number} was seen before {item}"
        expected_totals = [DOCUMENT_COUNT, compute_score_sum(item.number)]
        if item.totals and item.totals != expected_totals:
            yield f"expected the totals {expected_totals} in {item}"


def check_unlogged_tables(history: History) -> Iterator[str]:
    """An unlogged table is exact or empty. Neither a running writer nor a switchover empties it."""
    for read in history.unlogged_reads:
        expected_totals = [DOCUMENT_COUNT, compute_score_sum(read.revision)]
        if read.totals not in ([expected_totals] * 2, EMPTY_TOTALS):
            yield f"expected the totals {expected_totals} or no rows in {read}"
    committed_reads = [read for read in history.unlogged_reads if read.is_committed]
    for previous, read in itertools.pairwise(committed_reads):
        scenarios = {
            fault.scenario
            for fault in history.faults
            if fault.started_at < read.completed_at and previous.invoked_at < fault.ended_at
        }
        is_same_server = previous.server_start_time == read.server_start_time
        if read.totals == EMPTY_TOTALS and (is_same_server or scenarios == {SWITCHOVER_SCENARIO}):
            yield f"the rows were lost without a crash between {previous} and {read}"


def check_copies(history: History) -> Iterator[str]:
    """A snapshot, branch or backup is readable after all faults, and not after its deletion."""
    end_time = max((fault.ended_at for fault in history.faults), default=0)
    all_reads = [read for read in history.list_successful_reads() if read.copy_kind]
    for copy in history.copies:
        reads = [read for read in all_reads if read.snapshot_id == copy.name]
        final_paths = {read.path for read in reads if read.invoked_at > end_time}
        if copy.is_kept and (paths := set(COPY_PATHS) - final_paths):
            yield f"{copy} could not be read by {sorted(paths)} after the faults"
        for read in reads:
            if read.invoked_at > copy.deleted_at:
                yield f"{copy} was deleted before {read}"
