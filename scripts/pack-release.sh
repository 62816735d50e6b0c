#!/usr/bin/env bash
# Usage: pack-release.sh DIST_DIRECTORY OUTPUT_DIRECTORY
# Writes the release tarball and its checksum, and prints the tarball's path.
set -euo pipefail
dist_directory=$1
output_directory=$2
version=$("$dist_directory/bin/lakeshared" --version)
name=lakeshared-${version##* }-linux-$(uname -m)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

install -d -m 755 "$work_directory/$name"
"$(dirname "$0")/install-release.sh" "$dist_directory" "$work_directory/$name"
mkdir -p "$output_directory"
tar -czf "$output_directory/$name.tar.gz" --sort=name --owner=0 --group=0 --numeric-owner \
  -C "$work_directory" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" > "$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
