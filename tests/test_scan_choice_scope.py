"""A failure of scan nodes changes no choice among ties in a statement, and fails no other one."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans

# Its result has several batches, so the cursor limit applies. Pages select other tied rows.
BATCH_SQL = "(SELECT md5(array_agg(id)::text) FROM batch)"
UNRELATED_SQL = "cardinality(ARRAY(SELECT id FROM loans ORDER BY name LIMIT 22000))"
SETUP_SQL = f"""
    CREATE TABLE loans AS
        SELECT id, md5(id::text) AS name, id % 2 AS region, id / 2 % 50 AS due_day
        FROM generate_series(1, 500000) id;
    CREATE VIEW batch AS SELECT id FROM loans WHERE region = 1 ORDER BY due_day LIMIT 22000;
    CREATE UNLOGGED TABLE steps AS SELECT generate_series(1, 20000) AS id;
    CREATE TABLE reports AS SELECT '' AS first_hash, '' AS lock_result, '' AS last_hash;
    CREATE TABLE audits (id int);
    CREATE FUNCTION hash_batch(int) RETURNS text STABLE PARALLEL SAFE COST 9999 LANGUAGE plpgsql
        AS 'BEGIN RETURN {BATCH_SQL}; END';
    CREATE FUNCTION hash_batch_in_loop() RETURNS text STABLE LANGUAGE plpgsql
        AS 'DECLARE hash text; BEGIN FOR hash IN {BATCH_SQL} LOOP RETURN hash; END LOOP; END';
    CREATE FUNCTION hash_current_batch() RETURNS text VOLATILE LANGUAGE plpgsql
        AS 'BEGIN RETURN {BATCH_SQL}; END';
    ANALYZE
"""
WORKER_SQL = "(SELECT hash_batch(id) FROM steps WHERE id = 1)"
PARALLEL_SETTINGS_SQL = """SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0;
    SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off;
    SET max_parallel_workers_per_gather = 2"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--scan-nodes=1",
        "--readers=1",
        "--config=scan.worker_threads=2",
        "--config=scan.total_query_memory_mib=128",
        "--set=cursor_tuple_fraction=1",
        "--set=statement_timeout=2min",
        "--set=jit=off",
    )
    cluster.query(SETUP_SQL)
    return cluster


class Outage:
    error = errors.SystemError

    def __init__(self, cluster):
        self.cluster, self.is_active = cluster, False

    def start(self):
        self.cluster.kill_nodes("scan1")
        self.is_active = True

    def stop(self):
        if self.is_active:
            self.cluster.start_node("scan1")
            self.is_active = False
        with self.cluster.connect(columnar="prefer") as session:
            wait_until(lambda: not has_row_path(session), "the scan node answers")


class CursorLimit:
    error = errors.InsufficientResources

    def __init__(self, cluster):
        self.cluster, self.owners = cluster, ExitStack()

    def start(self):
        for cursor_count in [64, 4, 4, 4]:
            owner = self.owners.enter_context(self.cluster.connect_to_reader(columnar="prefer"))
            owner.execute("BEGIN")
            for index in range(cursor_count):
                owner.execute(f"""DECLARE rows_{index} NO SCROLL CURSOR FOR
                    SELECT id, name, name FROM loans; FETCH rows_{index}""")

    def stop(self):
        self.owners.close()
        wait_until(
            lambda: not self.cluster.wait_for_report_field("scan1", "scan")["queries"],
            "no cursor is open",
        )


def has_row_path(session):
    return any("Row Path Reason" in scan for scan in list_columnar_scans(session, BATCH_SQL))


@pytest.fixture(params=[Outage, CursorLimit])
def fault(cluster, request):
    fault = request.param(cluster)
    fault.stop()
    yield fault
    fault.stop()


@pytest.fixture
def analyst(cluster):
    with cluster.connect(columnar="prefer") as connection:
        yield connection


def has_launched_worker(session, sql):
    plan = str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
    return "Workers Launched" in plan and "Workers Launched: 0" not in plan


def build_pause(lock_key):
    return f"pg_advisory_xact_lock_shared({lock_key})::text"


def run_with_pauses(cluster, analyst, sql, *actions):
    """Runs each of `actions` while `sql` waits in `build_pause` for key 1, 2 and so on."""
    with ThreadPoolExecutor() as executor, cluster.connect() as locker:
        for key in range(1, len(actions) + 1):
            locker.execute(f"SELECT pg_advisory_lock({key})")
        result = executor.submit(lambda: analyst.execute(sql).fetchone())
        for key, action in enumerate(actions, 1):
            waiter_sql = f"SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND objid = {key}"
            wait_until(
                lambda sql=waiter_sql: locker.execute(f"{sql} AND NOT granted").fetchall(),
                f"the statement waits for the lock {key}",
            )
            action()
            locker.execute(f"SELECT pg_advisory_unlock({key})")
        return result.result()


