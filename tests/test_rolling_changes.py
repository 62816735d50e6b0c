"""Settings, access rules, certificates, the secret and the release change while clients run."""

import os
import re
import select
import socket
import struct
import subprocess
import threading
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psycopg
import pytest

import harness.cluster
from harness.cluster import REPOSITORY_ROOT, get_program, wait_for_node_reports, wait_until
from harness.hosts import run_deployment
from harness.suites import create_public_directory
from harness.transfers import create_accounts, run_load

NEW_SECRET = "n" * 32
# See faults/seeded_bugs/next-release.patch.
NEXT_RELEASE = str(REPOSITORY_ROOT / "build/seeded-bugs/dist/bin/lakeshared")


@pytest.fixture(scope="module")
def deployment():
    options = ["--option=proxy.drain_timeout=2m", "--option=proxy.wait_timeout=5m"]
    options += ["--option=test_store.min_latency_ms=0", "--option=test_store.max_latency_ms=2"]
    options.append(f"--option=alternate_cluster_secret={NEW_SECRET}")
    with run_deployment(*options, log=3, storage=2, scan=2, reader=1, proxy=1) as deployment:
        with deployment.connect() as connection:
            create_accounts(connection)
        yield deployment


def edit_config(deployment, pattern, replacement):
    text, match_count = re.subn(pattern, replacement, deployment.config_path.read_text())
    assert match_count == 1
    deployment.config_path.write_text(text)


def wait_for_redundancy(deployment):
    def is_redundant():
        with suppress(RuntimeError):
            return deployment.run_command("status", "--check")

    wait_until(is_redundant, "every node is healthy")


def get_login_error(deployment, *dsn_options, **parameters):
    """Returns an empty string if the login succeeds."""
    try:
        deployment.connect(*dsn_options, **parameters).close()
    except psycopg.OperationalError as error:
        return str(error)
    return ""


def test_published_setting_reaches_open_sessions(deployment):
    with deployment.connect() as writer, deployment.connect("--reader") as reader:
        edit_config(deployment, r"\[writer.postgres\]\n", r'\g<0>work_mem = "much"\n')
        with pytest.raises(RuntimeError, match="invalid PostgreSQL setting"):
            deployment.run_command("publish-config")
        for line, expected_value in [('work_mem = "7MB"\n', "7MB"), ("", "4MB")]:
            edit_config(deployment, r"work_mem = .*\n", line)
            deployment.run_command("publish-config")
            for session in (writer, reader):
                wait_until(partial(has_work_mem, session, expected_value), "the server reloads")


def has_work_mem(session, expected_value):
    return session.execute("SHOW work_mem").fetchone() == (expected_value,)


def test_alter_system_on_the_writer_reaches_the_reader(deployment):
    with deployment.connect() as writer:
        writer.execute("ALTER SYSTEM SET work_mem = '8MB'")
        writer.execute("ALTER SYSTEM SET max_files_per_process = 999")
        deployment.stop_node("reader1")
        deployment.start_all_nodes()
        with deployment.connect("--reader") as reader:
            for session, change, expected_value in [
                (reader, "RESET ALL", "8MB"),
                (writer, "SET work_mem = '9MB'", "9MB"),
                (reader, "SET work_mem = '10MB'", "10MB"),
                (reader, "RESET ALL", "9MB"),
                (writer, "RESET ALL", "4MB"),
            ]:
                session.execute(f"ALTER SYSTEM {change}")
                session.execute("SELECT pg_reload_conf()")
                wait_until(partial(has_work_mem, reader, expected_value), "the reader reloads")
                assert reader.execute("SHOW max_files_per_process").fetchone() == ("1000",)


def test_access_rules_change_online_and_apply_to_the_clients_of_a_proxy(deployment, tmp_path):
    def set_rules(text):
        (tmp_path / "hba").write_text(text)
        deployment.run_command("set-access-rules", f"--hba-file={tmp_path}/hba")

    with deployment.connect() as writer:
        writer.execute("CREATE ROLE clerk LOGIN PASSWORD 'secret'")
    log_in = partial(get_login_error, deployment, user="clerk", password="secret")
    with pytest.raises(RuntimeError, match=r"10\.0\.0\.0/99 md5`: invalid CIDR mask"):
        set_rules("host all all 10.0.0.0/99 md5")
    assert "not from a known proxy" in send_forwarded_client(deployment.get_address("writer1"))
    assert log_in("--proxy") == ""

    set_rules("\ufeff# the office\r\nhostssl all clerk 127.0.2.7/32 scram-sha-256\r\n")
    for options in ([], ["--reader"], ["--proxy"], ["--proxy", "--reader"]):
        get_error = partial(log_in, *options, password="wrong")
        wait_until(lambda get_error=get_error: "no pg_hba.conf entry" in get_error(), "it rejects")
        assert "no pg_hba.conf entry" in log_in(*options)
    with relay_connection("127.0.2.7", deployment.get_address("proxy1")) as port:
        parameters = {"host": "127.0.0.1", "port": port, "user": "clerk", "password": "secret"}
        with deployment.connect("--proxy", **parameters) as session:
            assert session.execute("SELECT host(inet_client_addr())").fetchone() == ("127.0.2.7",)

    deployment.run_command("set-access-rules", "--default")
    wait_until(lambda: log_in() + log_in("--reader") == "", "the default rules apply")


