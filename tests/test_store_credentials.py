"""S3 credentials from the environment and from mocks of AWS's services, and encryption with KMS."""

import json
import os
import re
import threading
import tomllib
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pytest

from harness.cluster import run_program, wait_until
from harness.hosts import prepare_deployment
from harness.store_proxy import record_store_requests

IDENTITY_TOKEN = "identity-token"
SESSION_TOKEN = "session-token"
EXPIRATION = "2099-01-01T00:00:00Z"
IS_SERVICE_DOWN = threading.Event()


@pytest.fixture(scope="module")
def store_config(cluster):
    return tomllib.loads(cluster.config_path.read_text())["object_store"]


@pytest.fixture(scope="module")
def service_url(store_config):
    """A mock of STS (POST) and of a container's credential agent (GET)."""
    fields = {
        "AccessKeyId": store_config["access_key_id"],
        "SecretAccessKey": store_config["secret_access_key"],
        "Expiration": EXPIRATION,
        "SessionToken": SESSION_TOKEN,
        "Token": SESSION_TOKEN,
    }

    class CredentialHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_credentials(
                self.headers["Authorization"] == IDENTITY_TOKEN, json.dumps(fields)
            )

        def do_POST(self):
            body = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
            for name in ["Credentials", "AssumeRoleWithWebIdentityResult", "Response"]:
                body = f"<{name}>{body}</{name}>"
            self.send_credentials(f"WebIdentityToken={IDENTITY_TOKEN}" in self.path, body)

        def send_credentials(self, is_authorized, body):
            if IS_SERVICE_DOWN.is_set():
                return self.send_error(503)
            if not is_authorized:
                return self.send_error(403)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(body.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), CredentialHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def select_source(cluster, store_config, service_url, monkeypatch):
    token_path = cluster.config_path.with_name("token")
    token_path.write_text(IDENTITY_TOKEN)
    variables = {
        "key": {
            "AWS_ACCESS_KEY_ID": store_config["access_key_id"],
            "AWS_SECRET_ACCESS_KEY": store_config["secret_access_key"],
            "AWS_SESSION_TOKEN": SESSION_TOKEN,
        },
        "web identity": {
            "AWS_WEB_IDENTITY_TOKEN_FILE": str(token_path),
            "AWS_ROLE_ARN": "arn:aws:iam::1:role/ledger",
            "AWS_ENDPOINT_URL_STS": service_url,
        },
        "container": {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": service_url,
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(token_path),
        },
    }

    def set_variables(source):
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in variables[source].items():
            monkeypatch.setenv(name, value)

    return set_variables


@pytest.mark.parametrize("source", ["key", "web identity", "container"])
def test_requests_carry_the_session_token_and_the_kms_key(cluster, select_source, source):
    select_source(source)
    with record_store_requests(cluster) as (config_path, requests):
        text = re.sub(r"(?m)^(access_key_id|secret_access_key) = .*\n", "", config_path.read_text())
        text = text.replace("environment_credentials = false", "environment_credentials = true")
        config_path.write_text(text.replace('kms_key_id = ""', 'kms_key_id = "alias/ledger"'))
        output = run_program("lakeshared", "verify", "--objects-only", "--config", config_path)
    assert "No problem found" in output
    assert {request.headers["x-amz-security-token"] for request in requests} == {SESSION_TOKEN}
    header = "x-amz-server-side-encryption"
    assert {
        (request.headers[header], request.headers[f"{header}-aws-kms-key-id"])
        for request in requests
        if request.method == "PUT"
    } == {("aws:kms", "alias/ledger")}


def test_every_role_runs_with_a_container_role(store_config, select_source):
    select_source("container")
    with prepare_deployment() as deployment:
        options = [f"--{name}={store_config[name]}" for name in ["endpoint", "bucket"]]
        deployment.write_config(*options, "--prefix=other", "--environment-credentials", reader=1)
        assert store_config["secret_access_key"] not in deployment.config_path.read_text()
        deployment.run_command("create")
        deployment.start_all_nodes()
        with deployment.connect() as writer:
            writer.execute("CREATE TABLE loans AS SELECT generate_series(1, 1000) id")
        deployment.run_command("flush", "--image")
        with deployment.connect("--reader", options="-c lakeshared.columnar=require") as reader:
            assert reader.execute("SELECT sum(id) FROM loans").fetchall() == [(500500,)]


def test_standby_takes_over_with_its_credentials_while_their_service_is_down(
    store_config, select_source
):
    select_source("container")
    with prepare_deployment() as deployment, ExitStack() as stack:
        options = [f"--{name}={store_config[name]}" for name in ["endpoint", "bucket"]]
        deployment.write_config(*options, "--prefix=standby", "--environment-credentials", writer=2)
        deployment.run_command("create")
        for name in ["log1", "storage1", "scan1", "writer1"]:
            deployment.start_node(name)
        dsn = deployment.run_command("dsn")

        def fetch_rows(statement):
            with suppress(psycopg.OperationalError), psycopg.connect(dsn) as connection:
                return connection.execute(statement).fetchall()

        wait_until(lambda: fetch_rows("SELECT 1"), "writer1 answers")
        with psycopg.connect(dsn) as connection:
            connection.execute("CREATE UNLOGGED TABLE sessions AS SELECT 1")
        deployment.start_node("writer2")
        wait_until(lambda: "campaigning" in deployment.read_log("writer2"), "writer2 campaigns")
        IS_SERVICE_DOWN.set()
        stack.callback(IS_SERVICE_DOWN.clear)
        deployment.stop_node("writer1")
        assert wait_until(lambda: fetch_rows("TABLE sessions"), "writer2 answers") == [(1,)]
