"""Loads TPC-H data and reads the queries in tests/tpch."""

import re
import subprocess
import sys
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, Connection

SQL_DIRECTORY = REPOSITORY_ROOT / "tests" / "tpch"
TABLES = ["region", "nation", "supplier", "customer", "part", "partsupp", "orders", "lineitem"]
COPY_CHUNK_BYTES = 1 << 20


def read_queries() -> dict[str, str]:
    parts = re.split(r"^-- (Q\d+)\n", (SQL_DIRECTORY / "queries.sql").read_text(), flags=re.M)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def generate_data(directory: Path, scale_factor: float) -> None:
    generator = Path(sys.executable).with_name("tpchgen-cli")
    options = [f"--scale-factor={scale_factor}", f"--output-dir={directory}", "--quiet"]
    subprocess.run([generator, "csv", *options], check=True)


def load_data(connection: Connection, directory: Path) -> None:
    """Creates and fills the tables from the files of `generate_data`."""
    connection.execute((SQL_DIRECTORY / "schema.sql").read_bytes())
    for table in TABLES:
        statement = f"COPY {table} FROM STDIN (FORMAT csv, HEADER match)".encode()
        with (
            connection.cursor().copy(statement) as copy,
            (directory / f"{table}.csv").open("rb") as file,
        ):
            while chunk := file.read(COPY_CHUNK_BYTES):
                copy.write(chunk)
    connection.execute((SQL_DIRECTORY / "keys.sql").read_bytes())
    connection.execute("VACUUM ANALYZE")
