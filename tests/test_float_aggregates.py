"""Float aggregates of a scan are exact until one rounding, so no row order affects them."""

import math
from collections import defaultdict
from fractions import Fraction

import pytest

from harness.differential.compare import list_columnar_scans


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    cluster = start_module_cluster("--config=shard_map.blocks_per_stripe=16")
    cluster.query("""
        CREATE TABLE samples AS
        SELECT id, id % 3 AS site, sin(id % 9001) * 10 ^ (id % 9001 % 13 - 3) AS x,
               (id / 7.0)::float8 AS y, (id / 3.0)::float4 AS single
        FROM generate_series(1, 120000) id;
        CREATE TABLE sites AS SELECT generate_series(0, 2) AS site;
        ANALYZE samples, sites""")
    cluster.flush(image_all_stripes=True)
    cluster.query("UPDATE samples SET y = y * 1.1 WHERE id % 5 = 0")
    with cluster.connect(columnar="require") as connection:
        yield connection


@pytest.fixture(scope="module")
def sites(connection):
    """The columns x, y and single of each site."""
    rows_by_site = defaultdict(list)
    for site, *row in connection.execute("SELECT site, x, y, single::float8 FROM samples"):
        rows_by_site[site].append(row)
    return [list(zip(*rows, strict=True)) for _, rows in sorted(rows_by_site.items())]


def sum_deviation_products(left, right):
    left, right = [[Fraction(value) for value in values] for values in (left, right)]
    product_sum = sum(a * b for a, b in zip(left, right, strict=True))
    return float(product_sum - sum(left) * sum(right) / len(left))


def round_to_float4(value):
    mantissa, exponent = math.frexp(value)
    return math.ldexp(round(mantissa * 2**24), exponent - 24)


def fetch_values(connection, sql):
    return [value for (value,) in connection.execute(sql)]


EXACT_RESULTS = {
    "sum(x)": lambda x, y, single: math.fsum(x),
    "sum(x) FILTER (WHERE x > 0)": lambda x, y, single: math.fsum(max(value, 0) for value in x),
    "sum(DISTINCT x)": lambda x, y, single: math.fsum(set(x)),
    "sum(single)::float8": lambda x, y, single: round_to_float4(math.fsum(single)),
    "avg(x)": lambda x, y, single: math.fsum(x) / len(x),
    "avg(DISTINCT x)": lambda x, y, single: math.fsum(set(x)) / len(set(x)),
    "var_pop(x)": lambda x, y, single: sum_deviation_products(x, x) / len(x),
    "stddev(single)": lambda x, y, single: math.sqrt(
        sum_deviation_products(single, single) / (len(single) - 1)
    ),
    "regr_slope(y, x)": lambda x, y, single: (
        sum_deviation_products(x, y) / sum_deviation_products(x, x)
    ),
}


@pytest.mark.parametrize("call", EXACT_RESULTS)
def test_an_aggregate_equals_its_exact_result(connection, sites, call):
    sql = f"SELECT {call} FROM samples GROUP BY site ORDER BY site"
    assert "Pushed Aggregates" in list_columnar_scans(connection, sql)[0]
    assert fetch_values(connection, sql) == [EXACT_RESULTS[call](*site) for site in sites]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(x) FROM samples GROUP BY ROLLUP (site) HAVING grouping(site) = 1",
        "SELECT sum(x) FROM samples GROUP BY ROLLUP (id) HAVING grouping(id) = 1",
        "SELECT sum(x) FROM samples JOIN sites USING (site)",
        "SELECT DISTINCT sum(x) OVER () FROM samples",
    ],
)
def test_a_total_is_independent_of_the_plan(connection, sites, sql):
    assert fetch_values(connection, sql) == [math.fsum(x for site in sites for x in site[0])]


def test_small_window_partitions_have_the_sums_of_groups(connection):
    grouped = "SELECT sum(x), avg(single), sum(single) FROM samples GROUP BY id % 500"
    windowed = """SELECT sum(x) OVER w, avg(single) OVER w, sum(single) OVER w, lag(id) OVER w
                  FROM samples WINDOW w AS (PARTITION BY id % 500)"""
    assert {row[:3] for row in connection.execute(windowed)} == set(connection.execute(grouped))