@pytest.mark.parametrize("value_sql", [BATCH_SQL, "hash_batch(1)", "hash_batch_in_loop()"])
def test_all_fetches_of_a_cursor_make_the_same_choice(analyst, fault, value_sql):
    declare_sql = f"NO SCROLL CURSOR FOR SELECT {value_sql} UNION ALL SELECT {value_sql}"
    analyst.execute(f"BEGIN; DECLARE on_scan_nodes {declare_sql}")
    analyst.execute("FETCH on_scan_nodes")
    fault.start()
    analyst.execute(f"DECLARE on_pages {declare_sql}")
    first_rows = analyst.execute("FETCH on_pages").fetchall()
    with pytest.raises(fault.error), analyst.transaction():
        analyst.execute("FETCH on_scan_nodes")
    fault.stop()
    assert analyst.execute("FETCH ALL on_pages").fetchall() == first_rows


def test_a_volatile_function_hides_no_choice_of_its_caller(cluster, analyst, fault):
    def commit_row():
        cluster.query("INSERT INTO audits VALUES (1)")

    sql = (
        f"SELECT {BATCH_SQL}, {build_pause(1)}, hash_current_batch(), {build_pause(2)}, {BATCH_SQL}"
    )
    with pytest.raises(fault.error):
        run_with_pauses(cluster, analyst, sql, commit_row, fault.start)
    row = run_with_pauses(cluster, analyst, sql, commit_row, fault.stop)
    assert row[0] == row[-1]


@pytest.mark.parametrize("fault", [Outage], indirect=True)
def test_a_choice_outlasts_many_snapshots_of_a_volatile_function(cluster, analyst, fault):
    analyst.execute("""CREATE FUNCTION poll_loans() RETURNS int VOLATILE LANGUAGE plpgsql AS $$
        DECLARE lsns text[] = '{}'; lsn text; BEGIN
            WHILE cardinality(lsns) < 100 LOOP
                SELECT lakeshared.snapshot_lsn() INTO lsn
                    FROM (SELECT FROM loans ORDER BY id LIMIT 1) s;
                lsns = array_remove(lsns, lsn) || lsn;
            END LOOP; RETURN 0; END $$""")

    def commit_rows():
        with cluster.connect() as writer:
            while not writer.execute(
                "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
            ).fetchall():
                writer.execute("INSERT INTO audits VALUES (1)")

    sql = f"SELECT hash_batch(1), poll_loans(), {build_pause(1)}, hash_batch(2)"
    with ThreadPoolExecutor() as executor:
        commits = executor.submit(commit_rows)
        with pytest.raises(fault.error):
            run_with_pauses(cluster, analyst, sql, lambda: (commits.result(), fault.start()))


def test_an_update_makes_one_choice(cluster, analyst, fault):
    sql = f"""UPDATE reports SET (first_hash, lock_result, last_hash) =
        ({BATCH_SQL}, {build_pause(1)}, {BATCH_SQL}) RETURNING *"""
    with pytest.raises(fault.error):
        run_with_pauses(cluster, analyst, sql, fault.start)
    row = run_with_pauses(cluster, analyst, sql, fault.stop)
    assert row[0] == row[-1]


def test_the_input_of_an_update_contradicts_no_earlier_choice(cluster, analyst, fault):
    sql = f"""WITH changed AS (UPDATE loans SET region = region FROM batch
            WHERE loans.id = batch.id RETURNING loans.id)
        SELECT {BATCH_SQL}, {build_pause(1)}, (SELECT count(*) FROM changed)"""
    with pytest.raises(fault.error):
        run_with_pauses(cluster, analyst, sql, fault.start)


@pytest.mark.parametrize(
    ("first_sql", "last_sql"),
    [("hash_batch(1)", WORKER_SQL), (WORKER_SQL, "hash_batch(1)")],
    ids=["leader_first", "worker_first"],
)
def test_a_parallel_worker_makes_the_choice_of_its_leader(
    cluster, analyst, fault, first_sql, last_sql
):
    analyst.execute(PARALLEL_SETTINGS_SQL)
    sql = f"SELECT {first_sql}, {build_pause(1)}, {last_sql}"
    assert "Workers Planned: 2" in str(analyst.execute(f"EXPLAIN {sql}").fetchall())
    with pytest.raises(fault.error):
        run_with_pauses(cluster, analyst, sql, fault.start)
    row = run_with_pauses(cluster, analyst, sql, fault.stop)
    assert row[0] == row[-1]


