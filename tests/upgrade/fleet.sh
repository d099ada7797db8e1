# shellcheck shell=bash
# . tests/upgrade/fleet.sh DIR   Enters DIR, made anew, with the file of four servers that have TLS and tokens.
# Use it in a private network.
root=$PWD bin=$(realpath "${BIN:-target/release}")
declare -A pids
set -E
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
trap 'echo "${BASH_SOURCE[0]}:$LINENO failed, from line ${BASH_LINENO[*]}: see $PWD" >&2' ERR

new_fleet() {
  rm -rf "${root:?}/$1"
  mkdir -p "$root/$1"
  cd "$root/$1" || exit
  local port=0
  {
    echo 'cluster = "tidewell"'
    echo 'tls.dir = "certs"'
    echo 'auth = { client_token_file = "client.token", operator_token_file = "operator.token" }'
    for it in a b c d; do
      echo "servers.$it = { address = '127.0.0.1:710$((++port))', client = '127.0.0.1:700$port', http = '127.0.0.1:910$port' }"
    done
  } >fleet.toml
  "${old:-$bin}/viewsync" certs >/dev/null
}

eventually() {
  for _ in {1..300}; do
    if "$@" >last.txt 2>&1; then return; fi
    sleep 0.2
  done
  "$@"
}

# start PROGRAM [SERVER]
start() {
  for it in ${2:-a b c d}; do
    "$1" serve --name "$it" --data-dir "$it" 2>>"$it.log" &
    pids[$it]=$!
  done
}
stop() {
  for it; do kill "${pids[$it]}"; done
  for it; do wait "${pids[$it]}"; done
}
crash() {
  for it; do kill -STOP "${pids[$it]}"; done
  for it; do kill -KILL "${pids[$it]}"; done
  for it; do wait "${pids[$it]}" 2>/dev/null || true; done
}

client() { REDISCLI_AUTH=$(cat client.token) redis-cli --tls --cacert certs/ca.pem -p "$@"; }
operator() { REDISCLI_AUTH=$(cat operator.token) redis-cli --tls --cacert certs/ca.pem --user operator -p 7003 "$@"; }
status() { "$bin/viewsync" status "$@" || true; }
offers_force() { [ "$(status --json | grep -c '"viewsync force ')" = "$1" ]; }
all_answer() { for port in 700{1..4}; do client $port PING || return; done; }
has_primary() { [[ $(status --json "$1") == *'"has_primary": true'* ]]; }
has_format() { [ "$(status --json | grep -oE '"format": [0-9]+' | sort -u)" = "\"format\": $1" ]; }
halts() { status | grep -oE 'REFILL [^ ]+ [0-9]+-[0-9a-f]+' | sort -u >halts.txt && [ "$(wc -l <halts.txt)" = "$1" ]; }
resumes() { [ "$(operator RESUME "$1" EPOCH "$2")" = OK ]; }
resume_halts() { while read -r _ group epoch; do resumes "$group" "$epoch"; done <halts.txt; }

# refuses WORDS COMMAND...
refuses() { ! timeout 20 "${@:2}" >last.txt 2>&1 && grep -qF -- "$1" last.txt; }
fingerprint() { find "$@" -type f -printf '%p %i %T@\n' -exec sha256sum {} + | sort; }
migrate() { for it in ${2:-a b c d}; do "$bin/viewsync-cache" migrate --name "$it" --data-dir "$it" "$1"; done >migrated.txt; }
use_format() {
  sed -i "/^format = /d; 1a format = $1" fleet.toml
  "${2:-$bin}/viewsync" reload >last.txt
}
# accept_loss GROUPS   So many need an order, and then halt.
accept_loss() {
  eventually offers_force "$1"
  "$bin/viewsync" force --all --yes >last.txt
  eventually halts "$1"
  resume_halts
}

# sample_fleet [LINE]   Adds the groups of the samples.
sample_fleet() {
  sed -i "1a ${1:-#}" fleet.toml
  cat >>fleet.toml <<'END'
groups.logged = { roster = ["a", "b", "c"], app.prefix = "logged:" }
groups.saved = { roster = ["a", "b", "c"], app.prefix = "saved:", durable = false }
END
}

write_keys() {
  for key in {logged,saved}:$1; do
    client 7001 >/dev/null <<END
SET $key:string ann
SET $key:held bob PXAT 32503680000000
INCRBY $key:count 7
HSET $key:hash seat A1
SADD $key:set A2
ZADD $key:sorted 1.5 A3
RPUSH $key:list A4 A5
LPOP $key:list
SET $key:gone x
DEL $key:gone
END
  done
}

write_stream() {
  printf '%s\n' "XADD logged:$1:stream 1-1 seat A6" "XGROUP CREATE logged:$1:stream mail 0" \
    "XREADGROUP GROUP mail ann STREAMS logged:$1:stream >" | client 7001 >/dev/null
}
has_stream() { [ "$(client 7004 XREADGROUP GROUP mail ann STREAMS "$1:stream" 0 | xargs)" = "$1:stream 1-1 seat A6" ]; }

has_keys() {
  for key; do
    found=$(printf '%s\n' "MGET $key:string $key:held $key:count" "PEXPIRETIME $key:held" "HGETALL $key:hash" "SMEMBERS $key:set" \
      "ZSCORE $key:sorted A3" "LRANGE $key:list 0 -1" "EXISTS $key:gone" | client 7004 | xargs)
    [ "$found" = "ann bob 7 32503680000000 seat A1 A2 1.5 A5 0" ] || { echo "$key has $found" >&2 && return 1; }
  done
}

counts_as_unchanged() {
  eventually "$bin/viewsync" status
  [[ $("$bin/viewsync" check) == *"no group will change"* ]]
  "$bin/viewsync" reload >last.txt
  if grep -E 'cannot read|could not be read|aside' ./?.log; then false; fi
}

# CHANGELOG.md's steps, for the stopped cache that tests/upgrade/from-0.1.0 makes.
upgrade_cache_of_first_release() {
  sha256sum ./?/known-*.json >lists.sha256
  start "$bin/viewsync-cache"
  eventually offers_force 3
  "$bin/viewsync" force --all --yes >last.txt
  eventually halts 2
  [[ $(client 7001 SET seat:1 bob NX) == HALTED* && $(client 7001 SET session:1 x) == OK ]]
  { cat halts.txt; printf 'SET seat:%s ann\n' {1..100}; } | operator --pipe >last.txt
  resume_halts
  counts_as_unchanged
  sha256sum --quiet --check lists.sha256

  # That was the last stop to lose anything.
  stop a b c d
  start "$bin/viewsync-cache"
  eventually "$bin/viewsync" status
  [ "$(printf 'GET seat:%s\n' {1..100} | client 7004 | grep -c ann)" = 100 ]
  stop a b c d
}

new_fleet "$1"
