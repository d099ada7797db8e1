#!/usr/bin/env bash
# Stock locks, sessions, rate limiters, job queues and near caches work on the cache, and Sentinel and cluster clients follow its owners.
# Each part is one language. Node 20 or later must be on the PATH, since Debian's is older.
# needs: default-jdk-headless iproute2 maven python3 python3-venv redis-tools util-linux
# parts: 4
set -euo pipefail

languages=(python node go java)
language=${languages[$1 - 1]}
here=$PWD/tests/cache-libraries/$language
deps=$PWD/target/cache-libraries/$language

install_python() {
  [ -d "$deps/venv" ] || python3 -m venv "$deps/venv"
  "$deps/venv/bin/pip" install -q --disable-pip-version-check -r "$here/requirements.txt"
}
test_python() {
  run "$deps/venv/bin/python" -B -m unittest discover -v -s "$here"
  run "$deps/venv/bin/python" -B "$here/sentinel.py"
  run "$deps/venv/bin/python" -B "$here/jobs.py"
  for kind in command transaction; do run_once "$deps/venv/bin/python" -B "$here/once.py" $kind; done
}
cluster_python() {
  follow "$deps/venv/bin/python" -B "$here/cluster.py"
}

install_node() {
  cp "$here"/* "$deps"
  npm ci --silent --no-audit --ignore-scripts --prefix "$deps"
}
test_node() {
  run node --test --test-reporter spec "$deps/libraries.test.mjs"
  for client in ioredis node-redis; do run node "$deps/sentinel.mjs" $client; done
  for mode in member sentinel; do run node "$deps/jobs.mjs" $mode; done
  for client in ioredis ioredis-5 node-redis; do run_once node "$deps/once.mjs" $client; done
}
cluster_node() {
  for client in ioredis node-redis; do follow node "$deps/cluster.mjs" $client; done
}

install_go() {
  . tests/lib/go.sh "$deps/venv"
  go test -C "$here" -buildvcs=false -c -o "$deps/tests"
  go build -C "$here" -buildvcs=false -o "$deps/cluster" ./cluster
}
test_go() {
  run "$deps/tests" -test.v -test.skip TestOnce
  run_once "$deps/tests" -test.v -test.run TestOnce -signal
}
cluster_go() {
  follow "$deps/cluster"
}

install_java() {
  mvn -q -B -f "$here" -Dmaven.repo.local="$deps/maven" dependency:copy-dependencies -DoutputDirectory="$deps/jars"
  javac -proc:none -nowarn -cp "$deps/jars/*" -d "$deps/classes" "$here"/*.java
}
java=(java -ea -XX:TieredStopAtLevel=1 -cp "$deps/classes:$deps/jars/*")
test_java() {
  run "${java[@]}" Libraries
  for client in jedis lettuce redisson; do run "${java[@]}" Sentinel $client; done
  for client in jedis lettuce; do run_once "${java[@]}" Once $client; done
}
cluster_java() {
  for client in jedis lettuce; do follow "${java[@]}" Cluster $client; done
  ONCE=1 follow "${java[@]}" Cluster frameworks
}

# Runs a cluster client on ten groups, in a network of its own.
follow() {
  CLIENT="${*@Q}" PYTHONPATH=tests python3 -B tests/cache-cluster/follow.py "${BIN:-target/release}"
}

if [ "${2:-}" != --prepared ]; then
  mkdir -p "$deps"
  "install_$language"
  "cluster_$language"
  exec tests/lib/private-network "$0" "$1" --prepared
fi

. tests/lib/cache.sh "$deps/fleet"

# A Sentinel test kills the owner, so each program begins with the group made whole.
run() {
  start_caches
  timeout 180 "$@"
}
# Runs a program whose owner is killed, and then one whose owner hangs. Each gets a new group.
run_once() {
  for signal in KILL STOP; do
    kill -KILL "${cache_pids[@]}" 2>/dev/null || true
    wait 2>/dev/null
    run "$@" $signal
  done
}
"test_$language"
echo ok
