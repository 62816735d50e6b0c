"""PostgreSQL's core regression and isolation suites, run on a cluster."""

import re

import pytest

from harness.cluster import run_program
from harness.pages import get_disk_cache_statistic, list_pages_changed_by_eviction, stop_autovacuum
from harness.suites import (
    CACHE_OPTIONS,
    DISK_CACHE_OPTIONS,
    ISOLATION_DRIVER,
    REGRESSION_DRIVER,
    check_databases,
    copy_suite,
    remove_exceptions,
    run_suite,
    split_differences,
)

SUITE_OPTIONS = CACHE_OPTIONS | {"disk_cache": DISK_CACHE_OPTIONS}
CACHE_SIZES = pytest.mark.parametrize("options", SUITE_OPTIONS.values(), ids=SUITE_OPTIONS)


def run_schedule(cluster, driver, directory, schedule):
    """Returns the differences that are not listed as exceptions."""
    lines = re.findall(r"^test: (.*)", (directory / schedule).read_text(), flags=re.M)
    arguments = [f"--schedule={schedule}", f"--dlpath={directory}"]
    differences = run_suite(cluster, driver, directory, arguments, " ".join(lines).split())
    return remove_exceptions(differences)


@pytest.fixture
def regression_directory():
    """The server loads `regress.so` from it for as long as the regression database is in use."""
    with copy_suite(REGRESSION_DRIVER.parent) as directory:
        yield directory


def dump_rows(cluster):
    """Returns the sorted rows of the regression database's logged tables."""
    options = ["--data-only", "--no-unlogged-table-data", "--restrict-key=fixed"]
    dump = run_program("pg_dump", *options, f"{cluster.dsn} dbname=regression")
    # A crash advances sequences to their logged values.
    return sorted(line for line in dump.splitlines() if "pg_catalog.setval" not in line)


@CACHE_SIZES
def test_regression_suite(start_cluster, regression_directory, options):
    cluster = start_cluster("--set=max_prepared_transactions=10", *options)
    assert run_schedule(cluster, REGRESSION_DRIVER, regression_directory, "parallel_schedule") == {}
    assert (get_disk_cache_statistic(cluster, "hits") > 0) == (options == DISK_CACHE_OPTIONS)

    if not options:
        # These buffers still hold the pages as PostgreSQL changed them.
        stop_autovacuum(cluster)
        assert list_pages_changed_by_eviction(cluster, "regression") == []
        cluster.query("CREATE DATABASE regression_copy TEMPLATE regression")
        assert list_pages_changed_by_eviction(cluster, "regression_copy") == []

    rows = dump_rows(cluster)
    cluster.flush(image_all_stripes=bool(options))
    cluster.restart_from_empty_disks()
    assert dump_rows(cluster) == rows
    check_databases(cluster)


@CACHE_SIZES
def test_isolation_suite(start_cluster, options):
    cluster = start_cluster("--set=max_prepared_transactions=10", *options)
    with copy_suite(ISOLATION_DRIVER.parent) as directory:
        assert run_schedule(cluster, ISOLATION_DRIVER, directory, "isolation_schedule") == {}
    assert (get_disk_cache_statistic(cluster, "hits") > 0) == (options == DISK_CACHE_OPTIONS)


def test_differences_are_attributed_to_their_tests():
    diffs = """diff -U3 /suite/expected/int4.out /suite/results/int4.out
--- /suite/expected/int4.out\t2027-01-01
+++ /suite/results/int4.out\t2027-01-01
@@ -1,3 +1,3 @@
 SELECT 1;
-------
-     1
+     2
diff -U3 /suite/expected/text_1.out /suite/results/text.out
+ERROR:  failed
"""
    expected = {"int4": ["-------", "-     1", "+     2"], "text": ["+ERROR:  failed"]}
    assert split_differences(diffs) == expected
