#!/usr/bin/env bash
# Builds the Rust programs of build/seeded-bugs/dist, from a copy of the source with the patches here.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
output_directory=$root/build/seeded-bugs
staging_directory=$output_directory/staging
cd "$root"
CARGO_TARGET_DIR=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR

rm -rf "$staging_directory"
mkdir -p "$staging_directory"
cp -a Cargo.toml Cargo.lock crates "$staging_directory"
for patch_path in faults/seeded_bugs/*.patch; do
  patch --silent --no-backup-if-mismatch -p1 -d "$staging_directory" < "$patch_path"
done
# Comparing by checksum keeps the modification time of each unchanged file.
rsync -rlp --checksum --delete "$staging_directory/" "$output_directory/source/"
rm -rf "$staging_directory"

cargo build --manifest-path "$output_directory/source/Cargo.toml" --profile seeded-bugs \
  --config 'profile.seeded-bugs.inherits="release"' --config profile.seeded-bugs.opt-level=1 \
  -p lakeshared-cli -p lakeshared-extension
