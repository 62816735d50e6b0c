"""PostgreSQL's core regression and isolation suites, run on a cluster.

A test may differ from its expected output only by the lines in regression_exceptions/NAME.diff,
which also states the cause.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import DIST_DIRECTORY, run_program

SUITES_DIRECTORY = Path(
    os.environ.get("LAKESHARED_POSTGRES_BUILD", DIST_DIRECTORY.parent / "build" / "postgres"),
    "src/test",
)
EXCEPTIONS_DIRECTORY = Path(__file__).with_name("regression_exceptions")
TINY_CACHES = [
    "--set=shared_buffers=4MB",
    "--set=lakeshared.relation_cache_entries=500",
    "--set=lakeshared.written_lsn_slots=4096",
]
CACHE_SIZES = pytest.mark.parametrize("options", [[], TINY_CACHES], ids=["default", "tiny_caches"])


@pytest.fixture
def suites_directory():
    """A copy of both suites that the server's operating system user can read and write."""
    directory = Path(tempfile.mkdtemp(prefix="lakeshared-suites-"))
    directory.chmod(0o755)
    for suite in ["regress", "isolation"]:
        shutil.copytree(SUITES_DIRECTORY / suite, directory / suite)
        (directory / suite / "results").mkdir(exist_ok=True)
        (directory / suite / "results").chmod(0o777)
    yield directory
    if os.environ.get("LAKESHARED_KEEP_DATA"):
        print(f"kept {directory}")
    else:
        shutil.rmtree(directory)


def list_changed_lines(diff):
    return [line for line in diff.splitlines() if re.match(r"(?!--- /|\+\+\+ /)[-+]", line)]


def split_differences(diffs):
    """Returns the changed lines in the text of regression.diffs, by test name."""
    parts = re.split(r"^diff .*/results/(\S+)\.out$", diffs, flags=re.M)
    return dict(zip(parts[1::2], map(list_changed_lines, parts[2::2]), strict=True))


def run_suite(cluster, directory, program, schedule):
    """Returns the differences that are not listed as exceptions."""
    parameters = conninfo_to_dict(cluster.dsn)
    environment = os.environ | {
        "PGPASSWORD": parameters.get("password", ""),
        "LD_LIBRARY_PATH": str(DIST_DIRECTORY / "lib"),
    }
    command = [directory / program, f"--schedule={schedule}", f"--bindir={DIST_DIRECTORY / 'bin'}"]
    command += [f"--dlpath={directory}"]
    command += [f"--{name}={parameters[name]}" for name in ["host", "port", "user"]]
    # The server can run as another user, and it overwrites a file that psql creates.
    result = subprocess.run(
        command, cwd=directory, env=environment, umask=0, capture_output=True, text=True
    )

    scheduled = re.findall(r"^test: (.*)", (directory / schedule).read_text(), flags=re.M)
    outcomes = re.findall(r"^(ok|not ok) +\d+ +[-+] (\S+)", result.stdout, flags=re.M)
    assert [name for _, name in outcomes] == " ".join(scheduled).split(), result.stderr
    diffs_path = directory / "regression.diffs"
    diffs = diffs_path.read_text(errors="replace") if diffs_path.exists() else ""
    differences = split_differences(diffs)
    assert set(differences) == {name for outcome, name in outcomes if outcome != "ok"}
    return {name: lines for name, lines in differences.items() if lines != read_exception(name)}


def read_exception(name):
    path = EXCEPTIONS_DIRECTORY / f"{name}.diff"
    return list_changed_lines(path.read_text()) if path.exists() else None


def check_databases(cluster):
    """Verifies every heap and B-tree, and that each B-tree has all of its heap's tuples."""
    options = ["--install-missing", "--heapallindexed", "--parent-check", "--jobs=4"]
    run_program("pg_amcheck", *options, "--all", f"--maintenance-db={cluster.dsn}")


def dump_rows(cluster):
    """Returns the sorted rows of the regression database's logged tables."""
    options = ["--data-only", "--no-unlogged-table-data", "--restrict-key=fixed"]
    dump = run_program("pg_dump", *options, f"{cluster.dsn} dbname=regression")
    # A crash advances sequences to their logged values.
    return sorted(line for line in dump.splitlines() if "pg_catalog.setval" not in line)


@CACHE_SIZES
def test_regression_suite(start_cluster, suites_directory, options):
    cluster = start_cluster("--set=max_prepared_transactions=10", *options)
    directory = suites_directory / "regress"
    assert run_suite(cluster, directory, "pg_regress", "parallel_schedule") == {}

    rows = dump_rows(cluster)
    cluster.flush(image_all_stripes=bool(options))
    cluster.restart_from_empty_disks()
    assert dump_rows(cluster) == rows
    check_databases(cluster)


@CACHE_SIZES
def test_isolation_suite(start_cluster, suites_directory, options):
    cluster = start_cluster("--set=max_prepared_transactions=10", *options)
    directory = suites_directory / "isolation"
    assert run_suite(cluster, directory, "pg_isolation_regress", "isolation_schedule") == {}


def test_differences_are_attributed_to_their_tests():
    diffs = """diff -U3 /suite/expected/int4.out /suite/results/int4.out
--- /suite/expected/int4.out\t2027-01-01
+++ /suite/results/int4.out\t2027-01-01
@@ -1,3 +1,3 @@
 SELECT 1;
-------
-     1
+     2
diff -U3 /suite/expected/text_1.out /suite/results/text.out
+ERROR:  failed
"""
    expected = {"int4": ["-------", "-     1", "+     2"], "text": ["+ERROR:  failed"]}
    assert split_differences(diffs) == expected
