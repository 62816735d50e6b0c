"""A rewrite of a catalog keeps the rows that concurrent DDL has not removed."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

TABLE_COUNT = 40


def test_rollback_during_a_rewrite_of_pg_class_keeps_the_table(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--set=autovacuum=off")
    names = [f"payments_{index}" for index in range(TABLE_COUNT)]
    cluster.query("; ".join(f"CREATE TABLE {name} AS SELECT 1" for name in names))
    # These rows separate each table's row from the free space that receives its next version.
    cluster.query("; ".join(f"CREATE TYPE filler_{index} AS ()" for index in range(2000)))
    with (
        cluster.connect() as operator,
        cluster.connect() as client,
        ThreadPoolExecutor(1) as pool,
    ):
        for name in names:
            client.execute(f"BEGIN; ALTER TABLE {name} ADD note text")
            rewrite = pool.submit(operator.execute, "VACUUM FULL pg_class")
            time.sleep(random.uniform(0, 0.004))
            client.execute("ROLLBACK")
            rewrite.result()
            assert operator.execute(f"TABLE {name}").fetchall() == [(1,)]
