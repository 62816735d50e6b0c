"""Columnar scans give the values, scales, types and errors of the page path.

`python -m harness.differential` makes a longer run.
"""

import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.differential.compare import describe_difference, get_outcome
from harness.differential.queries import Query
from harness.differential.runner import (
    CLUSTER_OPTIONS,
    SHAPE_PATTERNS,
    Report,
    Round,
    is_possible_one_sided_error,
    matches_other_row_plan,
)
from harness.pages import get_disk_cache_statistic
from harness.suites import DISK_CACHE_OPTIONS

ROUND_COUNT = 36
DISK_CACHE_ROUND_COUNT = 4
FIRST_SEED = 1
CLUSTER_COUNT = len(CLUSTER_OPTIONS)
# The least fraction of all queries that must test each feature.
MIN_FRACTIONS = {
    "columnar": 0.6,
    "aggregation": 0.1,
    "join": 0.1,
    "image": 0.1,
    "tail": 0.1,
    "top-N": 0.05,
    "after a migration": 0.002,
    **dict.fromkeys(SHAPE_PATTERNS, 0.002),
}


def test_random_queries_match_the_page_path(start_cluster):
    def run_rounds(cluster, index):
        report = Report()
        for seed in range(FIRST_SEED + index, FIRST_SEED + ROUND_COUNT, CLUSTER_COUNT):
            Round(cluster, seed, report).run()
        return report

    clusters = [start_cluster(*options) for options in CLUSTER_OPTIONS]
    total = Report()
    with ThreadPoolExecutor(CLUSTER_COUNT) as executor:
        for report in executor.map(run_rounds, clusters, range(CLUSTER_COUNT)):
            total.add_report(report)

    print(total.format_counts())
    shortest_differences = "\n".join(sorted(total.differences, key=len)[:10])
    assert not total.differences, f"{len(total.differences)} differences:\n{shortest_differences}"
    for kind, min_fraction in MIN_FRACTIONS.items():
        assert total.counts[kind] >= min_fraction * total.counts["queries"], kind


def test_random_queries_match_pages_from_the_disk_cache(start_cluster):
    cluster = start_cluster("--config=log.lease=20s", *DISK_CACHE_OPTIONS)
    report = Report()
    for seed in range(FIRST_SEED, FIRST_SEED + DISK_CACHE_ROUND_COUNT):
        Round(cluster, seed, report).run()
    assert not report.differences, "\n".join(sorted(report.differences, key=len)[:10])
    assert get_disk_cache_statistic(cluster, "hits") > 0


def generate_large_join(rng):
    keys = f"a.{rng.choice(['wide', 'narrow'])} = b.{rng.choice(['wide', 'narrow'])}"
    condition = keys + rng.choice(["", " AND a.id < b.id", " AND a.label = b.label"])
    subquery = f"EXISTS (SELECT FROM items b WHERE {condition} AND b.id <> a.id)"
    if kind := rng.choice(["INNER", "LEFT", "RIGHT", "FULL", "", ""]):
        source, value = f"items a {kind} JOIN items b ON {condition}", "b.id + length(b.label)"
    else:
        source, value = f"items a WHERE {rng.choice(['', 'NOT'])} {subquery}", "a.id"
    return f"SELECT a.label, count(*), sum({value}) FROM {source} GROUP BY 1"


def test_joins_in_passes_match_the_page_path(start_cluster, monkeypatch):
    monkeypatch.setenv("LAKESHARED_LOG", "info,lakeshared_engine=debug")
    cluster = start_cluster("--scan-nodes=1", "--config=scan.worker_threads=2")
    cluster.query(
        """CREATE TABLE items AS
           SELECT id, nullif(hashint4(id) % 40000, id % 500)::bigint AS wide, id % 5 || '' AS label,
                  CASE WHEN id % 50 > 0 THEN id - 30000 END::smallint AS narrow
           FROM generate_series(1, 60000) id"""
    )
    cluster.query("ANALYZE items")
    rng, query_count = random.Random(FIRST_SEED), 20
    with cluster.connect(columnar="off") as pages, cluster.connect(columnar="require") as scans:
        scans.execute("SET lakeshared.scan_memory_limit = '3MB'")
        for _ in range(query_count):
            sql = generate_large_join(rng)
            expected, actual = (get_outcome(session, sql, set()) for session in (pages, scans))
            assert not expected.sqlstate
            assert describe_difference(Query(), expected, actual) is None, sql
    log = (cluster.directory / "logs" / "scan1.log").read_text()
    assert len(re.findall(r"Scan\(\S+\) \w+Join", log)) > 2 * query_count


def test_a_round_detects_a_seeded_time_zone_bug(cluster):
    report = Report()
    Round(cluster, 0, report, columnar_setup_sql="SET TimeZone = 'Asia/Tokyo'").run()
    assert report.differences


@pytest.mark.parametrize(
    ("expected_sql", "actual_sql"),
    [
        ("SELECT 1.50", "SELECT 1.51"),
        ("SELECT 1.50", "SELECT 1.5"),
        ("SELECT 1::int8", "SELECT 1::numeric"),
        ("SELECT ''", "SELECT NULL::text"),
        ("SELECT 1", "VALUES (1), (1)"),
        ("SELECT 1 / 0", "SELECT 1"),
        ("SELECT 1", "SELECT 1 / 0"),
        ("SELECT 1 / 0", "SELECT 2147483647 + 1"),
    ],
)
def test_the_comparison_detects_each_kind_of_difference(cluster, expected_sql, actual_sql):
    with cluster.connect() as connection:
        expected = get_outcome(connection, expected_sql, set())
        actual = get_outcome(connection, actual_sql, set())
    assert describe_difference(Query(), expected, expected) is None
    assert describe_difference(Query(), expected, actual) is not None


def test_an_error_may_differ_only_if_it_differs_between_row_plans(cluster):
    # A sorted input lets an incremental sort stop before the last row.
    sql = """SELECT id, 1 / (id - 1000) FROM (SELECT generate_series(1, 1000) AS id ORDER BY 1) s
        ORDER BY 1, 2 LIMIT 1"""
    with cluster.connect(columnar="off") as connection:
        error = get_outcome(connection, "SELECT 1 / 0", set())
        assert not get_outcome(connection, sql, set()).sqlstate
        assert matches_other_row_plan(connection, Query(), sql, error)
        assert not matches_other_row_plan(connection, Query(), "SELECT 1 LIMIT 1", error)


def test_an_error_may_differ_only_if_the_generator_expects_its_sqlstate(cluster):
    with cluster.connect() as connection:
        rows, error = (get_outcome(connection, sql, set()) for sql in ["SELECT 1", "SELECT 1 / 0"])
    division, overflow = (Query(possible_sqlstates={code}) for code in ["22012", "22003"])
    for outcomes in [(rows, error), (error, rows)]:
        assert is_possible_one_sided_error(division, *outcomes)
        assert not is_possible_one_sided_error(overflow, *outcomes)
    assert not is_possible_one_sided_error(division, error, error)
