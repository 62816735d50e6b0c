"""The WAL describes each user table before its tuples, and has whole pages only for rewrites."""

import psycopg
import pytest

from harness.cluster import wait_until

CREATE_TABLE = "CREATE TABLE t AS SELECT generate_series(1, 1000) AS a, 'text'::varchar AS b"

# The statements that follow CREATE_TABLE, and the table's description afterwards.
CHANGES = {
    "create_table_as": ([], "public.t (a, b)"),
    "empty_table": (["DROP TABLE t", "CREATE TABLE t (c int)"], "public.t (c)"),
    "truncate": (["TRUNCATE t"], "public.t (a, b)"),
    "truncate_twice": (
        ["TRUNCATE t; INSERT INTO t VALUES (1); TRUNCATE t; INSERT INTO t VALUES (2)"],
        "public.t (a, b)",
    ),
    "add_column": (
        ["ALTER TABLE t ADD c int2 DEFAULT -5, ADD d text DEFAULT 'x'"],
        "public.t (a, b, c, d)",
    ),
    "rename": (["ALTER TABLE t RENAME a TO z"], "public.t (z, b)"),
    "rewrite": (["ALTER TABLE t ALTER a TYPE numeric"], "public.t (a, b)"),
    "vacuum_full": (["VACUUM FULL t"], "public.t (a, b)"),
    "cluster": (["CREATE INDEX i ON t (a DESC)", "CLUSTER t USING i"], "public.t (a, b)"),
    "set_tablespace": (["ALTER TABLE t SET TABLESPACE other"], "public.t (a, b)"),
    "set_logged": (["ALTER TABLE t SET UNLOGGED", "ALTER TABLE t SET LOGGED"], "public.t (a, b)"),
    "materialized_view": (
        [
            "DROP TABLE t",
            "CREATE MATERIALIZED VIEW t AS SELECT generate_series(1, 9) AS m",
            "REFRESH MATERIALIZED VIEW t",
        ],
        "public.t (m)",
    ),
    "aborted_add_column": (
        [
            "BEGIN; ALTER TABLE t ADD c text; INSERT INTO t VALUES (0, '', 'abc'); ROLLBACK",
            "ALTER TABLE t ADD d int8; INSERT INTO t VALUES (0, '', 7)",
        ],
        "public.t (a, b, d)",
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--set=allow_in_place_tablespaces=on", "--set=wal_keep_size=1GB", "--set=shared_buffers=8MB"
    )
    cluster.query("CREATE EXTENSION pg_walinspect SCHEMA pg_catalog")
    cluster.query("CREATE TABLESPACE other LOCATION ''")
    return cluster


class WalInspector:
    """Reads the records that were logged since its creation."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.start_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()")[0][0]

    def list_records(self, table, dbname="postgres"):
        """Returns the type and description of the records for the table's main fork."""
        with self.cluster.connect(dbname) as connection:
            path = connection.execute("SELECT pg_relation_filepath(%s)", [table]).fetchone()[0]
        relation = "/".join(path.split("/")[-2:])
        sql = r"""SELECT record_type, description FROM pg_get_wal_records_info(%s, 'FFFFFFFF/0')
                  WHERE description ~ %s OR block_ref ~ %s ORDER BY start_lsn"""
        parameters = [self.start_lsn, f"/{relation} is ", f"/{relation} fork main "]
        return self.cluster.query(sql, parameters)

    def list_descriptors(self, table, dbname="postgres"):
        records = self.list_records(table, dbname)
        return [text.split(" is ")[1] for kind, text in records if kind == "DESCRIPTOR"]


def assert_paths_agree(cluster, dbname="postgres"):
    with (
        cluster.connect(dbname, columnar="off") as page_path,
        cluster.connect(dbname, columnar="require") as columnar_path,
    ):

        def try_columnar_scan():
            """A rewritten table is refused until storage has imaged it."""
            try:
                return columnar_path.execute("SELECT * FROM t")
            except psycopg.Error:
                return None

        rows = wait_until(try_columnar_scan, "scan nodes accept the table", timeout=30).fetchall()
        assert sorted(rows) == sorted(page_path.execute("SELECT * FROM t").fetchall())


@pytest.mark.parametrize("change", CHANGES)
def test_descriptor_follows_ddl(cluster, change):
    statements, expected_descriptor = CHANGES[change]
    inspector = WalInspector(cluster)
    cluster.query("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    for sql in [CREATE_TABLE, *statements]:
        cluster.query(sql)
    assert inspector.list_records("t")[0][0] == "DESCRIPTOR"
    assert inspector.list_descriptors("t")[-1] == expected_descriptor
    assert_paths_agree(cluster)


def test_next_write_replaces_the_descriptor_of_an_aborted_transaction(cluster):
    inspector = WalInspector(cluster)
    cluster.query("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    with cluster.connect() as connection:
        connection.execute(CREATE_TABLE)
        cluster.query("BEGIN; ALTER TABLE t DROP b; INSERT INTO t VALUES (0); ROLLBACK")
        assert_paths_agree(cluster)
        for _ in range(3):
            connection.execute("INSERT INTO t VALUES (0, 'later')")
    assert inspector.list_descriptors("t") == [
        "public.t (a, b)",
        "public.t (a, ........pg.dropped.2........)",
        "public.t (a, b)",
    ]
    assert_paths_agree(cluster)


@pytest.mark.parametrize("strategy", ["wal_log", "file_copy"])
def test_database_copy_has_the_descriptors_of_its_template(cluster, strategy):
    cluster.query(f"CREATE DATABASE template_{strategy}")
    with cluster.connect(f"template_{strategy}") as connection:
        connection.execute(CREATE_TABLE)
        connection.execute("ALTER TABLE t ADD c int DEFAULT 3")
    inspector = WalInspector(cluster)
    cluster.query(f"CREATE DATABASE {strategy} TEMPLATE template_{strategy} STRATEGY {strategy}")
    cluster.query(f"DROP DATABASE template_{strategy}")
    assert inspector.list_descriptors("t", strategy) == ["public.t (a, b, c)"]
    assert_paths_agree(cluster, strategy)


def test_other_relations_have_no_descriptor(cluster):
    inspector = WalInspector(cluster)
    cluster.query("CREATE UNLOGGED TABLE scratch AS SELECT 1 AS a; CREATE SEQUENCE counter")
    cluster.query("VACUUM FULL pg_description")
    for relation in ["scratch", "counter", "pg_description"]:
        assert inspector.list_descriptors(relation) == []


def test_bulk_loads_log_no_whole_heap_page(cluster):
    inspector = WalInspector(cluster)
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE loaded (a int)")
        with connection.cursor().copy("COPY loaded FROM STDIN (FREEZE)") as copy:
            copy.write("1\n" * 300_000)
        connection.execute("COMMIT")
        with connection.cursor().copy("COPY loaded FROM STDIN") as copy:
            copy.write("2\n" * 300_000)
        connection.execute("VACUUM (FREEZE, TRUNCATE off) loaded")
        connection.execute("CHECKPOINT")
    record_types = {kind for kind, _ in inspector.list_records("loaded")}
    assert "MULTI_INSERT+INIT" in record_types
    assert not record_types & {"FPI", "FPI_FOR_HINT", "VERBATIM_PAGE"}
