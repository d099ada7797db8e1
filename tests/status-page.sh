#!/usr/bin/env bash
# Drives the status page in Chromium, against real servers with 150 groups.
# Screenshots are left in target/status-page/; docs/images/status-page.png is a copy of held-up.png.
# needs: chromium fonts-inter nodejs npm
set -euo pipefail

tools=$PWD/target/browser
[ -d "$tools/node_modules/playwright-core" ] ||
    npm install --silent --prefix "$tools" playwright-core@1.65.2
NODE_PATH=$tools/node_modules CHROMIUM=$(command -v chromium) timeout 110 node tests/status-page.js
