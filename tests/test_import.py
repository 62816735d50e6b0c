"""`lakeshared import`, `local up --import`, and a `verify` that finds a mismatch."""

import hashlib
import shutil
import subprocess
from functools import partial

import psycopg
import pytest

from harness.cluster import get_program, run_program, wait_until
from harness.data_directory import create_data_directory
from harness.hosts import prepare_deployment
from harness.suites import check_databases

STORE_OPTIONS = ["--option=test_store.min_latency_ms=0", "--option=test_store.max_latency_ms=0"]


def hash_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


@pytest.fixture
def deployment():
    """Only its object store runs."""
    with prepare_deployment() as deployment:
        store_option = f"--test-store={deployment.allocate_address()}"
        deployment.write_config(store_option, "--prefix=first", *STORE_OPTIONS)
        deployment.start_node("store")
        yield deployment


def test_imported_tables_are_read_from_pages_and_columns(start_cluster):
    with create_data_directory(superuser="administrator") as directory:
        directory.run_sql("postgres", "CREATE DATABASE application")
        directory.run_sql(
            "application",
            """CREATE TABLE "Loans" AS SELECT generate_series(1, 100000) AS id;
            ALTER TABLE "Loans" ADD PRIMARY KEY (id), ADD COLUMN added int DEFAULT 2;
            DELETE FROM "Loans" WHERE id % 2 = 0;
            CREATE MATERIALIZED VIEW summary AS SELECT count(*) FROM "Loans" """,
        )
        directory.run_sql("application", 'BEGIN; DELETE FROM "Loans"; ROLLBACK')
        directory.run_sql(
            "postgres", 'CREATE DATABASE "-closed" TEMPLATE application ALLOW_CONNECTIONS false'
        )
        hashes = hash_files(directory.path)
        cluster = start_cluster(f"--import={directory.path}")
        assert hash_files(directory.path) == hashes
        with pytest.raises(RuntimeError, match="need a new --data-dir"):
            cluster.start(f"--import={directory.path}")

    cluster.query('ALTER DATABASE "-closed" ALLOW_CONNECTIONS true')
    query = 'SELECT sum(added), (SELECT count FROM summary) FROM "Loans"'
    for database in ["application", "-closed"]:
        for columnar in ["require", "off"]:
            with cluster.connect(database, columnar) as connection:
                connection.execute("SELECT lakeshared.snapshot_lsn()")
                assert connection.execute(query).fetchall() == [(100000, 50000)]
    check_databases(cluster)


def test_import_skips_unreadable_entries_in_a_tablespace_location(start_cluster):
    with create_data_directory() as directory:
        location = directory.path.parent / "tablespace"
        location.mkdir()
        shutil.chown(location, directory.user or location.stat().st_uid)
        directory.run_sql("postgres", f"CREATE TABLESPACE archive LOCATION '{location}'")
        directory.run_sql("postgres", "CREATE TABLE archived TABLESPACE archive AS SELECT 7 AS id")
        # Unlike the mode of `lost+found`, a dangling link also fails a listing as root.
        (location / "lost+found").mkdir(mode=0)
        (location / "dangling").symlink_to("absent")
        cluster = start_cluster(f"--import={directory.path}")
    with cluster.connect() as connection:
        assert connection.execute("SELECT id FROM archived").fetchall() == [(7,)]


def test_import_runs_no_user_function_and_gives_a_login_and_a_portable_dump(start_cluster):
    with create_data_directory() as directory:
        directory.run_sql(
            "postgres",
            """ALTER ROLE postgres VALID UNTIL '2001-01-01';
            CREATE ROLE application;
            ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO application;
            ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO application;
            ALTER DEFAULT PRIVILEGES GRANT CREATE ON SCHEMAS TO application;
            CREATE FUNCTION public.convert_to(name, name) RETURNS bytea LANGUAGE plpgsql
                AS $$BEGIN RAISE 'the function runs as %', current_user; END$$""",
        )
        cluster = start_cluster("--store-latency-ms=0..2", f"--import={directory.path}")
    assert "lakeshared" not in run_program("pg_dump", cluster.dsn)
    with pytest.raises(psycopg.Error, match="extension lakeshared requires it"):
        cluster.query("DROP VIEW lakeshared.nodes")
    cluster.query("CREATE TABLE loans (id int)")
    assert cluster.query(
        """SELECT has_table_privilege('application', 'loans', 'SELECT'),
            has_table_privilege('application', 'lakeshared.scans', 'SELECT'),
            has_function_privilege('application', 'lakeshared.fetch_status()', 'EXECUTE'),
            has_schema_privilege('application', 'lakeshared', 'CREATE')"""
    ) == [(True, False, False, False)]


