#!/usr/bin/env bash
# The lab's cuts really drop packets, and the group comes through them. Where an independent checker
# lies beside the repository, it judges the same run from its history.
# needs: iproute2 nftables python3 util-linux
# cores: 4
set -euo pipefail

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

RUST_LOG=debug target/release/viewsync-lab run tests/lab/cuts.toml \
  --report "$out/report.json" --history "$out/history" --keep "$out/kept"

python3 - "$out/report.json" "$out/kept" <<'END'
import json, sys
from datetime import datetime
from pathlib import Path

report = json.load(open(sys.argv[1]))
sends, views, faults = report["sends"], report["views"], report["faults"]
assert sends["stable"] > 0 and sends["unanswered"] == 0, sends
assert views["healthy_evicted"] == 0 and views["missing_at_end"] == 0, views
assert [fault["kind"] for fault in faults] == ["cut", "cut", "cut", "kill", "vanish"], faults
assert all(fault["recovery_ms"] for fault in faults[:2]), "a cut was answered by no view"
assert faults[4]["in_flush"], "the power loss missed the flush"

# The third cut kills one path, which the group goes around. Only the logs show that it dropped packets.
assert faults[2]["recovery_ms"] is None, "one dead path cost a member its place"
kept = Path(sys.argv[2])
diary = map(json.loads, (kept / "diary.jsonl").read_text().splitlines())
cut = [entry["fault"] for entry in diary if "fault" in entry][2]
began = cut["at"] / 1e6
ended = began + faults[2]["undone_at_s"] - faults[2]["at_s"] - 0.5  # safely before the healing
during = [
    line
    for log in kept.glob(f"s{cut['far'][0]}-*/log")
    for line in log.read_text().splitlines()
    if "tried another relay" in line or "went around a dead or slow path" in line
    if began <= datetime.fromisoformat(line.split()[0].replace("Z", "+00:00")).timestamp() <= ended
]
stayed_away = during and "tried another relay" in during[-1]
assert stayed_away or any("went around" in line for line in during), "the far end did not miss the path"
END

audit=../shared/audit/audit
if [ -x $audit ]; then
  $audit "$out/history"
fi
