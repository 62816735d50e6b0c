"""`lakeshared restore` and `local up --restore`."""

import re
import socket
import time
import tomllib
from contextlib import ExitStack, contextmanager

import pytest
from pyarrow.parquet import read_table

from harness.cluster import (
    list_paths,
    list_process_tree,
    parse_lsn,
    reserve_port_range,
    run_program,
    wait_until,
)
from harness.hosts import prepare_deployment
from harness.suites import check_databases
from harness.transfers import create_accounts, read_transfer_count, run_load
from harness.writer import pause_processes

# It keeps a shard without followers behind the others.
NO_REPAIR = "--config=repair.enabled=false"
FAST_STORE = "--store-latency-ms=0..2"
# After this statement, the writer rejects the restore's query for its LSN.
BREAK_LSN_QUERY = "ALTER FUNCTION current_setting(text) RENAME TO renamed"
UNPUBLISHED_WAL_ERROR = "commits that are not published.*a majority of its log nodes has WAL up to"
UNPROVEN_ERROR = "commits that are not published.*no majority of its log nodes answers"
WRITER_TIMEOUT_ERROR = "its writer does not report an LSN: .*did not answer"
SELECT_XID = "SELECT pg_current_xact_id()::text"
# A new writer skips 2,048 XIDs.
ASSIGN_XIDS = "DO $$BEGIN FOR i IN 1..2100 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$"
QUERIES = [
    "SELECT count(*), sum(hashtext(ROW(account.*)::text)) FROM account",
    "SELECT count(*), sum(id), sum(length(body)) FROM documents",
    "SELECT count(*), sum(id) FROM unchanged",
]


@pytest.fixture(scope="module")
def source(start_module_cluster):
    cluster = start_module_cluster(FAST_STORE, "--readers=1", "--retention=1h")
    with cluster.connect() as connection:
        create_accounts(connection)
        connection.execute("CREATE TABLE unchanged AS SELECT generate_series(1, 100000) AS id")
    cluster.flush(image_all_stripes=True)
    return cluster


def read_results(connection, columnar):
    connection.execute(f"SET lakeshared.columnar = {columnar}")
    return [connection.execute(query).fetchall() for query in QUERIES]


def find_published_lsn(start_cluster, source, cause=""):
    """Returns the LSN that the refusal of a restore without a target states."""
    with pytest.raises(RuntimeError, match=f"{UNPROVEN_ERROR}.*{cause}") as error:
        start_cluster(FAST_STORE, f"--restore={source.config_path}")
    [lsn] = re.findall(r"pass --to-lsn (\S+)", str(error.value))
    return lsn


def test_restore_to_an_lsn_under_load(source, start_cluster):
    source.query(
        """CREATE TABLE documents (id serial PRIMARY KEY, body text);
        INSERT INTO documents (body) SELECT string_agg(md5(i::text), '')
        FROM generate_series(1, 50000) i GROUP BY i % 100"""
    )
    source.query("BEGIN; DELETE FROM documents WHERE id = 1; PREPARE TRANSACTION 'pending'")
    with run_load(source.connect) as load, source.connect() as running:
        running.execute("BEGIN; SELECT FROM documents WHERE id > 1 FOR KEY SHARE")
        source.query("UPDATE documents SET body = 'multixact' WHERE id = 2")
        running.execute("DELETE FROM documents WHERE id = 3")
        load.wait_for_progress(2)
        [(earlier_xid,)] = source.query(SELECT_XID)
        [(lsn,)] = source.query("SELECT lakeshared.snapshot_lsn()")
        [(running_xid,)] = running.execute(SELECT_XID)
        running.execute("COMMIT")
        source.query(ASSIGN_XIDS)
        [(later_xid,)] = source.query(SELECT_XID)
        source.query("ROLLBACK PREPARED 'pending'")
        source.query("DROP TABLE documents")
        options = [FAST_STORE, "--readers=1", f"--restore={source.config_path}"]
        restored = start_cluster(*options, f"--to-lsn={lsn}")

    with source.connect_to_reader() as connection:
        connection.execute(f"SET lakeshared.as_of = '{lsn}'")
        expected = read_results(connection, "off")
    with restored.connect_to_reader() as connection:
        assert read_results(connection, "off") == expected
    with restored.connect() as connection:
        assert read_results(connection, "off") == expected
        assert read_results(connection, "require") == expected
        connection.execute("COMMIT PREPARED 'pending'")
        connection.execute("UPDATE documents SET body = '' WHERE id = 3")
        connection.execute("INSERT INTO documents (body) VALUES ('new')")
        counts = "SELECT count(*), count(*) FILTER (WHERE id <= 100) FROM documents"
        assert connection.execute(counts).fetchall() == [(100, 99)]
        while int(own_xid := connection.execute(SELECT_XID).fetchone()[0]) % 2**32 < int(later_xid):
            connection.execute(ASSIGN_XIDS)
    xids = [earlier_xid, running_xid, later_xid, own_xid]
    for connect in [restored.connect, restored.connect_to_reader]:
        with connect() as connection:
            rows = connection.execute("SELECT pg_xact_status(unnest(%s::xid8[]))", [xids])
            assert [row[0] for row in rows] == ["committed", "aborted", "aborted", "committed"]
    check_databases(restored)
    assert "No problem found" in source.run_admin_command("verify")


