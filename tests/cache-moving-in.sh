#!/usr/bin/env bash
# Keys come in from a real Redis and go back, its operators' commands and exporter work, and docs/moving-in.md is true.
# REDIS_SERVER may be set.
# needs: iproute2 prometheus-redis-exporter python3 redis-server redis-tools util-linux
set -euo pipefail

for script in tests/cache-moving-in/*.py; do
  PYTHONPATH=tests python3 -B "$script" "${BIN:-target/release}"
done
