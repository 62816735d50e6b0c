"""Random `numeric` formulas give PostgreSQL's digits, display scales and errors."""

import os
import random

import pytest

from harness.differential.compare import get_outcome
from harness.function_sweep import find_fallback_reason

QUERY_COUNT = int(os.environ.get("DECIMAL_QUERY_COUNT", 400))
ROW_COUNT = 6000
# `n` and `m` are pseudorandom. The values reach each representation and the limits between them.
COLUMNS = {
    "cents": "(n % 6000000) * 0.01",
    "rate": "(3000 + abs(n) % 22000) * 0.001",
    "eighths": "(n % 40) * 0.125",
    "whole": "(n % 7)::numeric",
    "mixed": "trim_scale((n % 100000) * 0.001)",
    "late_mixed": "CASE WHEN id < 5000 OR id % 7 > 2 THEN nullif(id % 7, 0) * 1.00 ELSE n % 9 END",
    "near_power": "(10::numeric ^ (abs(n) % 16))::numeric(20) * 0.01 + m % 2 * 0.01",
    "near_limit": "(2::numeric ^ (47 + abs(n) % 4))::numeric(20) - abs(m) % 3",
    "long": "(n >> (abs(m) % 64)::int) * 0.0001",
    "quotient": "(n % 100000)::numeric / (1 + abs(m) % 999)",
    "huge": "CASE WHEN id % 500 = 0 THEN n * 1e30 WHEN id % 77 = 0 THEN 'NaN' ELSE n * 1.5 END",
}
CONSTANTS = ["0", "1", "2", "-3", "100", "1200", "36500", "0.5", "0.80", "1e-12", "9999", "1e20"]
SCALES = [-15, -3, -1, 0, 0, 1, 2, 2, 2, 6, 15, 18, 19, 30]
TEMPLATES = [
    *["({} / nullif({}, 0))"] * 4,
    *["({} * {})", "({} + {})", "({} - {})"] * 2,
    *[
        "({} / 36500)",
        "({} / 8)",
        "({} / 100.0)",
        "({} % nullif({}, 0))",
        "(- {})",
        "abs({})",
        "floor({})",
        "ceil({})",
    ],
    *[
        "round({}, {scale})",
        "round({}, {scale})",
        "trunc({}, {scale})",
        "{}::numeric(200, {scale})",
    ],
    *["least({}, {})", "greatest({}, {}, {})", "coalesce({}, {})"],
    *["CASE WHEN {} {comparison} {} THEN {} ELSE {} END", "CASE WHEN id % 3 = 0 THEN {} END"],
    *["{}::float8::numeric", "sqrt(abs({}))", "({} ^ 2)", "div({}, nullif({}, 0))", "sign({})"],
]
# Each has a result that does not depend on the order of the rows.
QUERIES = [
    *["SELECT id, max({}) FROM numbers WHERE id % 4 > 0 GROUP BY 1"] * 3,
    "SELECT id, max({}::float8) FROM numbers GROUP BY 1",
    "SELECT id, max({}::float4) FROM numbers GROUP BY 1",
    "SELECT id % 7, sum({}::float4::numeric) FROM numbers GROUP BY 1",
    "SELECT id % 7, sum({}::int8) FROM numbers WHERE id % 11 > 0 GROUP BY 1",
    "SELECT id % 7, sum({}::numeric(12, 2)) FROM numbers GROUP BY 1",
    "SELECT id % 7, sum(round({} / {}, 2)) FROM numbers GROUP BY 1",
    "SELECT id % 700, sum({}), avg({}) FILTER (WHERE id % 3 = 0) FROM numbers GROUP BY 1",
    "SELECT id % 7, sum({}), count({}) FROM numbers GROUP BY 1",
    "SELECT id % 7, trim_scale(min({})), trim_scale(max({})) FROM numbers GROUP BY 1",
    "SELECT sum({}), sum({}) FILTER (WHERE id > 5500) FROM numbers",
    "SELECT id % 7, sum({} / 10 / 7), avg({} / 3.6) FILTER (WHERE id > 9) FROM numbers GROUP BY 1",
    "SELECT sum({} / 1200), sum({} / 4), count({} / 3) FROM numbers",
    "SELECT count(DISTINCT {}), var_pop({}) FROM numbers",
    "SELECT trim_scale(k), sum FROM (SELECT {} k, sum(id) FROM numbers WHERE id > 9 GROUP BY 1) g",
    "SELECT id, {} FROM numbers WHERE id % 5 > 0 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
    "SELECT id % 7, stddev({}) FILTER (WHERE id % 4 > 0) FROM numbers GROUP BY 1",
    "SELECT trim_scale(percentile_disc(0.3) WITHIN GROUP (ORDER BY {})) FROM numbers",
    *["SELECT {} {comparison} {}, sum(id) FROM numbers GROUP BY 1"] * 2,
]


