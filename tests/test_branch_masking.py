"""No client of a branch sees what its initial script has masked."""

import pytest
from pyarrow.parquet import read_table

from harness.cluster import run_program
from harness.copies import write_branch_config, write_config_copy
from harness.iceberg import open_table

SMALL_OPTIONS = ["--log-nodes=1", "--storage-nodes=1", "--scan-nodes=1"]
MASKING_SCRIPT = r"""
UPDATE customers SET name = 'masked' WHERE name = 'personal';
\connect second
BEGIN; CREATE TEMP TABLE scratch (); ROLLBACK;
CREATE TEMP TABLE scratch ();
DELETE FROM notes;
DO $$BEGIN DROP TABLE missing; EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'a: error: b'; END$$;
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Its database `guarded`, which no script uses, refuses ordinary logins."""
    parent = start_module_cluster("--store-latency-ms=0..2", *SMALL_OPTIONS)
    parent.query("CREATE DATABASE second")
    parent.query(
        """CREATE ROLE analyst;
        CREATE TABLE customers AS SELECT id, CASE id % 2 WHEN 0 THEN 'personal' END AS name
            FROM generate_series(1, 1000) id;
        CREATE INDEX ON customers (upper(name));
        CREATE STATISTICS pairs (mcv) ON name, (id % 2) FROM customers; ANALYZE customers"""
    )
    with parent.connect("second") as connection:
        connection.execute(
            """CREATE TABLE notes AS SELECT 'personal' AS body FROM generate_series(1, 9);
            ANALYZE notes"""
        )
    parent.query("CREATE DATABASE guarded")
    with parent.connect("guarded") as connection:
        connection.execute(
            """CREATE FUNCTION refuse_login() RETURNS event_trigger LANGUAGE plpgsql
                AS $$BEGIN RAISE 'no logins'; END$$;
            CREATE EVENT TRIGGER refuse_login ON login EXECUTE FUNCTION refuse_login();
            ALTER DATABASE guarded SET local_preload_libraries = missing"""
        )
    parent.flush(image_all_stripes=True)
    return parent


@pytest.fixture(scope="module")
def branch(cluster, start_module_cluster, tmp_path_factory):
    """Its parent has prepared transactions with a new row, a new password and locks."""
    transactions = [
        ("postgres", "INSERT INTO customers VALUES (0, 'personal')"),
        ("postgres", "CREATE ROLE clerk LOGIN PASSWORD 'production'"),
        ("second", "ALTER ROLE analyst PASSWORD 'production'; UPDATE notes SET body = body"),
    ]
    for index, (database, sql) in enumerate(transactions):
        with cluster.connect(database) as connection:
            connection.execute(f"BEGIN; {sql}; PREPARE TRANSACTION 'it''s \\{index}'")
    script_path = tmp_path_factory.mktemp("script") / "mask.sql"
    script_path.write_text(MASKING_SCRIPT)
    try:
        return start_module_cluster(
            *SMALL_OPTIONS,
            "--readers=1",
            f"--branch={cluster.config_path}",
            "--branch-name=staging",
            f"--init-sql={script_path}",
        )
    finally:
        for index, (database, _) in enumerate(transactions):
            with cluster.connect(database) as connection:
                connection.execute(f"ROLLBACK PREPARED 'it''s \\{index}'")


def test_prepared_transactions_are_rolled_back(branch):
    assert branch.query("TABLE pg_prepared_xacts") == []
    assert branch.query("SELECT count(*), max(name) FROM customers") == [(1000, "masked")]
    assert branch.query("SELECT rolname FROM pg_authid WHERE rolpassword IS NOT NULL") == [
        ("postgres",)
    ]


def test_statistics_have_only_masked_values(cluster, branch):
    query = """SELECT (SELECT count(*) FROM pg_stats item WHERE item::text ILIKE %(value)s),
        (SELECT count(*) FROM pg_stats_ext WHERE most_common_vals::text ILIKE %(value)s)"""

    def count_statistics(source, database, value):
        with source.connect(database) as connection:
            return connection.execute(query, {"value": f"%{value}%"}).fetchone()

    assert count_statistics(cluster, "postgres", "personal") == (2, 1)
    assert count_statistics(cluster, "second", "personal") == (1, 0)
    assert count_statistics(branch, "postgres", "personal") == (0, 0)
    assert count_statistics(branch, "second", "personal") == (0, 0)
    assert count_statistics(branch, "postgres", "masked") == (2, 1)


def test_iceberg_files_have_only_masked_values(branch):
    branch.run_admin_command("iceberg", "publish", "customers")
    table = open_table(branch, "customers")
    paths = [task.file.file_path for task in table.scan().plan_files()]
    files = [read_table(table.io.new_input(path).open()) for path in paths]
    assert {name for file in files for name in file["name"].to_pylist()} == {None, "masked"}


