"""Stands in for the kubelet, and for a machine's own files."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from .cache import Cache
from .play import ROOT, sh
from .waits import need, wait_for


class Pods:
    """Each pod has the volumes of deploy/kubernetes-cache.yaml, and runs the script of its container `certs`. The Secret is
    written as pkg/volume/util/atomic_writer.go writes it, and a subPath is a bind mount of where its link leads at the start."""

    def __init__(self) -> None:
        self.fleet, self._version = Cache("abc", {"seats": ("abc", "")}, 'tls.dir = "certs"'), 0
        self._copiers: dict[str, subprocess.Popen[bytes]] = {}
        self._manifest = (ROOT / "deploy/kubernetes-cache.yaml").read_text()
        need(self.fleet.tool("certs").code == 0, "cannot make certificates")

    def update_secret(self) -> None:
        self._version += 1
        for pod in "abc":
            volume, new = f"pod-{pod}/all-certs", f"..{self._version}"
            os.makedirs(f"{volume}/{new}/{pod}")
            for name in ("ca.pem", f"{pod}.pem", f"{pod}.key"):
                shutil.copy(f"certs/{name}", f"{volume}/{new}/{pod}")
            os.symlink(new, f"{volume}/..data_tmp")
            os.rename(f"{volume}/..data_tmp", f"{volume}/..data")
            if self._version == 1:
                os.symlink(f"..data/{pod}", f"{volume}/{pod}")
            shutil.rmtree(f"{volume}/..{self._version - 1}", ignore_errors=True)

    def start(self, pod: str) -> None:
        certs = f"pod-{pod}/certs"
        if re.search(r"name: certs, mountPath.*subPath", self._manifest):
            sh(f"mkdir -p {certs}; ! mountpoint -q {certs} || umount -l {certs}; mount --bind pod-{pod}/all-certs/..data/{pod} {certs}")
        else:
            if pod in self._copiers:
                self._copiers[pod].terminate()
                need(self._copiers[pod].wait(30) == 0, "the container `certs` does not stop")
                shutil.rmtree(certs)
            os.mkdir(certs)
            script = re.findall(r"- -ec\n +- \|\n((?: {14}.*\n)+)", self._manifest)[0]
            self._copiers[pod] = subprocess.Popen(["bash", "-ec", script], cwd=certs, env={**os.environ, "POD_NAME": pod})
            wait_for(lambda: os.path.exists(f"{certs}/ca.pem"), 30, f"{pod} gets no certificates")
        self.fleet.save(f"pod-{pod}/fleet.toml")
        self.fleet.start(pod, file=f"pod-{pod}/fleet.toml")

    def up(self) -> None:
        self.update_secret()
        for pod in "abc":
            self.start(pod)
        self.fleet.init()
        self.fleet.ready("abc")


def private_file(path: str, text: str) -> None:
    """Replaces a file such as /etc/hosts, in this script's own mount namespace only."""
    own = Path(Path(path).name)
    is_new = not own.exists()
    own.write_text(text)
    if is_new:
        sh(f"mount --bind {own} {path}")
