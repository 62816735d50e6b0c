"""A cluster whose nodes each have their own network namespace and disk."""

import contextlib
import os
import re
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from psycopg.conninfo import make_conninfo

from faults.machines import Disk, Host
from faults.session import Endpoint
from harness.cluster import Cluster, get_program, wait_until

# Small caches make pages come from storage nodes and files. Short intervals make flushes, imaging,
# log trimming, vacuum and GC run many times in a few minutes.
CLUSTER_OPTIONS = [
    "--standby-writers=1",
    "--readers=1",
    "--retention=3s",
    "--config=shard_map.blocks_per_stripe=64",
    "--config=log.segment_bytes=1048576",
    "--config=log.tail_bytes=1048576",
    "--config=storage.flush_interval=1s",
    "--config=storage.page_cache_mib=4",
    "--config=storage.target_log_file_count=4",
    "--config=scan.worker_threads=2",
    "--set=max_connections=300",
    "--set=autovacuum_naptime=3s",
    "--set=client_connection_check_interval=1s",
]
# The roles whose disks hold nothing durable.
CACHE_ROLES = ("writer", "reader", "storage", "scan")
CRASH_PATTERN = re.compile(r"panicked at|terminated by signal (4|7|8|11)\b|TRAP:")


class Node:
    def __init__(self, cluster: Cluster, name: str, role: str, index: int) -> None:
        self.name = name
        self.role = role
        self.config_path = cluster.config_path
        self.log_path = cluster.directory / "logs" / f"{name}.log"
        self.host = Host(name, index)
        self.disk = Disk(cluster.directory / "nodes" / name)
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        command = ["nsenter", f"--net={self.host.namespace_path}", get_program("lakeshared")]
        command += ["node", self.name, f"--config={self.config_path}"]
        command += [f"--data-dir={self.disk.directory}"]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, start_new_session=True
            )

    def send_signal(self, signal_number: int, pids: list[int]) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill(self, *, includes_children: bool = False) -> None:
        """Without `includes_children`, the node's own process has to take its children with it."""
        if includes_children:
            self.send_signal(signal.SIGKILL, list(self.host.list_processes()))
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None
        wait_until(lambda: not self.host.list_processes(), f"the children of {self.name} exit", 60)

    def terminate(self) -> None:
        if self.process:
            self.process.terminate()
        wait_until(lambda: not self.host.list_processes(), f"{self.name} exits after SIGTERM")
        self.kill()

    def pause(self) -> None:
        """Returns once every process of the node is stopped."""
        while pids := [pid for pid, state in self.host.list_processes().items() if state != "T"]:
            self.send_signal(signal.SIGSTOP, pids)
            time.sleep(0.002)

    def resume(self) -> None:
        # The newest processes go first, so that backends run before their supervisor can exit.
        self.send_signal(signal.SIGCONT, sorted(self.host.list_processes(), reverse=True))

    def get_exit_code(self) -> int | None:
        """Returns the exit code if the node has exited without `kill`."""
        return self.process.poll() if self.process else None

    def find_crash_messages(self) -> Iterator[str]:
        lines = self.log_path.read_text(errors="replace").splitlines()
        return (line for line in lines if CRASH_PATTERN.search(line))


class IsolatedCluster:
    def __init__(self, directory: Path, shared_buffers: str) -> None:
        self.local = Cluster(directory)
        self.local.start(*CLUSTER_OPTIONS, f"--set=shared_buffers={shared_buffers}")
        self.local.stop()
        config_text = self.local.config_path.read_text()
        self.nodes: dict[str, Node] = {}
        self.endpoints: dict[str, list[Endpoint]] = {"writer": [], "reader": []}
        for index, entry in enumerate(tomllib.loads(config_text)["nodes"]):
            node = self.nodes[entry["name"]] = Node(self.local, entry["name"], entry["role"], index)
            port = entry["address"].rpartition(":")[2]
            for address in (entry["address"], entry["metrics_address"]):
                moved_address = address.replace("127.0.0.1", node.host.address)
                config_text = config_text.replace(address, moved_address)
            if node.role in self.endpoints:
                dsn = make_conninfo(
                    self.local.dsn, host=node.host.address, port=port, target_session_attrs="any"
                )
                self.endpoints[node.role].append(Endpoint(node.name, dsn))
        self.local.config_path.write_text(config_text)
        for node in self.nodes.values():
            node.start()

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role in roles]

    def get_reports(self, role: str) -> list[dict[str, Any]]:
        return [item for item in self.local.get_node_reports().values() if item["role"] == role]
