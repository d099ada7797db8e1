"""Applications on the Python and Go clients. Each is a process that uses only public calls, and takes orders on its input."""

import json
import queue
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .play import WORK
from .servers import Groups
from .sidecars import Sidecars
from .waits import spawn, wait_for

APPS = Path(__file__).with_name("apps")
Answer = dict[str, Any]
_DURABLE = 'order = "total"\ndurable = true'
_ENDED = {"error": "Ended", "text": "the application has ended"}


class Refused(Exception):
    """The client refused the application's types at the start. That is a right answer."""


class App:
    def __init__(self, command: Sequence[str | Path], log: Path):
        with log.open("a") as errors:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, text=True)
        self.log, self.answers = log, queue.Queue[Answer]()
        spawn(self._listen)
        if "error" in (first := self.answer()):
            raise (RuntimeError if first["error"] in ("Ended", "Hung") else Refused)(first["text"])

    def _listen(self) -> None:
        for line in self.process.stdout or ():
            self.answers.put(json.loads(line))
        self.answers.put(_ENDED)

    def send(self, order: object) -> None:
        print(json.dumps(order), file=self.process.stdin, flush=True)

    def answer(self, seconds: float = 40) -> Answer:
        try:
            return self.answers.get(timeout=seconds)
        except queue.Empty:
            return {"error": "Hung", "text": f"no answer in {seconds} s"}

    def __call__(self, order: object = None, **fields: object) -> Answer:
        """A Python application takes an expression, and a Go one takes fields."""
        try:
            self.send(order or fields)
        except BrokenPipeError:
            return _ENDED
        return self.answer()

    def ok(self, order: object = None, **fields: object) -> Any:
        if "ok" not in (answer := self(order, **fields)):
            raise RuntimeError(f"{order or fields}: {answer}")
        return answer["ok"]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Replicas(Sidecars):
    """Running sidecars 0, 1 and so on, by default with one group named seats."""

    def __init__(self, settings: str = _DURABLE, size: int = 3, top: str = "", *, apart: bool = False, groups: Groups | None = None):
        super().__init__(range(size), groups or {"seats": (range(size), settings)}, top, apart=apart)
        self.start(self.names)

    def init(self) -> None:
        super().init()
        self.await_whole()

    def await_whole(self, seconds: float = 15) -> None:
        wait_for(lambda: f"{len(self.names)}/{len(self.names)}" in self.summary(), seconds, "the group is not whole")

    def python(self, n: int, source: str, url: str | None = None, before: Sequence[str] = ()) -> App:
        """`source` defines `initial` and `apply`."""
        file = self.home / f"app{n}.py"
        file.write_text((APPS / "main.py.txt").read_text() % source)
        return App([*before, sys.executable, file, url or self.url(n)], self.home / f"app{n}.log")

    def old_python(self, n: int, source: str) -> App:
        """On the client that `released` has unpacked."""
        return self.python(n, source, before=["env", f"PYTHONPATH={WORK}/clients/python"])

    def go(self, n: int, name: str = "app", url: str | None = None) -> App:
        return App([WORK / name, url or self.url(n)], self.home / f"app{n}.log")

    def lose_everything(self) -> None:
        """Every server dies and loses its disk. The operator forces the group, as the manual says."""
        self.lose_disks(self.names)
        self.insist("force", "seats", "--yes", seconds=30)
        self.await_whole()
