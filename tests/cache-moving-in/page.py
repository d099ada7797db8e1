"""Types the commands of docs/moving-in.md, and compares what they print with the page. There, `...` stands for any line."""

import os
import re

from rig import BIN, ROOT, Cache, main, need, sh
from rig.real_redis import start_redis


def test():
    Cache("a", {"seats": ("a", "")}, "format = 8").up()
    start_redis(port=6379)
    os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}"
    blocks = re.findall(r"^```console\n(.*?)^```", (ROOT / "docs/moving-in.md").read_text(), re.MULTILINE | re.DOTALL)
    steps = [it.partition("\n")[::2] for block in blocks for it in re.split(r"^\$ ", block, flags=re.MULTILINE)[1:]]
    need(len(steps) >= 4, "the page has lost its commands")
    for command, shown in steps:
        printed = sh(command)
        if not re.fullmatch(".*".join(map(re.escape, shown.split("..."))), printed):
            return True, f"`{command}` printed {printed!r}"
    return False, f"{len(steps)} commands print what the page shows"


main(test)
