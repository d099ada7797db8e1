#!/usr/bin/env bash
# Expected failures with real processes: each asserts a promise that is still broken. See tests/known-issues/README.md.
# needs: iproute2 nftables openssl python3 redis-tools util-linux
# cores: 4
# minutes: 2
set -euo pipefail
exec tests/known-issues/run target/release
