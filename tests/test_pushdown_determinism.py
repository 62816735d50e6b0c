"""At one LSN, each evaluation of a query makes the same choices among rows, on scan nodes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans

JOB_COUNT = 400_000
SETUP_SQL = f"""
    CREATE TABLE jobs AS SELECT id, id / 2000 % 2 AS queue, id % 2000 = 0 AS is_new,
        id % 2000 AS priority FROM generate_series(1, {JOB_COUNT}) id;
    ALTER TABLE jobs ADD PRIMARY KEY (id);
    CREATE TABLE orders (id int PRIMARY KEY, queue int);
    INSERT INTO orders SELECT id, queue FROM jobs WHERE is_new;
    CREATE TABLE archive (LIKE orders) PARTITION BY LIST (queue);
    CREATE TABLE archive0 PARTITION OF archive FOR VALUES IN (0);
    CREATE UNLOGGED TABLE archive1 PARTITION OF archive FOR VALUES IN (1);
    INSERT INTO archive TABLE orders;
    CREATE UNLOGGED TABLE requests (LIKE orders INCLUDING INDEXES);
    INSERT INTO requests TABLE orders;
    ANALYZE
"""
# Each returns the `id` of any 30 of the 200 new jobs that satisfy a condition.
SELECTIONS = {
    "limit": "SELECT id FROM jobs WHERE is_new AND {} LIMIT 30",
    "top_n": "SELECT id FROM jobs WHERE {} ORDER BY priority LIMIT 30",
    "residual_filter": """SELECT id FROM jobs
        WHERE is_new AND {} AND pg_get_userbyid(id) <> '' LIMIT 30""",
    "window": """SELECT id FROM (SELECT id, row_number() OVER () FROM jobs WHERE is_new AND {}) s
        WHERE row_number <= 30""",
    "aggregate": "SELECT unnest((array_agg(id))[:30]) AS id FROM jobs WHERE is_new AND {}",
    "array": "SELECT unnest((ARRAY(SELECT id FROM jobs WHERE is_new AND {}))[:30]) AS id",
}
REPETITION_COUNT = 3
# The planner reads the rows at the ends of an index. A sequential scan reads over 2,000 blocks.
MAX_PLANNING_BLOCK_COUNT = 20


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=0")
    cluster.query(SETUP_SQL)
    return cluster


@pytest.fixture
def columnar(cluster):
    with cluster.connect(columnar="prefer") as connection:
        connection.execute("""SET lakeshared.columnar_startup_cost = 0; SET jit = off;
            SET max_parallel_workers_per_gather = 0""")
        yield connection


def assert_count(connection, sql, expected_count):
    for _ in range(REPETITION_COUNT):
        assert connection.execute(sql).fetchall() == [(expected_count,)]


def list_job_scans(connection, sql):
    scans = list_columnar_scans(connection, sql)
    return [scan for scan in scans if "jobs" in scan["Relations"] and scan["Actual Loops"]]


def assert_columnar(connection, sql):
    scans = list_job_scans(connection, sql)
    assert scans and not any("Row Path Reason" in scan for scan in scans)


def count_job_blocks(connection, sql):
    """Runs `sql`, rolls it back, and returns how many pages of `jobs` it has read."""
    count_sql = "SELECT pg_stat_get_xact_blocks_fetched('jobs'::regclass)"
    with connection.transaction(force_rollback=True):
        [(earlier_count,)] = connection.execute(count_sql)
        connection.execute(sql)
        [(count,)] = connection.execute(count_sql)
    return count - earlier_count


@pytest.mark.parametrize("name", ["limit", "residual_filter", "window", "aggregate"])
def test_a_lateral_subquery_repeats_its_uncorrelated_input(columnar, name):
    columnar.execute("SET enable_material = off; SET enable_memoize = off")
    sql = f"""SELECT count(*) FROM requests r, LATERAL (
        SELECT FROM ({SELECTIONS[name].format("true")}) batch WHERE batch.id = r.id OFFSET 0) s"""
    assert_count(columnar, sql, 30)
    scan = list_job_scans(columnar, sql)[-1]
    assert scan["Actual Loops"] == 200 and "Row Path Reason" not in scan


@pytest.mark.parametrize("mode", ["auto", "require"])
@pytest.mark.parametrize("name", SELECTIONS)
def test_a_correlated_subquery_chooses_the_same_rows_for_equal_values(columnar, name, mode):
    columnar.execute(f"SET lakeshared.columnar = {mode}")
    selection = SELECTIONS[name].format("queue >= number % 2")
    sql = f"""SELECT count(DISTINCT (number % 2, (SELECT sum(id) FROM ({selection}) batch)))
        FROM generate_series(1, 12) number"""
    assert_count(columnar, sql, 2)


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT priority FROM jobs WHERE queue <= number ORDER BY queue, id LIMIT 1",
        "SELECT priority FROM jobs WHERE queue <= number ORDER BY priority LIMIT 1",
        "SELECT avg(priority::float8) FROM jobs WHERE queue <= number",
    ],
)
def test_a_correlated_subquery_without_a_choice_runs_on_scan_nodes(columnar, subquery):
    columnar.execute("SET lakeshared.columnar = auto; SET lakeshared.plan_switch_delay = -1")
    [scan] = list_job_scans(columnar, f"SELECT ({subquery}) FROM generate_series(0, 2) number")
    assert scan["Actual Loops"] == 3 and "Row Path Reason" not in scan


@pytest.mark.parametrize("name", ["limit", "top_n", "window"])
@pytest.mark.parametrize(
    "template",
    [
        "archive WHERE id NOT IN ({})",
        "(TABLE archive0 UNION ALL TABLE archive1) a WHERE id NOT IN ({})",
        """orders o JOIN requests r USING (id)
            WHERE (o.id NOT IN ({}) AND r.queue >= 0) OR (o.queue < 0 AND r.queue < 0)""",
    ],
    ids=["partitions", "union", "derived_condition"],
)
def test_all_copies_of_a_condition_use_the_same_rows(columnar, template, name):
    sql = "SELECT count(*) FROM " + template.format(SELECTIONS[name].format("true"))
    for _ in range(5):
        assert_count(columnar, sql, 170)


@pytest.mark.parametrize("name", ["limit", "top_n"])
def test_both_joins_of_a_quantifier_use_the_same_rows(columnar, name):
    # Each chosen job makes the comparison either true or NULL for its own order.
    sql = f"""SELECT count(*) FROM orders WHERE ((id, 0) IN (
        SELECT id, nullif(id / 2000 % 2, 1) FROM ({SELECTIONS[name].format("true")}) batch
    )) IS NOT FALSE"""
    for _ in range(5):
        assert_count(columnar, sql, 30)


@pytest.mark.parametrize("name", ["limit", "top_n"])
def test_all_grouping_sets_use_the_same_rows(columnar, name):
    sql = f"""SELECT sum(CASE WHEN id IS NULL THEN -total ELSE total END) FROM (
        SELECT id, sum(DISTINCT id) AS total FROM ({SELECTIONS[name].format("true")}) batch
        GROUP BY ROLLUP (id)) totals"""
    for _ in range(5):
        assert_count(columnar, sql, 0)


@pytest.mark.parametrize("name", ["limit", "top_n"])
def test_the_recheck_after_a_concurrent_update_uses_the_same_rows(cluster, columnar, name):
    columnar.execute("CREATE TABLE IF NOT EXISTS tickets AS TABLE orders")
    sql = f"DELETE FROM tickets WHERE id NOT IN ({SELECTIONS[name].format('true')})"
    with columnar.transaction(force_rollback=True):
        assert_columnar(columnar, sql)
    blockers_sql = f"SELECT unnest(pg_blocking_pids({columnar.info.backend_pid}))"
    with ThreadPoolExecutor() as executor, cluster.connect() as other:
        for _ in range(10):
            with columnar.transaction(force_rollback=True):
                with other.transaction():
                    other.execute("UPDATE tickets SET queue = queue")
                    deletion = executor.submit(columnar.execute, sql)
                    wait_until(lambda: cluster.query(blockers_sql), "DELETE waits for a row lock")
                assert deletion.result().rowcount == 170


def test_a_spilled_aggregation_keeps_the_rows_of_a_hashed_subquery(columnar):
    columnar.execute("SET work_mem = '64kB'; SET enable_sort = off")
    sql = f"""SELECT sum(job_count) FROM (
        SELECT count(*) FILTER (WHERE id IN ({SELECTIONS["limit"].format("true")})) AS job_count
        FROM generate_series(20, {JOB_COUNT}, 20) id GROUP BY id) counts"""
    for _ in range(5):
        assert_count(columnar, sql, 30)


def test_all_partitions_of_an_insert_use_the_same_rows(columnar):
    sql = f"""WITH inserted (is_chosen) AS (INSERT INTO archive TABLE requests
            RETURNING id IN ({SELECTIONS["limit"].format("true")}))
        SELECT count(*) FROM inserted WHERE is_chosen"""
    with columnar.transaction(force_rollback=True):
        for _ in range(10):
            assert_count(columnar, sql, 30)


@pytest.mark.parametrize("name", ["limit", "top_n"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM (SELECT ARRAY({}) AS ids) b, unnest(ids) id WHERE id = ANY (ids)",
        """SELECT sum(is_chosen::int) FROM (SELECT id IN ({}) AS is_chosen FROM requests) r
            WHERE is_chosen""",
        """SELECT cardinality(array_positions(array_agg(is_chosen), true))
            FROM (SELECT id IN ({}) AS is_chosen FROM orders) o WHERE is_chosen""",
    ],
    ids=["array", "subplans", "join_and_subplan"],
)
def test_all_uses_of_a_column_with_a_subquery_get_the_same_rows(columnar, template, name):
    assert_count(columnar, template.format(SELECTIONS[name].format("true")), 30)


@pytest.mark.parametrize(
    ("language", "body"),
    [
        ("sql", "{}"),
        ("plpgsql", "BEGIN RETURN QUERY {}; END"),
        (
            "plpgsql",
            "DECLARE job_id int; BEGIN FOR job_id IN {} LOOP RETURN NEXT job_id; END LOOP; END",
        ),
    ],
)
def test_all_calls_of_a_stable_function_get_the_same_rows(columnar, language, body):
    columnar.execute(f"""CREATE OR REPLACE FUNCTION list_jobs() RETURNS SETOF int STABLE
        LANGUAGE {language} AS '{body.format(SELECTIONS["top_n"].format("true"))}'""")
    sql = "SELECT count(DISTINCT id) FROM (SELECT list_jobs() AS id FROM generate_series(1, 8)) s"
    assert_count(columnar, sql, 30)


@pytest.mark.parametrize(
    "template", ["{}", "PREPARE batch AS {}; EXECUTE batch", "DO 'BEGIN PERFORM FROM ({}) s; END'"]
)
def test_a_statement_with_its_own_snapshot_chooses_on_scan_nodes(columnar, template):
    columnar.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    columnar.execute(template.format(SELECTIONS["top_n"].format("true")))
    assert_count(columnar, "SELECT pg_stat_get_xact_blocks_fetched('jobs'::regclass)", 0)


def test_all_calls_of_a_stable_function_get_the_same_order(columnar):
    columnar.execute("""CREATE FUNCTION list_new_jobs(int) RETURNS SETOF int STABLE
        LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM jobs WHERE is_new; END'""")
    sql = """SELECT count(DISTINCT id) FROM generate_series(1, 20) number,
        LATERAL (SELECT id FROM list_new_jobs(number) id LIMIT 30) batch"""
    assert_count(columnar, sql, 30)


