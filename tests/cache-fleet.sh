#!/usr/bin/env bash
# A small fleet of cache servers with TLS starts with one `init`, and sells through a kill, a freeze and a roster edit.
# needs: iproute2 util-linux
set -euo pipefail

runs=$PWD/target/cache-fleet
rm -rf "$runs"
mkdir -p "$runs"
for buyers in event any; do
  target/release/viewsync-onsale fleet run "$runs/$buyers" --buyers $buyers --servers 24 --rates 400 --steady 1 --faults 2
done
