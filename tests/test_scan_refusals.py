"""A transient refusal or failure of a scan node changes no choice among ties within a statement."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from psycopg import errors

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans
from harness.writer import wait_for_wait_event

# A scan node reserves four times the size of a local input, out of scan.total_query_memory_mib.
# These inputs have 2 MB and 15 MB, so it accepts either one, but not both.
LABELS_SQL = "unnest(array_fill(repeat('x', 1000), ARRAY[{}])) WITH ORDINALITY labels (label, key)"
CURSOR_SQL = f"""SELECT id, name, name FROM loans JOIN {LABELS_SQL.format(15_000)}
    ON key = due_day + 1 AND label <> name"""
STEP_SQL = f"""SELECT (SELECT array_agg(id ORDER BY id)
                       FROM (SELECT id FROM loans JOIN {LABELS_SQL.format(2_000)}
                                 ON key = due_day + 1 AND label <> name
                             WHERE region = steps.region ORDER BY due_day LIMIT 5) first_loans),
                      pg_advisory_xact_lock_shared(lock_key)
    FROM (VALUES {{}}) steps (region, lock_key)"""
# The first and the last row choose among the same ties. The second one waits for the lock.
RESCAN_SQL = STEP_SQL.format("(1, 1), (0, 2), (1, 3)")
TWO_SCANS_SQL = f"{STEP_SQL.format('(1, 1), (0, 2)')} UNION ALL {STEP_SQL.format('(1, 3)')}"
OPEN_CURSOR_SQL = f"BEGIN; DECLARE rows NO SCROLL CURSOR FOR {CURSOR_SQL}; FETCH rows"
FIRST_NAMES_SQL = f"""(SELECT id FROM loans JOIN {LABELS_SQL.format(2_000)}
    ON key = due_day + 1 AND label <> name ORDER BY name LIMIT 5) first_names"""
EARLIEST_SQL = "(SELECT id FROM loans ORDER BY due_day LIMIT 1)"
EARLIEST_ID_SQL = "SELECT id FROM loans ORDER BY id % 2 LIMIT 1"


def start_small_memory_cluster(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1",
        "--config=scan.worker_threads=2",
        "--config=scan.total_query_memory_mib=64",
        "--set=cursor_tuple_fraction=1",
        "--set=statement_timeout=1min",
    )
    cluster.query("""CREATE TABLE loans AS
        SELECT id, md5(id::text) AS name, id % 2 AS region, id / 2 % 50 AS due_day
        FROM generate_series(500000, 1, -1) id; ANALYZE loans""")
    return cluster


@pytest.mark.parametrize(
    ("sql", "starts_at_limit"),
    [(RESCAN_SQL, False), (TWO_SCANS_SQL, True)],
    ids=["refused_rescan", "refused_first_scan"],
)
def test_local_input_limit_changes_no_choice_within_a_statement(
    start_cluster, sql, starts_at_limit
):
    cluster = start_small_memory_cluster(start_cluster)
    with (
        cluster.connect(columnar="prefer") as analyst,
        ThreadPoolExecutor() as executor,
        cluster.connect() as locker,
        cluster.connect(columnar="require") as owner,
    ):
        locker.execute("SELECT pg_advisory_lock(2)")
        if starts_at_limit:
            owner.execute(OPEN_CURSOR_SQL)
        result = executor.submit(lambda: analyst.execute(sql).fetchall())
        wait_for_wait_event(locker, analyst.info.backend_pid, "advisory")
        if starts_at_limit:
            owner.execute("ROLLBACK")
        wait_until(
            lambda: not cluster.wait_for_report_field("scan1", "scan")["queries"],
            "no query is running",
        )
        if not starts_at_limit:
            owner.execute(OPEN_CURSOR_SQL)
        locker.execute("SELECT pg_advisory_unlock(2)")
        # An error is a valid outcome.
        if not isinstance(result.exception(), errors.InsufficientResources):
            first_row, _, last_row = result.result()
            assert first_row == last_row


@pytest.mark.parametrize(
    ("settings_sql", "sql"),
    [
        ("SET lakeshared.scan_memory_limit = '1GB'", f"SELECT count(*) FROM {FIRST_NAMES_SQL}"),
        ("", f"SELECT (SELECT count(*) FROM {FIRST_NAMES_SQL}) WHERE {EARLIEST_SQL} > 0"),
        (
            "",
            f"""WITH changed AS (UPDATE loans SET name = '' FROM {FIRST_NAMES_SQL}
                WHERE loans.id = first_names.id RETURNING 1)
            SELECT (SELECT count(*) FROM changed) WHERE {EARLIEST_SQL} > 0""",
        ),
    ],
    ids=["role_limit", "after_unrelated_choice", "update_after_unrelated_choice"],
)
def test_local_input_limit_selects_the_row_path(start_cluster, settings_sql, sql):
    cluster = start_small_memory_cluster(start_cluster)
    with (
        cluster.connect(columnar="prefer") as analyst,
        cluster.connect(columnar="require") as owner,
    ):
        owner.execute(OPEN_CURSOR_SQL)
        analyst.execute(f"BEGIN; {settings_sql}")
        with analyst.transaction(force_rollback=True):
            assert "for all queries" in str(analyst.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
        assert analyst.execute(sql).fetchall() == [(5,)]


@contextmanager
def block_images(cluster):
    """Storage images a rewritten table within a second, whatever its `flush_interval` is."""
    cluster.set_store_faults(block_uploads=True)
    try:
        yield
    finally:
        cluster.set_store_faults()


def test_rewritten_table_in_a_join_leaves_the_choice_in_another_table_on_scan_nodes(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=storage.flush_interval=1h")
    cluster.query("""CREATE TABLE loans AS SELECT id, id % 2 AS region, id / 2 % 50 AS due_day
            FROM generate_series(200000, 1, -1) id;
        CREATE TABLE borrowers AS SELECT generate_series(1, 200000) AS id; ANALYZE;
        CREATE VIEW batch AS SELECT id FROM loans WHERE region = 1 ORDER BY due_day LIMIT 9000""")
    cluster.flush(image_all_stripes=True)
    cluster.query("VACUUM FULL borrowers")
    sum_sql = "SELECT sum(id) FROM batch"
    join_sql = f"{sum_sql} JOIN borrowers USING (id)"
    with cluster.connect(columnar="prefer") as analyst:
        [(expected_sum,)] = analyst.execute(sum_sql)
        for first_sql, last_sql in [(sum_sql, join_sql), (join_sql, sum_sql)]:
            row = analyst.execute(f"SELECT ({first_sql}), ({last_sql})").fetchone()
            assert row == (expected_sum, expected_sum)


def test_error_of_require_names_the_cause_of_a_transient_refusal(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=storage.flush_interval=1h")
    cluster.query("CREATE TABLE loans AS SELECT generate_series(1, 10000) AS id; ANALYZE")
    cluster.flush(image_all_stripes=True)
    with block_images(cluster), cluster.connect(columnar="require") as analyst:
        cluster.query("VACUUM FULL loans")
        for sql in ["SELECT id FROM loans", "SELECT array_agg(id) FROM loans", EARLIEST_ID_SQL]:
            with pytest.raises(errors.FeatureNotSupported, match=r"\(relation \d+/"):
                analyst.execute(sql)


@pytest.mark.xfail(
    reason="a statement keeps only the reason of its last refusal",
    raises=AssertionError,
    strict=False,
)
def test_repeated_refusal_names_no_relation_of_another_scan(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=storage.flush_interval=1h")
    cluster.query("""CREATE TABLE loans AS SELECT generate_series(1, 10000) AS id;
        CREATE TABLE borrowers AS TABLE loans; ANALYZE""")
    cluster.flush(image_all_stripes=True)
    borrower_sql = EARLIEST_ID_SQL.replace("loans", "borrowers")
    sql = f"SELECT ({EARLIEST_ID_SQL}), ({borrower_sql}), ({EARLIEST_ID_SQL})"
    with block_images(cluster), cluster.connect(columnar="prefer") as analyst:
        cluster.query("VACUUM FULL loans, borrowers")
        [(file_number,)] = cluster.query("SELECT pg_relation_filenode('borrowers')")
        scans = list_columnar_scans(analyst, sql)
    for scan in scans:
        if "loans" in str(scan):
            assert f"/{file_number})" not in scan.get("Row Path Reason", "")


def test_rewritten_table_fails_no_choice_in_other_partitions_or_tables(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--config=storage.flush_interval=1h")
    cluster.query("CREATE TABLE loans (id int, day int, amount int) PARTITION BY LIST (day)")
    sql = "CREATE TABLE loans_{0} PARTITION OF loans FOR VALUES IN ({0})"
    cluster.query(";".join(map(sql.format, range(180))))
    cluster.query("""INSERT INTO loans
            SELECT id, id % 3, id / 3 % 50 FROM generate_series(90000, 1, -1) id;
        CREATE TABLE borrowers AS SELECT generate_series(1, 90000) AS id; ANALYZE""")
    cluster.flush(image_all_stripes=True)
    with cluster.connect(columnar="prefer") as analyst:
        analyst.execute("VACUUM FULL borrowers")
        assert analyst.execute("""SELECT (SELECT avg(id::float8) FROM loans),
            (SELECT avg(id::float8) FROM borrowers)""").fetchone() == (45000.5, 45000.5)
        analyst.execute("VACUUM FULL loans_1")
        rows = analyst.execute("""SELECT (SELECT sum(id) FROM (SELECT id FROM loans
                WHERE day = number % 3 ORDER BY amount LIMIT 2000) first_loans)
            FROM generate_series(0, 5) number""").fetchall()
        assert rows[:3] == rows[3:]


def test_first_image_of_a_rewritten_table_changes_no_choice_within_a_statement(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1", "--config=storage.flush_interval=8s", "--set=statement_timeout=1min"
    )
    cluster.query("""CREATE TABLE loans AS SELECT id, id % 2 AS region, id / 2 % 50 AS due_day
        FROM generate_series(200000, 1, -1) id; ANALYZE loans""")
    top_n_sql = """SELECT sum(id)
        FROM (SELECT id FROM loans WHERE region = 1 ORDER BY due_day LIMIT 9000) first_loans"""
    sql = f"SELECT ({top_n_sql}), pg_advisory_xact_lock_shared(1), ({top_n_sql})"
    with (
        cluster.connect(columnar="prefer") as analyst,
        ThreadPoolExecutor() as executor,
        cluster.connect(columnar="prefer") as locker,
    ):
        locker.execute("SELECT pg_advisory_lock(1)")
        analyst.execute("VACUUM FULL loans")
        result = executor.submit(lambda: analyst.execute(sql).fetchone())
        wait_for_wait_event(locker, analyst.info.backend_pid, "advisory")
        wait_until(
            lambda: "Image Rows" in str(locker.execute(f"EXPLAIN ANALYZE {top_n_sql}").fetchall()),
            "storage has written the table as Parquet",
        )
        locker.execute("SELECT pg_advisory_unlock(1)")
        first_sum, _, last_sum = result.result()
        assert first_sum == last_sum


def test_cursor_changes_no_choice_after_the_loss_of_its_scan_node(start_cluster):
    cluster = start_cluster("--scan-nodes=1", "--set=cursor_tuple_fraction=1")
    cluster.query("""CREATE TABLE loans AS SELECT id, id % 2 AS region, id / 2 % 50 AS due_day
        FROM generate_series(200000, 1, -1) id; ANALYZE loans""")
    with cluster.connect(columnar="prefer") as analyst:
        analyst.execute("""BEGIN; DECLARE sums NO SCROLL CURSOR FOR
            SELECT (SELECT sum(id) FROM (SELECT id FROM loans WHERE region = steps.region
                                         ORDER BY due_day LIMIT 9000) first_loans)
            FROM (VALUES (1), (0), (1)) steps (region)""")
        assert len(analyst.execute("FETCH 2 sums").fetchall()) == 2
        cluster.kill_nodes("scan1")
        with pytest.raises(errors.SystemError):
            analyst.execute("FETCH sums")


@pytest.fixture(scope="module")
def rewritten_cluster(start_module_cluster):
    cluster = start_module_cluster("--scan-nodes=1")
    days_sql = ", ".join(map(str, range(1, 102)))
    cluster.query(f"""CREATE TABLE loans (id int, day int, amount int) PARTITION BY LIST (day);
        CREATE TABLE loans_0 PARTITION OF loans (CHECK (day = 0)) FOR VALUES IN (0);
        CREATE TABLE loans_1 PARTITION OF loans (CHECK (day = 1)) FOR VALUES IN (1);
        INSERT INTO loans SELECT id, id % 2, id / 2 % 50 FROM generate_series(200000, 1, -1) id;
        CREATE TABLE fees (LIKE loans) PARTITION BY LIST (day);
        CREATE TABLE fees_0 PARTITION OF fees FOR VALUES IN (0);
        CREATE TABLE fees_1 PARTITION OF fees FOR VALUES IN (1);
        CREATE TABLE notes (LIKE loans) PARTITION BY HASH (day);
        CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO fees TABLE loans; INSERT INTO notes SELECT id, id % 9, amount FROM loans;
        CREATE TABLE tags (LIKE loans) PARTITION BY LIST (day);
        CREATE TABLE tags_0 PARTITION OF tags FOR VALUES IN (0);
        CREATE TABLE tags_1 PARTITION OF tags FOR VALUES IN ({days_sql});
        INSERT INTO tags TABLE loans; ANALYZE loans, fees, notes, tags""")
    cluster.flush(image_all_stripes=True)
    with block_images(cluster):
        cluster.query("VACUUM FULL loans_1, fees_1, notes_1, tags_1")
        yield cluster


@pytest.mark.parametrize("source_sql", ["loans", "(TABLE loans_0 UNION ALL TABLE loans_1) loans"])
@pytest.mark.parametrize(
    "view_sql",
    [
        "SELECT day, row_number() OVER (PARTITION BY day ORDER BY amount) * id AS value FROM {}",
        "SELECT day, sum(1 / id::float8) AS value FROM {} GROUP BY day",
    ],
    ids=["window", "float_sum"],
)
def test_rewritten_partition_changes_no_choice_in_another_partition(
    rewritten_cluster, source_sql, view_sql
):
    view_sql = view_sql.format(source_sql)
    pruned_sql = f"(SELECT max(value) FROM ({view_sql}) choices WHERE day = 0)"
    unpruned_sql = f"(SELECT max(value) FILTER (WHERE day = 0) FROM ({view_sql}) choices)"
    with rewritten_cluster.connect(columnar="prefer") as analyst:
        # PostgreSQL's parallel plans return rows in any order.
        analyst.execute("SET max_parallel_workers_per_gather = 0")
        with pytest.raises(errors.SystemError, match="not yet written as Parquet"):
            analyst.execute(f"SELECT {pruned_sql}, {unpruned_sql}")
        sql = f"SELECT {unpruned_sql}, {pruned_sql}"
        [(unpruned_value, pruned_value)] = analyst.execute(sql)
        assert unpruned_value == pruned_value
        scans = list_columnar_scans(analyst, sql)
        assert scans and all("Row Path Reason" in scan for scan in scans)


@pytest.mark.parametrize(
    "sql",
    [
        "(SELECT amount FROM loans WHERE {} ORDER BY amount DESC LIMIT 1)",
        "(SELECT avg(amount::float8) * 2 FROM loans WHERE {})",
    ],
    ids=["top_n", "float_average"],
)
def test_rewritten_partition_fails_no_choice_among_all_partitions(rewritten_cluster, sql):
    with rewritten_cluster.connect(columnar="prefer") as analyst:
        row = analyst.execute(f"SELECT {sql.format('day = 0')}, {sql.format('true')}").fetchone()
        assert row == (49, 49)
        sql, condition_sql = sql.replace("loans", "fees"), "day < extract(year FROM now())::int"
        sql = f"SELECT {sql.format('day = 0')}, {sql.format(condition_sql)}"
        assert analyst.execute(sql).fetchone() == (49, 49)


@pytest.mark.parametrize(
    ("value_sql", "ranges_sql"),
    [
        ("avg(amount::float8) FROM fees WHERE {}", "(0, 0), (0, 1), (0, 0)"),
        ("amount FROM fees WHERE {} ORDER BY amount DESC LIMIT 1", "(0, 0), (0, 1), (0, 0)"),
        ("avg(amount::float8) FROM fees WHERE {}", "(1, 1), (0, 0), (0, 1)"),
        (
            "max(mean) FROM (SELECT avg(amount::float8) mean FROM fees WHERE {} GROUP BY day) days",
            "(1, 1), (0, 0), (0, 1)",
        ),
    ],
    ids=["running_average", "running_top_n", "refusal_first", "groups"],
)
def test_rewritten_partition_fails_no_rescan_with_other_partitions(
    rewritten_cluster, value_sql, ranges_sql
):
    sql = f"""SELECT (SELECT {value_sql.format("day BETWEEN low AND high")})
        FROM (VALUES {ranges_sql}) ranges (low, high)"""
    with (
        rewritten_cluster.connect(columnar="prefer") as analyst,
        rewritten_cluster.connect(columnar="off") as pages,
    ):
        assert analyst.execute(sql).fetchall() == pages.execute(sql).fetchall()
        assert any("Row Path Reason" in scan for scan in list_columnar_scans(analyst, sql))


@pytest.mark.parametrize(
    "source_sql",
    [
        "notes WHERE day = {0}",
        "fees WHERE {0} IS NULL OR day = {0}",
        "fees WHERE day = coalesce({0}, day)",
        "fees WHERE day = ANY (array_fill({0}, ARRAY[101]))",
        "tags WHERE day = {0}",
    ],
    ids=["hash", "optional_value", "coalesce", "long_array", "long_bound"],
)
def test_rewritten_partition_that_only_the_planner_prunes_changes_no_top_n(
    rewritten_cluster, source_sql
):
    sql = f"(SELECT sum(id) FROM (SELECT id FROM {source_sql} ORDER BY amount LIMIT 99) top)"
    with rewritten_cluster.connect(columnar="prefer") as analyst:
        [(day,)] = analyst.execute(f"SELECT min(day) FROM {source_sql.split()[0]}_0")
        analyst.execute(f"SET app.day = {day}")
        setting_sql = "current_setting('app.day')::int"
        with pytest.raises(errors.SystemError, match="not yet written as Parquet"):
            analyst.execute(f"SELECT {sql.format(day)}, {sql.format(setting_sql)}")


@pytest.mark.xfail(reason="any CHECK constraint counts as pruning", raises=errors.SystemError)
def test_rewritten_partition_with_a_constraint_fails_no_running_average(rewritten_cluster):
    sql = """SELECT (SELECT avg(amount::float8) FROM loans WHERE day <= last_day)
        FROM generate_series(0, 1) last_day"""
    with rewritten_cluster.connect(columnar="prefer") as analyst:
        assert analyst.execute(sql).fetchall() == [(24.5,), (24.5,)]
