#!/usr/bin/env bash
# Writes the PostgreSQL 17 release tarball to the path in $1.
#
# The source is $POSTGRES_TARBALL if it is set, the source package `postgresql-17` of Debian 13 on
# a Debian machine, and the PostgreSQL project's download site elsewhere.
set -euo pipefail
output_path=$1
upstream_version=17.12
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

download_from_debian() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -E '/debian/?$' | sed -n 1p)
  mkdir -p "$work_directory/lists/partial" "$work_directory/cache"
  echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" \
    > "$work_directory/sources.list"
  local options=(
    -qq
    -o "Dir::Etc::sourcelist=$work_directory/sources.list"
    -o Dir::Etc::sourceparts=/dev/null
    -o "Dir::State::lists=$work_directory/lists"
    -o "Dir::Cache=$work_directory/cache"
    -o "APT::Sandbox::User=$(id -un)"
  )
  apt-get "${options[@]}" update
  (cd "$work_directory" && apt-get "${options[@]}" source --download-only postgresql-17)
  mv "$work_directory"/postgresql-17_*.orig.tar.* "$work_directory/tarball"
}

if [ -n "${POSTGRES_TARBALL:-}" ]; then
  cp "$POSTGRES_TARBALL" "$work_directory/tarball"
elif grep -qx 'ID=debian' /etc/os-release; then
  download_from_debian
else
  curl -fsSL -o "$work_directory/tarball" \
    "https://ftp.postgresql.org/pub/source/v$upstream_version/postgresql-$upstream_version.tar.bz2"
fi
mkdir -p "$(dirname "$output_path")"
mv "$work_directory/tarball" "$output_path"
