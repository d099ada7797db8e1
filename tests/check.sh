#!/usr/bin/env bash
# The short form of check/: sidecars and the cache under each kind of fault, judged from their clients' records.
# needs: iproute2 nftables python3 python3-venv util-linux
set -euo pipefail
check/run short
