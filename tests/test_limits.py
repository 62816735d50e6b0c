"""Sizes near PostgreSQL's limits, unusual encodings and reused IDs, on both scan paths.

LIMITS_SCALE=10 raises the largest value to 500 MB and the table count to 10,000.
"""

import os

import pytest

from harness.data_directory import create_data_directory
from harness.features.checks import check_node_logs, compare_rows, fetch_rows

SCALE = int(os.environ.get("LIMITS_SCALE", 1))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        "--store-latency-ms=0",
        "--set=shared_buffers=32MB",
        "--set=max_locks_per_transaction=1024",
    )


def check_both_paths(cluster, expected_results, database="postgres"):
    with cluster.connect(database) as connection:
        connection.execute("SET client_encoding = 'UTF8'")
        with connection.transaction():
            for mode in ["off", "require"]:
                for query, expected in expected_results.items():
                    actual = fetch_rows(connection, mode, query)
                    compare_rows(f"{query:.200} with columnar = {mode}", actual, expected)


def check_every_representation(cluster, expected_results, database="postgres"):
    """Reads the rows from the WAL, then from what a plain flush wrote, then from images."""
    check_both_paths(cluster, expected_results, database)
    for image_all_stripes in [False, True]:
        cluster.flush(image_all_stripes=image_all_stripes)
        cluster.restart_from_empty_disks()
        check_both_paths(cluster, expected_results, database)
    check_node_logs(cluster)


@pytest.mark.parametrize("is_prepared", [False, True], ids=["plain", "prepared"])
def test_transaction_with_100_000_subtransactions(cluster, is_prepared):
    table = f"subtransactions_{is_prepared}"
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {table} (id int CHECK (id % 10 <> 0))")
        connection.execute(
            f"""BEGIN;
            DO $$ BEGIN FOR id IN 1..111112 LOOP
                BEGIN INSERT INTO {table} VALUES (id), (id + 1);
                EXCEPTION WHEN check_violation THEN END;
            END LOOP; END $$"""
        )
        cluster.flush(image_all_stripes=True)
        query = f"SELECT count(*), sum(id) FROM {table}"
        check_both_paths(cluster, {query: [(0, None)]})
        connection.execute("PREPARE TRANSACTION 'large'" if is_prepared else "COMMIT")
    if is_prepared:
        check_every_representation(cluster, {query: [(0, None)]})
        cluster.query("COMMIT PREPARED 'large'")
    ids = [id for id in range(1, 111113) if id % 10 not in [0, 9]]
    check_every_representation(cluster, {query: [(2 * len(ids), 2 * sum(ids) + len(ids))]})


def test_large_value_and_large_record(cluster):
    """With `REPLICA IDENTITY FULL`, one WAL record holds the whole old value."""
    repetition_count = 50_000_000 * SCALE // 10
    value = f"repeat('0123456789', {repetition_count})"
    cluster.query(
        f"""CREATE TABLE large_values (id int, value text STORAGE EXTERNAL);
        ALTER TABLE large_values REPLICA IDENTITY FULL;
        INSERT INTO large_values VALUES (1, {value})"""
    )
    cluster.query("UPDATE large_values SET id = 2")
    [(digest,)] = cluster.query(f"SELECT md5({value})")
    check_every_representation(cluster, {"SELECT id, md5(value) FROM large_values": [(2, digest)]})


def test_large_column_defaults_stay_out_of_manifests_and_images(cluster):
    cluster.query("""
        CREATE TABLE defaults AS SELECT generate_series(1, 10) AS id;
        ALTER TABLE defaults ADD large text DEFAULT repeat('x', 300000),
            ADD small text DEFAULT repeat('y', 100);
        INSERT INTO defaults VALUES (11, 'own', 'own')""")
    rows = [(index, "x" * 300_000, "y" * 100) for index in range(1, 11)] + [(11, "own", "own")]
    check_every_representation(
        cluster,
        {
            "SELECT * FROM defaults": rows,
            "SELECT count(*) FROM defaults WHERE large LIKE 'x%'": [(10,)],
        },
    )
    manifests = cluster.bucket_directory.glob("shards/*/manifest")
    assert not any(b"x" * 10_000 in path.read_bytes() for path in manifests)


def test_tables_with_no_column_and_with_1600_columns(cluster):
    names = [f"c{index}" for index in range(1599)]
    cluster.query(
        f"""CREATE TABLE no_columns ();
        INSERT INTO no_columns SELECT FROM generate_series(1, 5000);
        CREATE TABLE wide ({", ".join(f"{name} int" for name in names)});
        INSERT INTO wide SELECT {", ".join(f"nullif(id, {index})" for index in range(1599))}
        FROM generate_series(1, 600) id;
        ALTER TABLE wide ADD COLUMN last text DEFAULT 'missing';
        UPDATE wide SET last = 'stored' WHERE c0 % 2 = 0"""
    )
    rows = [
        (*(None if id == index else id for index in range(1599)), ["stored", "missing"][id % 2])
        for id in range(1, 601)
    ]
    sums = [tuple(sum(row[index] or 0 for row in rows) for index in range(1599))]
    check_every_representation(
        cluster,
        {
            "SELECT count(*) FROM no_columns": [(5000,)],
            "SELECT * FROM wide": rows,
            f"SELECT {', '.join(f'sum({name})' for name in names)} FROM wide": sums,
        },
    )


