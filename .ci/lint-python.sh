#!/usr/bin/env bash
# ruff for every Python file, and mypy for every one that is not a test, but for those in python-exempt.txt.
# needs: git python3-venv
set -euo pipefail

tools=target/lint-python
[ -d $tools ] || python3 -m venv $tools
$tools/bin/pip install --quiet --disable-pip-version-check ruff==0.17.9 mypy==2.5.0 msgspec

python_files() {
  git ls-files --cached --others --exclude-standard '*.py'
  git grep --untracked -nIE '^#!.*python' | sed -n 's/:1:#!.*//p'
}
mapfile -t files < <(python_files | sort -u | grep -vxFf .ci/python-exempt.txt)

failed=0
$tools/bin/ruff check --isolated --no-cache --target-version py311 --select E4,E7,E9,F,B "${files[@]}" || failed=1
# One at a time, since scripts in different folders may have the same name.
for file in "${files[@]}"; do
  case /$file in
    /tests/rig/*) continue ;;
    /tests/runner/* | /tests/bugs/run) ;;
    */tests/* | */test_*.py) continue ;;
  esac
  echo "mypy $file"
  $tools/bin/mypy --cache-dir $tools/cache --disallow-untyped-defs --follow-imports silent \
    --ignore-missing-imports --no-error-summary "$file" || failed=1
done
echo "mypy tests/rig"
$tools/bin/mypy --cache-dir $tools/cache --disallow-untyped-defs --no-error-summary tests/rig || failed=1
exit $failed
