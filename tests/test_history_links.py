"""A fixed-seed run of the history checker that cuts one node off from one role at a time."""

import os

import pytest

from faults.nemesis import CUT_ROLES, LINK_SCENARIO
from faults.rules import check_history
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_clients_succeed_while_single_links_are_cut(tmp_path):
    history = record_history(RunOptions(7, len(CUT_ROLES), [LINK_SCENARIO]), tmp_path / "run")
    assert check_history(history) == {}
    assert sum(fault.scenario == LINK_SCENARIO for fault in history.faults) >= len(CUT_ROLES)