def test_restore_to_a_time_on_hosts_with_another_shard_count(source):
    source.query("CREATE TABLE events (id int)")
    [(insert_lsn,)] = source.query(
        "INSERT INTO events VALUES (1) RETURNING pg_current_wal_insert_lsn()"
    )
    [(target_time,)] = source.query("SELECT clock_timestamp()::text")
    source.query("INSERT INTO events VALUES (2)")
    source_config = tomllib.loads(source.config_path.read_text())
    arguments = ["restore", f"--from={source.config_path}"]
    with prepare_deployment() as deployment:
        deployment.write_config(
            f"--test-store={deployment.allocate_address()}",
            "--prefix=restored",
            "--option=shard_map.shard_count=3",
            "--option=shard_map.blocks_per_stripe=256",
            "--option=test_store.min_latency_ms=0",
            "--option=test_store.max_latency_ms=0",
        )
        deployment.start_node("store")
        with pytest.raises(RuntimeError, match=r"copy writer\.superuser_password"):
            deployment.run_command(*arguments)
        passwords = [
            config["writer"]["superuser_password"]
            for config in (deployment.read_config(), source_config)
        ]
        deployment.config_path.write_text(deployment.config_path.read_text().replace(*passwords))
        with pytest.raises(RuntimeError, match=r"2001-01-01T00:00:00\S+ is outside retention"):
            deployment.run_command(*arguments, "--to-time=2001-01-01 00:00:00+00")
        with pytest.raises(RuntimeError, match="LSN 99/0 is not in the object store"):
            deployment.run_command(*arguments, "--to-lsn=99/0")

        output = deployment.run_command(*arguments, f"--to-time={target_time}")
        [restored_lsn] = re.findall(r"Restored to LSN (\S+),", output)
        with source.connect_to_reader() as reader:
            [(highest_lsn,)] = reader.execute("SELECT lakeshared.lsn_at(%s)", [target_time])
        assert parse_lsn(insert_lsn) < parse_lsn(restored_lsn) <= parse_lsn(highest_lsn)
        deployment.start_all_nodes()
        with deployment.connect() as connection:
            connection.execute("SET lakeshared.columnar = require")
            assert connection.execute("SELECT id FROM events").fetchall() == [(1,)]
            assert read_transfer_count(connection, "require") == read_transfer_count(
                connection, "off"
            )


def test_restore_to_a_time_omits_later_changes_that_need_no_commit(start_cluster):
    source = start_cluster(FAST_STORE, "--retention=1h", "--set=autovacuum=off")
    source.query("CREATE DATABASE ledger")
    source.query("CREATE TABLE payments (id serial); INSERT INTO payments DEFAULT VALUES")
    source.query("BEGIN; INSERT INTO payments DEFAULT VALUES; PREPARE TRANSACTION 'earlier'")
    [(target_time,)] = source.query("SELECT clock_timestamp()::text")
    source.query("ROLLBACK PREPARED 'earlier'")
    source.query("BEGIN; SELECT setval('payments_id_seq', 1); PREPARE TRANSACTION 'later'")
    source.query("DROP DATABASE ledger")
    restored = start_cluster(
        FAST_STORE, f"--restore={source.config_path}", f"--to-time={target_time}"
    )
    assert restored.query("SELECT gid FROM pg_prepared_xacts") == [("earlier",)]
    assert restored.query("SELECT nextval('payments_id_seq') > 2") == [(True,)]
    with restored.connect("ledger") as connection:
        assert connection.execute("SELECT current_database()").fetchone() == ("ledger",)


