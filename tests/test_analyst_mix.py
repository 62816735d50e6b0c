"""The analyst mix, at a small size, and its checks."""

import subprocess
import sys
from decimal import Decimal

import pytest

from bench.analyst_mix.checking import equals_duckdb_value, equals_postgres_value, find_difference
from bench.analyst_mix.queries import load_templates
from harness.cluster import REPOSITORY_ROOT


@pytest.mark.parametrize(
    "options",
    [
        "--loans=200000 --payments=100000 --check=duckdb --aggregate-cache=on --agent-rate=20"
        " --agent-warm-up-seconds=0",
        "--loans=30000 --payments=300000 --partitioned --check=pages --mode=prefer --scan-nodes=3",
    ],
)
def test_every_template_is_answered_correctly_under_writes(options):
    load = "--seconds=8 --clients=8 --think-seconds=0.5 --write-clients=4 --rate=200"
    command = [sys.executable, "-m", "bench.analyst_mix", "mix", *f"{load} {options}".split()]
    result = subprocess.run(
        [*command, "--set=shared_buffers=256MB", "--config=shard_map.blocks_per_stripe=256"],
        cwd=REPOSITORY_ROOT,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"{len(load_templates())} answers checked, 0 problems" in result.stdout


def test_cache_measurements_run_and_check_their_answers():
    scenarios = "no-repeats bulk-updates --loans=20000 --payments=20000 --runs=1 --mode=prefer"
    result = subprocess.run(
        [
            sys.executable,
            "-m",
            "bench.analyst_mix",
            *scenarios.split(),
            "--set=shared_buffers=256MB",
        ],
        cwd=REPOSITORY_ROOT,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.count("with the cache") == 2


@pytest.mark.parametrize(
    ("rows", "expected_rows", "is_equal"),
    [
        ([(Decimal("1.0"),)], [(Decimal("1.00"),)], equals_postgres_value),
        ([(Decimal("9000000000.01"),)], [(Decimal("9000000000.02"),)], equals_duckdb_value),
        ([(Decimal("10.03"),)], [(10.01,)], equals_duckdb_value),
        ([(None,)], [(0.0,)], equals_duckdb_value),
        ([(1,)], [(1,), (2,)], equals_postgres_value),
    ],
)
def test_check_reports_a_difference(rows, expected_rows, is_equal):
    assert find_difference(rows, expected_rows, is_equal)
    assert not find_difference(expected_rows, expected_rows, is_equal)
