"""A snapshot stays readable after the archives of its position have expired."""

OPTIONS = [
    "--store-latency-ms=0..2",
    "--readers=1",
    "--log-nodes=1",
    "--storage-nodes=1",
    "--scan-nodes=1",
    "--config=storage.manifest_window=1s",
    "--config=storage.flush_interval=500ms",
    "--retention=15s",
]


def read_snapshot(cluster, sql, columnar):
    with cluster.connect_to_reader(columnar=columnar) as reader:
        reader.execute("SET lakeshared.as_of = 'year-end'")
        return reader.execute(sql).fetchone()[0]


def test_snapshot_that_was_read_within_retention_outlasts_it(start_cluster):
    cluster = start_cluster(*OPTIONS)
    cluster.query("CREATE TABLE loans AS SELECT generate_series(1, 100000) AS id, 100 AS balance")
    cluster.flush(image_all_stripes=True)
    cluster.query("UPDATE loans SET balance = 200 WHERE id <= 100")
    lsn = cluster.run_admin_command("snapshot", "create", "year-end").split()[-1].rstrip(".")
    snapshot_paths = set(cluster.list_parquet_files("loans"))
    # The archive of the snapshot's LSN has these images, and the snapshot does not.
    cluster.flush(image_all_stripes=True)
    archived_paths = set(cluster.list_parquet_files("loans")) - snapshot_paths
    cluster.query("UPDATE loans SET balance = 0")
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("storage1", "scan1", empty_disks=True)
    cluster.start()

    def wait_until_passed(query):
        cluster.wait_for_deletion(lambda: cluster.query(query, [lsn])[0][0], query)

    wait_until_passed("SELECT min(horizon_lsn) > %s FROM lakeshared.shards")
    assert read_snapshot(cluster, "SELECT count(*) FROM pg_proc, pg_am", "off") > 0
    assert read_snapshot(cluster, "SELECT count(*) FROM loans WHERE id < 0", "require") == 0
    wait_until_passed("SELECT oldest_lsn > %s FROM lakeshared.history WHERE kind = 'retention'")
    cluster.wait_for_deletion(
        lambda: not any(path.exists() for path in archived_paths), "the images are deleted"
    )
    for columnar in ["require", "off"]:
        assert read_snapshot(cluster, "SELECT sum(balance) FROM loans", columnar) == 10_010_000
