"""The regression and isolation suites of every contrib module that is built."""

import subprocess

import pytest

from harness.suites import (
    CACHE_OPTIONS,
    ISOLATION_DRIVER,
    POSTGRES_BUILD_DIRECTORY,
    REGRESSION_DRIVER,
    copy_suite,
    create_public_directory,
    remove_exceptions,
    run_suite,
)

CONTRIB_DIRECTORY = POSTGRES_BUILD_DIRECTORY / "contrib"
# It needs `archive_mode = on`, which the writer refuses.
EXCLUDED_MODULE = "basic_archive"
# The union of the settings that the modules ask for.
SETTINGS = [
    "--set=autovacuum=off",
    "--set=logical_decoding_work_mem=64kB",
    "--set=max_replication_slots=4",
    "--set=pg_stat_statements.track_utility=on",
]
# dblink and postgres_fdw connect back to the server without a host or a password.
ACCESS_RULES = "local all all trust\nhost all all all scram-sha-256\n"


def read_make_variable(directory, name):
    rule = f"print-variable: ; @echo $({name})"
    command = ["make", "--silent", "--no-print-directory", f"--eval={rule}", "print-variable"]
    return subprocess.check_output(command, cwd=directory, text=True).split()


def list_modules(input_directory_name):
    modules = read_make_variable(CONTRIB_DIRECTORY, "SUBDIRS")
    modules.remove(EXCLUDED_MODULE)
    return [name for name in modules if (CONTRIB_DIRECTORY / name / input_directory_name).exists()]


@pytest.fixture(scope="module", params=CACHE_OPTIONS)
def cluster(request, start_module_cluster):
    with create_public_directory() as directory:
        (directory / "pg_hba.conf").write_text(ACCESS_RULES)
        access = [f"--set=hba_file={directory}/pg_hba.conf", "--set=unix_socket_directories=/tmp"]
        cluster = start_module_cluster(*SETTINGS, *access, *CACHE_OPTIONS[request.param])
        yield cluster
        cluster.stop()


def run_module_suite(cluster, module, driver, variable, database):
    """Runs the tests in the Makefile's `variable`, and returns the unlisted differences."""
    source_directory = CONTRIB_DIRECTORY / module
    names = read_make_variable(source_directory, variable)
    options = read_make_variable(source_directory, f"{variable}_OPTS")
    options = [option for option in options if option.startswith("--load-extension")]
    with copy_suite(source_directory) as directory:
        library = REGRESSION_DRIVER.with_name("regress.so")
        (directory / library.name).write_bytes(library.read_bytes())
        arguments = [*options, f"--dbname={database}", f"--dlpath={directory}", *names]
        differences = run_suite(cluster, driver, directory, arguments, names)
    return remove_exceptions(differences, prefix=f"{module}.")


@pytest.mark.parametrize("module", list_modules("sql"))
def test_regression_suite(cluster, module):
    assert (
        run_module_suite(cluster, module, REGRESSION_DRIVER, "REGRESS", "contrib_regression") == {}
    )


@pytest.mark.parametrize("module", list_modules("specs"))
def test_isolation_suite(cluster, module):
    database = "isolation_regression"
    assert run_module_suite(cluster, module, ISOLATION_DRIVER, "ISOLATION", database) == {}
