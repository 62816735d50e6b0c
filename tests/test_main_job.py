"""The main job's benchmark, at a small size."""

import json
import subprocess
import sys

from bench.analyst_mix.queries import load_templates
from bench.main_job.events import EVENT_NAMES
from harness.cluster import REPOSITORY_ROOT


def test_answers_stay_right_through_every_event(tmp_path):
    options = """--loans=30000 --payments=60000 --rate=200 --write-clients=4 --clients=4
        --think-seconds=0.5 --seconds=24 --interval=2 --control-seconds=2 --warm-up-seconds=0
        --scan-cores=0 --check=pages --set=shared_buffers=256MB"""
    command = [sys.executable, "-m", "bench.main_job", *options.split(), f"--output-dir={tmp_path}"]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert f"{len(load_templates())} answers checked, 0 problems" in output, output
    assert "reconciliation, 0 problems" in output, output
    assert all(f"commits, {name}, " in output for name in EVENT_NAMES), output
    intervals = json.loads((tmp_path / "intervals.json").read_text())
    assert {"commit p99", "aggregate p99", "scan MiB", "objects"} <= set().union(*intervals)
    assert (tmp_path / "intervals.png").exists()
