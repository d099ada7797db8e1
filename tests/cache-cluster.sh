#!/usr/bin/env bash
# The cluster port shows owners, redirects and refuses listings as documented. cache-libraries.sh tries stock clients on it.
# needs: iproute2 python3 redis-tools util-linux
set -euo pipefail

PYTHONPATH=tests python3 -B tests/cache-cluster/port.py "${BIN:-target/release}"
