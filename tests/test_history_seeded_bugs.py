"""The history checker finds each bug of faults/seeded_bugs/bugs.patch in a real cluster."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.rules import check_history
from faults.run import RunOptions, record_history
from harness.cluster import REPOSITORY_ROOT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")

SEEDED_DIST_DIRECTORY = REPOSITORY_ROOT / "build/seeded-bugs/dist"
CORES_PER_CLUSTER = 8

# By bug: the scenario that exposes it, how often that runs, and the rule that must report it.
SEEDED_BUGS = {
    "no_manifest_fencing": ("replace_shard_owner", 8, "manifest_order"),
    "gc_ignores_pins": ("replace_shard_owner", 5, "snapshot_retention"),
    "no_lease_check": ("replace_writer", 7, "lsn_freshness"),
    "early_acknowledgement": ("lose_log_majority", 2, "majority"),
    "no_freshness_wait": ("stall_scan_nodes", 2, "freshness"),
    "stale_aggregate_cache": ("stall_scan_nodes", 2, "snapshot_contents"),
    "unordered_visibility": ("combine_faults", 2, "snapshot_order"),
}


def count_violations(bug, output_directory):
    scenario, scenario_count, _ = SEEDED_BUGS[bug]
    environment = {
        **os.environ,
        "LAKESHARED_DIST": str(SEEDED_DIST_DIRECTORY),
        "LAKESHARED_SEEDED_BUG": bug,
    }
    options = RunOptions(1, scenario_count, [scenario])
    history = record_history(options, output_directory / bug, environment)
    return {rule: len(messages) for rule, messages in check_history(history).items()}


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory):
    """Starts the runs of all selected tests, because each spends most of its time waiting."""
    assert SEEDED_DIST_DIRECTORY.exists(), "run `make seeded-bugs` first"
    items = [item for item in request.session.items if item.module is request.module]
    output_directory = tmp_path_factory.mktemp("seeded-bugs")
    with ThreadPoolExecutor(max(os.cpu_count() // CORES_PER_CLUSTER, 1)) as executor:
        yield {
            bug: executor.submit(count_violations, bug, output_directory)
            for bug in (item.callspec.params["bug"] for item in items)
        }


@pytest.mark.parametrize("bug", SEEDED_BUGS)
def test_seeded_bug_is_reported(runs, bug):
    violation_counts = runs[bug].result()
    print(bug, violation_counts)
    assert SEEDED_BUGS[bug][2] in violation_counts
