"""An operator who keeps snapshots, a branch and backups, and doubles the shard count."""

import itertools
import random
import re
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from faults import schema
from faults.clients import ClientOptions, Progress, ReadClient
from faults.final_state import connect_to_writer
from faults.history import Activity, Copy, Incident, Read, Recorder
from faults.injector import Injector, print_event
from faults.rules import RECOVERY_TIMEOUT
from faults.session import Endpoint, Session, SessionError, StatementError
from harness.cluster import Cluster, parse_lsn, run_program

# Archives hold the history between the two durations.
ARCHIVE_OPTIONS = ["--config=storage.manifest_window=2s", "--retention=3s"]
# With the default, a killed command would stop garbage collection for the rest of the run.
PIN_LIFETIME_LINE = 'command_pin_lifetime = "5s"'
DOUBLING = "doubled shard count"
DOUBLED_SHARD_COUNT = 8
MAX_DOUBLING_DELAY = 90
MAX_SNAPSHOT_COUNT = 3
MAX_BRANCH_COUNT = 2
# Under faults, a command or a read is abandoned after this many seconds.
OPERATION_TIMEOUT = 20
KILL_PROBABILITY = 0.2
# The oldest of them is at about the end of retention.
RECENT_LSN_COUNT = 3
COPY_OPTIONS = ["--log-nodes=1", "--storage-nodes=1", "--scan-nodes=1", "--base-port=18000"]
LSN_PATTERN = re.compile(r"LSN ([0-9A-F]+/[0-9A-F]+)")


def find_lsn(output: str) -> int:
    return parse_lsn(LSN_PATTERN.findall(output)[0])


