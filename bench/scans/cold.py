"""Scans from empty scan nodes, and of more than their memory, beside DuckDB on the same files."""

import statistics
import tomllib
from pathlib import Path

from bench.measurement import read_resident_bytes
from bench.query_suite import are_rows_equal
from bench.scans.oracle import get_answer
from bench.scans.setup import Setup
from harness.cluster import Cluster
from harness.ledger import QUERIES

SQL = QUERIES["delinquency_by_dealer"]
RUN_COUNT = 3
MIB = 1 << 20
# Of two nodes, each scans 3.5 bytes for each loan, and needs about 1 for its index and bitmaps.
SMALL_MEMORY_BYTES_PER_LOAN = 2


def list_newest_images(cluster: Cluster) -> list[Path]:
    """A file's name starts with its stripe index and its LSN."""
    paths = sorted(cluster.list_parquet_files("loans"), key=lambda path: path.name)
    return list({path.name.partition("-")[0]: path for path in paths}.values())


def measure_cold_scans(setup: Setup) -> None:
    cluster = setup.cluster
    if cluster is None:
        raise SystemExit("the cold scenario restarts scan nodes, so it needs a local cluster")
    setup.remove_tail()
    paths = list_newest_images(cluster)
    image_bytes = sum(path.stat().st_size for path in paths)
    files = f"(SELECT * FROM read_parquet({list(map(str, paths))}) WHERE _ls_visible)"
    peer_sql = SQL.replace("FROM loans", f"FROM {files}")
    expected_rows = setup.peer.fetch_rows(peer_sql)
    peer_time = statistics.median(setup.peer.time_query(peer_sql)[0] for _ in range(RUN_COUNT))
    print(f"  DuckDB on {image_bytes / MIB:,.0f} MiB of local Parquet files: {peer_time:.0f} ms")

    original_settings = tomllib.loads(cluster.config_path.read_text())["scan"]
    memory_mib = max(setup.loan_count * SMALL_MEMORY_BYTES_PER_LOAN // MIB, 1)
    little_memory = {"table_memory_mib": memory_mib}
    no_disk = {**little_memory, "file_cache_mib": 0, "column_cache_mib": 0}
    variants = {
        "in memory": {},
        f"{memory_mib} MiB of memory": little_memory,
        f"{memory_mib} MiB and no disk": no_disk,
    }
    wrong_count = 0
    try:
        for title, settings in variants.items():
            setup.restart_scan_nodes(**settings)
            with setup.connect() as connection:
                answers = [get_answer(connection, SQL) for _ in range(1 + RUN_COUNT)]
            wrong_count += sum(not are_rows_equal(answer.rows, expected_rows) for answer in answers)
            first_time, *later_times = (answer.milliseconds for answer in answers)
            resident_mib = max(map(read_resident_bytes, setup.scan_pids)) / MIB
            print(
                f"  {title}: first scan {first_time:.0f} ms, then"
                f" {statistics.median(later_times):.0f} ms; {resident_mib:,.0f} MiB resident"
            )
    finally:
        setup.restart_scan_nodes(**{key: original_settings[key] for key in no_disk})
    setup.report_checks(len(variants) * (1 + RUN_COUNT), wrong_count)
