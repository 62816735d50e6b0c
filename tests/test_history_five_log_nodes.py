"""A fixed-seed run of the history checker with five log nodes and the `fan_out` placement.

It also has archives, snapshots, a branch, backups and a doubling of the shard count.
"""

import os

import pytest

from faults.copies import DOUBLING
from faults.nemesis import SCENARIO_COUNTS
from faults.rules import check_history
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_guarantees_hold_in_every_scenario(tmp_path):
    options = RunOptions(seed=2, scenario_count=sum(SCENARIO_COUNTS.values()), has_operator=True)
    history = record_history(options, tmp_path / "run")
    assert check_history(history) == {}
    assert [len(members.nodes) for members in history.log_members] == [5, 5]
    assert {copy.kind for copy in history.copies} == {"snapshot", "branch", "backup"}
    assert DOUBLING in {activity.kind for activity in history.activities}
