"""A cluster that is deployed as on separate hosts, each of which is an address in 127.0.0.0/8."""

import json
import os
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psycopg

from harness.cluster import (
    Connection,
    get_program,
    list_process_tree,
    reserve_port_range,
    run_program,
    wait_until,
    watch_processes,
)

INIT_OPTIONS = [
    "--shards=4",
    "--option=shard_map.blocks_per_stripe=64",
    "--option=storage.flush_interval=2s",
    "--option=scan.worker_threads=2",
    "--set=shared_buffers=16MB",
    "--set=lakeshared.disk_cache_size=0",
]
ZONES = "abc"


class Deployment:
    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.port = port
        self.host_count = 0
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def allocate_address(self) -> str:
        """Nodes use TLS on every address but 127.0.0.1."""
        self.host_count += 1
        return f"127.0.1.{self.host_count}:{self.port}"

    def run_command(self, *arguments: object) -> str:
        return run_program("lakeshared", *arguments, "--config", self.config_path)

    def write_config(self, *options: object, **node_counts: int) -> None:
        counts = {"writer": 1, "log": 1, "storage": 1, "scan": 1} | node_counts
        hosts = [
            f"--{role}={self.allocate_address()}@{ZONES[index % len(ZONES)]}"
            for role, count in counts.items()
            for index in range(count)
        ]
        self.run_command("init", *INIT_OPTIONS, *hosts, *options)

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def get_address(self, name: str) -> tuple[str, int]:
        [node] = [node for node in self.read_config()["nodes"] if node["name"] == name]
        host, _, port = node["address"].rpartition(":")
        return host, int(port)

    def append_node(self, name: str, role: str) -> None:
        entry = f'name = "{name}"\nrole = "{role}"\naddress = "{self.allocate_address()}"\n'
        with self.config_path.open("a") as config_file:
            config_file.write(f"\n[[nodes]]\n{entry}")

    def start_node(self, name: str, program: str | None = None) -> None:
        """`program` selects the `lakeshared` command of another release tree."""
        command = [program or get_program("lakeshared"), "node", name]
        command.append(f"--config={self.config_path}")
        command.append(f"--data-dir={self.directory / name}")
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def run_join_command(self, name: str, role: str, *options: str) -> subprocess.Popen[bytes]:
        """Starts a node on a new host, which has no configuration file."""
        config = self.read_config()
        store, secret_path = config["object_store"], self.directory / f"{name}.secret"
        secret_path.write_text(config["cluster_secret"] + "\n")
        command = [get_program("lakeshared"), "join", f"--name={name}", f"--role={role}"]
        command += [f"--{key}={store[key]}" for key in ("endpoint", "region", "bucket", "prefix")]
        command += [f"--secret-file={secret_path}", f"--address={self.allocate_address()}"]
        command += [f"--data-dir={self.directory / name}", *options]
        environment = os.environ | {
            "AWS_ACCESS_KEY_ID": store["access_key_id"],
            "AWS_SECRET_ACCESS_KEY": store["secret_access_key"],
        }
        environment.pop("AWS_SESSION_TOKEN", None)
        with (self.directory / f"{name}.log").open("ab") as log_file:
            process = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)
        self.processes[name] = process
        return process

    def kill_nodes(self, *names: str) -> None:
        pids = [pid for name in names for pid in list_process_tree(self.processes[name].pid)]
        have_exited = watch_processes(pids)
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()
        wait_until(have_exited, f"the processes of {names} have exited")

    def stop_node(self, name: str) -> None:
        process = self.processes.pop(name)
        # A scan node's function processes outlive it, and then remove files of its data directory.
        is_running = process.poll() is None
        have_exited = watch_processes(list_process_tree(process.pid) if is_running else [])
        process.terminate()
        process.wait()
        wait_until(have_exited, f"the processes of {name} have exited")

    def start_all_nodes(self) -> None:
        """Starts the nodes that do not run, and waits until the writer and the readers answer."""
        for node in self.read_config()["nodes"]:
            if node["name"] not in self.processes:
                self.start_node(node["name"])

        def is_ready() -> bool:
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{name} exited: {self.read_log(name)}")
            with suppress(psycopg.OperationalError), self.connect(), self.connect("--reader"):
                return True
            return False

        wait_until(is_ready, "the cluster takes queries")

    def connect(self, *dsn_options: str, **parameters: Any) -> Connection:
        dsn = self.run_command("dsn", *dsn_options)
        return psycopg.connect(dsn, autocommit=True, **parameters)

    def get_node_reports(self) -> dict[str, dict[str, Any]]:
        reports = json.loads(self.run_command("status", "--json"))
        return {report["name"]: report for report in reports}

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")


@contextmanager
def prepare_deployment() -> Iterator[Deployment]:
    """Yields a deployment without a configuration, and stops its nodes afterwards."""
    with (
        reserve_port_range() as port,
        tempfile.TemporaryDirectory(prefix="lakeshared-") as directory,
    ):
        deployment = Deployment(Path(directory), port)
        try:
            yield deployment
        finally:
            for name in reversed(list(deployment.processes)):
                deployment.stop_node(name)


@contextmanager
def run_deployment(*options: object, **node_counts: int) -> Iterator[Deployment]:
    """Runs a cluster on the test store."""
    with prepare_deployment() as deployment:
        store_option = f"--test-store={deployment.allocate_address()}"
        deployment.write_config(store_option, *options, **node_counts)
        deployment.start_node("store")
        deployment.run_command("create")
        deployment.start_all_nodes()
        yield deployment
