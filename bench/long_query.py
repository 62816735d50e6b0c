"""Alternates fixed-rate write runs with and without a long page scan on a reader."""

import argparse
from pathlib import Path

from bench.load import Load, run_load
from bench.measurement import format_latencies
from harness.cluster import Cluster

# It reads pages and keeps a core busy until it is cancelled.
LONG_QUERY = "SELECT sum(length(repeat(md5(borrower_name), 10000))) FROM loans"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, help="from `bench/run --readers 1 --data-dir`")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.data_dir)
    cluster.start()
    [(loan_count,)] = cluster.query("SELECT max(loan_id) FROM loans")
    load = Load(loan_count, arguments.seconds, 128, arguments.rate)
    for _ in range(arguments.rounds):
        print(f"without: {format_latencies(run_load(cluster, load).commit_latencies)}")
        with cluster.connect_to_reader(columnar="off") as connection:
            connection.pgconn.send_query(LONG_QUERY.encode())
            print(f"with:    {format_latencies(run_load(cluster, load).commit_latencies)}")
            connection.cancel_safe()
            while connection.pgconn.get_result():
                pass


if __name__ == "__main__":
    main()
