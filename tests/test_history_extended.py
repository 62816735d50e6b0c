"""A fixed-seed run of the history checker with `--extended --upgrade --default-repair`."""

import os

import pytest

from faults.extended_nemesis import EXTENDED_SCENARIOS, UPGRADE
from faults.rules import check_history
from faults.run import RunOptions, record_history
from harness.cluster import REPOSITORY_ROOT

NEXT_RELEASE = REPOSITORY_ROOT / "build/seeded-bugs/dist"


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_guarantees_hold_for_extended_clients_during_an_upgrade(tmp_path):
    options = RunOptions(
        seed=1,
        scenario_count=len(EXTENDED_SCENARIOS),
        scenarios=EXTENDED_SCENARIOS,
        is_extended=True,
        next_release=str(NEXT_RELEASE),
        has_default_repair=True,
    )
    history = record_history(options, tmp_path / "run")
    assert check_history(history) == {}
    assert UPGRADE in {activity.kind for activity in history.activities}
