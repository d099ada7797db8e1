#!/usr/bin/env bash
# A short on-sale, and a short history for Porcupine, while cache servers are killed, paused and cut off.
# needs: iproute2 nftables util-linux python3-venv
# cores: 4
# minutes: 2.5
set -euo pipefail

. tests/lib/go.sh target/go-venv

runs=$PWD/target/cache-onsale
rm -rf "$runs"
mkdir -p "$runs"
go build -C crates/viewsync-onsale/porcupine -buildvcs=false -o "$runs/porcupine"

target/release/viewsync-onsale sale "$runs/sale" --answer-at committed --faults 9 --operations 50000 --rate 3000
target/release/viewsync-onsale history "$runs/history" --answer-at committed --faults 9 --operations 50000 --rate 3000
"$runs/porcupine" "$runs/history/history.jsonl"

# Keys that change owner inside a view, and groups that answer at stable, which is the default.
target/release/viewsync-onsale history "$runs/brief" --answer-at committed --brief --faults 30 --operations 30000 --rate 3000
"$runs/porcupine" "$runs/brief/history.jsonl"
target/release/viewsync-onsale history "$runs/stable" --answer-at stable --faults 9 --operations 50000 --rate 3000
"$runs/porcupine" "$runs/stable/history.jsonl"
target/release/viewsync-onsale sale "$runs/stable-sale" --answer-at stable --faults 9 --operations 50000 --rate 3000

# Keys that are overwritten once and then left alone, while servers join from donors that are behind.
for stage in committed stable; do
  cold=(--cold --answer-at "$stage" --faults 6 --operations 20000)
  target/release/viewsync-onsale sale "$runs/cold-sale-$stage" "${cold[@]}" --rate 1500
  target/release/viewsync-onsale history "$runs/cold-$stage" "${cold[@]}" --rate 3000
  "$runs/porcupine" "$runs/cold-$stage/history.jsonl"
done
