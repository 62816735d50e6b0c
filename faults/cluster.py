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

from faults.machines import DISK_BYTES, Disk, Host
from faults.session import Endpoint
from harness.cluster import Cluster, get_program, wait_until

# The self-join of `accounts` exceeds half of this, so the scan nodes partition it by hash.
QUERY_MEMORY_MIB = 2
# Small caches make pages come from storage nodes and files. Short intervals make flushes, imaging,
# log trimming, vacuum and GC run many times in a few minutes.
CLUSTER_OPTIONS = [
    "--standby-writers=1",
    "--readers=1",
    "--config=test_store.gateway_failure_rate=0.03",
    "--config=shard_map.blocks_per_stripe=64",
    "--config=log.segment_bytes=1048576",
    "--config=log.tail_bytes=1048576",
    "--config=storage.flush_interval=1s",
    "--config=storage.page_cache_mib=4",
    "--config=storage.target_log_file_count=4",
    "--config=scan.worker_threads=2",
    f"--config=scan.query_memory_mib={QUERY_MEMORY_MIB}",
    "--config=scan.table_memory_mib=256",
    "--set=max_connections=300",
    # Two extents exercise the cache, and leave most page reads to storage.
    "--set=lakeshared.disk_cache_size=4MB",
    "--set=temp_buffers=800kB",
    "--set=autovacuum_naptime=3s",
    "--set=client_connection_check_interval=1s",
]
SHORT_REPAIR_DELAY_OPTION = "--config=repair.delay=15s"
# Each has two members and one spare node. The log has a spare node too.
SHARDED_ROLES = ("storage", "scan")
SPARE_NODE_ENTRY = """
[[nodes]]
name = "{name}"
role = "{role}"
address = "127.0.0.1:{port}"
metrics_address = "127.0.0.1:{metrics_port}"
"""
FIRST_SPARE_PORT = 17000
LARGE_SHARD_COUNT = 16
# These evict columns all the time. The other scan node keeps them, and so its cached aggregates.
EVICTING_NODES = ("scan2", "scan3")
# The roles whose disks hold nothing durable.
CACHE_ROLES = ("writer", "reader", "storage", "scan")
CRASH_PATTERN = re.compile(r"panicked at|terminated by signal (4|7|8|11)\b|TRAP:")


class Node:
    def __init__(self, cluster: Cluster, name: str, role: str, index: int, disk_bytes: int) -> None:
        self.name = name
        self.role = role
        self.program = get_program("lakeshared")
        self.config_path = cluster.config_path
        self.log_path = cluster.directory / "logs" / f"{name}.log"
        self.host = Host(name, index)
        self.disk = Disk(cluster.directory / "nodes" / name, disk_bytes)
        self.process: subprocess.Popen[bytes] | None = None
        self.log_collector: subprocess.Popen[bytes] | None = None

    def start_log_collector(self) -> None:
        """Later processes of the node write to a pipe, which `cat` copies to the log file."""
        with self.log_path.open("ab") as log_file:
            self.log_collector = subprocess.Popen(
                ["cat"], stdin=subprocess.PIPE, stdout=log_file, start_new_session=True
            )

    def start(self) -> None:
        command = ["nsenter", f"--net={self.host.namespace_path}", self.program]
        command += ["node", self.name, f"--config={self.config_path}"]
        command += [f"--data-dir={self.disk.directory}"]
        with self.log_path.open("ab") as log_file:
            output = self.log_collector.stdin if self.log_collector else log_file
            self.process = subprocess.Popen(
                command, stdout=output, stderr=output, start_new_session=True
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
    def __init__(
        self,
        directory: Path,
        shared_buffers: str,
        log_node_count: int,
        placement: str,
        repairs_itself: bool,
        extra_options: list[str],
        extra_node_count: int = 0,
        has_log_collectors: bool = False,
        store_disk_bytes: int = DISK_BYTES,
        has_spare_log_node: bool = True,
    ) -> None:
        """The extra nodes are spares. A quarter are storage nodes, and the rest scan nodes."""
        self.local = Cluster(directory)
        self.local.start(
            *CLUSTER_OPTIONS,
            *extra_options,
            f"--set=shared_buffers={shared_buffers}",
            f"--log-nodes={log_node_count}",
            f"--config=scan.placement={placement}",
            f"--config=repair.enabled={str(repairs_itself).lower()}",
            *([f"--config=shard_map.shard_count={LARGE_SHARD_COUNT}"] if extra_node_count else []),
        )
        self.local.stop()
        config_text = self.local.config_path.read_text()
        spare_roles = {f"{role}3": role for role in SHARDED_ROLES}
        if has_spare_log_node:
            spare_roles[f"log{log_node_count + 1}"] = "log"
        for index in range(extra_node_count):
            role = "scan" if index % 4 else "storage"
            spare_roles[f"{role}{index + 4}"] = role
        for index, (name, role) in enumerate(spare_roles.items()):
            port_number = FIRST_SPARE_PORT + 2 * index
            config_text += SPARE_NODE_ENTRY.format(
                name=name, role=role, port=port_number, metrics_port=port_number + 1
            )
            (directory / "nodes" / name).mkdir()
        self.nodes: dict[str, Node] = {}
        self.endpoints: dict[str, list[Endpoint]] = {"writer": [], "reader": [], "proxy": []}
        for index, entry in enumerate(tomllib.loads(config_text)["nodes"]):
            disk_bytes = store_disk_bytes if entry["name"] == "store" else DISK_BYTES
            node = Node(self.local, entry["name"], entry["role"], index, disk_bytes)
            self.nodes[node.name] = node
            addresses = [entry[key] for key in ("address", "reader_address") if key in entry]
            for address in (*addresses, entry["metrics_address"]):
                moved_address = address.replace("127.0.0.1", node.host.address)
                config_text = config_text.replace(address, moved_address)
            # A proxy has two endpoints: that of the writer, then that of the readers.
            for address in addresses if node.role in self.endpoints else []:
                port = address.rpartition(":")[2]
                dsn = make_conninfo(
                    self.local.dsn, host=node.host.address, port=port, target_session_attrs="any"
                )
                self.endpoints[node.role].append(Endpoint(node.name, dsn))
        self.local.config_path.write_text(config_text)
        self.spare_nodes = [self.nodes[name] for name in spare_roles]
        self.limit_table_memory(config_text)
        for node in self.nodes.values():
            if has_log_collectors and node.role == "writer":
                node.start_log_collector()
            node.start()

    def limit_table_memory(self, config_text: str) -> None:
        config_text, match_count = re.subn(
            r"(?m)^table_memory_mib = \d+$", "table_memory_mib = 1", config_text
        )
        if match_count != 1:
            raise ValueError(f"cluster.toml has {match_count} table_memory_mib keys, expected 1")
        config_path = self.local.directory / "evicting.toml"
        config_path.write_text(config_text)
        for name in EVICTING_NODES:
            self.nodes[name].config_path = config_path

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role in roles]

    def list_members(self, role: str) -> list[Node]:
        return [node for node in self.list_nodes(role) if node not in self.spare_nodes]

    def take_spare_nodes(self, *roles: str) -> list[Node]:
        nodes = [node for node in self.spare_nodes if node.role in roles]
        self.spare_nodes = [node for node in self.spare_nodes if node not in nodes]
        return nodes

    def get_reports(self, role: str) -> list[dict[str, Any]]:
        return [item for item in self.local.get_node_reports().values() if item["role"] == role]