def test_reading_a_table_from_minimal_wal_level_logs_no_pages(start_cluster):
    with create_data_directory() as directory:
        with (directory.path / "postgresql.conf").open("a") as settings:
            settings.write("wal_level = minimal\nmax_wal_senders = 0\n")
        directory.run_sql("postgres", "CREATE TABLE loans AS SELECT generate_series(1, 300000) id")
        cluster = start_cluster(
            "--store-latency-ms=0..2", "--set=shared_buffers=2MB", f"--import={directory.path}"
        )
    with cluster.connect(columnar="off") as connection:
        sql = "SELECT count(*) FROM loans"
        [([explanation],)] = connection.execute(f"EXPLAIN (ANALYZE, WAL, FORMAT JSON) {sql}")
        # The table has 1,328 pages.
        assert explanation["Plan"]["WAL FPI"] < 10
        assert connection.execute(sql).fetchall() == [(300000,)]


def test_import_keeps_access_rules_and_md5_roles_and_detaches_subscriptions(start_cluster):
    with create_data_directory() as directory:
        directory.run_sql(
            "postgres",
            """CREATE ROLE modern LOGIN PASSWORD 'secret'; SET password_encryption = md5;
            CREATE ROLE legacy LOGIN PASSWORD 'secret'; CREATE ROLE absent LOGIN PASSWORD 'secret';
            CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION events
                WITH (connect = false);
            ALTER SUBSCRIPTION feed ENABLE""",
        )
        # As in Debian's layout, the file is outside the data directory.
        hba_path = directory.path.parent / "rules.conf"
        (directory.path / "postmaster.opts").write_text(f'postgres "-c" "hba_file={hba_path}"')
        options = ["--store-latency-ms=0..2", "--readers=1"]
        hba_path.write_text("host all all all ldap")
        with pytest.raises(RuntimeError, match=r"(?s)hba_file.*authentication method ldap"):
            start_cluster(*options, f"--import={directory.path}")
        hba_path.write_text("host template1 all all reject\nhost all legacy, modern all trust\n")
        imported = start_cluster(*options, f"--import={directory.path}")

    assert imported.query("SELECT subenabled, subslotname FROM pg_subscription") == [(False, None)]
    restored = start_cluster(*options, "--set=ssl=on", f"--restore={imported.config_path}")
    assert restored.query("SELECT error FROM pg_hba_file_rules WHERE error IS NOT NULL") == []
    for dsn in [imported.dsn, imported.reader_dsn, restored.dsn]:
        connect = partial(psycopg.connect, dsn, password="secret", channel_binding="prefer")
        for user, method in [("legacy", "md5"), ("modern", "scram-sha-256")]:
            with connect(user=user, require_auth=method) as connection:
                assert connection.execute("SELECT current_user").fetchone() == (user,)
        for message, arguments in [
            ("rejects connection", {"user": "modern", "dbname": "template1"}),
            ("no pg_hba.conf entry", {"user": "absent"}),
            ("password authentication failed", {"user": "legacy", "password": "wrong"}),
        ]:
            with pytest.raises(psycopg.OperationalError, match=message):
                connect(**arguments)


def test_import_follows_a_configuration_directory_and_keeps_many_origins(start_cluster):
    with create_data_directory() as directory:
        (directory.path / "postgresql.auto.conf").write_text("max_replication_slots = 20")
        directory.run_sql(
            "postgres",
            """SELECT pg_replication_origin_create(id::text),
                pg_replication_origin_advance(id::text, '0/1') FROM generate_series(1, 11) id""",
        )
        config_directory = directory.path.parent
        (config_directory / "postgresql.conf").write_text(f"data_directory = '{directory.path}'")
        (config_directory / "pg_hba.conf").write_text("host all contractor all reject")
        # It was a data directory before the data moved.
        shutil.copy(directory.path / "PG_VERSION", config_directory)
        (directory.path / "postmaster.opts").write_text(f'postgres "-D" "{config_directory}"')
        options = ["--store-latency-ms=0..2", "--set=max_replication_slots=20"]
        cluster = start_cluster(*options, f"--import={directory.path}")
    assert cluster.query("SELECT count(*) FROM pg_replication_origin_status") == [(11,)]
    with pytest.raises(psycopg.OperationalError, match="rejects connection"):
        psycopg.connect(cluster.dsn, user="contractor")


def test_md5_role_logs_in_under_the_default_rules(cluster):
    cluster.query("SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'secret'")
    with psycopg.connect(cluster.dsn, user="legacy", password="secret") as connection:
        assert connection.execute("SELECT system_user").fetchone() == ("md5:legacy",)


