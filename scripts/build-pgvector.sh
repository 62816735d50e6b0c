#!/usr/bin/env bash
# Builds pgvector for the tests into build/pgvector: its `lib` and `share` directories, and its
# regression suite in `test`.
#
# It compiles against PostgreSQL's unpatched headers, so the library has the ABI of a stock build.
# The source is $PGVECTOR_TARBALL if it is set, and otherwise Debian 13's source package.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$root/build/pgvector
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

tarball=${PGVECTOR_TARBALL:-$work_directory/tarball}
[ -f "$tarball" ] || "$root/scripts/fetch-debian-source.sh" pgvector "$tarball"
mkdir "$work_directory/source"
tar -xf "$tarball" -C "$work_directory/source" --strip-components=1 --no-same-owner

# The release tree supplies the generated headers, and the tarball overwrites all others.
cp -r "$root/dist/include/server" "$work_directory/include"
tar -xf "$root/build/postgresql.tar" -C "$work_directory/include" --strip-components=3 \
  --no-same-owner --wildcards '*/src/include/*'

unset MAKEFLAGS MAKELEVEL MFLAGS
rm -rf "$output_directory"
make --silent -C "$work_directory/source" -j"$(nproc)" install OPTFLAGS= \
  PG_CONFIG="$root/dist/bin/pg_config" includedir_server="$work_directory/include" \
  pkglibdir="$output_directory/lib" datadir="$output_directory/share"
cp -r "$work_directory/source/test" "$output_directory/test"
