#!/usr/bin/env bash
# The lab's cuts really drop packets, and the group comes through them. Where an independent checker
# lies beside the repository, it judges the same run from its history.
# needs: iproute2 nftables python3 util-linux
set -euo pipefail

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

target/release/viewsync-lab run tests/lab/cuts.toml --report "$out/report.json" --history "$out/history"

python3 - "$out/report.json" <<'END'
import json, sys

report = json.load(open(sys.argv[1]))
sends, views, faults = report["sends"], report["views"], report["faults"]
assert sends["stable"] > 0 and sends["unanswered"] == 0, sends
assert views["healthy_evicted"] == 0 and views["missing_at_end"] == 0, views
assert [fault["kind"] for fault in faults] == ["cut", "cut", "cut", "kill", "vanish"], faults
assert all(fault["recovery_ms"] for fault in faults[:3]), "a cut was answered by no view"
assert faults[4]["in_flush"], "the power loss missed the flush"
END

audit=../shared/audit/audit
if [ -x $audit ]; then
  $audit "$out/history"
fi
