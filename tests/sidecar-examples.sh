#!/usr/bin/env bash
# The Python and Java examples share a group while members are killed and come back, and two
# redis-cli terminals talk through a channel.
# needs: curl default-jdk-headless iproute2 maven python3 python3-venv redis-tools util-linux
# cores: 4
set -euo pipefail

deps=$PWD/target/sidecar-examples
if [ "${1:-}" != --prepared ]; then
  [ -d "$deps/venv" ] || python3 -m venv "$deps/venv"
  "$deps/venv/bin/pip" install -q --disable-pip-version-check -r examples/python/requirements.txt
  mvn -q -B -f examples/java -Dmaven.repo.local="$deps/maven" \
    dependency:copy-dependencies -DoutputDirectory="$deps/jars"
  javac -Xlint:all -Werror -cp "$deps/jars/*" -d "$deps/classes" examples/java/src/main/java/Tally.java
  exec tests/lib/private-network "$0" --prepared
fi

run=$(mktemp -d)
finish() {
  local status=$?
  # shellcheck disable=SC2046
  kill $(jobs -p) 2>/dev/null || true
  wait
  [ $status = 0 ] || tail -n 30 "$run"/*.log
  rm -rf "$run"
}
trap finish EXIT

fail() { echo "FAILED: $*" >&2; exit 1; }
eventually() {
  local deadline=$((SECONDS + 30))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || fail "never true: $*"
    sleep 0.1
  done
}

# Six ports: three for the sidecars, then three for the examples' HTTP.
port=7000
url() { echo "http://127.0.0.1:$((port + 3 + $1))"; }
show() { curl -fsS --noproxy '*' -m 20 "$(url "$1")"; }

target/release/viewsync dev --servers 3 --port "$port" --group demo >"$run/dev.log" 2>&1 &

echo "two terminals talk through a channel"
chatting() { redis-cli -p "$1" SEND chat anyone | grep -x STABLE; }
for n in 0 1 2; do eventually chatting $((port + n)); done
redis-cli -p $((port + 2)) -r -1 NEXT chat >"$run/listener.log" &
[ "$(redis-cli -3 -p "$port" SEND chat 'hello there')" = STABLE ] || fail "SEND in a channel"
eventually grep -x 'hello there' "$run/listener.log"
redis-cli -p "$port" HELP SEND | grep -q payload || fail "redis-cli has no help for SEND"

echo "the Python example with a full pool, and off the roster"
"$deps/venv/bin/python" -B examples/python/test_tally.py "$port"

echo "the Java example off the roster"
python3 -B examples/java/test_tally.py "$deps/classes:$deps/jars/*"

declare -a member
start() {
  local command=("$deps/venv/bin/python" examples/python/tally.py)
  [ "$2" = python ] || command=(java -cp "$deps/classes:$deps/jars/*" Tally)
  "${command[@]}" $((port + $1)) $((port + 3 + $1)) >>"$run/member$1.log" 2>&1 &
  member[$1]=$!
}

# Counts NAME through a member until told to stop, keeping each answer.
count() {
  until [ -e "$run/stop-$2" ]; do
    curl -s --noproxy '*' -m 20 -X POST "$(url "$1")/$2" || echo "INDOUBT no answer"
  done >"$run/answers-$2"
}
stable() { grep -cx STABLE "$run/answers-$1" || true; }
reaches() { (($(stable "$1") >= $2)); }
advances() { eventually reaches "$1" $(($(stable "$1") + 20)); }
agree() { local first; first=$(show 0) && [ "$first" = "$(show 1)" ] && [ "$first" = "$(show 2)" ]; }

# Kills a member under load, and brings it back in the given language.
round=0
replace() {
  local victim=$1 survivor=$((($1 + 1) % 3)) counters=() n name counted
  round=$((round + 1))
  for n in 0 1 2; do
    touch "$run/answers-r${round}m$n"
    count $n "r${round}m$n" &
    counters+=($!)
  done
  advances "r${round}m$victim"
  kill -KILL "${member[victim]}"
  wait "${member[victim]}" 2>/dev/null || true
  touch "$run/stop-r${round}m$victim"
  advances "r${round}m$survivor"
  start "$victim" "$2"
  eventually show "$victim"
  advances "r${round}m$survivor"
  touch "$run"/stop-r${round}m{0,1,2}
  wait "${counters[@]}"

  eventually agree
  for name in "$run"/answers-*; do
    name=${name##*answers-}
    counted=$(show "$victim" | awk -v name="$name" '$1 == name { print $2 }')
    doubts=$(grep -c ^INDOUBT "$run/answers-$name" || true)
    ((counted >= $(stable "$name") && counted <= $(stable "$name") + doubts)) ||
      fail "$name: $(stable "$name") stable and $doubts in doubt, but the count is $counted"
  done
}

echo "Python and Java form one group"
start 0 python; start 1 java; start 2 python
for n in 0 1 2; do eventually show $n; done
echo "Java is killed, and gets its state back from Python"
replace 1 java
echo "Python is killed, and Java takes its place"
replace 0 java
echo "Python is killed, and gets its state back from Java"
replace 2 python
show 2 | paste -sd,
echo ok
