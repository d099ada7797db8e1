"""Prints each broken relative link in the repository's Markdown, and exits with 1 if there is one.

The journal is left out, since an entry describes the project as it was on that day.
"""

import re
import subprocess
import sys
from pathlib import Path


def without_code_blocks(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.M | re.S)


def anchors(page: Path) -> set[str]:
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ +(.+)$", without_code_blocks(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.strip().lower()).replace(" ", "-") for heading in headings}


def is_broken(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return not target.exists() or (bool(anchor) and target.suffix == ".md" and anchor not in anchors(target))


def relative_links(page: Path) -> list[str]:
    prose = re.sub(r"`[^`\n]*`", "", without_code_blocks(page))
    return re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose)


pages = subprocess.check_output(["git", "ls-files", "*.md", ":!journal/"], text=True).splitlines()
broken = [f"{page}: {link}" for page in map(Path, pages) for link in relative_links(page) if is_broken(page, link)]
sys.exit("Broken links:\n" + "\n".join(broken) if broken else 0)
