#!/usr/bin/env bash
# A cache under the on-sale rolls to a build with the next format, back, and forward for good.
# needs: iproute2 patch util-linux
# cores: 4
# minutes: 1.5
set -euo pipefail

tests/upgrade/build-next
rm -rf target/roll
"${BIN:-target/release}/viewsync-onsale" roll target/next-format/debug/viewsync-cache target/roll --rate 500 --operations 1
