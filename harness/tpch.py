"""Loads TPC-H data and reads the queries in tests/tpch."""

import re
import subprocess
import sys
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, Connection

SQL_DIRECTORY = REPOSITORY_ROOT / "tests" / "tpch"
TABLES = ["region", "nation", "supplier", "customer", "part", "partsupp", "orders", "lineitem"]
COPY_CHUNK_BYTES = 1 << 20


def read_named_queries(path: Path) -> dict[str, str]:
    """Each query of the file follows a comment line with only its name."""
    parts = re.split(r"^-- (\w+)\n", path.read_text(), flags=re.M)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def read_queries() -> dict[str, str]:
    return read_named_queries(SQL_DIRECTORY / "queries.sql")


def generate_data(directory: Path, scale_factor: float) -> None:
    generator = Path(sys.executable).with_name("tpchgen-cli")
    options = [f"--scale-factor={scale_factor}", f"--output-dir={directory}", "--quiet"]
    subprocess.run([generator, "csv", *options], check=True)


def copy_csv_files(connection: Connection, directory: Path, tables: list[str]) -> None:
    for table in tables:
        statement = f"COPY {table} FROM STDIN (FORMAT csv, HEADER match)".encode()
        with (
            connection.cursor().copy(statement) as copy,
            (directory / f"{table}.csv").open("rb") as file,
        ):
            while chunk := file.read(COPY_CHUNK_BYTES):
                copy.write(chunk)


def load_data(connection: Connection, directory: Path) -> None:
    """Creates and fills the tables from the files of `generate_data`."""
    connection.execute((SQL_DIRECTORY / "schema.sql").read_bytes())
    copy_csv_files(connection, directory, TABLES)
    connection.execute((SQL_DIRECTORY / "keys.sql").read_bytes())
    connection.execute("VACUUM ANALYZE")
