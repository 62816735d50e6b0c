"""Pruning of images by their statistics, and the tiers from which scans read the others."""

from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.ledger import compare_scan_paths

ROW_COUNT = 300_000
LONG_PREFIX = "customer-0000000000-"
# Each value fills a stripe of its own.
EDGE_VALUES = {
    "float8": ["-Infinity", "-1.5", "-0", "0", "1e300", "Infinity", "NaN"],
    "float4": ["-Infinity", "-1.5", "-0", "0", "0.1", "Infinity", "NaN"],
    "numeric(12,6)": ["-1.000001", "-1", "0", "0.000001", "0.000002", "1", "NaN"],
    "numeric": ["-Infinity", "-1e60", "1.0", "1.00", "1e60", "Infinity", "NaN"],
    "date": ["-infinity", "0044-03-15 BC", "1970-01-01", "2000-01-01", "infinity"],
    "timestamptz": ["-infinity", "1970-01-01", "2000-01-01", "294276-01-01", "infinity"],
    "int8": [str(-(2**63)), "-1", "0", str(2**63 - 1)],
    'text COLLATE "C"': ["", "B", "a", "a ", LONG_PREFIX + "1", LONG_PREFIX + "2", "é"],
    'text COLLATE "en-x-icu"': ["", "B", "a", "f", LONG_PREFIX + "1", "é"],
    "char(3)": ["", "a", "a\t", "b"],
    "uuid": ["0" * 32, "0" * 31 + "1", "8" + "0" * 31, "f" * 32],
    "bool": ["false", "true"],
}
STRIPE_COUNT = 9
# Each Parquet page starts with it.
ZSTD_MAGIC = bytes.fromhex("28b52ffd")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        "--scan-nodes=1", "--config=shard_map.blocks_per_stripe=64", "--set=autovacuum=off"
    )
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(EDGE_VALUES))
    values = ", ".join(
        f"""(ARRAY['{"','".join(values)}'])[1 + block / 64]::{name.partition(" ")[0]}"""
        for name, values in EDGE_VALUES.items()
    )
    cluster.query(f"""
        CREATE TABLE edges (block int, {columns}, padding text STORAGE PLAIN);
        INSERT INTO edges SELECT block, {values}, repeat('x', 5000)
        FROM generate_series(0, {64 * STRIPE_COUNT - 1}) block;
        ALTER TABLE edges ADD early int DEFAULT 7, ADD note text STORAGE EXTERNAL COLLATE "C";
        INSERT INTO edges (block, early, note) VALUES (-1, 8, repeat('z', 9000)), (-2, NULL, 'a');
        CREATE TABLE payments AS
        SELECT date '2020-01-01' + id / 1000 AS paid_on, hashint4(id) AS amount,
               md5(id::text) AS memo
        FROM generate_series(0, {ROW_COUNT - 1}) id""")
    cluster.flush(image_all_stripes=True)
    restart_scan_node(cluster, empty_disks=True)
    cluster.query("ALTER TABLE edges ADD late numeric DEFAULT 'NaN', ADD absent int")
    return cluster


def restart_scan_node(cluster, empty_disks):
    """The node loads no column before the next scan."""
    cluster.kill_nodes("scan1", empty_disks=empty_disks)
    get_column_list_path(cluster).unlink(missing_ok=True)
    cluster.start()


def get_column_list_path(cluster):
    return cluster.get_node("scan1").data_directory / "scanned-columns"


def read_cache_files(cluster):
    """Returns the content of each file by its path."""
    contents = {}
    for path in cluster.get_node("scan1").data_directory.glob("images/*"):
        with suppress(FileNotFoundError):
            contents[path] = path.read_bytes()
    return contents


