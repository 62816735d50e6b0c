"""Delays or blocks the connections that one node of a local cluster opens to other nodes."""

import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from queue import SimpleQueue
from socketserver import BaseRequestHandler, ThreadingTCPServer

from harness.cluster import Cluster, get_program


@dataclass
class LinkFaults:
    reply_delay_seconds: float = 0
    is_blocked: bool = False
    refuses_new_connections: bool = False
    bytes_per_second: float = float("inf")
    # Bytes in a request, and their replacement.
    request_replacement: tuple[bytes, bytes] | None = None


def forward_stream(
    source: socket.socket, destination: socket.socket, faults: LinkFaults, is_reply: bool
) -> None:
    chunks: SimpleQueue[tuple[float, bytes] | None] = SimpleQueue()

    def receive_chunks() -> None:
        with suppress(OSError):
            while (data := source.recv(1 << 20)) and not faults.is_blocked:
                if faults.request_replacement and not is_reply:
                    data = data.replace(*faults.request_replacement)
                chunks.put((time.monotonic() + faults.reply_delay_seconds * is_reply, data))
        chunks.put(None)

    threading.Thread(target=receive_chunks, daemon=True).start()
    with suppress(OSError):
        while chunk := chunks.get():
            send_time, data = chunk
            time.sleep(max(len(data) / faults.bytes_per_second, send_time - time.monotonic()))
            destination.sendall(data)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_proxy(target_address: str, faults: LinkFaults) -> Iterator[str]:
    """Yields the proxy's address."""
    host, _, port = target_address.rpartition(":")

    class ProxyHandler(BaseRequestHandler):
        def handle(self) -> None:
            if faults.refuses_new_connections:
                return
            with suppress(OSError), socket.create_connection((host, int(port))) as target:
                for connection in [self.request, target]:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (self.request, target, faults, False)
                threading.Thread(target=forward_stream, args=arguments, daemon=True).start()
                forward_stream(target, self.request, faults, True)

    with ThreadingTCPServer((host, 0), ProxyHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()


@contextmanager
def run_node_behind_proxies(
    cluster: Cluster, name: str, target_names: list[str], faults: LinkFaults
) -> Iterator[None]:
    """Runs the stopped node `name`. Its connections to `target_names` are subject to `faults`."""
    with ExitStack() as stack:
        config_text = cluster.config_path.read_text()
        for target_name in target_names:
            address = cluster.get_node(target_name).address
            proxy_address = stack.enter_context(run_proxy(address, faults))
            config_text = config_text.replace(f'"{address}"', f'"{proxy_address}"')
        config_path = cluster.directory / f"{name}.toml"
        config_path.write_text(config_text)
        command = [
            get_program("lakeshared"),
            "node",
            name,
            f"--config={config_path}",
            f"--data-dir={cluster.get_node(name).data_directory}",
            f"--lock-file={cluster.directory / 'locks' / name}",
        ]
        log_file = stack.enter_context((cluster.directory / "logs" / f"{name}.log").open("a"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        stack.callback(process.kill)
        stack.callback(cluster.kill_nodes, name)
        yield
