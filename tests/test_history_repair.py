"""A fixed-seed run of the history checker in which the cluster replaces lost machines by itself."""

import os

import pytest

from faults.activities import LOG_REPLACEMENT
from faults.nemesis import REPAIR_SCENARIO
from faults.rules import check_history
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_automatic_repair_breaks_no_promise(tmp_path):
    history = record_history(RunOptions(1, 1, [REPAIR_SCENARIO]), tmp_path / "run")
    assert check_history(history) == {}
    assert LOG_REPLACEMENT in {activity.kind for activity in history.activities}
