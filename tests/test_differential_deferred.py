"""Random statements with deferred constants, failing rows and rechecks give the results of pages.

`python -m harness.differential` makes a longer run.
"""

import pytest

from harness.differential.deferred_runner import DeferredRound
from harness.differential.runner import Report

QUERY_COUNT = 60
# The least number of statements in a round that must test each feature.
MIN_COUNTS = {
    "query on scan nodes": 30,
    "query that fails": 2,
    "query that excludes failing rows": 2,
    "policy on scan nodes": 10,
    "recheck": 5,
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # With small stripes, a scan returns rows before it has read the last ones.
    return start_module_cluster(
        "--readers=0", "--config=log.lease=20s", "--config=shard_map.blocks_per_stripe=16"
    )


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_random_statements_match_the_page_path(cluster, seed):
    report = Report()
    DeferredRound(cluster, seed, report).run(QUERY_COUNT)
    print(report.format_counts())
    assert not report.differences, "\n".join(sorted(report.differences, key=len)[:5])
    for kind, min_count in MIN_COUNTS.items():
        assert report.counts[kind] >= min_count, kind
