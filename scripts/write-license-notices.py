"""Writes the licenses of the crates that the release depends on to the path in argument 1."""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

LICENSE_FILE_PATTERN = re.compile(r"(LICEN[CS]E|COPYING|COPYRIGHT|NOTICE|UNLICENSE)")


def run_cargo(arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments.split()], text=True)


def group_crates_by_license_text() -> dict[str, list[str]]:
    tree = run_cargo(
        "tree -p lakeshared-cli -p lakeshared-extension --edges normal,no-proc-macro --prefix none"
    )
    linked_crates = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = json.loads(run_cargo("metadata --format-version 1 --filter-platform host-tuple"))
    crates_by_text = defaultdict(list)
    for package in metadata["packages"]:
        if (
            not package["source"]
            or (package["name"], f"v{package['version']}") not in linked_crates
        ):
            continue
        paths = sorted(Path(package["manifest_path"]).parent.rglob("*"))
        texts = [
            path.read_text(errors="replace").strip()
            for path in paths
            if LICENSE_FILE_PATTERN.match(path.name) and path.is_file()
        ]
        for text in texts or [f"The package has no license file. See {package['repository']}."]:
            crates_by_text[text].append("{name} {version} ({license})".format_map(package))
    return crates_by_text


if __name__ == "__main__":
    sections = [
        "\n".join(["=" * 80, *crates, "", text, ""])
        for text, crates in group_crates_by_license_text().items()
    ]
    Path(sys.argv[1]).write_text("\n".join(sections))