def test_calls_in_one_plpgsql_expression_choose_the_same_rows(columnar):
    columnar.execute("""CREATE FUNCTION sum_first_jobs() RETURNS bigint STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT sum(id) FROM (SELECT id FROM jobs WHERE is_new LIMIT 30) batch); END';
        CREATE FUNCTION compare_sums() RETURNS bool LANGUAGE plpgsql AS
        'BEGIN RETURN sum_first_jobs() = sum_first_jobs(); END'""")
    assert_count(columnar, "SELECT count(*) FROM generate_series(1, 20) WHERE compare_sums()", 20)


def test_calls_in_the_arguments_of_a_procedure_choose_the_same_rows(columnar):
    columnar.execute(f"""CREATE FUNCTION sum_batch() RETURNS bigint STABLE LANGUAGE sql AS
        'SELECT sum(id) FROM ({SELECTIONS["top_n"].format("true")}) batch';
        CREATE PROCEDURE subtract_sums(first_sum bigint, second_sum bigint, OUT difference bigint)
        LANGUAGE sql AS 'SELECT first_sum - second_sum'""")
    assert_count(columnar, "CALL subtract_sums(sum_batch(), sum_batch(), NULL)", 0)


@pytest.mark.parametrize("name", ["limit", "top_n", "window"])
@pytest.mark.parametrize(
    "source",
    [
        "batch JOIN batch other USING (id)",
        "list_batch() JOIN list_batch() other USING (id)",
        "(WITH b AS NOT MATERIALIZED ({}) SELECT id FROM b JOIN b other USING (id)) s",
        "batch WHERE id = ANY (ARRAY(TABLE batch))",
        "batch JOIN (SELECT list_batch() AS id) other USING (id)",
    ],
    ids=["view", "inlined_function", "cte", "view_and_array", "view_and_function"],
)
def test_all_references_to_a_query_get_the_same_rows(columnar, source, name):
    selection = SELECTIONS[name].format("true")
    columnar.execute(f"""CREATE OR REPLACE VIEW batch AS {selection};
        CREATE OR REPLACE FUNCTION list_batch() RETURNS TABLE (id int) STABLE
        LANGUAGE sql AS 'TABLE batch'""")
    sql = "SELECT count(id) FROM " + source.format(selection)
    assert_count(columnar, sql, 30)
    assert_columnar(columnar, sql)


