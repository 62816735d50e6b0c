"""Counts, figures and violations of one or more runs."""

import re
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from faults.history import History, Read, Write
from faults.outages import list_refusal_outages, measure_refusal_delay
from faults.rules import check_history, get_read_kind, list_success_intervals, measure_recovery_time

FAILOVER_SCENARIO = "replace_writer"
REPORTED_MESSAGE_COUNT = 2
REPORTED_ERROR_COUNT = 20


@dataclass
class Report:
    fault_counts: Counter[str] = field(default_factory=Counter)  # By kind.
    role_counts: Counter[str] = field(default_factory=Counter)
    activity_counts: Counter[str] = field(default_factory=Counter)
    operation_counts: Counter[str] = field(default_factory=Counter)
    error_counts: Counter[str] = field(default_factory=Counter)
    durations: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_history(self, name: str, history: History) -> None:
        for rule, messages in check_history(history).items():
            self.violations[rule] += [f"{name}: {message}" for message in messages]
        for fault in history.faults:
            self.fault_counts[fault.kind] += 1
            self.role_counts.update({node.rstrip("0123456789") for node in fault.nodes})
        self.activity_counts.update(activity.kind for activity in history.activities)
        for write in history.writes:
            if write.writer:  # Otherwise the client could not connect.
                self.add_operation("write", write)
        for read in history.reads:
            self.add_operation(f"{get_read_kind(read)} read", read)
        self.operation_counts["nextval ok"] += len(history.tickets)
        self.operation_counts["prepare ok"] += sum(write.is_prepared for write in history.writes)
        self.operation_counts["slot read ok"] += len(history.deliveries)
        self.operation_counts.update(f"documents {item.kind} ok" for item in history.revisions)
        self.operation_counts["unlogged read ok"] += len(history.unlogged_reads)
        self.add_durations(history)

    def add_operation(self, kind: str, operation: Write | Read) -> None:
        self.operation_counts[f"{kind} {operation.outcome}"] += 1
        state, _, message = operation.error.partition("\n")[0].partition(":")
        if state:
            self.error_counts[state + ":" + re.sub(r"\w*\d\w*", "N", message)[:130]] += 1

    def add_durations(self, history: History) -> None:
        writes = history.list_acknowledged_writes()
        for fault in history.faults:
            if fault.scenario == FAILOVER_SCENARIO:
                delays = [
                    write.completed_at - fault.started_at
                    for write in writes
                    if write.completed_at > fault.started_at and write.writer not in fault.nodes
                ]
                self.durations["writer failover"] += [min(delays)] if delays else []
        for outage in list_refusal_outages(history):
            if (delay := measure_refusal_delay(outage, history.writes)) is not None:
                self.durations["first refusal without a majority"].append(delay)
        for kind, intervals in list_success_intervals(history).items():
            self.durations[f"first {kind} success after faults end"] += [
                measure_recovery_time(intervals, recovery.started_at)
                for recovery in history.recoveries
            ]

    def format_text(self) -> str:
        lines = []
        for title, counts in (
            ("Faults by kind", sorted(self.fault_counts.items())),
            ("Faults by role", sorted(self.role_counts.items())),
            ("Activities", sorted(self.activity_counts.items())),
            ("Operations", sorted(self.operation_counts.items())),
            ("Most frequent errors", self.error_counts.most_common(REPORTED_ERROR_COUNT)),
        ):
            lines += [title, *(f"{count:10}  {name}" for name, count in counts)]
        lines.append("Seconds (count, median, maximum)")
        lines += [
            f"{len(values):10}{statistics.median(values):8.2f}{max(values):8.2f}  {name}"
            for name, values in self.durations.items()
            if values
        ]
        for rule, messages in self.violations.items():
            lines.append(f"Rule {rule}: {len(messages)} violations")
            lines += [f"  {message}" for message in messages[:REPORTED_MESSAGE_COUNT]]
        violation_count = sum(map(len, self.violations.values()))
        lines.append(f"{self.fault_counts.total()} faults, {violation_count} violations")
        return "\n".join(lines)