@pytest.mark.parametrize(
    ("encoding", "word"),
    [("LATIN1", "größe"), ("EUC_JP", "大きさ"), ("SQL_ASCII", "größe")],
    ids=["latin1", "euc_jp", "sql_ascii"],
)
def test_database_in_another_encoding(cluster, encoding, word):
    database = encoding.lower()
    cluster.query(
        f"""CREATE DATABASE {database} TEMPLATE template0 ENCODING {encoding}
        LOCALE_PROVIDER libc LOCALE 'C'"""
    )
    table, first, second = f'"{word}"', f'"{word[-3]}"', f'"{word[-2]}"'
    with cluster.connect(database) as connection:
        connection.execute("SET client_encoding = 'UTF8'")
        connection.execute(
            f"""CREATE TABLE {table} (id int, {first} text, {second} char(12));
            INSERT INTO {table} VALUES (1, '{word}', 'a'), (2, 'a', '{word}');
            ALTER TABLE {table} ADD COLUMN added text DEFAULT '{word}'"""
        )
        connection.execute("SET lakeshared.columnar = require")
        plan = connection.execute(f"EXPLAIN SELECT FROM {table} WHERE {first} = '{word}'")
        assert "Pushed Filter" in str(plan.fetchall())
    pattern = "_" * len(word.encode() if encoding == "SQL_ASCII" else word)
    results = {
        f"SELECT id, {first}, added FROM {table}": [(1, word, word), (2, "a", word)],
        f"SELECT id FROM {table} WHERE {first} = '{word}'": [(1,)],
        f"SELECT id FROM {table} WHERE {second} = '{word}'": [(2,)],
        f"SELECT id FROM {table} WHERE {first} LIKE '{pattern}'": [(1,)],
        f"SELECT max({first}) FROM {table}": [(word,)],
    }
    check_every_representation(cluster, results, database)


def test_thousands_of_tables(cluster):
    table_count = 1000 * SCALE
    cluster.query("CREATE DATABASE many_tables")
    with cluster.connect("many_tables") as connection:
        connection.execute(
            f"""DO $$ BEGIN CREATE TABLE parent (id int);
            FOR id IN 1..{table_count} LOOP
                EXECUTE format('CREATE TABLE child_%s (PRIMARY KEY (id)) INHERITS (parent)', id);
                EXECUTE format('INSERT INTO child_%s VALUES (%s)', id, id);
                IF id % 100 = 0 THEN COMMIT; END IF;
            END LOOP; END $$"""
        )
    expected = [(id,) for id in range(1, table_count + 1)]
    check_every_representation(cluster, {"SELECT id FROM parent": expected}, "many_tables")
    cluster.query("DROP DATABASE many_tables")


def test_reused_relation_id_has_none_of_the_old_rows(cluster):
    """A copy keeps its template's relfilenumbers, so a reused database OID reuses relation IDs."""
    cluster.query("CREATE DATABASE empty_template")
    with cluster.connect("empty_template") as connection:
        connection.execute("CREATE TABLE reused (id int PRIMARY KEY)")
    for row_count in [200_000, 10, 100_000, 10]:
        cluster.query("DROP DATABASE IF EXISTS reused")
        cluster.query("CREATE DATABASE reused TEMPLATE empty_template OID 900000")
        with cluster.connect("reused") as connection:
            connection.execute(f"INSERT INTO reused SELECT generate_series(1, {row_count})")
        results = {"SELECT count(*) FROM reused": [(row_count,)]}
        check_both_paths(cluster, results, "reused")
        if row_count == 200_000:
            cluster.flush(image_all_stripes=True)
    check_every_representation(cluster, results, "reused")


def test_oid_wraparound_reuses_only_dropped_relfilenumbers(start_cluster):
    names = [f"table{index}" for index in range(12)]
    with create_data_directory() as directory:
        for name in names:
            persistence = "UNLOGGED" if name.endswith(("3", "4")) else ""
            directory.run_sql(
                "postgres", f"CREATE {persistence} TABLE {name} AS SELECT generate_series(1, 5000)"
            )
        # The import takes about 80 OIDs for the extension, and must not reach the wraparound.
        directory.run_program("pg_resetwal", "-o", 2**32 - 120, directory.path)
        cluster = start_cluster("--store-latency-ms=0", f"--import={directory.path}")
    cluster.flush(image_all_stripes=True)

    def get_relfilenumber(name):
        return cluster.query("SELECT pg_relation_filenode(%s)", [name])[0][0]

    numbers = {name: get_relfilenumber(name) for name in names}
    cluster.query(f"DROP TABLE {', '.join(names[::3])}; CREATE TABLE renumbered (id int)")
    # PostgreSQL keeps the first file of a dropped unlogged table until the next checkpoint.
    cluster.query("CHECKPOINT")
    seen_numbers = [0]
    while not max(numbers.values()) < seen_numbers[-1] < 2**31:
        cluster.query("TRUNCATE renumbered; INSERT INTO renumbered VALUES (1)")
        seen_numbers.append(get_relfilenumber("renumbered"))
        check_both_paths(cluster, {"SELECT * FROM renumbered": [(1,)]})
    assert [name for name in names if numbers[name] in seen_numbers] == names[::3]
    results = {f"SELECT count(*) FROM {name}": [(5000,)] for name in ["table1", "table11"]}
    check_every_representation(cluster, results | {"SELECT * FROM renumbered": [(1,)]})
