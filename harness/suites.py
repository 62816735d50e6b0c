"""Runs `pg_regress` suites on a cluster.

A test may differ from its expected output only by the lines in an exception file, NAME.diff, which
also states the cause.
"""

import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

from harness.cluster import DIST_DIRECTORY, REPOSITORY_ROOT, Cluster, run_program

POSTGRES_BUILD_DIRECTORY = Path(
    os.environ.get("LAKESHARED_POSTGRES_BUILD", DIST_DIRECTORY.parent / "build" / "postgres")
)
REGRESSION_DRIVER = POSTGRES_BUILD_DIRECTORY / "src/test/regress/pg_regress"
ISOLATION_DRIVER = POSTGRES_BUILD_DIRECTORY / "src/test/isolation/pg_isolation_regress"
EXCEPTIONS_DIRECTORY = REPOSITORY_ROOT / "tests" / "regression_exceptions"
TINY_CACHES = [
    "--set=shared_buffers=4MB",
    # A scan of a table above a quarter of the buffers would start at a concurrent scan's block,
    # and the expected outputs start at block 0.
    "--set=synchronize_seqscans=off",
    "--set=lakeshared.relation_cache_entries=500",
    "--set=lakeshared.written_lsn_slots=4096",
]
CACHE_OPTIONS = {"default": [], "tiny_caches": TINY_CACHES}
# The disk cache has its default size. It receives pages only once shared buffers are full.
DISK_CACHE_OPTIONS = [*TINY_CACHES, "--set=lakeshared.disk_cache_size=-1"]


@contextmanager
def create_public_directory() -> Iterator[Path]:
    """Yields a temporary directory that the server's operating system user can read."""
    directory = Path(tempfile.mkdtemp(prefix="lakeshared-suites-"))
    directory.chmod(0o755)
    try:
        yield directory
    finally:
        if os.environ.get("LAKESHARED_KEEP_DATA"):
            print(f"kept {directory}")
        else:
            shutil.rmtree(directory)


@contextmanager
def copy_suite(source_directory: Path) -> Iterator[Path]:
    """Yields a copy of a suite in which the server can write results."""
    with create_public_directory() as directory:
        shutil.copytree(source_directory, directory, dirs_exist_ok=True)
        (directory / "results").mkdir(exist_ok=True)
        (directory / "results").chmod(0o777)
        yield directory


def build_libpq_environment(dsn: str) -> dict[str, str]:
    """Returns this process's environment with the connection parameters of `dsn`."""
    parameters = conninfo_to_dict(dsn)
    names = ["host", "port", "user", "password"]
    variables = {f"PG{name.upper()}": str(parameters.get(name, "")) for name in names}
    return os.environ | variables | {"LD_LIBRARY_PATH": str(DIST_DIRECTORY / "lib")}


def list_changed_lines(diff: str) -> list[str]:
    return [line for line in diff.splitlines() if re.match(r"(?!--- /|\+\+\+ /)[-+]", line)]


def split_differences(diffs: str) -> dict[str, list[str]]:
    """Returns the changed lines in the text of regression.diffs, by test name."""
    parts = re.split(r"^diff .*/results/(\S+)\.out$", diffs, flags=re.M)
    return dict(zip(parts[1::2], map(list_changed_lines, parts[2::2]), strict=True))


def run_suite(
    cluster: Cluster, driver: Path, directory: Path, arguments: Sequence[str], names: Sequence[str]
) -> dict[str, list[str]]:
    """Returns the changed lines of each test that fails. `arguments` must select `names`."""
    command = [str(driver), f"--bindir={DIST_DIRECTORY / 'bin'}", *arguments]
    environment = build_libpq_environment(cluster.dsn)
    # The server can run as another user, and it overwrites a file that psql creates.
    result = subprocess.run(
        command, cwd=directory, env=environment, umask=0, capture_output=True, text=True
    )

    outcomes = re.findall(r"^(ok|not ok) +\d+ +[-+] (\S+)", result.stdout, flags=re.M)
    assert [name for _, name in outcomes] == list(names), result.stdout + result.stderr
    diffs_path = directory / "regression.diffs"
    diffs = diffs_path.read_text(errors="replace") if diffs_path.exists() else ""
    differences = split_differences(diffs)
    assert set(differences) == {name for outcome, name in outcomes if outcome != "ok"}
    return differences


def remove_exceptions(differences: dict[str, list[str]], prefix: str = "") -> dict[str, list[str]]:
    """Returns the differences that do not equal their exception file, `prefix` + NAME.diff."""

    def read_exception(name: str) -> list[str] | None:
        path = EXCEPTIONS_DIRECTORY / f"{prefix}{name}.diff"
        return list_changed_lines(path.read_text()) if path.exists() else None

    return {name: lines for name, lines in differences.items() if lines != read_exception(name)}


def check_databases(cluster: Cluster) -> None:
    """Verifies every heap and B-tree, and that each B-tree has all of its heap's tuples."""
    options = ["--install-missing", "--heapallindexed", "--parent-check", "--jobs=4"]
    run_program("pg_amcheck", *options, "--all", f"--maintenance-db={cluster.dsn}")
