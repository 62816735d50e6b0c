"""An error during planning reaches its handler unchanged, and has no effect on other plans."""

import psycopg
import pytest

SETUP_SQL = """
    CREATE TABLE loans AS SELECT id, id % 1000 AS balance FROM generate_series(1, 400000) id;
    CREATE TABLE payments AS SELECT id, id % 500 AS amount FROM generate_series(1, 400000) id;
    CREATE TABLE tiers AS SELECT 77 * id AS min_amount FROM generate_series(1, 5) id;
    ALTER TABLE loans ADD PRIMARY KEY (id);
    ALTER TABLE payments ADD PRIMARY KEY (id);
    CREATE FUNCTION get_min_amount(term_count int) RETURNS int STABLE LANGUAGE plpgsql AS $$
    BEGIN
        RETURN (SELECT max(min_amount) FROM tiers WHERE min_amount <= 600 / term_count);
    EXCEPTION WHEN division_by_zero THEN
        RETURN 10;
    END $$;
    CREATE FUNCTION require_tenant() RETURNS int STABLE LANGUAGE plpgsql
        AS $$BEGIN RAISE 'no tenant' USING ERRCODE = 'LN001', CONSTRAINT = 'tenant'; END$$;
    ANALYZE
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


def test_a_caught_planning_error_does_not_replace_the_callers_query(cluster):
    sql = """SELECT p.id FROM payments p JOIN loans l ON balance = amount
        WHERE amount = get_min_amount(0) AND p.id > %s::int ORDER BY p.id LIMIT 3"""
    assert cluster.query(sql, [2]) == [(10,)] * 3


def test_an_error_in_the_join_search_keeps_its_fields(cluster):
    with pytest.raises(psycopg.Error) as error:
        cluster.query("""SELECT count(*) FROM loans LEFT JOIN payments USING (id)
            WHERE coalesce(amount, 0) > require_tenant()""")
    assert (error.value.sqlstate, error.value.diag.constraint_name) == ("LN001", "tenant")
