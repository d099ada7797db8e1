#!/usr/bin/env bash
# docs/known-issues.md lists every expected failure, and nothing else.
# needs: git
# cores: 1
set -euo pipefail

existing() {
  git grep --untracked -ohP '\bfn known_issue_\K\w+' -- '*.rs'
  grep -oP '^\| \w+ \| `\K[^`]+' tests/known-issues/README.md
}
listed() { awk -F '|' '/^\|/ { print $(NF - 1) }' docs/known-issues.md | grep -oP '`\K[\w/.-]+(?=`)'; }

diff --unchanged-line-format= --old-line-format='not listed: %L' --new-line-format='no such test: %L' \
  <(existing | sort -u) <(listed | sort -u)
echo "all $(existing | wc -l) expected failures are listed"
