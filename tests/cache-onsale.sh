#!/usr/bin/env bash
# A short on-sale, and a short history for Porcupine, while cache servers are killed, paused and cut off.
# It also needs Go 1.23 or later, which is newer than Debian 12 has.
# needs: iproute2 nftables util-linux
set -euo pipefail

runs=$PWD/target/cache-onsale
rm -rf "$runs"
mkdir -p "$runs"
go build -C crates/viewsync-onsale/porcupine -buildvcs=false -o "$runs/porcupine"

target/release/viewsync-onsale sale "$runs/sale" --faults 9 --operations 50000 --rate 3000
target/release/viewsync-onsale history "$runs/history" --faults 9 --operations 50000 --rate 3000
"$runs/porcupine" "$runs/history/history.jsonl"
