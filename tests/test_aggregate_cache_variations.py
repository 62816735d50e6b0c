"""Generated aggregations have identical results with and without the cache, beside writers."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from harness.differential.compare import list_columnar_scans

# Smaller tables get no merged state.
ROW_COUNT = 160_000
WRITER_COUNT = 2
MIN_REUSE_COUNT = 15
KEYS = ["branch", "grade", "branch / 2"]
MEASURES = [
    *["count(*)", "count(grade)", "sum(price)", "avg(price)", "stddev(price)", "sum(quantity)"],
    *["sum(price * quantity)", "sum(quantity) FILTER (WHERE grade > {grade})"],
]
FILTERS = ["true", "true", "branch <> {grade}", "grade <= {grade}"]
# By name: the text of a query, and what EXPLAIN says of its reuse.
TEMPLATES = {
    "variation": (
        "SELECT {key}, {measures} FROM {source} WHERE {filter} GROUP BY 1",
        "reused the finer groups",
    ),
    "round limit": (
        "SELECT count(*), max(branch) FROM sales WHERE price {operator} {limit}",
        "reused the finer groups",
    ),
    "days": (
        """SELECT branch, count(*), sum(fee) FROM receipts JOIN sales USING (id)
           WHERE paid_at >= '2025-01-{day}' AND paid_at < '2025-01-{end_day}' GROUP BY 1""",
        "reused the finer groups",
    ),
    "join": (
        """SELECT grade, count(*), sum(fee) FROM refunds JOIN sales USING (id) GROUP BY 1""",
        "reused the groups",
    ),
    "window": (
        """SELECT branch, sum(fee) FROM sales JOIN (
             SELECT id, fee, rank() OVER (PARTITION BY id ORDER BY fee) FROM refunds) ranked
           USING (id) WHERE rank = 1 GROUP BY 1""",
        "reused the groups",
    ),
}
# Each writer changes the rows of its own remainder, so that they cannot deadlock.
CHANGES = [
    "UPDATE sales SET price = {limit} WHERE id = {id}",
    "UPDATE sales SET quantity = quantity + 1, note = 'sold' WHERE id IN ({id}, {id} + 2)",
    "UPDATE sales SET grade = nullif({grade}, 0) WHERE id = {id}",
    "UPDATE sales SET branch = {grade} WHERE id = {id}; UPDATE sales SET note = '' WHERE id = {id}",
    "UPDATE sales SET id = 2 * {id} + 2 - id WHERE id IN ({id}, {id} + 2)",
    "UPDATE sales SET note = repeat('x', 900) WHERE id = {id}",
    "DELETE FROM sales WHERE id = {id}; INSERT INTO sales VALUES ({id} + 2, 1, 1, {limit}, 1)",
    "BEGIN; UPDATE sales SET grade = 1 WHERE id = {id}; ROLLBACK",
    "INSERT INTO refunds VALUES ({id}, {grade})",
    "UPDATE receipts SET paid_at = '2025-01-{day} 09:00', fee = {grade} WHERE id = {id}",
]


def draw_parameters(generator):
    day = generator.randint(1, 20)
    return {
        "day": day,
        "end_day": day + generator.randint(2, 9),
        "grade": generator.randint(0, 4),
        "limit": generator.randint(-30, 30) / 10,
        "operator": generator.choice(["<", "<=", ">", ">="]),
        "source": generator.choice(["sales", "sales JOIN branches USING (branch)"]),
        "key": generator.choice(KEYS),
        "measures": ", ".join(generator.sample(MEASURES, generator.randint(1, 3))),
        "filter": generator.choice(FILTERS),
    }


def build_partition_statement(day):
    return f"""CREATE TABLE receipts_{day} PARTITION OF receipts
               FOR VALUES FROM ('2025-01-{day}') TO ('2025-01-{day + 1}');"""


def write_until_done(cluster, writer_index, is_done):
    generator = random.Random(writer_index)
    with cluster.connect(columnar="off") as connection:
        while not is_done.wait(0.005):
            row_id = generator.randrange(writer_index, ROW_COUNT, WRITER_COUNT)
            change = generator.choice(CHANGES).format(id=row_id, **draw_parameters(generator))
            connection.execute(change, prepare=False)


def compare_with_uncached_rows(connection, sql):
    """Returns what EXPLAIN says of the cache. That run advances the state for the comparison."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    notes = "; ".join(scan["Aggregate Cache"] for scan in list_columnar_scans(connection, sql))
    actual = sorted(map(repr, connection.execute(sql, prepare=False)))
    connection.execute("SET LOCAL lakeshared.aggregate_cache = off")
    assert actual == sorted(map(repr, connection.execute(sql, prepare=False))), (sql, notes)
    connection.execute("COMMIT")
    return notes


@pytest.mark.parametrize("placement", ["adaptive", "fan_out"])
def test_each_kind_of_reuse_is_exact_under_concurrent_writes(start_cluster, placement):
    cluster = start_cluster(
        f"--config=scan.placement={placement}", "--config=shard_map.blocks_per_stripe=16"
    )
    cluster.query(
        f"""CREATE TABLE sales (id int, branch int, grade int, price numeric(8, 3), quantity int,
                                note text) WITH (fillfactor = 90);
            INSERT INTO sales SELECT id, id % 7, id % 5, (id % 6007 - 3000) / 1000.0, id % 11
            FROM generate_series(1, {ROW_COUNT}) id;
            CREATE INDEX ON sales (id);
            CREATE TABLE branches AS SELECT branch FROM generate_series(0, 5) branch;
            CREATE TABLE refunds AS SELECT id / 3 * 7 AS id, id % 5 AS fee
            FROM generate_series(1, {ROW_COUNT} / 3) id;
            CREATE TABLE receipts (id int, fee int, paid_at timestamp) PARTITION BY RANGE (paid_at);
            {"".join(map(build_partition_statement, range(1, 30)))}
            INSERT INTO receipts SELECT id, id % 3, timestamp '2025-01-01' + id * interval '15 s'
            FROM generate_series(1, {ROW_COUNT}, 3) id;
            CREATE INDEX ON receipts (id);
            ANALYZE sales, branches, refunds, receipts"""
    )
    generator, is_done, reuse_counts = random.Random(1), threading.Event(), Counter()
    with ThreadPoolExecutor() as executor, cluster.connect(columnar="require") as connection:

        def has_reused_each_template():
            for name, (text, expected_note) in TEMPLATES.items():
                parameters = draw_parameters(generator)
                sql = text.format_map(parameters).format_map(parameters)
                reuse_counts[name] += expected_note in compare_with_uncached_rows(connection, sql)
            return min(reuse_counts.values()) >= MIN_REUSE_COUNT

        writers = [
            executor.submit(write_until_done, cluster, index, is_done)
            for index in range(WRITER_COUNT)
        ]
        try:
            wait_until(has_reused_each_template, f"each template has {MIN_REUSE_COUNT} reuses")
        finally:
            is_done.set()
            print(reuse_counts)
        for writer in writers:
            writer.result()
