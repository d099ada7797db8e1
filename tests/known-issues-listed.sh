#!/usr/bin/env bash
# The README's known issues list every expected failure, and nothing else.
# needs: git
# cores: 1
set -euo pipefail

existing() {
  git grep --untracked -ohP '\bfn known_issue_\K\w+' -- '*.rs'
  grep -oP '^\| \w+ \| `\K[^`]+' tests/known-issues/README.md
}
# Any script of tests/bugs may be listed, since that is what makes it an expected failure.
listed() {
  sed -n '/^## Known issues/,$p' README.md | awk -F '|' '/^\|/ { print $(NF - 1) }' | grep -oP '`\K[\w/.-]+(?=`)' |
    grep -vxFf <(find tests/bugs -type f -executable -printf '%P\n')
}

diff --unchanged-line-format= --old-line-format='not listed: %L' --new-line-format='no such test: %L' \
  <(existing | sort -u) <(listed | sort -u)
echo "all $(existing | wc -l) expected failures are listed"