def test_a_function_in_the_leader_of_a_writing_transaction_makes_the_choice_of_a_view(analyst):
    analyst.execute(f"{PARALLEL_SETTINGS_SQL}; BEGIN; INSERT INTO audits VALUES (1)")
    row = analyst.execute(
        f"SELECT {BATCH_SQL}, hash_batch(1), (SELECT count(*) FROM steps)"
    ).fetchone()
    assert row[0] == row[1]
    analyst.execute("ROLLBACK")


@pytest.mark.parametrize(
    "write_sql",
    [
        "INSERT INTO audits VALUES (1)",
        "UPDATE loans SET due_day = 0 WHERE id IN (99, 999); DELETE FROM loans WHERE id = 1",
        "SAVEPOINT first; DELETE FROM loans WHERE id = 1; ROLLBACK TO first",
        "TRUNCATE loans; SAVEPOINT first; INSERT INTO loans VALUES (7, '', 1, 0)",
        "ALTER TABLE loans ADD note text; DROP TABLE audits; DELETE FROM loans WHERE id = 1",
    ],
    ids=["other_table", "same_table", "rollback", "truncation", "ddl"],
)
def test_a_parallel_worker_of_a_writing_transaction_makes_the_choice_of_its_leader(
    analyst, write_sql
):
    analyst.execute(f"{PARALLEL_SETTINGS_SQL}; BEGIN; {write_sql}")
    first_hash, last_hash = analyst.execute(f"SELECT hash_batch(1), {WORKER_SQL}").fetchone()
    assert first_hash == last_hash
    assert has_launched_worker(analyst, f"SELECT hash_batch(1), {WORKER_SQL}")
    analyst.execute("ROLLBACK")


def test_create_table_as_stores_one_choice_of_a_leader_and_its_worker(analyst):
    analyst.execute(f"{PARALLEL_SETTINGS_SQL}; BEGIN")
    sql = f"CREATE TABLE hashes (leader, worker) AS SELECT hash_batch(1), {WORKER_SQL}"
    assert has_launched_worker(analyst, sql)
    assert analyst.execute("SELECT leader = worker FROM hashes").fetchone() == (True,)
    analyst.execute("ROLLBACK")


def test_a_parallel_worker_scans_the_tables_that_its_leader_has_created_or_rewritten(analyst):
    analyst.execute(f"""{PARALLEL_SETTINGS_SQL}; BEGIN; TRUNCATE audits;
        INSERT INTO audits VALUES (1), (2), (2);
        CREATE TABLE notes AS SELECT 2 AS id; ANALYZE notes;
        CREATE FUNCTION count_matches(int) RETURNS bigint STABLE PARALLEL SAFE COST 9999
            SET lakeshared.columnar = require LANGUAGE plpgsql AS 'BEGIN
                RETURN (SELECT count(*) FROM loans JOIN audits USING (id) JOIN notes USING (id));
            END'""")
    sql = "SELECT count_matches(id) FROM steps WHERE id = 1"
    assert analyst.execute(sql).fetchall() == [(2,)]
    assert has_launched_worker(analyst, sql)
    analyst.execute("ROLLBACK")


@pytest.mark.parametrize(
    "condition_sql",
    [
        "true",
        "id NOT IN (SELECT id + 9 + steps.number FROM steps s WHERE id < 9 OFFSET 0)",
    ],
    ids=["plain", "hashed_subplan"],
)
def test_a_rescan_repeats_its_choice_after_a_refusal_of_other_values(analyst, condition_sql):
    # For the number 1, scan nodes refuse the size of one function result.
    sql = f"""SELECT (SELECT sum(id) FROM (SELECT id FROM loans WHERE region = 1 AND {condition_sql}
            AND length(repeat(name, steps.number * (id = 7)::int * 2200000)) >= 0
            ORDER BY due_day LIMIT 22000) first_loans)
        FROM (VALUES (0), (1), (0), (1)) steps (number)"""
    assert any("Row Path Reason" in scan for scan in list_columnar_scans(analyst, sql))
    rows = analyst.execute(sql).fetchall()
    assert rows[:2] == rows[2:]


