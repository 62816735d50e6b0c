"""One run: a new cluster, the workload, the nemesis and the final reads."""

import json
import os
import re
import subprocess
import sys
import time
from contextlib import nullcontext
from dataclasses import asdict, dataclass, field
from pathlib import Path

from faults.activities import LOGGED_ACTIVITIES, PUSHED_JOINS, are_joins_pushed_down
from faults.clients import EXTENDED_EVENTS
from faults.cluster import CACHE_ROLES, SHORT_REPAIR_DELAY_OPTION, IsolatedCluster
from faults.copies import ARCHIVE_OPTIONS, Operator
from faults.extended_clients import EXTENDED_OPTIONS, create_extended_objects, read_subscriber_state
from faults.extended_nemesis import PIN_LIFETIME_SCENARIO, PIN_STORE_BYTES, ExtendedNemesis
from faults.final_state import READ_ERRORS, create_tables, finish_workload, read_final_states
from faults.history import Activity, History, Incident, Recorder, load_history
from faults.injector import Injector, print_event
from faults.machines import DISK_BYTES, ISOLATION_COMMAND, prepare_namespaces, run_command
from faults.manifests import record_publications
from faults.nemesis import BLOCKED_WRITER_SCENARIO, REPAIR_SCENARIO, SCENARIO_COUNTS
from faults.rules import check_history
from faults.workload import has_large_buffers, run_workload
from harness.cluster import REPOSITORY_ROOT


@dataclass(frozen=True)
class RunOptions:
    seed: int
    scenario_count: int
    scenarios: list[str] = field(default_factory=lambda: list(SCENARIO_COUNTS))
    extra_node_count: int = 0
    has_operator: bool = False  # See `faults.copies`.
    is_extended: bool = False  # See `faults.extended_clients`.
    next_release: str = ""  # The release tree to which the nodes are upgraded, if any.
    has_default_repair: bool = False  # Needs scenarios outside `MEMBERSHIP_SCENARIOS`.


def record_history(
    options: RunOptions, output_directory: Path, environment: dict[str, str] | None = None
) -> History:
    """Runs `main` in new namespaces. `output_directory` must not exist."""
    if os.geteuid() != 0:
        raise PermissionError("fault runs need root, for namespaces and loop devices")
    output_directory.mkdir(parents=True)
    arguments = [json.dumps(asdict(options)), str(output_directory.resolve())]
    command = [*ISOLATION_COMMAND, sys.executable, "-m", "faults.run", *arguments]
    log_path = output_directory / "nemesis.log"
    with log_path.open("w") as log_file:
        result = subprocess.run(
            command, cwd=REPOSITORY_ROOT, env=environment, stdout=log_file, stderr=log_file
        )
    if result.returncode != 0:
        raise RuntimeError(f"the run failed; {log_path} ends with:\n{log_path.read_text()[-3000:]}")
    return load_history(output_directory / "history")


def run_faults(options: RunOptions, injector: Injector, history_directory: Path) -> None:
    cluster, recorder = injector.cluster, injector.recorder
    writers = cluster.endpoints["writer"]
    create_tables(writers)
    if options.is_extended:
        create_extended_objects(writers)
    with (
        run_workload(cluster, options.seed, history_directory, options.is_extended) as progress,
        record_publications(injector, history_directory),
    ):
        nemesis = ExtendedNemesis(injector, progress, options.seed)
        if options.next_release:
            nemesis.plan_upgrade(Path(options.next_release))
        operator = Operator(injector, options.seed, progress, history_directory)
        try:
            with operator.run_in_background() if options.has_operator else nullcontext():
                nemesis.run_scenarios(options.scenarios, options.scenario_count)
            nemesis.wait_for_background_work()
            for event in EXTENDED_EVENTS if options.is_extended else []:
                nemesis.wait_for_event(event, time.monotonic())
        except TimeoutError as error:
            print_event(f"{error}; node reports: {cluster.local.get_node_reports()}")
            recorder.append(Incident(time.monotonic(), str(error)))
            return

    injector.scenario = "final_state"
    with injector.inject_fault("empty_disk", *cluster.list_nodes(*CACHE_ROLES)):
        pass
    try:
        finish_workload(writers, recorder)
        for state in read_final_states(writers, cluster.local):
            recorder.append(state)
        if options.is_extended:
            recorder.append(read_subscriber_state(writers))
        operator.read_final_copies()
        if are_joins_pushed_down(writers):
            recorder.append(Activity(PUSHED_JOINS))
    except READ_ERRORS as error:
        recorder.append(Incident(time.monotonic(), f"cannot read the final state: {error}"))
    injector.restart_exited_nodes()


def main(options: RunOptions, output_directory: Path) -> None:
    prepare_namespaces()
    history_directory = output_directory / "history"
    recorder = Recorder(history_directory, "nemesis")
    # With 2MB most reads need storage nodes. With 256MB a deposed writer can answer them itself.
    shared_buffers = "256MB" if has_large_buffers(options.seed) else "2MB"
    log_node_count = 3 if options.seed % 2 else 5
    # With tables this small, only `fan_out` exchanges rows between scan nodes.
    placement = "fan_out" if options.seed // 2 % 2 else "adaptive"
    cluster = IsolatedCluster(
        output_directory / "cluster",
        shared_buffers,
        log_node_count,
        placement,
        options.has_default_repair or options.scenarios == [REPAIR_SCENARIO],
        [
            *([] if options.has_default_repair else [SHORT_REPAIR_DELAY_OPTION]),
            *(ARCHIVE_OPTIONS if options.has_operator else ["--retention=3s"]),
            *(EXTENDED_OPTIONS if options.is_extended else []),
        ],
        extra_node_count=options.extra_node_count,
        has_log_collectors=BLOCKED_WRITER_SCENARIO in options.scenarios,
        store_disk_bytes=PIN_STORE_BYTES
        if PIN_LIFETIME_SCENARIO in options.scenarios
        else DISK_BYTES,
        # The rules need the log's members, and the nemesis records only its own changes.
        has_spare_log_node=not options.has_default_repair,
    )
    injector = Injector(cluster, recorder, options.seed, has_unlogged_tables=options.is_extended)
    run_faults(options, injector, history_directory)
    for node in cluster.nodes.values():
        node.pause()
        for message in node.find_crash_messages():
            recorder.append(Incident(time.monotonic(), f"{node.name} logged: {message}"))
        for kind, pattern in LOGGED_ACTIVITIES.items():
            for _ in re.findall(pattern, node.log_path.read_text(errors="replace")):
                recorder.append(Activity(kind))
    if check_history(load_history(history_directory)):
        # The disks disappear with the namespaces.
        run_command(
            "cp", "--archive", output_directory / "cluster/nodes", output_directory / "disks"
        )


if __name__ == "__main__":
    main(RunOptions(**json.loads(sys.argv[1])), Path(sys.argv[2]))
