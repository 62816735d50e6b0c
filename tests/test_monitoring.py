"""`lakeshared status`, the SQL views, the HTTP endpoints, the alert rules and the dashboard."""

import json
import re
import resource
import select
import selectors
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.cluster import (
    REPOSITORY_ROOT,
    STATUS_TIMEOUT_PATTERN,
    list_process_tree,
    parse_lsn,
    wait_until,
)
from harness.writer import pause_processes

ALERTS_PATH = REPOSITORY_ROOT / "monitoring" / "alerts.yml"
DASHBOARD_PATH = REPOSITORY_ROOT / "monitoring" / "grafana-dashboard.json"
ROW_COUNT = 300_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # A loaded machine can stall all nodes for longer than the default lease.
    cluster = start_module_cluster("--readers=1", "--standby-writers=1", "--config=log.lease=20s")
    cluster.query(
        f"CREATE TABLE items AS SELECT id, repeat(id::text, 40) AS body "
        f"FROM generate_series(1, {ROW_COUNT}) id"
    )
    return cluster


def run_promtool(*arguments, text=None):
    command = [REPOSITORY_ROOT / "build" / "promtool", *arguments]
    result = subprocess.run(command, input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def fetch_page(node, path):
    connection = HTTPConnection(node.metrics_address, timeout=120)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def fetch_metrics(node):
    """Returns the first page of metrics on which the node is healthy."""

    def fetch_healthy_page():
        _, text = fetch_page(node, "/metrics")
        return text if re.search(r"^lakeshared_healthy\{.*\} 1$", text, re.M) else None

    return wait_until(fetch_healthy_page, f"{node.name} is healthy")


def wait_for_healthy_reports(cluster):
    def get_healthy_reports():
        reports = cluster.get_node_reports()
        return reports if all(report["problem"] is None for report in reports.values()) else None

    return wait_until(get_healthy_reports, "all nodes are healthy")


def list_dashboard_expressions():
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def test_status_shows_each_node_with_its_positions(cluster):
    flushed_lsn = cluster.flush()

    def get_current_reports():
        reports = wait_for_healthy_reports(cluster)
        lsns = [report[key] for report in reports.values() for key in report if "_lsn" in key]
        return reports if all(lsn >= flushed_lsn for lsn in lsns if lsn is not None) else None

    reports = wait_until(get_current_reports, "all positions have reached the flush")
    assert reports.keys() == {node.name for node in cluster.list_nodes()}
    writers = [reports[name] for name in ("writer1", "writer2")]
    assert sorted(report["health"] for report in writers) == ["healthy", "standby"]
    for name in ("log1", "storage1", "scan1", "reader1"):
        report = reports[name]
        expected_lag = max(0, report["committed_lsn"] - report["applied_lsn"])
        assert report["applied_lag_bytes"] == expected_lag
    assert reports["storage1"]["published_lsn"] >= flushed_lsn

    def fetch_status_lines():
        text = cluster.run_admin_command("status")
        return None if STATUS_TIMEOUT_PATTERN.search(text) else text.splitlines()

    summary, header, *rows = wait_until(fetch_status_lines, "no status request times out")
    assert summary.startswith(f"term {reports['log1']['term']}, committed ")
    assert header.split()[:3] == ["NODE", "ROLE", "HEALTH"]
    assert [row.split()[0] for row in rows[: len(reports)]] == list(reports)


def test_published_lag_grows_while_uploads_are_blocked(cluster):
    cluster.set_store_faults(block_uploads=True)
    try:
        cluster.query("CREATE TABLE unpublished AS SELECT generate_series(1, 100000) AS id")
        sql = "SELECT min(published_lag_bytes) > 2^22 FROM lakeshared.nodes"
        wait_until(lambda: cluster.query(sql) == [(True,)], "the lag shows")
    finally:
        cluster.set_store_faults()
    cluster.flush()
    sql = "SELECT max(published_lag_bytes) < 2^22 FROM lakeshared.nodes"
    wait_until(lambda: cluster.query(sql) == [(True,)], "the lag has shrunk")


def test_paused_and_stopped_nodes_are_unavailable(cluster):
    reports = wait_for_healthy_reports(cluster)
    standby = next(name for name, report in reports.items() if report["health"] == "standby")
    cluster.kill_nodes("storage2")
    paused_names = [standby, "scan2", "log3"]
    with pause_processes([cluster.get_node(name).pid for name in paused_names]):
        reports = cluster.get_node_reports()
        text = cluster.run_admin_command("status")
    cluster.start_node("storage2")
    for name in [*paused_names, "storage2"]:
        assert reports[name]["health"] == "unavailable"
        assert f"\n{name}: " in text
    wait_for_healthy_reports(cluster)


def test_health_check_fails_while_postgres_is_paused(cluster):
    for node in cluster.list_nodes():
        wait_until(lambda node=node: fetch_page(node, "/health")[0] == 200, "the check passes")
    reader = cluster.get_node("reader1")
    postmaster_pid = list_process_tree(reader.pid)[1]
    with pause_processes([postmaster_pid]):
        status, text = fetch_page(reader, "/health")
        assert (status, text.split(":")[0]) == (503, "unavailable")
        assert fetch_page(reader, "/live")[0] == 200
    wait_until(lambda: fetch_page(reader, "/health")[0] == 200, "the reader has recovered")


@pytest.mark.parametrize("server", ["writer", "reader"])
def test_views_show_nodes_shards_tables_and_scans(cluster, server):
    connect = cluster.connect if server == "writer" else cluster.connect_to_reader
    with connect(columnar="require") as scanner, connect() as observer:

        def wait_for_rows(sql, expected):
            wait_until(lambda: observer.execute(sql).fetchall() == expected, sql)

        node_count = len(cluster.list_nodes())
        wait_for_rows(
            "SELECT count(*) FROM lakeshared.nodes WHERE problem IS NULL", [(node_count,)]
        )
        wait_for_rows("SELECT count(*), count(DISTINCT shard) FROM lakeshared.shards", [(8, 4)])
        with scanner.transaction(), scanner.cursor("open_scan") as cursor:
            # The result exceeds all buffers, so the scan stays open.
            cursor.execute("SELECT * FROM items")
            cursor.fetchone()
            sql = "SELECT tables::text[], lsn::text, age > '0' FROM lakeshared.scans"
            [(tables, lsn, has_age)] = wait_until(lambda: observer.execute(sql).fetchall(), sql)
            assert (tables, has_age) == (["items"], True)
            assert parse_lsn(lsn) > 0
        wait_for_rows("SELECT count(*) FROM lakeshared.scans", [(0,)])
        wait_for_rows(
            "SELECT is_loaded, image_row_count + tail_row_count, memory_bytes > 0 "
            "FROM lakeshared.tables WHERE table_name = 'items'::regclass",
            [(True, ROW_COUNT, True)],
        )


@contextmanager
def limit_descriptors(pid, descriptor_limit):
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("port_name", ["metrics_address", "address"])
def test_unauthenticated_connections_take_few_file_descriptors(cluster, port_name):
    node = cluster.get_node("scan1")
    host, _, port = getattr(node, port_name).rpartition(":")

    def count_descriptors():
        return len(list(Path(f"/proc/{node.pid}/fd").iterdir()))

    initial_count = count_descriptors()
    with limit_descriptors(node.pid, 2048), ExitStack() as stack:
        for _ in range(700):
            stack.enter_context(socket.create_connection((host, int(port))))
        assert count_descriptors() - initial_count < 480
        fetch_metrics(node)


def test_unfinished_handshakes_of_a_connection_pool_delay_no_connection(cluster):
    node = cluster.get_node("storage1")
    host, _, port = node.address.rpartition(":")
    with limit_descriptors(node.pid, 4096), ExitStack() as stack:
        connections, start_time = [], time.monotonic()
        for _ in range(200):
            connections.append(stack.enter_context(socket.create_connection((host, int(port)))))
            assert connections[-1].recv(1) == b"S"
        # At the limit, a greeting would have waited until the node closed the oldest connection.
        # Below it, only the handshake's timeout of 10 s closes one.
        closed_connections = select.select(connections[:1], [], [], 0)[0]
        assert not closed_connections or time.monotonic() - start_time >= 10


def test_unfinished_handshakes_take_an_eighth_of_the_descriptor_limit(cluster):
    node, descriptor_limit = cluster.get_node("storage1"), 1024
    host, _, port = node.address.rpartition(":")
    with limit_descriptors(node.pid, descriptor_limit), ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        # A handshake takes two descriptors, so the last one exceeds the limit.
        for _ in range(descriptor_limit // 8 // 2 + 1):
            connection = stack.enter_context(socket.create_connection((host, int(port))))
            assert connection.recv(1) == b"S"
            selector.register(connection, selectors.EVENT_READ)
        # Below the limit, the node would close none of them for 10 s.
        assert {key.fileobj.recv(1) for key, _ in selector.select(timeout=3)} == {b""}


def test_views_need_pg_monitor(cluster):
    cluster.query("CREATE ROLE observer LOGIN PASSWORD 'observer'")
    dsn = make_conninfo(cluster.dsn, user="observer", password="observer")
    with psycopg.connect(dsn, autocommit=True) as connection:
        for source in ("nodes", "shards", "tables", "scans", "fetch_status()"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(f"SELECT * FROM lakeshared.{source}")
        cluster.query("GRANT pg_monitor TO observer")
        assert ("log1",) in connection.execute("SELECT name FROM lakeshared.nodes").fetchall()


def test_nodes_serve_every_metric_that_alerts_and_dashboard_use(cluster):
    pages = [fetch_metrics(node) for node in cluster.list_nodes()]
    for page in pages:
        run_promtool("check", "metrics", text=page)
    served_names = set(re.findall(r"^lakeshared_\w+", "\n".join(pages), re.M))
    expressions = ALERTS_PATH.read_text() + "\n".join(list_dashboard_expressions())
    assert set(re.findall(r"lakeshared_\w+", expressions)) <= served_names


def test_scan_counter_counts_queries(cluster):
    def count_queries():
        text = "".join(fetch_metrics(node) for node in cluster.list_nodes("scan"))
        return sum(map(int, re.findall(r"^lakeshared_scan_queries_total\S* (\d+)", text, re.M)))

    initial_count = count_queries()
    with cluster.connect(columnar="require") as connection:
        for _ in range(5):
            connection.execute("SELECT sum(id) FROM items")
    wait_until(lambda: count_queries() >= initial_count + 5, "the queries are counted")


def test_dashboard_expressions_parse(tmp_path):
    rules = [
        {"record": f"panel{index}", "expr": expression.replace("$__rate_interval", "1m")}
        for index, expression in enumerate(list_dashboard_expressions())
    ]
    path = tmp_path / "rules.json"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_promtool("check", "rules", path)


GIB = 2**30
HEALTHY_SERIES = {
    'up{instance="a"}': "1x30",
    **{f'lakeshared_healthy{{role="log", node="log{index}"}}': "1x30" for index in range(3)},
    'lakeshared_healthy{role="scan"}': "1x30",
    'lakeshared_applied_lsn{role="writer"}': f"0+{GIB}x30",
    'lakeshared_applied_lsn{role="scan"}': f"0+{GIB}x30",
    'lakeshared_committed_lsn{role="log"}': f"0+{GIB}x30",
    'lakeshared_published_lsn{shard="0"}': f"0 0+{GIB}x29",
    'lakeshared_disk_free_bytes{role="log"}': "50x30",
    'lakeshared_disk_size_bytes{role="log"}': "100x30",
    'lakeshared_scan_errors_total{role="scan"}': "0x30",
    'lakeshared_scan_overloads_total{role="scan"}': "0x30",
    'lakeshared_sql_oldest_xid_age{role="writer"}': "1000x30",
}


@pytest.mark.parametrize(
    ("changed_series", "expected_alerts"),
    [
        ({}, []),
        ({'up{instance="a"}': "0x30"}, ["NodeDown"]),
        ({'lakeshared_healthy{role="scan"}': "0x30"}, ["NodeUnhealthy"]),
        ({'lakeshared_healthy{role="log", node="log0"}': "1"}, ["FewLogNodes"]),
        ({'lakeshared_applied_lsn{role="writer"}': "0"}, ["NoWriter"]),
        ({'lakeshared_applied_lsn{role="scan"}': "0x30"}, ["ApplyLag"]),
        ({'lakeshared_published_lsn{shard="0"}': "0x30"}, ["PublicationStalled"]),
        ({'lakeshared_disk_free_bytes{role="log"}': "5x30"}, ["DiskAlmostFull"]),
        ({'lakeshared_scan_overloads_total{role="scan"}': "0+60x30"}, ["ScansFail"]),
        ({'lakeshared_sql_oldest_xid_age{role="writer"}': "2000000000x30"}, ["WraparoundRisk"]),
    ],
)
def test_each_condition_fires_only_its_alert(tmp_path, changed_series, expected_alerts):
    series = [
        {"series": name.replace("{", '{job="lakeshared", '), "values": values}
        for name, values in (HEALTHY_SERIES | changed_series).items()
    ]
    check = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "25m",
        "exp_samples": [
            {"labels": f'{{alertname="Lakeshared{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    path = tmp_path / "test.json"
    path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    run_promtool("test", "rules", path)
