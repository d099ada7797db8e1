#!/usr/bin/env bash
# Shows that the checks can fail: applies each patch here to a scratch copy of the cache, and expects
# Porcupine to reject the history that results. Run from the repository's root; takes a few minutes.
set -euo pipefail

here=$PWD/crates/viewsync-onsale
scratch=$PWD/target/sabotage
mkdir -p "$scratch"
cargo build -q --release -p viewsync-onsale
go build -C "$here/porcupine" -buildvcs=false -o "$scratch/porcupine"

for patch in "$here"/sabotage/*.patch; do
  name=$(basename "$patch" .patch)
  rm -rf "${scratch:?}/$name" "$scratch"/{crates,examples}
  cp -r Cargo.toml Cargo.lock crates examples "$scratch"
  patch -s -d "$scratch" -p1 <"$patch"
  (cd "$scratch" && cargo build -q --release -p viewsync-cache --target-dir target)
  read -ra faults < <(sed -n 's/^Faults: //p' "$patch")
  target/release/viewsync-onsale history "$scratch/$name" "${faults[@]}" --answer-at committed --operations 0 \
    --program "$scratch/target/release/viewsync-cache"
  status=0
  "$scratch/porcupine" "$scratch/$name/history.jsonl" || status=$?
  [ $status = 1 ] || { echo "FAILED: Porcupine did not catch $name" >&2; exit 1; }
  echo "caught: $name"
done
