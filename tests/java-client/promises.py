"""Three Java members and two Rust members send through faults, and the outside check's judges read their records.

RECORDER is the Rust member's program, and CLASSPATH has Recorder.java and the library. FAULTS may name some faults.
"""

import itertools
import json
import os
import subprocess
import sys
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from rig import ROOT, Sidecars, main, sh, sleep, wait_for

sys.path.append(str(ROOT))
from check.judge import messages, views  # noqa: E402
from check.judge.history import History  # noqa: E402
from check.judge.timeline import Timeline  # noqa: E402
from check.judge.verdict import rule  # noqa: E402
from check.plans import Group  # noqa: E402
from check.record import Record, now, read  # noqa: E402

JAVA, RUST = ["a", "b", "c"], ["x", "y"]
PAST_THE_DEADLINE_S = 5.1
# Each has a kind, its servers, and how long it lasts. Only a long one shows the promise of five seconds.
FAULTS = {
    "kill-java": ("kill-member", "a", 0.3),
    "kill-sidecar": ("kill-sidecar", "b", PAST_THE_DEADLINE_S),
    "kill-rust": ("kill-member", "x", 0.3),
    "pause-java": ("pause-member", "c", 2),
    "pause-sidecar": ("pause-sidecar", "a", 2),
    "pause-rust": ("pause-member", "y", 2),
    "reset-java": ("reset", "c", 0.3),
    "cut-both": ("cut", "bx", PAST_THE_DEADLINE_S),
    "kill-all-rust": ("kill-member", "xy", 0.3),
    "cut-java": ("cut", "ac", 2),
    "reset-java-again": ("reset", "b", 0.3),
}


def every_send_answered(history, verdict):
    """Once, unless its process was killed first."""
    for member, seq, send, _ in history.sends():
        is_excused = not send.outcomes and not member.process.ended
        verdict.expect(len(send.outcomes) == 1 or is_excused, "%s#%s was told %s", member, seq, send.outcomes)


def only_known_events(history, verdict):
    verdict.expect(not history.oddities, "%s", history.oddities[:3])


JUDGES = [
    *(views.one_story, messages.same_messages, messages.in_order_once, messages.stable_means_saved),
    *(views.one_primary, messages.minority_refuses, views.recovery, messages.refusals, messages.doubts),
    *(views.state_transfer, views.barriers, messages.tied_sends, every_send_answered, only_known_events),
]


class Play:
    def __init__(self):
        self.fleet = Sidecars(JAVA + RUST, {"g": (JAVA + RUST, "")}, "auto_init = true", apart=True)
        self.record, self.numbers, self.members, self.files = Record(Path("faults.jsonl")), itertools.count(), {}, {}
        self.fleet.start(JAVA)
        for name in JAVA + RUST:
            self.start(name)

    def start(self, name):
        self.files[name] = file = Path(f"{name}.{next(self.numbers)}.jsonl")
        command = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "Recorder", self.fleet.url(name)]
        if name in RUST:
            command = [*self.fleet.net.enter(name), os.environ["RECORDER"], "fleet.toml", name]
        with open(f"member-{name}.log", "a") as log:
            self.members[name] = subprocess.Popen([*command, file], stdin=subprocess.PIPE, stderr=log, bufsize=0)

    def settle(self):
        """Waits until all five are in one view, and each has had a send stable in it."""

        def view_in_use(file):
            text = file.read_text()
            at = text.rfind('"ev":"view"')
            if at >= 0 and '"ev":"excluded"' not in text[at:] and text.count('"ev":"stable"', at) >= 20:
                view = json.loads(text[text.rfind("\n", 0, at) + 1 : text.index("\n", at)])
                return len(view["members"]) == len(self.files) and (view["epoch"], view["view"])

        def is_whole():
            seen = {view_in_use(file) for file in self.files.values()}
            return len(seen) == 1 and all(seen)

        wait_for(is_whole, 60, "the group is not whole", 0.2)

    def suffer(self, kind, servers, seconds):
        number, began = next(self.numbers), now()
        mend = self.strike(kind, servers)
        self.record.write("fault", id=number, began=began, do=kind.partition("-")[0], servers=list(servers), alone=True)
        sleep(seconds)
        self.record.write("undo", id=number, began=now())
        mend()
        self.settle()

    def strike(self, kind, servers):
        """Returns what undoes it."""
        fleet, members = self.fleet, [self.members[it] for it in servers]
        match kind:
            case "kill-member":
                for member in members:
                    member.kill()
                    member.wait()
                return lambda: [self.start(it) for it in servers]
            case "kill-sidecar":
                fleet.kill(servers)
                return lambda: fleet.start(servers)
            case "pause-member":
                members[0].send_signal(SIGSTOP)
                return lambda: members[0].send_signal(SIGCONT)
            case "pause-sidecar":
                fleet.tell(servers, SIGSTOP)
                return lambda: fleet.tell(servers, SIGCONT)
            case "cut":
                fleet.net.cut(servers)
                return fleet.net.heal
            case "reset":  # Replies are lost, so sends that went through are never answered.
                rules = f"type filter hook input priority 0; ip saddr {fleet.net.ip[servers]} tcp sport 7000 reject with tcp reset;"
                sh(f"nft 'table ip resets {{ chain arriving {{ {rules} }}; }}'")
                return lambda: sh("nft delete table ip resets")

    def judge(self):
        for member in self.members.values():
            member.stdin.write(b"end\n")
        sizes = {}

        def is_quiet():
            before = dict(sizes)
            sizes.update({it: it.read_text().count('"seq"') for it in self.files.values()})
            return sizes == before

        wait_for(is_quiet, 30, "the members go on sending", 1)
        self.record.write("end")
        sleep(1)  # Each that is still running says so.
        for member in self.members.values():
            member.send_signal(SIGSTOP)
        files = {it.stem: read(it) for it in Path().glob("?.*.jsonl")}
        return rule(JUDGES, History(Group("g", (*JAVA, *RUST)), Timeline(read(Path("faults.jsonl"))), files))


def test():
    play, chosen = Play(), os.environ.get("FAULTS", "").split()
    play.settle()
    for name in chosen or FAULTS:
        print(name)
        play.suffer(*FAULTS[name])
    verdicts = play.judge()
    for name, verdict in verdicts.items():
        print(f"{name}: {verdict.broken} broken of {verdict.checked}", dict(verdict.figures), *verdict.evidence[:2], sep="\n    " if verdict.broken else " ")
    broken = [name for name, it in verdicts.items() if it.broken or not (it.checked or chosen)]
    return broken, f"broken, or with no case: {' '.join(broken) or 'none'}"


main(test, 300)
