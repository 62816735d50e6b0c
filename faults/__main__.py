"""Runs clusters under faults, checks their histories, and prints the faults and violations."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.extended_nemesis import EXTENDED_SCENARIOS, PIN_LIFETIME_SCENARIO, STOP_SCENARIO
from faults.history import load_history
from faults.nemesis import (
    ALL_SCENARIO_COUNTS,
    BLOCKED_WRITER_SCENARIO,
    MEMBERSHIP_SCENARIOS,
    REPAIR_SCENARIO,
)
from faults.report import Report
from faults.run import RunOptions, record_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m faults", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets a subdirectory for each seed")
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--runs", type=int, default=10, help="0 only checks the recorded runs")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at the same time")
    parser.add_argument("--scenario-count", type=int, default=36, help="scenarios in each run")
    parser.add_argument(
        "--scenarios",
        nargs="+",
        choices=[
            *ALL_SCENARIO_COUNTS,
            *EXTENDED_SCENARIOS,
            PIN_LIFETIME_SCENARIO,
            BLOCKED_WRITER_SCENARIO,
            STOP_SCENARIO,
        ],
    )
    parser.add_argument(
        "--repair",
        dest="scenarios",
        action="store_const",
        const=[REPAIR_SCENARIO],
        help="loses machines until the cluster has repaired itself, instead of --scenarios",
    )
    parser.add_argument(
        "--default-repair",
        action="store_true",
        help="leaves automatic repair on, with its default delay, and omits the scenarios that "
        "change the members",
    )
    parser.add_argument(
        "--extra-nodes", type=int, default=0, help="further storage and scan nodes, for --repair"
    )
    parser.add_argument(
        "--operator",
        action="store_true",
        help="adds archives, snapshots, branches, backups and a doubling of the shard count",
    )
    parser.add_argument(
        "--extended",
        action="store_true",
        help="adds a proxy, a subscription, frequent checkpoints, an unlogged table, cursors, "
        "subqueries, scans of own writes and the expiry of the reader's pin",
    )
    parser.add_argument(
        "--upgrade",
        type=Path,
        metavar="DIST",
        help="upgrades one node at a time to this release tree, such as build/seeded-bugs/dist",
    )
    arguments = parser.parse_args()
    if arguments.scenarios is None:
        arguments.scenarios = list(ALL_SCENARIO_COUNTS)
        arguments.scenarios += 2 * EXTENDED_SCENARIOS if arguments.extended else []
        if arguments.default_repair:
            arguments.scenarios = [
                name for name in arguments.scenarios if name not in MEMBERSHIP_SCENARIOS
            ]
    if arguments.default_repair and set(MEMBERSHIP_SCENARIOS) & set(arguments.scenarios):
        parser.error(f"--default-repair excludes the scenarios {MEMBERSHIP_SCENARIOS}")
    if set(EXTENDED_SCENARIOS) & set(arguments.scenarios) and not arguments.extended:
        parser.error(f"the scenarios {EXTENDED_SCENARIOS} need --extended")
    if arguments.upgrade and arguments.scenarios == [REPAIR_SCENARIO]:
        parser.error("--upgrade and --repair cannot be combined")
    if arguments.upgrade and not (arguments.upgrade / "bin/lakeshared").exists():
        parser.error(f"--upgrade={arguments.upgrade} has no bin/lakeshared")
    return arguments


def main() -> int:
    arguments = parse_arguments()

    def run_seed(seed: int) -> None:
        options = RunOptions(
            seed,
            arguments.scenario_count,
            arguments.scenarios,
            extra_node_count=arguments.extra_nodes,
            has_operator=arguments.operator,
            is_extended=arguments.extended,
            next_release=str(arguments.upgrade.resolve()) if arguments.upgrade else "",
            has_default_repair=arguments.default_repair,
        )
        history = record_history(options, arguments.output_directory / f"seed-{seed}")
        print(f"seed {seed} finished after {len(history.faults)} faults", flush=True)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        list(executor.map(run_seed, seeds))

    report = Report()
    for directory in sorted(arguments.output_directory.glob("*/history")):
        report.add_history(directory.parent.name, load_history(directory))
    print(report.format_text())
    return 1 if report.violations or not report.fault_counts else 0


if __name__ == "__main__":
    sys.exit(main())
