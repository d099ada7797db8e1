"""The stock cluster client that CLIENT runs reaches every owner directly, after one dies, after it is back, and after keys move.

For each line that it reads, the client sets `seat:0` to `seat:99` to that line and reads them back. It then prints
`ok` or an error. With ONCE set, it is a program that only has to succeed.
"""

import os
import shlex
import subprocess
from collections import Counter

from clustered import SLOTS, Clustered, slot
from rig import main, need, now, sleep


def test():
    cache, command = Clustered.of_ten_groups(), shlex.split(os.environ["CLIENT"])
    if "ONCE" in os.environ:
        status = subprocess.run(command).returncode
        return status, f"it ended with {status}"
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def settle(may_fail, wanted=None, groups=range(10)):
        end = now() + 75
        while now() < end:
            owners, before = cache.owners(), {it: cache.commands_taken(it, "set") for it in cache.procs}
            print(now(), file=client.stdin, flush=True)
            said = client.stdout.readline().strip()
            taken = Counter({it: cache.commands_taken(it, "set") - count for it, count in before.items()})
            is_direct = taken == Counter(owners[groups[slot(f"seat:{it}") * 10 // SLOTS]] for it in range(100))
            if said == "ok" and is_direct and wanted in (None, owners):
                return owners
            print(f"{said[:200]}; servers took {dict(taken)}")
            assert may_fail or said == "ok", said
            sleep(0.2)
        raise AssertionError("the client does not reach the owners")

    first = settle(may_fail=False)
    cache.kill(first[0])
    second = settle(may_fail=True)
    cache.start(first[0])
    settle(may_fail=False, wanted=first)
    need(cache.tool("adopt", "--yes").code == 0, "adopt fails")
    heir = next(at for at, it in enumerate(first) if it != first[0])
    move = cache.popen("viewsync", "move-keys", "--from", "g0", "--to", f"g{heir}")
    settle(may_fail=False, groups=[heir, *range(1, 10)])
    need(move.wait() == 0, "the move fails")
    return False, f"it followed the owners from {''.join(first)} to {''.join(second)} and back, and then a move"


main(test, 170)
