"""Tablespaces behave as in PostgreSQL, although a permanent relation has no file."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from psycopg import errors

ATTEMPT_COUNT = 200


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=1", "--set=allow_in_place_tablespaces=on")


def test_databases_of_a_tablespace_include_those_with_permanent_tables(writer, reader):
    sql = """SELECT datname FROM pg_tablespace space, pg_tablespace_databases(space.oid) id
             JOIN pg_database ON oid = id WHERE spcname = 'archive'"""
    writer.execute("CREATE TABLESPACE archive LOCATION ''")
    assert writer.execute(sql).fetchall() == []
    for kind in ["", "UNLOGGED"]:
        writer.execute(f"CREATE {kind} TABLE payments{kind} () TABLESPACE archive")
        assert writer.execute(sql).fetchall() == reader.execute(sql).fetchall() == [("postgres",)]


def test_drop_fails_without_waiting_for_an_open_creation(cluster, writer):
    writer.execute("CREATE TABLESPACE pending LOCATION ''")
    with cluster.connect() as creator, creator.transaction():
        creator.execute("CREATE TABLE drafts () TABLESPACE pending")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not empty"):
            writer.execute("DROP TABLESPACE pending")


def test_drop_and_a_concurrent_creation_do_not_both_commit(cluster, writer):
    def try_statement(connection, sql):
        with suppress(errors.UndefinedObject, errors.ObjectNotInPrerequisiteState):
            connection.execute(sql)

    with cluster.connect() as creator, ThreadPoolExecutor() as executor:
        for index in range(ATTEMPT_COUNT):
            writer.execute(f"CREATE TABLESPACE space{index} LOCATION ''")
            statements = [
                f"DROP TABLESPACE space{index}",
                f"""SELECT count(*) FROM generate_series(1, {index * 100});
                    CREATE TABLE table{index} (id int) TABLESPACE space{index}""",
            ]
            list(executor.map(try_statement, [writer, creator], statements))
    orphans = writer.execute("""SELECT relname FROM pg_class WHERE reltablespace <> 0
                                AND reltablespace NOT IN (SELECT oid FROM pg_tablespace)""")
    assert orphans.fetchall() == []
