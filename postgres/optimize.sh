#!/usr/bin/env bash
# Builds the server of build/postgres again, with profile-guided and link-time optimization, as
# build/postgres-optimized. See journal/optimized-server.md.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
log_path=$root/build/postgres-optimized.log
# The server refuses to run as root, and another account may be unable to reach the repository.
work_directory=$(mktemp -d)
installation=$work_directory/installation
run_directory=$work_directory/run
account=()
[ "$(id -u)" != 0 ] || account=(setpriv --reuid=nobody --regid="$(id -g nobody)" --clear-groups)

run_logged() {
  "$@" >> "$log_path" 2>&1 || { tail -n 40 "$log_path" >&2; exit 1; }
}

run_program() {
  "${account[@]}" env -i PATH="$installation/bin:$PATH" PGDATA="$run_directory/data" \
    PGHOST="$run_directory" PGDATABASE=postgres PGCTLTIMEOUT=600 "$@"
}

build_server() {
  find source/src/{backend,common,port} \( -name '*.[oa]' -o -name objfiles.txt \) -delete
  for directory in port common backend; do
    run_logged make -j"$(nproc)" -C "source/src/$directory" AR=gcc-ar COPT="$*"
  done
}

clean_up() {
  [ ! -f "$run_directory/data/postmaster.pid" ] || run_program pg_ctl stop --mode=immediate || true
  rm -rf "$work_directory"
}

trap clean_up EXIT
echo "Optimizing PostgreSQL (log: $log_path)"
: > "$log_path"
unset MAKEFLAGS MAKELEVEL MFLAGS
cd "$work_directory"
rsync -a --exclude=/doc --exclude=/contrib --exclude=/src/bin --exclude=/src/test "$root/build/postgres/" source/
rsync -a --exclude=/include "$root/build/postgres-install/opt/postgresql/" "$installation/"

build_server -fprofile-generate="$run_directory/profile"
install source/src/backend/postgres "$installation/bin/"
chmod a+rx . && chmod -R a+rX "$installation"
install -d -m 700 ${account:+-o nobody} "$run_directory"
run_logged run_program initdb --no-sync --encoding=UTF8 --locale-provider=builtin --builtin-locale=C.UTF-8 \
  -c listen_addresses= -c unix_socket_directories="$run_directory" \
  -c fsync=off -c full_page_writes=off -c wal_level=logical -c shared_buffers=16MB
run_logged run_program pg_ctl start
run_logged run_program pgbench --initialize --scale=3
run_logged run_program psql --no-psqlrc --set=ON_ERROR_STOP=1 < "$root/postgres/training/queries.sql"
for protocol in prepared extended simple; do
  run_logged run_program pgbench --protocol=$protocol --client=4 --transactions=1500 \
    --builtin=tpcb-like --file=- < "$root/postgres/training/transaction.sql"
done
run_logged run_program pg_ctl stop

# Code that the training does not run keeps its ordinary optimization. The alignment lets the writer
# move the code into huge pages.
build_server -fprofile-use="$run_directory/profile" -fprofile-partial-training -fprofile-correction \
  -Wno-missing-profile -flto="$(nproc)" -Wl,-z,separate-code,-z,max-page-size=$((2 << 20))
install source/src/backend/postgres "$root/build/postgres-optimized"
