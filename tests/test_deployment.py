"""A cluster whose nodes each run on their own host, from one generated configuration."""

import json
import os
import shutil
import socket
import struct
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pytest

from harness.cluster import (
    get_program,
    list_process_tree,
    run_program,
    wait_for_node_reports,
    wait_until,
)
from harness.hosts import Deployment, run_deployment
from harness.writer import pause_processes

SERVED_NODES = ["log1", "storage1", "scan1"]
TOTAL_QUERY = "SELECT count(*), sum(id) FROM loan"
EXPECTED_TOTAL = (50000, 50000 * 50001 // 2)


@pytest.fixture(scope="module")
def deployment():
    with run_deployment(log=3, reader=1) as deployment:
        with deployment.connect() as connection:
            connection.execute("CREATE TABLE loan (id int, note text)")
            connection.execute(
                "INSERT INTO loan SELECT id, repeat('x', 500) FROM generate_series(1, 50000) id"
            )
        yield deployment


def list_secrets(deployment):
    config = deployment.read_config()
    return [
        config["cluster_secret"],
        config["object_store"]["secret_access_key"],
        config["writer"]["superuser_password"],
    ]


def write_changed_config(deployment, directory, old_text, new_text):
    text = deployment.config_path.read_text()
    assert old_text in text
    path = directory / "changed.toml"
    path.write_text(text.replace(old_text, new_text, 1))
    return path


def run_failing_node(name, config_path, data_directory):
    """Returns the node's output. It listens on its own address, so the running one can stay."""
    command = [get_program("lakeshared"), "node", name, "--listen=127.0.2.1"]
    command += [f"--config={config_path}", f"--data-dir={data_directory}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1, result.stderr
    return result.stderr


@pytest.mark.parametrize("dsn_options", [[], ["--reader"]])
@pytest.mark.parametrize("columnar", ["off", "require"])
def test_pages_and_scans_work_over_tls(deployment, dsn_options, columnar):
    with deployment.connect(*dsn_options, options=f"-c lakeshared.columnar={columnar}") as session:
        assert session.pgconn.ssl_in_use
        assert session.execute(TOTAL_QUERY).fetchone() == EXPECTED_TOTAL


def test_status_reaches_every_node(deployment):
    def is_healthy():
        return {report["health"] for report in deployment.get_node_reports().values()} == {
            "healthy"
        }

    wait_until(is_healthy, "every node is healthy")
    assert len(deployment.get_node_reports()) == len(deployment.processes)


def test_clients_can_verify_the_server_certificate(deployment, tmp_path):
    authority_path = tmp_path / "authority.crt"
    authority_path.write_text(deployment.run_command("ca-certificate"))
    deployment.connect(sslmode="verify-full", sslrootcert=authority_path).close()

    other_config = write_changed_config(deployment, tmp_path, list_secrets(deployment)[0], "x" * 32)
    authority_path.write_text(run_program("lakeshared", "ca-certificate", "--config", other_config))
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        deployment.connect(sslmode="verify-full", sslrootcert=authority_path)


def test_sql_needs_the_password_and_remote_clients_need_tls(deployment):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        deployment.connect(password="wrong")
    startup = struct.pack("!i", 3 << 16) + b"user\0postgres\0\0"
    for source_host, expected_text in [("127.0.0.1", b"SCRAM"), ("127.0.2.1", b"no encryption")]:
        address = deployment.get_address("writer1")
        with socket.create_connection(address, 60, (source_host, 0)) as client:
            client.sendall(struct.pack("!i", len(startup) + 4) + startup)
            assert expected_text in client.recv(4096)


def test_nodes_answer_nobody_without_the_cluster_secret(deployment, tmp_path):
    other_config = write_changed_config(deployment, tmp_path, list_secrets(deployment)[0], "x" * 32)
    reports = wait_for_node_reports(other_config, *SERVED_NODES)
    for name in SERVED_NODES:
        assert "different cluster_secret" in reports[name]["problem"]


def test_store_refuses_unsigned_requests(deployment):
    host, port = deployment.get_address("store")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="403"):
        opener.open(f"http://{host}:{port}/lakeshared/cluster")


def test_logs_are_json_lines_that_include_postgres(deployment):
    with deployment.connect() as connection, pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute('SELECT 1 / 0 AS "two\nlines"')
    entries = [
        json.loads(line)
        for name in deployment.processes
        for line in deployment.read_log(name).split("\n")[:-1]
    ]
    assert all({"timestamp", "level", "target", "message"} <= entry.keys() for entry in entries)
    [entry] = [entry for entry in entries if entry.get("sqlstate") == "22012"]
    assert (entry["level"], entry["user"]) == ("ERROR", "postgres")
    assert entry["statement"] == 'SELECT 1 / 0 AS "two\nlines"'


def test_secrets_are_only_in_private_files(deployment):
    assert deployment.config_path.stat().st_mode & 0o077 == 0
    texts = []
    for name, process in deployment.processes.items():
        assert (deployment.directory / name).stat().st_mode & 0o077 == 0
        texts.append(deployment.read_log(name))
        for pid in list_process_tree(process.pid):
            for file_name in ["cmdline", "environ"]:
                try:
                    texts.append(os.fsdecode(Path(f"/proc/{pid}/{file_name}").read_bytes()))
                except OSError:
                    assert pid != process.pid
    assert not [secret for secret in list_secrets(deployment) if secret in "".join(texts)]


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_text"),
    [
        ("retention =", "retension =", "unknown field `retension`"),
        ('role = "scan"', 'role = "scanner"', "unknown variant `scanner`"),
        ('cluster_secret = "', "cluster_secret = ", "invalid configuration in"),
        ('endpoint = "http://', 'endpoint = "', "object_store.endpoint must be"),
        ('bucket = "lakeshared"', 'bucket = "lakeshard"', "the bucket does not exist"),
        ('prefix = ""', 'prefix = "other"', "it holds no cluster"),
        ('secret_access_key = "', 'secret_access_key = "x', "check the credentials"),
        ('access_key_id = "', 'access_key_id = "x', "check the credentials"),
        ('cluster_id = "', 'cluster_id = "x', "it holds another cluster"),
        ("shard_count = 4", "shard_count = 8", "the cluster has shard_count = 4"),
    ],
)
def test_wrong_configuration_names_the_cause(
    deployment, tmp_path, old_text, new_text, expected_text
):
    config_path = write_changed_config(deployment, tmp_path, old_text, new_text)
    output = run_failing_node("storage1", config_path, tmp_path / "data")
    assert expected_text in output
    assert not [secret for secret in list_secrets(deployment) if secret in output]