def test_all_uses_of_a_column_with_a_correlated_subquery_get_the_same_row(columnar):
    sql = """SELECT job_id, job_id + 0 FROM (SELECT (
        SELECT id FROM jobs WHERE queue = o.queue ORDER BY priority LIMIT 1) AS job_id
        FROM orders o WHERE id + 0 <= 4000) s WHERE job_id > 0"""
    rows = columnar.execute(sql).fetchall()
    assert len(rows) == 2 and all(first_id == second_id for first_id, second_id in rows)
    assert_columnar(columnar, sql)


def test_a_data_modifying_cte_gets_the_rows_that_its_statement_returns(columnar):
    columnar.execute("""CREATE TEMPORARY VIEW first_jobs AS
        SELECT id, priority FROM jobs ORDER BY priority LIMIT 30;
        CREATE TEMPORARY TABLE claims (LIKE first_jobs)""")
    sql = "WITH claim AS (INSERT INTO claims TABLE first_jobs) TABLE first_jobs"
    for _ in range(10):
        with columnar.transaction(force_rollback=True):
            assert set(columnar.execute(sql)) == set(columnar.execute("TABLE claims"))


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE TABLE claims (id int CHECK (is_chosen(id)))",
        "CREATE TABLE claims (id int CHECK (id === ANY (ARRAY[1])))",
        "CREATE DOMAIN job_id int CHECK (is_chosen(VALUE)); CREATE TABLE claims (id job_id)",
        """CREATE TABLE claims (id int); CREATE TRIGGER check_claim BEFORE INSERT ON claims
            FOR EACH ROW EXECUTE FUNCTION check_claim()""",
        "CREATE TABLE claims (id int, ids int[] DEFAULT list_chosen_ids() CHECK (id = ANY (ids)))",
        """CREATE TABLE claims (id int); ALTER TABLE claims ENABLE ROW LEVEL SECURITY;
            CREATE POLICY chosen ON claims WITH CHECK (is_chosen(id)); CREATE ROLE claimant;
            GRANT ALL ON claims, chosen_jobs TO claimant; SET ROLE claimant""",
        """CREATE TABLE claims (id int) PARTITION BY LIST (id);
            CREATE TABLE other_claims PARTITION OF claims (CHECK (is_chosen(id))) DEFAULT""",
    ],
    ids=["constraint", "array_operator", "domain", "trigger", "default", "policy", "partition"],
)
def test_a_function_of_the_target_table_gets_the_inserted_rows(columnar, definition):
    columnar.execute(f"""DROP SCHEMA IF EXISTS dispatch CASCADE; CREATE SCHEMA dispatch;
        GRANT USAGE ON SCHEMA dispatch TO PUBLIC; SET search_path = dispatch, public;
        CREATE VIEW chosen_jobs AS SELECT id FROM jobs ORDER BY priority LIMIT 5;
        CREATE FUNCTION list_chosen_ids() RETURNS int[] STABLE RETURN ARRAY(TABLE chosen_jobs);
        CREATE FUNCTION is_chosen(id int) RETURNS bool STABLE RETURN id IN (TABLE chosen_jobs);
        CREATE FUNCTION is_chosen(id int, int) RETURNS bool STABLE RETURN is_chosen(id);
        CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = is_chosen);
        CREATE FUNCTION check_claim() RETURNS trigger STABLE LANGUAGE plpgsql
        AS 'BEGIN ASSERT is_chosen(NEW.id); RETURN NEW; END'; {definition}""")
    for _ in range(10):
        assert columnar.execute("INSERT INTO claims TABLE chosen_jobs").rowcount == 5