class Operator:
    """Each read of a copy is an ordinary `Read` at its LSN, which all rules check."""

    def __init__(
        self, injector: Injector, seed: int, progress: Progress, history_directory: Path
    ) -> None:
        self.injector = injector
        self.config_path = injector.cluster.local.config_path
        [self.reader] = injector.cluster.endpoints["reader"]
        self.directory = history_directory.parent
        self.random = random.Random(f"{seed} operator")
        self.seed = seed
        self.kill_generators: dict[str, random.Random] = {}
        self.doubling_delay = self.random.uniform(0, MAX_DOUBLING_DELAY)
        self.progress = progress
        self.client = ReadClient(ClientOptions("operator", [], 0, 0), seed, progress, ())
        self.recorder = Recorder(history_directory, "operator")
        self.numbers = itertools.count()
        self.recent_lsns: deque[int] = deque(maxlen=RECENT_LSN_COUNT)
        self.snapshots: list[Copy] = []
        self.branches: list[Copy] = []
        self.backup: Copy | None = None
        self.has_faults = False
        self.backup_path = self.directory / "backup.toml"
        text = self.config_path.read_text()
        self.backup_path.write_text(text.replace('prefix = ""', 'prefix = "copy"'))
        self.short_pin_config_path = self.config_path.with_name("short-pin.toml")
        self.short_pin_config_path.write_text(
            re.sub("command_pin_lifetime = .*", PIN_LIFETIME_LINE, text)
        )

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        """One copy of each kind precedes the faults. The doubling has to succeed after them."""
        self.create_snapshot()
        self.create_branch(f"--to-snapshot={self.snapshots[0].name}")
        self.create_backup()
        self.has_faults = True
        stop_event = threading.Event()
        with ThreadPoolExecutor(2) as executor:
            tasks = [self.manage_copies, self.repeat_doubling]
            futures = [executor.submit(task, stop_event) for task in tasks]
            try:
                yield
            finally:
                stop_event.set()
            for future in futures:
                future.result()
        self.has_faults = False
        if self.double_shards():
            self.recorder.append(Activity(DOUBLING))
        else:
            self.recorder.append(Incident(time.monotonic(), "set-shard-count did not succeed"))

    def run_command(self, *arguments: object) -> str | None:
        """Returns None after a failure. During the faults, the command is sometimes killed."""
        timeout: float = OPERATION_TIMEOUT if self.has_faults else RECOVERY_TIMEOUT
        # Only one thread at a time runs a given subcommand, so the seed fixes its kills.
        name = f"{self.seed} {arguments[0]} {arguments[1] == 'delete'}"
        generator = self.kill_generators.setdefault(name, random.Random(name))
        if self.has_faults and generator.random() < KILL_PROBABILITY:
            timeout = generator.uniform(0, 4)
        try:
            output = run_program(
                "lakeshared", *arguments, f"--config={self.get_config_path()}", timeout=timeout
            )
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print_event(f"{arguments} failed: {error}")
            return None
        print_event(f"{arguments} succeeded")
        return output

    def get_config_path(self) -> Path:
        return self.short_pin_config_path if self.has_faults else self.config_path

    def double_shards(self) -> bool:
        arguments = ["set-shard-count", DOUBLED_SHARD_COUNT, "--drain-timeout=5s"]
        return self.run_command(*arguments) is not None

    def repeat_doubling(self, stop_event: threading.Event) -> None:
        stop_event.wait(self.doubling_delay)
        while not stop_event.wait(1) and not self.double_shards():
            pass

    def manage_copies(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(self.random.uniform(0, 2)):
            if lsn := self.progress.latest_writer_lsn.value:
                self.recent_lsns.append(lsn)
                self.random.choice(
                    [self.create_backup, self.replace_snapshot, self.replace_snapshot]
                )()
            if self.snapshots:
                self.read_copy(self.random.choice(self.snapshots), self.reader)

    def replace_snapshot(self) -> None:
        """A copy of the oldest snapshot races with its deletion, and a past LSN with its expiry."""
        if len(self.snapshots) < MAX_SNAPSHOT_COUNT:
            lsn = self.random.choice(self.recent_lsns)
            target = f"--to-lsn={lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"
            self.create_snapshot(*self.random.choice([[], [target]]))
            return
        source = self.snapshots.pop(0)
        source.is_kept = False
        self.recorder.append(source)
        delay = self.random.uniform(0, 5)

        def delete_source() -> None:
            time.sleep(delay)
            if self.run_command("snapshot", "delete", source.name) is not None:
                source.deleted_at = time.monotonic()

        with ThreadPoolExecutor(1) as executor:
            deletion = executor.submit(delete_source)
            needs_branch = len(self.branches) < MAX_BRANCH_COUNT and self.random.random() < 0.5
            create_copy = self.create_branch if needs_branch else self.create_snapshot
            create_copy(f"--to-snapshot={source.name}")
            deletion.result()
        self.recorder.append(source)
        self.read_copy(source, self.reader)

    def create_snapshot(self, *target: str) -> None:
        name, invoked_at = f"snapshot-{next(self.numbers)}", time.monotonic()
        if output := self.run_command("snapshot", "create", name, *target):
            copy = Copy("snapshot", name, find_lsn(output), 0 if target else invoked_at)
            self.snapshots.append(copy)
            self.recorder.append(copy)

    def create_backup(self) -> None:
        invoked_at = time.monotonic()
        if output := self.run_command("backup", f"--to={self.backup_path}"):
            self.backup = Copy("backup", "backup", find_lsn(output), invoked_at)
            self.recorder.append(self.backup)

    def create_branch(self, target: str) -> None:
        """The branch then stays stopped, while its parent collects garbage."""
        name = f"branch-{next(self.numbers)}"
        options = [f"--branch={self.get_config_path()}", f"--branch-name={name}", target]
        try:
            with self.run_cluster(name, *options) as (output, endpoint):
                self.branches.append(branch := Copy("branch", name, find_lsn(output), 0))
                self.recorder.append(branch)
                self.read_copy(branch, endpoint)
        except RuntimeError as error:
            print_event(f"{name} failed: {error}")
            if all(branch.name != name for branch in self.branches):
                self.run_command("branch", "delete", name, "--force")

    @contextmanager
    def run_cluster(self, name: str, *options: str) -> Iterator[tuple[str, Endpoint]]:
        """Yields the output of `local up`, and the writer. It ends with the loss of all caches."""
        cluster = Cluster(self.directory / name)
        try:
            output = cluster.run_local_command("up", *COPY_OPTIONS, *options)
            yield output, Endpoint(name, cluster.get_status()["writer_dsn"])
            nodes = cluster.list_nodes("writer", "storage", "scan")
            cluster.kill_nodes(*(node.name for node in nodes), empty_disks=True)
        finally:
            cluster.stop()

    def read_copy(self, copy: Copy, endpoint: Endpoint, timeout: float = OPERATION_TIMEOUT) -> None:
        account_ids = sorted({self.client.choose_account() for _ in range(8)})
        with suppress(SessionError, StatementError), closing(Session(endpoint, timeout)) as session:
            if copy.kind == "snapshot":
                session.execute(f"SET lakeshared.as_of = '{copy.name}'")
            for path in schema.COPY_PATHS:
                read = Read(copy.name, path, copy.requested_at, time.monotonic(), account_ids)
                read.server, read.as_of, read.copy_kind = endpoint.server, copy.lsn, copy.kind
                self.client.run_read(self.recorder, session, read)
                if copy.kind != "snapshot":
                    # The cluster has its own WAL, which changes none of the tables.
                    read.lsn = copy.lsn
                    self.recorder.append(read)

    def read_final_copies(self) -> None:
        for snapshot in self.snapshots:
            connect_to_writer([self.reader]).close()
            self.read_copy(snapshot, self.reader, RECOVERY_TIMEOUT)
        for branch in self.branches:
            with self.run_cluster(branch.name) as (_, endpoint):
                self.read_copy(branch, endpoint, RECOVERY_TIMEOUT)
        if self.backup:
            options = [f"--restore={self.backup_path}", "--store-latency-ms=0..2"]
            with self.run_cluster("restored", *options) as (output, endpoint):
                # A killed command can have completed a later backup.
                self.backup.lsn = find_lsn(output)
                self.read_copy(self.backup, endpoint, RECOVERY_TIMEOUT)
