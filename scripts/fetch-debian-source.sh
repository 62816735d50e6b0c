#!/usr/bin/env bash
# Writes the upstream tarball of the Debian 13 source package $1 to the path in $2.
#
# It uses this machine's Debian mirror with private package lists, so it needs no privileges.
set -euo pipefail
package=$1
output_path=$2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# shellcheck disable=SC2016
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -E '/debian/?$' | sed -n 1p)
mkdir -p "$work_directory/lists/partial" "$work_directory/cache"
echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" \
  > "$work_directory/sources.list"
options=(
  -qq
  -o "Dir::Etc::sourcelist=$work_directory/sources.list"
  -o Dir::Etc::sourceparts=/dev/null
  -o "Dir::State::lists=$work_directory/lists"
  -o "Dir::Cache=$work_directory/cache"
  -o "APT::Sandbox::User=$(id -un)"
)
apt-get "${options[@]}" update
(cd "$work_directory" && apt-get "${options[@]}" source --download-only "$package")
mv "$work_directory/$package"_*.orig.tar.* "$output_path"
