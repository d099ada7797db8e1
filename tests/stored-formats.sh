#!/usr/bin/env bash
# A real cache opens the data directories of every release. Users have such files, so never make a released sample anew.
# needs: iproute2 redis-tools util-linux
# minutes: 0.3
set -euo pipefail
[ "${1:-}" = inside ] || exec tests/lib/private-network "$0" inside
. tests/upgrade/fleet.sh target/stored-formats/0.1.0

tar --extract --file "$root/tests/upgrade/samples/0.1.0.tar.gz"
upgrade_cache_of_first_release

for sample in "$root"/tests/upgrade/samples/format-*.tar.gz; do
  new_fleet "target/stored-formats/$(basename "$sample" .tar.gz)"
  tar --extract --file "$sample"
  start "$bin/viewsync-cache"
  # From format 7 on, unpacked files give themselves away as copies. They have their states, and no votes.
  if [[ $sample != */format-6.tar.gz ]]; then
    eventually offers_force 2
    "$bin/viewsync" force --all --yes >last.txt
    eventually halts 2
    resume_halts
  fi
  counts_as_unchanged
  for key in {logged,saved}:{early,late}; do
    found=$(printf '%s\n' "MGET $key:string $key:held $key:count" "PEXPIRETIME $key:held" "HGETALL $key:hash" "SMEMBERS $key:set" \
      "ZSCORE $key:sorted A3" "LRANGE $key:list 0 -1" "EXISTS $key:gone" | client 7004 | xargs)
    [ "$found" = "ann bob 7 32503680000000 seat A1 A2 1.5 A5 0" ] || { echo "$sample: $key has $found" && false; }
  done
  stop a b c d
done