# `check_choice` returns its argument, and fails unless that is one of the three chosen jobs.
INDIRECT_CALL_SQL = """CREATE SCHEMA indirect; SET LOCAL search_path = indirect, public;
    CREATE VIEW chosen AS SELECT id FROM jobs ORDER BY priority LIMIT 3;
    CREATE FUNCTION check_choice(job_id int) RETURNS int IMMUTABLE STRICT LANGUAGE plpgsql
        AS 'BEGIN ASSERT job_id IN (TABLE indirect.chosen); RETURN job_id; END';
    CREATE FUNCTION check_claim() RETURNS trigger STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM check_choice(NEW.id); RETURN NEW; END';
    CREATE FUNCTION compare_ids(int, int) RETURNS int IMMUTABLE
        RETURN btint4cmp(check_choice($1), $2);
    CREATE DOMAIN chosen_id AS int CHECK (check_choice(VALUE) > 0);
    CREATE DOMAIN nested_id AS chosen_id;
    CREATE TYPE claim AS (id nested_id);
"""
PARTITIONS_SQL = """CREATE TABLE claims (id int) PARTITION BY LIST (id);
    CREATE TABLE branch PARTITION OF claims DEFAULT PARTITION BY LIST ({});
    CREATE TABLE leaf PARTITION OF branch DEFAULT;"""