def send_forwarded_client(address):
    body = b"user\0clerk\0forwarded_client\0" + b"127.0.2.7,true " + b"0" * 64 + b"\0\0"
    with socket.create_connection(address, 60) as client:
        client.sendall(struct.pack("!II", len(body) + 8, 3 << 16) + body)
        return client.makefile("rb").read().decode(errors="replace")


@contextmanager
def relay_connection(source_host, target_address):
    """Yields a port whose first connection reaches `target_address` from `source_host`."""

    def copy_bytes(listener):
        with (
            listener.accept()[0] as client,
            socket.create_connection(target_address, source_address=(source_host, 0)) as target,
            suppress(ConnectionError),
        ):
            while True:
                [source, *_], _, _ = select.select([client, target], [], [])
                if not (data := source.recv(1 << 16)):
                    return
                (target if source is client else client).sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=copy_bytes, args=[listener], daemon=True).start()
        yield listener.getsockname()[1]


def test_own_certificate_rotates_without_a_restart(deployment):
    def has_certificate(root_path):
        log_in = partial(get_login_error, deployment, sslmode="verify-ca", sslrootcert=root_path)
        return log_in() + log_in("--reader") == ""

    with create_public_directory() as directory, deployment.connect() as session:
        (directory / "cluster.crt").write_text(deployment.run_command("ca-certificate"))
        original_text = deployment.config_path.read_text()
        for name in ("first", "second", "cluster"):
            deployment.config_path.write_text(original_text)
            certificate_path, key_path = directory / f"{name}.crt", directory / f"{name}.key"
            if name != "cluster":
                command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name}".split()
                command += ["-out", certificate_path, "-keyout", key_path]
                subprocess.run(command, check=True, capture_output=True)
                os.chown(key_path, (deployment.directory / "writer1/pgdata").stat().st_uid, -1)
                lines = f'ssl_cert_file = "{certificate_path}"\nssl_key_file = "{key_path}"\n'
                edit_config(deployment, r"\[writer.postgres\]\n", rf"\g<0>{lines}")
            deployment.run_command("publish-config")
            wait_until(partial(has_certificate, certificate_path), f"servers have {name}.crt")
        assert session.execute("SELECT 1").fetchone() == (1,)


def test_secret_rotates_one_node_at_a_time_without_an_error(deployment, tmp_path):
    old_secret = deployment.read_config()["cluster_secret"]
    (tmp_path / "both.crt").write_text(deployment.run_command("ca-certificate"))
    edit_config(deployment, r"alternate_cluster_secret = .*\n", "")
    (tmp_path / "old.toml").write_text(deployment.config_path.read_text())
    edit_config(deployment, old_secret, f'{NEW_SECRET}"\nalternate_cluster_secret = "{old_secret}')
    connect = partial(deployment.connect, "--proxy")
    with run_load(connect, partial(connect, "--reader")) as load:
        for name in ("log1", "storage1", "scan1", "writer1", "log2", "reader1", "storage2"):
            deployment.stop_node(name)
            deployment.start_node(name)
            wait_for_redundancy(deployment)
            load.wait_for_progress(1)
    for dsn_options in ([], ["--proxy"]):
        deployment.connect(
            *dsn_options, sslmode="verify-full", sslrootcert=tmp_path / "both.crt"
        ).close()
    report = wait_for_node_reports(tmp_path / "old.toml", "log1")["log1"]
    assert "different cluster_secret" in report["problem"]


def test_upgrade_under_load_can_roll_back_until_it_is_finalized(deployment, monkeypatch):
    """It must be last, because the cluster then needs the next release."""
    assert os.path.exists(NEXT_RELEASE), "run `make seeded-bugs` first"
    current_release = get_program("lakeshared")
    monkeypatch.setattr(harness.cluster, "DIST_DIRECTORY", Path(NEXT_RELEASE).parents[1])

    def restart_nodes(program, *names, load=None):
        for name in names:
            deployment.stop_node(name)
            deployment.start_node(name, program)
            wait_for_redundancy(deployment)
            if load:
                load.wait_for_progress(1)

    def get_finalization_error():
        try:
            return deployment.run_command("finalize-upgrade")
        except RuntimeError as error:
            return str(error)

    restart_nodes(NEXT_RELEASE, "proxy1")
    connect = partial(deployment.connect, "--proxy")
    with run_load(connect, partial(connect, "--reader")) as load:
        restart_nodes(NEXT_RELEASE, "log1", "storage1", "scan1", "writer1", load=load)
        restart_nodes(NEXT_RELEASE, "reader1", "log2", "storage2", "scan2", "log3", load=load)
        deployment.run_command("flush", "--image")
        reverted_names = ("log1", "storage1", "writer1")
        restart_nodes(current_release, *reverted_names, load=load)
        assert "cannot read format version" in get_finalization_error()
        restart_nodes(NEXT_RELEASE, *reverted_names, load=load)
        wait_until(lambda: get_finalization_error() == "", "every node has registered")
        load.wait_for_progress(1)

        deployment.stop_node("scan1")
        deployment.start_node("scan1", current_release)
        assert deployment.processes["scan1"].wait(120) == 1
        assert "a later release wrote it" in deployment.read_log("scan1")
    for is_next_version in ("false", "true"):
        assert f"is_next_version = {is_next_version}" in deployment.read_log("log1")
