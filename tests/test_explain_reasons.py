"""EXPLAIN gives a reason for each operation of a generated query that runs in PostgreSQL."""

import random

import psycopg
import pytest

from bench import plan_choice
from harness.differential.operators import generate_query
from harness.differential.runner import create_keyed_table
from harness.differential.schema import CREATE_TYPES_SQL, Table

QUERY_COUNT = 1000
OPERATIONS = {
    **dict.fromkeys(["Nested Loop", "Hash Join", "Merge Join"], "join"),
    **dict.fromkeys(["Aggregate", "Group"], "aggregation"),
    **dict.fromkeys(["Sort", "Incremental Sort", "Merge Append"], "sort"),
    **dict.fromkeys(["Function Scan", "Values Scan"], "function or VALUES"),
    **dict.fromkeys(["Recursive Union", "WorkTable Scan"], "recursion"),
    "Unique": "DISTINCT",
    "WindowAgg": "window",
    "SetOp": "set operation",
    "ProjectSet": "select list",
    "CTE Scan": "CTE",
}
# These need a reason only for their filters. Any other node type fails the test.
PASSIVE_NODE_TYPES = {
    *["Append", "Limit", "Result", "Subquery Scan", "Custom Scan", "Gather", "Gather Merge"],
    *["Hash", "Materialize", "Memoize", "Bitmap Index Scan", "BitmapAnd", "BitmapOr"],
}
LARGE_TABLES_SQL = "SET lakeshared.min_columnar_table_size = 0"
SETTINGS = {
    "prefer": "SET lakeshared.columnar = prefer",
    "auto": "SET lakeshared.columnar_startup_cost = 150",
    "generic": "SET lakeshared.columnar = prefer; SET plan_cache_mode = force_generic_plan",
}


@pytest.fixture(scope="module")
def tables(cluster):
    generator = random.Random(1)
    tables = [Table(f"table{index}", generator, 0, 0) for index in range(3)]
    with cluster.connect() as connection:
        connection.execute(CREATE_TYPES_SQL)
        for table in tables:
            connection.execute(table.generate_create().encode())
            connection.execute(table.generate_insert(1000).encode())
        connection.execute("ANALYZE")
        return [*tables, create_keyed_table(connection, tables[0])]


def list_nodes(node):
    """Omits the row plan to which a columnar scan can fall back."""
    children = node.get("Plans", [])
    if node["Node Type"] == "Custom Scan":
        children = [child for child in children if "Subplan Name" in child]
    return [node, *(other for child in children for other in list_nodes(child))]


def list_unexplained_operations(report):
    lines = report.get("Runs in PostgreSQL", [])
    explained = {line.partition(": ")[0] for line in lines if line.partition(": ")[2]}
    operations = []
    for node in list_nodes(report["Plan"]):
        node_type = node["Node Type"]
        if "Relation Name" in node:
            # A partition's line has the name of its table, which is a prefix of its own.
            operation = f"scan of {node['Relation Name']}"
            operations.append(next(filter(operation.startswith, explained), operation))
        elif node_type not in PASSIVE_NODE_TYPES:
            operations.append(OPERATIONS[node_type])
        elif "Filter" in node and "Not Pushed Down" not in node:
            operations.append("filter of a subquery" if node_type == "Subquery Scan" else "filter")
        if node.get("Parent Relationship") == "SubPlan":
            operations.append("subquery in an expression")
    return sorted(set(operations) - explained)


def explain_query(connection, sql, parameters=()):
    if parameters:
        connection.execute(f"DEALLOCATE ALL; PREPARE statement AS {sql}".encode(), prepare=False)
        sql = f"EXECUTE statement ({', '.join(parameters)})"
    sql = f"EXPLAIN (VERBOSE, FORMAT JSON) {sql}"
    return connection.execute(sql.encode(), prepare=False).fetchone()[0][0]


@pytest.mark.parametrize("name", SETTINGS)
def test_each_operation_of_a_generated_query_has_a_reason(cluster, tables, name):
    generator, checked_count = random.Random(name), 0
    with cluster.connect() as connection:
        connection.execute(f"{LARGE_TABLES_SQL}; {SETTINGS[name]}")
        for _ in range(QUERY_COUNT):
            query = generate_query(generator, tables)
            try:
                report = explain_query(connection, query.sql, query.parameters)
            except (psycopg.DataError, psycopg.NotSupportedError):
                # PostgreSQL's planner evaluates constant expressions, and refuses some full joins.
                continue
            if any({"Relation Name", "Relations"} & n.keys() for n in list_nodes(report["Plan"])):
                assert not list_unexplained_operations(report), f"{query.sql}\n{report}"
                checked_count += "Runs in PostgreSQL" in report
    assert checked_count > QUERY_COUNT / 5


def test_each_operation_on_indexed_tables_has_a_reason(cluster):
    plan_choice.load_tables(cluster, 20_000)
    with cluster.connect() as connection:
        connection.execute(LARGE_TABLES_SQL)
        for shape in plan_choice.SHAPES:
            for seed in range(20):
                sql = plan_choice.generate_query(random.Random(f"{shape} {seed}"), shape)
                assert not list_unexplained_operations(explain_query(connection, sql)), sql


@pytest.mark.usefixtures("tables")
def test_a_missing_reason_is_detected(cluster):
    with cluster.connect() as connection:
        connection.execute(LARGE_TABLES_SQL)
        report = explain_query(connection, "SELECT max(xmin::text) FROM table0 WHERE $1", ["true"])
    assert not list_unexplained_operations(report)
    del report["Runs in PostgreSQL"][0]
    assert list_unexplained_operations(report) == ["aggregation"]
