"""The servers and their clients, as processes."""

import http.client
import os
import select
import shutil
import ssl
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from ..clients.connection import PORT, options
from ..plans import Group, Plan
from ..record import Record
from .network import address, inside

PEER_PORT, HTTP_PORT = 7001, 9100
DRAIN_S = 30
TINY = "tiny"  # a cache group that is only there to be filled


def _fleet_file(plan: Plan) -> str:
    lines = [
        'cluster = "check"',
        'tls.dir = "certs"',
        'auth = { client_token_file = "client.token", operator_token_file = "operator.token" }',
        f"settings.group_budget_mib = {plan.budget_mib}",
    ]
    for server in plan.servers:
        ports = {"address": PEER_PORT, "client": PORT, "http": HTTP_PORT}
        lines += [f'servers.{server}.{key} = "{address(server)}:{port}"' for key, port in ports.items()]
    for group in plan.groups:
        lines += [f"[groups.{group.name}]", f"roster = {list(group.roster)}"]
        lines += ['delivery = "safe"'] * group.safe + [f'app.prefix = "{group.name}:"'] * plan.cache
    if plan.cache:
        lines += [f"[groups.{TINY}]", f"roster = {plan.servers[:3]}"]
        lines += [f'app = {{ prefix = "{TINY}:", max_memory_mib = 1, on_loss = "carry_on" }}']
    return "\n".join(lines) + "\n"


class Fleet:
    def __init__(self, plan: Plan, folder: Path, programs: Path, seed: int):
        self.plan, self.folder, self._programs, self._seed = plan, folder, programs, seed
        self.servers: dict[str, subprocess.Popen] = {}
        self.clients: dict[str, subprocess.Popen] = {}
        self._lives = Counter()
        (folder / "logs").mkdir(parents=True)
        (folder / "fleet.toml").write_text(_fleet_file(plan))
        self.command("certs").check_returncode()
        # Or redis-py reads all the system's authorities for each connection, and stalls its client.
        os.environ["SSL_CERT_FILE"] = str(folder / "certs/ca.pem")
        self.operator_token = (folder / "operator.token").read_text().strip()
        self._tls = ssl.create_default_context(cafile=folder / "certs/ca.pem")

    def command(self, *arguments: str) -> subprocess.CompletedProcess:
        command = [self._programs / "viewsync", *arguments]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True)

    def data_dir(self, server: str) -> Path:
        return self.folder / "data" / server

    def copy_disks(self) -> None:
        shutil.copytree(self.folder / "data", self.folder / "old")

    def start_server(self, server: str, disk: str = "kept") -> None:
        if disk != "kept":
            shutil.rmtree(self.data_dir(server))
        if disk == "old":
            shutil.copytree(self.folder / "old" / server, self.data_dir(server))
        self.data_dir(server).mkdir(parents=True, exist_ok=True)
        program = self._programs / ("viewsync-cache" if self.plan.cache else "viewsync")
        command = [*inside(server), program, "serve", "--fleet", "fleet.toml", "--name", server]
        command += ["--data-dir", self.data_dir(server), "--log-format", "json"]
        with (self.folder / "logs" / f"{server}.log").open("a") as log:
            self.servers[server] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def start_client(self, server: str) -> None:
        self.kill_client(server)
        load = [str(self.plan.rate), str(self._seed)]
        if self.plan.cache:
            groups = [group.name for group in self.plan.groups]
            arguments = ["check.clients.buyer", self.folder, server, address(server), *load, *groups]
        else:
            self._lives[server] += 1
            life = f"{server}.{self._lives[server]}"
            groups = [group.name for group in self.plan.groups_of(server)]
            for group in groups:  # dates the process from before any fault can hit it
                record = Record(self.folder / "history" / group / f"{life}.jsonl")
                record.write("start", server=server)
                record.close()
            load.append(str(self.plan.padding))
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

    def redis(self, server: str, **changes) -> redis.Redis:
        settings = options(self.folder, address(server)) | changes
        return redis.Redis(**settings, ssl=True, socket_timeout=30, retry=Retry(NoBackoff(), 0))