OPERATOR_CLASS_SQL = """
    CREATE FUNCTION is_less(int, int) RETURNS bool IMMUTABLE RETURN compare_ids($1, $2) < 0;
    CREATE OPERATOR <<< (LEFTARG = int, RIGHTARG = int, FUNCTION = is_less);
    CREATE OPERATOR CLASS id_ops FOR TYPE int USING btree
        AS OPERATOR 1 <<<, OPERATOR 3 =, FUNCTION 1 compare_ids;"""
CLAIMS_SQL = "CREATE TABLE claims (id int);"
INSERT_SQL = "INSERT INTO claims TABLE chosen"
INDIRECT_CALLS = {
    "domain": ("", "SELECT id::chosen_id FROM chosen"),
    "nested_domain": ("", "SELECT id::nested_id FROM chosen"),
    "array_cast": ("", "SELECT ARRAY[id]::text::nested_id[] FROM chosen"),
    "composite_cast": ("", "SELECT ROW(id)::text::claim FROM chosen"),
    "range_cast": (
        "CREATE TYPE id_range AS RANGE (SUBTYPE = chosen_id)",
        "SELECT format('{[%s,)}', id)::id_multirange FROM chosen",
    ),
    "json_record": (
        "",
        "SELECT json_populate_record(NULL::claim, json_build_object('id', id)) FROM chosen",
    ),
    "column_definition": (
        "",
        "SELECT r.* FROM chosen, json_to_record(json_build_object('id', id)) r (id chosen_id)",
    ),
    "json_value": ("", "SELECT json_value(to_jsonb(id), '$' RETURNING chosen_id) FROM chosen"),
    "xml_table": (
        "",
        """SELECT r.* FROM chosen,
            xmltable('/id' PASSING xmlelement(NAME id, id) COLUMNS id chosen_id PATH '.') r""",
    ),
    "xml_export": ("", "SELECT id, table_to_xml('chosen', false, false, '') FROM chosen"),
    "folded_call": (
        "CREATE FUNCTION list_ids() RETURNS int[] IMMUTABLE RETURN ARRAY(TABLE chosen)",
        "SELECT id FROM chosen WHERE id = ANY (list_ids())",
    ),
    "aggregate": (
        """CREATE FUNCTION add_id(int, int) RETURNS int STABLE RETURN $1 + check_choice($2);
            CREATE AGGREGATE sum_ids(int) (SFUNC = add_id, STYPE = int, INITCOND = 0)""",
        "SELECT sum_ids(id) FROM chosen GROUP BY id",
    ),
    "sort_operator": (OPERATOR_CLASS_SQL, "TABLE chosen ORDER BY id USING <<<"),
    "row_comparison": (OPERATOR_CLASS_SQL, "SELECT (id, id) <<< (id, id) FROM chosen"),
    "default_operator_class": (
        """CREATE FUNCTION compare_json(json, json) RETURNS int STABLE
                RETURN compare_ids($1::text::int, $2::text::int);
            CREATE OPERATOR CLASS json_ops DEFAULT FOR TYPE json USING btree
                AS FUNCTION 1 compare_json""",
        "SELECT greatest(to_json(id), to_json(id)) FROM chosen",
    ),
    "json_cast": (
        """CREATE TYPE id_range AS RANGE (SUBTYPE = int);
            CREATE FUNCTION format_range(id_range) RETURNS json STABLE
                RETURN to_json(check_choice(lower($1)));
            CREATE CAST (id_range AS json) WITH FUNCTION format_range""",
        "SELECT to_json(format('[%s,)', id)::id_range) FROM chosen",
    ),
    "input_validation": (
        "",
        "SELECT id FROM chosen WHERE pg_input_is_valid(id::text, 'chosen_id')",
    ),
    "input_error": ("", "SELECT pg_input_error_info(id::text, 'chosen_id') FROM chosen"),
    "index_expression": (CLAIMS_SQL + "CREATE INDEX ON claims (check_choice(id))", INSERT_SQL),
    "index_predicate": (
        CLAIMS_SQL + "CREATE INDEX ON claims (id) WHERE check_choice(id) > 0",
        INSERT_SQL,
    ),
    "index_operator_class": (
        CLAIMS_SQL + OPERATOR_CLASS_SQL + "CREATE INDEX ON claims (id id_ops)",
        INSERT_SQL,
    ),
    "exclusion": ("CREATE TABLE claims (id int, EXCLUDE (check_choice(id) WITH =))", INSERT_SQL),
    "generated_column": (
        "CREATE TABLE claims (id int, copy int GENERATED ALWAYS AS (check_choice(id)) STORED)",
        INSERT_SQL,
    ),
    "cast_in_constraint": ("CREATE TABLE claims (id int CHECK (id::nested_id > 0))", INSERT_SQL),
    "partition_key": (PARTITIONS_SQL.format("check_choice(id)"), INSERT_SQL),
    "parent_partition_key": (
        PARTITIONS_SQL.format("check_choice(id)")
        + "CREATE TABLE sibling PARTITION OF branch FOR VALUES IN (0)",
        "INSERT INTO leaf TABLE chosen",
    ),
    "partition_trigger": (
        PARTITIONS_SQL.format("id")
        + "CREATE TRIGGER valid BEFORE INSERT ON leaf FOR EACH ROW EXECUTE FUNCTION check_claim()",
        INSERT_SQL,
    ),
    "partition_index": (
        PARTITIONS_SQL.format("id") + "CREATE INDEX ON leaf (check_choice(id))",
        INSERT_SQL,
    ),
    "cascade": (
        """CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims VALUES (1), (2), (3);
            CREATE TABLE notes (id int REFERENCES claims ON UPDATE CASCADE);
            INSERT INTO notes TABLE claims;
            ALTER TABLE notes ADD CHECK (check_choice(id) > 0) NOT VALID""",
        "UPDATE claims SET id = (ARRAY(TABLE chosen))[id]",
    ),
}


