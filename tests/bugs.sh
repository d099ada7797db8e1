#!/usr/bin/env bash
# Plays one part of the scripts in tests/bugs, but for the soaks. See tests/bugs/README.md.
# needs: default-jdk-headless e2fsprogs gcc git iproute2 maven nftables openssl python3-venv redis-server redis-tools rsync tzdata util-linux xfsprogs
# build: tests/bugs/prepare
# cores: 8
# minutes: 5
# parts: 8
set -euo pipefail
. tests/lib/go.sh target/rig/go
if git cat-file -e acb43d2d; then
  OLD_BIN=$(tests/upgrade/build-released)
  LAST_BIN=$(tests/upgrade/build-released 73ef9f96)
  export OLD_BIN LAST_BIN
fi
exec tests/bugs/run "${3:---no-soaks}" --part "${1:-1}/${2:-1}"
