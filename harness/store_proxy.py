"""Proxies that record, delay or refuse a command's requests to a local cluster's object store."""

import asyncio
import re
import socket
import threading
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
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


def read_store_endpoint(cluster: Cluster | Deployment) -> str:
    return str(tomllib.loads(cluster.config_path.read_text())["object_store"]["endpoint"])


def write_proxied_config(cluster: Cluster | Deployment, proxy_port: int) -> Path:
    config_path = cluster.config_path.with_name("proxied.toml")
    endpoints = read_store_endpoint(cluster), f"http://127.0.0.1:{proxy_port}"
    config_path.write_text(cluster.config_path.read_text().replace(*endpoints))
    return config_path


@contextmanager
def record_store_requests(
    cluster: Cluster | Deployment,
    is_forwarded: Callable[[StoreRequest], bool] = lambda _: True,
    refusal_status: HTTPStatus = HTTPStatus.SERVICE_UNAVAILABLE,
) -> Iterator[tuple[Path, list[StoreRequest]]]:
    """Yields a configuration file that names a proxy, and the requests that the proxy receives.

    `is_forwarded` can delay a request. If it returns false, the response has `refusal_status`.
    """
    endpoint = read_store_endpoint(cluster)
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
            yield write_proxied_config(cluster, server.server_port), requests
        finally:
            server.shutdown()


@contextmanager
def hold_image_requests(cluster: Cluster, image_count: int) -> Iterator[tuple[Path, set[bytes]]]:
    """Yields a configuration file that names a proxy, and the paths of the requested Parquet files.

    The proxy forwards no request for such a file until `image_count` different ones were requested.
    It has one thread, and drops the requests that have timed out. Otherwise, on a loaded machine,
    hundreds of requests and their retries take longer than the clients' timeouts.
    """
    store_url = urlsplit(read_store_endpoint(cluster))
    image_paths: set[bytes] = set()
    has_enough_requests, is_stopped = asyncio.Event(), asyncio.Event()

    async def read_data(source: asyncio.StreamReader) -> bytes:
        data = await source.read(1 << 20)
        if request := re.match(rb"GET (\S+\.parquet)", data):
            image_paths.add(request[1])
            if len(image_paths) >= image_count:
                has_enough_requests.set()
            await has_enough_requests.wait()
        return data

    async def forward_stream(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with closing(sink), suppress(OSError):
            while data := await read_data(source):
                sink.write(data)

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            first_request = await read_data(reader)
            # One more poll of the socket shows whether the client has closed it.
            await asyncio.sleep(0)
            if reader.at_eof():
                return
            store = await asyncio.open_connection(store_url.hostname, store_url.port)
            store[1].write(first_request)
            await asyncio.gather(forward_stream(reader, store[1]), forward_stream(store[0], writer))

    async def serve_clients(listener: socket.socket) -> None:
        with closing(
            await asyncio.start_server(serve_client, sock=listener, backlog=socket.SOMAXCONN)
        ):
            await is_stopped.wait()

    def run_event_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(serve_clients(listener))

    loop, listener = asyncio.new_event_loop(), socket.create_server(("127.0.0.1", 0))
    config_path = write_proxied_config(cluster, listener.getsockname()[1])
    thread = threading.Thread(target=run_event_loop)
    thread.start()
    try:
        yield config_path, image_paths
    finally:
        loop.call_soon_threadsafe(is_stopped.set)
        thread.join()
