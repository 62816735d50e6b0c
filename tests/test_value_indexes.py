"""Equality scans through the value indexes that scan nodes build for repeated predicates."""

import random

from harness.cluster import wait_until

ROW_COUNT = 400_000
QUERIES = [
    "SELECT id, price, note, added FROM items WHERE code = {code} ORDER BY id",
    "SELECT note, sum(price), count(*) FROM items WHERE {code} = code GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM items WHERE day = DATE '2020-01-01' + {code} AND code = {code}::bigint",
    "SELECT sum(b.id) FROM items a JOIN items b USING (day) WHERE a.code = {code} AND b.code = 5",
    "SELECT id, rank() OVER (ORDER BY price) FROM items WHERE code = {code} ORDER BY id LIMIT 9",
]


def test_indexed_scans_equal_the_page_path_while_rows_change(start_cluster):
    def get_table_bytes() -> int:
        return cluster.wait_for_report_field("scan1", "scan")["table_memory_bytes"]

    def scan_and_check_memory() -> bool:
        scans.execute("SELECT count(*) FROM items WHERE code = 7")
        return get_table_bytes() > start_bytes + 2 * ROW_COUNT

    cluster, generator = start_cluster("--scan-nodes=1"), random.Random(1)
    cluster.query(
        f"""CREATE TABLE items AS
            SELECT id, nullif(greatest(hashint4(id) % 3000, -2000), 1) AS code,
                   DATE '2020-01-01' + id % 999 AS day, id / 7.0 AS price, (id % 40)::text AS note
            FROM generate_series(1, {ROW_COUNT}) id;
            ALTER TABLE items ADD added int DEFAULT 3; ANALYZE items"""
    )
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", empty_disks=True)
    cluster.start()
    with cluster.connect(columnar="require") as scans, cluster.connect(columnar="off") as pages:
        scans.execute("SELECT max(code) FROM items")
        start_bytes = get_table_bytes()
        wait_until(scan_and_check_memory, "the indexes take memory")
        # A frequent value, a NULL, the code that NULL rows store, and an absent value.
        for code in [-2000, 1, 0, 9999, *generator.sample(range(2, 999), 6)]:
            pages.execute(f"UPDATE items SET code = {code}, added = id WHERE id % 9973 = {code}")
            pages.execute(f"DELETE FROM items WHERE code = {code} AND id % 3 = 0")
            for sql in QUERIES:
                expected_rows = pages.execute(sql.format(code=code)).fetchall()
                assert repr(scans.execute(sql.format(code=code)).fetchall()) == repr(expected_rows)
