#!/usr/bin/env bash
# Builds the extension in Debian 13's source package $1 for the tests, into build/$1: its `lib` and
# `share` directories, and its regression suite in `test`. $2 can name a tarball to use instead.
#
# It compiles against PostgreSQL's unpatched headers, so the library has the ABI of a stock build.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$root/build/$1
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

tarball=${2:-$work_directory/tarball}
[ -f "$tarball" ] || "$root/scripts/fetch-debian-source.sh" "$1" "$tarball"
mkdir "$work_directory/source"
tar -xf "$tarball" -C "$work_directory/source" --strip-components=1 --no-same-owner

# The release tree supplies the generated headers, and the tarball overwrites all others.
cp -r "$root/dist/include/server" "$work_directory/include"
tar -xf "$root/build/postgresql.tar" -C "$work_directory/include" --strip-components=3 \
  --no-same-owner --wildcards '*/src/include/*'

unset MAKEFLAGS MAKELEVEL MFLAGS
rm -rf "$output_directory"
make --silent -C "$work_directory/source" -j"$(nproc)" install OPTFLAGS= USE_PGXS=1 \
  PG_CONFIG="$root/dist/bin/pg_config" includedir_server="$work_directory/include" \
  pkglibdir="$output_directory/lib" datadir="$output_directory/share" \
  bindir="$output_directory/bin" docdir="$output_directory/doc"
suite_directory=$work_directory/source
[ -d "$suite_directory/expected" ] || suite_directory+=/test
cp -r "$suite_directory" "$output_directory/test"
