#!/usr/bin/env bash
# redis-cli, redis-benchmark, redis-py, Jedis and Lettuce work, unmodified, against `viewsync-cache dev`.
# needs: default-jdk-headless iproute2 maven python3 python3-venv redis-tools util-linux
set -euo pipefail

deps=$PWD/target/cache-clients
if [ "${1:-}" != --prepared ]; then
  [ -d "$deps/venv" ] || python3 -m venv "$deps/venv"
  "$deps/venv/bin/pip" install -q --disable-pip-version-check 'redis==8.2.1'
  mvn -q -B -f tests/cache-clients -Dmaven.repo.local="$deps/maven" \
    dependency:copy-dependencies -DoutputDirectory="$deps/jars"
  exec tests/lib/private-network "$0" --prepared
fi

port=7000
target/release/viewsync-cache dev --servers 3 --port $port >"$deps/dev.log" 2>&1 &
trap 'status=$?; kill $!; wait; [ $status = 0 ] || tail -n 40 "$deps/dev.log"' EXIT

expect() {
  local wanted=$1 got
  shift
  got=$("$@")
  [ "$got" = "$wanted" ] || { echo "FAILED: $*: got '$got', not '$wanted'" >&2; exit 1; }
}

echo redis-cli
for n in 0 1 2; do
  timeout 30 sh -c "until redis-cli -p $((port + n)) INFO 2>&1 | grep -q members=3; do sleep 0.1; done"
done
expect OK redis-cli -p $port SET seat ann NX
expect "" redis-cli -3 -p $((port + 1)) SET seat bob NX
expect ann redis-cli -c -p $((port + 2)) SET seat bob NX GET
seq 1000 | sed 's/.*/INCR piped/' | redis-cli -p $port --pipe | grep 'errors: 0, replies: 1000'
expect 1000 redis-cli -p $((port + 1)) GET piped

echo redis-benchmark
report=$(redis-benchmark -p $port -q -n 20000 -r 10000 -P 8 -t ping,set,get,incr 2>&1 | tr '\r' '\n')
grep 'requests per second' <<<"$report"
expect 5 grep -c 'requests per second' <<<"$report"
if grep -iE 'warning|error' <<<"$report"; then exit 1; fi
redis-benchmark -p $((port + 1)) -q -n 10000 -t incr >/dev/null
expect 10000 redis-cli -p $((port + 2)) GET counter:__rand_int__

echo redis-py
"$deps/venv/bin/python" tests/cache-clients/redis_py.py $port

echo Jedis and Lettuce
java -ea -cp "$deps/jars/*" tests/cache-clients/Clients.java $port
echo ok
