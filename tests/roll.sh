#!/usr/bin/env bash
# A cache under the on-sale rolls to a build with the next format, back, and forward for good. Part 2 rolls from the last
# release, and then follows the other steps of docs/upgrades.md. Set OLD_BIN if you have that release's programs.
# needs: git iproute2 patch redis-tools util-linux
# build: tests/upgrade/build-next
# cores: 4
# minutes: 1
# parts: 2
set -euo pipefail
bin=${BIN:-target/release} dir=target/roll-${1:-1}${TIMEOUT_MS:+-promptly}
rm -rf "$dir"
roll() { "$bin/viewsync-onsale" roll "$@" "$dir" --rate 500 --operations 1 ${TIMEOUT_MS:+--timeout-ms "$TIMEOUT_MS"}; }

if [[ ${1:-1} == 1 ]]; then
  mkdir -p target
  flock target/next-format.lock tests/upgrade/build-next
  roll target/next-format/debug/viewsync-cache
elif [[ -v OLD_BIN ]] || git cat-file -e acb43d2d; then
  released=${OLD_BIN:-$(tests/upgrade/build-released)}
  roll --program "$released/viewsync-cache" --format 7 "$bin/viewsync-cache"
  tests/lib/private-network tests/upgrade/from-0.3.0 "$released"
else
  echo "This copy of the repository has no history to build 0.3.0 from."
fi
