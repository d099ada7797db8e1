#!/usr/bin/env bash
# A cache under the on-sale rolls to a build with the next format, back, and forward for good. Part 2 rolls from 0.2.0.
# needs: git iproute2 patch util-linux
# cores: 4
# minutes: 1.5
# parts: 2
set -euo pipefail
bin=${BIN:-target/release} dir=target/roll-${1:-1}
rm -rf "$dir"
roll() { "$bin/viewsync-onsale" roll "$@" "$dir" --rate 500 --operations 1; }

if [[ ${1:-1} == 1 ]]; then
  tests/upgrade/build-next
  roll target/next-format/debug/viewsync-cache
elif git cat-file -e 106a1f9c; then
  released=$(tests/upgrade/build-released)
  roll --program "$released/viewsync-cache" --format 6 "$bin/viewsync-cache"
else
  echo "This copy of the repository has no history to build 0.2.0 from."
fi
