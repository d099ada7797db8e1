#!/usr/bin/env bash
# A small fleet of cache servers with TLS starts with one `init`, and sells through a kill, a freeze and a roster edit.
# needs: iproute2 util-linux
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
