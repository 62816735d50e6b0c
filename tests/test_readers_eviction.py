"""A reader whose buffers are much smaller than the data sees each WAL record whole."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness.suites import TINY_CACHES

ROW_COUNT = 20_000
MIN_UPDATE_COUNT = 100
TOTALS_SQL = "SELECT count(*), sum(amount), sum(hashtext(label)) FROM accounts WHERE label > ''"
# Rows exchange their labels, which splits index pages and moves rows, but keeps the totals.
UPDATE_SQL = f"""
    UPDATE accounts a SET label = b.label, amount = b.amount FROM accounts b
    WHERE a.id %% 100 IN (%(slot)s, 99 - %(slot)s) AND b.id = {ROW_COUNT - 1} - a.id
"""
SCAN_SETTINGS = [
    f"SET enable_seqscan = {method == 'seq'}; SET enable_bitmapscan = {method == 'bitmap'};"
    f"SET enable_indexscan = {method == 'index'}"
    for method in ("seq", "bitmap", "index")
]


def test_each_scan_method_is_exact_under_eviction_and_the_loss_of_a_log_node(start_cluster):
    cluster = start_cluster(
        "--readers=1", "--retention=3s", *TINY_CACHES, "--set=synchronize_seqscans=on"
    )
    writer = cluster.connect(columnar="off")
    writer.execute(f"""
        CREATE TABLE accounts AS SELECT id, id AS amount, repeat(md5(id::text), 8) AS label
        FROM generate_series(0, {ROW_COUNT - 1}) id;
        CREATE INDEX ON accounts (id); CREATE INDEX ON accounts (label) INCLUDE (amount)
    """)
    expected = writer.execute(TOTALS_SQL).fetchall()
    fresh, held = (cluster.connect_to_reader(columnar="off") for _ in range(2))
    held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    has_enough_scans = Event()

    def update_rows():
        update_count = 0
        while update_count < MIN_UPDATE_COUNT or not has_enough_scans.is_set():
            writer.execute(UPDATE_SQL, {"slot": update_count % 50})
            update_count += 1
            if update_count % 25 == 0:
                writer.execute("VACUUM accounts")
                cluster.flush(image_all_stripes=True)
            if update_count == MIN_UPDATE_COUNT // 2:
                cluster.kill_nodes("log1", empty_disks=True)

    def check_scans():
        for settings in SCAN_SETTINGS:
            fresh.execute(settings)
            assert fresh.execute(TOTALS_SQL).fetchall() == expected, settings

    with writer, fresh, held, ThreadPoolExecutor(1) as executor:
        updates = executor.submit(update_rows)
        try:
            check_scans()
        finally:
            has_enough_scans.set()
        while not updates.done():
            check_scans()
        updates.result()
        assert held.execute("SELECT count(*) FROM accounts WHERE amount = id").fetchall() == [
            (ROW_COUNT,)
        ]
