"""Three sidecars on fixed ports, and whatever else a test starts. Use it in a private network."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SERVERS = range(3)


def url(server):
    return f"redis://:a-token-for-these-tests@127.0.0.1:{7000 + server}"


def until(test, seconds=60):
    deadline = time.monotonic() + seconds
    while not test():
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.02)


class Fleet:
    def __init__(self, settings):
        self.folder = tempfile.TemporaryDirectory()
        self.path, self.commands, self.processes = Path(self.folder.name), {}, {}
        lines = ['cluster = "test"', "auto_init = true", 'auth.client_token_file = "token"']
        for n in SERVERS:
            lines.append(f"servers.s{n} = {{ client = '127.0.0.1:700{n}', address = '127.0.0.1:710{n}' }}")
        lines += ["[groups.seats]", f"roster = {[f's{n}' for n in SERVERS]}", settings]
        (self.path / "fleet.toml").write_text("\n".join(lines))
        (self.path / "token").write_text("a-token-for-these-tests")
        for n in SERVERS:
            self.start(f"s{n}", os.environ["VIEWSYNC"], "serve", "--name", f"s{n}", "--data-dir", f"s{n}", "--socket", f"s{n}.sock")

    def start(self, name, *command):
        command = self.commands.setdefault(name, command)
        with open(self.path / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, cwd=self.path, stderr=log)

    def signal(self, names, signal):
        for name in names:
            self.processes[name].send_signal(signal)

    def await_pause(self, names):
        for name in names:
            os.waitid(os.P_PID, self.processes[name].pid, os.WSTOPPED)

    def restart(self, names, signal):
        self.signal(names, signal)
        for name in names:
            self.processes[name].wait()
        for name in names:
            self.start(name)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        for name, process in self.processes.items():
            ended = process.poll()
            process.kill()
            process.wait()
            if failure:
                lines = (self.path / f"{name}.log").read_text().splitlines()
                print(f"--- {name}, exit status {ended}", *[it for it in lines if '" 200 ' not in it][-30:], sep="\n", file=sys.stderr)
        self.folder.cleanup()