@pytest.mark.parametrize("name", INDIRECT_CALLS)
def test_an_indirectly_called_function_gets_the_rows_of_its_statement(columnar, name):
    definition, sql = INDIRECT_CALLS[name]
    with columnar.transaction(force_rollback=True):
        columnar.execute(INDIRECT_CALL_SQL + definition)
        columnar.execute(f"PREPARE statement AS {sql}")
        with columnar.transaction(force_rollback=True):
            assert columnar.execute("EXECUTE statement").rowcount == 3
        assert_columnar(columnar, sql)


def test_a_check_option_accepts_the_rows_that_its_view_has_chosen(columnar):
    columnar.execute(f"""CREATE VIEW chosen_orders AS SELECT * FROM orders
        WHERE id IN ({SELECTIONS["top_n"].format("true")}) WITH CHECK OPTION""")
    for _ in range(10):
        assert columnar.execute("UPDATE chosen_orders SET queue = queue").rowcount == 30


@pytest.mark.parametrize(
    "actions",
    [
        "ALSO INSERT INTO changes VALUES (-NEW.id)",
        "INSTEAD (INSERT INTO changes VALUES (-NEW.id); INSERT INTO changes VALUES (NEW.id))",
    ],
    ids=["also", "instead"],
)
def test_all_actions_of_a_rule_get_the_same_rows(columnar, actions):
    columnar.execute(f"""CREATE TEMPORARY TABLE claims (id int);
        CREATE TEMPORARY TABLE changes (id int);
        CREATE RULE record_claim AS ON INSERT TO claims DO {actions}""")
    for _ in range(5):
        columnar.execute("INSERT INTO claims " + SELECTIONS["top_n"].format("true"))
        assert_count(columnar, "SELECT sum(id) FROM (TABLE claims UNION ALL TABLE changes) s", 0)


