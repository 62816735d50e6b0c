"""The kinds of faults. Each is a context that injects the fault on entry and ends it on exit."""

import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

from faults.cluster import IsolatedCluster, Node
from faults.history import Fault, Incident, Recorder
from faults.machines import run_command, set_links_dropped

PARTITION_KINDS = ("partition", "partition_inbound", "partition_outbound", "partition_partial")
COMMON_KINDS = ("kill", "terminate", "pause", "power_loss", "full_disk", *PARTITION_KINDS)
DISK_LOSS_KINDS = ("empty_disk", "rolled_back_disk", "initial_disk", "corrupt_files")
SERVER_KINDS = ("partial_pause", "partition_from_log")
STORE_KINDS = ("failing_uploads", "blocked_uploads")
KINDS_BY_ROLE = {
    "store": (*COMMON_KINDS, *STORE_KINDS),
    **dict.fromkeys(("writer", "reader"), (*COMMON_KINDS, *DISK_LOSS_KINDS, *SERVER_KINDS)),
    **dict.fromkeys(("log", "storage", "scan"), (*COMMON_KINDS, *DISK_LOSS_KINDS)),
}
FLIPPED_BITS_PER_FILE = 4
# Other faults go on once a writer has postponed its stop for this many seconds.
POSTPONED_STOP_SECONDS = 15


def flip_bits(path: Path, generator: random.Random) -> None:
    try:
        with path.open("r+b", buffering=0) as file:
            size = file.seek(0, 2)
            for _ in range(FLIPPED_BITS_PER_FILE if size else 0):
                offset = file.seek(generator.randrange(size))
                if byte := file.read(1):
                    file.seek(offset)
                    file.write(bytes([byte[0] ^ 1 << generator.randrange(8)]))
    except FileNotFoundError:
        pass  # The node has deleted the file.


