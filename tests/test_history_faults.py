"""A fixed-seed run of the history checker. `python -m faults` runs more seeds."""

import os

import pytest

from faults.activities import ACTIVITY_KINDS
from faults.feature_clients import SCHEMA_CHANGE_WEIGHTS
from faults.injector import KINDS_BY_ROLE
from faults.nemesis import SCENARIO_COUNTS
from faults.report import Report
from faults.run import RunOptions, record_history


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and loop devices need root")
def test_guarantees_hold_under_every_kind_of_fault(tmp_path):
    options = RunOptions(seed=1, scenario_count=2 * sum(SCENARIO_COUNTS.values()))
    history = record_history(options, tmp_path / "run")
    report = Report()
    report.add_history(str(tmp_path / "run"), history)
    print(report.format_text())

    assert not report.violations
    assert set(report.fault_counts) == set().union(*KINDS_BY_ROLE.values())
    assert set(report.role_counts) == set(KINDS_BY_ROLE)
    assert set(report.activity_counts) == set(ACTIVITY_KINDS)
    assert report.operation_counts["write unknown"] > 0
    assert report.operation_counts["equality read ok"] > 0
    assert report.operation_counts["temp_table read ok"] > 0
    assert any(write.is_prepared and write.outcome == "unknown" for write in history.writes)
    assert history.tickets and history.deliveries
    assert len({item.owner for item in history.publications}) > 1
    assert {item.kind for item in history.revisions} == {
        *SCHEMA_CHANGE_WEIGHTS,
        "columnar",
        "pages",
    }
    assert report.durations["writer failover"]
    assert report.durations["first refusal without a majority"]
