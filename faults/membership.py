"""Runs `add-nodes`, `remove-nodes` or `set-log-members` in the background."""

import subprocess

from faults.injector import print_event
from harness.cluster import Cluster, get_program

# The error of a `remove-nodes` whose previous attempt stored the final placement before it failed.
ALREADY_REMOVED_ERROR = "the cluster has no storage or scan node named"


class MembershipChange:
    def __init__(self, cluster: Cluster, subcommand: str, arguments: list[str]) -> None:
        self.command = [get_program("lakeshared"), subcommand, *arguments]
        self.command += [f"--config={cluster.config_path}"]
        self.attempt_count = 0

    def start_command(self) -> None:
        self.attempt_count += 1
        self.process = subprocess.Popen(self.command, stderr=subprocess.PIPE, text=True)

    def kill_command(self) -> None:
        self.process.kill()

    def poll_and_retry(self) -> bool:
        """Returns whether the change is complete. Restarts the command if it has failed."""
        if self.process.poll() is None:
            return False
        _, stderr = self.process.communicate()
        print_event(f"{self.command[1]} exited with {self.process.returncode}: {stderr!r}")
        is_already_removed = self.attempt_count > 1 and ALREADY_REMOVED_ERROR in stderr
        if self.process.returncode == 0 or is_already_removed:
            return True
        self.start_command()
        return False