def test_a_rescan_between_both_paths_uses_no_outdated_hashed_subplan(analyst):
    # The hashed subplan depends only on the outer level, and the path only on the inner one.
    sql = """SELECT ARRAY(SELECT (SELECT sum(id) FROM (SELECT id FROM loans WHERE id < 99
                AND length(repeat(name, number * (id = 1)::int * 2200000)) >= 0
                AND (id NOT IN (SELECT id + shift FROM steps WHERE id < 9 OFFSET 0)
                     OR md5(md5(md5(md5(md5(name))))) = pg_get_userbyid(id))
                ORDER BY id LIMIT 20) first_loans) FROM unnest(numbers) number)
        FROM (VALUES (2, '{0,1}'::int[]), (5, '{1,0}'), (7, '{0,1}')) shifts (shift, numbers)"""
    assert any("Row Path Reason" in scan for scan in list_columnar_scans(analyst, sql))
    rows = analyst.execute(sql).fetchall()
    analyst.execute("SET lakeshared.columnar = off")
    assert rows == analyst.execute(sql).fetchall()


def test_two_scans_make_the_same_choice_after_a_refusal_of_other_values(analyst):
    sql = """SELECT number, (SELECT sum(id) FROM (SELECT id FROM loans WHERE region = 1
            AND length(repeat(name, number * (id = 7)::int * 2200000)) >= 0
            ORDER BY due_day LIMIT 22000) first_loans) FROM unnest(ARRAY[{}]) number"""
    rows = analyst.execute(f"{sql.format('1, 0')} UNION ALL {sql.format('0')}").fetchall()
    assert rows[1] == rows[2]


def test_two_scans_make_the_same_choice_after_an_oversized_local_input(analyst):
    analyst.execute("SET lakeshared.max_local_input_rows = 100")
    sql = """SELECT (SELECT sum(id) FROM (SELECT id FROM loans
                JOIN unnest(array_fill(1, ARRAY[number])) WITH ORDINALITY days (item, due_day)
                USING (due_day)
            WHERE region = 1 ORDER BY id % 7 LIMIT 22000) first_loans)
        FROM unnest(ARRAY[{}]) number"""
    sql = f"{sql.format('200, 49')} UNION ALL {sql.format('49')}"
    assert "max_local_input_rows" in str(list_columnar_scans(analyst, sql))
    rows = analyst.execute(sql).fetchall()
    assert rows[1] == rows[2]


def test_a_rescan_reads_no_unchanged_oversized_local_input_again(analyst):
    analyst.execute("SET lakeshared.max_local_input_rows = 100")
    sql = """SELECT (SELECT avg(id::float8) FROM loans
            JOIN unnest(ARRAY(SELECT generate_series(0, 199))) days (due_day)
            USING (due_day) WHERE id % 10 = number)
        FROM generate_series(0, 9) number"""
    scan = list_columnar_scans(analyst, sql)[0]
    assert "max_local_input_rows" in scan["Row Path Reason"]
    [local_input] = [plan for plan in scan["Plans"] if plan["Node Type"] == "Function Scan"]
    # The smaller scan in the row path also reads it once.
    assert (scan["Actual Loops"], local_input["Actual Loops"]) == (10, 2)


@pytest.mark.parametrize(
    "first_sql", [BATCH_SQL, "(SELECT sum(id::float8) FROM loans)"], ids=["top_n", "float_sum"]
)
def test_an_unrelated_choice_prevents_no_row_path(cluster, analyst, fault, first_sql):
    sql = f"SELECT {first_sql}, {build_pause(1)}, {UNRELATED_SQL}"
    assert run_with_pauses(cluster, analyst, sql, fault.start)[-1] == 22000


def test_an_earlier_statement_prevents_no_row_path(analyst, fault):
    analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert not has_row_path(analyst)
    fault.start()
    assert has_row_path(analyst)
    fault.stop()
    assert not has_row_path(analyst)


@pytest.mark.parametrize("fault", [CursorLimit], indirect=True)
def test_a_later_snapshot_of_a_procedure_returns_to_scan_nodes(cluster, analyst, fault):
    analyst.execute(f"""CREATE PROCEDURE explain_batch(OUT plan text) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM {BATCH_SQL}, {build_pause(1)}; INSERT INTO audits VALUES (1); COMMIT;
        EXECUTE 'EXPLAIN (ANALYZE, FORMAT JSON) {BATCH_SQL}' INTO plan; END $$""")
    fault.start()
    (plan,) = run_with_pauses(cluster, analyst, "CALL explain_batch(NULL)", fault.stop)
    assert "ColumnarScan" in plan and "Row Path Reason" not in plan