@pytest.mark.parametrize(
    "definition",
    [
        "SELECT {} FROM jobs ORDER BY priority LIMIT 30",
        "SELECT DISTINCT ON (priority) {} FROM jobs ORDER BY priority, queue",
        "SELECT {} FROM jobs JOIN orders USING (id) ORDER BY priority LIMIT 30",
        "SELECT {} FROM (SELECT id % 999 AS id, min(queue) FROM jobs GROUP BY 1) s"
        " ORDER BY min LIMIT 9",
    ],
    ids=["top_n", "distinct_on", "join", "groups"],
)
def test_the_choice_does_not_depend_on_the_columns_that_are_read(columnar, definition):
    columnar.execute("CREATE TEMPORARY VIEW pairs AS " + definition.format("id, -id AS negation"))
    sql = "SELECT (SELECT sum(id) FROM pairs) + (SELECT sum(negation) FROM pairs)"
    assert_count(columnar, sql, 0)
    assert_columnar(columnar, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT md5(string_agg(id::text, ',')) FROM jobs",
        "SELECT id FROM jobs WHERE priority = 7 OFFSET 150 LIMIT 20",
        "SELECT ARRAY(SELECT id FROM jobs WHERE id + 0 NOT BETWEEN 9 AND 300000 LIMIT 90000)",
    ],
)
def test_an_operator_above_a_scan_sees_the_order_of_the_pages(cluster, columnar, sql):
    with cluster.connect(columnar="off") as pages:
        pages.execute("""SET max_parallel_workers_per_gather = 0; SET synchronize_seqscans = off;
            SET enable_indexonlyscan = off""")
        assert columnar.execute(sql).fetchall() == pages.execute(sql).fetchall()
    assert_columnar(columnar, sql)


