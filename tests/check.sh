#!/usr/bin/env bash
# The short form of check/: sidecars and the cache under each kind of fault, judged from their clients' records.
# It runs its fleets in batches, which are dealt out to the parts.
# needs: iproute2 nftables python3 python3-venv util-linux
# cores: 4
# minutes: 3
# parts: 9
set -euo pipefail

# The parts share the clients that this installs.
flock target/check.lock check/run --help >/dev/null
check/run short --part "${1:-1}/${2:-1}"