def explain_scan(cluster, sql):
    with cluster.connect(columnar="require") as connection:
        connection.execute("SET lakeshared.aggregate_cache = off")
        [([root],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")
    node = root["Plan"]
    while "Pruned Stripes" not in node:
        node = node["Plans"][0]
    return node


def test_pruning_keeps_every_matching_row(cluster):
    conditions = [
        *(
            f"{column} IS {test}"
            for column in ["early", "late", "absent"]
            for test in ["NULL", "NOT NULL"]
        ),
        *["early = 7", "early = 8", "late > 1e70", "note > 'b'", "note = repeat('z', 9000)"],
        *["c11", "NOT c11", "c11 IS NOT TRUE", "c2 > c3", "c6 NOT IN (0, NULL)"],
        *(
            f"{time} {sign} '{value}'"
            for time in ["c4::timestamp", "c5::date", "date_trunc('week', c5)"]
            for sign in ["<", "=", ">="]
            for value in ["1969-12-29", "2000-01-01"]
        ),
        "(c5 AT TIME ZONE 'America/New_York')::date = '1999-12-31'",
    ]
    for index, values in enumerate(EDGE_VALUES.values()):
        column, listed_values = f"c{index}", f"('{values[1]}', '{values[-1]}')"
        tests = ["IS NULL", "IS NOT NULL", f"IN {listed_values}", f"NOT IN {listed_values}"]
        tests += [
            f"{sign} '{value}'" for sign in ["<", "<=", "=", "<>", ">=", ">"] for value in values
        ]
        conditions += [f"{column} {test}" for test in tests]
    queries = {text: f"SELECT count(*), sum(block) FROM edges WHERE {text}" for text in conditions}
    with cluster.connect() as connection:
        assert compare_scan_paths(connection, queries) == []


@pytest.mark.parametrize(
    ("condition", "scanned_count"),
    [
        ("c0 > 'Infinity'", 1),
        ("c0 = 0", 2),
        ("c2 > 1", 1),
        ("c4 = 'infinity'", 1),
        ("c4 IS NOT NULL AND c4::timestamp > '2000-01-02'", 2),
        ("c5 IS NOT NULL AND c5::date IN ('1970-01-01', '1980-01-01')", 4),
        ("c7 = 'a'", 1),
        (f"c7 = '{LONG_PREFIX}1'", 2),
        ("c11 IS NOT NULL", 2),
        ("c11", 1),
        ("absent = 1 OR late < 0 OR early > 8", 0),
    ],
)
def test_only_stripes_that_can_match_are_read(cluster, condition, scanned_count):
    node = explain_scan(cluster, f"SELECT sum(block) FROM edges WHERE {condition}")
    counts = node["Scanned Stripes"], node["Pruned Stripes"]
    assert counts == (scanned_count, STRIPE_COUNT - scanned_count)


def test_only_needed_columns_are_fetched_and_the_disk_keeps_them(cluster):
    def get_tier_bytes(condition="true"):
        node = explain_scan(cluster, f"SELECT sum(amount) FROM payments WHERE {condition}")
        return [node[f"{tier} Bytes"] for tier in ["Memory", "Disk", "Object Store"]]

    def get_disk_bytes():
        return sum(map(len, read_cache_files(cluster).values()))

    column_bytes = 4 * ROW_COUNT
    assert 0 < get_tier_bytes("paid_on = '2020-03-01'")[2] < column_bytes / 15
    restart_scan_node(cluster, empty_disks=True)
    memory_bytes, disk_bytes, fetched_bytes = get_tier_bytes()
    assert (memory_bytes, disk_bytes) == (
        0,
        0,
    ) and column_bytes < fetched_bytes < 1.2 * column_bytes
    assert get_tier_bytes() == [pytest.approx(column_bytes, rel=0.05), 0, 0]
    wait_until(lambda: get_disk_bytes() >= fetched_bytes, "the column is on the disk")
    restart_scan_node(cluster, empty_disks=False)
    assert get_tier_bytes() == [0, fetched_bytes, 0]


def test_only_node_decodes_its_scanned_columns_after_a_restart(cluster):
    def count_warm_starts():
        return cluster.read_log("scan1").count("decoded the columns")

    # It also reads tuple addresses, which break the ties.
    sql = "SELECT amount FROM payments WHERE amount <> 0 ORDER BY paid_on DESC, amount % 2 LIMIT 5"
    restart_scan_node(cluster, empty_disks=True)
    explain_scan(cluster, sql)
    path = get_column_list_path(cluster)
    # A list that was built during the scan can lack columns, so this waits for a second change.
    for other_sql in ["SELECT max(c0) FROM edges", "SELECT max(c1) FROM edges"]:
        path.unlink(missing_ok=True)
        explain_scan(cluster, other_sql)
        wait_until(path.exists, "the node has saved its list of columns")
    cluster.kill_nodes("scan1")
    start_count = count_warm_starts()
    cluster.start()
    wait_until(lambda: count_warm_starts() > start_count, "the node is warm")
    node = explain_scan(cluster, sql)
    assert (node["Disk Bytes"], node["Object Store Bytes"]) == (0, 0)


def test_scanned_stripes_get_the_columns_of_selective_scans_of_other_partitions(cluster):
    def get_table_bytes():
        return cluster.wait_for_report_field("scan1", "scan")["table_memory_bytes"]

    cluster.query("CREATE TABLE later_payments AS SELECT * FROM payments LIMIT 100")
    cluster.flush(image_all_stripes=True)
    restart_scan_node(cluster, empty_disks=True)
    explain_scan(cluster, "SELECT max(paid_on) FROM payments")
    explain_scan(cluster, "SELECT sum(amount) FROM later_payments")
    wait_until(lambda: get_table_bytes() > 4 * ROW_COUNT, "the node has decoded the amounts")
    assert get_table_bytes() < 32 * ROW_COUNT, "no scan has used the memos"


def test_columns_that_exceed_the_memory_are_packed_on_the_disk(cluster, request):
    def restart_with_memory(memory_mib):
        cluster.kill_nodes("scan1", empty_disks=True)
        cluster.start(f"--config=scan.table_memory_mib={memory_mib}")

    def check_answer(sql):
        with cluster.connect() as connection:
            connection.execute("SET lakeshared.aggregate_cache = off")
            assert compare_scan_paths(connection, {sql: sql}) == []

    def find_packed_files():
        check_answer(total_sql)
        files = [
            (path, content)
            for path, content in read_cache_files(cluster).items()
            if len(content) > 4096 and ZSTD_MAGIC not in content
        ]
        return files if len(files) >= 6 else None

    request.addfinalizer(lambda: restart_with_memory(0))
    restart_with_memory(1)
    total_sql = "SELECT sum(amount), max(paid_on), max(memo) FROM payments"
    files = wait_until(find_packed_files, "the disk has packed columns")
    check_answer(total_sql)
    for index, (path, content) in enumerate(files):
        flipped_content = content[:-99] + bytes([content[-99] ^ 1]) + content[-98:]
        path.write_bytes([flipped_content, files[index - 1][1], b""][index % 3])
    check_answer(total_sql)
    for _ in range(3):
        check_answer("SELECT * FROM edges ORDER BY block")


def test_equality_selects_rows_of_wide_columns_that_exceed_the_memory(start_cluster):
    cluster = start_cluster(
        "--scan-nodes=1", "--config=scan.table_memory_mib=2", "--set=autovacuum=off"
    )
    cluster.query("""
        CREATE TABLE loans AS
        SELECT id, nullif(id * 7 % 500, 3) AS dealer_id, id / 100.0 AS balance,
               CASE WHEN id % 11 > 0 THEN md5(id::text) END AS name, md5((id % 9)::text) AS label
        FROM generate_series(1, 200000) id;
        DELETE FROM loans WHERE id % 13 = 0""")
    cluster.flush(image_all_stripes=True)
    restart_scan_node(cluster, empty_disks=True)
    cluster.query("""
        DELETE FROM loans WHERE id % 97 = 0;
        UPDATE loans SET dealer_id = 7 WHERE id % 4001 = 0;
        ALTER TABLE loans ADD due int DEFAULT 5""")
    queries = [
        template.format(dealer_id)
        for dealer_id in [0, 3, 7, 499]
        for template in [
            "SELECT *, ctid FROM loans WHERE dealer_id = {} ORDER BY id",
            "SELECT count(*), count(name), max(label) FROM loans WHERE dealer_id = {}",
            "SELECT name FROM loans WHERE dealer_id = {} AND id > 900 ORDER BY name, id LIMIT 5",
            "SELECT name, label FROM loans WHERE id = {} + 70000",
        ]
    ]
    with cluster.connect() as connection:
        connection.execute("SET lakeshared.aggregate_cache = off")
        assert compare_scan_paths(connection, {sql: sql for sql in queries}) == []


def test_idle_sessions_take_no_threads(cluster):
    def count_session_threads():
        names = []
        for path in Path(f"/proc/{cluster.get_node('scan1').pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                names.append((path / "comm").read_text().strip())
        return names.count("scan-session") + names.count("scan-client")

    with ExitStack() as stack:
        for _ in range(40):
            connection = stack.enter_context(cluster.connect(columnar="require"))
            connection.execute("SELECT count(*) FROM edges")
        wait_until(lambda: count_session_threads() < 10, "the requests' threads have exited")
