"""A plan relies on no catalog fact that is newer than its snapshot."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans

ACCOUNTS_SQL = """
    CREATE TABLE accounts (id int, code int UNIQUE, region int);
    INSERT INTO accounts SELECT n, NULL, n % 3 FROM generate_series(1, 3000) n
"""
SET_NOT_NULL_SQL = "UPDATE accounts SET code = id; ALTER TABLE accounts ALTER code SET NOT NULL"
# `part` is no partition yet, and all of its codes are 1.
PARTITIONED_SQL = """
    CREATE TABLE accounts (id int, code int NOT NULL, region int) PARTITION BY RANGE (code);
    CREATE TABLE negative PARTITION OF accounts FOR VALUES FROM (MINVALUE) TO (0);
    CREATE TABLE part (LIKE accounts);
    INSERT INTO part SELECT n, 1, n % 3 FROM generate_series(1, 3000) n
"""
ATTACH_SQL = "ALTER TABLE accounts ATTACH PARTITION part FOR VALUES FROM ({}) TO (MAXVALUE)"
GROUPS_SQL = "SELECT region, count(*) FROM accounts GROUP BY code, region ORDER BY 1"
EXPECTED_GROUPS = [(0, 1000), (1, 1000), (2, 1000)]
BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
# The statements before and after the snapshot.
MIGRATIONS = {
    "not_null": (ACCOUNTS_SQL, SET_NOT_NULL_SQL),
    "attached_partition": (
        f"{PARTITIONED_SQL}; CREATE UNIQUE INDEX ON accounts (code)",
        f"UPDATE part SET code = id; {ATTACH_SQL.format(0)}",
    ),
    "validated_index": (
        f"{PARTITIONED_SQL}; {ATTACH_SQL.format(0)}; DROP TABLE negative;"
        " CREATE UNIQUE INDEX codes ON ONLY accounts (code)",
        "UPDATE part SET code = id; CREATE UNIQUE INDEX part_codes ON part (code);"
        " ALTER INDEX codes ATTACH PARTITION part_codes",
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1")


@pytest.fixture(autouse=True)
def reset_schema(cluster):
    cluster.query("DROP SCHEMA public CASCADE; CREATE SCHEMA public")


def connect(cluster, role):
    open_connection = cluster.connect if role == "writer" else cluster.connect_to_reader
    connection = open_connection(columnar="prefer")
    connection.execute("SET enable_indexscan = off; SET lakeshared.columnar_startup_cost = 0")
    return connection


def run_separately(cluster, statements):
    for statement in statements.split(";"):
        cluster.query(statement)


@pytest.mark.parametrize("role", ["writer", "reader"])
@pytest.mark.parametrize("name", MIGRATIONS)
def test_a_snapshot_sees_the_rows_that_violate_a_later_constraint(cluster, role, name):
    setup_sql, migration_sql = MIGRATIONS[name]
    cluster.query(setup_sql)
    with connect(cluster, role) as connection:
        connection.execute(BEGIN_SQL)
        run_separately(cluster, migration_sql)
        # A reader also reads the catalogs at the snapshot.
        is_empty = (role, name) == ("reader", "attached_partition")
        assert connection.execute(GROUPS_SQL).fetchall() == ([] if is_empty else EXPECTED_GROUPS)
        connection.execute("COMMIT")
        assert len(connection.execute(GROUPS_SQL).fetchall()) == 3000
        [scan] = list_columnar_scans(connection, GROUPS_SQL)
        assert "Pushed Group Key" in scan and "Row Path Reason" not in scan


def test_a_snapshot_sees_the_duplicates_of_an_index_that_was_invalid(cluster):
    cluster.query(f"{PARTITIONED_SQL}; DROP TABLE accounts; ALTER TABLE part RENAME TO accounts")
    with pytest.raises(errors.UniqueViolation):
        cluster.query("CREATE UNIQUE INDEX CONCURRENTLY codes ON accounts (code)")
    with connect(cluster, "writer") as connection:
        connection.execute(BEGIN_SQL)
        run_separately(cluster, "UPDATE accounts SET code = id; REINDEX INDEX codes")
        assert connection.execute(GROUPS_SQL).fetchall() == EXPECTED_GROUPS


def test_a_refresh_that_waited_for_a_migration_stores_the_rows_of_its_snapshot(cluster):
    cluster.query(f"{ACCOUNTS_SQL}; CREATE MATERIALIZED VIEW totals AS {GROUPS_SQL} WITH NO DATA")
    with (
        cluster.connect() as migration,
        connect(cluster, "writer") as refresh,
        ThreadPoolExecutor() as executor,
    ):
        with migration.transaction():
            migration.execute(SET_NOT_NULL_SQL)
            result = executor.submit(refresh.execute, "REFRESH MATERIALIZED VIEW totals")
            waiting_sql = "SELECT 1 FROM pg_locks WHERE NOT granted"
            wait_until(lambda: cluster.query(waiting_sql), "the refresh waits")
        result.result()
    assert cluster.query("TABLE totals ORDER BY 1") == EXPECTED_GROUPS


@pytest.mark.parametrize(
    "migration_sql",
    [
        "ALTER TABLE accounts DETACH PARTITION part; UPDATE part SET code = 100;"
        + ATTACH_SQL.format(100),
        "UPDATE part SET code = 100;"
        " CREATE TABLE small PARTITION OF accounts FOR VALUES FROM (0) TO (100)",
        "ALTER TABLE accounts DROP region",
    ],
)
def test_a_cursor_on_a_reader_ignores_later_bounds_and_columns(cluster, migration_sql):
    cluster.query(f"{PARTITIONED_SQL}; ALTER TABLE accounts ATTACH PARTITION part DEFAULT")
    with connect(cluster, "reader") as reader, reader.transaction():
        reader.execute("""
            DECLARE totals NO SCROLL CURSOR FOR
            SELECT (SELECT sum(region) FROM accounts WHERE code < n), random() < 2
            FROM generate_series(5, 6) n
        """)
        assert reader.execute("FETCH totals").fetchall() == [(3000, True)]
        run_separately(cluster, migration_sql)
        reader.execute("SELECT 1")
        assert reader.execute("FETCH totals").fetchall() == [(3000, True)]
