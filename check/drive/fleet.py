"""The servers and their clients, as processes."""

import http.client
import json
import os
import select
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .. import routes
from ..clients.connection import options
from ..plans import Group, Plan
from ..record import Record, now
from . import files
from .disks import Disks
from .files import HTTP_PORT
from .network import address, inside

DRAIN_S = 30


class Fleet:
    def __init__(self, plan: Plan, folder: Path, programs: Path, seed: int):
        self.plan, self.folder, self._programs, self._seed = plan, folder, programs, seed
        self.servers: dict[str, subprocess.Popen] = {}
        self.clients: dict[str, subprocess.Popen] = {}
        self._lives = Counter()
        self._logging = {"RUST_LOG": routes.LOGGING} if plan.padding else {}
        (folder / "logs").mkdir(parents=True)
        fillable = plan.ram_disks or plan.operated or "stop_on_full_disks" in plan.bouts
        self.disks = Disks(folder, plan.servers, fillable)
        if plan.zoned:
            self.disks.build_slower()
        self.groups = {group.name: group for group in files.first_groups(plan)}  # as the operator wants them
        for server in (None, *plan.servers):
            self.write_file(server, files.text(plan, self.groups.values()))
        self.command("certs").check_returncode()
        # Or redis-py reads all the system's authorities for each connection, and stalls its client.
        os.environ["SSL_CERT_FILE"] = str(folder / "certs/ca.pem")
        self.operator_token = (folder / "operator.token").read_text().strip()
        self._tls = ssl.create_default_context(cafile=folder / "certs/ca.pem")

    def command(self, *arguments: str, at: str | None = None) -> subprocess.CompletedProcess:
        """From the router, which no cut affects, or at one server's machine."""
        command = [*(inside(at) if at else ()), self._programs / "viewsync", *arguments]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True)

    def write_file(self, server: str | None, text: str) -> None:
        """Each server has its own copy of the fleet file, and so has the operator."""
        (self.folder / "new.toml").write_text(text)
        (self.folder / "new.toml").replace(self.folder / f"{server or 'fleet'}.toml")

    def hang_up(self, servers: list[str]) -> None:
        """Has them read their files again, all at one moment."""
        for server in servers:
            self.servers[server].send_signal(signal.SIGHUP)

    def start_server(self, server: str, disk: str = "kept") -> dict[str, int]:
        """Returns the places that it found on its disk."""
        places = self.disks.prepare(server, disk)
        program = self._programs / ("viewsync-cache" if self.plan.cache else "viewsync")
        command = [*inside(server), program, "serve", "--fleet", f"{server}.toml", "--name", server]
        command += ["--data-dir", self.disks.data_dir(server), "--log-format", "json"]
        with (self.folder / "logs" / f"{server}.log").open("a") as log:
            how = {"cwd": self.folder, "stdout": log, "stderr": log}
            env = os.environ | self._logging | (self.disks.slower(server) if self.plan.zoned else {})
            self.servers[server] = subprocess.Popen(command, env=env, **how)
        return places

    def start_client(self, server: str) -> None:
        self.kill_client(server)
        load = [str(self.plan.rate), str(self._seed)]
        if self.plan.cache:
            groups = [group.name for group in self.plan.groups]
            program = "check.clients.audience" if self.plan.listeners else "check.clients.buyer"
            arguments = [program, self.folder, server, address(server), *load, *groups]
        else:
            self._lives[server] += 1
            life = f"{server}.{self._lives[server]}"
            groups = [group.name for group in self.plan.groups_of(server)]
            for group in () if self.plan.operated else groups:  # dates it from before any fault can hit it
                record = Record(self.folder / "history" / group / f"{life}.jsonl")
                record.write("start", server=server)
                record.close()
            if self.plan.operated:  # it may be put on any roster, and opens its records when it is
                groups = [group.name for group in self.plan.groups]
            load += [str(self.plan.padding), str(now() if self.plan.operated else 0)]
            arguments = ["check.clients.member", self.folder, address(server), life, *load, *groups]
        with (self.folder / "logs" / f"{server}.client").open("a") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            self.clients[server] = subprocess.Popen([sys.executable, "-m", *arguments], bufsize=0, **pipes)

    def kill_client(self, server: str) -> None:
        if client := self.clients.pop(server, None):
            with client:
                client.kill()

    def tell(self, server: str, order: str) -> None:
        try:
            self.clients[server].stdin.write(f"{order}\n".encode())
        except (KeyError, BrokenPipeError):
            pass  # a fault has ended it

    def drain(self) -> list[str]:
        """Stops the load, and names the servers whose clients still lack an answer after a long wait."""
        for server in self.clients:
            self.tell(server, "drain")
        return self.await_answers(list(self.clients))

    def await_answers(self, servers: list[str]) -> list[str]:
        deadline = time.monotonic() + DRAIN_S

        def drained(client: subprocess.Popen) -> bool:
            ready, _, _ = select.select([client.stdout], [], [], max(deadline - time.monotonic(), 0))
            return bool(ready) and client.stdout.readline() == b"drained\n"

        return [server for server in servers if not drained(self.clients[server])]

    def get(self, server: str, path: str, timeout: float = 2, status: int = 200) -> str | None:
        """A page from the operator port, or None unless it answers with that status."""
        link = http.client.HTTPSConnection(address(server), HTTP_PORT, timeout=timeout, context=self._tls)
        try:
            link.request("GET", path, headers={"Authorization": f"Bearer {self.operator_token}"})
            response = link.getresponse()
            return response.read().decode() if response.status == status else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def cache_state(self, server: str, group: Group) -> str:
        with self.redis(server) as client:
            return client.info()[f"group_{group.name}"]["state"]

    def epoch(self, server: str, group: Group) -> str:
        """That of the server's view, as `status` prints it. With no view, it is one that no group has."""
        lines = json.loads(self.get(server, "/status") or "{}").get("groups", [])
        epochs = (
            line["view"]["id"]["epoch"] for line in lines if line["group"] == group.name and line["view"]
        )
        return next((f"{epoch['round']}-{epoch['nonce']:x}" for epoch in epochs), "0-0")

    def asker(self, server: str) -> redis.Redis:
        """A client for questions about groups."""
        return self.redis(server, protocol=3, decode_responses=True)

    def sidecar_groups(self, server: str) -> list[dict]:
        with self.asker(server) as client:
            return client.execute_command("GROUPS")

    def view_size(self, server: str, group: Group) -> int:
        with self.asker(server) as client:
            return self.view_size_at(client, group)

    def view_size_at(self, client: redis.Redis, group: Group) -> int:
        """How many members a server tells its clients that the group has; 0 unless it is in the primary."""
        try:
            if self.plan.cache:
                line = client.info().get(f"group_{group.name}", {})
                return line["members"] if line.get("state") in ("serving", "halted") else 0
            line = next((line for line in client.execute_command("GROUPS") if line["name"] == group.name), {})
            return len(line["members"]) if line.get("phase") in ("primary", "flushing") else 0
        except redis.RedisError:
            return 0

    def newest_view(self, group: Group) -> set[str]:
        """The servers in the newest view that any server is still a member of."""
        groups = json.loads(self.command("status", group.name, "--json").stdout)["groups"]
        views = (line["view"] for line in groups if line["group"] == group.name and line["view"])
        return {server for view in views for server in view["members"]}

    def has_joined(self, server: str, group: Group) -> bool:
        """Whether its present client's `JOIN` has been answered. In an operated fleet that opens its record."""
        return (self.folder / "history" / group.name / f"{server}.{self._lives[server]}.1.jsonl").exists()

    def redis(self, server: str, **changes) -> redis.Redis:
        settings = options(self.folder, address(server)) | changes
        return redis.Redis(**settings, ssl=True, socket_timeout=30, retry=Retry(NoBackoff(), 0))
