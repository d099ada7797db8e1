#!/usr/bin/env bash
# Random inline lines, odd framings and odd numbers have the same effect on the cache as on Redis, or are refused.
# needs: iproute2 python3 redis-server util-linux
# minutes: 10
set -euo pipefail

unshare --map-root-user --net --pid --kill-child \
    sh -c 'ip link set lo up && exec python3 tests/cache-like-redis/compare.py "$@"' sh "${BIN:-target/release}" "$@"
