"""A new writer loads the pages that its predecessor had cached."""

from harness.cluster import wait_until

COUNT_CACHED_PAGES = """
    SELECT count(*) FROM pg_buffercache
    WHERE relfilenode = pg_relation_filenode(%s) AND relforknumber = 0"""


def test_new_writer_loads_listed_pages_and_tolerates_an_outdated_or_corrupt_list(start_cluster):
    cluster = start_cluster("--store-latency-ms=0..2", "--set=autovacuum=off")
    cluster.query("CREATE EXTENSION pg_buffercache")

    def create_table(table):
        # Each row fills a page.
        cluster.query(
            f"""CREATE TABLE {table} (id int, padding char(500)) WITH (fillfactor = 10);
            INSERT INTO {table} SELECT generate_series(1, 1400), ''"""
        )

    list_path = cluster.bucket_directory / "hints" / "writer-buffers"
    create_table("read_once")
    cluster.kill_nodes("writer1")
    cluster.start()
    cluster.query("CREATE EXTENSION pg_prewarm; SELECT pg_prewarm('read_once')")
    for table in ["kept", "dropped", "shortened"]:
        create_table(table)
        cluster.query("SELECT pg_prewarm(%s) FROM generate_series(1, 4)", [table])
    wait_until(list_path.exists, "the list is published")
    cluster.query("DROP TABLE dropped; DELETE FROM shortened WHERE id > 100")
    cluster.query("VACUUM shortened")

    def restart_writer(expected_message):
        cluster.kill_nodes("writer1", empty_disks=True)
        cluster.start()
        wait_until(lambda: expected_message in cluster.read_log("writer1"), expected_message)
        names = ["kept", "shortened", "read_once"]
        return [cluster.query(COUNT_CACHED_PAGES, [name])[0][0] for name in names]

    assert restart_writer("finished prewarming") == [1400, 100, 0]
    list_path.write_bytes(list_path.read_bytes()[:-1])
    assert restart_writer("could not prewarm") == [0, 0, 0]
    assert "ERROR" not in cluster.read_log("writer1")
