"""A fixed-seed run of the history checker with five log nodes and the `fan_out` placement."""

import os

import pytest

from faults.nemesis import SCENARIO_COUNTS
from faults.rules import check_history
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_guarantees_hold_in_every_scenario(tmp_path):
    options = RunOptions(seed=2, scenario_count=sum(SCENARIO_COUNTS.values()))
    history = record_history(options, tmp_path / "run")
    assert check_history(history) == {}
    assert [len(members.nodes) for members in history.log_members] == [5, 5]
