"""The intervals in which faults keep writers from reaching log nodes."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from faults.history import Fault, History, LogMembers, Write

WRITERS = ("writer1", "writer2")


@dataclass
class Outage:
    started_at: float
    ended_at: float


def is_refusal(error: str) -> bool:
    """Returns whether `error` tells the client that the writer has no log majority."""
    return "majority" in error


def is_unreachable(writer: str, log_node: str, faults: list[Fault]) -> bool:
    return any(
        log_node in fault.stopped_nodes or {writer, log_node} in map(set, fault.dropped_links)
        for fault in faults
    )


def is_majority(nodes: list[str], members: LogMembers) -> bool:
    return 2 * len(set(nodes) & set(members.nodes)) > len(members.nodes)


def list_log_members(history: History, start: float, end: float) -> list[LogMembers]:
    """Returns the sets of members that may have been in force between `start` and `end`."""
    return [
        item for item in history.log_members if item.started_at <= end and start <= item.ended_at
    ]


def is_majority_lost(members: LogMembers, faults: list[Fault]) -> bool:
    """Returns whether `faults` leave no writer with a majority."""
    return not any(
        is_majority(
            [node for node in members.nodes if not is_unreachable(writer, node, faults)], members
        )
        for writer in WRITERS
    )


def find_outages(faults: list[Fault], is_outage: Callable[[list[Fault]], bool]) -> list[Outage]:
    """Returns the maximal intervals in which the faults in force satisfy `is_outage`."""
    times = sorted({time for fault in faults for time in (fault.started_at, fault.ended_at)})
    outages: list[Outage] = []
    for start, end in itertools.pairwise(times):
        active_faults = [fault for fault in faults if fault.started_at <= start < fault.ended_at]
        if not is_outage(active_faults):
            continue
        if outages and outages[-1].ended_at == start:
            outages[-1].ended_at = end
        else:
            outages.append(Outage(start, end))
    return outages


def list_refusal_outages(history: History) -> list[Outage]:
    """Returns the outages of all writers in which every writer keeps running and can reply."""
    writer_faults = [fault for fault in history.faults if set(fault.stopped_nodes) & set(WRITERS)]
    return [
        outage
        for members in history.log_members
        for outage in find_outages(history.faults, partial(is_majority_lost, members))
        if list_log_members(history, outage.started_at, outage.ended_at) == [members]
        and not any(
            fault.started_at < outage.ended_at and outage.started_at < fault.ended_at
            for fault in writer_faults
        )
    ]


def measure_refusal_delay(outage: Outage, writes: list[Write]) -> float | None:
    """Returns the seconds from the start of `outage` to its first refused write, if any."""
    return min(
        (
            write.completed_at - outage.started_at
            for write in writes
            if outage.started_at <= write.completed_at <= outage.ended_at
            and is_refusal(write.error)
        ),
        default=None,
    )
