"""Small applications that many scripts share."""

import os
import signal

from .replicas import App, Replicas
from .waits import wait_for

# The shop of docs/clients.md, in each language. A command's result is the name of the seat's buyer.
PYTHON_SHOP = """
initial = {}
def apply(sold: dict[str, str], claim: tuple[str, str]) -> str:
    return sold.setdefault(*claim)
"""
GO_SHOP = """
type State map[string]string
type Command [2]string
var initial = State{}
func look(sold State) any { return sold }
func apply(sold *State, claim Command) (string, error) {
	if _, isTaken := (*sold)[claim[0]]; !isTaken { (*sold)[claim[0]] = claim[1] }
	return (*sold)[claim[0]], nil
}
"""
# A command with no seat names the replicas, by their $NAME, that will panic once at the next command.
GO_PANICKY_SHOP = 'import ("os"; "strings")\nvar fails bool' + GO_SHOP.replace("error) {", """error) {
	if fails { fails = false; panic("out of memory") }
	if claim[0] == "" { fails = strings.Contains(claim[1], os.Getenv("NAME")); return "", nil }""")
PYTHON_COUNTER = """
initial, seen = [0], set()
def apply(count: list[int], step: int) -> int:
    seen.add(step)
    count[0] += step
    return count[0]
"""


def add_one_and_lose_the_answer(fleet: Replicas, apps: list[App]) -> None:
    """Replica 0 adds one. Its sidecar dies when the others have the command, and before that is stable.

    The group must be slow to evict.
    """
    apps[1].process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, apps[1].process.pid, os.WSTOPPED)
    apps[0].send("r.execute(1, 100)")
    wait_for(lambda: apps[2].ok("1 in seen"))
    fleet.kill(0)
    apps[1].process.send_signal(signal.SIGCONT)
    assert apps[2].ok("r.read(list)") == [1] and apps[0].answers.empty()
