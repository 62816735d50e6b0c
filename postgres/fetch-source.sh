#!/usr/bin/env bash
# Writes the PostgreSQL 17 release tarball to the path in $1.
#
# The source is $POSTGRES_TARBALL if it is set, the source package `postgresql-17` of Debian 13 on
# a Debian machine, and the PostgreSQL project's download site elsewhere. Whatever the source, its
# checksum must be in postgres/checksums.txt.
set -euo pipefail
output_path=$1
checksums_path=$(dirname "$0")/checksums.txt
read -r _ upstream_version < <(tail -n 1 "$checksums_path")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

if [ -n "${POSTGRES_TARBALL:-}" ]; then
  cp "$POSTGRES_TARBALL" "$work_directory/tarball"
elif grep -qx 'ID=debian' /etc/os-release; then
  "$(dirname "$0")/../scripts/fetch-debian-source.sh" postgresql-17 "$work_directory/tarball"
else
  curl -fsSL -o "$work_directory/tarball" \
    "https://ftp.postgresql.org/pub/source/v$upstream_version/postgresql-$upstream_version.tar.bz2"
fi
read -r checksum _ < <(sha256sum "$work_directory/tarball")
if ! grep -q "^$checksum " "$checksums_path"; then
  echo "The PostgreSQL source has the SHA-256 checksum $checksum, which is not in" \
    "postgres/checksums.txt. Set POSTGRES_TARBALL to postgresql-$upstream_version.tar.bz2, or" \
    "accept the new version as CONTRIBUTING.md describes." >&2
  exit 1
fi
mkdir -p "$(dirname "$output_path")"
mv "$work_directory/tarball" "$output_path"
