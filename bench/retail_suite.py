"""Times BI queries on a wide, partitioned table beside DuckDB: `python -m bench.retail_suite`."""

import sys
from pathlib import Path

import duckdb

from bench.query_suite import Suite, run_suite
from harness.cluster import Connection
from harness.tpch import copy_csv_files, read_named_queries

SQL_DIRECTORY = Path(__file__).with_name("retail")
TABLES = ["stores", "products", "customers", "sales"]
SALES_PER_SCALE_FACTOR = 2_000_000
MONTHS = [f"{year}-{month:02}-01" for year in (2022, 2023, 2024) for month in range(1, 13)]


def load_duckdb(peer: duckdb.DuckDBPyConnection, directory: Path, scale_factor: float) -> None:
    """Generates the rows in `peer`, and writes them to `directory`."""
    peer.execute("SET VARIABLE row_count = ?::bigint", [int(scale_factor * SALES_PER_SCALE_FACTOR)])
    peer.execute((SQL_DIRECTORY / "schema.sql").read_text())
    peer.execute((SQL_DIRECTORY / "data.sql").read_text())
    for table in TABLES:
        peer.execute(f"COPY {table} TO ? (FORMAT csv, HEADER)", [str(directory / f"{table}.csv")])


def load_cluster(connection: Connection, directory: Path) -> None:
    schema = (SQL_DIRECTORY / "schema.sql").read_text().rstrip(";\n")
    connection.execute(f"SET TimeZone = 'UTC'; {schema} PARTITION BY RANGE (ordered_at)".encode())
    for start, end in zip(MONTHS, [*MONTHS[1:], "2025-01-01"], strict=True):
        name = f"sales_{start[:7].replace('-', '_')}"
        bounds = f"FOR VALUES FROM ('{start}') TO ('{end}')"
        connection.execute(f"CREATE TABLE {name} PARTITION OF sales {bounds}".encode())
    copy_csv_files(connection, directory, TABLES)
    connection.execute("CREATE INDEX sales_by_customer ON sales (customer_id)")
    connection.execute("VACUUM ANALYZE")


if __name__ == "__main__":
    queries = read_named_queries(SQL_DIRECTORY / "queries.sql")
    write_script = SQL_DIRECTORY / "update.sql"
    suite = Suite("Retail", "sales_by_customer", queries, load_duckdb, load_cluster, write_script)
    sys.exit(run_suite(suite))
