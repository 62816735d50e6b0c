"""The loan ledger workload in bench/ledger, run through psql and pgbench."""

import re
import subprocess
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import psycopg

from harness.cluster import REPOSITORY_ROOT, Cluster, Connection, get_program, run_program

LEDGER_DIRECTORY = REPOSITORY_ROOT / "bench" / "ledger"
QUERIES = {
    path.stem: path.read_text() for path in sorted((LEDGER_DIRECTORY / "queries").glob("*.sql"))
}
WRITE_SCRIPTS = (f"{LEDGER_DIRECTORY}/payment.sql@80", f"{LEDGER_DIRECTORY}/state_change.sql@20")


def load_ledger(dsn: str, loan_count: int, payment_count: int, seed: int = 1) -> None:
    variables = {"ON_ERROR_STOP": 1, "loans": loan_count, "payments": payment_count, "seed": seed}
    options = [f"--variable={name}={value}" for name, value in variables.items()]
    run_program("psql", "-X", "-q", *options, "-f", LEDGER_DIRECTORY / "schema.sql", dsn)


def connect_to_dsn(dsn: str, columnar: str) -> Connection:
    """Opens an autocommit connection to the database that `dsn` names."""
    return psycopg.connect(dsn, options=f"-c lakeshared.columnar={columnar}", autocommit=True)


def warm_buffers(dsn: str) -> None:
    """Reads the ledger into shared_buffers. An index build leaves none of its pages there."""
    sql = """CREATE EXTENSION IF NOT EXISTS pg_prewarm;
             SELECT pg_prewarm(oid) FROM pg_class
             WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')"""
    run_program("psql", "-X", "-c", sql, dsn)


@dataclass(frozen=True)
class WriteResult:
    commit_count: int
    commits_per_second: float


class WriteMix:
    """A pgbench process that runs `scripts`, each of which is PATH@WEIGHT."""

    def __init__(self, dsn: str, loan_count: int, *options: object, scripts: Sequence[str]) -> None:
        command = [
            get_program("pgbench"),
            "--no-vacuum",
            "--protocol=prepared",
            f"--define=loans={loan_count}",
            *(f"--file={script}" for script in scripts),
            *map(str, options),
            dsn,
        ]
        self.process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait_for_result(self) -> WriteResult:
        """Waits for pgbench to finish, and fails if any of its clients did."""
        output, _ = self.process.communicate()
        count = re.search(r"^number of transactions actually processed: (\d+)", output, re.M)
        rate = re.search(r"^tps = ([\d.]+)", output, re.M)
        if self.process.returncode != 0 or not count or not rate:
            raise RuntimeError(f"pgbench exited with {self.process.returncode}: {output[-2000:]}")
        return WriteResult(int(count[1]), float(rate[1]))


@contextmanager
def run_write_mix(
    dsn: str, loan_count: int, *options: object, scripts: Sequence[str] = WRITE_SCRIPTS
) -> Iterator[WriteMix]:
    """Starts pgbench with `options`, such as --time=10, and kills it if it outlives the block."""
    write_mix = WriteMix(dsn, loan_count, *options, scripts=scripts)
    try:
        yield write_mix
    finally:
        if write_mix.is_running():
            write_mix.process.kill()
            write_mix.process.communicate()


def read_text_rows(connection: Connection, sql: str) -> list[list[bytes | None]]:
    """Returns the rows as PostgreSQL prints them, so that a different scale is a difference."""
    result = connection.execute(sql, prepare=False).pgresult
    assert result is not None
    return [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]


def compare_scan_paths(connection: Connection, queries: Mapping[str, str]) -> list[str]:
    """Returns the names of the queries whose columnar and page results differ in one snapshot."""
    differing_names = []
    with connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        for name, sql in queries.items():
            connection.execute("SET LOCAL lakeshared.columnar = off")
            expected_rows = read_text_rows(connection, sql)
            connection.execute("SET LOCAL lakeshared.columnar = require")
            if read_text_rows(connection, sql) != expected_rows:
                differing_names.append(name)
    return differing_names


class FreshnessChecker:
    """Commits a payment on one connection, and then expects it in a scan through `reader_dsn`."""

    def __init__(self, cluster: Cluster) -> None:
        self.writer = cluster.connect()
        self.scanner = cluster.connect_to_reader(columnar="require")
        self.channel = f"check-{uuid.uuid4().hex}"
        self.payment_count = 0

    def commit_payment(self) -> None:
        self.writer.execute(
            """WITH updated AS (UPDATE loans SET balance = balance - 1 WHERE loan_id = 1
                                RETURNING loan_id)
               INSERT INTO payments (loan_id, amount, channel, paid_at)
               SELECT loan_id, 1, %s, now() FROM updated""",
            [self.channel],
        )
        self.payment_count += 1

    def find_violations(self) -> list[str]:
        """Scans for the committed payments and reconciles the ledger."""
        violations = []
        sql = "SELECT count(*) FROM payments WHERE channel = %s"
        [(scanned_count,)] = self.scanner.execute(sql, [self.channel]).fetchall()
        if scanned_count != self.payment_count:
            violations.append(f"a scan saw {scanned_count} of {self.payment_count} payments")
        rows = read_text_rows(self.scanner, QUERIES["reconciliation"])
        if rows != [[b"0.00"]]:
            violations.append(f"reconciliation returned {rows}")
        return violations

    def close(self) -> None:
        self.writer.close()
        self.scanner.close()
