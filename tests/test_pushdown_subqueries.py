"""Each CTE and view has one result, and a subquery runs only where its parameters have values."""

import pytest

from harness.differential.compare import list_columnar_scans

SETUP_SQL = """
    CREATE TABLE dealers AS SELECT n AS id, 100 AS percent FROM generate_series(1, 10) n;
    ALTER TABLE dealers ADD PRIMARY KEY (id);
    CREATE TABLE loans AS SELECT id, id % 10 + 1 AS dealer_id, id * 7919 % 10000 AS borrower_id,
        id % 7 AS grade, id % 100 AS balance, md5(id::text) AS note
        FROM generate_series(1, 20000) id;
    ALTER TABLE loans ADD PRIMARY KEY (id);
    CREATE TABLE payments AS SELECT id, id * 7919 % 20000 + 1 AS loan_id, id % 3 AS period
        FROM generate_series(1, 60000) id;
    CREATE TABLE audits AS SELECT id AS loan_id FROM generate_series(1, 200) id;
    ANALYZE
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def columnar(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("SET lakeshared.columnar_startup_cost = 0; SET jit = off")
        yield connection


def test_two_references_to_a_cte_with_ties_see_the_same_rows(columnar):
    sql = """WITH batch AS MATERIALIZED (SELECT p.id FROM payments p JOIN loans l ON l.id = loan_id
            WHERE balance > (SELECT avg(balance) FROM loans) ORDER BY period LIMIT 5000)
        SELECT (SELECT sum(id) FROM batch),
            (SELECT sum(id) FROM batch WHERE pg_get_userbyid(id) <> '')"""
    [(first_sum, second_sum)] = columnar.execute(sql)
    assert first_sum == second_sum


def test_the_rows_of_a_view_do_not_depend_on_the_columns_that_are_read(columnar):
    pairs = """(SELECT a.id AS first_id, b.id AS second_id, a.note AS first_note,
            b.note AS second_note
        FROM loans a JOIN loans b USING (borrower_id) ORDER BY a.grade LIMIT 1000) pairs"""
    choices = []
    for column in ["first_note", "second_note"]:
        sql = f"SELECT first_id, second_id, {column} FROM {pairs}"
        assert "Pushed Limit" in list_columnar_scans(columnar, sql)[0]
        choices.append({row[:2] for row in columnar.execute(sql)})
    assert choices[0] == choices[1]


@pytest.mark.parametrize(
    "sample",
    [
        "BERNOULLI (d.percent)",
        "SYSTEM (d.percent::numeric) REPEATABLE (d.id)",
        "BERNOULLI ((SELECT max(percent) FROM dealers WHERE id = d.id))",
    ],
)
def test_a_sample_can_depend_on_the_outer_row(columnar, sample):
    sql = f"""SELECT (SELECT count(*) FROM loans l JOIN audits a TABLESAMPLE {sample}
        ON a.loan_id = l.id WHERE l.dealer_id = d.id) FROM dealers d"""
    assert columnar.execute(sql).fetchall() == [(20,)] * 10


def test_the_select_list_of_a_flattened_union_is_searched(columnar):
    sql = "SELECT id FROM dealers UNION ALL SELECT pg_column_size(note) FROM loans"
    assert list_columnar_scans(columnar, sql) == []
    sql = """SELECT count(*) FROM loans WHERE CASE WHEN balance < 0
        THEN id = ANY (ARRAY(SELECT id FROM dealers UNION ALL SELECT 1 / (id - 1) FROM dealers))
        ELSE true END"""
    assert columnar.execute(sql).fetchall() == [(20000,)]


@pytest.mark.parametrize("mode", ["off", "prefer"])
def test_a_rollup_can_return_a_functionally_dependent_column(cluster, mode):
    sql = """SELECT percent, d.id + percent, grade, count(*) FROM dealers d
        JOIN loans l ON dealer_id = d.id GROUP BY d.id, {} ROLLUP (grade) ORDER BY 2, 3"""
    with cluster.connect(columnar=mode) as connection:
        rows = connection.execute(sql.format("")).fetchall()
        assert len(rows) == 80
        assert rows == connection.execute(sql.format("percent,")).fetchall()


def test_grouping_sets_do_not_copy_a_large_local_input(columnar):
    columnar.execute("CREATE TEMP TABLE ids AS SELECT generate_series(1, 100000) id; ANALYZE ids")
    sql = """SELECT count(*) FROM (SELECT id, id % 2 a, id % 3 b, id % 4 c, id % 5 d, id % 6 e,
        id % 7 f FROM payments OFFSET 0) p JOIN ids USING (id) GROUP BY CUBE (a, b, c, d, e, f)"""
    reason = list_columnar_scans(columnar, sql)[0].get("Row Path Reason", "")
    assert "copies of their input" in reason


def test_each_use_of_an_uncorrelated_subquery_sees_one_result(columnar):
    choice = """(SELECT p.id FROM payments p JOIN loans l ON l.id = loan_id
        WHERE balance > (SELECT avg(balance) FROM loans) ORDER BY period LIMIT 1)"""
    sql = f"""SELECT count(*) FROM (SELECT DISTINCT a.id FROM payments a JOIN payments b USING (id)
        WHERE a.id = {choice}) s JOIN payments USING (id)"""
    assert columnar.execute(sql).fetchall() == [(1,)]
    assert not any("subplan_" in scan["Relations"] for scan in list_columnar_scans(columnar, sql))


def test_a_whole_row_has_its_field_names_in_the_database_encoding(cluster):
    cluster.query("""CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1'
        LOCALE_PROVIDER libc LOCALE 'C'""")
    with cluster.connect("latin", columnar="prefer") as connection:
        connection.execute("SET client_encoding = UTF8; SET lakeshared.columnar_startup_cost = 0")
        connection.execute("CREATE TABLE pagos AS SELECT 2020 AS año FROM generate_series(1, 9)")
        connection.execute("ANALYZE")
        sql = "SELECT to_jsonb(t) FROM (SELECT DISTINCT año FROM pagos) t JOIN pagos USING (año)"
        assert "JOIN" in list_columnar_scans(connection, sql)[0]["Relations"]
        assert connection.execute(sql).fetchall() == [({"año": 2020},)] * 9


@pytest.mark.parametrize("order", ["ORDER BY a.grade", ""])
def test_the_rows_of_a_view_do_not_depend_on_a_removed_join(columnar, order):
    pairs = f"""(SELECT a.id AS first_id, b.id AS second_id, percent,
            (SELECT max(loan_id) FROM audits WHERE loan_id = b.id) AS audit
        FROM loans a JOIN loans b USING (borrower_id) LEFT JOIN dealers d ON d.id = b.dealer_id
        {order} LIMIT 1000) pairs"""
    first_choice, *choices = (
        {row[:2] for row in columnar.execute(f"SELECT first_id, second_id, {column} FROM {pairs}")}
        for column in ["1", "percent", "audit"]
    )
    assert choices == [first_choice] * 2
