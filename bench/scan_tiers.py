"""Scans of a table in time order from each tier, beside DuckDB on the same objects."""

import argparse
import os
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack, closing
from pathlib import Path

import duckdb

from bench.measurement import MIB, pin_process, read_cpu_seconds, read_resident_bytes
from bench.options import create_parser
from bench.query_suite import are_rows_equal, start_cluster
from bench.scans.loading import run_concurrently
from harness.cluster import Cluster, Row, wait_until
from harness.ledger import run_write_mix

ROWS_PER_DAY = 1_000_000
BATCH_ROW_COUNT = 20_000
CREATE_SQL = (
    "CREATE TABLE IF NOT EXISTS events (paid_on date, dealer_id int, cents int, channel int)"
)
INSERT_SQL = """INSERT INTO events
    SELECT date '2020-01-01' + {day}, (hashint8(id) & 2147483647) % 5000,
           5000 + (hashint8(-id) & 2147483647) % 90000, (hashint8(3 * id) & 63)
    FROM generate_series({first_id}::bigint, {last_id}) id"""
# It changes no result. Nine of ten updates go to the last fiftieth of the table.
WRITE_SCRIPT = r"""\set first_block CASE WHEN random(1, 10) = 1 THEN 0 ELSE :blocks * 49 / 50 END
\set block random(:first_block, :blocks - 1)
\set line random(1, 185)
UPDATE events SET channel = channel + 1 WHERE ctid = format('(%s,%s)', :block::int, :line::int)::tid
"""
QUERIES = {
    "one day": "SELECT count(*), sum(cents) FROM events WHERE paid_on = '2020-01-08'",
    "one column": "SELECT count(*), sum(cents) FROM events",
    "by dealer": "SELECT dealer_id, sum(cents) FROM events GROUP BY 1 ORDER BY 1",
}
UPDATE_COUNT_SQL = "SELECT pg_stat_get_tuples_updated('events'::regclass)"
# Short retention and small page caches keep the disk space of one machine low.
CLUSTER_OPTIONS = [
    *["--readers=0", "--scan-nodes=1", "--storage-nodes=1", "--log-nodes=1", "--retention=2s"],
    "--config=storage.disk_cache_mib=256",
    "--config=storage.background_threads=8",
    "--set=autovacuum=off",
    "--set=lakeshared.bulk_wal_rate=0",
]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser("python -m bench.scan_tiers", __doc__)
    add_option = parser.add_argument
    add_option("--rows", type=int, default=100_000_000, help="the table grows to this size")
    add_option("--runs", type=int, default=3, help="alternating runs of each query")
    add_option("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES), help="to run")
    add_option("--write-rate", type=int, default=0, help="updates a second, after DuckDB's runs")
    add_option("--write-seconds", type=int, default=60, help="of updates before the first scan")
    add_option("--scan-cores", type=int, default=8, help="for the scan node and for DuckDB")
    add_option("--data-dir", type=Path, help="keep the cluster running here")
    add_option("--httpfs", default="httpfs", help="DuckDB's installed extension, or its file")
    add_option(
        "--duckdb-threads",
        type=int,
        nargs="*",
        default=[128, 512],
        help="thread counts to compare; each thread waits for one request at a time",
    )
    return parser.parse_known_args()


def list_event_inserts(first_id: int, end_id: int) -> list[str]:
    return [
        INSERT_SQL.format(
            day=start // ROWS_PER_DAY, first_id=start, last_id=start + BATCH_ROW_COUNT - 1
        )
        for start in range(first_id, end_id, BATCH_ROW_COUNT)
    ]


def load_events(cluster: Cluster, row_count: int) -> None:
    cluster.query(CREATE_SQL)
    with cluster.connect(columnar="require") as connection:
        [(old_count,)] = connection.execute("SELECT count(*) FROM events")
    if old_count >= row_count:
        return
    cluster.kill_nodes("scan1", empty_disks=True)
    run_concurrently(cluster.dsn, list_event_inserts(old_count, row_count))
    cluster.flush(image_all_stripes=True)
    cluster.start()


def time_duckdb(cluster: Cluster, sql: str, thread_count: int, extension: str) -> list[Row]:
    store = tomllib.loads(cluster.config_path.read_text())["object_store"]
    # A file's name starts with its stripe index and its LSN.
    paths = sorted(cluster.list_parquet_files("events"), key=lambda path: path.name)
    paths = list({path.name.partition("-")[0]: path for path in paths}.values())
    urls = [f"s3://{path.relative_to(cluster.bucket_directory.parent)}" for path in paths]
    config = {"threads": thread_count, "autoinstall_known_extensions": False}
    with closing(duckdb.connect(config=dict(config))) as peer:
        peer.load_extension(extension)
        for name, value in {
            "s3_endpoint": store["endpoint"].removeprefix("http://"),
            "s3_access_key_id": store["access_key_id"],
            "s3_secret_access_key": store["secret_access_key"],
            "s3_region": store["region"],
            "s3_url_style": "path",
            "s3_use_ssl": False,
            "httpfs_connection_caching": True,
        }.items():
            peer.execute(f"SET GLOBAL {name} = ?", [value])
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        # The table has no dead rows, so DuckDB need not read `_ls_visible`.
        rows = peer.execute(sql.replace("FROM events", f"FROM read_parquet({urls})")).fetchall()
        seconds, cpu_seconds = (
            time.perf_counter() - start_time,
            time.process_time() - start_cpu_time,
        )
    print(f"  DuckDB, {thread_count} threads: {seconds * 1000:.0f} ms, {cpu_seconds:.2f} core-s")
    return rows


def measure_scan_disk(cluster: Cluster) -> int:
    """Waits until the scan node has written its downloads."""
    sizes = [-1]

    def is_disk_unchanged() -> bool:
        sizes.append(cluster.wait_for_report_field("scan1", "scan")["disk_bytes"])
        return sizes[-1] == sizes[-2]

    wait_until(is_disk_unchanged, "the scan node has written its cache")
    return sizes[-1]


def restart_scan_node(cluster: Cluster, cpus: list[int], keeps_disk: bool) -> None:
    """Also removes the node's files from the kernel's page cache."""
    directory = cluster.get_node("scan1").data_directory
    measure_scan_disk(cluster)
    cluster.kill_nodes("scan1")
    # The node would load these columns before the scan.
    (directory / "scanned-columns").unlink(missing_ok=True)
    for path in [*directory.glob("images/*"), *directory.glob("files/*")]:
        if not keeps_disk:
            path.unlink()
            continue
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.start()
    pin_process(cluster.get_node("scan1").pid or 0, cpus)


def start_writes(stack: ExitStack, cluster: Cluster, rate: int) -> None:
    script_path = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "update.sql"
    script_path.write_text(WRITE_SCRIPT)
    [(block_count,)] = cluster.query("SELECT pg_relation_size('events') / 8192")
    options = [f"--rate={rate}", f"--define=blocks={block_count}", "--client=64", "--time=86400"]
    stack.enter_context(run_write_mix(cluster.dsn, 0, *options, scripts=[str(script_path)]))


def time_scan(cluster: Cluster, sql: str, tier: str) -> list[Row]:
    scan_pid = cluster.get_node("scan1").pid or 0
    with cluster.connect(columnar="require") as connection:
        connection.execute("SET lakeshared.aggregate_cache = off")
        # This waits until the node follows the log, and reads no image.
        connection.execute("SELECT count(*) FROM events WHERE paid_on < '2000-01-01'")
        disk_bytes = measure_scan_disk(cluster)
        start_cpu_seconds, start_time = read_cpu_seconds([scan_pid]), time.perf_counter()
        cursor = connection.execute(sql)
        print(
            f"  {tier}: {(time.perf_counter() - start_time) * 1000:.0f} ms,"
            f" {read_cpu_seconds([scan_pid]) - start_cpu_seconds:.2f} core-s,"
            f" {read_resident_bytes(scan_pid) / MIB:.0f} MiB resident,"
            f" {(measure_scan_disk(cluster) - disk_bytes) / MIB:.1f} MiB added to the disk cache"
        )
        return cursor.fetchall()


def main() -> int:
    arguments, options = parse_arguments()
    cpus, wrong_count = sorted(os.sched_getaffinity(0))[-arguments.scan_cores :], 0
    options = [*CLUSTER_OPTIONS, f"--config=scan.worker_threads={len(cpus)}", *options]
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, options)
        load_events(cluster, arguments.rows)
        os.sched_setaffinity(0, cpus)
        names = [name for name in arguments.queries for _ in range(arguments.runs)]
        results: dict[str, list[list[Row]]] = {name: [] for name in names}
        for name in names if arguments.duckdb_threads else []:
            print(f"{name}:", flush=True)
            for count in arguments.duckdb_threads:
                results[name].append(time_duckdb(cluster, QUERIES[name], count, arguments.httpfs))
        if arguments.write_rate:
            start_writes(stack, cluster, arguments.write_rate)
            time.sleep(arguments.write_seconds)
        for name in names:
            [(update_count,)] = cluster.query(UPDATE_COUNT_SQL)
            print(f"{name}, after {update_count:,} updates:", flush=True)
            for tier in ["object store", "disk", "memory"]:
                if tier != "memory":
                    restart_scan_node(cluster, cpus, keeps_disk=tier == "disk")
                results[name].append(time_scan(cluster, QUERIES[name], tier))
        for first, *others in results.values():
            wrong_count += sum(not are_rows_equal(rows, first) for rows in others)
    print(f"{wrong_count} results differ")
    return 1 if wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
