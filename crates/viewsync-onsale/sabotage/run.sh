#!/usr/bin/env bash
# Shows that the checks can fail: applies each patch here, or those named, to a scratch copy of the cache, and expects
# Porcupine to reject the history that results. Run from the repository's root; takes a few minutes for each.
set -euo pipefail

here=$PWD/crates/viewsync-onsale
scratch=$PWD/target/sabotage
mkdir -p "$scratch"
cargo build -q -p viewsync-onsale
go build -C "$here/porcupine" -buildvcs=false -o "$scratch/porcupine"
rm -rf "$scratch"/{crates,examples,spec}
cp -r Cargo.toml Cargo.lock crates examples spec target/debug/viewsync-onsale "$scratch"

(($#)) || set -- "$here"/sabotage/*.patch
missed=
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  rm -rf "${scratch:?}/$name"
  patch -s -d "$scratch" -p1 <"$patch"
  (cd "$scratch" && cargo build -q -p viewsync-cache --target-dir target)
  patch -s -d "$scratch" -p1 --reverse <"$patch"
  read -ra options < <(sed -n 's/^Options: //p' "$patch")
  # A group may notice the mistake and halt, which fails the run. Its history must still be rejected.
  "$scratch/viewsync-onsale" history "$scratch/$name" "${options[@]}" --answer-at committed --operations 0 --rate 3000 \
    --program "$scratch/target/debug/viewsync-cache" || true
  status=0
  "$scratch/porcupine" "$scratch/$name/history.jsonl" || status=$?
  if [ $status = 1 ]; then echo "caught: $name"; else missed+=" $name"; fi
done
[ -z "$missed" ] || { echo "FAILED: Porcupine did not catch$missed" >&2; exit 1; }
