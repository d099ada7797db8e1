"""A second opinion, from an auditor that reads the same histories."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

from ..plans import MISFORCED, Group
from ..record import NEVER, read
from .folder import read_history
from .history import History
from .messages import died_untold
from .resuming import resumed
from .timeline import DEADLINE, Timeline
from .verdict import Verdict

# These take one epoch to end before the next begins, which a mistaken `force` makes untrue of its epoch.
OF_EPOCHS = "epoch-justified,one-epoch,epoch-keeps-stable"


def _audit(program: Path, group: Group, history: Path, *options: str) -> dict[str, Verdict]:
    command = [program, "--json", *["--uniform"] * group.safe, *options, history]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode not in (0, 1) or not done.stdout:
        return {"audit": Verdict(1, 1, [done.stderr])}
    return {
        f"audit: {name}": Verdict(found["checked"], found["violations"], found["evidence"])
        for name, found in json.loads(done.stdout)["promises"].items()
    }


def forced_members(history: History) -> set[str]:
    return {history.epochs[epoch][0].member.name for epoch in history.misforced}


def copy_without(members: set[str], history: Path, copy: Path) -> None:
    shutil.copy(history / "faults.jsonl", copy)
    for path in history.glob("s*.jsonl"):
        lines = (json.dumps(line) + "\n" for line in read(path) if line.get("me") not in members)
        (copy / path.name).write_text("".join(lines))


def allow_for_the_order(verdict: Verdict, timeline: Timeline, group: Group) -> None:
    """Once one of two primaries is discarded with its notes, the other may wait for `force`.

    The auditor knows of no orders, and counts its 5 s from the discarding. `forced-view` counts from the order,
    and `status` must have advised that order whenever it was asked after the auditor's 5 s.
    """
    unadvised = [line["began"] for line in timeline.lines["unadvised"] if line["group"] == group.name]
    for rivals in timeline.rivals(group.name):
        bout = min((bout["t"] for bout in timeline.lines["bout"] if bout["t"] > rivals["t"]), default=NEVER)
        order = min((t for t in timeline.orders(group, ("force",)) if rivals["t"] < t < bout), default=0)
        for evidence in list(verdict.evidence):
            found = re.search(r"could talk from \S+ \(t=(\d+)\)", evidence)
            since = int(found[1]) if found else NEVER
            if rivals["t"] < since < order and not any(since + DEADLINE < t < order for t in unadvised):
                verdict.evidence.remove(evidence)
                verdict.broken -= 1


def allow_for_the_kill(verdict: Verdict, history: History) -> None:
    """The auditor wants a `minority` event for each such refusal, even from a server that was killed first."""
    for evidence in list(verdict.evidence):
        if found := re.search(r"(\S+)#(\d+) was refused at \S+ \(t=(\d+)\)", evidence):
            member, seq, t = history.members[found[1]], int(found[2]), int(found[3])
            if ("refused", t, "minority") in member.sends[seq - 1].outcomes and died_untold(
                history, member, t
            ):
                verdict.evidence.remove(evidence)
                verdict.broken -= 1


def allow_for_resuming(verdict: Verdict, history: History) -> None:
    """The auditor counts a majority by its members' names, and one that resumes from a stop has a new one."""
    for (epoch, number), (after, *_) in history.views.items():
        for before in history.views.get((epoch, number - 1), [])[:1]:
            kept = set(before.members).intersection(after.members)
            if 2 * len(kept) <= len(before.members) < 2 * len(kept | resumed(history, before, after)):
                verdict.evidence = [
                    it for it in verdict.evidence if f"view {number} (epoch {epoch}) keeps" not in it
                ]
                verdict.broken -= 1


def audit_group(program: Path, group: Group, folder: Path) -> dict[str, Verdict]:
    if group.name == MISFORCED:
        verdicts = _audit_misforced(program, group, folder)
    else:
        verdicts = _audit(program, group, folder / "history" / group.name)
    if (refusals := verdicts.get("audit: refused-for-cause", Verdict())).broken:
        allow_for_the_kill(refusals, read_history(group, folder))
    if (majorities := verdicts.get("audit: majority", Verdict())).broken:
        allow_for_resuming(majorities, read_history(group, folder))
    return verdicts


def _audit_misforced(program: Path, group: Group, folder: Path) -> dict[str, Verdict]:
    """The promises about epochs are audited without the members that a mistaken `force` made."""
    path = folder / "history" / group.name
    history = read_history(group, folder)
    with TemporaryDirectory() as copy:
        copy_without(forced_members(history), path, Path(copy))
        of_epochs = _audit(program, group, Path(copy), "--only", OF_EPOCHS)
    verdicts = _audit(program, group, path, "--skip", OF_EPOCHS) | of_epochs
    allow_for_the_order(verdicts.get("audit: recovery", Verdict()), history.timeline, group)
    return verdicts
