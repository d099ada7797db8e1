#!/usr/bin/env bash
# Three cache servers, asked in turn, give the same replies as a real Redis to the engine's random commands.
# COMMANDS, SEED and REDIS_SERVER may be set.
# needs: iproute2 redis-server redis-tools util-linux
# minutes: 10
set -euo pipefail
[ "${1:-}" = --prepared ] || exec tests/lib/private-network "$0" --prepared

. tests/lib/cache.sh target/cache-beside-redis
start_caches
SCRATCH_CACHE_PORTS='7000 7001 7002' COMMANDS=${COMMANDS:-50000} tests/engine-beside-redis.sh
