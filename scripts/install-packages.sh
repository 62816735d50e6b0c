#!/usr/bin/env bash
# Installs the missing Debian packages that the build needs, or names them if it cannot.
# With --test, it adds the clients and tools that the tests run.
set -euo pipefail
packages=(
  bison build-essential bzip2 ca-certificates curl flex libclang-dev libicu-dev liblz4-dev
  libreadline-dev libssl-dev libxml2-dev libxslt1-dev libzstd-dev patch perl pkg-config
  python3-venv rsync uuid-dev zlib1g-dev
)
if [ "${1:-}" = --test ]; then
  packages+=(e2fsprogs iproute2 mount util-linux libpostgresql-jdbc-java locales-all)
  command -v javac > /dev/null || packages+=(default-jdk-headless)
  # Debian's npm conflicts with Node.js from other repositories, which includes its own.
  command -v npm > /dev/null || packages+=(nodejs npm)
fi

if ! command -v cargo > /dev/null; then
  echo "cargo is not on PATH. Install Rust 1.95 or later, for example with rustup." >&2
  exit 1
fi
if ! command -v dpkg-query > /dev/null; then
  echo "The build needs this system's equivalents of these Debian packages: ${packages[*]}"
  exit 0
fi
if grep -qx 'ID=debian' /etc/os-release; then
  packages+=(debian-archive-keyring)
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2> /dev/null)" != installed ]; then
    missing_packages+=("$package")
  fi
done
[ ${#missing_packages[@]} -gt 0 ] || exit 0

if [ "$(id -u)" -ne 0 ]; then
  echo "Build packages are missing. Run: sudo apt-get install ${missing_packages[*]}" >&2
  exit 1
fi
echo "Installing ${missing_packages[*]}"
# An unrelated repository that fails to update must not stop the installation.
apt-get update -qq || true
DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing_packages[@]}" > /dev/null
