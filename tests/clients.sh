#!/usr/bin/env bash
# The Python and Go clients, installed as a user would: their own tests, and the inventory through 50 faults.
# needs: iproute2 nftables python3-venv tzdata util-linux
# parts: 2
# minutes: 3.5
set -euo pipefail

languages=(python go)
language=${languages[$1 - 1]}
deps=$PWD/target/clients/$language
VIEWSYNC=$(realpath "${BIN:-target/release}/viewsync")
export VIEWSYNC GO_INVENTORY=$deps/app/inventory PYTHONDONTWRITEBYTECODE=1 TZ=UTC
[ -d "$deps/venv" ] || python3 -m venv "$deps/venv"
"$deps/venv/bin/pip" install --quiet --disable-pip-version-check ./clients/python
python() { tests/lib/private-network "$deps/venv/bin/python" "$@"; }

if [ "$language" = python ]; then
  python tests/clients/test_values.py
  PYTHONHASHSEED=1 python tests/clients/shapes.py 1000
  python tests/clients/test_python.py
  python tests/clients/sale.py 50 python python python
else
  . tests/lib/go.sh "$deps/go"
  [ -z "$(gofmt -l clients/go)" ]
  rm -rf "$deps/app"
  cp -r clients/go/examples/inventory "$deps/app"
  go -C "$deps/app" mod init inventory
  go -C "$deps/app" mod edit -replace "viewsync=$PWD/clients/go"
  go -C "$deps/app" get viewsync
  go -C "$deps/app" build -buildvcs=false
  go -C clients/go test -c -o "$deps/test"
  tests/lib/private-network "$deps/test"
  python tests/clients/test_shops.py
  for seed in 1 2 3; do python tests/clients/values.py $seed; done
  python tests/clients/sale.py 50 go go go
  python tests/clients/sale.py 8 go python go
fi
