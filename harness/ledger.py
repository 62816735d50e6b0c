"""The loan ledger workload in bench/ledger, run through psql and pgbench."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from harness.cluster import REPOSITORY_ROOT, get_program, run_program

LEDGER_DIRECTORY = REPOSITORY_ROOT / "bench" / "ledger"
QUERIES = {
    path.stem: path.read_text() for path in sorted((LEDGER_DIRECTORY / "queries").glob("*.sql"))
}


def load_ledger(dsn: str, loan_count: int, payment_count: int, seed: int = 1) -> None:
    variables = {"ON_ERROR_STOP": 1, "loans": loan_count, "payments": payment_count, "seed": seed}
    options = [f"--variable={name}={value}" for name, value in variables.items()]
    run_program("psql", "-X", "-q", *options, "-f", LEDGER_DIRECTORY / "schema.sql", dsn)


@dataclass(frozen=True)
class WriteResult:
    commit_count: int
    commits_per_second: float


class WriteMix:
    """A pgbench process that runs 80% payments and 20% state changes."""

    def __init__(self, dsn: str, loan_count: int, *options: object) -> None:
        command = [
            get_program("pgbench"),
            "--no-vacuum",
            "--protocol=prepared",
            f"--define=loans={loan_count}",
            f"--file={LEDGER_DIRECTORY / 'payment.sql'}@80",
            f"--file={LEDGER_DIRECTORY / 'state_change.sql'}@20",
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
def run_write_mix(dsn: str, loan_count: int, *options: object) -> Iterator[WriteMix]:
    """Starts pgbench with `options`, such as --time=10, and kills it if it outlives the block."""
    write_mix = WriteMix(dsn, loan_count, *options)
    try:
        yield write_mix
    finally:
        if write_mix.is_running():
            write_mix.process.kill()
            write_mix.process.communicate()
