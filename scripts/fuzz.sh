#!/usr/bin/env bash
# Usage: scripts/fuzz.sh SECONDS [TARGET...]
# Runs each target, or those named, for SECONDS. FUZZ_JOBS targets run at a time.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=$1
shift
output_directory=$PWD/build/fuzz
target_directory=${CARGO_TARGET_DIR:-target}
mkdir -p "$output_directory"/{artifacts,logs}

export PATH=$PATH:$output_directory/tools/bin
command -v cargo-fuzz > /dev/null ||
  cargo install --locked --root "$output_directory/tools" cargo-fuzz@0.13.2

# Sanitizers need a nightly toolchain. The dev profile is optimized, and checks for overflow.
cargo fuzz build --fuzz-dir crates/tools/fuzz --dev --sanitizer none \
  --target-dir "$target_directory" fuzz_target
program=$(echo "$target_directory"/*/debug/fuzz_target)

run_target() {
  local log_path=$output_directory/logs/$1.log corpus_directory=$output_directory/corpus/$1
  if FUZZ_TARGET=$1 FUZZ_SEED_DIRECTORY=$corpus_directory "$program" "$corpus_directory" \
    -max_total_time="$seconds" -len_control=0 -timeout=60 -rss_limit_mb=4096 \
    -artifact_prefix="$output_directory/artifacts/$1-" 2> "$log_path"; then
    echo "$1: $(grep DONE "$log_path")"
  else
    echo "$1: FAILED, see $log_path"
    return 1
  fi
}
export -f run_target
export output_directory program seconds

[ $# -gt 0 ] || set -- $("$program" 2> /dev/null)
printf '%s\n' "$@" | xargs --max-procs "${FUZZ_JOBS:-$(nproc)}" -I{} bash -c 'run_target "$1"' - {}
