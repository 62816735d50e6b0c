"""A SeaweedFS S3 server on loopback, which `make test` installs."""

import json
import secrets
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, is_port_free, reserve_port_range, wait_until

PROGRAM = REPOSITORY_ROOT / "build" / "seaweedfs" / "bin" / "weed"
BUCKET = "ledger"
SERVICES = ["s3", "master", "volume", "filer"]


@dataclass(frozen=True)
class S3Server:
    endpoint: str
    access_key_id: str
    secret_access_key: str
    pid: int


def write_identity(path: Path, access_key_id: str, secret_access_key: str) -> None:
    identity = {
        "name": "lakeshared",
        "credentials": [{"accessKey": access_key_id, "secretKey": secret_access_key}],
        "actions": ["Read", "Write", "List"],
    }
    path.write_text(json.dumps({"identities": [identity]}))


def create_bucket(master_address: str) -> bool:
    """Returns false while the server is starting."""
    result = subprocess.run(
        [PROGRAM, "shell", f"-master={master_address}"],
        input=f"s3.bucket.create -name {BUCKET}\ns3.bucket.list\n",
        capture_output=True,
        text=True,
    )
    return "size:" in result.stdout


@contextmanager
def run_seaweedfs() -> Iterator[S3Server]:
    """Yields a server with one empty bucket."""
    with (
        reserve_port_range() as base_port,
        tempfile.TemporaryDirectory(prefix="seaweedfs-") as directory,
        Path(directory, "server.log").open("wb") as log_file,
    ):
        keys = ("lakeshared", secrets.token_hex(16))
        write_identity(Path(directory, "identities.json"), *keys)
        command = [str(PROGRAM), "server", f"-dir={directory}", "-s3", "-s3.config=identities.json"]
        command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        command += ["-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=f.sock"]
        command += ["-volume.max=32", "-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=1MiB"]
        for index, service in enumerate(SERVICES):
            port = base_port + 2 * index
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        server = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
        try:
            wait_until(lambda: not is_port_free(base_port), "SeaweedFS listens", 300)
            master_address = f"127.0.0.1:{base_port + 2}.{base_port + 3}"
            wait_until(lambda: create_bucket(master_address), "the bucket exists")
            yield S3Server(f"http://127.0.0.1:{base_port}", *keys, server.pid)
        finally:
            server.kill()
            server.wait()
            for index, service in enumerate(SERVICES):
                socket_path = f"/tmp/seaweedfs-{service}-grpc-{base_port + 2 * index + 1}.sock"
                Path(socket_path).unlink(missing_ok=True)
