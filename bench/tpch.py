"""Times TPC-H beside DuckDB. Run it as `python -m bench.tpch`."""

import sys
from pathlib import Path

import duckdb

from bench.query_suite import Suite, run_suite
from harness.tpch import SQL_DIRECTORY, TABLES, generate_data, load_data, read_queries


def load_duckdb(peer: duckdb.DuckDBPyConnection, directory: Path, scale_factor: float) -> None:
    generate_data(directory, scale_factor)
    peer.execute((SQL_DIRECTORY / "schema.sql").read_text())
    for table in TABLES:
        peer.execute(f"COPY {table} FROM ? (FORMAT csv, HEADER)", [str(directory / f"{table}.csv")])


if __name__ == "__main__":
    last_index = "lineitem_l_partkey_l_suppkey_idx"
    write_script = SQL_DIRECTORY / "update.sql"
    suite = Suite("TPC-H", last_index, read_queries(), load_duckdb, load_data, write_script)
    sys.exit(run_suite(suite))
