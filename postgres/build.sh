#!/usr/bin/env bash
# Builds PostgreSQL 17 with postgres/patches/ in build/postgres and installs it into dist/.
#
# A rerun recompiles only the files that a changed patch affects.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
tarball=$root/build/postgresql.tar
staging_directory=$root/build/postgres-patched
build_directory=$root/build/postgres
log_path=$root/build/postgres.log

[ -f "$tarball" ] || "$root/postgres/fetch-source.sh" "$tarball"

rm -rf "$staging_directory"
mkdir -p "$staging_directory" "$build_directory"
tar -xf "$tarball" -C "$staging_directory" --strip-components=1 --no-same-owner
shopt -s nullglob
for patch_path in "$root"/postgres/patches/*.patch; do
  patch --silent --no-backup-if-mismatch -p1 -d "$staging_directory" < "$patch_path"
done
# Comparing by checksum keeps the modification time of each unchanged file.
rsync -rlp --checksum "$staging_directory/" "$build_directory/"
rm -rf "$staging_directory"

run_logged() {
  "$@" >> "$log_path" 2>&1 || { tail -n 40 "$log_path" >&2; exit 1; }
}

echo "Building PostgreSQL (log: $log_path)"
: > "$log_path"
cd "$build_directory"
unset MAKEFLAGS MAKELEVEL MFLAGS
if [ ! -f config.status ]; then
  # The prefix is nominal. Programs find their files, and libpq, relative to their own location.
  run_logged ./configure --prefix=/opt/postgresql --enable-depend --disable-rpath \
    --with-icu --with-lz4 --with-zstd --with-ssl=openssl --with-uuid=e2fs --with-libxml \
    --with-libxslt \
    LDFLAGS="-Wl,-rpath,'\$\$ORIGIN/../lib'"
fi
run_logged make -j"$(nproc)" world-bin
run_logged make -j"$(nproc)" install-world-bin DESTDIR="$root/build/postgres-install"
mkdir -p "$root/dist"
rsync -rlp --checksum "$root/build/postgres-install/opt/postgresql/" "$root/dist/"
