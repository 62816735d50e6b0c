"""The writer logs about as much WAL as PostgreSQL without full-page writes."""

import psycopg
import pytest

from harness.stock import run_stock_server

INDEXES = [
    "btree (number)",
    "hash (number)",
    "gist (location)",
    "gist (span)",
    "spgist (location)",
    "spgist (label)",
    "gin (document)",
    "gin (document) WITH (fastupdate = off)",
    "brin (id, number)",
]
INSERT_ROWS = """
    INSERT INTO events
    SELECT id, number, md5(id::text), point(number %% 1000, number / 1000 %% 1000),
           int8range(number, number + 1000::int8), jsonb_build_object('kind', id %% 7, 'n', number)
    FROM generate_series(%s::int, %s::int) id, hashint4(id) number"""


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server("full_page_writes=off") as dsn:
        yield dsn


def measure_wal_bytes(dsn, index):
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute(
            f"""DROP TABLE IF EXISTS events;
                CREATE TABLE events (id int, number int, label text, location point,
                                     span int8range, document jsonb)
                WITH (autovacuum_enabled = off);
                CREATE INDEX ON events USING {index}"""
        )
        connection.execute(INSERT_ROWS, [1, 5000])
        sql = f"EXPLAIN (ANALYZE, WAL, FORMAT JSON) {INSERT_ROWS}"
        [([explanation],)] = connection.execute(sql, [5001, 45000])
    return explanation["Plan"]["WAL Bytes"]


@pytest.mark.parametrize("index", INDEXES)
def test_insertions_log_at_most_twice_as_much_as_stock(cluster, stock_dsn, index):
    ratio = measure_wal_bytes(cluster.dsn, index) / measure_wal_bytes(stock_dsn, index)
    print(f"{index}: {ratio:.2f}")
    assert ratio <= 2
