#!/usr/bin/env bash
# After a power cut, the commands that `viewsync status` prints refill a cache group that was in memory from a file, while a buyer retries.
# needs: iproute2 redis-tools util-linux
set -euo pipefail
[ "${1:-}" = --prepared ] || exec tests/lib/private-network "$0" --prepared

PATH=$PWD/target/release:$PATH
dir=$(mktemp -d)
cd "$dir"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$dir"' EXIT
until_true() { timeout 60 bash -c "until $1; do sleep 0.1; done"; }

port=7000
echo operator-secret >operator.token
cat >fleet.toml <<EOT
cluster = "refill"
auth.operator_token_file = "operator.token"
groups.seats.roster = ["s0", "s1", "s2"]
groups.seats.durable = false
EOT
for n in 0 1 2; do
  echo "servers.s$n = { client = '127.0.0.1:$((port + n))', address = '127.0.0.1:$((port + 3 + n))', http = '127.0.0.1:$((port + 6 + n))' }"
done >>fleet.toml

start() {
  servers=()
  for n in 0 1 2; do
    viewsync-cache serve --name "s$n" 2>>"s$n.log" &
    servers+=($!)
  done
  until_true "viewsync $2 >>orders.log 2>&1"
  until_true "viewsync status 2>&1 | grep -Eq 'seats +$1 +[0-9]+ +3/3'"
}

start ok init
redis-cli -p $port SET seat:50000 ann | grep -qx OK
{ kill -STOP "${servers[@]}" && kill -KILL "${servers[@]}" && wait "${servers[@]}"; } 2>/dev/null || true
start halted 'force seats --yes'

redis-cli --no-raw -p $((port + 1)) -r -1 -i 0.001 SET seat:50000 bob NX GET >buyer.log &
until_true "grep -q HALTED buyer.log"
steps=$(viewsync status | grep '^halted seats' || true)
echo "$steps"
{ grep -Eo 'REFILL seats [0-9a-f-]+' <<<"$steps" | head -1 && seq 50000 | sed 's/.*/SET seat:& ann/'; } >FILE
redis-cli() { REDISCLI_AUTH=operator-secret command redis-cli -p $port "$@"; }
eval "$(grep -o 'redis-cli[^:]*<FILE' <<<"$steps")" | grep 'errors: 0, replies: 50001'
if grep -v HALTED buyer.log | grep -E 'nil|ann'; then echo "FAILED: a buyer was served too soon" >&2 && exit 1; fi
eval "$(grep -o 'redis-cli[^:]*RESUME.*' <<<"$steps")" | grep -x OK
until_true "grep -q ann buyer.log"
if grep nil buyer.log; then echo "FAILED: a seat was sold twice" >&2 && exit 1; fi
until_true "viewsync status >/dev/null"
echo ok
