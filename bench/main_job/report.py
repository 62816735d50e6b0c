"""The table and the plot of a run's intervals."""

import csv
import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure

from bench.analyst_mix.clients import Execution
from bench.analyst_mix.queries import CLASS_WEIGHTS
from bench.main_job.events import Event
from bench.main_job.resources import MEASURED_ROLES

PANELS = {
    "commits/s": ["commits/s"],
    "p99, ms": ["commit p99", *(f"{name} p99" for name in CLASS_WEIGHTS)],
    "memory, MiB": [f"{role} MiB" for role in MEASURED_ROLES],
    "CPU": ["scan cores"],
    "CPU taken by the host, %": ["stolen %"],
    "rows": ["tail rows", "dead rows"],
    "bucket": ["objects", "bucket MiB"],
}
UNPLOTTED_NAMES = ["queries/s", "failed", "wait p99", "vacuums"]
COLUMN_NAMES = ["second", *(name for names in PANELS.values() for name in names), *UNPLOTTED_NAMES]


@dataclass(frozen=True)
class Interval:
    # A Unix time.
    end_time: float
    values: dict[str, float]


def format_value(value: float) -> str:
    if math.isnan(value):
        return "-"
    return f"{value:.1f}" if 0 < value < 100 else f"{value:.0f}"


def print_header() -> None:
    print(*COLUMN_NAMES, sep="  ")


def print_interval(interval: Interval, start_time: float) -> None:
    values = {"second": interval.end_time - start_time} | interval.values
    cells = (format_value(values.get(name, math.nan)).rjust(len(name)) for name in COLUMN_NAMES)
    print(*cells, sep="  ", flush=True)


def save_intervals(intervals: Sequence[Interval], start_time: float, directory: Path) -> None:
    rows = [
        {"minute": (item.end_time - start_time) / 60}
        | {name: value for name, value in item.values.items() if not math.isnan(value)}
        for item in intervals
    ]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "intervals.json").write_text(json.dumps(rows, indent=1))


def save_executions(executions: Sequence[Execution], start_counter: float, directory: Path) -> None:
    """`start_counter` is the value of time.perf_counter at the start of the first interval."""
    with (directory / "queries.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["second", "class", "template", "milliseconds", "freshness wait", "error"])
        writer.writerows(
            [
                *(item.start_time - start_counter, item.template.query_class, item.template.name),
                *(item.milliseconds, item.wait_milliseconds.get("freshness wait"), item.error),
            ]
            for item in executions
        )


def plot_intervals(
    intervals: Sequence[Interval], events: Sequence[Event], start_time: float, directory: Path
) -> None:
    minutes = [(interval.end_time - start_time) / 60 for interval in intervals]
    figure = Figure(figsize=(10, 14), layout="constrained")
    for index, (label, names) in enumerate(PANELS.items(), 1):
        axes = figure.add_subplot(len(PANELS), 1, index, xlabel="minute", ylabel=label)
        for name in names:
            values = [interval.values.get(name, math.nan) for interval in intervals]
            axes.plot(minutes, values, marker=".", label=name)
        for event in events:
            first, last = ((time - start_time) / 60 for time in (event.start_time, event.end_time))
            axes.axvspan(first, last, color="gray", alpha=0.2)
            if index == 1:
                axes.text(
                    first, 0.05, event.name, rotation=90, transform=axes.get_xaxis_transform()
                )
        if label.startswith("p99"):
            axes.set_yscale("log")
        else:
            axes.set_ylim(bottom=0)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(directory / "intervals.png")
