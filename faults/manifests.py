"""Records the manifests that the object store holds during a run."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgpack  # type: ignore[import-untyped]

from faults.history import Publication, Recorder
from faults.injector import Injector

POLL_INTERVAL = 0.01
RECORD_MAGIC = b"LSR2"
CHECKSUM_SIZE = 4


def read_publication(path: Path) -> Publication:
    content = path.read_bytes()
    if not content.startswith(RECORD_MAGIC):
        raise ValueError(f"{path} does not start with {RECORD_MAGIC!r}")
    # Maps stay lists of pairs, because some have structures as keys.
    parts = msgpack.unpackb(
        content[len(RECORD_MAGIC) : -CHECKSUM_SIZE], object_pairs_hook=list, strict_map_key=False
    )
    history, manifest = map(dict, parts)
    if manifest["shard"] != int(path.parent.name):
        raise ValueError(f"{path} has shard {manifest['shard']}")
    return Publication(
        manifest["shard"],
        history["sequence_number"],
        manifest["owner"],
        manifest["generation"],
        manifest["covered_lsn"],
    )


@contextmanager
def record_publications(injector: Injector, history_directory: Path) -> Iterator[None]:
    """Polls the store's files, and so can miss a manifest that is replaced at once."""
    recorder = Recorder(history_directory, "manifests")
    directory = injector.cluster.local.bucket_directory
    stop_event = threading.Event()

    def poll_manifests() -> None:
        publications: dict[Path, Publication] = {}
        while not stop_event.wait(POLL_INTERVAL):
            with injector.remount_lock:
                paths = directory.glob("shards/*/manifest")
                latest_publications = {path: read_publication(path) for path in paths}
            for path, publication in latest_publications.items():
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
