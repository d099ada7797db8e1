"""Fails if the modules of a Rust crate import each other in a circle.

A module may use whatever encloses it, since a child is often a part of its parent's type.
Unit tests may use anything.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]
Graph = dict[Module, dict[Module, set[str]]]

# A circle through this module is real recursion: commands run scripts, and scripts call commands.
ALLOWED = {"viewsync-engine": ("call",)}

NOT_CODE = re.compile(
    r"""//[^\n]*|'(?:\\.|[^\\'])'|r#".*?"\#|"(?:\\.|[^\\"])*"|^\#\[cfg\(test\)]\nmod \w+ \{.*""", re.S | re.M
)
INNERMOST_BRACES = re.compile(r"((?:\w+::)+)\{([^{}]*)}")


def paths_in(file: Path) -> Iterator[list[str]]:
    code = NOT_CODE.sub(" ", file.read_text())
    while INNERMOST_BRACES.search(code):
        code = INNERMOST_BRACES.sub(lambda it: ",".join(it[1] + name.strip() for name in it[2].split(",")), code)
    return (path.split("::") for path in re.findall(r"\w+(?:::\w+)+", code))


def imports(source: Path) -> Graph:
    """For each module, the names that it takes from each other."""
    files = {
        tuple(
            part for part in file.relative_to(source).with_suffix("").parts if part not in ("mod", "lib", "main")
        ): file
        for file in source.rglob("*.rs")
    }
    graph: Graph = {module: {} for module in files if "tests" not in module}
    for module, taken in graph.items():
        for path in paths_in(files[module]):
            target = module
            for word in path:
                if word in ("crate", "super", "self"):
                    target = {"crate": (), "super": target[:-1], "self": target}[word]
                elif (*target, word) in graph:
                    target = (*target, word)
                else:
                    break
            if target != module[: len(target)]:
                taken.setdefault(target, set()).add(path[-1])
    return graph


def reached_from(start: Module, graph: Graph) -> set[Module]:
    reached: set[Module] = set()
    edge = {start}
    while edge := {target for module in edge for target in graph[module]} - reached:
        reached |= edge
    return reached


def circles(graph: Graph) -> set[frozenset[Module]]:
    reach = {module: reached_from(module, graph) for module in graph}
    return {frozenset(it for it in reach[module] if module in reach[it]) for module in graph if module in reach[module]}


def main() -> int:
    found = 0
    for source in sorted(Path().glob("crates/*/src")):
        graph = imports(source)
        for circle in sorted(map(sorted, circles(graph))):
            if ALLOWED.get(source.parent.name) in circle:
                continue
            found += 1
            print(f"{source}: a circle of {len(circle)} modules")
            for module in circle:
                uses = (
                    f"{'::'.join(it)} ({', '.join(sorted(graph[module][it]))})" for it in circle if it in graph[module]
                )
                print(f"  {'::'.join(module)} uses {', '.join(uses)}")
    return min(found, 1)


if __name__ == "__main__":
    sys.exit(main())
