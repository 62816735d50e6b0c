"""No transaction and no set of snapshots costs a scan node more than its size warrants."""

from contextlib import ExitStack

import pytest

from bench.measurement import read_cpu_seconds
from harness.cluster import wait_until
from tests.test_scan_memory import read_peak_memory_mib

LOAD_SCRIPT = """DO $$ BEGIN
    {first_statement};
    FOR id IN 1..{row_count} LOOP
        BEGIN INSERT INTO {table} VALUES ({value}); EXCEPTION WHEN data_exception THEN END;
    END LOOP;
    {last_statement};
END $$"""
PARTITION_COUNT = 4000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--scan-nodes=1",
        "--config=scan.table_memory_mib=256",
        "--config=scan.freshness_timeout=10m",
        "--set=max_connections=250",
    )
    cluster.query("CREATE TABLE events (id int); CREATE TABLE days (id int) PARTITION BY LIST (id)")
    for start in range(0, PARTITION_COUNT, 100):
        cluster.query(
            ";".join(
                f"CREATE TABLE day{index} PARTITION OF days FOR VALUES IN ({index})"
                for index in range(start, start + 100)
            )
        )
    return cluster


def measure_scan_cpu_seconds(cluster, first_statement="NULL", last_statement="NULL", **load):
    """Returns the time until the scan node has applied the load."""
    pids = [cluster.get_node("scan1").pid]
    script = LOAD_SCRIPT.format(
        first_statement=first_statement, last_statement=last_statement, **load
    )
    with cluster.connect(columnar="require") as connection:
        connection.execute("SELECT count(*) FROM events")
        start_seconds = read_cpu_seconds(pids)
        cluster.query(script)
        connection.execute("SELECT count(*) FROM events")
    return read_cpu_seconds(pids) - start_seconds


def test_idle_snapshots_take_bounded_memory(cluster):
    cluster.query(f"INSERT INTO days SELECT generate_series(0, {PARTITION_COUNT - 1})")
    with cluster.connect(columnar="require") as connection, ExitStack() as stack:
        connection.execute("SELECT count(*) FROM days")
        start_mib = read_peak_memory_mib(cluster, "scan1")
        for _ in range(200):
            idle_connection = stack.enter_context(cluster.connect())
            idle_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            connection.execute("INSERT INTO events VALUES (1)")
        [(start_time,)] = connection.execute("SELECT now()")

        def has_floor_passed():
            """A table's floor passes a snapshot after 45 s."""
            sql = "INSERT INTO events VALUES (1) RETURNING now() - '55 s'::interval > %s"
            return connection.execute(sql, [start_time]).fetchone()[0]

        wait_until(has_floor_passed, "the snapshots are 55 s old", 300)
        assert read_peak_memory_mib(cluster, "scan1") - start_mib < 384
        idle_connection.execute("SET lakeshared.columnar = require")
        count_sql = "SELECT count(*) FROM day7"
        assert idle_connection.execute(count_sql).fetchall() == [(1,)]


def test_truncation_after_many_subtransactions_costs_as_much_as_a_deletion(cluster):
    def measure_load(command):
        return measure_scan_cpu_seconds(
            cluster,
            "DROP TABLE IF EXISTS staging; CREATE TABLE staging (id int)",
            f"{command} staging",
            table="staging",
            value="id",
            row_count=900_000,
        )

    assert measure_load("TRUNCATE") < 3 * measure_load("DELETE FROM") + 5


def test_subtransactions_in_many_partitions_cost_as_much_as_in_one(cluster):
    def measure_load(partition_count):
        value = f"id % {partition_count}"
        return measure_scan_cpu_seconds(cluster, table="days", value=value, row_count=1_500_000)

    assert measure_load(PARTITION_COUNT) < 3 * measure_load(1) + 5
