"""A network namespace and a file system for each node.

This module must run inside the namespaces of `ISOLATION_COMMAND`. Nothing that it creates is then
visible outside, and the kernel removes all of it when the run's first process exits.
"""

import errno
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from harness.cluster import wait_until

ISOLATION_COMMAND = [
    "unshare",
    "--net",
    "--mount",
    "--ipc",
    "--pid",
    "--kill-child",
    "--mount-proc",
]
# The run's own namespace routes between the nodes, and holds the clients.
ROUTER_ADDRESS = "198.18.0.1"
DISK_IMAGE_DIRECTORY = Path("/run/disks")
DISK_BYTES = 2 << 30

FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_FLUSH = 2


def run_command(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True)


def prepare_namespaces() -> None:
    if os.getpid() != 1:
        raise RuntimeError(f"this process must be started by {ISOLATION_COMMAND}")
    for directory in ("/run", "/dev/shm"):
        run_command("mount", "-t", "tmpfs", "tmpfs", directory)
    DISK_IMAGE_DIRECTORY.mkdir()
    run_command("ip", "link", "set", "lo", "up")
    # Reverse path filtering would make a one-way partition two-way.
    settings = {"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"}
    for name, value in settings.items():
        Path("/proc/sys/net/ipv4", name).write_text(value)


class Host:
    """A network namespace with one link to the router."""

    def __init__(self, name: str, index: int) -> None:
        self.address = f"198.18.1.{index + 1}"
        self.namespace_path = Path("/run/netns", name)
        for command in (
            f"netns add {name}",
            f"link add name {name} type veth peer name eth0 netns {name}",
            f"address add {ROUTER_ADDRESS} peer {self.address} dev {name}",
            f"link set dev {name} up",
            f"-n {name} address add {self.address} peer {ROUTER_ADDRESS} dev eth0",
            f"-n {name} link set dev eth0 up",
            f"-n {name} link set dev lo up",
            f"-n {name} route add default via {ROUTER_ADDRESS}",
        ):
            run_command("ip", *command.split())

    def list_processes(self) -> dict[int, str]:
        """Returns the state letter of each live process in the namespace, by process ID."""
        namespace_inode = self.namespace_path.stat().st_ino
        states = {}
        for directory in Path("/proc").glob("[0-9]*"):
            try:
                if (directory / "ns/net").stat().st_ino == namespace_inode:
                    state = (directory / "stat").read_text().rpartition(") ")[2][:1]
                    states[int(directory.name)] = state
            except OSError:
                continue  # The process has exited.
        return states


def set_links_dropped(links: list[tuple[Host, Host]], is_dropped: bool) -> None:
    """Makes the router discard, or forward again, the packets of each (sender, receiver)."""
    verb = "add" if is_dropped else "delete"
    commands = "".join(
        f"rule {verb} from {sender.address} to {receiver.address} blackhole\n"
        for sender, receiver in links
    )
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


class Disk:
    """An ext4 file system on a loop device, mounted at `directory`."""

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self.directory = directory
        self.image_path = DISK_IMAGE_DIRECTORY / f"{directory.name}.ext4"
        self.filler_path = directory / "filler"
        self.image_path.touch()
        os.truncate(self.image_path, size_bytes)
        run_command("mkfs.ext4", "-q", "-m", 0, "-J", "size=8", self.image_path)
        initial_contents = self.save_contents("initial")
        self.mount()
        self.replace_contents(initial_contents)

    def mount(self) -> None:
        # The long commit interval keeps changes volatile until a node syncs them.
        options = "loop,discard,noinit_itable,noauto_da_alloc,commit=600"
        run_command("mount", "-o", options, self.image_path, self.directory)

    def get_copy_path(self, label: str) -> Path:
        return DISK_IMAGE_DIRECTORY / f"{self.directory.name}.{label}"

    def save_contents(self, label: str) -> Path:
        copy_path = self.get_copy_path(label)
        shutil.rmtree(copy_path, ignore_errors=True)
        run_command("cp", "--archive", self.directory, copy_path)
        return copy_path

    def replace_contents(self, copy_path: Path | None) -> None:
        run_command("find", self.directory, "-mindepth", 1, "-delete")
        if copy_path:
            run_command("cp", "--archive", "--no-target-directory", copy_path, self.directory)
        run_command("sync", "--file-system", self.directory)

    def remove_file(self, path: Path) -> None:
        """Removes a file in `directory` durably, so that a power loss does not bring it back."""
        path.unlink()
        run_command("sync", self.directory)

    def discard_unsynced_writes(self) -> None:
        """Acts as a power loss. No process may have a file open."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))
        finally:
            os.close(descriptor)
        # An exiting process leaves its network namespace before the kernel closes its files.
        wait_until(
            lambda: subprocess.run(["umount", self.directory]).returncode == 0,
            f"{self.directory} is unmounted",
        )
        self.mount()

    def allocate_free_space(self) -> None:
        """Grows `filler_path` until no block is free."""
        with self.filler_path.open("ab") as filler:
            chunk_bytes = DISK_BYTES
            while chunk_bytes >= 4096:
                try:
                    size = os.fstat(filler.fileno()).st_size
                    os.posix_fallocate(filler.fileno(), size, chunk_bytes)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    chunk_bytes //= 16
