"""A cache whose fleet has been adopted."""

import json
import subprocess
import tomllib
from typing import Any, Self

from .cache import Cache
from .fleet import Said
from .machines import Name, Names, each
from .play import BIN, show
from .servers import label
from .waits import need, wait_for


class Managed(Cache):
    _seeds: dict[Name, Name] = {}  # noqa: RUF012

    def adopt(self, *words: str) -> Self:
        need(self.tool("adopt", "--yes", *words).code == 0, "adopt fails")
        return self

    def shown(self) -> dict[str, Any]:
        said = self._run("viewsync", "show")
        need(said.code == 0, "show fails")
        return tomllib.loads(said.words)

    def standing(self) -> dict[str, Any]:
        """What `status` says of the directory."""
        words = self._run("viewsync", "status", "--json").words
        return dict(json.loads(words)["directory"])

    def apply(self, text: str, *words: str) -> Said:
        self.save("edit.toml", text)
        return self.tool("apply", "edit.toml", *words)

    def edit(self, text: str) -> None:
        """Applies part of a file, and waits for any move."""
        need(self.apply(text, "--overwrite").code == 0, "apply fails")

    def create(self, group: str, roster: Names, prefix: str, *words: str) -> Said:
        return self.tool("create", group, "--roster", ",".join(map(label, each(roster))), "--set", f'app.prefix = "{prefix}"', *words)

    def directory(self) -> str:
        """Any copy has its name, so this works while it changes views."""
        return str(next(it for it in tomllib.loads(self._run("viewsync", "show").words)["groups"] if it.startswith("directory.")))

    def move_directory(self, roster: Names) -> None:
        self.edit(f'groups."{self.directory()}".roster = {json.dumps(list(map(label, each(roster))))}')

    def rosters(self) -> dict[str, set[str]]:
        """The agreed ones, with the directory's under that word."""
        return {group.split(".")[0]: set(it["roster"]) for group, it in self.statuses().items()}

    def answering(self, word: str, *words: str) -> Said:
        """Runs a command, and types this word when it asks."""
        done = subprocess.run([BIN / "viewsync", *words], cwd=self.home, input=word + "\n", text=True, capture_output=True, timeout=100, check=False)
        show(f"$ viewsync {' '.join(words)} [exit {done.returncode}]", (done.stdout + done.stderr).splitlines(), 60)
        return Said(done.returncode, done.stdout + done.stderr)

    def files_of(self, name: Name, group: str) -> list[str]:
        return [it.name for it in (self.home / "data" / label(name)).glob(f"{group}.*")]

    def join(self, names: Names, seed: Name, wait: bool = True) -> None:
        """Starts servers that nobody has listed, from a file that lists none."""
        self._seeds = self._seeds | dict.fromkeys(each(names), seed)
        for name in each(names):
            self.save(f"{label(name)}.toml", self.text([]).split("[groups.")[0])
        self.start(names)
        for it in each(names) if wait else []:
            wait_for(lambda: self.get(it, "/readyz") == 200, 60, f"{it} does not become ready")  # noqa: B023

    def _options(self, name: Name) -> list[str]:
        options = super()._options(name)
        if name in self._seeds:
            options += ["--seed", "%s:%d" % self.address(self._seeds[name], "http")]
            for flag, kind in ("--address", "peer"), ("--client", "client"), ("--http", "http"):
                options += [flag, "%s:%d" % self.address(name, kind)]
            options += ["--rack", self.racks[name]] if name in self.racks else []
        return options