@pytest.mark.parametrize("statement_index", [0, 1])
def test_time_before_an_expired_two_phase_record_is_refused(start_cluster, statement_index):
    source = start_cluster(
        FAST_STORE,
        "--retention=1s",
        "--config=storage.flush_interval=500ms",
        "--set=autovacuum=off",
    )
    statements = ["BEGIN; CREATE TABLE fees (); PREPARE TRANSACTION 'a'", "ROLLBACK PREPARED 'a'"]
    source.query("CREATE TABLE payments ()")
    with source.connect() as holder:
        # Without this snapshot, the files could expire before they are listed.
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        for sql in statements[: statement_index + 1]:
            [(target_time,)] = source.query("SELECT clock_timestamp()::text")
            source.query(sql)
        source.flush()
        paths = list(source.bucket_directory.glob("shards/*/state/changes*"))
    assert paths

    def write_wal_and_check():
        source.query("SELECT pg_logical_emit_message(false, '', '', true)")
        return not any(path.exists() for path in paths)

    wait_until(write_wal_and_check, "the archived records have expired")
    with pytest.raises(RuntimeError, match="is outside retention"):
        start_cluster(FAST_STORE, f"--restore={source.config_path}", f"--to-time={target_time}")


def test_source_is_refused_as_the_destination(source):
    with pytest.raises(RuntimeError, match="has the source's cluster_id"):
        source.run_admin_command("restore", f"--from={source.config_path}")
    assert source.query("SELECT count(*) FROM unchanged") == [(100000,)]


def test_restore_after_every_node_is_lost(start_cluster):
    options = ["--retention=1s", "--config=storage.flush_interval=500ms", "--storage-nodes=4"]
    source = start_cluster(FAST_STORE, NO_REPAIR, *options)
    first_lsn = source.run_admin_command("flush").strip()

    def list_shards():
        reports = source.get_node_reports()
        names = [name for name in reports if name.startswith("storage")]
        return [shard for name in names for shard in reports[name].get("shards", [])]

    def find_highest_lsn(key):
        return max((shard[key] for shard in list_shards()), default=0)

    with source.connect() as connection:
        create_accounts(connection)
        with run_load(source.connect) as load:
            published_count = load.transfer_count
            published_lsn = source.flush()

        def find_followers():
            names = [shard["node"] for shard in list_shards() if shard["shard"] == 1]
            return names if len(names) == 2 else None

        def change_account(count):
            update = f"UPDATE account SET change_count = change_count + {count} WHERE id = 1"
            connection.execute(update)
            return connection.execute("SELECT lakeshared.snapshot_lsn()").fetchone()[0]

        # The first call loads the pages, so that the second one needs no storage node.
        change_account(0)
        source.kill_nodes(*wait_until(find_followers, "both followers of shard 1 answer"))
        last_lsn = change_account(2)
        wait_until(
            lambda: (
                find_highest_lsn("covered_lsn") >= parse_lsn(last_lsn)
                and find_highest_lsn("gc_horizon") >= published_lsn
            ),
            "other shards have published more, and have dropped history",
        )
        # The other shards must keep the history at shard 1's LSN beyond the retention period.
        time.sleep(3)
    names = [node.name for node in source.list_nodes() if node.role != "store"]
    source.kill_nodes(*names, empty_disks=True)

    restore_option = f"--restore={source.config_path}"
    with pytest.raises(RuntimeError, match="is outside retention: the source can be restored from"):
        start_cluster(FAST_STORE, restore_option, f"--to-lsn={first_lsn}")
    lsn = find_published_lsn(start_cluster, source)
    restored = start_cluster(FAST_STORE, restore_option, f"--to-lsn={lsn}")
    with restored.connect() as connection:
        transfer_count = read_transfer_count(connection, "off")
        assert published_count <= transfer_count <= load.transfer_count
        assert read_transfer_count(connection, "require") == transfer_count
    check_databases(restored)


