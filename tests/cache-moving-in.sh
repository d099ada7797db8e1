#!/usr/bin/env bash
# Keys come in from a real Redis and go back, and the commands of docs/moving-in.md answer as it says. REDIS_SERVER may be set.
# needs: iproute2 python3 redis-server redis-tools util-linux
set -euo pipefail

for script in tests/cache-moving-in/[a-z]*.py; do
  PYTHONPATH=tests python3 -B "$script" "${BIN:-target/release}"
done
