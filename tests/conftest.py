"""Fixtures that start real clusters from the release tree."""

from collections import Counter
from contextlib import ExitStack

import pytest

from harness.cluster import run_temporary_cluster

# Small stripes spread even small tables over all shards, and frequent flushes exercise the files.
TEST_OPTIONS = [
    "--readers=0",
    "--config=shard_map.blocks_per_stripe=256",
    "--config=storage.flush_interval=3s",
    "--set=shared_buffers=256MB",
    # The expected outputs of regression suites have no query identifiers.
    "--set=compute_query_id=regress",
    # A test with few shared buffers then reads every evicted page from storage.
    "--set=lakeshared.disk_cache_size=0",
]
# These modules repeat aggregations in order to make scan nodes read their tables.
UNCACHED_MODULE_PREFIXES = ("test_scan_", "test_distributed_", "test_long_scans", "test_value_")
# These modules have few tests, and take minutes.
LONG_MODULE_PREFIXES = (
    "test_columnar_regression",
    "test_concurrent_features",
    "test_history",
    "test_readers_features",
    "test_regression",
    "test_scan_loading",
    "test_wraparound",
)
REPORTED_LOG_LINE_COUNT = 25

running_clusters = []


def pytest_collection_modifyitems(items):
    """Starts the longest files first."""
    test_counts = Counter(item.path for item in items)
    items.sort(
        key=lambda item: (
            not item.path.name.startswith(LONG_MODULE_PREFIXES),
            -test_counts[item.path],
        )
    )


def provide_cluster_factory(request):
    base_options = TEST_OPTIONS.copy()
    if request.path.name.startswith(UNCACHED_MODULE_PREFIXES):
        base_options.append("--set=lakeshared.aggregate_cache=off")
    with ExitStack() as stack:

        def start_cluster(*options):
            cluster = stack.enter_context(run_temporary_cluster(*base_options, *options))
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(request):
    """Returns a function from `local up` options to a cluster that lasts for the test."""
    yield from provide_cluster_factory(request)


@pytest.fixture(scope="module")
def start_module_cluster(request):
    """Like `start_cluster`, but the cluster lasts for the module."""
    yield from provide_cluster_factory(request)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A cluster with default options, shared by the module's tests."""
    return start_module_cluster()


@pytest.fixture
def writer(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def reader(cluster):
    with cluster.connect_to_reader() as connection:
        yield connection


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Attaches the end of each node's log to a failure."""
    report = yield
    if report.failed:
        for running_cluster in running_clusters:
            for path in sorted((running_cluster.directory / "logs").iterdir()):
                lines = running_cluster.read_log(path.stem).splitlines()
                report.sections.append((path.name, "\n".join(lines[-REPORTED_LOG_LINE_COUNT:])))
    return report
