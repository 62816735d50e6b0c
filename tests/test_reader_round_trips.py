"""The sequential round trips from a reader to storage nodes."""

import random

import pytest

from bench.analyst_mix.queries import load_templates
from bench.analyst_mix.round_trips import count_round_trips, evict_user_pages
from bench.scans.loading import load_ledger_concurrently

LOAN_COUNT = 20_000
# Metapages, roots, leaves and heap pages.
LEVEL_COUNT = 4
[PAYOFF_QUOTE] = [template for template in load_templates() if template.name == "payoff_quote"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster("--readers=1", "--set=autovacuum=off")
    load_ledger_concurrently(cluster.dsn, LOAN_COUNT, 15 * LOAN_COUNT, 1, is_partitioned=True)
    # The planner reads the metapage of an empty index in every statement.
    cluster.query("INSERT INTO payments SELECT loan_id, loan_id, 5, 'ach', '2030-01-01' FROM loans")
    cluster.query("ANALYZE payments; CREATE EXTENSION pg_buffercache")
    return cluster


def test_payoff_quote_with_cold_buffers_takes_one_round_trip_for_each_level(cluster):
    generator = random.Random(1)
    with cluster.connect_to_reader() as connection:
        connection.execute("SET lakeshared.plan_switch_delay = -1")
        for _ in range(5):
            sql = PAYOFF_QUOTE.draw_query(generator, LOAN_COUNT)
            assert connection.execute(sql).fetchall() == cluster.query(sql)
            evict_user_pages(connection)
            assert count_round_trips(connection, sql) == LEVEL_COUNT


@pytest.mark.parametrize(("key", "is_prefetched"), [("$1", True), ("(SELECT $1)", False)])
def test_generic_plan_prefetches_only_for_a_parameter(cluster, key, is_prefetched):
    with cluster.connect_to_reader(columnar="off") as connection:
        connection.execute(
            f"""SET plan_cache_mode = force_generic_plan;
                PREPARE paid (int) AS SELECT sum(amount) FROM payments WHERE loan_id = {key};
                EXECUTE paid (NULL); EXECUTE paid (1)"""
        )
        evict_user_pages(connection)
        round_trip_count = count_round_trips(connection, "EXECUTE paid (77)")
    assert round_trip_count == LEVEL_COUNT if is_prefetched else round_trip_count > 100


def test_planning_needs_no_round_trip_after_a_table_has_grown(cluster):
    size_sql = "SELECT pg_relation_size('notes')"
    cluster.query("CREATE TABLE notes (id int)")
    with cluster.connect_to_reader(columnar="off") as connection:
        connection.execute("EXPLAIN TABLE notes")
        cluster.query("INSERT INTO notes SELECT generate_series(1, 1000)")
        assert count_round_trips(connection, "EXPLAIN TABLE notes") == 0
        assert connection.execute("SELECT count(*) FROM notes").fetchall() == [(1000,)]
        assert connection.execute(size_sql).fetchall() == cluster.query(size_sql)


def test_lookups_in_every_kind_of_index_return_the_writers_rows(cluster):
    cluster.query(
        """CREATE TABLE tags AS SELECT nullif(id % 50, 0) AS code, (id % 7)::text AS name, id
           FROM generate_series(1, 20000) id;
           CREATE INDEX ON tags (code DESC, name) INCLUDE (id); CREATE INDEX ON tags (upper(name));
           CREATE INDEX ON tags USING hash (id); CREATE TABLE no_tags (LIKE tags INCLUDING ALL)"""
    )
    conditions = [
        "code = 7::bigint AND name = '3'",
        "code = 999",
        "code IS NULL AND name = '3'",
        "code IN (1, 2) AND name = '3'",
        "(code, name) > (49, '5')",
        "upper(name) = '3'",
        "id = 5",
    ]
    with cluster.connect_to_reader(columnar="off") as connection:
        connection.execute("SET enable_seqscan = off")
        for condition in conditions:
            sql = f"SELECT sum(id) FROM (TABLE tags UNION ALL TABLE no_tags) WHERE {condition}"
            for setting in ["on", "off"]:
                connection.execute(f"SET enable_bitmapscan = {setting}")
                assert connection.execute(sql).fetchall() == cluster.query(sql)


@pytest.mark.parametrize("key", ["id", "md5(id::text)", "md5(id::text)::uuid"])
def test_lookups_of_a_function_are_batched_across_the_rows_of_a_scan(cluster, key):
    cluster.query(
        f"""DROP TABLE IF EXISTS owners, fees;
            CREATE TABLE owners AS SELECT {key} AS key FROM generate_series(1, 2000) id;
            INSERT INTO owners VALUES (NULL);
            CREATE TABLE fees WITH (fillfactor = 10) AS SELECT key, amount, repeat('x', 300)
                FROM owners, generate_series(1, 3) amount ORDER BY md5(key::text || amount);
            CREATE INDEX ON fees (key); ANALYZE owners, fees;
            CREATE OR REPLACE FUNCTION sum_fees(anyelement) RETURNS int8 STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN (SELECT sum(amount) FROM fees WHERE key = $1); END'"""
    )
    sql, round_trip_counts = "SELECT sum(sum_fees(key)) FROM owners", {}
    for mode in ["off", "prefer"]:
        with cluster.connect_to_reader(columnar=mode) as connection:
            assert connection.execute(sql).fetchall() == [(12000,)]
            evict_user_pages(connection)
            round_trip_counts[mode] = count_round_trips(connection, sql)
    assert 10 * round_trip_counts["prefer"] < round_trip_counts["off"]
