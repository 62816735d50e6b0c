"""Chooses faults from a seed, and waits for the cluster to recover after each scenario."""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from faults.activities import LOG_REPLACEMENT, PLACEMENT_CHANGE, list_scan_activities
from faults.clients import FEATURE_EVENTS, Progress
from faults.cluster import CACHE_ROLES, SHARDED_ROLES, Node
from faults.history import Activity, LogMembers, Recovery
from faults.injector import DISK_LOSS_KINDS, KINDS_BY_ROLE, Injector, print_event
from faults.membership import MembershipChange
from faults.rules import RECOVERING_KINDS, RECOVERY_TIMEOUT, REFUSAL_TIMEOUT
from harness.cluster import wait_for_node_reports, wait_until

# How often each scenario occurs in one cycle. Each name is a method of `Nemesis`.
SCENARIO_COUNTS = {
    "combine_faults": 10,
    "replace_writer": 2,
    "lose_log_majority": 2,
    "leave_stale_log_majority": 1,
    "replace_shard_owner": 1,
    "resume_former_shard_owner": 1,
    "replace_sharded_nodes": 1,
    "replace_log_node": 1,
    "stall_scan_nodes": 1,
    "lose_all_caches": 1,
    "lose_power_everywhere": 1,
}
# These keep their faults in force until clients succeed, or until all have been refused.
AVAILABILITY_SCENARIOS = ["lose_redundant_nodes", "split_log_nodes", "prolong_log_outage"]
LINK_SCENARIO = "cut_links_to_role"
# It runs alone, with a short `repair.delay`.
REPAIR_SCENARIO = "lose_machines"
# These choose the members themselves, or need the spare log node.
MEMBERSHIP_SCENARIOS = ["replace_sharded_nodes", "replace_log_node", REPAIR_SCENARIO]
# It runs only if `--scenarios` names it, and gives each writer a log collector.
BLOCKED_WRITER_SCENARIO = "block_writer"
ALL_SCENARIO_COUNTS = SCENARIO_COUNTS | dict.fromkeys([*AVAILABILITY_SCENARIOS, LINK_SCENARIO], 1)
# A node of the first role loses its links to all nodes of the second. Another node can do its work.
CUT_ROLES = [
    *itertools.product(["writer"], ["storage", "log", "store"]),
    *itertools.product(["scan"], ["storage", "scan", "log", "store"]),
    *itertools.product(["storage"], ["writer", "storage", "log", "store"]),
    *itertools.product(["log"], ["writer", "log", "storage"]),
]
ISOLATING_KINDS = ["pause", "partition", "partition_inbound", "partition_outbound"]

Item = TypeVar("Item")


def shuffle_repeatedly(items: list[Item], generator: random.Random) -> Iterator[Item]:
    """Yields every item once before it repeats any, so that a short run covers most of them."""
    while True:
        yield from generator.sample(items, len(items))


