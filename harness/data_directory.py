"""PostgreSQL data directories for `local up --import`, prepared without a server."""

import os
import pwd
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import DIST_DIRECTORY

INITIAL_DATABASES = ["template0", "template1", "postgres"]
FIRST_USER_OID = 16384
# A counter moves in steps that stay well within the wraparound limit of 2^31.
STEP_COUNT = 4
# A writer skips this many XIDs when it starts.
SKIPPED_XID_COUNT = 2048
SEGMENT_BYTES = 32 * 8192
# The entries in one segment file of each directory.
XIDS_PER_SEGMENT = SEGMENT_BYTES * 4
MULTIXACTS_PER_SEGMENT = SEGMENT_BYTES // 4
MEMBERS_PER_SEGMENT = 32 * 1636


class DataDirectory:
    """As root, programs run unprivileged, from a copy of the release tree that they can reach."""

    def __init__(self, root: Path) -> None:
        self.path = root / "data"
        self.dist_directory = DIST_DIRECTORY
        self.user = None
        if os.getuid() == 0:
            self.user = pwd.getpwnam("nobody").pw_uid
            self.dist_directory = root / "dist"
            ignore = shutil.ignore_patterns("lakeshared*", "include")
            shutil.copytree(DIST_DIRECTORY, self.dist_directory, ignore=ignore)
            os.chown(root, self.user, -1)

    def run_program(self, name: str, *arguments: object, input_text: str = "") -> None:
        result = subprocess.run(
            [self.dist_directory / "bin" / name, *map(str, arguments)],
            input=input_text,
            env={"PGDATA": str(self.path)},
            cwd=self.path.parent,
            user=self.user,
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            raise RuntimeError(f"{name} exited with {result.returncode}: {result.stderr}")

    def run_sql(self, database: str, sql: str) -> None:
        options = ["--single", "-F", "-j", "--exit_on_error=on"]
        self.run_program("postgres", *options, database, input_text=sql)

    def create_segment(self, directory: str, number: int) -> None:
        path = self.path / directory / f"{number:04X}"
        path.touch()
        os.truncate(path, SEGMENT_BYTES)
        os.chown(path, self.path.stat().st_uid, -1)

    def advance_counters(self, next_xid: int, next_multixact: int, next_member: int) -> None:
        """Freezes every database at the new counters. The directory must have no multixact."""
        next_xid -= SKIPPED_XID_COUNT
        for step in range(1, STEP_COUNT + 1):
            xid, multixact = (value * step // STEP_COUNT for value in [next_xid, next_multixact])
            member = next_member * step // STEP_COUNT
            self.create_segment("pg_xact", xid // XIDS_PER_SEGMENT)
            self.create_segment("pg_multixact/offsets", multixact // MULTIXACTS_PER_SEGMENT)
            self.create_segment("pg_multixact/members", member // MEMBERS_PER_SEGMENT)
            self.run_program(
                "pg_resetwal",
                *["-x", xid, "-m", f"{multixact},{multixact}", "-O", member, self.path],
            )
            for database in INITIAL_DATABASES:
                self.run_sql(database, "VACUUM FREEZE")


@contextmanager
def create_data_directory(superuser: str = "postgres") -> Iterator[DataDirectory]:
    with tempfile.TemporaryDirectory(prefix="lakeshared-import-") as root:
        directory = DataDirectory(Path(root))
        directory.run_program("initdb", "-U", superuser, "-E", "UTF8", "--locale=C", "--no-sync")
        # Single-user mode would otherwise assign the OIDs of built-in objects.
        directory.run_program("pg_resetwal", "-o", FIRST_USER_OID, directory.path)
        yield directory
