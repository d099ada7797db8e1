#!/usr/bin/env bash
# The example checkout, and a history of scripts and transactions for Porcupine, while owners are killed, paused and cut off.
# needs: iproute2 nftables util-linux python3-venv
# parts: 2
# cores: 4
# minutes: 1.5
set -euo pipefail

stages=(stable committed)
stage=${stages[$1 - 1]}
runs=$PWD/target/cache-checkout/$stage
rm -rf "$runs"
mkdir -p "$runs"
. tests/lib/go.sh "$runs-go"
go build -C crates/viewsync-onsale/porcupine -buildvcs=false -o "$runs/porcupine"
onsale() { "${BIN:-target/release}/viewsync-onsale" "$@" --answer-at "$stage"; }

onsale checkout "$runs/checkout" --faults 9 --operations 15000 --rate 1000
onsale history "$runs/history" --atomic --faults 9 --operations 50000 --rate 3000
"$runs/porcupine" "$runs/history/history.jsonl"

# At committed, these change the owner inside a view.
onsale checkout "$runs/brief-checkout" --brief --faults 20 --operations 5000 --rate 1000
onsale history "$runs/brief" --atomic --brief --faults 20 --operations 20000 --rate 3000
"$runs/porcupine" "$runs/brief/history.jsonl"
