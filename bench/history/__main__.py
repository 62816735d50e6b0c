"""Measures history, snapshots, branches, backups and a doubling of the shard count."""

import argparse

from bench.history.aging import compare_ages
from bench.history.copies import measure_positions
from bench.history.under_load import measure_cost, measure_doubling

MEASUREMENTS = {
    "positions": measure_positions,
    "aging": compare_ages,
    "cost": measure_cost,
    "doubling": measure_doubling,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.history", description=__doc__)
    parser.add_argument("measurement", nargs="?", choices=MEASUREMENTS, default="positions")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rate", type=int, default=2000, help="commits a second")
    parser.add_argument("--seconds", type=int, default=30, help="the duration of a run's load")
    arguments = parser.parse_args()
    MEASUREMENTS[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
