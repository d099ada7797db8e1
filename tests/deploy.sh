#!/usr/bin/env bash
# Checks what is in deploy/ as far as is possible without systemd as PID 1 or a Kubernetes cluster.
# needs: prometheus systemd python3-venv curl iproute2 util-linux
set -euo pipefail

viewsync=$PWD/${BIN:-target/release}/viewsync
venv=$PWD/target/deploy-venv
work=$(mktemp -d)
trap 'kill ${server:-} ${cache:-} 2>/dev/null || true; rm -rf "$work"' EXIT
fail() { echo "FAILED: $*" >&2; exit 1; }

[ -x "$venv/bin/python" ] || python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check \
    kubernetes-validate==1.37.0 'prometheus-client>=0.20,<1'

echo "== systemd units"
for unit in viewsync viewsync-cache; do
    sed "s|/usr/local/bin/viewsync|$viewsync|" "deploy/$unit.service" >"$work/$unit.service"
    # It only warns of a misspelt setting, so any output about the unit is a failure.
    complaints=$(systemd-analyze verify "$work/$unit.service" 2>&1) || fail "$complaints"
    ! grep viewsync <<<"$complaints" || fail "systemd-analyze has complaints"
    command=$(sed -n '/^ExecStart=/{s///; s|/usr/local/bin/[a-z-]*|echo|; s/\$\$/$/g; p}' "deploy/$unit.service")
    [[ $(sh -c "$command") == "serve --name $(hostname -s) "* ]] || fail "$unit does not take the host's present name"
    [[ $(VIEWSYNC_NAME=other sh -c "$command") == "serve --name other "* ]] || fail "$unit ignores VIEWSYNC_NAME"
done

echo "== a rollout evicts nothing without a budget, or beside a dead node's pod that still counts as ready"
mkdir "$work/stand-in"
install /dev/stdin "$work/stand-in/kubectl" <<'END'
#!/usr/bin/env bash
case $* in
    *metadata.generation*) echo >>"$RUN/passes" && (($(wc -l <"$RUN/passes") <= ${PASSES:-1})) && echo 2,2,new,3,2,3 ;;
    *deletionTimestamp*) echo "${STOPPING:-}" ;;
    *status.phase*) echo "${PHASE:-Running}" ;;
    "get pods"*) echo cache-0,uid ;;
    "get poddisruptionbudget"*) echo "$COVERED" ;;
    "exec $DEAD "*) echo "${REFUSAL:-}" >&2 && exit 1 ;;
    create*) touch "$RUN/evicted" ;;
esac
END
# evicts COVERED_PODS DEAD_POD
evicts() {
    run=$(mktemp -d -p "$work")
    RUN=$run COVERED=$1 DEAD=$2 PATH=$work/stand-in:$PATH KUBECONFIG=/dev/null deploy/rollout cache 2>"$work/said" || true
    [ -e "$run/evicted" ]
}
evicts 3 none || fail "it does not evict a healthy group's pod"
! evicts "" none || fail "it evicts with no budget"
! evicts 3 cache-2 || fail "it evicts beside a dead node"

echo "== it does not wait for ever"
PHASE=Pending evicts 3 cache-2 || fail "it replaces neither of two pods that cannot start"
! REFUSAL=Forbidden evicts 3 cache-2 && grep -q Forbidden "$work/said" || fail "it hides that it may not exec"
! PASSES=3 PATIENCE=2 evicts 3 cache-2 && grep -q "cache-2 does not answer" "$work/said" || fail "it does not give up"
! PASSES=3 PATIENCE=2 STOPPING=now evicts 3 cache-2 && [ ! -s "$work/said" ] || fail "it gives up during a save"

echo "== Kubernetes manifests, and the fleet files in them"
# check_manifest FILE DIRECTORY
check_manifest() {
    "$venv/bin/kubernetes-validate" --strict "$1"
    mkdir -p "$2/fleet"
    export VIEWSYNC_FLEET=$2/fleet/fleet.toml
    "$venv/bin/python" -c 'import sys, yaml; print(next(yaml.safe_load_all(sys.stdin))["data"]["fleet.toml"])' \
        <"$1" >"$VIEWSYNC_FLEET"
    "$viewsync" certs
    "$viewsync" check --strict --offline
}
check_manifest deploy/kubernetes-cache.yaml "$work/cache"
check_manifest deploy/kubernetes.yaml "$work"

echo "== a cache whose name has a final dot, and is 127.0.1.1 on its own machine, is reached from outside"
tests/lib/private-network unshare --mount tests/lib/debian-host "$viewsync" "$work/debian" >"$work/durable.metrics"

echo "== none can stop a group's last copies"
"$venv/bin/python" tests/deploy-rules.py

echo "== alert rules"
promtool check rules deploy/alerts.yaml
promtool test rules deploy/alerts.test.yaml

echo "== a real sidecar and cache, with those certificates, export every metric that the rules use"
sed -i -E 's/"(seats-.\.seats|0\.0\.0\.0|127\.0\.0\.1):(7000|9100)"/"127.0.0.1:0"/; /^listen/d' "$VIEWSYNC_FLEET"
sed -i -E 's/"seats-(.)\.seats:7001"/"127.0.0.1\1:0"/' "$VIEWSYNC_FLEET"
cp "$VIEWSYNC_FLEET" "$work/fleet/cache.toml"
echo 'app.channel = true' >>"$VIEWSYNC_FLEET"
"$viewsync" serve --name seats-0 --data-dir "$work/data" --log-format json 2>"$work/server.log" &
server=$!
"$viewsync-cache" serve --fleet "$work/fleet/cache.toml" --name seats-1 --log-format json 2>"$work/cache.log" &
cache=$!
for program in server cache; do
    for _ in $(seq 100); do
        http=$(sed -nE 's/.*"http":"([^"]+)".*/\1/p' "$work/$program.log")
        [ -n "$http" ] && curl -sS --cacert "$work/certs/ca.pem" -o "$work/$program.metrics" "https://$http/metrics" \
            -H "Authorization: Bearer $(cat "$work/token/operator.token")" &&
            grep -q '^viewsync_group_waited_seconds_total' "$work/$program.metrics" && break
        sleep 0.2
    done
    [ -s "$work/$program.metrics" ] || fail "no metrics: $(cat "$work/$program.log")"
    "$venv/bin/python" -c 'import sys
from prometheus_client.openmetrics.parser import text_string_to_metric_families as parse
print(len(list(parse(sys.stdin.read()))), "families of valid OpenMetrics")' <"$work/$program.metrics"
done
for metric in $(grep -oE 'viewsync_[a-z_]+' deploy/alerts.yaml | sort -u); do
    grep -qE "^$metric[{ ]" "$work"/*.metrics || fail "the rules use $metric, which is not exported"
done
echo "deploy: ok"
