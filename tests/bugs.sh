#!/usr/bin/env bash
# Plays one part of the scripts in tests/bugs. See tests/bugs/README.md.
# needs: gcc iproute2 nftables openssl python3-venv redis-tools util-linux
# cores: 4
# minutes: 5
# parts: 10
set -euo pipefail
. tests/lib/go.sh "target/bugs-go-${1:-1}"
find tests/bugs -mindepth 2 -type f -executable -printf '%P\n' | sort | split -n "r/${1:-1}/${2:-1}" |
  xargs tests/bugs/run target/release
