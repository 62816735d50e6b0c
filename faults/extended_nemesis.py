"""The scenarios of `--extended` and `--upgrade`."""

import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import harness.cluster
from faults import schema
from faults.clients import ClientOptions, Progress, ReadClient
from faults.cluster import SHARDED_ROLES, Node
from faults.feature_rules import SWITCHOVER_SCENARIO
from faults.final_state import connect_to_writer
from faults.history import Activity, Read
from faults.injector import COMMON_KINDS, Injector, print_event
from faults.membership import MembershipChange
from faults.nemesis import Nemesis, shuffle_repeatedly
from faults.session import Session, SessionError, StatementError

EXTENDED_SCENARIOS = [SWITCHOVER_SCENARIO, "fail_proxy", "delete_reader_pin"]
# It takes over ten minutes, and so runs only if `--scenarios` names it.
PIN_LIFETIME_SCENARIO = "outlast_reader_pin"
PIN_LIFETIME = 600
# The pin keeps every upload until it expires.
PIN_STORE_BYTES = 16 << 30
# It too runs only if `--scenarios` names it.
STOP_SCENARIO = "stop_writer_in_store_outage"
ROLLED_BACK_NODE_COUNT = 3
UPGRADE = "finalized upgrade"


class ExtendedNemesis(Nemesis):
    def __init__(self, injector: Injector, progress: Progress, seed: int) -> None:
        super().__init__(injector, progress, seed)
        self.client = ReadClient(ClientOptions("nemesis", [], 0, 0), seed, progress, ())
        kinds = ["partition", "pause", "partition_from_store"]
        self.reader_kinds = shuffle_repeatedly(kinds, self.random)
        self.upgrade_steps: deque[Callable[[], None]] = deque()

    def run_scenarios(self, names: list[str], scenario_count: int) -> None:
        super().run_scenarios(names, scenario_count)
        while self.upgrade_steps:
            self.run_scenario("combine_faults")

    def run_scenario(self, name: str) -> None:
        """A step of the upgrade follows each scenario, so most faults meet mixed releases."""
        super().run_scenario(name)
        if self.upgrade_steps:
            super().run_scenario("run_upgrade_step")

    def plan_upgrade(self, next_release: Path) -> None:
        nodes = self.random.sample(list(self.cluster.nodes.values()), len(self.cluster.nodes))
        rolled_back_nodes = self.random.sample(nodes, ROLLED_BACK_NODE_COUNT)
        next_program = str(next_release / "bin/lakeshared")
        changes = [(node, next_program) for node in nodes]
        changes += [(node, node.program) for node in rolled_back_nodes]
        changes += [(node, next_program) for node in rolled_back_nodes]
        self.upgrade_steps.extend(partial(self.install_release, *change) for change in changes)
        self.upgrade_steps.append(partial(self.finalize_upgrade, next_release))

    def run_upgrade_step(self) -> None:
        self.upgrade_steps.popleft()()

    def install_release(self, node: Node, program: str) -> None:
        print_event(f"{node.name} restarts with {program}")
        node.program = program
        self.combine_faults(node, target_kinds=["terminate", "terminate", "kill", "power_loss"])

    def finalize_upgrade(self, next_release: Path) -> None:
        harness.cluster.DIST_DIRECTORY = next_release  # For all later commands.
        command = MembershipChange(self.cluster.local, "finalize-upgrade", [])
        self.combine_faults(start_operation=command.start_command)
        self.wait_until(command.poll_and_retry, "finalize-upgrade succeeds")
        self.injector.recorder.append(Activity(UPGRADE))

    def switch_writer(self) -> None:
        """A clean stop without another fault has to keep the rows of unlogged tables."""
        self.wait_for_redundancy()
        self.wait_for_event("unlogged", time.monotonic())
        active_writer, standby_writer = self.get_writers()
        with self.inject_fault("terminate", active_writer):
            self.wait_for_event(standby_writer.name, time.monotonic())
            self.wait_for_event("unlogged", time.monotonic())

    def stop_writer_in_store_outage(self) -> None:
        """The writer has to stop once the object store accepts its unlogged table."""
        with (
            self.inject_fault("blocked_uploads", self.cluster.nodes["store"]),
            self.inject_fault("terminate", self.get_writers()[0]),
        ):
            self.sleep_between(0, 2)

    def fail_proxy(self) -> None:
        [proxy] = self.cluster.list_nodes("proxy")
        self.combine_faults(proxy, target_kinds=COMMON_KINDS)
        self.wait_for_event("proxy", time.monotonic())

    def delete_reader_pin(self) -> None:
        """Acts as a storage node's clock by which the pin has expired. The reader cannot tell."""

        def delete_pin() -> None:
            time.sleep(2)  # A renewal that was sent before the fault can still be stored.
            (self.cluster.local.bucket_directory / "pins/reader1").unlink(missing_ok=True)

        self.read_after_pin_expiry(delete_pin)

    def outlast_reader_pin(self) -> None:
        self.read_after_pin_expiry(partial(time.sleep, PIN_LIFETIME))

    def read_after_pin_expiry(self, expire_pin: Callable[[], None]) -> None:
        """Garbage collection has to resume. The reader's old snapshots may fail, but not differ."""
        [reader] = self.cluster.list_nodes("reader")
        with ExitStack() as stack:
            snapshots = []
            for path in schema.READ_PATHS:
                endpoints = self.cluster.endpoints["reader"]
                session = stack.enter_context(closing(connect_to_writer(endpoints)))
                start_time = time.monotonic()
                account_ids = sorted({self.client.choose_account() for _ in range(8)})
                read = Read(f"nemesis/{start_time}", path, start_time, start_time, account_ids)
                read.server = reader.name
                with suppress(StatementError, SessionError):
                    # With empty catalog caches, each later read would fail before it reads a table.
                    self.client.fetch_results(session, read)
                    session.execute(
                        "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT reading;"
                        "SELECT lakeshared.snapshot_lsn()"
                    )
                    snapshots.append((session, read))
            with self.inject_fault(next(self.reader_kinds), reader):
                expire_pin()
                for _ in range(2):
                    self.wait_for_garbage_collection()
                if self.random.random() < 0.5:
                    with self.inject_fault("empty_disk", *self.cluster.list_nodes(*SHARDED_ROLES)):
                        pass
            for _ in range(2):
                for session, read in snapshots:
                    self.read_old_snapshot(session, read)
                self.wait_for_recovery()

    def read_old_snapshot(self, session: Session, template: Read) -> None:
        read = Read(**{**vars(template), "invoked_at": time.monotonic()})
        with suppress(StatementError, SessionError):
            session.execute("ROLLBACK TO reading")
            self.client.run_read(self.injector.recorder, session, read)
        print_event(f"{read.path} read after the pin's expiry: {read.outcome} {read.error!r}")
        self.injector.recorder.append(Activity(f"{read.outcome} read after the pin's expiry"))
