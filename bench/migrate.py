"""Times the copy of one large table by `lakeshared migrate` and by `pg_dump | psql`.

Usage: build/venv/bin/python -m bench.migrate [--rows COUNT]
"""

import argparse
import subprocess
import time

import psycopg
from psycopg.conninfo import make_conninfo

from harness.cluster import Cluster, get_program, run_temporary_cluster
from harness.stock import run_stock_server

RUN_COUNT = 3
CREATE_TABLE = """CREATE TABLE payments AS SELECT id, id % 1000 AS loan_id, id / 100.0 AS amount,
        now() AS paid_at, md5(id::text) AS reference FROM generate_series(1, {row_count}) id;
    ALTER TABLE payments ADD PRIMARY KEY (id)"""


def copy_by_dump(cluster: Cluster, source: str, target: str) -> None:
    cluster.query("CREATE DATABASE ledger")
    with subprocess.Popen([get_program("pg_dump"), source], stdout=subprocess.PIPE) as dump:
        command = [get_program("psql"), "--quiet", "--set=ON_ERROR_STOP=1", target]
        subprocess.run(command, stdin=dump.stdout, stdout=subprocess.DEVNULL, check=True)


def measure_copy(source: str, job_count: int | None, row_count: int) -> float:
    """Without `job_count`, it uses `pg_dump`."""
    with run_temporary_cluster("--readers=0", "--set=shared_buffers=1GB") as cluster:
        target, start_time = make_conninfo(cluster.dsn, dbname="ledger"), time.monotonic()
        if job_count is None:
            copy_by_dump(cluster, source, target)
        else:
            cluster.run_admin_command(
                "migrate", "start", f"--source={source}", f"--jobs={job_count}"
            )
        seconds = time.monotonic() - start_time
        with cluster.connect("ledger") as connection:
            [(count,)] = connection.execute("SELECT count(*) FROM payments")
        if count != row_count:
            raise RuntimeError(f"the copy has {count} rows, expected {row_count}")
        if job_count is not None:
            cluster.run_admin_command("migrate", "cancel", f"--source={source}")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=5_000_000)
    row_count = parser.parse_args().rows
    with run_stock_server() as dsn:
        source = make_conninfo(dsn, dbname="ledger")
        for database_dsn, statement in [
            (dsn, "CREATE DATABASE ledger"),
            (source, CREATE_TABLE.format(row_count=row_count)),
            (source, "VACUUM"),
        ]:
            with psycopg.connect(database_dsn, autocommit=True) as connection:
                connection.execute(statement)
        for label, job_count in [("pg_dump", None), ("--jobs=0", 0), ("--jobs=8", 8)] * RUN_COUNT:
            print(f"{label}: {measure_copy(source, job_count, row_count):.1f} s", flush=True)


if __name__ == "__main__":
    main()
