"""Measures the time from a writer's failure to the first commit on its standby, under load."""

import os
import signal
import time
from contextlib import ExitStack

from harness.cluster import Cluster, run_temporary_cluster, wait_until
from harness.ledger import load_ledger, run_write_mix
from harness.writer import (
    get_active_writer,
    list_postgres_pids,
    pause_processes,
    query_when_available,
)

LOAN_COUNT = 200_000
RUN_COUNT = 3
FAULTS = ["SIGTERM", "SIGKILL", "pause", "backend crash"]


def measure_failover(cluster: Cluster, fault: str) -> float:
    """Returns the seconds until the next commit, and leaves both writer nodes running."""
    with cluster.connect() as connection, ExitStack() as stack:
        name = get_active_writer(cluster, connection)
        node_pid = cluster.get_node(name).pid
        assert node_pid is not None
        # A client that tries a paused writer first would add its own connect_timeout.
        standby = next(node for node in cluster.list_nodes("writer") if node.name != name)
        client = Cluster(cluster.directory)
        client.dsn = cluster.dsn
        if fault == "pause":
            client.dsn += " host={} port={}".format(*standby.address.split(":"))
        stack.enter_context(run_write_mix(cluster.dsn, LOAN_COUNT, "--client=32", "--time=60"))
        time.sleep(3)
        [(old_start_time,)] = connection.execute("SELECT pg_postmaster_start_time()::text")
        postgres_pids = list_postgres_pids(cluster, name)
        start_time = time.monotonic()
        if fault == "pause":
            stack.enter_context(pause_processes([node_pid, *postgres_pids]))
        elif fault == "backend crash":
            os.kill(connection.info.backend_pid, signal.SIGKILL)
        else:
            os.kill(node_pid, signal.Signals[fault])
        update = f"""UPDATE loans SET balance = balance WHERE loan_id = 1
                     AND pg_postmaster_start_time() > '{old_start_time}' RETURNING loan_id"""
        wait_until(lambda: query_when_available(client, update), "a new writer commits")
        seconds = time.monotonic() - start_time
    cluster.start()
    return seconds


def main() -> None:
    with run_temporary_cluster("--standby-writers=1") as cluster:
        load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
        for fault in FAULTS:
            durations = [f"{measure_failover(cluster, fault):.2f}" for _ in range(RUN_COUNT)]
            print(f"{fault}: {', '.join(durations)} s", flush=True)


if __name__ == "__main__":
    main()
