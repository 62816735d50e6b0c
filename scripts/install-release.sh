#!/usr/bin/env bash
# Usage: install-release.sh DIST_DIRECTORY OUTPUT_DIRECTORY
# Copies a built release tree, with the manual and the example configuration files.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
dist_directory=$1
output_directory=$2

# rsync renames each file into place, so running programs keep their old version.
copy_files() {
  rsync -rlp --chmod=go=u,go-w "$@"
}

mkdir -p "$output_directory/share/lakeshared"
copy_files "$dist_directory"/{bin,include,lib,share} "$output_directory"
copy_files "$root"/{CHANGELOG.md,README.md,docs,monitoring,systemd} \
  "$output_directory/share/lakeshared"
