"""psql, psycopg, JDBC and node-postgres, with each result from scan nodes compared to pages."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import date
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from harness.cluster import REPOSITORY_ROOT, get_program
from harness.suites import build_libpq_environment

CLIENTS_DIRECTORY = Path(__file__).with_name("clients")
JDBC_DRIVER = os.environ.get("LAKESHARED_JDBC_DRIVER", "/usr/share/java/postgresql.jar")
ROW_COUNT = 10001
ALL_ROWS = "SELECT * FROM samples ORDER BY id"
TOTALS = """SELECT bucket, count(*), sum(amount), avg(large), max(instant) FROM samples
    WHERE id > %s AND amount < %s AND day <> %s AND label <> ALL(%s) GROUP BY 1 ORDER BY 1"""
FORMATS = pytest.mark.parametrize("binary", [False, True], ids=["text", "binary"])


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1")
    cluster.query((CLIENTS_DIRECTORY / "samples.sql").read_text())
    cluster.flush(image_all_stripes=True)
    cluster.query("UPDATE samples SET amount = amount + 1 WHERE id % 10 = 5")
    return cluster


@pytest.fixture(params=["writer", "reader"])
def dsn(request, cluster):
    return cluster.reader_dsn if request.param == "reader" else cluster.dsn


@pytest.fixture(scope="module", params=["jdbc", "node"])
def driver_command(request, tmp_path_factory):
    """The command that runs a scenario with the driver, without the scenario's name."""
    if request.param == "node":
        return ["node", CLIENTS_DIRECTORY / "node_scenarios.js"]
    directory, source = tmp_path_factory.mktemp("classes"), CLIENTS_DIRECTORY / "JdbcScenarios.java"
    subprocess.run(["javac", "-cp", JDBC_DRIVER, "-d", directory, source], check=True)
    return ["java", "-cp", f"{JDBC_DRIVER}:{directory}", source.stem]


@pytest.fixture
def pages(cluster):
    with cluster.connect(columnar="off") as connection:
        yield connection


@pytest.fixture
def columns(dsn):
    options = "-c lakeshared.columnar=require"
    with psycopg.connect(dsn, options=options, autocommit=True) as connection:
        yield connection


def run_client(dsn, command, input_text=None):
    environment = build_libpq_environment(dsn)
    environment["NODE_PATH"] = str(REPOSITORY_ROOT / "build" / "node" / "node_modules")
    result = subprocess.run(
        command, env=environment, input=input_text, capture_output=True, text=True, timeout=300
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def run_psql(dsn, columnar_mode, script):
    command = [get_program("psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1", f"--dbname={dsn}"]
    return run_client(dsn, command, f"SET lakeshared.columnar = {columnar_mode};\n{script}")


def export_rows(connection, sql):
    with connection.cursor().copy(f"COPY ({sql}) TO STDOUT BINARY") as copy:
        return b"".join(copy)


@pytest.mark.parametrize(
    "scenario", ["simple", "prepared", "binary", "cursor", "copy_out", "cancel"]
)
def test_driver_reads(dsn, driver_command, scenario):
    assert run_client(dsn, [*driver_command, scenario]) == "passed\n"


def test_driver_writes(cluster, driver_command):
    cluster.query("TRUNCATE uploads")
    assert run_client(cluster.dsn, [*driver_command, "write"]) == "passed\n"


def test_psql(cluster, dsn):
    script = rf"""
        \d+ samples
        \dt
        \dT+
        \dn
        \l
        \copy ({ALL_ROWS}) TO STDOUT CSV
        SELECT mood, sum(amount) FROM samples GROUP BY 1 \gdesc
        SELECT count(*) FROM samples WHERE id > $1 \bind 9000 \g
        SELECT bucket, flag, count(*) FROM samples GROUP BY 1, 2 ORDER BY 1, 2 \crosstabview
        \set FETCH_COUNT 100
        SELECT id, label FROM samples ORDER BY id;
    """
    output = run_psql(dsn, "require", script)
    assert f"({ROW_COUNT} rows)" in output
    assert output == run_psql(cluster.dsn, "off", script)


@FORMATS
def test_psycopg_statements(pages, columns, binary):
    rows = columns.execute(ALL_ROWS, binary=binary).fetchall()
    assert len(rows) == ROW_COUNT
    assert rows == pages.execute(ALL_ROWS, binary=binary).fetchall()
    assert list(columns.cursor(binary=binary).stream(ALL_ROWS)) == rows
    assert export_rows(columns, ALL_ROWS) == export_rows(pages, ALL_ROWS)


@FORMATS
@pytest.mark.parametrize("plan_cache_mode", ["force_custom_plan", "force_generic_plan"])
def test_psycopg_prepared_statements_in_pipeline(pages, columns, binary, plan_cache_mode):
    columns.execute(f"SET plan_cache_mode = {plan_cache_mode}")
    parameter_lists = [
        [first_id, Decimal("9000.505"), date(2020, 2, 2), ["naïve 5000", "other"]]
        for first_id in [0, 100, None, 70000, 5]
    ]
    with columns.pipeline():
        cursors = [
            columns.execute(TOTALS, parameters, prepare=True, binary=binary)
            for parameters in parameter_lists
        ]
    expected = [pages.execute(TOTALS, parameters).fetchall() for parameters in parameter_lists]
    assert [cursor.fetchall() for cursor in cursors] == expected


@FORMATS
@pytest.mark.parametrize("withhold", [False, True], ids=["transaction", "with_hold"])
@pytest.mark.parametrize("scrollable", [None, True], ids=["forward", "scroll"])
def test_psycopg_server_cursor(pages, columns, binary, withhold, scrollable):
    expected = pages.execute(ALL_ROWS, binary=binary).fetchall()
    columns.autocommit = False
    options = {"binary": binary, "withhold": withhold, "scrollable": scrollable}
    with columns.cursor("rows", **options) as cursor:
        cursor.execute("SELECT * FROM samples")
        rows = cursor.fetchmany(6000)
        assert columns.execute("SELECT count(*) FROM samples").fetchall() == [(ROW_COUNT,)]
        if withhold:
            columns.commit()
        rows += cursor.fetchall()
        assert sorted(rows) == expected
        if scrollable:
            cursor.scroll(0, "absolute")
            assert cursor.fetchall() == rows


def test_psycopg_cancel(columns):
    with ThreadPoolExecutor() as executor:
        execution = executor.submit(columns.execute, "TABLE endless_count")
        # The server ignores a request that arrives before the query.
        while wait([execution], timeout=0.5).not_done:
            columns.cancel_safe()
    assert isinstance(execution.exception(), psycopg.errors.QueryCanceled)
    assert columns.execute("SELECT count(*) FROM samples").fetchall() == [(ROW_COUNT,)]


def test_psycopg_writes_reach_the_next_scan(pages, columns):
    pages.execute("TRUNCATE uploads")
    data = export_rows(pages, ALL_ROWS)
    with pages.cursor().copy("COPY uploads FROM STDIN BINARY") as copy:
        copy.write(data)
    assert export_rows(columns, "SELECT * FROM uploads ORDER BY id") == data
    for row_count in range(1, 21):
        pages.execute("INSERT INTO uploads (id) VALUES (%s)", [-row_count])
        count = columns.execute("SELECT count(*) FROM uploads WHERE id < %s", [0], prepare=True)
        assert count.fetchall() == [(row_count,)]