def test_branch_of_a_position_before_the_end_of_the_script_is_refused(cluster, branch):
    [(start_lsn,)] = cluster.query(
        "SELECT oldest_lsn::text FROM lakeshared.history WHERE name = 'staging'"
    )
    unstarted_path = write_branch_config(cluster, "unstarted")
    output = cluster.run_admin_command(
        "branch", "create", "unstarted", f"--branch-config={unstarted_path}"
    )
    for name, parent_path, lsn in [
        ("staging", branch.config_path, start_lsn),
        ("unstarted", unstarted_path, output.split("LSN ")[1].split(".")[0]),
    ]:
        config_path = write_config_copy(
            parent_path,
            cluster.directory / "nested.toml",
            prefix=f"branches/{name}/branches/nested",
            cluster_id="nested",
            cluster_secret="n" * 32,
        )
        arguments = [f"--config={parent_path}", f"--branch-config={config_path}", f"--to-lsn={lsn}"]
        with pytest.raises(RuntimeError, match="had not finished its initial script"):
            run_program("lakeshared", "branch", "create", "nested", *arguments)
        with pytest.raises(RuntimeError, match="had not finished its initial script"):
            run_program("lakeshared", "snapshot", "create", "early", *arguments[::2])
        assert run_program("lakeshared", "branch", "list", f"--config={parent_path}") == ""


@pytest.mark.parametrize(
    "ending",
    [
        "",
        "\n\\quit\n",
        ";\n\\set ON_ERROR_STOP off\nDROP TABLE missing",
        "; SAVEPOINT s;\n\\set ON_ERROR_STOP off\nDROP TABLE missing; COMMIT",
        "; PREPARE TRANSACTION 'mask'",
        ";\n\\connect second\nDELETE FROM notes; COMMIT",
        "; CREATE TEMP TABLE scratch (); SET application_name = other;\n\\connect second\n",
    ],
)
def test_script_that_does_not_commit_fails(cluster, start_cluster, tmp_path, ending):
    (tmp_path / "mask.sql").write_text(f"BEGIN; UPDATE customers SET name = 'masked'{ending}")
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/mask.sql"]
    with pytest.raises(RuntimeError, match="the script must commit"):
        start_cluster(*SMALL_OPTIONS, *options)


@pytest.mark.parametrize(
    "script",
    [
        "\\unset ON_ERROR_STOP\nSET log_min_messages = panic; UPDATE customers SET missing = 0",
        "\\set ON_ERROR_STOP off\n\\include missing.sql",
        "\\set ON_ERROR_STOP off\nDO $$BEGIN RAISE NOTICE E'a\\nb'; RAISE 'missing'; END$$",
        "\\set ON_ERROR_STOP off\n\\warn -n NOTICE: masking\nUPDATE customers SET missing = 0",
        "\\if :undefined\nUPDATE customers SET name = 'masked';\n\\endif",
    ],
)
def test_error_that_does_not_stop_psql_fails_the_script(cluster, start_cluster, tmp_path, script):
    (tmp_path / "mask.sql").write_text(script)
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/mask.sql"]
    with pytest.raises(RuntimeError, match=r"without any error: .*(missing|undefined)"):
        start_cluster(*SMALL_OPTIONS, *options)


def test_script_with_nul_bytes_is_refused(cluster, start_cluster, tmp_path):
    (tmp_path / "mask.sql").write_text("UPDATE customers SET name = 'masked'", "utf-16-be")
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/mask.sql"]
    with pytest.raises(RuntimeError, match="contains a NUL byte"):
        start_cluster(*SMALL_OPTIONS, *options)


def test_script_ignores_the_default_role_of_a_database(cluster, start_cluster, tmp_path):
    cluster.query("CREATE DATABASE tenants")
    with cluster.connect("tenants") as connection:
        connection.execute(
            """CREATE ROLE application; CREATE TABLE accounts AS SELECT 'personal' AS name;
            ALTER TABLE accounts OWNER TO application,
                ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            ALTER DATABASE tenants SET role = application"""
        )
    (tmp_path / "mask.sql").write_text("\\connect tenants\nUPDATE accounts SET name = 'masked'")
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/mask.sql"]
    branch = start_cluster(*SMALL_OPTIONS, *options, "--branch-name=default-role")
    with branch.connect("tenants") as connection:
        connection.execute("SET ROLE NONE")
        assert connection.execute("TABLE accounts").fetchall() == [("masked",)]


def test_script_drops_a_database(cluster, start_cluster, tmp_path):
    (tmp_path / "drop.sql").write_text("DROP DATABASE guarded")
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/drop.sql"]
    branch = start_cluster(*SMALL_OPTIONS, *options, "--branch-name=without-database")
    assert branch.query("SELECT FROM pg_database WHERE datname = 'guarded'") == []


def test_empty_listings_and_notices_do_not_fail_the_script(cluster, start_cluster, tmp_path):
    (tmp_path / "list.sql").write_text(
        r"""\dt missing.*
        \drds missing
        DO $$BEGIN RAISE NOTICE E'rejected:\nerror: one\n\nERROR:  two'
            USING DETAIL = 'FATAL: three'; END$$;
        CREATE TABLE listed ()"""
    )
    options = [f"--branch={cluster.config_path}", f"--init-sql={tmp_path}/list.sql"]
    branch = start_cluster(*SMALL_OPTIONS, *options, "--branch-name=empty-listing")
    assert branch.query("TABLE listed") == []
