"""Runs the differential test in many processes, each with its own cluster, for a given time."""

import argparse
import itertools
import logging
import os
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor

import psycopg

from harness.cluster import run_temporary_cluster
from harness.differential.deferred_runner import DeferredRound
from harness.differential.runner import CLUSTER_OPTIONS, Report, Round


def run_rounds(arguments: argparse.Namespace, process_index: int) -> Report:
    """A round that fails counts as a difference, and the next one gets a new cluster."""
    total, deadline = Report(), time.monotonic() + arguments.seconds
    seeds = itertools.count(arguments.first_seed + process_index, arguments.processes)
    options = CLUSTER_OPTIONS[(arguments.first_seed + process_index) % len(CLUSTER_OPTIONS)]
    while True:
        with run_temporary_cluster(*options, "--readers=0") as cluster:
            has_failed = False
            while not has_failed:
                seed, report = next(seeds), Report()
                try:
                    Round(cluster, seed, report).run(arguments.queries_per_step)
                    DeferredRound(cluster, seed, report).run(arguments.queries_per_step)
                except (psycopg.Error, RuntimeError, TimeoutError):
                    report.differences.append(f"seed {seed} failed: {traceback.format_exc()}")
                    has_failed = True
                for difference in report.differences:
                    print(f"{' '.join(options)}: {difference}", flush=True)
                total.add_report(report)
                if time.monotonic() >= deadline:
                    return total


def run_differential() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser("python -m harness.differential", description=__doc__)
    add_option = parser.add_argument
    add_option("--seconds", type=int, default=600, help="time after which no round starts")
    add_option("--processes", type=int, default=os.cpu_count(), help="concurrent clusters")
    add_option("--first-seed", type=int, default=1, help="each round takes one of the next seeds")
    add_option("--queries-per-step", type=int, default=200, help="queries between two writes")
    arguments = parser.parse_args()
    if min(arguments.seconds, arguments.processes, arguments.queries_per_step) < 1:
        parser.error("--seconds, --processes and --queries-per-step must be positive")
    # It warns for each result in a POSIX time zone, although only the text is compared.
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    total = Report()
    with ProcessPoolExecutor(arguments.processes) as executor:
        indexes = range(arguments.processes)
        for report in executor.map(run_rounds, itertools.repeat(arguments), indexes):
            total.add_report(report)
    print(f"{total.format_counts()}\n{len(total.differences):7} differences")
    return 1 if total.differences else 0


if __name__ == "__main__":
    sys.exit(run_differential())