@pytest.fixture(scope="module")
def connections(cluster):
    columns = [
        f"""(SELECT {sql} FROM hashint8extended(id, {index}) n, hashint8extended(id, ~{index}) m
        WHERE (id + {index}) % 97 > 0) AS {name}"""
        for index, (name, sql) in enumerate(COLUMNS.items())
    ]
    cluster.query(
        f"CREATE TABLE numbers AS SELECT id, {', '.join(columns)}"
        f" FROM generate_series(1, {ROW_COUNT}) id"
    )
    with cluster.connect(columnar="require") as columnar, cluster.connect(columnar="off") as pages:
        yield columnar, pages


def fill_template(rng, template, depth):
    """The first operand depends on a column, so that PostgreSQL does not fold the expression."""

    def generate_operand(index):
        if index > 0 and rng.random() < 0.3:
            return f"({rng.choice(CONSTANTS)})::numeric"
        if depth == 0 or rng.random() < 0.15:
            return rng.choice([*COLUMNS, *list(COLUMNS)[:5]])
        return fill_template(rng, rng.choice(TEMPLATES), rng.randrange(depth))

    operands = map(generate_operand, range(template.count("{}")))
    comparison = rng.choice(["=", "<>", "<", "<=", ">", ">="])
    return template.format(*operands, scale=rng.choice(SCALES), comparison=comparison)


def test_random_formulas_match_the_page_path(connections):
    columnar, pages = connections
    rng, pushed_count = random.Random(int(os.environ.get("DECIMAL_SEED", 1))), 0
    for _ in range(QUERY_COUNT):
        sql = fill_template(rng, rng.choice(QUERIES), 4)
        expected, actual = (get_outcome(connection, sql, set()) for connection in (pages, columnar))
        differences = [
            list(left.rows - right.rows)[:3]
            for left, right in [(expected, actual), (actual, expected)]
        ]
        assert (actual.sqlstate, differences) == (expected.sqlstate, [[], []]), sql
        if not actual.sqlstate:
            reason = find_fallback_reason(columnar, sql)
            assert "raised an error" not in str(reason), sql
            pushed_count += reason is None
    assert pushed_count > 0.7 * QUERY_COUNT


@pytest.mark.parametrize(
    "sql",
    [
        # A top-N copies few rows of its later batches.
        "SELECT id, late_mixed, mixed FROM numbers ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
        # A NULL row must not raise the scale of its group's sum.
        "SELECT id % 3000, sum(cents / rate), sum(cents / 7) FROM numbers GROUP BY 1",
        # This square is 0.0002 units of its last digit above a tie, and `mul_var` rounds it down.
        "SELECT sum((id * 0.65231587836982758747) ^ 2) FROM numbers WHERE id = 1",
    ],
)
def test_fixed_formulas_match_the_page_path(connections, sql):
    actual, expected = (get_outcome(connection, sql, set()) for connection in connections)
    assert actual == expected