def test_pages_of_a_top_n_with_ties_have_each_row_once(columnar):
    sql = "SELECT id FROM jobs ORDER BY priority LIMIT 40 OFFSET {}"
    ids = [id for offset in range(0, 200, 40) for (id,) in columnar.execute(sql.format(offset))]
    assert sorted(ids) == list(range(2000, JOB_COUNT + 1, 2000))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT queue, sum(id) AS total FROM jobs GROUP BY 1 ORDER BY total DESC LIMIT 10",
        "SELECT format_id(id) FROM jobs ORDER BY priority LIMIT 10",
        "SELECT lakeshared.snapshot_lsn(), ARRAY(SELECT id FROM jobs WHERE is_new)",
        """SELECT id FROM jobs WHERE queue IN (SELECT queue FROM jobs ORDER BY priority LIMIT 3)
            ORDER BY priority LIMIT 10""",
        """WITH batch AS (SELECT id, queue FROM jobs ORDER BY priority LIMIT 30)
            (TABLE batch ORDER BY queue LIMIT 5) UNION ALL (TABLE batch ORDER BY id LIMIT 5)""",
        """(SELECT id FROM jobs ORDER BY priority, id LIMIT 5)
            UNION ALL (SELECT id FROM jobs ORDER BY priority DESC, id LIMIT 5)""",
        """SELECT count(*) FROM (SELECT priority FROM jobs EXCEPT ALL SELECT queue FROM jobs) s""",
        """WITH ranks AS NOT MATERIALIZED (
            SELECT id, rank() OVER (ORDER BY queue) FROM jobs WHERE is_new)
            SELECT sum(a.rank - b.rank) FROM ranks a JOIN ranks b USING (id)""",
        "SELECT run_stable_query('SELECT max(queue), sum(id) FROM jobs')",
        "SELECT run_stable_query('SELECT queue, sum(id) FROM jobs GROUP BY 1 ORDER BY 1')",
    ],
    ids=[
        "top_n",
        "function",
        "snapshot_lsn",
        "nested",
        "shared_cte",
        "unique_order",
        "except_all",
        "rank",
        "stable_total",
        "stable_groups",
    ],
)
def test_a_query_that_repeats_no_choice_reads_no_pages(columnar, sql):
    columnar.execute("""CREATE OR REPLACE FUNCTION format_id(id int) RETURNS text STABLE
        LANGUAGE plpgsql AS 'BEGIN RETURN to_hex(id); END';
        CREATE OR REPLACE FUNCTION run_stable_query(query text)
        RETURNS TABLE (key int, total bigint) STABLE
        LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE query; END'""")
    assert count_job_blocks(columnar, sql) < MAX_PLANNING_BLOCK_COUNT


@pytest.mark.parametrize(
    "values",
    [
        "'{1.00,1.0,1.000}'::numeric[]",
        "'{-0,0,-0}'::float8[]",
        "ARRAY['a  ', 'a', 'a ']::bpchar[]",
        "'{30 days,1 month,720 hours}'::interval[]",
    ],
)
def test_the_order_of_rows_does_not_choose_among_equal_values(columnar, values):
    results = []
    for shift in range(3):
        columnar.execute(f"""DROP TABLE IF EXISTS samples; CREATE TABLE samples AS
            SELECT ({values})[1 + (n + {shift}) % 3] AS value FROM generate_series(0, 29) n;
            ANALYZE samples""")
        queries = [
            "SELECT value FROM samples GROUP BY value",
            "SELECT min(value), max(value), any_value(value) FROM samples",
            "SELECT array_agg(DISTINCT value), array_agg(value ORDER BY value) FROM samples",
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY value) FROM samples",
            "TABLE samples INTERSECT TABLE samples",
            """SELECT array_agg(value ORDER BY value)
                FROM (TABLE samples INTERSECT ALL TABLE samples) shared""",
        ]
        text_sql = "SELECT ROW(q.*)::text FROM ({}) q"
        results.append([sorted(columnar.execute(text_sql.format(sql))) for sql in queries])
    assert results[0] == results[1] == results[2]
