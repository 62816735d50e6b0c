"""The secret and PostgreSQL's settings change while clients run."""

import re
from contextlib import suppress
from functools import partial

import pytest

from harness.cluster import wait_for_node_reports, wait_until
from harness.hosts import run_deployment
from harness.transfers import create_accounts, run_load

NEW_SECRET = "n" * 32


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
