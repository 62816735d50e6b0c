"""Loads TPC-H data and reads the queries in tests/tpch."""

import re
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness.cluster import REPOSITORY_ROOT, Connection

SQL_DIRECTORY = REPOSITORY_ROOT / "tests" / "tpch"
TABLES = ["region", "nation", "supplier", "customer", "part", "partsupp", "orders", "lineitem"]
COPY_CHUNK_BYTES = 4 << 20
COPY_SESSION_COUNT = 12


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


def read_csv_chunks(directory: Path, tables: list[str]) -> Iterator[tuple[str, bytes]]:
    """Yields a table and some of its lines, after the header. No value may contain a newline."""
    for table in tables:
        with (directory / f"{table}.csv").open("rb") as file:
            header = file.readline()
            while chunk := file.read(COPY_CHUNK_BYTES):
                yield table, header + chunk + file.readline()


def copy_csv_files(connection: Connection, directory: Path, tables: list[str]) -> None:
    """Sessions take the chunks in order, so each table stays nearly in the order of its file."""
    chunks, lock = read_csv_chunks(directory, tables), threading.Lock()
    dsn, password = connection.info.dsn, connection.info.password

    def take_chunk() -> tuple[str, bytes] | None:
        with lock:
            return next(chunks, None)

    def run_session() -> None:
        with psycopg.connect(dsn, password=password, autocommit=True) as session:
            for table, chunk in iter(take_chunk, None):
                statement = f"COPY {table} FROM STDIN (FORMAT csv, HEADER match)".encode()
                with session.cursor().copy(statement) as copy:
                    copy.write(chunk)

    with ThreadPoolExecutor(COPY_SESSION_COUNT) as executor:
        for result in [executor.submit(run_session) for _ in range(COPY_SESSION_COUNT)]:
            result.result()


def load_data(connection: Connection, directory: Path) -> None:
    """Creates and fills the tables from the files of `generate_data`."""
    connection.execute((SQL_DIRECTORY / "schema.sql").read_bytes())
    copy_csv_files(connection, directory, TABLES)
    connection.execute((SQL_DIRECTORY / "keys.sql").read_bytes())
    connection.execute("VACUUM ANALYZE")
