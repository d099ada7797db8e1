#!/usr/bin/env bash
# The on-sale with all six servers on one core, which they share with busy loops.
# Run from the repository's root, after a release build: starve.sh DIR CORE LOOPS [NICE]
# The harness runs wherever this script does, so use taskset to keep it off that core, or to put it there.
set -euo pipefail

dir=$1 core=$2 loops=$3 nice=${4:-0}
programs=$(realpath "${PROGRAMS:-target/release}")
mkdir -p "$dir"
printf '#!/bin/sh\nexec taskset -c %s nice -n %s %q "$@"\n' "$core" "$nice" "$programs/viewsync-cache" >"$dir/starved-cache"
chmod +x "$dir/starved-cache"

trap 'jobs -p | xargs -r kill' EXIT
for _ in $(seq "$loops"); do
    taskset -c "$core" timeout 900 sh -c 'while :; do :; done' &
done
"$programs/viewsync-onsale" sale "$dir/sale" --faults 20 --operations 400000 --program "$dir/starved-cache"
