#!/usr/bin/env bash
# A small fleet of cache servers with TLS starts with one `init`, and sells through a kill, a freeze and a roster edit.
# needs: iproute2 util-linux
# cores: 4
# minutes: 2.5
set -euo pipefail

runs=$PWD/target/cache-fleet
rm -rf "$runs"
mkdir -p "$runs"
for buyers in owner event any; do
  target/release/viewsync-onsale fleet run "$runs/$buyers" --buyers $buyers --servers 24 --rates 400 --steady 1 --faults 2
done

# No buyer is misled by an overload. How much of it is answered depends on the machine, and is not judged here.
target/release/viewsync-onsale fleet run "$runs/overload" --buyers owner --servers 3 --rates 400 --steady 1 --faults 0 \
  --overload 200000 --overload-for 3 --deadline 100

# The steps for many machines, with the bare servers that the cache is compared with there.
unshare --user --map-root-user --net --pid --fork --mount-proc bash -euc '
  ip link set lo up
  fleet() { target/release/viewsync-onsale fleet "$@"; }
  fleet write "$0" --floor 100 --servers 24 --rates 400 --steady 1 --faults 0 --claims 20 --busiest 33
  start=$(($(date +%s) + 2))
  fleet serve "$0" --index 0 --start $start &
  fleet buy "$0" --start $start
  fleet judge "$0"' "$runs/floor"
