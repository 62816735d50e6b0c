"""A PostgreSQL server with local storage and without the `lakeshared` library or extension.

By default it is a copy of the release tree without those files, whose hooks are then inactive.
LAKESHARED_STOCK_DIST names an unpatched installation to use in its place.
"""

import os
import pwd
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import DIST_DIRECTORY, reserve_port_range
from harness.suites import create_public_directory

STOCK_DIRECTORY = Path(os.environ.get("LAKESHARED_STOCK_DIST", DIST_DIRECTORY))
INITDB_OPTIONS = [
    "--username=postgres",
    "--auth=trust",
    "--no-sync",
    "--encoding=UTF8",
    "--locale=C",
    "--locale-provider=builtin",
    "--builtin-locale=C.UTF-8",
]
BASE_BACKUP_OPTIONS = [
    "--write-recovery-conf",
    "--create-slot",
    "--slot=standby",
    "--checkpoint=fast",
    "--no-sync",
]
SETTINGS = ["fsync=off", "wal_level=logical", "timezone=UTC", "unix_socket_directories="]


@contextmanager
def run_stock_server(*extra_settings: str, primary_dsn: str | None = None) -> Iterator[str]:
    """Yields the server's connection string. Each of `extra_settings` is NAME=VALUE.

    With `primary_dsn`, the server is a standby of that one, with the replication slot `standby`.
    """
    account = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
    with create_public_directory() as directory, reserve_port_range() as port:
        root, data_directory = directory / "installation", directory / "data"
        shutil.copytree(STOCK_DIRECTORY, root, ignore=shutil.ignore_patterns("lakeshared*"))
        data_directory.mkdir()
        if account:
            os.chown(data_directory, account.pw_uid, account.pw_gid)

        def run_server_program(name: str, *arguments: str) -> None:
            subprocess.run(
                [root / "bin" / name, f"--pgdata={data_directory}", *arguments],
                cwd=directory,
                user=account.pw_uid if account else None,
                stdout=subprocess.DEVNULL,
                check=True,
            )

        settings = [*SETTINGS, *extra_settings, "listen_addresses=127.0.0.1", f"port={port}"]
        if primary_dsn:
            data_directory.chmod(0o700)
            run_server_program("pg_basebackup", f"--dbname={primary_dsn}", *BASE_BACKUP_OPTIONS)
            with (data_directory / "postgresql.conf").open("a") as config_file:
                for name, _, value in (item.partition("=") for item in settings):
                    config_file.write(f"{name} = '{value}'\n")
        else:
            run_server_program("initdb", *INITDB_OPTIONS, *(f"--set={item}" for item in settings))
        run_server_program("pg_ctl", "start", f"--log={data_directory / 'server.log'}")
        try:
            yield f"host=127.0.0.1 port={port} user=postgres dbname=postgres"
        finally:
            run_server_program("pg_ctl", "stop", "--mode=immediate")
