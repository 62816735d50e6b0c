"""The command-line options that the benchmarks share."""

import argparse
from pathlib import Path


class HelpFormatter(argparse.ArgumentDefaultsHelpFormatter, argparse.RawDescriptionHelpFormatter):
    pass


def create_parser(program: str | None, description: str | None) -> argparse.ArgumentParser:
    """The caller passes the options that `parse_known_args` leaves to `local up`."""
    return argparse.ArgumentParser(
        prog=program,
        description=description,
        epilog="Other options, such as --set=shared_buffers=16GB, go to `lakeshared local up`.",
        formatter_class=HelpFormatter,
        allow_abbrev=False,
    )


def add_ledger_options(parser: argparse.ArgumentParser, row_count: int, rate: int) -> None:
    add_option = parser.add_argument
    add_option("--loans", type=int, default=row_count, help="rows to load if there is no ledger")
    add_option("--payments", type=int, default=row_count, help="likewise")
    add_option("--seed", type=int, default=1, help="seed of the rows and the query parameters")
    add_option("--rate", type=int, default=rate, help="offered commits per second; 0 for no limit")
    add_option("--write-clients", type=int, default=128, help="connections that write")


def add_analyst_options(parser: argparse.ArgumentParser, classes: list[str]) -> None:
    add_option = parser.add_argument
    add_option("--cluster", type=Path, help="cluster.toml of a cluster with a reader, to modify")
    add_option("--clients", type=int, default=300, help="scan clients")
    add_option("--think-seconds", type=float, default=10, help="mean pause between their queries")
    add_option("--classes", nargs="+", choices=classes, default=classes)
    add_option("--aggregate-cache", choices=["on", "off"], default="off", help="their setting")
    add_option("--interval", type=int, help="also print latencies for intervals of these seconds")
