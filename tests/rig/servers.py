"""A fleet's files and processes."""

import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from .faults import Faults
from .machines import Machines, Name, Names, each
from .play import BIN, WORK, released_programs, sh
from .waits import wait_for

# For each group, its roster, which may be empty, and more lines of TOML.
Groups = Mapping[str, tuple[Names, str]]

_PORTS = {"client": 7000, "peer": 7100, "behind-proxy": 7200, "http": 7300}
_PORTS_OF_A_FLEET = 500
_SECURE = 'tls.dir = "certs"\nauth.client_token_file = "client.token"\nauth.operator_token_file = "operator.token"\n'
_fleets = itertools.count()


def label(name: Name) -> str:
    return f"s{name}" if isinstance(name, int) else name.lower()


class Servers:
    """A script's first fleet lives in its working directory: server a has a.toml, a.log and data/a, and the operator has fleet.toml.

    A capital letter is a second container for the same server: another machine, with the same name and data directory.
    """

    program: str

    def __init__(
        self,
        servers: Names,
        groups: Groups,
        top: str = "",
        *,
        apart: bool = False,
        secure: bool = False,
        trip: float | None = None,
        racks: Mapping[Name, str] | None = None,
    ):
        """`top` begins the fleet file. Servers share 127.0.0.1, unless they are `apart`, on the machines of `net`.

        `secure` turns on TLS and tokens. With `trip`, peers meet through a proxy that adds this round trip, in seconds.
        """
        self._number = next(_fleets)
        self.home = WORK / f"fleet{self._number}" if self._number else WORK
        self.home.mkdir(exist_ok=True)
        self.top, self.is_apart, self.is_secure, self._is_proxied = top, apart, secure, trip is not None
        self.racks = dict(racks or {})
        self.procs: dict[Name, subprocess.Popen[bytes]] = {}
        self.dirs: dict[Name, str] = {}  # A script may change these before a start.
        self.release = "0.3.0"
        self.released: Names = ""  # The servers that start on that release.
        self._known: list[Name] = []
        self._faults: dict[Name, Faults] = {}
        if apart:
            self.net = Machines()
        self.write(servers, groups)
        self.token = ""  # With this, clients log in.
        if secure:
            sh(f"cd {self.home}; {BIN}/viewsync certs")
            self.token = (self.home / "client.token").read_text().strip()
        if trip is not None:
            self.set_trip(trip)
            ports = [f"{self.port(it, 'peer')}:{self.port(it, 'behind-proxy')}" for it in self.names]
            subprocess.Popen([sys.executable, "-P", Path(__file__).with_name("proxy.py"), *ports], cwd=self.home)

    def _meet(self, name: Name) -> None:
        if name not in self._known:
            self._known.append(name)
            self.dirs[name] = f"{self.home}/data/{label(name)}"

    def port(self, name: Name, kind: str = "client") -> int:
        self._meet(name)
        return _PORTS[kind] + (0 if self.is_apart else _PORTS_OF_A_FLEET * self._number + self._known.index(name))

    def address(self, name: Name, kind: str = "client") -> tuple[str, int]:
        return self.net.add(name) if self.is_apart else "127.0.0.1", self.port(name, kind)

    def url(self, name: Name) -> str:
        return "redis://%s:%d" % self.address(name)

    def text(self, servers: Names | None = None) -> str:
        """The fleet file, or one with other servers."""
        text = 'cluster = "test"\n' + "insecure = true\n" * self.is_apart + _SECURE * self.is_secure + f"{self.top}\n"
        for name in each(self.names if servers is None else servers):
            text += f"[servers.{label(name)}]\n"
            for key, kind in ("address", "peer"), ("client", "client"), ("http", "http"):
                text += '%s = "%s:%d"\n' % (key, *self.address(name, kind))
            if name in self.racks:
                text += f'rack = "{self.racks[name]}"\n'
            if self.is_apart:
                text += f'listen = "0.0.0.0:{_PORTS["peer"]}"\n'
            elif self._is_proxied:
                text += 'listen = "%s:%d"\n' % self.address(name, "behind-proxy")
        for group, (roster, more) in self.groups.items():
            listed = f"roster = {json.dumps(list(map(label, each(roster))))}\n" if each(roster) else ""
            text += f'[groups."{group}"]\n{listed}{more}\n'
        return text

    def write(self, servers: Names | None = None, groups: Groups | None = None, *, to: Names | None = None, text: str = "") -> None:
        """Gives a new fleet file to the operator, and to the servers `to`, which by default are all that it lists."""
        if servers is not None:
            self.names = each(servers)
        if groups is not None:
            self.groups = dict(groups)
        text = text or self.text()
        for owner in ["fleet", *map(label, self.names if to is None else each(to))]:
            self.save(f"{owner}.toml", text)

    def save(self, file: str, text: str = "") -> None:
        """Replaces one file in one step, by default with the fleet file as it stands."""
        (self.home / "new.tmp").write_text(text or self.text())
        (self.home / "new.tmp").rename(self.home / file)

    def set_trip(self, seconds: float) -> None:
        self.save("trip", str(seconds))

    def fault(self, names: Names, **values: int) -> None:
        """Sets some of faults.py's fields, at once. Call it once before a server starts, so that it gets the library."""
        for name in each(names):
            if name not in self._faults:
                self._faults[name] = Faults(self.home / f"{name}.faults")
            self._faults[name].set(values)

    def _options(self, name: Name) -> list[str]:
        everywhere = ["--client-listen", f"0.0.0.0:{_PORTS['client']}", "--http-listen", f"0.0.0.0:{_PORTS['http']}"]
        return everywhere if self.is_apart else []

    def launch(self, names: Names, *, file: str = "", before: Sequence[str] = (), inside: Name | None = None) -> None:
        """Starts these and does not wait. `before` is a command that runs each, and `inside` is another server's machine."""
        for name in each(names):
            self._meet(name)
            machine, own = name if inside is None else inside, f"{name}.toml"
            if self.is_apart:
                self.net.add(machine)
            preload = ["env", *map("=".join, self._faults[name].env.items())] if name in self._faults else []
            program = (released_programs(self.release) if name in each(self.released) else BIN) / self.program
            command = [*(self.net.enter(machine) if self.is_apart else []), *before, *preload, str(program), "serve"]
            command += ["--fleet", file or (own if (self.home / own).exists() else f"{label(name)}.toml")]
            command += ["--name", label(name), "--data-dir", self.dirs[name], *self._options(name)]
            with open(self.home / f"{name}.log", "a") as log:
                self.procs[name] = subprocess.Popen(command, cwd=self.home, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start(self, names: Names, *, file: str = "", before: Sequence[str] = ()) -> None:
        """Launches these, and waits until each answers or has exited."""
        self.launch(names := each(names), file=file, before=before)
        for it in names:
            wait_for(lambda: self.procs[it].poll() is not None or self.get(it, "/healthz") == 200, 40, f"{it} does not start", 0.01)  # noqa: B023

    def tell(self, names: Names, number: int) -> None:
        for name in each(names):
            self.procs[name].send_signal(number)

    def reload(self, names: Names) -> None:
        """Has these read their files again, and waits until each has."""
        before = {it: len(self.log(it, ": reloaded")) for it in each(names)}
        self.tell(before, signal.SIGHUP)
        wait_for(lambda: all(len(self.log(it, ": reloaded")) > count for it, count in before.items()), 10, "a server does not reload")

    def stop(self, names: Names | None = None, how: int = signal.SIGTERM) -> list[int]:
        """Ends those of them that have been started, by default all, and returns their exit statuses."""
        running = [it for it in each(self.procs if names is None else names) if it in self.procs]
        if how == signal.SIGKILL:
            self.tell(running, signal.SIGSTOP)
        self.tell(running, how)
        return [self.procs.pop(it).wait(40) for it in running]

    def kill(self, names: Names | None = None) -> list[int]:
        """All stop in the same instant, as at a power cut."""
        return self.stop(names, signal.SIGKILL)

    def erase(self, names: Names) -> None:
        for name in each(names):
            shutil.rmtree(self.dirs[name])

    def lose_disks(self, names: Names) -> None:
        """They die together, and come back empty."""
        self.kill(names)
        self.erase(names)
        self.start(names)

    def get(self, name: Name, path: str) -> int:
        """The status of a request to the operator's port, or 0 if there is no answer."""
        connection = http.client.HTTPConnection(*self.address(name, "http"), timeout=3)
        try:
            connection.request("GET", path)
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            connection.close()

    def log(self, name: Name, *words: str) -> list[str]:
        """Its lines, or those that have any of these words."""
        lines = (self.home / f"{name}.log").read_text(errors="replace").splitlines()
        return [it for it in lines if not words or any(word in it for word in words)]

    def memory_mib(self, name: Name, field: str = "VmRSS") -> int:
        with open(f"/proc/{self.procs[name].pid}/status") as status:
            for line in status:
                if line.startswith(field):
                    return int(line.split()[1]) >> 10
        raise ProcessLookupError(f"{name} has exited")

    def threads(self, name: Name) -> set[str]:
        return set(os.listdir(f"/proc/{self.procs[name].pid}/task"))
