#!/usr/bin/env bash
# Drives the status page in Chromium, against real sidecars with 150 groups, and then against caches.
# Screenshots are left in target/status-page/; docs/images/status-page.png is a copy of cache.png.
# needs: chromium fonts-inter iproute2 python3-venv util-linux
set -euo pipefail

# Playwright's wheel brings its own Node. Debian's npm cannot be installed beside other Node builds.
venv=$PWD/target/browser-venv
if [ "${1:-}" != --prepared ]; then
  [ -x "$venv/bin/python" ] || python3 -m venv "$venv"
  "$venv/bin/pip" install --quiet --disable-pip-version-check playwright==1.65.2
  exec tests/lib/private-network "$0" --prepared
fi
driver=$(echo "$venv"/lib/python*/site-packages/playwright/driver)

PLAYWRIGHT=$driver/package CHROMIUM=$(command -v chromium) timeout 170 "$driver/node" tests/status-page.js