def test_foreign_data_directory_is_refused_and_kept(deployment, tmp_path):
    config_path, log_directory = deployment.config_path, deployment.directory / "log1"
    other_config = write_changed_config(deployment, tmp_path, 'cluster_id = "', 'cluster_id = "x')
    owner = f"belongs to node log1 of cluster {deployment.read_config()['cluster_id']}"
    assert owner in run_failing_node("log1", other_config, log_directory)
    assert owner in run_failing_node("log2", config_path, log_directory)
    assert "another process uses it" in run_failing_node("log1", config_path, log_directory)
    assert "is not a node's data directory" in run_failing_node("writer1", config_path, tmp_path)
    assert list(tmp_path.iterdir()) == [other_config]


def test_busy_port_is_reported(deployment, tmp_path):
    with socket.create_server(("127.0.2.1", deployment.port)):
        output = run_failing_node("scan1", deployment.config_path, tmp_path)
    assert f"cannot listen on 127.0.2.1:{deployment.port}: Address already in use" in output


def test_init_and_create_overwrite_nothing(deployment, tmp_path):
    config_text = deployment.config_path.read_text()
    with pytest.raises(RuntimeError, match=r"cluster\.toml exists"):
        deployment.write_config("--test-store=127.0.2.1")
    assert deployment.config_path.read_text() == config_text
    with pytest.raises(RuntimeError, match="the cluster already exists"):
        deployment.run_command("create")
    for old_text, new_text, expected_text in [
        ('cluster_id = "', 'cluster_id = "x', "it holds another cluster"),
        ('prefix = ""', 'prefix = "shards"', "it is not empty"),
    ]:
        config_path = write_changed_config(deployment, tmp_path, old_text, new_text)
        with pytest.raises(RuntimeError, match=expected_text):
            run_program("lakeshared", "create", "--config", config_path)
    with deployment.connect() as connection:
        assert connection.execute(TOTAL_QUERY).fetchone() == EXPECTED_TOTAL


