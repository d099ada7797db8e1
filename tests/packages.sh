#!/usr/bin/env bash
# Every public crate can be packed, and the cache from the Debian package sells a seat once, outside the checkout.
# needs: dpkg-dev iproute2 redis-tools systemd util-linux
# cores: 1
set -euo pipefail

cargo package --workspace --no-verify --allow-dirty --quiet --target-dir target/packages \
  --exclude viewsync-conditions --exclude viewsync-load --exclude viewsync-preload \
  --exclude viewsync-harness --exclude viewsync-lab --exclude viewsync-onsale --exclude viewsync-restarts --exclude viewsync-sim

elsewhere=$(mktemp -d)
trap 'rm -rf "$elsewhere"' EXIT
package=$(deploy/build-deb)
dpkg-deb --extract "$package" "$elsewhere"
cd "$elsewhere"
for unit in usr/lib/systemd/system/viewsync{,-cache}.service; do
  program=$(sed -n 's/^ExecStart=.*exec \([^ ]*\).*/\1/p' "$unit")
  ".$program" --version
done
# Neither an upgrade nor needrestart stops a server, but removal does.
perl -e 'do "./etc/needrestart/conf.d/viewsync.conf"; %rule = %{$nrconf{override_rc}};
  for $unit (@ARGV) { grep { $unit =~ $_ && !$rule{$_} } keys %rule or die $unit }' viewsync{,-cache}.service
# Nor does a shutdown that takes long.
for target in reboot poweroff; do
  loaded=$(SYSTEMD_UNIT_PATH=$PWD/usr/lib/systemd/system: SYSTEMD_LOG_LEVEL=debug systemd-analyze verify --man=no $target.target 2>&1)
  [[ $loaded == *"$target.target.d/viewsync.conf"* && $loaded != *"Job Timeout: 30min"* ]]
done
dpkg-deb --control "$package" control
mkdir stand-in && printf '#!/bin/sh\necho "$@"\n' | install /dev/stdin stand-in/systemctl
unshare --map-root-user --mount bash -euc '
  mount -t tmpfs none /run && mkdir -p /run/systemd/system
  PATH=$PWD/stand-in
  [ -z "$(control/prerm upgrade 9)" ]
  [ "$(control/prerm remove)" = "disable --now viewsync.service viewsync-cache.service" ]'
unshare --map-root-user --net --pid --fork --mount-proc timeout 60 bash -euc '
  ip link set lo up
  usr/bin/viewsync-cache dev --servers 3 --port 7100 &
  for port in 7100 7101; do
    until [ "$(redis-cli -p $port EXISTS seat:A1 2>&1)" = 0 ]; do sleep 0.1; done
  done
  [ "$(redis-cli -p 7100 SET seat:A1 ann NX)" = OK ]
  [ "$(redis-cli -p 7101 SET seat:A1 bob NX GET)" = ann ]'
