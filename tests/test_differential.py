"""Columnar scans give the values, scales, types and errors of the page path.

DIFFERENTIAL_ROUND_COUNT, DIFFERENTIAL_QUERIES_PER_STEP and DIFFERENTIAL_FIRST_SEED select a longer
or a different run.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.differential.compare import describe_difference, get_outcome
from harness.differential.queries import Query
from harness.differential.runner import SHAPE_PATTERNS, Report, Round

ROUND_COUNT = int(os.environ.get("DIFFERENTIAL_ROUND_COUNT", 36))
FIRST_SEED = int(os.environ.get("DIFFERENTIAL_FIRST_SEED", 1))
CLUSTER_COUNT = 3
# The least fraction of all queries that must test each feature.
MIN_FRACTIONS = {
    "columnar": 0.6,
    "aggregation": 0.1,
    "join": 0.1,
    "image": 0.1,
    "tail": 0.1,
    "top-N": 0.05,
    **dict.fromkeys(SHAPE_PATTERNS, 0.002),
}


def test_random_queries_match_the_page_path(start_cluster):
    def run_rounds(cluster, index):
        report = Report()
        for seed in range(FIRST_SEED + index, FIRST_SEED + ROUND_COUNT, CLUSTER_COUNT):
            Round(cluster, seed, report).run()
        return report

    clusters = [start_cluster("--config=log.lease=20s") for _ in range(CLUSTER_COUNT)]
    total = Report()
    with ThreadPoolExecutor(CLUSTER_COUNT) as executor:
        for report in executor.map(run_rounds, clusters, range(CLUSTER_COUNT)):
            total.differences += report.differences
            total.counts += report.counts

    print("\n".join(f"{count:7} {kind}" for kind, count in sorted(total.counts.items())))
    shortest_differences = "\n".join(sorted(total.differences, key=len)[:10])
    assert not total.differences, f"{len(total.differences)} differences:\n{shortest_differences}"
    for kind, min_fraction in MIN_FRACTIONS.items():
        assert total.counts[kind] >= min_fraction * total.counts["queries"], kind


def test_a_round_detects_a_seeded_time_zone_bug(cluster):
    report = Report()
    Round(cluster, 0, report, columnar_setup_sql="SET TimeZone = 'Asia/Tokyo'").run()
    assert report.differences


@pytest.mark.parametrize(
    ("expected_sql", "actual_sql"),
    [
        ("SELECT 1.50", "SELECT 1.51"),
        ("SELECT 1.50", "SELECT 1.5"),
        ("SELECT 1::int8", "SELECT 1::numeric"),
        ("SELECT ''", "SELECT NULL::text"),
        ("SELECT 1", "VALUES (1), (1)"),
        ("SELECT 1 / 0", "SELECT 1"),
        ("SELECT 1", "SELECT 1 / 0"),
        ("SELECT 1 / 0", "SELECT 2147483647 + 1"),
    ],
)
def test_the_comparison_detects_each_kind_of_difference(cluster, expected_sql, actual_sql):
    with cluster.connect() as connection:
        expected = get_outcome(connection, expected_sql, set())
        actual = get_outcome(connection, actual_sql, set())
    assert describe_difference(Query(), expected, expected) is None
    assert describe_difference(Query(), expected, actual) is not None