def test_restore_to_a_time_sees_commits_that_the_slowest_shard_has_no_part_in(start_cluster):
    options = ["--storage-nodes=4", "--config=storage.flush_interval=500ms", "--set=autovacuum=off"]
    source = start_cluster(FAST_STORE, NO_REPAIR, *options)
    commit_sql = "SELECT pg_current_xact_id()::text, pg_logical_emit_message(true, '', '')"
    [(target_time,)] = source.query("SELECT clock_timestamp()::text")
    [(later_xid, _)] = source.query(commit_sql)
    source.flush()

    def list_first_shard_statuses():
        reports = source.get_node_reports().values()
        shards = [shard for report in reports for shard in report.get("shards", [])]
        statuses = [shard for shard in shards if shard["shard"] == 0]
        return statuses if len(statuses) == 2 else []

    statuses = wait_until(list_first_shard_statuses, "both followers of shard 0 answer")
    names = {node.name for node in source.list_nodes("storage")}
    source.kill_nodes(*names - {status["node"] for status in statuses})
    [(_, last_lsn)] = source.query(commit_sql)
    wait_until(
        lambda: any(
            item["covered_lsn"] > parse_lsn(last_lsn) for item in list_first_shard_statuses()
        ),
        "shard 0 has published more than the others",
    )
    source.kill_nodes("writer1")
    restored = start_cluster(
        FAST_STORE, f"--restore={source.config_path}", f"--to-time={target_time}"
    )
    restored.query("BEGIN; SELECT pg_current_xact_id(); ROLLBACK")
    assert restored.query("SELECT pg_xact_status(%s)", [later_xid]) != [("committed",)]


def test_restored_image_of_a_dropped_table_has_its_last_columns(start_cluster):
    source = start_cluster(FAST_STORE, "--retention=1h", "--set=autovacuum=off")
    source.query("CREATE TABLE loans AS SELECT 1 AS id, 1 AS fee")
    source.flush(image_all_stripes=True)
    source.query("ALTER TABLE loans DROP fee, ADD fee int DEFAULT 5")
    [(lsn,)] = source.query("SELECT lakeshared.snapshot_lsn()")
    source.flush()
    source.query("DROP TABLE loans")
    restored = start_cluster(FAST_STORE, f"--restore={source.config_path}", f"--to-lsn={lsn}")
    path = min(restored.list_parquet_files("loans"))
    assert read_table(path, columns=["fee"]).to_pylist() == [{"fee": 5}]


def test_restore_needs_an_lsn_if_the_source_refuses_its_login(source, tmp_path):
    """A writer of release 0.1.0 refuses it in the same way."""
    text = source.config_path.read_text()
    source_config, source_path = tomllib.loads(text), tmp_path / "source.toml"
    source_path.write_text(text.replace(source_config["cluster_secret"], "x" * 32))
    with prepare_deployment() as deployment:
        deployment.write_config(
            f"--test-store={deployment.allocate_address()}",
            "--option=shard_map.blocks_per_stripe=256",
            f"--option=writer.superuser_password={source_config['writer']['superuser_password']}",
        )
        deployment.start_node("store")
        arguments = ["restore", f"--from={source_path}"]
        with pytest.raises(RuntimeError, match=r"runs another release .* --to-lsn"):
            deployment.run_command(*arguments)
        lsn = source.run_admin_command("flush").strip()
        assert "Restored to LSN" in deployment.run_command(*arguments, f"--to-lsn={lsn}")


def test_restore_has_the_commits_of_a_writer_that_rejects_it_or_is_stopped(start_cluster):
    options = ["--retention=1h", "--config=storage.flush_interval=1h", "--set=autovacuum=off"]
    source = start_cluster(FAST_STORE, *options)
    restore_option = f"--restore={source.config_path}"
    source.query("CREATE TABLE payments AS SELECT 1 AS id")
    source.query(BREAK_LSN_QUERY)
    [(target_time,)] = source.query("SELECT clock_timestamp()::text")
    source.query("UPDATE payments SET id = 0")
    restored = start_cluster(FAST_STORE, restore_option, f"--to-time={target_time}")
    assert restored.query("TABLE payments") == [(1,)]
    restored.stop()
    source.query("UPDATE payments SET id = 2")
    source.run_local_command("stop", "writer1")
    assert start_cluster(FAST_STORE, restore_option).query("TABLE payments") == [(2,)]