class Injector:
    def __init__(
        self,
        cluster: IsolatedCluster,
        recorder: Recorder,
        seed: int,
        has_unlogged_tables: bool = False,
    ) -> None:
        self.has_unlogged_tables = has_unlogged_tables
        self.active_fault_count = 0
        # Each stack restarts its writer once the process has exited.
        self.postponed_stops: dict[subprocess.Popen[bytes], ExitStack] = {}
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(f"{seed} injector")
        self.scenario = ""
        self.remount_lock = threading.Lock()  # Held while a power loss unmounts a disk.

    def inject_fault(self, kind: str, *nodes: Node) -> AbstractContextManager[None]:
        """Only `kill`, `power_loss` and `empty_disk` take more than one node."""
        node = nodes[0]
        match kind:
            case "kill" | "power_loss" | "empty_disk" | "initial_disk":
                return self.crash_nodes(kind, *nodes)
            case "terminate" if self.can_postpone_stop(node):
                return self.terminate_writer_during_faults(node)
            case "terminate":
                return self.terminate_node(node)
            case "partial_pause":
                return self.pause_some_processes(node)
            case "pause":
                return self.pause_node(node)
            case "rolled_back_disk":
                return self.roll_back_disk(node)
            case "full_disk":
                return self.fill_disk(node)
            case "hung_disk":
                return self.freeze_disk(node)
            case "blocked_logger":
                return self.block_logger(node)
            case "corrupt_files":
                return self.corrupt_files(node)
            case "failing_uploads":
                return self.set_store_faults(kind, '{"failure_rate": 0.5}')
            case "blocked_uploads":
                return self.set_store_faults(kind, '{"block_uploads": true}')
        peers = [peer for peer in self.cluster.nodes.values() if peer is not node]
        if kind == "partition_partial":
            peers = self.random.sample(peers, self.random.randint(1, len(peers) - 1))
        elif kind == "partition_from_log":
            peers = self.cluster.list_nodes("log")
        elif kind == "partition_from_store":
            peers = self.cluster.list_nodes("store")
        return self.partition_node(kind, node, peers)

    @contextmanager
    def record_fault(self, kind: str, *nodes: Node, are_stopped: bool = False) -> Iterator[Fault]:
        names = [node.name for node in nodes]
        fault = Fault(kind, names, time.monotonic(), scenario=self.scenario)
        fault.stopped_nodes = names if are_stopped else []
        print_event(f"start {kind} {names}")
        self.active_fault_count += 1
        try:
            yield fault
        finally:
            self.active_fault_count -= 1
            fault.ended_at = time.monotonic()
            self.recorder.append(fault)
            print_event(f"end {kind} {names}")

    def restart_exited_nodes(self) -> None:
        for process in list(self.postponed_stops):
            if process.poll() is not None:
                self.postponed_stops.pop(process).close()
        for node in self.cluster.nodes.values():
            if node.get_exit_code() is not None:
                self.kill_node(node)
                node.start()

    def kill_node(self, node: Node) -> None:
        self.check_exit_code(node)
        node.kill()

    def check_exit_code(self, node: Node) -> None:
        if (exit_code := node.get_exit_code()) is not None:
            print_event(description := f"{node.name} exited with {exit_code}")
            self.recorder.append(Incident(time.monotonic(), description))

    @contextmanager
    def crash_nodes(self, kind: str, *nodes: Node) -> Iterator[None]:
        for node in nodes:
            self.check_exit_code(node)
            if kind != "kill":
                node.pause()  # The machine fails, so no process reacts to the end of another.
        for node in nodes:
            node.kill(includes_children=kind != "kill")
        with self.record_fault(kind, *nodes, are_stopped=True):
            for node in nodes:
                if kind == "power_loss":
                    with self.remount_lock:
                        node.disk.discard_unsynced_writes()
                elif kind == "empty_disk":
                    node.disk.replace_contents(None)
                elif kind == "initial_disk":
                    node.disk.replace_contents(node.disk.get_copy_path("initial"))
            yield
        for node in nodes:
            node.start()

    @contextmanager
    def terminate_node(self, node: Node) -> Iterator[None]:
        """For the active writer, this is a planned switchover."""
        self.check_exit_code(node)
        node.terminate()
        with self.record_fault("terminate", node, are_stopped=True):
            yield
        node.start()

    def can_postpone_stop(self, node: Node) -> bool:
        return node.role == "writer" and self.has_unlogged_tables and self.active_fault_count > 0

    @contextmanager
    def terminate_writer_during_faults(self, node: Node) -> Iterator[None]:
        """The stop can wait for the object store or the log, and so outlast this context."""
        self.check_exit_code(node)
        process, node.process = node.process, None
        assert process is not None
        stack = ExitStack()
        stack.callback(node.start)
        stack.enter_context(self.record_fault("terminate", node, are_stopped=True))
        stack.callback(node.kill)
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(POSTPONED_STOP_SECONDS)
        yield
        if process.poll() is None:
            self.postponed_stops[process] = stack
        else:
            stack.close()

    @contextmanager
    def freeze_disk(self, node: Node) -> Iterator[None]:
        """Each write blocks, and not even SIGKILL ends its process."""
        run_command("fsfreeze", "--freeze", node.disk.directory)
        try:
            with self.record_fault("hung_disk", node):
                yield
        finally:
            run_command("fsfreeze", "--unfreeze", node.disk.directory)

    @contextmanager
    def block_logger(self, node: Node) -> Iterator[None]:
        """Pauses the node's log collector, and fills its pipe."""
        assert node.log_collector is not None
        node.log_collector.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.log_collector.pid, os.WSTOPPED)
        pipe = os.open(f"/proc/{node.log_collector.pid}/fd/0", os.O_WRONLY | os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n")
        os.close(pipe)
        with self.record_fault("blocked_logger", node):
            yield
        node.log_collector.send_signal(signal.SIGCONT)

    @contextmanager
    def pause_some_processes(self, node: Node) -> Iterator[None]:
        """Backends can then outlive the lease, or the lease can outlive stalled backends."""
        generator = random.Random(self.random.random())
        pids = [pid for pid in sorted(node.host.list_processes()) if generator.random() < 0.5]
        node.send_signal(signal.SIGSTOP, pids)
        with self.record_fault("partial_pause", node):
            yield
        node.resume()

    @contextmanager
    def pause_node(self, node: Node) -> Iterator[None]:
        node.pause()
        with self.record_fault("pause", node, are_stopped=True):
            yield
        node.resume()

    @contextmanager
    def partition_node(self, kind: str, node: Node, peers: list[Node]) -> Iterator[None]:
        links = [(node, peer) for peer in peers if kind != "partition_inbound"]
        links += [(peer, node) for peer in peers if kind != "partition_outbound"]
        host_links = [(sender.host, receiver.host) for sender, receiver in links]
        set_links_dropped(host_links, True)
        with self.record_fault(kind, node) as fault:
            fault.dropped_links = [[sender.name, receiver.name] for sender, receiver in links]
            yield
        set_links_dropped(host_links, False)

    @contextmanager
    def roll_back_disk(self, node: Node) -> Iterator[None]:
        """The node keeps running, and at the end restarts with its disk from the beginning."""
        node.pause()
        copy_path = node.disk.save_contents("recent")
        node.resume()
        with self.record_fault("rolled_back_disk", node):
            yield
            self.kill_node(node)
            node.disk.replace_contents(copy_path)
        node.start()

    @contextmanager
    def fill_disk(self, node: Node) -> Iterator[None]:
        """Also takes the space that the node frees meanwhile."""
        stop_event = threading.Event()

        def keep_disk_full() -> None:
            while not stop_event.wait(0.02):
                node.disk.allocate_free_space()

        node.disk.allocate_free_space()
        thread = threading.Thread(target=keep_disk_full, daemon=True)
        thread.start()
        with self.record_fault("full_disk", node):
            yield
        stop_event.set()
        thread.join()
        node.disk.remove_file(node.disk.filler_path)

    @contextmanager
    def corrupt_files(self, node: Node) -> Iterator[None]:
        """Flips bits in about half of the files, and restarts the node at the end."""
        # The files of a running PostgreSQL server have no checksums.
        is_stopped = node.role in ("writer", "reader")
        if is_stopped:
            self.kill_node(node)
        generator = random.Random(self.random.random())
        for path in sorted(node.disk.directory.rglob("*")):
            if path.is_file() and not path.is_symlink() and generator.random() < 0.5:
                flip_bits(path, generator)
        with self.record_fault("corrupt_files", node, are_stopped=is_stopped):
            yield
        self.kill_node(node)
        node.start()

    @contextmanager
    def set_store_faults(self, kind: str, overrides: str) -> Iterator[None]:
        store = self.cluster.nodes["store"]
        path = store.disk.directory / "faults.json"
        path.with_suffix(".new").write_text(overrides)
        path.with_suffix(".new").replace(path)
        with self.record_fault(kind, store):
            yield
        store.disk.remove_file(path)


def print_event(message: str) -> None:
    """Prints the clock of the node logs beside the clock of the history."""
    wall_time = time.time()
    clock = time.strftime("%H:%M:%S", time.gmtime(wall_time)) + f"{wall_time % 1:.3f}"[1:]
    print(f"{clock} {time.monotonic():.3f} {message}", flush=True)
