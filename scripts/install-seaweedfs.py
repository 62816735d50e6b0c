"""Installs SeaweedFS, the independent S3 server of the tests, from conda-forge into a directory."""

import asyncio
import os
import sys
from pathlib import Path

import rattler


async def install_seaweedfs(output_directory: Path) -> None:
    records = await rattler.solve(
        ["conda-forge"], ["seaweedfs ==4.18"], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, output_directory, show_progress=False)


if __name__ == "__main__":
    asyncio.run(install_seaweedfs(Path(sys.argv[1]).resolve()))
    # The library's native threads are still running, and can crash the interpreter's shutdown.
    os._exit(0)