def test_unusable_directories_are_refused_with_the_cause(deployment):
    def assert_refused(path, message):
        with pytest.raises(RuntimeError, match=message):
            deployment.run_command("import", path)

    with create_data_directory() as directory:
        path = directory.path
        assert_refused(path.parent, "cannot read PG_VERSION")
        (path / "PG_VERSION").write_text("16\n")
        assert_refused(path, "is from PostgreSQL 16")
        (path / "PG_VERSION").write_text("17\n")
        (path / "pg_tblspc/20000").symlink_to(path.parent / "unmounted")
        assert_refused(path, "tablespace .* links to .*unmounted, which does not exist")
        (path / "pg_tblspc/20000").unlink()
        directory.run_program("pg_checksums", "--enable", "--no-sync")
        assert_refused(path, "pg_checksums --disable")
        directory.run_program("pg_checksums", "--disable", "--no-sync")
        directory.run_sql("postgres", "CREATE ROLE app; CREATE SCHEMA lakeshared AUTHORIZATION app")
        assert_refused(path, "schema name lakeshared is reserved")
        directory.run_sql("postgres", "DROP SCHEMA lakeshared")
        directory.run_sql("template1", "UPDATE pg_extension SET extname = 'absent'")
        assert_refused(path, "(?s)database template1.*lacks the extensions absent")
        with pytest.raises(RuntimeError, match="exited with -9"):
            directory.run_sql("postgres", "COPY (SELECT) TO PROGRAM 'kill -9 $PPID'")
        assert_refused(path, "running or has crashed")
        (path / "postmaster.pid").unlink()
        assert_refused(path, "cluster state")


def test_verify_finds_columns_that_differ_from_pages(deployment):
    """The scan node gets the objects of a second import, which differs in one byte of one row."""
    other_config_path = deployment.directory / "other.toml"
    other_config_path.write_text(deployment.config_path.read_text().replace('"first"', '"second"'))
    with create_data_directory() as directory:
        tablespace_path = directory.path.parent / "tablespace"
        tablespace_path.mkdir()
        shutil.chown(tablespace_path, directory.user or tablespace_path.stat().st_uid)
        directory.run_sql("postgres", f"CREATE TABLESPACE other LOCATION '{tablespace_path}'")
        directory.run_sql("postgres", "CREATE TABLE notes TABLESPACE other AS SELECT 'note 1' AS a")
        deployment.run_command("import", directory.path)
        [heap_path] = [
            path for path in tablespace_path.glob("*/*/*") if b"note 1" in path.read_bytes()
        ]
        heap_path.write_bytes(heap_path.read_bytes().replace(b"note 1", b"note 2"))
        command = [
            get_program("lakeshared"),
            "import",
            directory.path,
            "--config",
            other_config_path,
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        assert "Copying" in result.stderr and "Uploading" in result.stderr

    # Nodes connect only to nodes with the same log ID.
    objects = deployment.directory / "store/objects/lakeshared"
    shutil.copy(objects / "first/log/registry", objects / "second/log/registry")
    deployment.start_all_nodes()
    with deployment.connect() as connection:
        sql = "SELECT pg_tablespace_location(oid) FROM pg_tablespace WHERE spcname = 'other'"
        assert connection.execute(sql).fetchall() == [(str(tablespace_path),)]
    assert "of 1 tables.\nNo problem found" in deployment.run_command("verify")
    deployment.stop_node("scan1")
    shutil.rmtree(deployment.directory / "scan1")
    config_path, deployment.config_path = deployment.config_path, other_config_path
    deployment.start_node("scan1")
    wait_until(lambda: "scan" in deployment.get_node_reports()["scan1"], "scan1 has started")
    command = [get_program("lakeshared"), "verify", "--config", config_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert "public.notes in database postgres: the pages have 1 rows with hash" in result.stdout

    [image_path] = deployment.directory.glob("store/**/first/**/tables/**/*.parquet")
    image_path.unlink()
    result = subprocess.run([*command, "--objects-only"], capture_output=True, text=True)
    assert (result.returncode, f"{image_path.name}: the object is missing" in result.stdout) == (
        1,
        True,
    )


def test_import_does_not_guess_the_configuration_directory(start_cluster):
    with create_data_directory() as directory:
        config_directory = directory.path.parent
        (config_directory / "postgresql.conf").write_text(f"data_directory = '{directory.path}'")
        (config_directory / "pg_hba.conf").write_text("host all contractor all reject")
        options = ["--store-latency-ms=0..2", f"--import={directory.path}"]
        for arguments in ['"-D" "/nonexistent/data"', '"-D" "data"', ""]:
            (directory.path / "postmaster.opts").write_text(f"postgres {arguments}")
            with pytest.raises(RuntimeError, match="name it with --source-config-dir"):
                start_cluster(*options)
        cluster = start_cluster(*options, f"--source-config-dir={config_directory}")
    with pytest.raises(psycopg.OperationalError, match="rejects connection"):
        psycopg.connect(cluster.dsn, user="contractor")
