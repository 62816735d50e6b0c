"""Scans stay fresh and exact while nothing reaches the object store."""

import time
from contextlib import closing

import pytest

from harness.ledger import QUERIES, FreshnessChecker, compare_scan_paths, load_ledger, run_write_mix

LOAN_COUNT = 50_000
OUTAGE_SECONDS = 60


def list_data_files(cluster):
    return set(cluster.bucket_directory.glob("shards/*/log/*"))


@pytest.mark.parametrize("outage", ["blocked uploads", "stopped storage nodes"])
def test_scans_stay_fresh_during_outage(start_cluster, outage):
    cluster = start_cluster()
    load_ledger(cluster.dsn, LOAN_COUNT, LOAN_COUNT)
    with (
        run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--rate=2000", "--time=600") as mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        # The first statements bring the catalog pages that they need into shared_buffers.
        checker.commit_payment()
        assert checker.find_violations() == []
        cluster.flush()
        if outage == "blocked uploads":
            cluster.set_store_faults(block_uploads=True)
        else:
            cluster.kill_nodes("storage1", "storage2")
        # Uploads that had begun can still land.
        time.sleep(5)
        initial_files = list_data_files(cluster)

        end_time = time.monotonic() + OUTAGE_SECONDS
        while time.monotonic() < end_time:
            checker.commit_payment()
            assert checker.find_violations() == []
            time.sleep(0.02)
        assert list_data_files(cluster) <= initial_files
        assert mix.is_running()

        cluster.set_store_faults()
        cluster.start()
        cluster.flush()
        with cluster.connect() as connection:
            assert compare_scan_paths(connection, QUERIES) == []
