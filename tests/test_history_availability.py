"""A fixed-seed run of the history checker whose faults last until clients have a result."""

import os

import pytest

from faults.nemesis import AVAILABILITY_SCENARIOS
from faults.outages import list_refusal_outages
from faults.rules import REFUSAL_TIMEOUT, check_history
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_clients_succeed_or_are_refused_during_faults(tmp_path):
    options = RunOptions(5, 4 * len(AVAILABILITY_SCENARIOS), AVAILABILITY_SCENARIOS)
    history = record_history(options, tmp_path / "run")
    assert check_history(history) == {}
    assert {"partition_from_log", "partition_from_store"} <= {item.kind for item in history.faults}
    outages = list_refusal_outages(history)
    assert any(item.ended_at - item.started_at > REFUSAL_TIMEOUT for item in outages)
