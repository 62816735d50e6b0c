"""A local cluster, managed through the `lakeshared` command."""

import fcntl
import glob
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psycopg
from psycopg.abc import Params
from psycopg.conninfo import make_conninfo

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
DIST_DIRECTORY = Path(os.environ.get("LAKESHARED_DIST", REPOSITORY_ROOT / "dist"))

# Port ranges lie below the kernel's ephemeral ports, so outgoing connections cannot take them.
FIRST_PORT = 10000
LAST_PORT = 15400
PORTS_PER_CLUSTER = 100
PORT_RANGE_TIMEOUT_SECONDS = 300
# The error of a storage node's request ends with its cause, which is empty if it only timed out.
STATUS_TIMEOUT_PATTERN = re.compile(r"timed out|did not answer within|within \w+: *$", re.MULTILINE)
# When its retries time out, a request reports its last error, which can be an injected failure.
STORE_TIMEOUT_TEXT = "the object store did not complete a request"

Row = tuple[Any, ...]
Connection = psycopg.Connection[Row]
Result = TypeVar("Result")


def get_program(name: str) -> str:
    """Returns the path of a program in the release tree."""
    return str(DIST_DIRECTORY / "bin" / name)


def run_program(name: str, *arguments: object, timeout: float | None = None) -> str:
    """Runs a program from the release tree and returns its standard output."""
    command = [get_program(name), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    if result.returncode != 0:
        raise RuntimeError(f"{name} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(
    get_result: Callable[[], Result | None], description: str, timeout: float = 120
) -> Result:
    """Returns the first true result of `get_result`."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(0.05)
    return result


def wait_for_node_reports(config_path: Path, *names: str) -> dict[str, dict[str, Any]]:
    """Returns `lakeshared status` by node name.

    Repeats it only if its request for the placement, or to one of `names`, has timed out.
    """

    def fetch_reports() -> dict[str, dict[str, Any]] | None:
        command = [get_program("lakeshared"), "status", "--json", f"--config={config_path}"]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        if STORE_TIMEOUT_TEXT in result.stderr:
            return None
        reports = {report["name"]: report for report in json.loads(result.stdout)}
        errors = [reports[name].get("error", "") for name in names]
        return None if any(map(STATUS_TIMEOUT_PATTERN.search, errors)) else reports

    return wait_until(fetch_reports, f"the object store and the nodes {names} answer in time")


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def list_paths(directory: Path, pattern: str) -> list[Path]:
    """Unlike `Path.glob` in Python 3.11, skips a directory that is removed during the call."""
    return [directory / name for name in glob.glob(pattern, root_dir=directory)]


def list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and its descendants."""
    pids = [pid]
    for path in list_paths(Path(f"/proc/{pid}"), "task/*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for child in path.read_text().split():
                pids += list_process_tree(int(child))
    return pids


def get_process_start_time(pid: int) -> int | None:
    """Returns None if `pid` has exited. The time tells a process from a later one with its PID."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == "Z" else int(fields[19])


def watch_processes(pids: Iterable[int]) -> Callable[[], bool]:
    """Returns a test of whether all processes that now have `pids` have exited.

    It ignores a process that reuses a PID while `pids` is iterated.
    """
    now = time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK")
    start_times = {
        pid: start for pid in pids if (start := get_process_start_time(pid)) and start <= now
    }
    return lambda: all(get_process_start_time(pid) != start for pid, start in start_times.items())


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


@contextmanager
def reserve_port_range() -> Iterator[int]:
    """Yields the first of PORTS_PER_CLUSTER ports that no other caller gets meanwhile.

    Waits while concurrent tests hold every range.
    """
    deadline = time.monotonic() + PORT_RANGE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        for base_port in range(FIRST_PORT, LAST_PORT, PORTS_PER_CLUSTER):
            # Not in TMPDIR: runs with different values of it use the same ports.
            lock_path = Path("/tmp", f"lakeshared-ports-{os.getuid()}-{base_port}")
            with lock_path.open("w") as lock_file:
                try:
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    continue
                if all(map(is_port_free, range(base_port, base_port + PORTS_PER_CLUSTER))):
                    yield base_port
                    return
        time.sleep(1)
    raise RuntimeError(f"no free port range between {FIRST_PORT} and {LAST_PORT}")


def open_connection(dsn: str, dbname: str, columnar: str | None) -> Connection:
    if not dsn:
        raise ValueError("dsn is empty, so libpq would connect to its default server")
    options = f"-c lakeshared.columnar={columnar}" if columnar else None
    return psycopg.connect(dsn, dbname=dbname, options=options, autocommit=True)


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    pid: int | None
    address: str
    data_directory: Path
    metrics_address: str | None


class Cluster:
    """Nodes are named store, writer1, log1, storage1, scan1, reader1 and so on."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.bucket_directory = directory / "nodes" / "store" / "objects" / "lakeshared"
        self.dsn = ""
        self.reader_dsn = ""

    def run_local_command(self, *arguments: object) -> str:
        return run_program("lakeshared", "local", *arguments, "--data-dir", self.directory)

    def start(self, *options: object) -> None:
        """Runs `local up`, which also starts the stopped nodes of a running cluster."""
        self.run_local_command("up", *options)
        status = self.get_status()
        self.dsn, self.reader_dsn = status["writer_dsn"], status["reader_dsn"]

    def stop(self) -> None:
        if self.config_path.exists():
            self.run_local_command("down")

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_local_command("status", "--json"))
        return status

    def list_nodes(self, *roles: str) -> list[Node]:
        """Returns the nodes with one of `roles`, or all nodes."""
        return [
            Node(data_directory=Path(node.pop("data_dir")), **node)
            for node in self.get_status()["nodes"]
            if not roles or node["role"] in roles
        ]

    def get_node(self, name: str) -> Node:
        return next(node for node in self.list_nodes() if node.name == name)

    def start_node(self, name: str) -> None:
        self.run_local_command("start", name)

    @contextmanager
    def run_node_process(self, name: str, config_path: Path) -> Iterator[subprocess.Popen[bytes]]:
        """Runs a process as the node `name`, with its own configuration and an empty disk."""
        # `local stop` returns once the process has released its lock, which precedes its exit.
        for node in self.list_nodes():
            if node.name == name and node.pid is None and node.metrics_address:
                port = int(node.metrics_address.rpartition(":")[2])
                wait_until(partial(is_port_free, port), f"{name} has released port {port}")
        with (
            tempfile.TemporaryDirectory(dir=self.directory) as directory,
            (self.directory / "logs" / f"{name}.log").open("ab") as log_file,
        ):
            command = [get_program("lakeshared"), "node", name, f"--config={config_path}"]
            command.append(f"--data-dir={directory}")
            with subprocess.Popen(command, stdout=log_file, stderr=log_file) as process:
                try:
                    yield process
                finally:
                    process.kill()

    def kill_nodes(self, *names: str, empty_disks: bool = False) -> None:
        """Sends SIGKILL to all of `names` at once and waits for them and their children to exit."""
        nodes = [node for node in self.list_nodes() if node.name in names]
        if len(nodes) != len(names):
            raise ValueError(f"not all of {names} are nodes")
        pids = (pid for node in nodes if node.pid for pid in list_process_tree(node.pid))
        have_exited = watch_processes(pids)
        for node in nodes:
            if node.pid is not None:
                os.kill(node.pid, signal.SIGKILL)
        wait_until(have_exited, f"all processes of {names} have exited")
        wait_until(
            lambda: all(node.pid is None for node in self.list_nodes() if node.name in names),
            f"{names} have exited",
        )
        if empty_disks:
            for node in nodes:
                directory = node.data_directory.resolve()
                shutil.rmtree(directory)
                directory.mkdir()

    def restart_from_empty_disks(self) -> None:
        """Leaves the log nodes and the object store as the only copies of the data."""
        names = [node.name for node in self.list_nodes("writer", "reader", "storage", "scan")]
        self.kill_nodes(*names, empty_disks=True)
        self.start()

    def run_admin_command(self, *arguments: object) -> str:
        return run_program("lakeshared", *arguments, "--config", self.config_path)

    def flush(self, *, image_all_stripes: bool = False) -> int:
        """Publishes every acknowledged commit to the object store, and returns that LSN."""
        options = ["--image"] if image_all_stripes else []
        return parse_lsn(self.run_admin_command("flush", *options))

    def wait_for_deletion(self, is_deleted: Callable[[], bool], description: str) -> None:
        """Writes WAL until `is_deleted` is true."""

        def write_wal_and_check() -> bool:
            self.query("SELECT pg_logical_emit_message(true, '', '')")
            return is_deleted()

        wait_until(write_wal_and_check, description)

    def get_node_reports(self) -> dict[str, dict[str, Any]]:
        """Returns `lakeshared status` by node name. Each has `log`, `shards` or `error`."""
        reports = json.loads(self.run_admin_command("status", "--json"))
        return {report["name"]: report for report in reports}

    def wait_for_report_field(self, name: str, field: str) -> Any:
        """Returns `field` of a running node's report. Any error but a timeout fails."""
        report = wait_for_node_reports(self.config_path, name)[name]
        if field not in report:
            raise RuntimeError(f"the report of {name} lacks the field {field}: {report}")
        return report[field]

    def wait_for_node_reports(self, *names: str) -> dict[str, dict[str, Any]]:
        """Like `get_node_reports`, but repeats the request until `names`, or all nodes, answer."""

        def get_complete_reports() -> dict[str, dict[str, Any]] | None:
            reports = self.get_node_reports()
            health_values = {reports[name]["health"] for name in names or reports}
            return None if "unavailable" in health_values else reports

        return wait_until(get_complete_reports, "the nodes answer a status request")

    def set_store_faults(self, **overrides: object) -> None:
        """Overrides `failure_rate`, `block_uploads` or `request_faults` of the object store."""
        path = self.get_node("store").data_directory / "faults.json"
        path.with_suffix(".new").write_text(json.dumps(overrides))
        path.with_suffix(".new").replace(path)

    def connect(self, dbname: str = "postgres", columnar: str | None = None) -> Connection:
        """Opens an autocommit connection, optionally with `lakeshared.columnar` set."""
        return open_connection(self.dsn, dbname, columnar)

    def connect_to_reader(
        self, dbname: str = "postgres", columnar: str | None = None, name: str | None = None
    ) -> Connection:
        """Like `connect`, but to the reader `name`, or else through `reader_dsn`."""
        dsn = self.reader_dsn
        if name is not None:
            host, _, port = self.get_node(name).address.rpartition(":")
            dsn = make_conninfo(dsn, host=host, port=port)
        return open_connection(dsn, dbname, columnar)

    def query(self, sql: str, parameters: Params | None = None) -> list[Row]:
        """Runs `sql` on a new connection and returns its rows, if it has any."""
        with self.connect() as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description else []

    def list_parquet_files(self, table: str) -> list[Path]:
        [(path,)] = self.query("SELECT pg_relation_filepath(%s)", [table])
        database, relfilenumber = path.split("/")[-2:]
        pattern = f"shards/*/tables/*/{database}/{relfilenumber}/*.parquet"
        return list_paths(self.bucket_directory, pattern)

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")


def open_deployed_cluster(config_path: Path) -> Cluster:
    """The result supports SQL and administration commands, but cannot start or stop nodes."""
    cluster = Cluster(config_path.parent)
    cluster.config_path = config_path
    cluster.dsn = cluster.run_admin_command("dsn").strip()
    cluster.reader_dsn = cluster.run_admin_command("dsn", "--reader").strip()
    return cluster


@contextmanager
def run_temporary_cluster(*options: object) -> Iterator[Cluster]:
    """Runs a cluster in a temporary directory, which LAKESHARED_KEEP_DATA=1 keeps afterwards."""
    with reserve_port_range() as base_port:
        cluster = Cluster(Path(tempfile.mkdtemp(prefix="lakeshared-")))
        try:
            cluster.start("--base-port", base_port, *options)
            yield cluster
        finally:
            try:
                cluster.stop()
            except RuntimeError as error:
                # All nodes have stopped, and the faults of a test can prevent the writer's upload.
                if "has stopped: the unlogged relations" not in str(error):
                    raise
            if os.environ.get("LAKESHARED_KEEP_DATA"):
                print(f"kept {cluster.directory}")
            else:
                shutil.rmtree(cluster.directory)
