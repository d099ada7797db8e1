"""Verdicts as text, and as the figures in check/RESULTS.md."""

import re
from pathlib import Path

from .judge.verdict import Verdict

PROMISES = Path("check/RESULTS.md")
RESULTS = Path("docs/results/outside-check.txt")
LAST_RUN = re.compile(r"^\*\*The last run\*\*.*$", re.MULTILINE)
ROW = re.compile(r"^(\|[^|\n]*\|( `[^|\n]*)\|)[^|\n]*\|$", re.MULTILINE)  # | promise | `judges` | figures |

Verdicts = dict[str, dict[str, Verdict]]  # by judge, and then by fleet or group


def total(verdicts: dict[str, Verdict]) -> Verdict:
    whole = Verdict()
    for where, verdict in verdicts.items():
        whole.checked += verdict.checked
        whole.broken += verdict.broken
        whole.evidence += [f"{where}: {evidence}" for evidence in verdict.evidence]
        for name, value in verdict.figures.items():
            so_far = whole.figures[name]
            whole.figures[name] = max(so_far, value) if name.startswith("most") else so_far + value
    return whole


def _figures(verdict: Verdict) -> str:
    return "; ".join(f"{name} {value:,}" for name, value in verdict.figures.items())


def as_text(verdicts: Verdicts) -> str:
    lines = []
    for name, each in verdicts.items():
        whole = total(each)
        result = f"BROKEN {whole.broken:,}" if whole.broken else "held" if whole.checked else "no cases"
        lines.append(f"{name:<30}{result:<12}{whole.checked:>12,}  {_figures(whole)}".rstrip())
        lines += [f"    {evidence}" for evidence in whole.evidence]
    return "\n".join(lines)


def _cell(verdict: Verdict) -> str:
    if not verdict.checked:
        return "**no cases**"
    result = f"**{verdict.broken:,} broken** of " * bool(verdict.broken) + f"{verdict.checked:,}"
    return result + f" ({_figures(verdict)})" * bool(verdict.figures)


def publish(verdicts: Verdicts, run: dict, failures: list[str]) -> None:
    """Rewrites the line about the last run, and the last cell of each row that names judges."""
    totals = {name: total(each) for name, each in verdicts.items()}
    audits = [verdict for name, verdict in totals.items() if name.startswith("audit")]
    totals["audit"] = Verdict(sum(v.checked for v in audits), sum(v.broken for v in audits))
    summary = (
        f"at {run['commit']} with seed {run['seed']}: {run['seconds'] // 60} minutes, "
        f"{totals['probes'].figures['faults']:,} faults. "
    )
    summary += f"It FAILED: {'; '.join(failures)}." if failures else "Nothing was broken."

    def row(match: re.Match) -> str:
        cells = (_cell(totals.get(name, Verdict())) for name in re.findall("`(.*?)`", match[2]))
        return f"{match[1]} {'<br>'.join(cells)} |"

    text = LAST_RUN.sub(f"**The last run** was {summary}", PROMISES.read_text())
    PROMISES.write_text(ROW.sub(row, text))
    RESULTS.write_text(f"check/run full, {summary}\n\n{as_text(verdicts)}\n")
