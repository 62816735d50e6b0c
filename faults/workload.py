"""The set of clients, and the processes that run them."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from faults.clients import (
    PROCESS_CONTEXT,
    AsOfClient,
    Client,
    ClientOptions,
    Progress,
    ReadClient,
    WriteClient,
)
from faults.cluster import IsolatedCluster
from faults.extended_clients import (
    CursorClient,
    OwnWritesClient,
    ProxyReadClient,
    ProxyWriteClient,
    UnloggedClient,
)
from faults.feature_clients import (
    DocumentClient,
    MigrationClient,
    PaddingClient,
    SequenceClient,
    SlotClient,
    TwoPhaseClient,
)
from faults.schema import (
    CURSOR_PATH,
    EQUALITY_PATH,
    LSN_PATH,
    MAX_LANE_COUNT,
    OWN_WRITES_PATH,
    READ_PATHS,
    SUBQUERY_PATH,
    TEMP_TABLE_PATH,
)
from faults.session import Endpoint

PROCESS_COUNT = 4
FAILOVER_LANE_COUNT = 6
FAILOVER_TIMEOUT = 5
EXTENDED_TIMEOUT = 15
# A pinned client keeps using one writer, and waits for it while it is paused.
PINNED_TIMEOUT = 60
# A busy client is blocked in an earlier statement when its paused writer is replaced. Only a client
# that was idle at the time can send a later one, so some pinned clients think for seconds.
IDLE_THINK_TIME = 6


def has_large_buffers(seed: int) -> bool:
    return seed % 3 == 0


def create_writer_clients(endpoints: list[Endpoint], seed: int, progress: Progress) -> list[Client]:
    def create_failover_options(name: str, max_think_time: float) -> ClientOptions:
        return ClientOptions(name, endpoints, FAILOVER_TIMEOUT, max_think_time)

    write_options = [
        create_failover_options(f"write-{index}", 0.03) for index in range(FAILOVER_LANE_COUNT)
    ]
    think_times = {"index": 0.02, "pages": 0.5, "columnar": 0.03, "auto": 0.5, "join": 0.2}
    clients: list[Client] = [
        ReadClient(create_failover_options(f"read-{path}", think_time), seed, progress, (path,))
        for path, think_time in think_times.items()
    ]
    clients.append(
        ReadClient(create_failover_options("read-all", 0.3), seed, progress, READ_PATHS, 0.001)
    )
    for endpoint in endpoints:
        for index, think_time in enumerate([0.05, IDLE_THINK_TIME, IDLE_THINK_TIME]):
            write_options.append(create_pinned_options(endpoint, f"write-{index}", think_time))
            for path in ("index", "columnar", LSN_PATH):
                options = create_pinned_options(endpoint, f"read-{path}-{index}", think_time)
                clients.append(ReadClient(options, seed, progress, (path,)))
        options = create_pinned_options(endpoint, "long-snapshot", 1)
        clients.append(ReadClient(options, seed, progress, READ_PATHS, max_snapshot_age=40))
        options = create_pinned_options(endpoint, "sequence", 0.05)
        clients.append(SequenceClient(options, seed, progress))
        if has_large_buffers(seed):
            options = create_pinned_options(endpoint, "padding", 5)
            clients.append(PaddingClient(options, seed, progress))
    clients += [
        TwoPhaseClient(
            create_failover_options("two-phase", 0.1), seed, progress, len(write_options)
        ),
        SlotClient(create_failover_options("slot", 4), seed, progress),
        MigrationClient(create_failover_options("migration", 3), seed, progress),
        DocumentClient(create_failover_options("documents", 0.3), seed, progress),
    ]
    return clients + [
        WriteClient(options, seed, progress, lane) for lane, options in enumerate(write_options)
    ]


def create_reader_clients(endpoint: Endpoint, seed: int, progress: Progress) -> list[Client]:
    def create_client(name: str, think_time: float, *paths: str, max_age: float = 0) -> Client:
        options = create_pinned_options(endpoint, name, think_time)
        return ReadClient(options, seed, progress, paths, max_age)

    return [
        create_client("read-rows", 0.05, "index", "columnar"),
        create_client("read-idle", IDLE_THINK_TIME, "index", "columnar"),
        create_client("read-lsn", 0.05, LSN_PATH),
        create_client("read-all", 1, *READ_PATHS, max_age=0.001),
        create_client("long-snapshot", 1, *READ_PATHS, max_age=40),
        create_client("equality", 0.5, EQUALITY_PATH),
        create_client("long-equality", 1, EQUALITY_PATH, max_age=20),
        create_client("temp-table", 0.5, TEMP_TABLE_PATH, "index", max_age=0.001),
        AsOfClient(create_pinned_options(endpoint, "as-of", 0.3), seed, progress),
        DocumentClient(create_pinned_options(endpoint, "documents", 0.3), seed, progress),
    ]


def create_extended_clients(
    cluster: IsolatedCluster, seed: int, progress: Progress
) -> list[Client]:
    writers, [reader] = cluster.endpoints["writer"], cluster.endpoints["reader"]
    writer_proxy, reader_proxy = cluster.endpoints["proxy"]
    writer_names = {node.host.address: node.name for node in cluster.list_nodes("writer")}

    def create_options(name: str, endpoints: list[Endpoint], think_time: float) -> ClientOptions:
        return ClientOptions(name, endpoints, EXTENDED_TIMEOUT, think_time)

    clients: list[Client] = [
        UnloggedClient(create_options("unlogged", writers, 1), seed, progress),
        OwnWritesClient(
            create_options("own-writes", writers, 0.3), seed, progress, (OWN_WRITES_PATH,)
        ),
    ]
    for role, endpoints, proxy in [
        ("writer", writers, writer_proxy),
        ("reader", [reader], reader_proxy),
    ]:
        options = create_options(f"{role}-cursor", endpoints, 0.5)
        clients.append(CursorClient(options, seed, progress, (CURSOR_PATH,), 0.001))
        options = create_options(f"{role}-subqueries", endpoints, 0.5)
        clients.append(ReadClient(options, seed, progress, (SUBQUERY_PATH,)))
        for index, max_age in enumerate([0, 0, 0.001]):
            options = create_options(f"{role}-proxy-read-{index}", [proxy], 0.3)
            clients.append(ProxyReadClient(options, seed, progress, ("index", "columnar"), max_age))
    for lane in (MAX_LANE_COUNT - 2, MAX_LANE_COUNT - 1):
        options = create_options(f"proxy-write-{lane}", [writer_proxy], 0.05)
        clients.append(ProxyWriteClient(options, seed, progress, lane, writer_names))
    return clients


def create_pinned_options(endpoint: Endpoint, name: str, max_think_time: float) -> ClientOptions:
    return ClientOptions(f"{endpoint.server}-{name}", [endpoint], PINNED_TIMEOUT, max_think_time)


def run_clients(clients: list[Client], history_directory: Path) -> None:
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(lambda client: client.run_until_stopped(history_directory), clients))


@contextmanager
def run_workload(
    cluster: IsolatedCluster, seed: int, history_directory: Path, is_extended: bool
) -> Iterator[Progress]:
    """Runs the clients for the duration of the context."""
    progress = Progress()
    clients = create_writer_clients(cluster.endpoints["writer"], seed, progress)
    for reader in cluster.endpoints["reader"]:
        clients += create_reader_clients(reader, seed, progress)
    if is_extended:
        clients += create_extended_clients(cluster, seed, progress)
    processes = [
        PROCESS_CONTEXT.Process(
            target=run_clients, args=(clients[index::PROCESS_COUNT], history_directory)
        )
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    try:
        yield progress
    finally:
        progress.stop_event.set()
        for process in processes:
            process.join()
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise RuntimeError(f"client processes exited with {exit_codes}")
