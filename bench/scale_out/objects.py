"""Requests to the test store under the write mix, from its request log."""

import argparse
import json
import os
import time
from collections import Counter

from bench.commits.runs import run_pgbench
from bench.scale_out.commits import build_write_load
from harness.cluster import Cluster, parse_lsn

REQUEST_LOG_FILTER = "info,requests=debug"


def get_object_kind(key: str) -> str:
    """Returns a name from the key layout in docs/internals/formats.md, such as `manifest`."""
    segments = key.split("/")
    return segments[2] if segments[0] == "shards" and len(segments) > 2 else segments[0]


def get_wal_position(cluster: Cluster) -> int:
    return parse_lsn(cluster.query("SELECT pg_current_wal_lsn()::text")[0][0])


def measure_objects(cluster: Cluster, arguments: argparse.Namespace) -> int:
    log_path = arguments.store_log or cluster.directory / "logs" / "store.log"
    with log_path.open("rb") as log:
        log.seek(0, os.SEEK_END)
        start_time, start_lsn = time.monotonic(), get_wal_position(cluster)
        run = run_pgbench(cluster.dsn, build_write_load(arguments))
        wal_bytes = get_wal_position(cluster) - start_lsn
        hours = (time.monotonic() - start_time) / 3600
        # The first and the last line can be partial.
        entries = [json.loads(line) for line in log.readlines()[1:-1] if line.startswith(b"{")]
    request_counts: Counter[tuple[str, str]] = Counter()
    uploaded_bytes: Counter[tuple[str, str]] = Counter()
    for entry in entries:
        if entry["target"] == "requests":
            group = (entry["method"], get_object_kind(entry["key"]))
            request_counts[group] += 1
            uploaded_bytes[group] += entry["uploaded_bytes"]
    if not request_counts:
        raise RuntimeError(
            f"{log_path} has no requests: start the store with log_format=json"
            f" and LAKESHARED_LOG={REQUEST_LOG_FILTER}"
        )
    print(f"  writes: {run.format_summary()}; {wal_bytes / run.commit_count:.0f} WAL bytes each")
    for group, count in sorted(request_counts.items()):
        ratio = uploaded_bytes[group] / wal_bytes
        print(f"  {' '.join(group):16}{count / hours:12,.0f} an hour{ratio:8.3f} per WAL byte")
    print(f"  {uploaded_bytes.total() / wal_bytes:.2f} bytes uploaded per WAL byte")
    return 0
