"""Pushdown beside the planner hooks of crates/postgres/extension/examples/other_library.rs."""

import shutil

import pytest

from harness.cluster import REPOSITORY_ROOT
from harness.suites import create_public_directory

ROW_COUNT = 200_000


@pytest.fixture(scope="module")
def library_path(cluster):
    cluster.query(
        f"""CREATE TABLE payments (id int) PARTITION BY RANGE (id);
            CREATE TABLE hidden PARTITION OF payments FOR VALUES FROM (MINVALUE) TO (1);
            CREATE TABLE recent PARTITION OF payments DEFAULT;
            INSERT INTO payments SELECT generate_series(-{ROW_COUNT}, {ROW_COUNT});
            ANALYZE payments"""
    )
    with create_public_directory() as directory:
        yield shutil.copy(REPOSITORY_ROOT / "build/other_library.so", directory)


@pytest.fixture
def connection(cluster, library_path):
    with cluster.connect() as connection:
        connection.execute(f"LOAD '{library_path}'")
        yield connection


@pytest.mark.parametrize("mode", ["off", "auto", "prefer"])
def test_table_whose_paths_a_library_replaces_is_not_pushed_down(connection, mode):
    connection.execute(f"SET lakeshared.columnar = {mode}")
    for source, expected in [
        ("hidden", 0),
        ("payments", ROW_COUNT),
        ("hidden JOIN recent ON hidden.id = -recent.id", 0),
    ]:
        assert connection.execute(f"SELECT count(*) FROM {source}").fetchall() == [(expected,)]


def test_other_tables_are_pushed_down(connection):
    connection.execute("SET lakeshared.columnar = require")
    assert connection.execute("SELECT count(*) FROM recent").fetchall() == [(ROW_COUNT,)]


def test_upper_paths_hook_gets_no_freed_input_path(connection):
    # The projection of the index path needs no sort, but costs more than a sorted sequential scan.
    connection.execute("""CREATE TEMPORARY TABLE shuffled AS
            SELECT hashint4(id) AS key, id FROM generate_series(1, 10000) id;
        CREATE INDEX ON shuffled (key); ANALYZE shuffled; SET random_page_cost = 1000""")
    sql = "EXPLAIN SELECT id + 1 FROM shuffled ORDER BY key"
    assert "Sort" in str(list(connection.execute(sql)))


def test_path_hook_never_runs_outside_its_planner_hook(cluster, library_path):
    with cluster.connect() as connection:
        connection.execute(
            """SET lakeshared.plan_switch_delay = 0; SET lakeshared.columnar_startup_cost = 5;
               SET lakeshared.min_columnar_table_size = '1MB'; CREATE INDEX ON recent (id)"""
        )
        sql = f"SELECT id FROM recent WHERE id + 0 >= {ROW_COUNT} ORDER BY 1 LIMIT 5"
        assert "First Plan Abandoned" in str(list(connection.execute(f"EXPLAIN ANALYZE {sql}")))
        connection.execute(f"PREPARE last_row AS {sql}; EXECUTE last_row")
        connection.execute(f"LOAD '{library_path}'")
        for statement in (sql, "EXECUTE last_row"):
            assert connection.execute(statement).fetchall() == [(ROW_COUNT,)]
