"""Records the manifests that the object store holds during a run."""

import io
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from faults.history import Publication, Recorder
from faults.injector import Injector

POLL_INTERVAL = 0.01
RECORD_MAGIC = b"LSR1"
WRITE_ID_SIZE = 16


def read_varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def read_publication(path: Path) -> Publication:
    """Decodes the record header and the first four fields of a manifest."""
    stream = io.BytesIO(path.read_bytes())
    magic = stream.read(len(RECORD_MAGIC))
    read_varint(stream)  # The format version.
    sequence_number = read_varint(stream)
    stream.read(read_varint(stream) * WRITE_ID_SIZE)
    shard = read_varint(stream)
    if magic != RECORD_MAGIC or shard != int(path.parent.name):
        raise ValueError(f"{path} has magic {magic!r} and shard {shard}")
    owner = stream.read(read_varint(stream)).decode()
    generation = read_varint(stream)
    return Publication(shard, sequence_number, owner, generation, covered_lsn=read_varint(stream))


@contextmanager
def record_publications(injector: Injector, history_directory: Path) -> Iterator[None]:
    """Polls the store's files, and so can miss a manifest that is replaced at once."""
    recorder = Recorder(history_directory, "manifests")
    paths = list(injector.cluster.local.bucket_directory.glob("shards/*/manifest"))
    stop_event = threading.Event()

    def poll_manifests() -> None:
        publications: dict[Path, Publication] = {}
        while not stop_event.wait(POLL_INTERVAL):
            for path in paths:
                with injector.remount_lock:
                    publication = read_publication(path)
                if publication != publications.get(path):
                    publications[path] = publication
                    recorder.append(publication)

    with ThreadPoolExecutor(1) as executor:
        polling = executor.submit(poll_manifests)
        try:
            yield
        finally:
            stop_event.set()
        polling.result()
