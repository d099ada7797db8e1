#!/usr/bin/env bash
# The engine gives the same replies as a real Redis to random commands. COMMANDS, SEED and REDIS_SERVER may be set.
# needs: redis-server
set -euo pipefail

scratch=$(mktemp -d)
export SCRATCH_REDIS_SOCKET=$scratch/socket COMMANDS=${COMMANDS:-100000} SEED=${SEED:-1}
LC_ALL=C "${REDIS_SERVER:-redis-server}" --port 0 --unixsocket "$SCRATCH_REDIS_SOCKET" --dir "$scratch" --save '' --databases 1 >"$scratch/log" &
trap 'kill $!; wait; rm -r "$scratch"' EXIT
timeout 30 sh -c "until grep -qi 'ready to accept' '$scratch/log'; do sleep 0.1; done"

cargo test -q --locked -p viewsync-engine --test engine -- --ignored --nocapture beside_redis
