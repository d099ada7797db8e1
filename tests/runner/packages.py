"""The Debian packages that scripts need."""

import os
import shlex
import subprocess


def missing(packages: list[str]) -> list[str]:
    query = "dpkg-query --show --showformat '${Status}' "
    return [it for it in packages if "ok installed" not in subprocess.getoutput(query + shlex.quote(it))]


def install(packages: list[str]) -> None:
    if wanted := missing(packages):
        apt = [*(["sudo"] if os.geteuid() else []), "env", "DEBIAN_FRONTEND=noninteractive", "apt-get", "-qq"]
        subprocess.check_call([*apt, "update"])
        subprocess.check_call([*apt, "install", "--yes", "--no-install-recommends", *wanted])
