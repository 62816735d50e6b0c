"""Alternates peak write runs on a cluster and on PostgreSQL with only a local fsync."""

import argparse
from concurrent.futures import ThreadPoolExecutor

from bench.load import Load
from harness.cluster import run_temporary_cluster
from harness.ledger import load_ledger, run_write_mix, warm_buffers
from harness.stock import run_stock_server

STOCK_SETTINGS = [
    "fsync=on",
    "full_page_writes=off",
    "wal_level=replica",
    "max_wal_size=4GB",
    "max_connections=500",
    "maintenance_work_mem=512MB",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--loans", type=int, default=20_000_000)
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--shared-buffers", default="24GB")
    arguments, cluster_options = parser.parse_known_args()
    buffers = f"shared_buffers={arguments.shared_buffers}"
    options = Load(
        arguments.loans, arguments.seconds, arguments.clients, None
    ).list_pgbench_options()

    def prepare_ledger(dsn: str) -> None:
        load_ledger(dsn, arguments.loans, arguments.loans)
        warm_buffers(dsn)

    with (
        run_temporary_cluster("--retention=30s", f"--set={buffers}", *cluster_options) as cluster,
        run_stock_server(*STOCK_SETTINGS, buffers) as stock_dsn,
    ):
        with ThreadPoolExecutor() as executor:
            list(executor.map(prepare_ledger, [cluster.dsn, stock_dsn]))
        cluster.flush(image_all_stripes=True)
        for _ in range(arguments.rounds):
            rates = []
            for dsn in [cluster.dsn, stock_dsn]:
                with run_write_mix(dsn, arguments.loans, *options) as write_mix:
                    rates.append(write_mix.wait_for_result().commits_per_second)
            ratio = rates[0] / rates[1]
            print(f"Lakeshared {rates[0]:,.0f}/s, PostgreSQL {rates[1]:,.0f}/s, ratio {ratio:.2f}")


if __name__ == "__main__":
    main()
