"""The 22 TPC-H queries return the same text from scan nodes, pages and stock PostgreSQL."""

import os
from decimal import Decimal

import psycopg
import pytest

from bench.query_suite import are_rows_equal
from harness.differential.compare import list_columnar_scans, walk_plan
from harness.stock import run_stock_server
from harness.tpch import generate_data, load_data, read_queries

SCALE_FACTOR = float(os.environ.get("TPCH_SCALE_FACTOR", "0.05"))
QUERIES = read_queries()
# These leave row versions in both the Parquet images and the tail.
CHANGES = """
    DELETE FROM lineitem WHERE l_orderkey % 101 = 0;
    DELETE FROM orders WHERE o_orderkey % 101 = 0;
    UPDATE lineitem SET l_discount = 0.06, l_returnflag = 'R' WHERE l_orderkey % 53 = 1;
    UPDATE customer SET c_mktsegment = 'BUILDING' WHERE c_custkey % 29 = 0;
"""
SETTINGS = {
    "off": "SET lakeshared.columnar = off",
    "auto": "SET lakeshared.columnar = auto",
    "require": "SET lakeshared.columnar = require",
    "require_without_nested_loops": (
        "SET lakeshared.columnar = require; SET enable_nestloop = off; SET enable_mergejoin = off"
    ),
}


def fetch_text(connection, sql):
    """Returns the column types and the rows, as the server sent them."""
    result = connection.execute(sql).pgresult
    indexes = range(result.nfields)
    rows = [[result.get_value(row, index) for index in indexes] for row in range(result.ntuples)]
    return [(result.ftype(index), result.fmod(index)) for index in indexes], rows


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tpch")
    generate_data(directory, SCALE_FACTOR)
    return directory


@pytest.fixture(scope="module")
def expected_results(data_directory):
    with run_stock_server() as dsn, psycopg.connect(dsn, autocommit=True) as connection:
        load_data(connection, data_directory)
        connection.execute(CHANGES)
        return {name: fetch_text(connection, sql) for name, sql in QUERIES.items()}


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster, data_directory):
    cluster = start_module_cluster("--readers=1")
    with cluster.connect() as connection:
        load_data(connection, data_directory)
    cluster.flush(image_all_stripes=True)
    cluster.restart_from_empty_disks()
    cluster.query(CHANGES)
    return cluster


def test_each_query_has_a_result(expected_results):
    assert list(expected_results) == [f"Q{number}" for number in range(1, 23)]
    assert [name for name, (_, rows) in expected_results.items() if rows in ([], [[None]])] == []


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("mode", SETTINGS)
def test_result_equals_stock_postgresql(loaded_cluster, expected_results, mode, name):
    with loaded_cluster.connect() as connection:
        connection.execute(SETTINGS[mode])
        assert fetch_text(connection, QUERIES[name]) == expected_results[name]
        if mode == "require_without_nested_loops":
            scans = list_columnar_scans(connection, QUERIES[name])
            assert any("Snapshot LSN" in scan for scan in scans)


@pytest.mark.parametrize("name", QUERIES)
def test_scan_nodes_run_every_join_and_aggregation(loaded_cluster, name):
    with loaded_cluster.connect() as connection:
        connection.execute(SETTINGS["require_without_nested_loops"])
        explain = f"EXPLAIN (ANALYZE, FORMAT JSON) {QUERIES[name]}"
        [([result],)] = connection.execute(explain).fetchall()
    node_types = {node["Node Type"] for node in walk_plan(result["Plan"]) if node["Actual Loops"]}
    assert node_types - {"Limit", "Result", "Sort"} == {"Custom Scan"}


@pytest.mark.parametrize(
    "rows", [[], [("a", Decimal("1.5"))] * 2, [("b", Decimal("1.5"))], [("a", Decimal("1.500001"))]]
)
def test_the_benchmark_detects_a_wrong_answer(rows):
    assert are_rows_equal([("a ", Decimal("1.5"))], [("a", 1.5)])
    assert not are_rows_equal(rows, [("a", 1.5)])


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("mode", ["off", "require"])
def test_reader_result_equals_stock_postgresql(loaded_cluster, expected_results, mode, name):
    with loaded_cluster.connect_to_reader(columnar=mode) as connection:
        assert fetch_text(connection, QUERIES[name]) == expected_results[name]
