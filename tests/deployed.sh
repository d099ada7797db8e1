#!/usr/bin/env bash
# The emulated network and the simulated disks really slow the lab's servers and the on-sale's, and every promise holds there.
# Only lower bounds on time are checked, which a busy machine cannot break.
# needs: iproute2 nftables python3 util-linux
# cores: 4
set -euo pipefail

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

target/release/viewsync-lab run tests/lab/deployed.toml --report "$out/report.json" --history "$out/history"
# With no faults, and no time on the network, only the disks can be what is slow.
target/release/viewsync-lab run tests/lab/deployed.toml --report "$out/disks.json" \
  --set 'fault=[]' --set 'network.links=[]' --set duration_s=3 \
  --set 'disk.slow=[{server=0,times=8,at_s=1},{server=1,times=8,at_s=1},{server=2,times=8,at_s=1}]'
target/release/viewsync-lab floor tests/lab/deployed.toml --beat 4000 --set duration_s=1 >"$out/floor.json"

python3 - "$out/report.json" "$out/disks.json" "$out/floor.json" <<'END'
import json, sys

report, disks, floor = (json.load(open(path)) for path in sys.argv[1:])
sends, views, network = report["sends"], report["views"], report["network"]
assert sends["stable"] > 0 and sends["unanswered"] == 0, sends
assert views["healthy_evicted"] == 0 and views["missing_at_end"] == 0, views
lose, vanish = report["faults"]
assert lose["recovery_ms"], "a member that lost every packet stayed in the view"
assert sorted(vanish["servers"]) == ["s1", "s4"], vanish
assert network["cross_zone_copies"] >= 2 and network["emulator_late_ms"]["p99"] > 0, network
assert report["seconds"][1]["stable_ms"]["p50"] >= 120, report["seconds"][1]
medians = [second["stable_ms"]["p50"] for second in disks["seconds"]]
assert medians[0] >= 10 and medians[2] >= 80, medians
# The floor loses no send, and pays for a sync and for a round trip between zones.
assert 340 < floor["stable_per_s"] < 460 and floor["stable_ms"]["p50"] >= 14, floor
END

audit=../shared/audit/audit
if [ -x $audit ]; then
  $audit "$out/history"
fi

printf '[network]\nlinks = [{ between = "zones", rtt_ms = 20 }]\n[disk]\nsync_ms = 20\n' >"$out/slow.toml"
target/release/viewsync-onsale fleet run "$out/sale" --conditions "$out/slow.toml" \
  --buyers owner --servers 3 --rates 200 --claims 100 --steady 2 --faults 0 | tee "$out/sale.txt"
grep -Eq '^network: [1-9][0-9]+ packets/s' "$out/sale.txt"
# A claim needs a round trip and a sync.
awk '$1 == "steady" && $3 >= 40 { is_slow = 1 } END { exit !is_slow }' "$out/sale.txt"
