"""Runs Edges.java on three sidecars."""

import subprocess

from rig import Sidecars, main


def test():
    fleet = Sidecars("abc", {"g": ("abc", "")}, "auto_init = true\nsettings.evict_after_ms = 5000")
    fleet.start("abc")
    status = subprocess.run(["java", "-ea", "Edges", *map(fleet.url, "abc")]).returncode
    return status, f"Edges exits with {status}"


main(test)
