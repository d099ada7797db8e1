"""A fleet whose servers have cluster ports, from 7400 up."""

import binascii
import re
import ssl
import urllib.request

from rig import Cache, Client, need, wait_for

SLOTS = 16384


def slot(key):
    return binascii.crc_hqx(key.encode(), 0) % SLOTS


class Clustered(Cache):
    @classmethod
    def of_ten_groups(cls):
        """On five servers, so each is outside four groups."""
        return cls("abcde", {f"g{n}": ("abcdeab"[n % 5 :][:3], "") for n in range(10)}).up()

    def cluster_port(self, name):
        return self.port(name) + 400

    def text(self, servers=None):
        return re.sub(r'client = "(.*):(\d+)"\n', lambda it: f'{it[0]}cluster = "{it[1]}:{int(it[2]) + 400}"\n', super().text(servers))

    def cluster_client(self, name, log_in=True):
        tls = ssl.create_default_context(cafile=self.home / "certs/ca.pem") if self.is_secure else None
        client = Client(("127.0.0.1", self.cluster_port(name)), 30, tls)
        if self.token and log_in:
            need(client("AUTH", self.token) == "OK", "cannot log in")
        return client

    def owners(self):
        """Of each group, in the order of their names."""

        def look():
            found = sorted((group, name) for name in self.procs for group, it in self.infos(name).items() if it["owns"] == "1")
            return [group for group, _ in found] == sorted(self.groups) and [name for _, name in found]

        return wait_for(look, 30, "a group has no owner")

    def commands_taken(self, name, command):
        """Those that it redirected do not count."""
        with urllib.request.urlopen("http://%s:%d/metrics" % self.address(name, "http")) as page:
            found = re.search(rf'commands_total\{{command="{command}"\}} (\d+)', page.read().decode())
        return int(found[1]) if found else 0