class Nemesis:
    """The seed fixes the sequence of scenarios, faults and delays, but not the nodes' timing."""

    def __init__(self, injector: Injector, progress: Progress, seed: int) -> None:
        self.injector = injector
        self.inject_fault = injector.inject_fault
        self.cluster = injector.cluster
        self.progress = progress
        self.random = random.Random(seed)
        role_kinds = [(role, kind) for role, kinds in KINDS_BY_ROLE.items() for kind in kinds]
        self.role_kinds = shuffle_repeatedly(role_kinds, self.random)
        writer_kinds = [*ISOLATING_KINDS, "partition_from_log", "kill", "terminate"]
        self.writer_kinds = shuffle_repeatedly(writer_kinds, self.random)
        follower_kinds = ["partition_from_log", "partition_from_store", "partition", "pause"]
        self.follower_kinds = shuffle_repeatedly(follower_kinds, self.random)
        self.cut_roles = shuffle_repeatedly(CUT_ROLES, self.random)
        self.log_members = LogMembers([node.name for node in self.cluster.list_members("log")])
        injector.recorder.append(self.log_members)

    def run_scenarios(self, names: list[str], scenario_count: int) -> None:
        """Raises TimeoutError if the cluster does not recover."""
        self.wait_for_recovery()
        cycle = [name for name in names for _ in range(ALL_SCENARIO_COUNTS.get(name, 1))]
        for name in itertools.islice(shuffle_repeatedly(cycle, self.random), scenario_count):
            self.run_scenario(name)

    def run_scenario(self, name: str) -> None:
        print_event(f"scenario {name}")
        self.injector.scenario = name
        getattr(self, name)()
        if self.injector.postponed_stops:
            self.wait_until(lambda: not self.injector.postponed_stops, "the writer has stopped")
        self.wait_for_recovery()
        for kind in list_scan_activities(self.cluster):
            self.injector.recorder.append(Activity(kind))

    def wait_for_background_work(self) -> None:
        end_time = time.monotonic()
        for event in FEATURE_EVENTS:
            self.wait_for_event(event, end_time)
        self.wait_for_redundancy()
        self.wait_for_garbage_collection()

    def sleep_between(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self.random.uniform(min_seconds, max_seconds))

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        def check_condition() -> bool:
            self.injector.restart_exited_nodes()
            return condition()

        wait_until(check_condition, description, RECOVERY_TIMEOUT)

    def wait_for_recovery(self, *, is_during_faults: bool = False) -> None:
        recovery = Recovery(time.monotonic(), is_during_faults)
        self.injector.recorder.append(recovery)
        for event in RECOVERING_KINDS:
            self.wait_for_event(event, recovery.started_at)

    def wait_for_event(self, event: str, start_time: float) -> None:
        self.wait_until(
            lambda: self.progress.get_event_time(event) > start_time, f"a client reports {event}"
        )

    def wait_for_redundancy(self) -> None:
        """Waits until all log nodes have rejoined and all storage nodes cover the current WAL.

        After that, an earlier disk fault on a log node no longer counts toward the minority.
        """

        def get_log_states() -> list[dict[str, int]]:
            return [
                report.get("log", {})
                for report in self.cluster.get_reports("log")
                if report["name"] in self.log_members.nodes
            ]

        def is_wal_published() -> bool:
            return all(
                report.get("shards") and all(s["covered_lsn"] >= lsn for s in report["shards"])
                for report in self.cluster.get_reports("storage")
            )

        self.wait_until(
            lambda: all(state.get("is_verified") for state in get_log_states()),
            "all log nodes are verified",
        )
        lsn = max(state.get("commit_lsn", 0) for state in get_log_states())
        self.wait_until(is_wal_published, f"all shards cover LSN {lsn}")

    def wait_for_log_trimming(self) -> None:
        """Waits until a majority of the log nodes has deleted the current WAL."""

        def list_lsns(name: str) -> list[int]:
            states = [report.get("log", {}) for report in self.cluster.get_reports("log")]
            return sorted(state.get(name, 0) for state in states)

        lsn = list_lsns("commit_lsn")[-1]
        majority_count = len(self.log_members.nodes) // 2 + 1
        self.wait_until(
            lambda: list_lsns("start_lsn")[-majority_count] > lsn,
            f"a log majority has trimmed LSN {lsn}",
        )

    def wait_for_garbage_collection(self) -> None:
        """Waits until every shard has deleted one of its current log files."""
        bucket_directory = self.cluster.local.bucket_directory
        # After a doubling, the IDs have five digits.
        directories = list(bucket_directory.glob("shards/?????/log"))
        directories = directories or list(bucket_directory.glob("shards/*/log"))
        shard_files = [list(directory.iterdir()) for directory in directories]
        self.wait_until(
            lambda: (
                bool(shard_files) and not any(all(map(Path.exists, paths)) for paths in shard_files)
            ),
            "every shard has deleted a log file",
        )

    def get_writers(self) -> list[Node]:
        """Returns the writer that acknowledged the latest commit, then the standby."""
        writers = self.cluster.list_nodes("writer")
        return sorted(writers, key=lambda node: -self.progress.get_event_time(node.name))

    def shuffle_nodes(self, role: str) -> list[Node]:
        """Returns the members of `role` in random order."""
        nodes = self.cluster.list_members(role)
        return self.random.sample(nodes, len(nodes))

    def combine_faults(
        self,
        target_node: Node | None = None,
        start_operation: Callable[[], None] = lambda: None,
        target_kinds: Sequence[str] = (),
    ) -> None:
        """Overlaps up to four faults on different nodes. At most one log disk is lost.

        `target_node` gets an additional fault. It needs `target_kinds` unless it is a storage or
        scan node. `start_operation` is called once all faults are in force.
        """
        candidates = {role: self.shuffle_nodes(role) for role in KINDS_BY_ROLE}
        candidates["writer"] = self.get_writers()
        faults = []
        if target_node:
            if target_node in candidates.get(target_node.role, []):
                candidates[target_node.role].remove(target_node)
            kinds = target_kinds or KINDS_BY_ROLE[target_node.role]
            faults.append((self.random.choice(kinds), target_node))
        loses_log_disk = False
        for role, kind in itertools.islice(self.role_kinds, self.random.randint(2, 4)):
            is_log_disk_loss = role == "log" and kind in DISK_LOSS_KINDS
            if candidates[role] and not (is_log_disk_loss and loses_log_disk):
                faults.append((kind, candidates[role].pop(0)))
                loses_log_disk |= is_log_disk_loss
        if loses_log_disk:
            self.wait_for_redundancy()
        stacks = [ExitStack() for _ in faults]
        for stack, (kind, node) in zip(stacks, faults, strict=True):
            stack.enter_context(self.inject_fault(kind, node))
            self.sleep_between(0, 0.7)
        start_operation()
        # A long fault outlasts the retention period, so a node returns to a trimmed log.
        self.sleep_between(*((8, 14) if self.random.random() < 0.15 else (0, 4)))
        for stack in self.random.sample(stacks, len(stacks)):
            self.sleep_between(0, 0.7)
            stack.close()

    def replace_writer(self) -> None:
        """The standby has to take over while the deposed writer keeps its clients."""
        self.wait_for_redundancy()
        active_writer, standby_writer = self.get_writers()
        with self.inject_fault(next(self.writer_kinds), active_writer):
            self.wait_for_event(standby_writer.name, time.monotonic())
            self.sleep_between(1, 3)

    def block_writer(self) -> None:
        """A blocked logger must not stop the service, and a hung disk must not keep the lease."""
        self.wait_for_redundancy()
        active_writer, standby_writer = self.get_writers()
        with ExitStack() as stack:
            if self.random.random() < 0.7:
                stack.enter_context(self.inject_fault("blocked_logger", active_writer))
                self.sleep_between(3, 6)
                self.wait_for_recovery(is_during_faults=True)
            stack.enter_context(self.inject_fault("hung_disk", active_writer))
            if self.random.random() < 0.3:
                # The stop cannot finish on this disk, and must not keep the lease either.
                stack.enter_context(self.injector.terminate_writer_during_faults(active_writer))
            self.wait_for_event(standby_writer.name, time.monotonic())
            self.wait_for_recovery(is_during_faults=True)

    def lose_log_majority(self) -> None:
        """Writes have to be refused, and to resume when the last of the lost log nodes returns."""
        self.wait_for_redundancy()
        nodes = self.shuffle_nodes("log")
        last_node, *other_nodes = nodes[: len(nodes) // 2 + 1]
        kinds = [*ISOLATING_KINDS, "kill", "power_loss"]
        with ExitStack() as stack:
            for node in other_nodes:
                stack.enter_context(self.inject_fault(self.random.choice(kinds), node))
            with self.inject_fault(self.random.choice(kinds), last_node):
                start_time = time.monotonic()
                # The `refusal` rule reports a timeout.
                with contextlib.suppress(TimeoutError):
                    wait_until(
                        lambda: self.progress.get_event_time("refusal") > start_time,
                        "a write is refused",
                        REFUSAL_TIMEOUT,
                    )
                self.sleep_between(0, 2)
            self.wait_for_recovery()

    def prolong_log_outage(self) -> None:
        """Every write has to fail, including those that wait for another one's locks."""
        nodes = self.shuffle_nodes("log")
        with ExitStack() as stack:
            for node in nodes[: len(nodes) // 2 + 1]:
                stack.enter_context(self.inject_fault(self.random.choice(ISOLATING_KINDS), node))
            time.sleep(REFUSAL_TIMEOUT + 5)

    def lose_redundant_nodes(self) -> None:
        """Service has to continue on a log majority and one follower of each shard.

        The reader and the writer restart once the log is trimmed past the other follower.
        """
        self.wait_for_redundancy()
        log_nodes = self.shuffle_nodes("log")
        follower_kind = next(self.follower_kinds)
        with ExitStack() as stack:
            for node in log_nodes[: len(log_nodes) // 2]:
                stack.enter_context(self.inject_fault(self.random.choice(ISOLATING_KINDS), node))
            for role in SHARDED_ROLES:
                # The first storage node is the preferred source of base backups.
                node = self.cluster.list_members(role)[0]
                stack.enter_context(self.inject_fault(follower_kind, node))
            self.wait_for_recovery(is_during_faults=True)
            self.wait_for_log_trimming()
            for node in (*self.cluster.list_nodes("reader"), self.get_writers()[0]):
                with self.inject_fault("kill", node):
                    pass
                self.wait_for_recovery(is_during_faults=True)

    def cut_links_to_role(self) -> None:
        """Service has to continue while a node that still answers cannot reach one role."""
        self.wait_for_redundancy()
        role, peer_role = next(self.cut_roles)
        node = self.get_writers()[0] if role == "writer" else self.shuffle_nodes(role)[0]
        peers = [peer for peer in self.cluster.list_nodes(peer_role) if peer is not node]
        with self.injector.partition_node(f"partition_from_{peer_role}", node, peers):
            # Clients can succeed from caches at first, and until the node's timeouts expire.
            self.sleep_between(3, 6)
            self.wait_for_recovery(is_during_faults=True)

    def split_log_nodes(self) -> None:
        """Subscribers have to leave the log minority that hears only the deposed writer."""
        self.wait_for_redundancy()
        active_writer, standby_writer = self.get_writers()
        nodes = self.shuffle_nodes("log")
        majority_side = [standby_writer, *nodes[len(nodes) // 2 :]]
        with ExitStack() as stack:
            for node in [*nodes[: len(nodes) // 2], active_writer]:
                stack.enter_context(
                    self.injector.partition_node("partition_partial", node, majority_side)
                )
            self.wait_for_event(standby_writer.name, time.monotonic())
            self.wait_for_recovery(is_during_faults=True)

    def leave_stale_log_majority(self) -> None:
        """Leaves a new writer with a majority of log nodes that all lack acknowledged commits."""
        self.wait_for_redundancy()
        damaged_node, *nodes = self.shuffle_nodes("log")
        lagging_nodes, complete_nodes = nodes[::2], nodes[1::2]
        writer = self.get_writers()[0]
        with ExitStack() as stack:
            with ExitStack() as lag_stack:
                for node, kind in itertools.product(lagging_nodes, ["pause", "partition"]):
                    lag_stack.enter_context(self.inject_fault(kind, node))
                store = self.cluster.nodes["store"]
                lag_stack.enter_context(self.inject_fault("blocked_uploads", store))
                with self.inject_fault("rolled_back_disk", damaged_node):
                    self.sleep_between(0.5, 1.5)
                    stack.enter_context(self.inject_fault("kill", writer))
                    for node in complete_nodes:
                        stack.enter_context(self.inject_fault("partition", node))
                if self.random.random() < 0.5:
                    with self.inject_fault("empty_disk", damaged_node):
                        pass
            self.sleep_between(4, 6)

    def replace_shard_owner(self) -> None:
        """A storage node returns after the other has taken over its shards and published.

        The successor is down by then, so that it cannot repair a manifest that was overwritten.
        """
        self.wait_for_redundancy()
        former_owner, successor = self.shuffle_nodes("storage")
        emptied_nodes = [successor, *self.cluster.list_nodes("scan")]
        with ExitStack() as stack:
            with self.inject_fault(self.random.choice(ISOLATING_KINDS), former_owner):
                self.sleep_between(10, 14)
                stack.enter_context(self.inject_fault("empty_disk", *emptied_nodes))
            self.sleep_between(2, 4)

    def resume_former_shard_owner(self) -> None:
        """A storage node returns while its successor publishes, and uploads fail for both."""
        former_owner, _ = self.shuffle_nodes("storage")
        with ExitStack() as stack:
            with self.inject_fault(self.random.choice(ISOLATING_KINDS), former_owner):
                self.sleep_between(6, 9)
                store = self.cluster.nodes["store"]
                stack.enter_context(self.inject_fault("failing_uploads", store))
            self.sleep_between(1, 3)

    def replace_sharded_nodes(self) -> None:
        """Adds the spare storage and scan nodes, then removes one previous member of each role."""
        removed_nodes = [self.shuffle_nodes(role)[0] for role in SHARDED_ROLES]
        added_nodes = self.cluster.take_spare_nodes(*SHARDED_ROLES)
        self.change_placement("add-nodes", added_nodes)
        self.change_placement("remove-nodes", removed_nodes)
        self.cluster.spare_nodes += removed_nodes

    def replace_log_node(self) -> None:
        """Swaps a member for the spare node, while faults keep other nodes from noticing."""
        self.wait_for_redundancy()
        removed_node, *kept_nodes = self.shuffle_nodes("log")
        [added_node] = self.cluster.take_spare_nodes("log")
        self.cluster.spare_nodes += [removed_node, added_node]
        new_members = LogMembers(
            [node.name for node in [*kept_nodes, added_node]], time.monotonic()
        )
        self.injector.recorder.append(new_members)
        print_event(f"set-log-members {new_members.nodes}")
        change = MembershipChange(self.cluster.local, "set-log-members", new_members.nodes)
        self.combine_faults(start_operation=change.start_command)
        self.wait_until(change.poll_and_retry, "set-log-members succeeds")
        with self.inject_fault("empty_disk", removed_node):
            self.wait_for_recovery()
        self.log_members.ended_at = time.monotonic()
        self.injector.recorder.append(self.log_members)
        self.log_members = new_members
        self.cluster.spare_nodes.remove(added_node)
        self.injector.recorder.append(Activity(LOG_REPLACEMENT))

    def lose_machines(self) -> None:
        """Loses a node of each role until it is replaced, and then two that were needed before."""
        if added_nodes := self.cluster.take_spare_nodes(*SHARDED_ROLES):
            self.cluster.local.run_admin_command("add-nodes", *(node.name for node in added_nodes))
        follower_names = {node.name for node in self.cluster.list_nodes(*SHARDED_ROLES)}

        def list_member_names() -> set[str]:
            reports = wait_for_node_reports(self.cluster.local.config_path)
            return {name for name, item in reports.items() if item["health"] != "standby"}

        def is_redundant() -> bool:
            with contextlib.suppress(RuntimeError):
                return bool(self.cluster.local.run_admin_command("status", "--check"))
            return False

        self.wait_until(lambda: follower_names <= list_member_names(), "all nodes follow shards")
        self.wait_for_redundancy()
        removed_node, *kept_nodes = self.shuffle_nodes("log")
        [added_node] = self.cluster.take_spare_nodes("log")
        self.cluster.spare_nodes.append(removed_node)
        new_members = LogMembers(
            [node.name for node in [*kept_nodes, added_node]], time.monotonic()
        )
        self.injector.recorder.append(new_members)
        storage_nodes = self.shuffle_nodes("storage")
        with ExitStack() as stack:
            scan_nodes = self.shuffle_nodes("scan")
            # A cluster with extra nodes also loses an eighth of those.
            extra_nodes = storage_nodes[3::8] + scan_nodes[3::8]
            for node in (removed_node, storage_nodes[0], scan_nodes[0], *extra_nodes):
                kind = self.random.choice(["empty_disk", "partition", "pause"])
                stack.enter_context(self.inject_fault(kind, node))
            with self.inject_fault("empty_disk", self.get_writers()[0]):
                self.wait_for_recovery(is_during_faults=True)
            self.wait_until(is_redundant, "the cluster has repaired itself")
            self.log_members.ended_at = time.monotonic()
            self.injector.recorder.append(self.log_members)
            self.log_members = new_members
            self.injector.recorder.append(Activity(LOG_REPLACEMENT))
            with self.inject_fault("kill", kept_nodes[0], storage_nodes[1]):
                self.wait_for_recovery(is_during_faults=True)
            self.wait_until(is_redundant, "the killed nodes have returned")
            # After 10 s, the reconciler no longer counts their absence toward a replacement.
            self.sleep_between(15, 16)

    def change_placement(self, subcommand: str, nodes: list[Node]) -> None:
        """Injects faults while the command runs, and repeats it if it fails or is killed."""
        print_event(f"{subcommand} {[node.name for node in nodes]}")
        change = MembershipChange(
            self.cluster.local, subcommand, [*(node.name for node in nodes), "--drain-timeout=5s"]
        )
        change.start_command()
        self.sleep_between(0, 2.5)
        if self.random.random() < 0.3:
            change.kill_command()
        self.combine_faults(self.random.choice(nodes))
        self.wait_until(change.poll_and_retry, f"{subcommand} succeeds")
        self.injector.recorder.append(Activity(PLACEMENT_CHANGE))

    def stall_scan_nodes(self) -> None:
        """Scan nodes still get queries, but none of the WAL that their snapshots need."""
        with ExitStack() as stack:
            for node in self.cluster.list_nodes("scan"):
                stack.enter_context(self.inject_fault("partition_from_log", node))
            self.sleep_between(2, 4)

    def lose_all_caches(self) -> None:
        with self.inject_fault("empty_disk", *self.cluster.list_nodes(*CACHE_ROLES)):
            self.sleep_between(0, 1)

    def lose_power_everywhere(self) -> None:
        with self.inject_fault("power_loss", *self.cluster.nodes.values()):
            self.sleep_between(0, 1)
