"""Configuration files for a local cluster's backups and branches."""

import os
import re
import secrets
from pathlib import Path

from harness.cluster import Cluster


def write_config_copy(source_path: Path, target_path: Path, **values: str) -> Path:
    """Copies a configuration file, and gives each key in `values` that string."""
    text = source_path.read_text()
    for key, value in values.items():
        text, count = re.subn(rf"(?m)^{key} = .*$", f'{key} = "{value}"', text)
        if count != 1:
            raise ValueError(f"{source_path} has {count} keys named {key}, expected 1")
    target_path.write_text(text)
    return target_path


def write_backup_config(cluster: Cluster, prefix: str) -> Path:
    path = cluster.directory / f"{prefix}.toml"
    return write_config_copy(cluster.config_path, path, prefix=prefix)


def write_branch_config(parent: Cluster, name: str) -> Path:
    """The branch has the node addresses of `parent`, so it is only for commands."""
    return write_config_copy(
        parent.config_path,
        parent.directory / f"{name}.toml",
        prefix=f"branches/{name}",
        cluster_id=name,
        cluster_secret=secrets.token_hex(16),
    )


def flip_bit(path: Path) -> None:
    """Damages the middle of the file, and keeps its size and modification time."""
    status, content = path.stat(), bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
