"""Computes what a read must return, given which entries of each lane its snapshot contains."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from faults.history import Read, Rows
from faults.schema import ACCOUNT_COUNT, INITIAL_BALANCE, MAX_LANE_COUNT, RECENT_ENTRY_COUNT

# The last sequence number of each lane. It stands for all entries up to those numbers.
Positions = tuple[int, ...]
EMPTY_POSITIONS: Positions = (0,) * MAX_LANE_COUNT


class Entry(NamedTuple):
    lane: int
    sequence: int
    token: int
    source: int
    target: int
    amount: int
    source_version: int
    target_version: int

    def list_account_changes(self) -> list[tuple[int, int, int]]:
        """Returns the ID, balance change and resulting version of each updated account."""
        if not self.amount:
            return []
        return [
            (self.source, -self.amount, self.source_version),
            (self.target, self.amount, self.target_version),
        ]


def get_positions(read: Read) -> Positions:
    rows = read.results["last_entries" if read.path == "index" else "lanes"]
    sequences = {row[0]: row[1] for row in rows}
    return tuple(sequences.get(lane, 0) for lane in range(MAX_LANE_COUNT))


def build_positions(lane: int, sequence: int) -> Positions:
    return (*EMPTY_POSITIONS[:lane], sequence, *EMPTY_POSITIONS[lane + 1 :])


def merge_positions(first: Positions, second: Positions) -> Positions:
    return tuple(map(max, first, second))


def find_missing_entries(expected: Positions, actual: Positions) -> list[tuple[int, int]]:
    """Returns the last (lane, sequence) of each lane that is in `expected` but not in `actual`."""
    return [(lane, sequence) for lane, sequence in enumerate(expected) if sequence > actual[lane]]


class Timeline:
    """The union of the positions that were observed before a given time."""

    def __init__(self, observations: Iterable[tuple[float, Positions]]) -> None:
        self.times: list[float] = []
        self.unions = [EMPTY_POSITIONS]
        for time, positions in sorted(observations):
            self.times.append(time)
            self.unions.append(merge_positions(self.unions[-1], positions))

    def get_positions_before(self, time: float) -> Positions:
        return self.unions[bisect.bisect_left(self.times, time)]


class RunningSum:
    """Sums of one value over a lane's entries, which are added in sequence order."""

    def __init__(self) -> None:
        self.sequences: list[int] = []
        self.sums = [0]

    def add_value(self, sequence: int, value: int) -> None:
        self.sequences.append(sequence)
        self.sums.append(self.sums[-1] + value)

    def get_sum(self, last_sequence: int) -> int:
        return self.sums[bisect.bisect_right(self.sequences, last_sequence)]


class Model:
    """The committed entries, as the final state lists them."""

    def __init__(self, entry_rows: Rows) -> None:
        self.entries = {(row[0], row[1]): Entry(*row) for row in sorted(entry_rows)}
        # By the name of the value, then by lane.
        self.sums: dict[str, dict[int, RunningSum]] = defaultdict(lambda: defaultdict(RunningSum))
        for entry in self.entries.values():
            values = [("token", entry.token)]
            for account_id, change, _ in entry.list_account_changes():
                values += [("weighted_balance", change * account_id), ("version", 1)]
                values += [(f"balance {account_id}", change), (f"version {account_id}", 1)]
            for name, value in values:
                self.sums[name][entry.lane].add_value(entry.sequence, value)

    def get_total(self, name: str, positions: Positions) -> int:
        return sum(sums.get_sum(positions[lane]) for lane, sums in self.sums[name].items())

    def compute_accounts(self, positions: Positions, account_ids: Iterable[int]) -> Rows:
        return [
            [
                account_id,
                INITIAL_BALANCE + self.get_total(f"balance {account_id}", positions),
                self.get_total(f"version {account_id}", positions),
            ]
            for account_id in account_ids
        ]

    def compute_results(
        self, path: str, positions: Positions, account_ids: list[int]
    ) -> dict[str, Rows]:
        """Returns the expected `Read.results`."""
        accounts = self.compute_accounts(positions, account_ids)
        tokens = self.sums["token"]
        lanes = [(lane, last) for lane, last in enumerate(positions) if last]
        if path == "index":
            last_entries = [
                [lane, last, tokens[lane].get_sum(last) - tokens[lane].get_sum(last - 1)]
                for lane, last in lanes
            ]
            return {"last_entries": last_entries, "accounts": accounts}

        deleted = tuple(max(last - RECENT_ENTRY_COUNT, 0) for last in positions)
        account_id_sum = ACCOUNT_COUNT * (ACCOUNT_COUNT + 1) // 2
        account_totals = [
            ACCOUNT_COUNT,
            ACCOUNT_COUNT * INITIAL_BALANCE,
            account_id_sum * INITIAL_BALANCE + self.get_total("weighted_balance", positions),
            self.get_total("version", positions),
        ]
        recent_totals = [
            sum(positions) - sum(deleted),
            self.get_total("token", positions) - self.get_total("token", deleted),
        ]
        return {
            "lanes": [[lane, last, last, tokens[lane].get_sum(last)] for lane, last in lanes],
            "account_totals": [account_totals],
            "recent_totals": [recent_totals],
            "accounts": accounts,
        }
