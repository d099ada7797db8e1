#!/usr/bin/env bash
# Model-checks the protocol at small sizes, and checks that removing any one of its rules breaks it. See spec/README.md.
# needs: spin gcc
# simulated: yes
set -euo pipefail
JOBS=$(nproc) exec spec/check quick
