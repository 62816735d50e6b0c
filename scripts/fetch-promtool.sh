#!/usr/bin/env bash
# Unpacks promtool for the tests into build/promtool. Installing the package would start a server.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cd "$work_directory"
# Newer releases have a separate package.
package=prometheus
if apt-cache show promtool 2> /dev/null | grep -q '^Package:'; then
  package=promtool
fi
apt-get -qq -o "APT::Sandbox::User=$(id -un)" download "$package"
dpkg-deb --extract ./*.deb files
install -D files/usr/bin/promtool "$root/build/promtool"
