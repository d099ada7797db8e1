#!/usr/bin/env bash
# Model-checks restarts at small sizes, and checks that each planted mistake is caught. See spec/README.md.
# simulated: yes
set -euo pipefail
exec cargo run --quiet --locked -p viewsync-restarts -- quick
