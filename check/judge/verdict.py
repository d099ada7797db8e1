"""What a judge says."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Verdict:
    checked: int = 0
    broken: int = 0
    evidence: list[str] = field(default_factory=list)
    figures: Counter = field(default_factory=Counter)

    def expect(self, holds, complaint: str, *details) -> None:
        """Counts one case. The complaint is a % format, which is only worked out if it is needed."""
        self.checked += 1
        if not holds:
            self.broken += 1
            if len(self.evidence) < 5:
                self.evidence.append(complaint % details)


def rule(judges, record) -> dict[str, Verdict]:
    verdicts = {}
    for judge in judges:
        verdicts[judge.__name__.replace("_", "-")] = verdict = Verdict()
        judge(record, verdict)
    return verdicts
