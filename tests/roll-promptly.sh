#!/usr/bin/env bash
# Both parts of roll.sh, in which no request may wait for a second. That judges speed, so it needs a quiet machine.
# needs: git iproute2 patch redis-tools util-linux
# build: tests/upgrade/build-next
# soak: yes
# cores: 4
# minutes: 1
# parts: 2
TIMEOUT_MS=1000 exec tests/roll.sh "${1:-1}"
