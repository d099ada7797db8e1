"""Applications on the released clients (106a1f9c), taken from git. For rig.run's `extra`."""

import subprocess

from rig import PYTHON, PYTHON_APP, WORK, App, build_go


def released(**go):
    def extra(work):
        subprocess.run(["tar", "-xC", work], input=subprocess.check_output("git archive 106a1f9c clients".split()), check=True)
        build_go(work, go, work / "clients/go")

    return extra


def old_python(fleet, n, source):
    file = fleet.path / f"app{n}.py"
    file.write_text(PYTHON_APP % source)
    return App(["env", f"PYTHONPATH={WORK / 'clients/python'}", PYTHON, file, fleet.url(n)], fleet.path / f"app{n}.log")
