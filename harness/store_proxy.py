"""Records a command's requests to a local cluster's object store, so that a test can repeat one."""

import socket
import threading
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import Cluster
from harness.hosts import Deployment


@dataclass
class StoreRequest:
    store_address: str
    method: str
    path: str
    headers: dict[str, str]
    body: bytes

    def send_to_store(self) -> tuple[HTTPResponse, bytes]:
        with closing(HTTPConnection(self.store_address)) as connection:
            connection.request(self.method, self.path, self.body, self.headers)
            response = connection.getresponse()
            return response, response.read()


@contextmanager
def record_store_requests(
    cluster: Cluster | Deployment,
    is_forwarded: Callable[[StoreRequest], bool] = lambda _: True,
    refusal_status: HTTPStatus = HTTPStatus.SERVICE_UNAVAILABLE,
) -> Iterator[tuple[Path, list[StoreRequest]]]:
    """Yields a configuration file that names a proxy, and the requests that the proxy receives.

    `is_forwarded` can delay a request. If it returns false, the response has `refusal_status`.
    """
    config_text = cluster.config_path.read_text()
    endpoint = tomllib.loads(config_text)["object_store"]["endpoint"]
    requests: list[StoreRequest] = []

    class ProxyHandler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            address = urlsplit(endpoint).netloc
            request = StoreRequest(address, self.command, self.path, dict(self.headers), body)
            requests.append(request)
            if not is_forwarded(request):
                # A client repeats a request after an HTML page, whatever its status.
                document = f"<Error><Code>{refusal_status.name}</Code></Error>".encode()
                self.send_response_only(refusal_status)
                self.send_header("Content-Length", str(len(document)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(document)
                return
            response, response_body = request.send_to_store()
            self.send_response_only(response.status)
            for name, value in [*response.getheaders(), ("Connection", "close")]:
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response_body)

    for method in ["GET", "HEAD", "PUT", "POST", "DELETE"]:
        setattr(ProxyHandler, f"do_{method}", ProxyHandler.forward_request)
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.socket.listen(socket.SOMAXCONN)
        threading.Thread(target=server.serve_forever).start()
        try:
            config_path = cluster.config_path.with_name("proxied.toml")
            proxy_endpoint = f"http://127.0.0.1:{server.server_port}"
            config_path.write_text(config_text.replace(endpoint, proxy_endpoint))
            yield config_path, requests
        finally:
            server.shutdown()
