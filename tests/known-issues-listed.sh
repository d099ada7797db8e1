#!/usr/bin/env bash
# The titles in docs/known-issues.md are those that the tests' marks name, and every `known_issue_` test has a mark.
# needs: git
# cores: 1
# minutes: 0.1
set -euo pipefail

marked() { git grep --untracked -ohP '^\s*(#|//) known issue: \K.+' -- ':!journal' ':!*.md'; }
# A row that names a run of the outside check, or says that no test shows it, needs no mark.
listed() { grep -vP '^\| (issue|---) \||`check/run |No test shows it' docs/known-issues.md | grep -oP '^\| \K.+?(?= \|)'; }

diff --unchanged-line-format= --old-line-format='a test has this mark, but the page has no such row: %L' \
  --new-line-format='the page has this row, but no test has its mark: %L' <(marked | sort -u) <(listed | sort)
git grep --untracked -h -B1 -P '\bfn known_issue_' -- '*.rs' |
  awk '/fn known_issue_/ && above !~ /\/\/ known issue: / { print "no mark above" $0; bad = 1 } { above = $0 } END { exit bad }'
echo "all $(listed | wc -l) known issues have a test"
