#!/usr/bin/env bash
# The Java library, installed outside the checkout: its example, the promises beside Rust members, and planted mistakes.
# needs: default-jdk-headless iproute2 maven nftables patch python3 util-linux
# cores: 3
# minutes: 3
set -euo pipefail

[ -n "${RECORDER:-}" ] || cargo build -q --locked --workspace --example recorder
export RECORDER=${RECORDER:-$PWD/target/debug/examples/recorder} PYTHONPATH=tests PYTHONDONTWRITEBYTECODE=1
elsewhere=$(mktemp -d)
trap 'rm -rf "$elsewhere"' EXIT
maven() { mvn -q -B -Dmaven.repo.local="$PWD/target/java-client/maven" "$@"; }
play() { python3 "tests/java-client/$1.py" "${BIN:-target/release}"; }

cp -r clients/java "$elsewhere/library"
maven -f "$elsewhere/library" install
maven -f "$elsewhere/library/example" compile dependency:copy-dependencies -DoutputDirectory="$elsewhere/jars"
export CLASSPATH="$elsewhere/tests:$elsewhere/library/example/target/classes:$elsewhere/jars/*"
javac -d "$elsewhere/tests" tests/java-client/*.java

play edges
play replicated_map
play promises

# Each patch begins with the judge that must catch it, and the faults that it takes.
for mistake in tests/java-client/mistakes/*.patch; do
  read -r judge faults <"$mistake"
  wrong=$elsewhere/$(basename "$mistake" .patch)
  cp -r clients/java/src/main/java "$wrong"
  patch --silent -p1 -d "$wrong" <"$mistake"
  javac "$wrong"/viewsync/*.java
  said=$(CLASSPATH=$wrong:$CLASSPATH FAULTS=$faults play promises || true)
  echo "$mistake: ${said##*$'\n'}"
  [[ ${said##*$'\n'} == BUG:*" $judge"* ]] || { echo "$said"; exit 1; }
done