def test_restore_of_a_writer_without_storage_nodes_needs_a_published_target(
    start_cluster, tmp_path
):
    options = ["--retention=1h", "--config=storage.flush_interval=1h", "--set=autovacuum=off"]
    source = start_cluster(FAST_STORE, *options)
    source.query("CREATE TABLE payments AS SELECT 1 AS id")
    [(published_time,)] = source.query("SELECT clock_timestamp()::text")
    source.query("CREATE TABLE fees ()")
    source.flush()
    source.query("INSERT INTO payments VALUES (2)")
    [(last_time,)] = source.query("SELECT clock_timestamp()::text")
    source.kill_nodes("storage1", "storage2")
    source_path = tmp_path / "source.toml"
    text = source.config_path.read_text()
    source_path.write_text(re.sub(r"(?m)^request_timeout = .*", 'request_timeout = "1s"', text))
    for target_options in [[], [f"--to-time={last_time}"]]:
        with pytest.raises(RuntimeError, match="its storage nodes do not publish"):
            start_cluster(FAST_STORE, f"--restore={source_path}", *target_options)
    with (
        pause_processes(list_process_tree(source.get_node("writer1").pid)),
        pytest.raises(RuntimeError, match=f"{UNPUBLISHED_WAL_ERROR}.*{WRITER_TIMEOUT_ERROR}"),
    ):
        start_cluster(FAST_STORE, f"--restore={source_path}", f"--to-time={last_time}")
    source.kill_nodes("writer1")
    with pytest.raises(RuntimeError, match=UNPUBLISHED_WAL_ERROR) as error:
        start_cluster(FAST_STORE, f"--restore={source_path}")
    with reserve_port_range() as port:
        extended_path = tmp_path / "extended.toml"
        spare_nodes = [
            f'[[nodes]]\nname = "spare{index}"\nrole = "log"\naddress = "127.0.0.1:{port + index}"'
            for index in range(3)
        ]
        extended_path.write_text("\n".join([source_path.read_text(), *spare_nodes]))
        with pytest.raises(RuntimeError, match=UNPUBLISHED_WAL_ERROR):
            start_cluster(FAST_STORE, f"--restore={extended_path}")
    [lsn] = re.findall(r"pass --to-lsn (\S+)", str(error.value))
    for target_option in [f"--to-lsn={lsn}", f"--to-time={published_time}"]:
        restored = start_cluster(
            FAST_STORE,
            "--config=storage.request_timeout=3m",
            f"--restore={source_path}",
            target_option,
        )
        assert restored.query("TABLE payments") == [(1,)]
        restored.stop()


def test_restore_to_an_earlier_lsn_needs_no_later_state_object(start_cluster):
    options = ["--retention=1h", "--config=storage.flush_interval=1h", "--set=autovacuum=off"]
    source = start_cluster(FAST_STORE, *options)
    source.query("CREATE TABLE payments AS SELECT 1 AS id")
    lsn = source.run_admin_command("flush").strip()
    for payment_id in (2, 3):
        old_paths = set(list_paths(source.bucket_directory, "shards/*/state/header_*"))
        source.query("INSERT INTO payments VALUES (%s)", [payment_id])
        source.flush()
    source.kill_nodes(
        *(node.name for node in source.list_nodes("writer", "log", "storage", "scan"))
    )
    new_paths = set(list_paths(source.bucket_directory, "shards/*/state/header_*")) - old_paths
    assert new_paths
    for path in new_paths:
        path.unlink()
    restored = start_cluster(FAST_STORE, f"--restore={source.config_path}", f"--to-lsn={lsn}")
    assert restored.query("TABLE payments") == [(1,)]


def start_source_with_unpublished_commit(start_cluster):
    options = ["--retention=1h", "--config=storage.flush_interval=1h", "--set=autovacuum=off"]
    source = start_cluster(FAST_STORE, *options)
    source.query("CREATE TABLE payments AS SELECT 1 AS id")
    source.flush()
    source.query("UPDATE payments SET id = 2")
    return source


