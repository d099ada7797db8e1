#!/usr/bin/env bash
# Plays one part of the scripts in tests/bugs. See tests/bugs/README.md.
# needs: e2fsprogs gcc git iproute2 nftables openssl python3-venv redis-tools rsync util-linux xfsprogs
# cores: 4
# minutes: 8
# parts: 10
set -euo pipefail
. tests/lib/go.sh "target/bugs-go-${1:-1}"
if git cat-file -e 106a1f9c; then
  OLD_BIN=$(tests/upgrade/build-released)
  export OLD_BIN
fi
find tests/bugs -mindepth 2 -type f -executable -printf '%P\n' | sort | split -n "r/${1:-1}/${2:-1}" |
  xargs tests/bugs/run target/release
