#!/usr/bin/env bash
# go vet, for every Go module.
# needs: git python3-venv
set -euo pipefail

. tests/lib/go.sh target/lint-go
modules=$(git ls-files --cached --others --exclude-standard ':(glob)**/go.mod')
for module in $modules; do
  echo "go vet $module"
  go vet -C "$(dirname "$module")" ./...
done