def test_option_sets_a_postgres_setting_of_any_name_and_type(tmp_path):
    settings = {"max_connections": "150", "lakeshared.columnar": "off", "jit": "false"}
    options = [f"--option=writer.postgres.{name}={value}" for name, value in settings.items()]
    deployment = Deployment(tmp_path, 5432)
    deployment.write_config("--test-store=127.0.2.1", *options)
    assert settings.items() <= deployment.read_config()["writer"]["postgres"].items()


def test_interrupted_creation_can_be_repeated(deployment, tmp_path):
    config_path = write_changed_config(deployment, tmp_path, 'prefix = ""', 'prefix = "second"')
    objects = deployment.directory / "store/objects/lakeshared/second"
    command = [get_program("lakeshared"), "create", f"--config={config_path}"]
    # Without a password, the creation fails after it has claimed the prefix.
    complete_text = config_path.read_text()
    config_path.write_text(complete_text.replace(list_secrets(deployment)[2], ""))
    assert subprocess.run(command, capture_output=True).returncode == 1
    config_path.write_text(complete_text)
    (objects / "log").mkdir()
    (objects / "log/registry").write_bytes((objects.parent / "log/registry").read_bytes())
    assert "creation has not finished" in run_failing_node("log1", config_path, tmp_path / "data")
    subprocess.run(command, check=True)


def test_store_that_ignores_conditions_is_refused_at_start(deployment, tmp_path):
    faults_path = deployment.directory / "store/faults.json"
    config_path = write_changed_config(deployment, tmp_path, 'prefix = ""', 'prefix = "third"')
    for name in [name for name in deployment.processes if name != "store"]:
        deployment.stop_node(name)
    for header in ["If-Match", "If-None-Match"]:
        faults_path.write_text(json.dumps({"ignored_header": header}))
        expected_text = f"its conditional PUT ignores {header}"
        with pytest.raises(RuntimeError, match=expected_text):
            run_program("lakeshared", "create", "--config", config_path)
        assert expected_text in run_failing_node("scan1", deployment.config_path, tmp_path / "data")
    faults_path.unlink()
    deployment.start_all_nodes()
    with deployment.connect() as connection:
        assert connection.execute(TOTAL_QUERY).fetchone() == EXPECTED_TOTAL


def test_nodes_refuse_a_cluster_with_the_same_secret_and_another_prefix(deployment, tmp_path):
    prefix = deployment.read_config()["object_store"]["prefix"]
    path = write_changed_config(deployment, tmp_path, f'prefix = "{prefix}"', 'prefix = "fourth"')
    run_program("lakeshared", "create", "--config", path)
    reports = wait_for_node_reports(path, *SERVED_NODES)
    for name in SERVED_NODES:
        assert "belongs to another cluster" in reports[name]["problem"]


def test_node_stops_if_its_cluster_is_created_again():
    with run_deployment() as deployment:
        for name in ["writer1", "log1", "storage1"]:
            deployment.stop_node(name)
        process = deployment.processes["scan1"]
        with pause_processes([process.pid]):
            deployment.stop_node("store")
            shutil.rmtree(deployment.directory / "store")
            deployment.start_node("store")
            deployment.run_command("create")
        assert process.wait(60) == 1
        assert "deleted and created again" in deployment.read_log("scan1")


def test_server_opens_a_tls_connection(deployment):
    dsn = deployment.run_command("dsn").strip() + " sslmode=require"
    with deployment.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE EXTENSION dblink")
        query = "SELECT * FROM dblink(%s, 'SELECT 1') AS remote (value int)"
        assert connection.execute(query, [dsn]).fetchall() == [(1,)]