def format_node(name, role, port):
    return f'\n[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "127.0.0.1:{port}"\n'


def test_restore_has_the_commits_of_a_rejecting_writer_with_an_unresponsive_standby(
    start_cluster, tmp_path
):
    source = start_source_with_unpublished_commit(start_cluster)
    text = source.config_path.read_text()
    source.query(BREAK_LSN_QUERY)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        source_path = tmp_path / "source.toml"
        source_path.write_text(text + format_node("standby", "writer", listener.getsockname()[1]))
        restored = start_cluster(FAST_STORE, f"--restore={source_path}")
    assert restored.query("TABLE payments") == [(2,)]


@contextmanager
def drop_connection_requests(nodes):
    """Fills a listen queue at each stopped node's address, so that the kernel drops SYN packets."""
    with ExitStack() as stack:
        for node in nodes:
            host, _, port = node.address.rpartition(":")
            stack.enter_context(socket.create_server((host, int(port)), backlog=0))
            stack.enter_context(socket.create_connection((host, int(port))))
        yield


@pytest.mark.parametrize("role", ["writer", "log"])
def test_restore_of_an_unreachable_source_needs_a_published_target(start_cluster, role):
    source = start_source_with_unpublished_commit(start_cluster)
    source.kill_nodes(*(node.name for node in source.list_nodes() if node.role != "store"))
    restore_option = f"--restore={source.config_path}"
    with drop_connection_requests(source.list_nodes(role)[:2]):
        cause = WRITER_TIMEOUT_ERROR if role == "writer" else ""
        lsn = find_published_lsn(start_cluster, source, cause)
        restored = start_cluster(FAST_STORE, restore_option, f"--to-lsn={lsn}")
    assert restored.query("TABLE payments") == [(1,)]


def test_restore_during_a_joint_membership_omits_no_commit(start_cluster):
    source = start_source_with_unpublished_commit(start_cluster)
    restore_option = f"--restore={source.config_path}"
    # Only a writer ends the joint membership.
    source.kill_nodes("writer1")
    with reserve_port_range() as port:
        config_path = source.config_path.with_name("extended.toml")
        config_path.write_text(source.config_path.read_text() + format_node("log4", "log", port))

        def begin_joint_membership():
            arguments = ["log2", "log3", "log4", "--timeout=1s", f"--config={config_path}"]
            with pytest.raises(RuntimeError) as error:
                run_program("lakeshared", "set-log-members", *arguments)
            return "the membership change did not finish" in str(error.value)

        with source.run_node_process("log4", config_path):
            wait_until(begin_joint_membership, "the membership is joint")
            source.kill_nodes("log1", "log2")
            with pytest.raises(RuntimeError, match=UNPROVEN_ERROR):
                start_cluster(FAST_STORE, restore_option)


def test_restore_of_a_source_behind_a_rejecting_firewall_is_refused(start_cluster, tmp_path):
    """No node listens on 127.0.0.2, so the kernel resets connections as such a firewall does."""
    source = start_source_with_unpublished_commit(start_cluster)
    text, source_path = source.config_path.read_text(), tmp_path / "source.toml"
    source_path.write_text(text.replace('address = "127.0.0.1:', 'address = "127.0.0.2:'))
    with pytest.raises(RuntimeError, match=UNPROVEN_ERROR):
        start_cluster(FAST_STORE, f"--restore={source_path}")


def test_clean_stop_is_proof_until_another_writer_starts(start_cluster):
    source = start_source_with_unpublished_commit(start_cluster)
    names = [node.name for node in source.list_nodes() if node.role != "store"]
    source.run_local_command("stop", "writer1")
    source.kill_nodes(*(name for name in names if name != "writer1"))
    restored = start_cluster(FAST_STORE, f"--restore={source.config_path}")
    assert restored.query("TABLE payments") == [(2,)]
    restored.stop()
    source.start()
    source.query("UPDATE payments SET id = 3")
    source.kill_nodes(*names)
    with pytest.raises(RuntimeError, match=UNPROVEN_ERROR):
        start_cluster(FAST_STORE, f"--restore={source.config_path}")
