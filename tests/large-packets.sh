#!/usr/bin/env bash
# A path that loses large packets is a dead path: on real sockets with TLS, at an ordinary MTU and with jumbo frames.
# Three caches each have a network namespace, and this one routes between them.
# needs: iproute2 nftables redis-tools util-linux
# cores: 4
set -euo pipefail
if [ $# = 0 ]; then
  tests/lib/private-network "$0" 1500 1450
  exec tests/lib/private-network "$0" 9000 8500
fi
mtu=$1 passes=$2

PATH=$PWD/${BIN:-target/release}:$PATH:/usr/sbin
dir=$(mktemp -d)
cd "$dir"
trap '[ $? = 0 ] || tail -n 30 s?.log; { kill -KILL $(jobs -p); wait; } 2>/dev/null; rm -r "$dir"' EXIT
fail() { echo "FAILED at an MTU of $mtu: $1" >&2 && exit 1; }
until_true() {
  for _ in {1..300}; do "$@" && return || sleep 0.1; done
  fail "it never came true that $*"
}

cat >fleet.toml <<EOT
cluster = "packets"
tls.dir = "certs"
auth = { client_token_file = "client.token", operator_token_file = "operator.token" }
groups.seats.roster = ["s1", "s2", "s3"]
EOT
echo 1 >/proc/sys/net/ipv4/ip_forward
has_namespace() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/$$/ns/net)" ]; }
for n in 1 2 3; do
  echo "servers.s$n = { address = '10.9.$n.2:7000', client = '10.9.$n.2:7001', http = '10.9.$n.2:7002' }" >>fleet.toml
  unshare --net sleep infinity &
  hosts[n]=$!
  until_true has_namespace $!
  ip link add "to$n" mtu "$mtu" type veth peer name eth0 mtu "$mtu" netns $!
  ip addr add "10.9.$n.1/24" dev "to$n" && ip link set "to$n" up
  # With no segmentation offload, the router sees the packets that a wire would carry.
  nsenter -n -t $! sh -ec "ip addr add 10.9.$n.2/24 dev eth0; ip link set eth0 gso_max_segs 1 up; ip route add default via 10.9.$n.1"
done
viewsync certs >/dev/null
for n in 1 2 3; do
  nsenter -n -t "${hosts[n]}" viewsync-cache serve --name "s$n" 2>"s$n.log" &
done

lose_large_packets() { nft "add table ip t; add chain ip t c { type filter hook forward priority 0; }; add rule ip t c $1 ip length > $passes drop"; }
shows() { grep -Eq "$1" <<<"$(viewsync status 2>&1; viewsync status seats 2>&1)"; }
starts() { viewsync init >/dev/null 2>&1; }
is_direct() { ! shows relayed; }
sells() {
  for n in "$@"; do
    head -c 50000 /dev/zero | REDISCLI_AUTH=$(<client.token) timeout 5 redis-cli --tls --insecure -h "10.9.$n.2" -p 7001 -x SET "seat:$RANDOM" |
      grep -qx OK || fail "s$n did not take a large write in time"
  done
}
until_true starts
until_true shows ' 3/3 '

# The path is gone around, and the small packets of a handshake do not lure the two back to it.
lose_large_packets 'ip saddr 10.9.1.2 ip daddr 10.9.2.2'
for _ in {1..10}; do sells 1 2 3 && sleep 0.3; done
until_true shows 'relayed by s3'
sleep 2
if grep 'returned to the direct path' s?.log; then fail "they returned to the bad path"; fi
shows 'seats +ok +1 +3/3' || fail "one bad path cost a view"
nft flush ruleset
until_true is_direct

# A member with no good path goes, and stays out until it has one.
lose_large_packets 'ip daddr 10.9.3.2'
until_true shows ' 2/3 '
for _ in {1..10}; do sells 1 2 && sleep 0.3; done
shows ' 2 +2/3 ' || fail "the member came back over a bad path"
nft flush ruleset
until_true shows ' 3/3 '
sells 3
echo "ok at an MTU of $mtu"
